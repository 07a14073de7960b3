"""Checks that nodes on a copy of the bucket do not affect the cluster."""

from history import Assertions, History


def check_acceptance(history: History) -> Assertions:
    for event in history.select_events("coexistence"):
        before, after = event.result["lost_logs"]
        yield event.result["running_clone_count"] > 0, event, "no clone kept running, so nothing was checked"
        yield before == after, event, f"a log was sealed beside the clones: lost logs went from {before} to {after}"
    for event in history.select_events("clone_write"):
        yield not history.get_positions(event.entity, f"{event.id}.clone"), event, "a clone forwarded a write"


def check_supersession(history: History) -> Assertions:
    for event in history.select_events("coexistence"):
        yield not event.result["exited_nodes"], event, "a clone superseded a node"
    for event in history.select_events("copy_start"):
        yield bool(event.result) and "another copy" in event.message, event, "a start on the copy was not refused"
        if event.arguments:
            yield event.arguments[0] == event.arguments[1], event, "a refused start changed the data directory"
