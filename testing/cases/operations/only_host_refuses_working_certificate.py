"""The only host of a cluster does not start with a certificate that can serve every request.

Trigger: one host and three relays, and a certificate that names the clients' host name but not `advertise_host`.
Clients use the host, so nothing is forwarded. 0.5.0 serves with it.
Cause: `forwarding_url` in crates/node/src/startup.rs makes the check of the name fatal on every host.
Control: `node.advertise_url` is set to the same URL, which disables the check.
"""

# run: serial

from harness import LEDGER_SOURCE, Verdict, poll_until, require_condition, run_case
from operator_harness import Workspace
from tls_harness import TlsCluster, issue_certificate


class SingleHostCluster(TlsCluster):
    sets_advertise_url = True

    def start_node(self, node_id, binary=None):
        self.settings.pop("node.advertise_url", None)
        if self.sets_advertise_url:
            self.settings["node.advertise_url"] = f"https://127.0.0.1:{self.nodes[node_id]['port']}"
        self.settings["node.roles"] = ["host", "relay"] if node_id == "node-1" else ["relay"]
        super().start_node(node_id, binary)

    def select_node(self):
        return "node-1"


def check_case():
    with Workspace() as workspace:
        settings = issue_certificate(workspace, "public", "DNS:localhost")
        cluster = SingleHostCluster(workspace, "main", settings, workspace.directory / "public-ca.pem")
        require_condition(cluster.deploy_source(LEDGER_SOURCE)[0] == 0, "the deploy failed")
        cluster.wait_until_ready()
        cluster.send_request("POST", "/v1/entities/Ledger/a/call/appendValue", [1]).require_success()
        export_database = lambda: cluster.send_request("GET", "/v1/entities/Ledger/a/database", timeout_s=2)
        export_database().require_success()
        cluster.kill_node("node-1")
        cluster.sets_advertise_url = False
        cluster.start_node("node-1")
        poll_until(lambda: not cluster.is_running("node-1") or export_database().status == 200, 20)
        return Verdict(export_database().status == 200, cluster.read_log("node-1")[-330:])


run_case(check_case)
