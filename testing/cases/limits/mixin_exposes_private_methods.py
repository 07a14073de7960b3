"""A class that copies a mixin's prototype must not expose its private methods to clients.

Input: the TypeScript handbook's `applyMixins`, which also copies `constructor`. The control is the class without the mixin.
Got: clients can call the class's private methods, and the mixin's protected ones.
Cause: `isPrivateMethod` finds the list through `prototype.constructor`, and a class without `extends` has no list.
"""

# run: serial

from harness import Verdict, poll_until, require_condition, run_case, start_cluster

SOURCE = """
import { Entity } from "pindb:runtime";
class Auditing { protected clearAuditLog() { return "cleared"; } }
export class Control extends Entity { getName() { return "control"; } private refundAll() { return "refunded"; } }
export class Account extends Entity { private refundAll() { return "refunded"; } }
function applyMixins(derived: any, constructors: any[]) {
  for (const base of constructors)
    for (const name of Object.getOwnPropertyNames(base.prototype))
      Object.defineProperty(derived.prototype, name, Object.getOwnPropertyDescriptor(base.prototype, name)!);
}
applyMixins(Account, [Auditing]);
"""


def check_case() -> Verdict:
    with start_cluster() as cluster:
        directory = cluster.directory / "deployment"
        directory.mkdir()
        (directory / "pindb.toml").write_text('main = "index.ts"\n')
        (directory / "index.ts").write_text(SOURCE)
        exit_code, output = cluster.run_command("deploy", "deployment")
        require_condition(exit_code == 0, output)
        require_condition(poll_until(lambda: cluster.call_method("Control/a", "getName").status == 200, 10), "the deployment is not live")
        control = cluster.call_method("Control/a", "refundAll")
        require_condition(control.status == 404, f"control: expected 404, got {control!r}")
        statuses = {method: cluster.call_method("Account/a", method).status for method in ("refundAll", "clearAuditLog")}
        return Verdict(set(statuses.values()) == {404}, f"expected 404 for each private method, got {statuses}")


run_case(check_case)
