# Closures shared a block variable after an exception

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A closure over a `const` inside `try` read the value of the next iteration, if an exception or an overridden `return` had left the block.
- **Cause:** QuickJS closed captured variables only at the end of a block, at `break` and at `continue`.
- **Fix:** 41-continue-scope.patch also closes them when the block is entered, which covers every way of leaving it. The scope of a `catch` variable was entered in unreachable code, and is now entered after its label. Cost: one instruction per captured variable and entry.
- **Test:** `block_has_new_bindings_after_any_exit` in crates/javascript/tests/javascript/language.rs.
