# Line endings in SQL scripts

An import read a CRLF file's line breaks as LF, but `pindb sql` kept the CR inside string literals, and refused UTF-16. Both now use one reader.

| Option | Result |
|---|---|
| Keep every byte | A script or dump that Windows has saved stores other text than the same file with LF. |
| Refuse CRLF inside a literal | Every such dump with a multi-line value is refused. |
| **Read CRLF as LF if the file has no other LF** | Chosen, as the import did. |

A value's own CR LF survives in a file with LF endings, and in one that a text-mode writer has converted, where it is CR CR LF.
`every_encoding_and_line_ending_gives_the_original_text` checks both with 1,000 random values.

One file is ambiguous: statements joined with CRLF in binary mode, whose values have CR LF and no bare LF. Its bytes equal those of a converted
dump whose values have LF, and it is read as that one. An LF at its end keeps its bytes.

The shell gets lines from its editor, which reads a pasted CRLF as LF.

The ambiguous file is a limit of the design, since no reader can tell two files with the same bytes apart. The shell of SQLite 3.40 also stores LF for a CRLF inside a literal.
