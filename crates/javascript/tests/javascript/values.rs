//! Values keep their content from JSON through JavaScript into SQLite and back.

use pindb_runtime::testing::create_call_request;
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn values_survive_a_round_trip_and_a_failover() {
    let mut host = start_class("");
    let values = json!([i64::MAX, i64::MIN, 9_007_199_254_740_993_i64, 42, 0.1, 1e300, null, "a\0é😀", "", {"$base64": "AP8="}, {"$base64": ""}]);
    for value in values.as_array().unwrap() {
        host.execute_json(create_call_request("Test", "a", "append", &json!([value]))).await.unwrap();
    }
    host.fail_over();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), values);
    assert_eq!(
        host.run_sql("Test", "a", "SELECT group_concat(typeof(value), ' ') FROM log").await.unwrap(),
        json!([["integer integer integer integer real real null text text blob blob"]])
    );
}

#[tokio::test]
async fn only_an_object_whose_single_key_is_base64_is_a_blob() {
    let host = start_class("echo(value) { return [value instanceof ArrayBuffer, value]; }");
    let long_blob = json!({"$base64": "AP8+".repeat(1000) + "/w=="});
    let other_object = json!({"$base64": "AP8=", "other": 1});
    for (argument, expected) in [
        (long_blob.clone(), json!([true, long_blob])),
        (json!({"$base64": "AP8"}), json!([true, {"$base64": "AP8="}])),
        (other_object.clone(), json!([false, other_object])),
        (json!({"$base64": "!"}), json!([false, {"$base64": "!"}])),
        (json!({"$base64": 5}), json!([false, {"$base64": 5}])),
    ] {
        let request = create_call_request("Test", "a", "echo", &json!([argument]));
        assert_eq!(host.execute_json(request).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn results_have_exact_json() {
    let host = start_class(
        "run() {
           const view = new Uint8Array([1, 2, 3, 4]).subarray(1, 3);
           const row = this.sql.exec('SELECT hex(?) AS view, ? AS flag', view, true).one();
           return [row, view, new Map([['a', 1n]]), new Set([2]), new Date(0), undefined];
         }",
    );
    let expected = json!([{"view": "0203", "flag": 1}, {"$base64": "AgM="}, [["a", 1]], [2], "1970-01-01T00:00:00.000Z", null]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
}

#[tokio::test]
async fn ordinary_results_match_json_stringify() {
    let host = start_class(
        r#"run() {
             const leaves = [null, undefined, true, -0, 7, 1e21, 0.1, NaN, -Infinity, '"\\\n\0é😀', '\ud800', Symbol(), () => 1,
               new Date(0), Object(1), Object('a'), new Error('a'), new Proxy({ a: 1 }, {}), new Proxy([1], {}), [, 1], {},
               { __proto__: null, a: 1 }, { toJSON() {} }, Object.assign([], { toJSON: () => 2 }), new (class { a = 1; })(),
               { 2: 0, 1: 0, '\udc00"': 0, [Symbol()]: 0, get b() { return 3; } }];
             const nest = (leaf, depth) => depth ? nest(depth % 2 ? [leaf] : { omitted: undefined, leaf, last: 1 }, depth - 1) : leaf;
             return leaves.flatMap((leaf) => [0, 1, 2, 20].map((depth) => nest(leaf, depth)));
           }
           stringify() {
             const tagFloat = (_, value) => typeof value === 'number' && !isFinite(value) ? { $float: String(value) } : value;
             return JSON.stringify(this.run(), tagFloat);
           }"#,
    );
    let response = host.runtime.execute(create_call_request("Test", "a", "run", &json!([]))).await.unwrap();
    assert_eq!(
        std::str::from_utf8(&response.body).unwrap(),
        call_method(&host, "a", "stringify").await.unwrap()
    );
}

#[tokio::test]
async fn value_that_would_change_is_an_error() {
    for (statement, expected) in [
        ("this.append(2n ** 63n)", "9223372036854775808 does not fit in 64 bits"),
        ("const a = []; a.push(a, a); return a", "circular"),
        ("this.append(NaN)", "NaN"),
        ("this.append('\\ud800')", "unpaired surrogate"),
        ("this.append({})", "parameter 1: expected a string"),
        ("this.append(new Date())", "parameter 1: expected a string"),
        ("this.sql.exec(`SELECT CAST(x'ff' AS TEXT)`)", "not valid UTF-8"),
        ("this.sql.exec('DELETE FROM log\\0 WHERE 0')", "NUL"),
        ("this.sql.exec('SELECT ?')", "has 1 parameters, but 0 values"),
        ("this.sql.exec('SELECT ?; SELECT 1', 1)", "only the last"),
        ("return this.sql.exec('SELECT 1')", "toArray()"),
    ] {
        let host = start_class(&format!("run() {{ {statement} }}"));
        assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, expected);
    }
}

#[tokio::test]
async fn cached_statement_sees_a_new_column() {
    let host = start_class(
        "run() {
           this.append(1);
           const before = this.sql.exec('SELECT * FROM log').one();
           this.sql.exec('ALTER TABLE log ADD extra DEFAULT 2; -- a comment');
           return [before, this.sql.exec('SELECT * FROM log').one()];
         }",
    );
    assert_eq!(
        call_method(&host, "a", "run").await.unwrap(),
        json!([{"value": 1}, {"value": 1, "extra": 2}])
    );
}

#[tokio::test]
async fn ordinary_arguments_match_json_parse() {
    let host = start_class(
        "run(value, text) {
           const describe = (value) => typeof value === 'object' && value !== null
             ? [value.constructor.name, Object.entries(Object.getOwnPropertyDescriptors(value))
                 .map(([key, property]) => [key, { ...property, value: describe(property.value) }])]
             : [typeof value, Object.is(value, -0), escape(value)];
           return [describe(value), describe(JSON.parse(text))];
         }",
    );
    for text in [
        r#"[0, -0, 1.0, -2147483649, 9007199254740991, 0.1, 1e-7, true, null, "a\n\u0000é😀\ud83d\ude00"]"#,
        r#"{"b": 1, "2": {}, "1": [], "__proto__": {"a": 1}, "b": 2, "": 3}"#,
        r#"{"\u0061": 1}"#,
        r#""\ud800""#,
        "[1e300, 1e999]",
    ] {
        let mut request = create_call_request("Test", "a", "run", &json!([]));
        let arguments = format!("[{text}, {}]", json!(text)).into();
        request.operation = pindb_runtime::Operation::Call { method: "run".into(), arguments };
        let descriptions = host.execute_json(request).await.unwrap();
        assert_eq!(descriptions[0], descriptions[1], "{text}");
    }
}

#[tokio::test]
async fn cursor_methods_share_one_position_and_keep_every_column_name() {
    let host = start_class(
        r#"run() {
           const cursor = this.sql.exec(`SELECT column1 AS "é", 'a' AS "Ã©", 'b' AS __proto__, 'c' AS "0", 'd' AS "0"
                                         FROM (VALUES (1), (2), (3), (4))`);
           const rows = [cursor.next().value, cursor.raw().next().value, cursor.toArray().map((row) => row.é)];
           let error;
           try { cursor.next.call({}); } catch ({ name }) { error = name; }
           return [cursor.columnNames, rows, cursor.next(), cursor.rowsRead, cursor.rowsWritten, error];
         }"#,
    );
    let rows = json!([{"é": 1, "Ã©": "a", "__proto__": "b", "0": "d"}, [2, "a", "b", "c", "d"], [3, 4]]);
    let expected = json!([["é", "Ã©", "__proto__", "0", "0"], rows, {"done": true}, 4, 0, "TypeError"]);
    let request = create_call_request("Test", "a", "run", &json!([]));
    assert_eq!(host.execute_json(request).await.unwrap(), expected);
}

#[tokio::test]
async fn replaced_methods_keep_their_names_and_parameter_counts() {
    let host = start_class(
        "run() {
           return [[].slice, [].join, Promise.prototype.then, Promise.prototype.finally, Promise.all, this.sql.exec]
             .map((method) => `${method.name}/${method.length}`);
         }",
    );
    let expected = json!(["slice/2", "join/1", "then/2", "finally/1", "all/1", "exec/1"]);
    let request = create_call_request("Test", "a", "run", &json!([]));
    assert_eq!(host.execute_json(request).await.unwrap(), expected);
}

#[tokio::test]
async fn invalid_sql_argument_is_described() {
    let host = start_class(
        r#"run() {
           return [undefined, "\ud800"].map((sql) => {
             try { this.sql.exec(sql); } catch (error) { return String(error); }
           });
         }"#,
    );
    let expected = json!([
        "TypeError: the SQL must be a string, but its type is undefined",
        "TypeError: the SQL has an unpaired surrogate, which UTF-8 cannot encode"
    ]);
    let request = create_call_request("Test", "a", "run", &json!([]));
    assert_eq!(host.execute_json(request).await.unwrap(), expected);
}

#[tokio::test]
async fn clone_without_optional_elements_is_read() {
    let host = start_class(
        r#"run() {
             const { kv } = this.ctx.storage;
             kv.put('a', 0);
             this.sql.exec('UPDATE __kv SET value = ?',
               '[1,["Array",["Error","RangeError","m","s"],["Int16Array","AQACAA=="],["ArrayBuffer","AQ=="],["undefined"],["reference",2]]]');
             const [error, view, buffer, absent, reference] = kv.get('a');
             return [String(error), [...view], buffer.byteLength, typeof absent, reference === view];
           }"#,
    );
    let expected = json!(["RangeError: m", [1, 2], 1, "undefined", true]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
}

#[tokio::test]
async fn large_double_is_not_written_as_an_integer() {
    let host = start_class("run() { return [2 ** 60, new Set([1e18]), 2n ** 60n, 2 ** 53 - 1]; }");
    let expected = json!([2f64.powi(60), [1e18], 1i64 << 60, (1i64 << 53) - 1]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
}

#[tokio::test]
async fn non_finite_number_keeps_its_value() {
    let host = start_class("echo(value) { return [typeof value, value]; }");
    for (argument, expected_type) in [
        (json!({"$float": "Infinity"}), "number"),
        (json!({"$float": "-Infinity"}), "number"),
        (json!({"$float": "NaN"}), "number"),
        (json!({"$float": "other"}), "object"),
    ] {
        let request = create_call_request("Test", "a", "echo", &json!([argument]));
        assert_eq!(host.execute_json(request).await.unwrap(), json!([expected_type, argument]));
    }
}

#[tokio::test]
async fn argument_with_clone_key_is_unchanged() {
    let (host, argument) = (start_class("echo(value) { return value; }"), json!({"$clone": true, "id": 1}));
    assert_eq!(host.call_method("Test", "a", "echo", json!([argument])).await.unwrap(), argument);
}

/// An object in a field makes the exception take the general path, through its clone.
#[tokio::test]
async fn an_exception_has_the_same_fields_with_and_without_an_object_among_them() {
    let host = start_class(
        r#"fail(index, extra) {
          const errors = [
            new Error("plain"),
            new RangeError("lone \ud800", { cause: "text" }),
            new (class Declined extends Error { name = "Declined"; code = "SOLD_OUT"; })(),
            new DOMException("aborted", "AbortError"),
            Object.assign(new Error("renamed"), { name: "AggregateError" }),
            Object.assign(new TypeError(), { 7: -0, big: 1n << 70n, nan: NaN, large: 1e30, none: undefined, no: null, yes: true }),
            Object.defineProperty(new Error("a"), "__proto__", { value: 1, enumerable: true }),
            Object.assign(new Error(), { message: 5, name: 6, uncloneable: Symbol() }),
          ];
          throw Object.assign(errors[index], extra);
        }"#,
    );
    for index in 0..8 {
        let read_fields = async |extra: serde_json::Value| {
            let error = host.call_method("Test", "a", "fail", json!([index, extra])).await.unwrap_err();
            error.get_exception_json().unwrap().split_once(r#"},"clone":"#).unwrap().0.to_owned()
        };
        let (flat, general) = (read_fields(json!({})).await, read_fields(json!({ "extra": [] })).await);
        assert_eq!(flat, general.replace(r#","extra":[]"#, ""), "error {index}");
    }
}

#[tokio::test]
async fn a_raw_cursor_keeps_its_rows_after_a_partial_iteration() {
    let host = start_class(
        r#"readChunks() {
          const rows = this.ctx.storage.sql.exec("VALUES (1), (2), (3), (4), (5)").raw();
          const [first] = rows;
          for (const _ of rows) break;
          return [first, rows.take(2).toArray(), [...rows]];
        }"#,
    );
    assert_eq!(call_method(&host, "a", "readChunks").await.unwrap(), json!([[1], [[3], [4]], [[5]]]));
}

#[tokio::test]
async fn an_iterator_in_a_result_fails_the_call() {
    let host = start_class(
        r#"getIterator(index) {
          const cursor = this.ctx.storage.sql.exec("VALUES (1)");
          const [generator, asyncGenerator] = [(function* () {})(), (async function* () {})()];
          return [cursor.raw(), cursor.map(String), { rows: [new Map().values()] }, generator, asyncGenerator][index];
        }"#,
    );
    for index in 0..5 {
        let error = host.call_method("Test", "a", "getIterator", json!([index])).await.unwrap_err();
        assert!(error.to_string().contains("cannot be serialized"), "iterator {index}: {error}");
    }
}
