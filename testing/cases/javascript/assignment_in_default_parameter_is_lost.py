"""A function's body must see what a later parameter's default expression has assigned to an earlier parameter.

Trigger: plain use, such as `function take(offset, start = offset++)` or `(options, limit = (options ??= {}).limit)`.
The body reads the argument as it was passed. The expected values are those of Node.js.
Cause: `js_parse_function_decl2` in quickjs.c copies a parameter from the argument scope to the body only if it is destructured.
`select_parameter` in crates/quickjs/patches/51-parameter-closures.patch uses the argument scope's variable only if a closure
has captured it and the body does not declare it again.
Control: the same assignment, with a closure in the parameter list.
"""

# run: serial

from harness import Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Probe extends Entity {
  runControl() { return ((offset, start = offset++, read = () => offset) => [start, offset])(5); }
  increment() { return ((offset, start = offset++) => [start, offset])(5); }
  assignDefault() { return ((options, limit = (options ??= { limit: 3 }).limit) => [limit, options])(null); }
  redeclare() { return (function (count, add = () => ++count, sum = add()) { var count; return [sum, count]; })(5); }
}
"""
EXPECTED_RESULTS = {"increment": [5, 6], "assignDefault": [3, {"limit": 3}], "redeclare": [6, 6]}


def check_case():
    with start_cluster(SOURCE) as cluster:
        results = {name: cluster.call_method("Probe/a", name).require_success().result for name in EXPECTED_RESULTS}
        control = cluster.call_method("Probe/a", "runControl").require_success().result
    require_condition(control == [5, 6], f"control: expected [5, 6], got {control}; the other results are {results}")
    return Verdict(results == EXPECTED_RESULTS, f"expected {EXPECTED_RESULTS}, got {results}")


run_case(check_case)
