"""The runbook's repair by export, deletion and import "loses nothing", so it must keep the alarm or report it (AL1).

Input: an entity with an alarm, and the three commands of docs/runbooks.md, PindbArchiveMaintenanceFailing.
Control: an import with --replace, without the deletion.
Expected: the alarm is still set, or one of the commands mentions it.
Got: all commands succeed, and the alarm is gone.
Cause: the alarm is entity metadata, which an export omits and a deletion clears.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

ALARM_TIME_MS = 4_000_000_000_000
SOURCE = """
export class Flight extends Entity {
  static migrations = ["CREATE TABLE holds (seat)"];
  scheduleExpiry(timeMs) { return this.ctx.storage.setAlarm(timeMs); }
  getExpiry() { return this.ctx.storage.getAlarm(); }
  alarm() {}
}
"""


def check_repair(cluster: Cluster, name: str, is_deleted: bool) -> Verdict:
    cluster.call_method(f"Flight/{name}", "scheduleExpiry", ALARM_TIME_MS).require_success()
    outputs = ""
    for command, *arguments in [["export", name], *[["delete"]] * is_deleted, ["import", name, "--replace"]]:
        exit_code, output = cluster.run_command("entity", command, "Flight", name, *arguments)
        require_condition(exit_code == 0, f"{command} failed: {output}")
        outputs += output
    time_ms = cluster.call_method(f"Flight/{name}", "getExpiry").require_success().result
    return Verdict(time_ms == ALARM_TIME_MS or "alarm" in outputs, f"the alarm is {time_ms}, and was {ALARM_TIME_MS}")


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = check_repair(cluster, "control", is_deleted=False)
        require_condition(control.is_correct, f"control: {control.observation}")
        return check_repair(cluster, "repaired", is_deleted=True)


if __name__ == "__main__":
    run_case(check_case)
