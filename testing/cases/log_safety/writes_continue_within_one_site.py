"""An acknowledged write must survive the loss of a site.

Input: the link between two sites is cut, a write is acknowledged, and the owner's site is destroyed.
Cause: the owner drops the two silent relays. The control has no cut, and loses nothing.
"""

from harness import Verdict, require_condition, run_case
from site_loss import list_lost_values


def check_case() -> Verdict:
    require_condition(not list_lost_values("none"), "the control lost a write")
    lost_values = list_lost_values("partition")
    require_condition("before" not in lost_values, "the write from before the cut was lost")
    return Verdict(not lost_values, f"after a cut link and the loss of the site, {lost_values=}")


if __name__ == "__main__":
    run_case(check_case)
