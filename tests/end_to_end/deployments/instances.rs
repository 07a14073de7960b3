//! What a deploy says about the classes whose calls share an instance.

use pindb_test_support::TestCluster;
use serde_json::{Value, json};

use super::{CLUSTER_ARGUMENTS, deploy_source};

fn create_source(members: &str, step_receiver: &str) -> String {
    format!(
        r#"import {{ Entity }} from "pindb:runtime";
export class Seat extends Entity {{}}
export class Booking extends Entity {{
  static durableMethods = ["book"];
  {members}
  book() {{ return {step_receiver}.step("pay", () => "paid"); }}
}}"#
    )
}

#[tokio::test]
async fn deploy_names_shared_classes_and_refuses_their_plain_steps() {
    let shared_source = create_source("cache = {};", "this.ctx.getCall()");
    let cluster = TestCluster::start_with_source(&shared_source, &CLUSTER_ARGUMENTS).await;
    let output = deploy_source(&cluster, &shared_source).await.expect_success();
    let report = "The calls of Booking share an instance, because it has a field cache (index.js:5:3).";
    assert!(output.contains(report) && !output.contains("of Seat"), "{output}");

    for expected in ["index.js:6:19: Booking uses ctx.step", "getCall()", "static instancePerCall = true"] {
        deploy_source(&cluster, &create_source("cache = {};", "this.ctx")).await.expect_failure(expected);
    }
    for members in ["", "static instancePerCall = true; cache = {};"] {
        let output = deploy_source(&cluster, &create_source(members, "this.ctx")).await.expect_success();
        assert!(!output.contains("share an instance"), "{output}");
        let booking = cluster.get_entity("Booking", "a");
        assert_eq!(booking.call::<Value>("book", json!([])).await.unwrap(), "paid");
    }
}
