# TypeScript changes the raw text of a tagged template

- **Found by:** a model that tested the JavaScript toolchain and had not written it.
- **Symptom:** `String.raw` in a `.ts` module returned `<\/script>` for `</script>`.
- **Cause:** oxc's printer escapes that tag in every template, and has no option against it.
- **Fix:** If the output has such an escape, the module is printed again with a placeholder for the slashes of tagged templates.
- **Test:** `typescript_keeps_the_raw_text_of_a_tagged_template`
