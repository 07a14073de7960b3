//! The callbacks of `blockConcurrencyWhile` and `storage.transaction` share one queue. Each starts when no promise job is left.

use futures::future::join_all;
use pindb_runtime::CallError;
use pindb_runtime::testing::TestHost;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::support::*;

const START_FUNCTIONS: [fn(&str) -> TestHost; 2] = [start_class, start_durable_object];

const MEMBERS: &str = "ready = Promise.withResolvers(); storage = this.ctx.storage;
    start() { this.ready.resolve(); }
    block(callback) { return this.ctx.blockConcurrencyWhile(callback); }
    async add(storage, amount, wait) {
      const balance = await storage.get('balance') ?? 0;
      await wait?.();
      await storage.put('balance', balance + amount);
    }
    getBalance() { return this.storage.kv.get('balance') ?? 0; }";

/// Resumes `methods` of `Test/<name>` in one turn, and returns their results.
async fn run_in_one_turn(host: &TestHost, name: &str, methods: &[&str]) -> Vec<Result<Value, CallError>> {
    let calls = methods.iter().chain(&["start"]).map(|method| call_method(host, name, method));
    join_all(calls).await[..methods.len()].to_vec()
}

/// Resumes two calls in one turn, which must succeed. Returns the value of `expression` in a later call.
async fn run_bodies(start_host: fn(&str) -> TestHost, [first, second]: [&str; 2], expression: &str) -> Value {
    let host = start_host(&format!(
        "{MEMBERS} tail = this.ready.promise.then().then().then();
         async first() {{ await this.ready.promise; {first}; }}
         async second() {{ await this.ready.promise; {second}; }}
         evaluate() {{ return {expression}; }}"
    ));
    for result in run_in_one_turn(&host, "a", &["first", "second"]).await {
        result.unwrap_or_else(|error| panic!("{error}: {first}; {second}"));
    }
    call_method(&host, "a", "evaluate").await.unwrap()
}

/// Generates the body of a call that adds `amount`. Two plain deposits would also race without a block.
fn generate_deposit(rng: &mut StdRng, amount: u64, is_plain: bool) -> String {
    let mut choose = |choices: &[&'static str]| choices[rng.random_range(0..choices.len())];
    let chain = choose(&["", ".then()", ".catch(() => {}).finally(() => {})", ".then().then().then()"]);
    let prefix = choose(&["", "await 0", "await this.storage.get('isFrozen')", "await this.block(() => 0)"]);
    let wait =
        choose(&["undefined", "() => this.storage.get('limit')", "() => Promise.resolve().then().then()"]);
    let block_wait = choose(&[wait, "() => scheduler.wait(1)", "() => this.storage.sync()"]);
    let suffix = choose(&["", ".finally(() => {})", ".catch((error) => { throw error; })"]);
    let deposit = match rng.random_range(0..4) {
        _ if is_plain => format!("this.add(this.storage, {amount}, {wait})"),
        0 => format!("this.storage.transaction((storage) => this.add(storage, {amount}, {wait}))"),
        1 => format!(
            "this.block(() => this.storage.transaction((storage) => this.add(storage, {amount}, {wait})))"
        ),
        _ => format!("this.block(() => this.add(this.storage, {amount}, {block_wait}))"),
    };
    format!("await this.ready.promise{chain}; {prefix}; await {deposit}{suffix};")
}

#[tokio::test]
async fn no_acknowledged_update_of_a_key_is_lost() {
    const CALL_COUNT: usize = 3;
    let programs = Vec::from_iter((0..300).map(|seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let plain_index = rng.random_range(0..=CALL_COUNT);
        String::from_iter((0..CALL_COUNT).map(|index| {
            let body = generate_deposit(&mut rng, 1 << index, index == plain_index);
            format!("async deposit{seed}_{index}() {{ {body} }}\n")
        }))
    }));
    for start_host in START_FUNCTIONS {
        let host = start_host(&format!("{MEMBERS} {}", programs.concat()));
        for (seed, program) in programs.iter().enumerate() {
            let name = seed.to_string();
            let methods: [_; CALL_COUNT] = std::array::from_fn(|index| format!("deposit{seed}_{index}"));
            let results = run_in_one_turn(&host, &name, &methods.each_ref().map(String::as_str)).await;
            let balance = call_method(&host, &name, "getBalance").await.unwrap().as_u64().unwrap();
            assert!(results.iter().all(Result::is_ok), "a call has failed:\n{program}{results:#?}");
            assert_eq!(balance, (1 << CALL_COUNT) - 1, "an update was lost:\n{program}");
        }
    }
}

#[tokio::test]
async fn call_of_the_same_turn_runs_before_the_callback() {
    let read = "await this.storage.get('balance'); await scheduler.wait(1);";
    let deposit = "await this.add(this.storage, 10)";
    for (callback, second, expected) in [
        ("await this.storage.put('other', 1)", deposit, 10),
        ("await this.add(this.storage, 100)", deposit, 110),
        ("await this.storage.put('balance', 1)", deposit, 1),
        ("await this.storage.put('balance', 100)", "await this.storage.get('balance')", 100),
        (
            "await this.storage.put('balance', ++this.count)",
            "await this.storage.put('balance', this.count = 1)",
            2,
        ),
        (
            "await this.storage.put('balance', 100)",
            "await this.storage.transaction(async (storage) => { await this.add(storage, 10); storage.rollback(); })",
            100,
        ),
    ] {
        let first = format!("await this.block(async () => {{ {read} {callback}; }})");
        for start_host in START_FUNCTIONS {
            let balance = run_bodies(start_host, [&first, second], "this.getBalance()").await;
            assert_eq!(balance, expected, "{callback}; {second}");
        }
    }
}

#[tokio::test]
async fn callback_loads_a_field_before_a_later_transaction_reads_it() {
    let bodies = [
        "await this.block(async () => { this.value = await this.storage.get('value') ?? 1; })",
        "await this.storage.transaction(async () => this.append(this.value ?? 0))",
    ];
    for start_host in START_FUNCTIONS {
        assert_eq!(run_bodies(start_host, bodies, "this.readLog()").await, json!([1]));
    }
}

#[tokio::test]
async fn call_of_the_same_turn_reads_a_key_before_the_callback_deletes_it() {
    let bodies = [
        "this.storage.put('result', 1);
         await this.block(async () => {
           await this.storage.get('result'); await scheduler.wait(1); await this.storage.delete('result');
         })",
        "await this.tail; this.append(await this.storage.get('result') ?? 0)",
    ];
    for start_host in START_FUNCTIONS {
        assert_eq!(run_bodies(start_host, bodies, "this.readLog()").await, json!([1]));
    }
}

#[tokio::test]
async fn transaction_follows_an_earlier_block() {
    for awaited in ["0", "scheduler.wait(1)"] {
        let first = format!("await this.block(async () => {{ await {awaited}; this.append(1); }})");
        let second = "await this.storage.transaction(async () => this.append(2))";
        for start_host in START_FUNCTIONS {
            assert_eq!(
                run_bodies(start_host, [&first, second], "this.readLog()").await,
                json!([1, 2]),
                "{awaited}"
            );
        }
    }
}

#[tokio::test]
async fn callback_starts_after_a_call_that_its_handler_wakes_and_before_its_own_transaction() {
    let bodies = [
        "await Promise.all([this.block(() => this.append(2)), this.storage.transaction(async () => this.append(3))])",
        "await this.tail; this.append(1)",
    ];
    let log = run_bodies(start_class, bodies, "this.readLog()").await;
    assert_eq!(log, json!([1, 2, 3]), "the log is {log}");
}

#[tokio::test]
async fn both_updates_of_a_key_succeed() {
    let bodies = [
        "await this.block(() => this.add(this.storage, 100, () => scheduler.wait(1)))",
        "await this.add(this.storage, 10)",
    ];
    assert_eq!(run_bodies(start_class, bodies, "this.getBalance()").await, 110);
}

#[tokio::test]
async fn callback_keeps_the_sql_update_of_a_call_of_its_turn() {
    let bodies = [
        "this.append(0);
         await this.block(async () => {
           const [balance] = this.readLog();
           await scheduler.wait(1);
           this.sql.exec('UPDATE log SET value = ?', balance + 100);
         })",
        "await this.tail; this.sql.exec('UPDATE log SET value = value + 10')",
    ];
    let log = run_bodies(start_class, bodies, "this.readLog()").await;
    assert_eq!(log, json!([110]), "the log is {log}");
}

/// The expected logs are those of workerd.
#[tokio::test]
async fn callback_starts_and_ends_as_on_workerd() {
    for (body, expected) in [
        ("this.block(() => this.append(1)); await 0; await this.storage.get('x'); this.append(2)", json!([2, 1])),
        (
            "this.append(await Promise.race([
               this.block(async () => { await scheduler.wait(300); return 'block'; }), scheduler.wait(10).then(() => 'timer'),
             ]))",
            json!(["block"]),
        ),
    ] {
        for start_host in START_FUNCTIONS {
            assert_eq!(run_bodies(start_host, [body, ""], "this.readLog()").await, expected, "{body}");
        }
    }
}
