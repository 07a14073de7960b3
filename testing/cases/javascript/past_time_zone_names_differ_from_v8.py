"""`Intl.DateTimeFormat` must give V8's name of a time zone also for a date under the zone's former rules.

Input: the long name of Europe/Moscow in July 2000. The control is July 2020.
Expected: "Moscow Summer Time".
Got: "Moscow Daylight Time".
Cause: ICU4X's data lacks some names that are no longer in use.
"""

from harness import Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Clock extends Entity {
  getZoneName(year) {
    const format = new Intl.DateTimeFormat("en-US", { timeZone: "Europe/Moscow", timeZoneName: "long" });
    return format.formatToParts(Date.UTC(year, 6, 15)).at(-1).value;
  }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control_name = cluster.call_method("Clock/a", "getZoneName", 2020).get_result_or_error()
        require_condition(control_name == "Moscow Standard Time", f"the control got {control_name!r}")
        name = cluster.call_method("Clock/a", "getZoneName", 2000).get_result_or_error()
    return Verdict(name == "Moscow Summer Time", f"the name in July 2000 is {name!r}")


if __name__ == "__main__":
    run_case(check_case)
