"""A process must be able to use two blocking Python clients at once, also under gevent.

Input: a program applies gevent's monkey patches, opens two clients, and makes a call with each. The control opens one.
Expected: the program exits with 0.
Got: the second client raises RuntimeError.
Cause: each client runs an event loop in a thread. gevent makes those greenlets of one thread, which has one loop.
"""

import subprocess
import sys

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import sys
sys.path.insert(0, "clients/python/src")
from pindb import Client
url, token, client_count = sys.argv[1:]
clients = [Client([url], token) for _ in range(int(client_count))]
for client in clients:
    client.get_entity("Ledger", "a").call("appendValue", 1)
for client in clients:
    client.close()
"""


def run_program(cluster: Cluster, client_count: int) -> Verdict:
    arguments = [cluster.nodes["node-1"]["url"], cluster.description["token"], str(client_count)]
    command = [sys.executable, "-B", "-c", PROGRAM, *arguments]
    process = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
    observation = f"with {client_count=}, the exit code is {process.returncode}: {process.stderr.splitlines()[-1:]}"
    return Verdict(process.returncode == 0, observation)


def check_case() -> Verdict:
    with start_cluster() as cluster:
        control = run_program(cluster, client_count=1)
        require_condition(control.is_correct, f"control: {control.observation}")
        return run_program(cluster, client_count=2)


if __name__ == "__main__":
    run_case(check_case)
