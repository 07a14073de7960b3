"""The example's payments must be exactly those of the confirmed itineraries (DM7).

Input: the payment service answers the first refund request with 402, and accepts later ones. The control answers 503.
Expected: a booking whose status is `cancelled` has no charge.
Got: cancel() returns `cancelled`, the seat is released, and the charge stays. A second cancel() sends no refund.
Cause: examples/marisol-fares/itinerary.ts:117 ignores the `false` that #postPayment returns for 402.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import Verdict, require_condition, run_case, start_cluster

EXAMPLE_DIRECTORY = Path("examples/marisol-fares").resolve()
charged_cents: dict[str, int] = {}
first_refund_statuses = {"control": 503, "declined": 402}


class PaymentHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = first_refund_statuses.pop(body["booking"], 200) if self.path == "/refunds" else 200
        if status == 200:
            charged_cents[body["booking"]] = body.get("amountCents", 0)
        self.send_response_only(status)
        self.send_header("Content-Length", "0")
        self.end_headers()


def check_case() -> Verdict:
    server = ThreadingHTTPServer(("127.0.0.1", 0), PaymentHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with start_cluster() as cluster:
        require_condition(cluster.run_command("deploy", str(EXAMPLE_DIRECTORY))[0] == 0, "the deploy failed")
        url = f"http://127.0.0.1:{server.server_port}"
        require_condition(cluster.run_command("secret", "put", "PAYMENT_URL", stdin=url)[0] == 0, "secret put failed")
        cluster.call_method("Flight/MF1", "addSeats", 9).require_success()
        cluster.call_method("FareBucket/MF1:Y", "setFare", 8900, 9).require_success()

        def book_and_cancel(name: str) -> tuple[str, int]:
            entity = f"Itinerary/{name}"
            cluster.call_method(entity, "book", "Ada", [{"flight": "MF1", "fareClass": "Y"}]).require_success()
            require_condition(charged_cents.get(name) == 8900, f"{name} was not charged")
            for _ in range(2):
                cluster.call_method(entity, "cancel")
            return cluster.call_method(entity, "getBooking").require_success().result["status"], charged_cents[name]

        control, result = book_and_cancel("control"), book_and_cancel("declined")
        require_condition(control == ("cancelled", 0), f"the control ended as {control}")
        return Verdict(result != ("cancelled", 8900), f"(status, charged cents): {result} after 402, {control} after 503")


run_case(check_case)
