# Another connection ends the protection after a lost foreign key pragma (open)

- **Found by:** the model that wrote [that protection](lost_pragma_still_deletes_child_rows.md).
- **Symptom:** One connection turns foreign keys off, and a second with the same token and library turns them on. The first one's `DELETE`
  then deletes child rows. So it does once the flag has expired, or if the owner changes before the entity's first commit.
- **Cause:** Hrana has no connection id.
- **Fix:** None. Behind a proxy, those three requests equal those of one connection that turns foreign keys off and on and then intends a
  cascade, which is an ordinary migration. Refusing it would refuse that client's cascades forever. A separate token avoids the problem.
- **Test:** The case `other_connection_clears_lost_pragma`, an expected failure.
