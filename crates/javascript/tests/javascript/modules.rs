//! Bundling, module formats, stack traces and the validation of applications.

use pindb_javascript::{
    Bundle, JavaScriptConfig, bundle_application, bundle_example, create_application, load_application,
    load_development_secrets,
};
use pindb_runtime::testing::TestHost;
use serde_json::json;

use crate::support::*;

fn start_files(files: &[(&str, &str)]) -> TestHost {
    TestHost::start(load_files(files, &JavaScriptConfig::default()).unwrap())
}

#[tokio::test]
async fn modules_of_every_format_can_import_each_other() {
    let main = format_main_module(
        r#"import legacy, { computed, modern, optional, cycle } from "legacy"; import * as all from "legacy";
           import compiled from "./compiled.cjs"; import data from "./data.json"; import query from "./query.SQL";
           import { isEven } from "./even.js"; const awaited = await Promise.resolve("awaited");"#,
        r#"async run() {
             const { Color } = await import("./colors.js");
             return [legacy(), computed, all.computed, modern, optional, cycle, compiled, data, query, isEven(4), awaited, Color.Blue];
           }"#,
    );
    let host = start_files(&[
        ("index.js", &main),
        ("colors.ts", "import type { Absent } from 'absent'; import { Unused } from 'unused'; export enum Color { Red, Blue }"),
        ("compiled.cjs", "exports.__esModule = true; exports.default = 'compiled';"),
        ("data.json", "\u{feff}{\"key\": 1}\r\n"),
        ("query.SQL", "\u{feff}SELECT 1\r\n"),
        ("even.js", "import { isOdd } from './odd'; export const isEven = (n) => n === 0 || isOdd(n - 1);"),
        ("odd.js", "import { isEven } from './even.js'; export const isOdd = (n) => n !== 0 && isEven(n - 1);"),
        ("node_modules/legacy/package.json", r#"{"main": "main.js", "browser": {"./node.js": false}}"#),
        (
            "node_modules/legacy/main.js",
            "#!/usr/bin/env node
             exports = module.exports = () => process.env.NODE_ENV; exports['comp' + 'uted'] = 7; require('./node.js');
             exports.modern = require('modern').name; exports.cycle = require('./cycle');
             try { require('absent'); } catch { exports.optional = 'skipped'; } // no final line break",
        ),
        ("node_modules/legacy/cycle.js", "module.exports = require('./main').computed + 1;"),
        ("node_modules/legacy/node.js", "require('fs');"),
        ("node_modules/modern/package.json", r#"{"exports": {"node": "./absent.js", "default": "./main.js"}}"#),
        ("node_modules/modern/main.js", "export const name = 'modern';"),
    ]);
    let expected = json!(["production", 7, 7, "modern", "skipped", 8, "compiled", {"key": 1}, "SELECT 1\n", true, "awaited", 1]);
    for name in ["a", "b"] {
        assert_eq!(call_method(&host, name, "run").await.unwrap(), expected);
    }
}

#[tokio::test]
async fn stack_trace_has_source_lines() {
    let helper = "interface Unused {\n  field: number;\n}\n\nexport async function fail(text: string): Promise<void> {\n  throw new RangeError(text);\n}";
    let main =
        format_main_module("import { fail } from './lib/helper.ts';", "run() { return fail('failure'); }");
    let host = start_files(&[("index.js", &main), ("lib/helper.ts", helper)]);
    let message = call_method(&host, "a", "run").await.unwrap_err().to_string();
    let lines: Vec<&str> = message.lines().collect();
    assert_eq!((lines[0], lines.len()), ("RangeError: failure", 3), "{message}");
    assert_contains(lines[1], "at fail (lib/helper.ts:6:");
    assert_contains(lines[2], "at run (index.js:7:");
}

#[test]
fn broken_application_is_rejected_with_its_cause() {
    let with_prelude = |prelude: &str| format_main_module(prelude, "");
    for (source, expected) in [
        ("\nlet x = ;".to_owned(), "index.js:2:9: syntax error"),
        ("export class Test {}".to_owned(), "exports no class that extends Entity"),
        (with_prelude("import './absent.js';"), "index.js:1:48: cannot resolve \"./absent.js\""),
        (with_prelude("import 'absent';"), "cannot find the package \"absent\""),
        (with_prelude("import 'node:fs';"), "is a Node.js module"),
        (with_prelude("import { absent } from 'pindb:runtime';"), "absent"),
        (with_prelude("throw new Error('failure');"), "Error: failure\n    at <anonymous> (index.js:1:"),
        (with_prelude("await new Promise(() => {});"), "never finishes"),
        (with_prelude("setTimeout(() => {});"), "not available at the top level"),
        (with_prelude("new ArrayBuffer(1e9);"), "memory limit"),
        (
            with_prelude("export class A extends Entity { static migrations = [1]; }"),
            "A.migrations must be an array of SQL strings",
        ),
        (with_prelude("export default class A extends Entity {}"), "must be a named export"),
    ] {
        assert_contains(
            &load_files(&[("index.js", &source)], &JavaScriptConfig::default()).err().unwrap(),
            expected,
        );
    }
}

#[test]
fn broken_manifest_is_rejected_with_its_cause() {
    let main = format_main_module("", "");
    for (manifest, expected) in [
        ("", "missing field `main`"),
        ("mian = 'index.js'", "unknown field `mian`"),
        ("main = 'absent.js'", "absent.js: No such file"),
        ("main = 'index.js'\nformat_version = 2", "newer than this program"),
        ("main = 'index.js'\nvars = { Test = 1 }", "env.Test is both"),
        ("main = 'index.js'\nbindings = { ROOMS = 'Room' }", "no entity class named Room"),
    ] {
        let files = [("index.js", main.as_str()), ("pindb.toml", manifest)];
        assert_contains(&load_files(&files, &JavaScriptConfig::default()).err().unwrap(), expected);
    }
}

#[test]
fn only_own_methods_are_exposed() {
    let source = "import { Entity } from 'pindb:runtime';
        class Base extends Entity { inherited() {} }
        export class Test extends Base {
          field = () => {}; get accessor() { throw 1; } static create() {} #hidden() {}
          alarm() {} webSocketMessage() {} webSocketClose() {} exposed() {}
        }";
    let application = load_files(&[("index.js", source)], &JavaScriptConfig::default()).unwrap();
    assert_eq!(application.list_classes()[0].methods, ["exposed".to_owned()].into());
}

#[test]
fn secrets_file_error_does_not_quote_the_secret() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("secrets.toml"), "\nKEY = hunter2").unwrap();
    let message = load_development_secrets(directory.path(), &mut Vec::new()).unwrap_err().to_string();
    assert!(message.starts_with("secrets.toml:2:") && !message.contains("hunter2"), "{message}");
}

#[tokio::test]
async fn embedded_applications_run() {
    let config = JavaScriptConfig::default();
    let example = TestHost::start(load_application(&bundle_example().unwrap(), &config).unwrap());
    example.call_method("Flight", "a", "addSeats", json!([3])).await.unwrap();
    assert_eq!(
        example.call_method("Flight", "a", "holdSeat", json!([1, "h", "p"])).await.unwrap()["held"],
        true
    );

    let directory = tempfile::tempdir().unwrap();
    create_application(directory.path()).unwrap();
    assert_contains(&create_application(directory.path()).unwrap_err().to_string(), "already exists");
    let starter =
        TestHost::start(load_application(&bundle_application(directory.path()).unwrap(), &config).unwrap());
    assert_eq!(starter.call_method("Counter", "a", "increment", json!([5])).await.unwrap(), 5);
}

#[tokio::test]
async fn async_function_has_the_columns_of_a_synchronous_one() {
    let helper = "export async function fail() { await null; await null; throw new Error(); }";
    for name in ["helper.js", "helper.ts"] {
        let main =
            format_main_module(&format!("import {{ fail }} from './{name}';"), "run() { return fail(); }");
        let mut frames = Vec::new();
        for source in [helper.to_owned(), helper.replace("async", "     ").replace("await", "     ")] {
            let host = start_files(&[("index.js", &main), (name, &source)]);
            let message = call_method(&host, "a", "run").await.unwrap_err().message;
            frames.push(message.lines().nth(1).unwrap().to_owned());
        }
        assert_contains(&frames[0], &format!("{name}:1:6"));
        assert_eq!(frames[0], frames[1]);
    }
}

/// Returns the result of the function `compute`, which the first of `files` exports.
async fn compute_value(files: &[(&str, &str)]) -> serde_json::Value {
    let main = format_main_module(
        &format!("import {{ compute }} from './{}';", files[0].0),
        "run() { return compute(); }",
    );
    let host = start_files(&[&[("index.js", main.as_str())], files].concat());
    call_method(&host, "a", "run").await.unwrap()
}

#[tokio::test]
async fn default_import_of_commonjs_follows_the_importer_type() {
    let importer = "import value from './library.cjs'; export const compute = () => value;";
    let library = "Object.defineProperty(exports, '__esModule', { value: true }); exports.default = 1;";
    for (name, package, expected) in [
        ("a.mjs", "{}", json!({"default": 1})),
        ("a.js", r#"{"type": "module"}"#, json!({"default": 1})),
        ("a.js", "{}", json!(1)),
    ] {
        let files = [(name, importer), ("library.cjs", library), ("package.json", package)];
        assert_eq!(compute_value(&files).await, expected, "{name} with {package}");
    }
}

#[tokio::test]
async fn required_es_module_has_live_bindings() {
    let files = [
        ("a.cjs", "const b = require('./b.mjs'); exports.compute = () => { b.setRate(7); return b.rate; };"),
        ("b.mjs", "export let rate = 1; export function setRate(value) { rate = value; }"),
    ];
    assert_eq!(compute_value(&files).await, 7);
}

#[tokio::test]
async fn valid_imports_load() {
    let programs: [&[(&str, &str)]; 7] = [
        &[
            ("a.js", "import 'crypto'; export const compute = () => 1;"),
            ("package.json", r#"{"browser": {"crypto": false}}"#),
        ],
        &[
            ("a.js", "export * from 'events';"),
            ("node_modules/events/index.js", "exports.compute = () => 1;"),
        ],
        &[
            ("a.js", "import './polyfill.js'; export * from './b.cjs';"),
            ("polyfill.js", "import value from './c.cjs'; globalThis.one = value;"),
            ("b.cjs", "const value = one; exports.compute = () => value;"),
            ("c.cjs", "module.exports = 1;"),
        ],
        &[("a.cjs", "exports.compute = async () => (await import('./b.json')).default;"), ("b.json", "1")],
        &[("a.cjs", "this.compute = () => require(`./b.cjs`).one;"), ("b.cjs", "this.one = 1;")],
        &[
            ("a.js", "export * from './b.js'; export * from './c.js';"),
            ("b.js", "export const compute = () => 1;"),
            ("c.js", "import { compute } from './b.js'; export { compute };"),
        ],
        &[
            ("a.js", "import './b.js'; export const compute = async () => (await import('./d.js')).one;"),
            ("b.js", "export * from './c.js';"),
            ("c.js", "export const one = await 1;"),
            ("d.js", "export * from './b.js';"),
        ],
    ];
    for files in programs {
        assert_eq!(compute_value(files).await, 1, "{files:?}");
    }
}

#[tokio::test]
async fn namespace_members_are_shared() {
    let source = "const fee = 0;
        namespace A.B { export let rate = 0; export const fee = 30; export const raise = () => ({ rate } = { rate: rate + 1 }); }
        namespace A { export namespace B { export const list = () => [fee, { rate }, ((fee: number) => fee)(2)]; } }
        namespace A { export const getFee = () => B.fee + fee; }
        export function compute() { A.B.rate = 18; A.B.raise(); return [...A.B.list(), A.getFee()]; }";
    assert_eq!(compute_value(&[("a.ts", source)]).await, json!([30, {"rate": 19}, 2, 30]));
}

#[tokio::test]
async fn class_fields_follow_tsconfig() {
    let source = "class Base { constructor() { Object.assign(this, { price: 250 }); } }
        class Fare extends Base { price!: number; isGroup = this.size > 9; constructor(private size: number) { super(); } }
        export const compute = () => new Fare(12);";
    let (assigned, defined) =
        (json!({"price": 250, "size": 12, "isGroup": true}), json!({"size": 12, "isGroup": false}));
    for (config, expected) in [
        ("\u{feff}{\"compilerOptions\": {\"target\": \"ES2021\",}} // comment\r\n", &assigned),
        (r#"{"extends": "./base.json"}"#, &assigned),
        (r#"{"compilerOptions": {"target": "esnext"}}"#, &defined),
    ] {
        let base = r#"{"compilerOptions": {"useDefineForClassFields": false}}"#;
        let files = [("a.ts", source), ("tsconfig.json", config), ("base.json", base)];
        assert_eq!(&compute_value(&files).await, expected, "{config}");
    }
}

#[tokio::test]
async fn private_fields_follow_parameter_properties_before_es2022() {
    let source = "class Fare { #fee = this.rate; constructor(private rate: number) {} getFee() { return this.#fee; } }
        class Derived extends Object {
          #fee = this.rate;
          constructor(readonly rate: number) { if (rate > 0) { super(); } }
          getFee() { return this.#fee; }
        }
        export const compute = () => [new Fare(3), new Derived(4)].flatMap((fare) => [fare.getFee(), ...Object.keys(fare)]);";
    for (target, expected) in
        [("ES2020", json!([3, "rate", 4, "rate"])), ("ES2022", json!([null, "rate", null, "rate"]))]
    {
        let config = json!({"compilerOptions": {"target": target, "useDefineForClassFields": false}});
        assert_eq!(
            compute_value(&[("a.ts", source), ("tsconfig.json", &config.to_string())]).await,
            expected
        );
    }
}

#[tokio::test]
async fn namespace_names_do_not_hide_values() {
    let source = "const Seat = 5;
        namespace Api { export namespace Seat { export type Id = string; } export const price = Seat; }
        namespace Money { export interface Money {} export let count = 1; count++; }
        export namespace A.Fare { export let count = 2; export class Fare { value = ++count; } export let fare = new Fare(); }
        namespace B { export namespace C { export let count = 3; export const get = (C: number) => count + C; } }
        export const compute = () => [Api.price, Money.count, A.Fare.count, B.C.get(1)];";
    assert_eq!(compute_value(&[("a.ts", source)]).await, json!([5, 2, 3, 4]));
}

#[tokio::test]
async fn commonjs_export_is_one_binding_for_all_importer_types() {
    let files = [
        ("a.js", "import * as all from './b.mjs'; export const compute = () => all.price;"),
        ("b.mjs", "export * from './d.cjs'; export * from './c.js';"),
        ("c.js", "export * from './d.cjs';"),
        ("d.cjs", "exports.price = 5;"),
    ];
    assert_eq!(compute_value(&files).await, 5);
}

#[tokio::test]
async fn fields_are_assigned_after_a_nested_super_call() {
    let source = "class Fare extends Object {
          total = this.size * 2;
          constructor(public size: number) { try { if (size) super(); else super(); } finally {} this.total++; }
        }
        export const compute = () => new Fare(3);";
    let config = r#"{"compilerOptions": {"target": "esnext", "target": "es2020"}}"#;
    assert_eq!(
        compute_value(&[("a.ts", source), ("tsconfig.json", config)]).await,
        json!({"size": 3, "total": 7})
    );
}

#[test]
fn missing_tsconfig_base_is_an_error_if_the_code_depends_on_it() {
    let without_fields = format!("{ENTITY_IMPORT} export class Test extends Entity {{}}");
    let with_fields = format_main_module("", "");
    let load = |source: &str, config: &str| {
        let base = r#"{"compilerOptions": {"target": "es2020"}}"#;
        let files =
            [("index.ts", source), ("tsconfig.json", config), ("node_modules/base/tsconfig.json", base)];
        load_files(&files, &JavaScriptConfig::default()).err()
    };
    assert_contains(&load(&with_fields, r#"{"extends": "./absent.json"}"#).unwrap(), "absent.json");
    assert_contains(&load(&with_fields, r#"{"extends": "./tsconfig"}"#).unwrap(), "circular");
    assert_eq!(load(&without_fields, r#"{"extends": "./absent.json"}"#), None);
    assert_eq!(load(&with_fields, r#"{"extends": ["base", "base/tsconfig"]}"#), None);
}

#[test]
fn chain_of_250_commonjs_modules_loads() {
    let mut files = vec![("index.js".to_owned(), format_main_module("import './0.cjs';", ""))];
    files.extend((0..250).map(|index| (format!("{index}.cjs"), format!("require('./{}.cjs');", index + 1))));
    files.push(("250.cjs".into(), String::new()));
    let files: Vec<_> = files.iter().map(|(name, source)| (name.as_str(), source.as_str())).collect();
    load_files(&files, &Default::default()).unwrap();
}

#[tokio::test]
async fn typescript_keeps_the_raw_text_of_a_tagged_template() {
    let members =
        r"run() { return [String.raw`</script>${String.raw`</SCRIPT`}<\/script>`, '\ue000</script>']; }";
    let host = start_files(&[("index.ts", &format_main_module("", members))]);
    let expected = json!([r"</script></SCRIPT<\/script>", "\u{e000}</script>"]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
}

#[tokio::test]
async fn only_the_application_prefers_typescript_to_the_javascript_beside_it() {
    let prelude =
        "import file from './fares'; import directory from './seats'; import library from 'library';";
    let (javascript, typescript) = ("export default 'js';", "export default 'ts';");
    let host = start_files(&[
        ("index.ts", &format_main_module(prelude, "run() { return [file, directory, library]; }")),
        ("fares.js", javascript),
        ("fares.ts", typescript),
        ("seats/index.js", javascript),
        ("seats/index.ts", typescript),
        ("node_modules/library/index.js", "export { default } from './value';"),
        ("node_modules/library/index.ts", typescript),
        ("node_modules/library/value.js", javascript),
        ("node_modules/library/value.ts", typescript),
    ]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!(["ts", "ts", "js"]));
}

#[tokio::test]
async fn a_commonjs_module_throws_only_when_it_is_used() {
    let load_package = |format_version, main_name: &str, main_source: &str| {
        let main = format_main_module("import { select } from 'stores';", "run() { return select(); }");
        let bundle = bundle_files(&[
            ("index.js", &main),
            ("node_modules/stores/package.json", &format!(r#"{{"main": "{main_name}"}}"#)),
            (&format!("node_modules/stores/{main_name}"), main_source),
            ("node_modules/stores/file.cjs", "require('fs'); exports.select = () => 'file';"),
        ]);
        load_application(&Bundle { format_version, ..bundle.unwrap() }, &JavaScriptConfig::default())
    };
    for (name, source) in [
        ("main.mjs", "export const select = () => import('./file.cjs').catch(() => 'memory');"),
        ("main.cjs", "exports.select = () => import('./file.cjs').catch(() => 'memory');"),
        (
            "main.cjs",
            "module.exports = { select: () => 'memory', get file() { return require('./file.cjs'); } };",
        ),
    ] {
        let host = TestHost::start(load_package(3, name, source).unwrap());
        assert_eq!(call_method(&host, "a", "run").await.unwrap(), "memory", "{source}");
        assert!(load_package(2, name, source).is_err(), "a node of 0.5.0 cannot load {source}");
    }
    let error = load_package(3, "main.mjs", "export { select } from './file.cjs';").map(drop).unwrap_err();
    assert_contains(&error.to_string(), "cannot find the module \"fs\"");
}
