# A client can call a `private` method

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** Any token for the entity could call a method that TypeScript declares `private` or `protected`.
- **Cause:** The bundler erased the modifiers.
- **Fix:** It lists those names, also of decorated methods, in a static method of the class, and the owner refuses them to clients. Entities still reach them, so no stored message is stranded. The Worker's calls look like a client's, and are refused too.
- **Cost:** It takes effect with the next deploy.
- **Test:** `only entities reach a private or protected method` in exposure.test.ts.
