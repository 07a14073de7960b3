# A module with a million nested operators crashed `pindb deploy`

- **Found by:** an earlier audit; the manual listed it as a weakness.
- **Symptom:** The command overflowed its stack.
- **Cause:** The nesting check counted only brackets, and the parser also recurses on operators.
- **Fix:** The bundler's stack grows with the size of the source, and the deep module is refused with an error.
- **Test:** `bundler_refuses_millions_of_nested_operators` in crates/javascript/tests/javascript/nesting.rs; the case `known_nested_operators_crash_deploy`.
