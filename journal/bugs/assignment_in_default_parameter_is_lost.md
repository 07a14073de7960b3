# A default expression's assignment to a parameter was lost

- **Found by:** a model that reviewed the previous fix and had not written it.
- **Symptom:** `((offset, start = offset++) => offset)(5)` returned 5. Beside a direct `eval`, a closure in a default parameter missed the body's assignments.
- **Cause:** QuickJS fills the body's copy of a plain parameter before the later default expressions run, and `eval` looked up that copy.
- **Fix:** `52-parameter-assignments.patch` copies again after a parameter list that has an assignment, a function or an `eval`, and gives `eval` the variables that the body uses. Of 3,600 generated functions, 1,352 differed from Node.js 20 before, and none after.
- **Test:** `body_sees_the_assignments_of_the_parameter_list`, `closure_in_a_parameter_list_shares_the_parameters_beside_a_direct_eval`
