//! The bundler refuses, with a file and a line, what it cannot compile faithfully.
//! `tests/applications/bundler.test.ts` compares what it does compile with esbuild's results.

use pindb_javascript::{Bundle, JavaScriptConfig, bundle_application, load_application};

const EXPERIMENTAL: &str = r#"{ "compilerOptions": { "experimentalDecorators": true } }"#;
const ASSIGN: &str = r#"{ "compilerOptions": { "target": "es2021" } }"#;

/// `source` begins on line 2 of the module `name`.
fn bundle_module(name: &str, source: &str, tsconfig: &str) -> Result<Bundle, String> {
    let directory = tempfile::tempdir().unwrap();
    for (path, text) in [
        ("pindb.toml", format!("main = {name:?}")),
        (
            name,
            format!(
                "import {{ Entity }} from 'pindb:runtime'; export class Test extends Entity {{}}\n{source}"
            ),
        ),
        ("tsconfig.json", tsconfig.to_owned()),
        ("values.json", "{}".to_owned()),
        ("other.js", "export default 1;".to_owned()),
    ] {
        std::fs::write(directory.path().join(path), text).unwrap();
    }
    bundle_application(directory.path()).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_refused(name: &str, source: &str, tsconfig: &str, expected: &str) {
    let error = bundle_module(name, source, tsconfig).map(drop).expect_err(source);
    assert!(error.starts_with(&format!("{name}:2:")) && error.contains(expected), "{source}: {error}");
}

#[test]
fn module_syntax_is_refused_in_both_languages() {
    for (source, expected) in [
        ("import a from './values.json' with { type: 'text' }; a;", "with the type \"text\""),
        (
            "import a from './other.js'; import b from './other.js' with { type: 'json' }; a + b;",
            "with the type \"json\"",
        ),
        ("export { default as a } from './other.js' with { type: 'bytes' };", "with the type \"bytes\""),
        ("export * from './other.js' with { mode: 'lazy' };", "attribute mode"),
        ("import a from './values.json' assert { type: 'json' }; a;", "write `with`"),
        ("import('./other.js', { with: { type: 'text' } });", "with the type \"text\""),
        ("import('./other.js', options);", "must be literals"),
        ("import defer * as a from './other.js'; a;", "import defer"),
        ("import source a from './other.js'; a;", "import source"),
        ("import.defer('./other.js');", "import defer"),
        ("const a = <div>text</div>;", "syntax error"),
        ("class A { run(@inject a) {} }", ""),
        ("class A { @(await load()) run() {} }", "await"),
        ("class A { @inject constructor() {} }", "constructor"),
    ] {
        for name in ["index.js", "index.ts"] {
            assert_refused(name, source, "{}", expected);
        }
    }
}

#[test]
fn typescript_syntax_is_refused() {
    let with_metadata = EXPERIMENTAL.replace("true", r#"true, "emitDecoratorMetadata": true"#);
    let with_assignment = EXPERIMENTAL.replace("true", r#"true, "target": "es2021""#);
    for (source, tsconfig, expected) in [
        ("export = 1;", "{}", "`export =`"),
        ("import a = require('./other.js'); a;", "{}", "require"),
        ("namespace A { export enum E { X } } namespace A { export enum E { Y = 1 } }", "{}", "cannot merge"),
        ("class A { run(@inject a: A) {} }", "{}", "needs experimentalDecorators"),
        ("class A { @persist declare a: A; }", "{}", "only declared"),
        ("abstract class A { @persist abstract a: A; }", "{}", "only declared"),
        ("@tag declare class A {}", EXPERIMENTAL, "only declared"),
        ("class A { @persist #a = 1; }", EXPERIMENTAL, "#private"),
        ("const A = class { @persist a = 1; };", EXPERIMENTAL, "class expression"),
        ("class A { run(@inject ...a: A[]) {} }", EXPERIMENTAL, "rest parameter"),
        ("class A { @persist a = 1; }", &with_metadata, "emitDecoratorMetadata"),
        ("class A { @persist [key] = 1; }", &with_assignment, "computed name"),
        ("class A { a = limit; constructor(limit: number) {} }", ASSIGN, "where limit has another meaning"),
        ("class A { a = 1; #b = () => limit; constructor() { const limit = 1; } }", ASSIGN, "where limit"),
        ("class A { a = new.target; }", ASSIGN, "where new.target"),
    ] {
        assert_refused("index.ts", source, tsconfig, expected);
    }
}

#[test]
fn similar_syntax_is_accepted() {
    for (source, tsconfig) in [
        ("class A { a = limit; constructor(limit: number) {} }", "{}"),
        ("class A { a = (limit: number) => limit; constructor(limit: number) {} }", ASSIGN),
        (
            "import type A = require('types'); import type { B } from 'types' with { 'resolution-mode': 'import' };",
            "{}",
        ),
        (
            "class A { a = 1; }",
            r#"{ "compilerOptions": { "experimentalDecorators": true, "emitDecoratorMetadata": true } }"#,
        ),
    ] {
        assert_eq!(bundle_module("index.ts", source, tsconfig).map(drop), Ok(()), "{source}");
    }
}

#[test]
fn decorator_needs_a_readable_configuration() {
    let tsconfig = r#"{ "extends": "missing", "compilerOptions": { "useDefineForClassFields": true } }"#;
    assert!(bundle_module("index.ts", "class A { a = 1; }", tsconfig).is_ok());
    let error = bundle_module("index.ts", "class A { @persist a = 1; }", tsconfig).unwrap_err();
    assert!(error.contains("cannot resolve \"missing\""), "{error}");
}

fn load_module(source: &str) -> String {
    let bundle = bundle_module("index.ts", source, "{}").unwrap();
    load_application(&bundle, &JavaScriptConfig::default()).map(drop).unwrap_err().to_string()
}

#[test]
fn replaced_class_with_a_static_private_member_does_not_load() {
    let error = load_module("@((base) => class extends base {}) class A { static #count = 0; }");
    assert!(
        error.contains("cannot replace the class A, which has the static private member #count"),
        "{error}"
    );
}

#[test]
fn decorators_keep_the_lines_of_a_stack_trace() {
    let error = load_module(
        "const keep = () => {};\n@keep\nclass A {\n@keep\nstatic a: number =\n1;\n@keep\nrun() {\nthrow new Error();\n}\n}\nnew A().run();",
    );
    assert!(error.contains("index.ts:10:"), "{error}");
}

#[test]
fn decorated_entity_is_stateless_only_if_its_decorators_leave_no_state() {
    for (source, tsconfig, is_shared) in [
        ("@(() => {}) export class A extends Entity { run() { this.ctx; } }", "{}", false),
        ("export class A extends Entity { @(() => {}) run() {} }", "{}", true),
        ("export class A extends Entity { @(() => {}) sql = this.ctx.storage.sql; }", "{}", true),
        ("export class A extends Entity { accessor count = 0; }", "{}", true),
        ("@((base) => class extends base { cache = {}; }) export class A extends Entity {}", "{}", true),
        ("export class A extends Entity { @(() => {}) run() {} }", EXPERIMENTAL, false),
        (
            "export class A extends Entity { @(() => ({ value() { this.a = 1; } })) run() {} }",
            EXPERIMENTAL,
            true,
        ),
        (
            "export class A extends Entity { @(() => ({ get() { return cache.get(this); } })) declare a: A; }",
            EXPERIMENTAL,
            true,
        ),
    ] {
        let bundle = bundle_module("index.ts", source, tsconfig).unwrap();
        let application = load_application(&bundle, &JavaScriptConfig::default()).unwrap();
        let class = application.list_classes().iter().find(|class| class.name == "A").unwrap();
        assert_eq!(class.sharing_reason.is_some(), is_shared, "{source}: {:?}", class.sharing_reason);
    }
}
