# The console cut an emoji, and showed a former owner as active

- **Found by:** a model that tested the console and had not written it.
- **Symptom:** Text that was cut at 2,000 UTF-16 units ended in U+FFFD and had no length. On an isolated node, the entity page showed an outdated owner.
- **Cause:** The cut ignored character boundaries. An isolated node reports its last route.
- **Fix:** The cut precedes the character, and the size is shown. An isolated node shows no owner, epoch or relays.
- **Test:** the tests of SQL and of an isolated node in tests/applications/console.test.ts.
