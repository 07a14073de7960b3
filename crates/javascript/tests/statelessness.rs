//! Which classes get an instance per call.

use std::sync::Arc;

use pindb_javascript::{Bundle, JavaScriptConfig, bundle_application, bundle_example, load_application};
use pindb_runtime::testing::TestHost;
use pindb_runtime::{Application, ClassDefinition};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use serde_json::json;

const IMPORTS: &str =
    r#"import { Entity } from "pindb:runtime"; import { DurableObject } from "cloudflare:workers";"#;

fn try_load_application(files: &[(&str, &str)]) -> Result<Arc<dyn Application>, String> {
    try_load_version(files, Bundle::FORMAT_VERSION)
}

/// The first of `files` is the main module. `IMPORTS` is added to the first line of each ES module.
fn try_load_version(files: &[(&str, &str)], format_version: u32) -> Result<Arc<dyn Application>, String> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("pindb.toml"), format!("main = {:?}", files[0].0)).unwrap();
    for (name, text) in files {
        let imports = if name.ends_with(".js") || name.ends_with(".ts") { IMPORTS } else { "" };
        std::fs::create_dir_all(directory.path().join(name).parent().unwrap()).unwrap();
        std::fs::write(directory.path().join(name), format!("{imports}{text}")).unwrap();
    }
    let bundle = bundle_application(directory.path()).map_err(|error| error.to_string())?;
    load_application(&Bundle { format_version, ..bundle }, &JavaScriptConfig::default())
        .map_err(|error| error.to_string())
}

#[track_caller]
fn load_test_class(files: &[(&str, &str)]) -> ClassDefinition {
    let application = try_load_application(files).unwrap_or_else(|error| panic!("{files:?}: {error}"));
    application.list_classes().iter().find(|class| class.name == "Test").unwrap().clone()
}

fn format_class(members: &str) -> String {
    format!("export class Test extends Entity {{ {members} }}")
}

#[track_caller]
fn assert_reason(files: &[(&str, &str)], expected: Option<&str>) {
    match (load_test_class(files).sharing_reason, expected) {
        (None, None) => {}
        (Some(reason), Some(expected)) if reason.contains(expected) => {}
        (reason, _) => panic!("{files:?}: expected {expected:?}, but the reason is {reason:?}"),
    }
}

#[test]
fn stateless_members_get_an_instance_per_call() {
    for members in [
        "",
        "run() { return this.ctx.storage.sql.exec('SELECT 1').one() + this.env.NAME + this['ctx']?.id.name; }",
        "#sql = this.ctx.storage.sql; run() { const sql = this.#sql; return sql.exec('SELECT 1'); }",
        "storage = this.ctx.storage; sql = this.storage.sql; name = this.ctx.id.name; flights = this.env.Flight;",
        "#sql; constructor(state, env) { super(state, env); this.#sql = state.storage.sql; this.env = env; }",
        "constructor() { super(...arguments); this.kv = this.ctx.storage.kv; }",
        "get sql() { return this.ctx.storage.sql; } get #kv() { return this.ctx.storage.kv; } run() { this.sql.exec(this.#kv.get('a')); }",
        "async *#list() {} static { this.count = 0; } static add() { this.count++; } run() { return [1].map(() => this.#list()); }",
        "run() { const { ctx, env } = this; return [ctx.id.name, env]; }",
        "get(a) {} run() { [1].map(this.get.bind(this)); this.get.call(this, 1); this.get?.(); this.get`text`; }",
        "run() { return { count: 0, add() { this.count++; }, read: function () { return this; } }; }",
        "accept() {} run() { this.accept(); } [Symbol.iterator]() { this.run(); }",
        "fetch() { this.ctx.acceptWebSocket(new WebSocketPair()[1]); }",
        "run() { return help(this.env, this.env.Flight, this.ctx.exports, this.ctx.getCall(), this.ctx.id.name); }",
        "run() { const { id } = this.ctx; return [`${id}`, String(id), 'a' + id, cache[id], id.equals(id), typeof id]; }",
        "run() { const { env: { Test }, ctx: { storage: { sql } } } = this; Test.get(this.ctx.id); return sql.exec.bind(sql); }",
        "run(name) { return this.ctx.storage[name]() + this.ctx?.storage?.sql.databaseSize; }",
        "static instancePerCall = true; run() { return createDatabase(this.ctx.storage); }",
        "static instancePerCall = true; cache = new Map();",
        "run(state) { const { ctx } = this; state.name = ctx.id.name; }",
    ] {
        assert_reason(&[("index.js", &format_class(members))], None);
    }
}

#[test]
fn state_or_doubt_shares_an_instance() {
    for (members, expected) in [
        ("\n\n  cache = new Map();", "it has a field cache (index.js:3:3)"),
        ("count;", "field count"),
        ("#count = 0;", "field #count"),
        ("[Symbol.species] = this.ctx;", "field with a computed name"),
        ("run = () => this.ctx;", "field run"),
        ("size = this.ctx.storage.sql.databaseSize;", "field size"),
        ("call = this.ctx.getCall();", "field call"),
        ("ctx = this.env;", "field ctx"),
        ("set sql(value) {} constructor(c, e) { super(c, e); this.sql = c.storage.sql; }", "constructor"),
        ("constructor(ctx, env) { super(ctx, env); ctx.storage.kv.put('a', 1); }", "constructor"),
        ("constructor(ctx, env) { super(ctx, { ...env }); }", "constructor"),
        ("constructor(ctx, env, time = start()) { super(ctx, env); }", "constructor"),
        ("constructor(ctx, env) { super(env, ctx); }", "constructor"),
        ("run() { this.count = 1; }", "changes a property count"),
        ("run() { return this.count; }", "uses a property count"),
        ("run() { this.run ??= 1; }", "changes a property run"),
        ("run() { [this.ctx] = []; }", "changes a property ctx"),
        ("run() { ({ a: this.env = 1 } = {}); }", "changes a property env"),
        ("run() { for (this.ctx of []); }", "changes a property ctx"),
        ("run() { delete this?.ctx; }", "changes a property ctx"),
        ("run() { this.ctx.count++; }", "changes a property count"),
        ("run() { const { ctx } = this; ctx.cache = 1; }", "changes a property cache"),
        ("run() { return locks.get(this.ctx); }", "attaches data to ctx"),
        ("static locks = new WeakMap(); run() { const { ctx } = this; Test.locks.get(ctx); }", "attach data"),
        ("#sql = this.ctx.storage.sql; run() { this.#sql = null; }", "changes a property #sql"),
        ("run(name) { return this[name]; }", "computed name"),
        ("run() { const self = this; }", "`this` as a value"),
        ("run() { const { ctx, ...rest } = this; }", "`this` as a value"),
        ("run(value = () => help(this)) {}", "`this` as a value"),
        ("run() { help.call(this); }", "`this` as a value"),
        ("run() { this.run.call(this, this); }", "`this` as a value"),
        ("run() { return { [help(this)]() {} }; }", "`this` as a value"),
        ("run() { return class extends help(this) {}; }", "`this` as a value"),
        ("#run() { return this; }", "`this` as a value"),
        ("get value() { return this.cached; }", "uses a property cached"),
        ("set #value(value) { this.cached = value; }", "changes a property cached"),
        ("get help() { return help; } run() { (this?.help)(); }", "calls help"),
        ("get help() { return help; } run() { this.help`text`; }", "calls help"),
        ("run() { return this.valueOf(); }", "uses a property valueOf"),
        ("valueOf() { return super.valueOf(); }", "uses a property valueOf"),
        ("run() { super.count = 1; }", "changes a property count"),
        ("run() { eval('this.count = 1'); }", "eval"),
        ("get ctx() {} set ctx(value) {}", "member named ctx"),
        ("run(socket) { socket.accept(); }", "accept() (index.js:1:"),
        ("static instancePerCall = false;", "instancePerCall = false"),
    ] {
        assert_reason(&[("index.js", &format_class(members))], Some(expected));
    }
}

#[tokio::test]
async fn lock_that_a_helper_keeps_under_ctx_excludes_other_calls() {
    for (key, lock) in [
        ("this.ctx", "locks.get(ctx) ?? locks.set(ctx, {}).get(ctx)"),
        ("this.ctx.id", "locks.get(ctx) ?? locks.set(ctx, {}).get(ctx)"),
        ("this.ctx.storage", "(ctx.lock ??= {})"),
    ] {
        let declaration = if lock.contains("locks") { "const locks = new WeakMap();" } else { "" };
        let helper = format!(
            "{declaration} export function runLocked(ctx, job) {{
               const lock = {lock};
               return (lock.tail = (lock.tail ?? Promise.resolve()).then(job));
             }}"
        );
        let class = format_class(&format!(
            "increment() {{
               const {{ kv }} = this.ctx.storage;
               return runLocked({key}, async () => {{
                 const count = (kv.get('count') ?? 0) + 1;
                 await scheduler.wait(20);
                 kv.put('count', count);
                 return count;
               }});
             }}"
        ));
        let main = format!("import {{ runLocked }} from './lock.js'; {class}");
        let files = [("index.js", &*main), ("lock.js", &helper)];
        let host = TestHost::start(try_load_application(&files).unwrap());
        let calls = (0..3).map(|_| host.call_method("Test", "a", "increment", json!([])));
        assert_eq!(futures::future::try_join_all(calls).await.unwrap(), [1, 2, 3], "{key}: {lock}");
        assert_reason(&files, Some("attach data to its ctx (lock.js:"));
    }
}

/// Members that pass a handle to other code, and its path.
const ESCAPES: [(&str, &str); 17] = [
    ("run() { return withLock(this.ctx); }", "ctx"),
    ("run() { return createDatabase(this.ctx.storage); }", "ctx.storage"),
    ("run() { return tails.get(this.ctx.id); }", "ctx.id"),
    ("run() { const { ctx } = this; tails.delete(ctx); }", "ctx"),
    ("run() { const lock = () => help(kv); const { storage: { kv } } = this.ctx; }", "ctx.storage.kv"),
    ("#sql = this.ctx.storage.sql; run() { const sql = this.#sql; new Lock({ sql }); }", "ctx.storage.sql"),
    (
        "run() { help(this.#sql); } get #sql() { return this.a.sql; } get a() { return this.ctx.storage; }",
        "ctx.storage.sql",
    ),
    ("run() { help(this.getContext()); } getContext() { return this.ctx; }", "ctx"),
    ("run() { let state; state = this.ctx; }", "ctx"),
    ("run(state = this.ctx) {}", "ctx"),
    ("run() { help(other ?? this.ctx?.id); }", "ctx.id"),
    ("run() { help`${this.ctx}`; }", "ctx"),
    ("run() { help({ ...this.ctx }); }", "ctx"),
    ("run() { const { id, ...others } = this.ctx; }", "ctx.id"),
    ("run(name) { help(this.ctx[name]); }", "ctx.id"),
    ("run() { help(this.ctx.valueOf()); }", "ctx"),
    ("run() { const lock = () => (id.tail = 1); const id = this.ctx.id; }", "ctx.id"),
];

#[test]
fn handle_that_other_code_can_receive_shares_an_instance() {
    for (members, path) in ESCAPES {
        let reason = load_test_class(&[("index.js", &format_class(members))]).sharing_reason;
        let is_expected = |reason: &String| {
            reason.starts_with(&format!("it passes {path} to")) || reason.contains("attach data")
        };
        assert!(reason.as_ref().is_some_and(is_expected), "{members}: {reason:?}");
    }
}

#[test]
fn durable_class_that_passes_a_handle_must_declare_its_instances() {
    let load_class = |declaration: &str, format_version| {
        let class = format_class(&format!("static durableMethods = ['run']; {declaration} {}", ESCAPES[0].0));
        let application = try_load_version(&[("index.js", &class)], format_version)?;
        Ok::<_, String>(application.list_classes()[0].sharing_reason.is_some())
    };
    let error = load_class("", 3).unwrap_err();
    assert!(error.contains("passes ctx to") && error.contains("static instancePerCall = true"), "{error}");
    assert_eq!(load_class("static instancePerCall = true;", 3), Ok(false));
    assert_eq!(load_class("static instancePerCall = false;", 3), Ok(true));
    // A running deployment keeps its instances.
    assert_eq!(load_class("", 2), Ok(false));
}

#[test]
fn step_of_a_helper_that_renames_ctx_is_located() {
    for (helper, is_located) in [
        ("function pay(state) { state.step('a', f); }", true),
        ("class Payments { pay() { this.state.step('a', f); } }", true),
        ("function pay(call) { call.step('a', f); }", false),
        (
            "function pay(state) { const run = state.getCall(); run.step('a', f); state.getCall().step('b', f); }",
            false,
        ),
        ("function pay(state, name) { state.step(name, () => 1); }", true),
        ("function pay(state, id) { state.step(`a-${id}`, f); }", true),
        ("function pay(machine) { machine.step(1); }", false),
        ("function pay(machine) { machine.step('pay', { cents: 1 }); }", false),
        ("function pay(world, delta, count) { world.step(1 / 60, 10); world.step(delta, count); }", false),
        ("function pay(world) { world.step(1, () => 1); }", false),
    ] {
        let class = format_class("static durableMethods = ['run']; cache = {}; run() { pay(this.ctx); }");
        let location = load_test_class(&[("index.js", &format!("{class} {helper}"))]).plain_step_location;
        assert_eq!(location.is_some(), is_located, "{helper}");
    }
}

fn is_step_of_package_located(package_source: &str) -> bool {
    let class = format_class("static durableMethods = ['run']; cache = {}; run() { pay(this.ctx); }");
    let main = format!("import {{ pay }} from 'payments'; {class}");
    let package = ("node_modules/payments/index.js", package_source);
    load_test_class(&[("index.js", &main), package]).plain_step_location.is_some()
}

#[test]
fn plain_step_of_a_package_is_located() {
    assert!(is_step_of_package_located("export function pay(ctx) { ctx.step('a', f); }"));
    assert!(!is_step_of_package_located("export function pay(ctx) { ctx.step(1); machine.step('a', f); }"));
}

/// A known issue.
#[test]
#[should_panic(expected = "the package's step is not located")]
fn step_of_a_package_that_renames_ctx_is_located() {
    let is_located = is_step_of_package_located("export function pay(state) { state.step('a', f); }");
    assert!(is_located, "the package's step is not located");
}

#[test]
fn method_that_is_replaced_after_loading_counts() {
    for change in ["Test.prototype.help = help", "Object.assign(Test.prototype, { help })"] {
        let help = "function help() { this.count = 1; }";
        let class = format_class("help() {} run() { patch(); this.help(); }");
        let source = format!("{class} {help} const patch = () => {change};");
        assert_reason(&[("index.js", &source)], Some("can change its prototype"));
    }
    let class = format_class("run(value) { return Object.prototype.toString.call(value); }");
    assert_reason(&[("index.js", &format!("{class} Test.prototype.help = () => 1;"))], None);
}

/// A known issue.
#[test]
#[should_panic(expected = "but the reason is None")]
fn method_that_is_replaced_through_an_alias_after_loading_counts() {
    let patch = "function patch(target) { target.prototype.help = function () { this.count = 1; }; }";
    let class = format_class("help() {} run() { patch(Test); this.help(); }");
    assert_reason(&[("index.js", &format!("{class} {patch}"))], Some("prototype"));
}

#[test]
fn typescript_handles_are_stateless_under_each_field_option() {
    for options in [r#""target": "esnext""#, r#""useDefineForClassFields": false"#, r#""target": "es2020""#] {
        let config = format!(r#"{{ "compilerOptions": {{ {options} }} }}"#);
        for (members, expected) in [
            ("readonly #sql = this.ctx.storage.sql; run() { this.#sql.exec(''); }", None),
            ("private readonly sql: Sql = this.ctx.storage.sql as Sql; #kv = this.ctx.storage.kv!;", None),
            (
                "sql: Sql; declare env: Env; constructor(c: C, e: E) { super(c, e); this.sql = c.storage.sql; }",
                None,
            ),
            ("constructor(readonly ctx: C, readonly env: E) { super(ctx, env); }", None),
            ("sql = this.ctx.storage.sql;\n\n count = 0;", Some("(index.ts:3:")),
        ] {
            assert_reason(&[("index.ts", &format_class(members)), ("tsconfig.json", &config)], expected);
        }
    }
}

#[test]
fn inherited_and_assigned_members_count() {
    let subclass =
        r#"import { Base } from "./base.js"; export class Test extends Base { run() { super.help(); } }"#;
    for (base, expected) in [
        (
            "export class Base extends Entity { #sql = this.ctx.storage.sql; help() { this.run(this.#sql.exec('')); } }",
            None,
        ),
        ("export class Base extends Entity { cache = {}; help() {} }", Some("field cache (base.js:1:")),
        ("const mix = (B) => class extends B { help() {} }; export const Base = mix(Entity);", None),
        (
            "const mix = (B) => class extends B { help() { this.a = 1; } }; export const Base = mix(Entity);",
            Some("property a"),
        ),
        (
            "export class Base extends Entity {} Base.prototype.help = function () { return this.ctx.id.name; };",
            None,
        ),
        ("export class Base extends Entity {} Base.prototype.help = () => 1;", None),
        (
            "export class Base extends Entity {} Object.assign(Base.prototype, { help() { this.a = 1; } });",
            Some("property a"),
        ),
        (
            "export class Base extends Entity {} Object.assign(Base.prototype, { help() { super.help(); } });",
            Some("property help"),
        ),
        (
            "export class Base extends Entity { help() {} } const { help } = Base.prototype;
          Base.prototype.help = function () { return help.call(this); };",
            Some("`this` as a value"),
        ),
        (
            "export class Base extends Entity {} Base.prototype.help = new Proxy(() => {}, {});",
            Some("not available"),
        ),
        (
            "export class Base extends Entity { help() { this.items.push(1); } } Base.prototype.items = [];",
            Some("property items"),
        ),
        (
            "Entity.prototype.help = function () { this.a = 1; }; export const Base = Entity;",
            Some("property a"),
        ),
        ("export const Base = new Proxy(class extends Entity { help() {} }, {});", Some("not a class")),
        (
            "export function Base() {} Base.prototype = Object.create(Entity.prototype);",
            Some("prototype chain"),
        ),
        (
            "export class Base extends Entity { help() {} } Object.setPrototypeOf(Base, Map);",
            Some("prototype chain"),
        ),
        ("export class Base extends DurableObject { static instancePerCall = true; }", Some("DurableObject")),
    ] {
        assert_reason(&[("index.js", subclass), ("base.js", base)], expected);
    }
}

#[test]
fn base_class_in_a_commonjs_module_is_analyzed() {
    let subclass = r#"import { Base } from "./base.cjs"; export class Test extends Base {}"#;
    for (members, expected) in
        [("help() { this.ctx.emit(1); }", None), ("help() { this.a = 1; }", Some("property a"))]
    {
        let base = format!("exports.Base = class extends require('pindb:runtime').Entity {{ {members} }};");
        assert_reason(&[("index.js", subclass), ("base.cjs", &base)], expected);
    }
}

#[test]
fn accept_in_a_helper_shares_the_classes_with_fetch() {
    for (other_code, members, expected) in [
        ("function upgrade(socket) { socket.accept(); }", "fetch() {}", Some("accept()")),
        ("function upgrade(socket) { socket.accept(); }", "run() {}", None),
        ("export class Room extends Entity { fetch(socket) { socket.accept(); } }", "fetch() {}", None),
        (
            "export class Room extends Entity { static open(socket) { socket.accept(); } }",
            "fetch() {}",
            Some("accept()"),
        ),
    ] {
        assert_reason(&[("index.js", &format!("{other_code} {}", format_class(members)))], expected);
    }
}

#[test]
fn plain_steps_of_a_shared_class_are_located() {
    for (members, expected_line) in [
        ("cache = {}; run() {\n return this.ctx.step('a', f); }", Some(2)),
        ("cache = {}; run() { const { ctx: state } = this;\n state.step('a', f); }", Some(2)),
        ("cache = {}; run() {\n const { step } = this.ctx; }", Some(2)),
        ("cache = {}; run() {\n this.#state.step('a', f); } #state = this.ctx;", Some(2)),
        ("cache = {}; run() {\n pay(this.ctx); }", Some(3)),
        ("cache = {}; run() { const call = this.ctx.getCall(); call.step('a', f); pay(call); }", None),
        ("run() { this.ctx.step('a', f); }", None),
        ("static instancePerCall = true; cache = {}; run() { this.ctx.step('a', f); }", None),
    ] {
        let class = format_class(&format!("static durableMethods = ['run']; {members}"));
        let source = format!("{class}\nfunction pay(ctx) {{ ctx.step('b', f); }}");
        let location = load_test_class(&[("index.js", &source)]).plain_step_location;
        let line = location.map(|location| location.split(':').nth(1).unwrap().parse::<u32>().unwrap());
        assert_eq!(line, expected_line, "{members}");
    }
}

#[test]
fn declaration_that_is_not_a_boolean_is_refused() {
    let error = try_load_application(&[("index.js", &format_class("static instancePerCall = 'true';"))])
        .map(drop)
        .unwrap_err();
    assert!(error.contains("Test.instancePerCall must be a boolean, but its type is string"), "{error}");
}

#[test]
fn example_has_no_shared_class() {
    let bundle = Bundle { format_version: Bundle::FORMAT_VERSION, ..bundle_example().unwrap() };
    let application = load_application(&bundle, &JavaScriptConfig::default()).unwrap();
    let reasons: Vec<_> = application.list_classes().iter().map(|class| &class.sharing_reason).collect();
    assert_eq!(reasons, [&None; 6]);
}

/// Returns an expression, and whether its value counts the calls on the instance.
fn generate_expression(random: &mut impl Rng) -> (String, bool) {
    const STATELESS: [&str; 3] = ["this.ctx.id.name", "this.getSelf.length", "typeof this.env"];
    const STATEFUL: [&str; 13] = [
        "count(this.ctx)",
        "count([this.ctx.id][0])",
        "count(this.ctx.storage.valueOf())",
        "(() => { const { sql } = this.ctx.storage; return count(sql); })()",
        "this.count = (this.count ?? 0) + 1",
        "this['co' + 'unt'] = (this['co' + 'unt'] ?? 0) + 1",
        "count(this)",
        "count(this.valueOf())",
        "count(eval('this'))",
        "count([this][0])",
        "count((this.getSelf)())",
        "count(this.getSelf`text`)",
        "count(this.getSelf.call(this))",
    ];
    const WRAPPERS: [&str; 7] = [
        "(() => (VALUE))()",
        "((value = (VALUE)) => value)()",
        "Object.keys({ [(VALUE)]() {} })[0]",
        "Object.keys(new class { [(VALUE)] = 0; })[0]",
        "`${VALUE}`",
        "(() => { const { value = (VALUE) } = {}; return value; })()",
        "this?.ctx && (VALUE)",
    ];
    let is_stateful = random.random_bool(0.5);
    let mut expression =
        (*if is_stateful { &STATEFUL[..] } else { &STATELESS }.choose(random).unwrap()).to_owned();
    for _ in 0..random.random_range(0..3) {
        expression = WRAPPERS.choose(random).unwrap().replace("VALUE", &expression);
    }
    (expression, is_stateful)
}

/// The oracle is the class's behaviour on a shared instance.
#[tokio::test]
async fn random_class_shares_exactly_if_its_calls_can_observe_each_other() {
    const BASES: [&str; 7] = [
        "class Base extends Entity { read() { return VALUE; } }",
        "class Base extends Entity { #read() { return VALUE; } read() { return this.#read(); } }",
        "class Base extends Entity { get value() { return VALUE; } read() { return this.value; } }",
        "class Root extends Entity { read() { return VALUE; } } class Base extends Root { read() { return super.read(); } }",
        "const Base = ((Parent) => class extends Parent { async read() { await 0; return VALUE; } })(Entity);",
        "class Base extends Entity {} Base.prototype.read = function () { return VALUE; };",
        "class Base extends Entity {} Object.assign(Base.prototype, { read(value = (VALUE)) { return value; } });",
    ];
    for seed in 0..150 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (expression, is_stateful) = generate_expression(random);
        let source = format!(
            "const counts = new Map(), count = (key) => counts.set(key, (counts.get(key) ?? 0) + 1).get(key);
             function getThis() {{ return this; }}
             {}
             export class Test extends Base {{ get getSelf() {{ return getThis; }} run() {{ return this.read(); }} }}
             export class Shared extends Test {{ static instancePerCall = false; run() {{ return this.read(); }} }}",
            BASES.choose(random).unwrap().replace("VALUE", &expression)
        );
        let application = try_load_application(&[("index.js", &source)]).unwrap();
        let is_shared = application.list_classes().iter().all(|class| class.sharing_reason.is_some());
        let host = TestHost::start(application);
        let run = async || host.call_method("Shared", "a", "run", json!([])).await.unwrap();
        let has_state = run().await != run().await;
        assert_eq!((is_shared, has_state), (is_stateful, is_stateful), "seed {seed}: {source}");
    }
}
