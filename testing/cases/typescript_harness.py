"""Runs a script that uses the built TypeScript client of the project in the working directory."""

import json
import shutil
import subprocess
from pathlib import Path

from harness import require_condition


def run_script(cluster, source, timeout_s=60):
    """Return the JSON that `source` prints. It can use `Client`, `urls` and `token`."""
    client_path = Path("clients/typescript/dist/index.js").resolve()
    require_condition(client_path.exists(), "run `npm ci && npm run prepack` in clients/typescript")
    require_condition(shutil.which("node"), "node is not on PATH")
    urls = [node["url"] for node in cluster.nodes.values()]
    script_path = cluster.directory / "script.mjs"
    script_path.write_text(
        f"import {{ Client }} from {json.dumps(client_path.as_uri())};\n"
        f"const urls = {json.dumps(urls)}, token = {json.dumps(cluster.description['token'])};\n{source}",
        encoding="utf-8",
    )
    process = subprocess.run([shutil.which("node"), script_path], capture_output=True, text=True, timeout=timeout_s, check=False)
    require_condition(process.returncode == 0, f"the script failed: {process.stderr[-400:]}")
    return json.loads(process.stdout)
