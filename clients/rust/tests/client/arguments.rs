//! The JSON of call arguments and SQL parameters.

use std::collections::BTreeMap;

use pindb_client::{Outcome, RawJson, Statement};
use serde::Serialize;
use serde_json::json;

use crate::scripted_node::{Reply, connect, start_node};

#[derive(Serialize)]
struct Newtype<T>(T);

#[derive(Serialize)]
struct Pair<T>(T, u128);

#[derive(Serialize)]
struct Record<T> {
    field: T,
    #[serde(flatten)]
    entries: BTreeMap<i8, T>,
}

#[derive(Serialize)]
enum Shape<T> {
    Unit,
    Newtype(T),
    Tuple(T, char),
    Struct { field: T },
}

/// Has `value` in each of serde's compound types.
fn create_arguments<T: Serialize + Clone>(value: T) -> impl Serialize {
    let copy = || value.clone();
    (
        copy(),
        Some(Newtype(Pair(copy(), u128::MAX))),
        Record { field: copy(), entries: [(1, copy())].into() },
        vec![
            Shape::Unit,
            Shape::Newtype(copy()),
            Shape::Tuple(copy(), '\n'),
            Shape::Struct { field: copy() },
        ],
        (0.1_f32, serde_json::from_str::<RawJson>("[1.10]").unwrap()),
    )
}

#[tokio::test]
async fn call_arguments_keep_infinities_and_nan() {
    let entity = connect(&start_node(&[Reply::Echo]).await.url);
    for (value, expected) in [
        (0.5, json!(0.5)),
        (f64::INFINITY, json!({"$float": "Infinity"})),
        (f64::NEG_INFINITY, json!({"$float": "-Infinity"})),
        (f64::NAN, json!({"$float": "NaN"})),
    ] {
        let expected = serde_json::to_string(&create_arguments(expected)).unwrap();
        assert_eq!(entity.call::<String>("echo", create_arguments(value)).await.unwrap(), expected);
        assert_eq!(entity.call::<String>("echo", create_arguments(value as f32)).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn sql_parameters_keep_infinities_and_refuse_nan() {
    let body = Statement::encode_request(&[Statement::new("").bind(f64::INFINITY).bind(f64::NEG_INFINITY)]);
    let expected = r#"{"statements":[{"sql":"","params":[{"$float":"Infinity"},{"$float":"-Infinity"}]}]}"#;
    assert_eq!(body.unwrap(), expected.as_bytes());
    let node = start_node(&[Reply::Success]).await;
    let error = connect(&node.url).execute_sql(&[Statement::new("").bind(f64::NAN)]).await.unwrap_err();
    assert_eq!((error.outcome, node.count_requests()), (Outcome::NotApplied, 0));
}
