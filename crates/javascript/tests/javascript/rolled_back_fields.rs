//! No other handler sees a field that a rolled-back explicit transaction has changed.

use std::time::Duration;

use pindb_runtime::ErrorCode;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::support::*;

const FIELDS: &str =
    "id = crypto.randomUUID(); flag = false; #count = 0; object = { nested: { key: 1 } }; array = [1, 2, 3];
    map = new Map([[1, { key: 1 }]]); set = new Set([1]); bytes = new Uint8Array(4); date = new Date(0);
    privateFields = new WeakMap([[this.object, 1]]); proxy = new Proxy({}, {});
    increment = ((count) => () => ++count)(0);
    memoized = Object.assign(() => {}, { cache: new Map() });
    library = new (class { cache = {}; fillCache() { this.cache.key = this.isFilled = true; } })();
    whitespace = /\\s+/g;
    getId() { return this.id; }
    startTimer() { setTimeout(() => {}, 1e6); }";

const FIELD_CHANGES: [&str; 30] = [
    "this.flag = true",
    "this.added = true",
    "this.#count++",
    "this['fl' + 'ag'] = true",
    "delete this.flag",
    "this.object.nested.key++",
    "Object.assign(this.object, { key: 1 })",
    "Object.defineProperty(this.object.nested, 'key', { value: 2 })",
    "this.array[0] = 2",
    "this.array.push(1)",
    "this.array.pop()",
    "this.array.reverse()",
    "this.array.splice(0, 1)",
    "this.array.shift()",
    "this.array.sort((first, second) => second - first)",
    "this.array.length = 0",
    "this.array.fill(0)",
    "this.map.set(2, 2)",
    "this.map.get(1).key++",
    "this.set.add(2)",
    "this.set.delete(1)",
    "this.set.clear()",
    "this.bytes[0] = 1",
    "this.bytes.fill(1)",
    "new DataView(this.bytes.buffer).setUint8(0, 1)",
    "this.date.setTime(1)",
    "this.privateFields.set(this.object, 2)",
    "this.proxy.key = 1",
    "this.increment()",
    "this.memoized.cache.set(1, 1)",
];

const OTHER_STATEMENTS: [&str; 9] = [
    "this.library.fillCache()",
    "localCount++",
    "localArray.push(this.flag)",
    "globalThis.count = 1",
    "[...this.array].reverse().push(1)",
    "this.map.get(1), this.set.has(1)",
    "this.ctx.storage.kv.put('key', this.object)",
    "this.ctx.storage.setAlarm(Date.now() + 1e9)",
    "JSON.stringify(this.object)",
];

/// Runs `body` beside a timer, and returns whether the next call gets the same instance.
async fn keeps_busy_instance(kind: InstanceKind, body: &str) -> bool {
    let host = kind.start_host(&format!(
        "{FIELDS} alarm() {{}}
         async run() {{
           let localCount = 0;
           const localArray = [];
           const rollBack = (callback) => {{
             try {{ this.ctx.storage.transactionSync(() => {{ callback(); throw 'undone'; }}); }}
             catch (error) {{ if (error !== 'undone' && !error.message.includes('no such table')) throw error; }}
           }};
           {body};
           this.append('refused');
           return this.id;
         }}"
    ));
    call_method(&host, "a", "startTimer").await.unwrap();
    let id = call_method(&host, "a", "run").await.expect(body);
    assert_eq!(read_log(&host).await, json!(["refused"]), "{body}");
    call_method(&host, "a", "getId").await.unwrap() == id
}

#[tokio::test]
async fn each_kind_of_change_in_a_rolled_back_transaction_ends_a_busy_instance() {
    for change in FIELD_CHANGES {
        let body = format!("rollBack(() => {{ this.append(1); {change}; }})");
        assert!(!keeps_busy_instance(InstanceKind::Shared, &body).await, "{change}");
    }
}

#[tokio::test]
async fn only_a_change_beside_an_undone_write_ends_a_busy_instance() {
    for (body, expected) in [
        ("rollBack(() => { this.flag = true; this.sql.exec('INSERT INTO missing VALUES (1)'); })", false),
        ("rollBack(() => { this.flag = true; rollBack(() => this.append(1)); })", false),
        (
            "await this.ctx.storage.transaction(async (t) => { await t.put('a', 1); this.flag = true; t.rollback(); })",
            false,
        ),
        (
            "await this.ctx.storage.transaction(async (t) => { await t.put('a', 1); t.rollback(); this.flag = true; })",
            true,
        ),
        ("rollBack(() => { this.readLog(); this.flag = true; })", true),
        (
            "this.ctx.storage.transactionSync(() => { this.flag = true; rollBack(() => this.append(1)); })",
            true,
        ),
    ] {
        for kind in InstanceKind::SHARED {
            assert_eq!(keeps_busy_instance(kind, body).await, expected, "{kind:?}: {body}");
        }
    }
}

/// Returns random statements, and whether they change a field. Sets `must_end` if a rolled-back one does.
fn generate_block(random: &mut StdRng, depth: u32, must_end: &mut bool) -> (String, bool) {
    let (mut block, mut has_change) = (String::new(), false);
    for _ in 0..random.random_range(1..=3) {
        let (statement, is_change) = match random.random_range(0..if depth < 3 { 8 } else { 4 }) {
            0 => (FIELD_CHANGES[..4].choose(random).unwrap().to_string(), true),
            1..4 => (OTHER_STATEMENTS.choose(random).unwrap().to_string(), false),
            choice => {
                let (inner_block, is_change) = generate_block(random, depth + 1, must_end);
                *must_end |= is_change && choice < 6;
                let start = match choice {
                    ..6 => "rollBack(() => { this.append(1);",
                    _ => "this.ctx.storage.transactionSync(() => {",
                };
                (format!("{start} {inner_block} }})"), is_change)
            }
        };
        block += &format!("{statement};");
        has_change |= is_change;
    }
    (block, has_change)
}

#[tokio::test]
async fn random_transactions_end_a_busy_instance_exactly_if_a_rolled_back_one_changes_a_field() {
    for seed in 0..100 {
        let mut must_end = false;
        let (body, _) = generate_block(&mut StdRng::seed_from_u64(seed), 0, &mut must_end);
        let kind = InstanceKind::SHARED[seed as usize % 2];
        assert_eq!(keeps_busy_instance(kind, &body).await, !must_end, "seed {seed}: {body}");
    }
}

const SAVE_MEMBERS: &str = "isSaved = false; tail = Promise.resolve(); opened = Promise.withResolvers();
    trySave() {
      try { this.ctx.storage.transactionSync(() => { this.append(1); this.isSaved = true; throw new Error(); }); } catch {}
      return 'refused';
    }
    confirm() { if (!this.isSaved) this.append(2); return 'saved'; }
    lock(job) { return this.tail = this.tail.then(() => this.opened.promise).then(job); }
    trySaveUnderLock() { return this.lock(() => this.trySave()); }
    confirmUnderLock() { return this.lock(() => this.confirm()); }
    open() { this.opened.resolve(); }
    async trySaveAndWait() { this.trySave(); await scheduler.wait(20); return 'refused'; }
    async trySaveAndHang() { this.trySave(); await new Promise(() => {}); }";

#[tokio::test]
async fn call_that_waits_for_a_lock_does_not_trust_the_flag() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(SAVE_MEMBERS);
        let calls = run_methods(&host, ["trySaveUnderLock", "confirmUnderLock", "open"]);
        // A call that starts again waits for the next instance's `open`.
        let reopen = async {
            loop {
                tokio::time::sleep(Duration::from_millis(50)).await;
                _ = call_method(&host, "a", "open").await;
            }
        };
        let [refusal, confirmation, _] =
            tokio::select! { biased; results = calls => results, () = reopen => unreachable!() };
        assert_eq!(refusal.unwrap(), "refused", "{kind:?}");
        match confirmation {
            Ok(_) => assert_eq!(read_log(&host).await, json!([2]), "{kind:?}"),
            Err(error) => assert_eq!(error.code, ErrorCode::Unavailable, "{kind:?}"),
        }
    }
}

#[tokio::test]
async fn later_call_waits_for_the_handler_that_has_rolled_back_and_gets_a_new_instance() {
    for kind in InstanceKind::SHARED {
        for (method, expected) in
            [("trySaveAndWait", Ok(json!("refused"))), ("trySaveAndHang", Err(ErrorCode::Unavailable))]
        {
            let host = kind.start_host(SAVE_MEMBERS);
            let mut first_request = create_keyed_request(method);
            // Otherwise the hanging call would start again.
            first_request.call_depth = 1;
            let (first, second) =
                tokio::join!(biased; host.execute_json(first_request), call_method(&host, "a", "confirm"));
            assert_eq!(
                (first.map_err(|error| error.code), second),
                (expected, Ok(json!("saved"))),
                "{kind:?}"
            );
            assert_eq!(read_log(&host).await, json!([2]), "{kind:?}");
        }
    }
}

#[tokio::test]
async fn interval_neither_trusts_the_flag_nor_ends_the_handler_that_has_rolled_back() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(&format!(
            "{SAVE_MEMBERS} startInterval() {{ setInterval(() => this.isSaved && this.append('trusted'), 1); }}"
        ));
        call_method(&host, "a", "startInterval").await.unwrap();
        assert_eq!(call_method(&host, "a", "trySaveAndWait").await.unwrap(), "refused", "{kind:?}");
        assert_eq!(read_log(&host).await, json!([]), "{kind:?}");
    }
}

#[tokio::test]
async fn cache_of_a_library_does_not_end_a_busy_instance() {
    for kind in InstanceKind::SHARED {
        let body = "rollBack(() => { this.append(1); this.library.fillCache(); })";
        assert!(keeps_busy_instance(kind, body).await, "{kind:?}");
    }
}

/// A known issue: the object executes like that of `cache_of_a_library_does_not_end_a_busy_instance`.
#[tokio::test]
#[should_panic(expected = "the flag is stale")]
async fn flag_in_an_object_of_another_class_ends_a_busy_instance() {
    let body = "this.names = new (class { isSaved = false; })();
        rollBack(() => { this.append(1); this.names.isSaved = true; })";
    assert!(!keeps_busy_instance(InstanceKind::Shared, body).await, "the flag is stale");
}

#[tokio::test]
async fn call_that_runs_a_queue_does_not_trust_the_flag_of_a_job() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(&format!(
            "{SAVE_MEMBERS} {CHAINED_QUEUE_MEMBERS}
             async confirmLater() {{
               await this.addJob(async () => {{ while (!globalThis.isQueued) await scheduler.wait(1); }});
               return await this.addJob(() => this.confirm());
             }}
             trySaveInQueue() {{ globalThis.isQueued = true; return this.addJob(() => this.trySave()); }}"
        ));
        match run_methods(&host, ["confirmLater", "trySaveInQueue"]).await {
            [Ok(_), _] => assert_eq!(read_log(&host).await, json!([2]), "{kind:?}"),
            [Err(error), _] => assert_eq!(error.code, ErrorCode::Unavailable, "{kind:?}"),
        }
    }
}

#[tokio::test]
async fn regular_expression_of_a_field_does_not_end_a_busy_instance() {
    let body = "rollBack(() => this.append('1 A'.replace(this.whitespace, '')))";
    assert!(keeps_busy_instance(InstanceKind::Shared, body).await);
}

#[tokio::test]
async fn polled_alarm_that_has_rolled_back_finishes_after_the_closing_timeout() {
    let members = format!(
        "{SAVE_MEMBERS} start() {{ this.ctx.storage.setAlarm(Date.now()); }}
         async alarm() {{ this.trySave(); await scheduler.wait(6000); this.append('done'); }}"
    );
    let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
    let host = InstanceKind::Shared.start_host_with_config(&members, config);
    call_method(&host, "a", "start").await.unwrap();
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while call_read_only(&host, "a", "readLog").await != Ok(json!(["done"])) {
        assert!(std::time::Instant::now() < deadline, "the alarm has not finished");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
