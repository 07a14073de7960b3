"""A date under [vars] in pindb.toml must reach the application as that date, or the deploy must be refused.

Input: `SALES_END = 2020-03-01T10:00:00Z`, which is a valid TOML value, and `MAX_FARE = inf`.
Control: the same values in quotes.
Expected: `new Date(env.SALES_END)` is that time, and `Number(env.MAX_FARE)` is Infinity.
Got: the deploy succeeds. env.SALES_END is {"$__toml_private_datetime": ...}, an Invalid Date, and env.MAX_FARE is null.
Cause: crates/javascript/src/bundler/manifest.rs deserializes `vars` from TOML directly into serde_json::Value.
"""

from harness import MANIFEST, Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Flight extends Entity {
  describeSale() {
    const { SALES_END, MAX_FARE } = this.env;
    return { hasEnded: new Date() >= new Date(SALES_END), allowsFare: 100 <= MAX_FARE, values: [SALES_END, MAX_FARE] };
  }
}
"""


def check_variables(cluster: Cluster, sales_end: str, max_fare: str) -> Verdict:
    variables = f"[vars]\nSALES_END = {sales_end}\nMAX_FARE = {max_fare}\n"
    exit_code, output = cluster.deploy_source(SOURCE, MANIFEST + variables)
    if exit_code != 0:
        return Verdict("pindb.toml" in output, f"the deploy was refused: {output}")
    sale = cluster.call_method("Flight/a", "describeSale").require_success().result
    return Verdict(sale["hasEnded"] and sale["allowsFare"], f"the deploy succeeds, and the application sees {sale}")


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = check_variables(cluster, '"2020-03-01T10:00:00Z"', '"Infinity"')
        require_condition(control.is_correct and "succeeds" in control.observation, f"control: {control.observation}")
        return check_variables(cluster, "2020-03-01T10:00:00Z", "inf")


if __name__ == "__main__":
    run_case(check_case)
