"""`pindb secret put NAME < FILE` must store the file's text, or refuse the file.

Input: a file in UTF-8 with a byte order mark and CRLF, as Windows PowerShell's `Out-File -Encoding utf8` writes it.
Control: the same file without the byte order mark.
Expected: env.PAYMENT_KEY is "key-1".
Got: exit code 0, and the value starts with U+FEFF. No command can show the stored value.
Cause: src/secret.rs, read_value, strips CRLF but no byte order mark, unlike read_text_file in src/connection.rs.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = "export class Payment extends Entity { readKey() { return this.env.PAYMENT_KEY; } }"


def check_secret(cluster: Cluster, prefix: str) -> Verdict:
    exit_code, output = cluster.run_command("secret", "put", "PAYMENT_KEY", stdin=f"{prefix}key-1\r\n")
    if exit_code != 0:
        return Verdict(bool(prefix), f"secret put was refused: {output}")
    value = cluster.call_method("Payment/a", "readKey").require_success().result
    return Verdict(value == "key-1", f"secret put exits with 0, and env.PAYMENT_KEY is {value!a}")


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = check_secret(cluster, "")
        require_condition(control.is_correct, f"control: {control.observation}")
        return check_secret(cluster, "\ufeff")


if __name__ == "__main__":
    run_case(check_case)
