"""Checks of shared turns and durable methods. The Ledger checks cover the rows of these calls."""

import re
from collections import Counter, defaultdict

from history import Assertions, History
from record import PYTHON_CLIENT


def check_shared_turns(history: History) -> Assertions:
    """Each call returns or throws the id of the turn in which it wrote."""
    failures = history.select_events("throwInSharedTurn")
    failed_turns = {turn for event in failures for turn in re.findall(r"failure in (turn-\w+)", event.message)}
    for event in history.select_successes("appendInSharedTurn"):
        yield event.result not in failed_turns, event, "the call succeeded in a turn that another call rolled back"


def check_durable_methods(history: History) -> Assertions:
    step_keys = defaultdict(set)
    for entries in history.final_entries.values():
        for request_id, separator, key in (entry[1].partition(".step.") for entry in entries):
            if separator:
                step_keys[request_id].add(key)
    key_counts = Counter(key for keys in step_keys.values() for key in keys)
    for event in history.select_events("appendDurably"):
        keys = step_keys[event.id]
        counts = [*(len(history.get_positions(event.entity, f"{event.id}.{part}")) for part in (0, 1)), len(keys)]
        yield counts in ([0, 0, 0], [1, 1, 1]), event, f"the numbers of first rows, last rows and keys are {counts}"
        yield all(key_counts[key] == 1 for key in keys), event, "another call had the same step key"
        if event.has_key or event.node == PYTHON_CLIENT:
            is_final_error = event.code in ("application_error", "call_interrupted", "result_erased")
            yield not is_final_error, event, "the call failed for good"
    for event in history.select_events("unfinished_calls"):
        yield event.result == [], event, "these entities did not finish their durable calls without a request"
