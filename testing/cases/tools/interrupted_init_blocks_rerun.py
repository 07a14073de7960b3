"""An interrupted `pindb cluster init` must succeed when it is run again.

Input: SIGINT once the command has written the bucket's identity, at an object store latency of 1 s, and a rerun. The
control uses another prefix, without an interruption.
Expected: the rerun exits with 0.
Got: "the bucket already holds cluster", although no file has that cluster's secret.
Cause: `initialize_cluster` writes the identity before it saves the secret.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import Bucket
from harness import BINARY, Verdict, require_condition, run_case, start_cluster


def check_case() -> Verdict:
    with start_cluster() as cluster, ThreadPoolExecutor(20) as pool:
        bucket = Bucket(cluster)
        cluster.environment["AWS_ACCESS_KEY_ID"] = bucket.config["access_key_id"]
        cluster.environment["AWS_SECRET_ACCESS_KEY"] = bucket.config["secret_access_key"]

        def build_command(prefix: str) -> list[str]:
            location = [f"--endpoint=http://{bucket.config['listen']}", f"--bucket={bucket.config['bucket']}"]
            return [BINARY, "cluster", "init", *location, f"--prefix={prefix}", f"--output-directory={prefix}"]

        exit_code = cluster.start_process(build_command("control"), "control.log").wait()
        require_condition(exit_code == 0, f"the control exited with {exit_code}")
        cluster.set_faults("/object-store", latency_ms=1000)
        process = cluster.start_process(build_command("interrupted"), "interrupted.log")
        # The reads overlap, so that the latency does not delay the signal past the command's last request.
        reads = [pool.submit(bucket.send_request, "GET", "interrupted/identity")]
        while process.poll() is None and not any(read.done() and read.result()[0] == 200 for read in reads):
            time.sleep(0.1)
            reads.append(pool.submit(bucket.send_request, "GET", "interrupted/identity"))
        process.send_signal(signal.SIGINT)
        require_condition(process.wait() == -signal.SIGINT, f"expected SIGINT, got exit code {process.returncode}")
        cluster.set_faults("/object-store")
        exit_code = cluster.start_process(build_command("interrupted"), "rerun.log").wait()
        output = (cluster.directory / "rerun.log").read_text()
        file_names = [path.name for path in (cluster.directory / "interrupted").iterdir()]
    return Verdict(exit_code == 0, f"the rerun exited with {exit_code}: {output}; output files: {file_names}")


if __name__ == "__main__":
    run_case(check_case)
