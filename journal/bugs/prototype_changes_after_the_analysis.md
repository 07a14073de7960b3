# A prototype changed after the analysis, and a package's step was not found

- **Found by:** a model that tested stateless classes and had not written them.
- **Symptom:** A method that a function added after loading stored data on an instance per call. A deploy accepted `ctx.step` in a package that a shared class called.
- **Cause:** The analysis read only the loaded methods, and skipped packages.
- **Fix:** `Name.prototype` in a function outside packages counts like an escaping handle. `ctx.step(name, callback)` in a package counts if the class passes `ctx` on. Both apply to new deployments only. Freezing the prototypes would also cover aliases, but `this.run = this.run.bind(this)` in a shared subclass would then throw; it was not built.
- **Test:** `method_that_is_replaced_after_loading_counts`, `plain_step_of_a_package_is_located`
