# The bundler changed values and refused valid modules

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A namespace of types hid an outer value. A member with the name of its namespace was refused. Two `export *` paths to one CommonJS module lost its names. A duplicate key in tsconfig.json failed the deploy, a missing `extends` file was ignored, and `super()` inside `try` threw with assigned fields.
- **Cause:** Members were not checked for being values, and were qualified by a name that could be hidden. The wrapper for Node.js importers had its own bindings. The resolver's tsconfig reader differs from TypeScript's, and oxc finds only a top-level `super()`.
- **Fix:** A hidden namespace is read through a getter outside its block. The wrapper re-exports the target's bindings. bundler/tsconfig.rs reads the options, and its error counts only if the module's code depends on them. bundler/constructors.rs moves the assignments.
- **Test:** `namespace_names_do_not_hide_values` and the three tests after it in crates/javascript/tests/javascript/modules.rs.
