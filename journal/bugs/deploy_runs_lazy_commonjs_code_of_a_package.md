# A deploy fails on a package's lazy CommonJS code

- **Found by:** a model that tested the JavaScript toolchain and had not written it.
- **Symptom:** A package with an optional file that requires `fs`, behind `import()` or a getter, was refused with an empty message.
- **Cause:** A load runs each imported CommonJS module to learn its exports, and failed if one threw. The message was the stack's first line, which precedes the message of a host error.
- **Fix:** From bundle format 3, such a module throws only when it is imported, and an export whose getter throws is `undefined`. The description of a load error begins with the error's current message.
- **Test:** `a_commonjs_module_throws_only_when_it_is_used`
