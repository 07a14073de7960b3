# The large results of a batch all end last

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Of 50 reads of 1 MB on a link of 4 MB/s, 5 met their timeout of 10 s, against 32 with the client of 0.5.0. No release had this bug.
- **Cause:** The parts of long lines took turns, so no line ended much before the last.
- **Fix:** The line with the fewest unsent bytes goes first. A batch is finite, so the longest cannot starve. In one run each, 37 of the 50 reads succeeded instead of 6.
- **Test:** `long_lines_end_one_after_another_and_the_shortest_first`.
