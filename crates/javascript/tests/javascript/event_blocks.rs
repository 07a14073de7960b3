//! What a `blockConcurrencyWhile` callback can await, and what its failure leaves behind.

use pindb_runtime::ErrorCode;
use pindb_runtime::testing::TestHost;
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn callback_can_await_what_its_own_call_has_started_beside_it() {
    for work in ["scheduler.wait(5)", "this.env.Test.getByName('b').readLog()"] {
        for body in [
            "const done = block(() => shared); const shared = load(); await done;",
            "let shared; await Promise.all([block(() => { shared = load(); }), block(() => shared)]);",
        ] {
            let members = format!(
                "startTimer() {{ setTimeout(() => this.append('other'), 200); }}
                 async run() {{
                   const block = (callback) => this.ctx.blockConcurrencyWhile(callback);
                   const load = async () => {{ await {work}; await {work}; this.append('loaded'); }};
                   {body}
                   return this.readLog().at(-1);
                 }}"
            );
            for host in [start_class(&members), start_durable_object(&members)] {
                call_method(&host, "a", "startTimer").await.unwrap();
                assert_eq!(call_method(&host, "a", "run").await.expect(body), "loaded");
            }
        }
    }
}

#[tokio::test]
async fn timers_keep_their_order_across_consecutive_and_nested_callbacks() {
    let members = "async run() {
        const [events, timers] = [[], []];
        let depth = 0;
        // The timers of a turn count from its first one, which starts after the previous callback has ended.
        let startTimeMs = performance.now();
        const startTimer = (delayMs, check) => {
          const dueTimeMs = startTimeMs + delayMs;
          timers.push(scheduler.wait(delayMs).then(() => events.push(check() && performance.now() > dueTimeMs - 1)));
        };
        const block = (index, isNested) => this.ctx.blockConcurrencyWhile(async () => {
          depth++;
          let isOpen = true;
          const waits = [3, 1, 2, 1].map((delayMs, order) => scheduler.wait(delayMs).then(() => order));
          if (!isNested) startTimer(index % 5, () => isOpen || depth === 0);
          const order = [];
          await Promise.all(waits.map(async (wait) => order.push(await wait)));
          events.push(`${order}` === '1,3,2,0');
          if (!isNested) await block(index, true);
          isOpen = false;
          startTimeMs = performance.now();
          depth--;
        });
        for (let index = 0; index < 20; index++) {
          startTimer(index % 7, () => depth === 0);
          await Promise.all([block(index), block(index + 3)]);
        }
        await Promise.all(timers);
        return events;
      }";
    for host in [start_class(members), start_durable_object(members)] {
        assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!(vec![true; 140]));
    }
}

#[tokio::test]
async fn no_later_call_sees_the_fields_of_a_callback_whose_write_was_refused() {
    for method in ["startTimer", "wait"] {
        let host = start_class(
            "startTimer() { setTimeout(() => {}, 1e6); }
             async wait() { await scheduler.wait(100); this.append(1); }
             initialize() {
               return this.ctx.blockConcurrencyWhile(() => { this.state = 'partial'; this.append(0); this.state = 'ready'; });
             }
             getState() { return this.state; }",
        );
        let (other, ()) = tokio::join!(biased; call_method(&host, "a", method), async {
            assert_eq!(call_read_only(&host, "a", "initialize").await.unwrap_err().code, ErrorCode::Forbidden);
            assert_eq!(call_method(&host, "a", "getState").await.unwrap(), json!(null), "{method}");
        });
        other.unwrap();
    }
}

#[tokio::test]
async fn timer_that_a_call_races_against_its_callback_fires_and_its_other_timers_wait() {
    for race in [
        "Promise.race([block(), scheduler.wait(5).then(() => 'timeout')])",
        "Promise.race([Promise.all([block(), scheduler.wait(1).then(() => this.append('outside'))]), scheduler.wait(5).then(() => 'timeout')])",
        "Promise.race([Promise.allSettled([block()]), scheduler.wait(5).then(() => 'timeout')])",
        "Promise.race([new Promise((_, reject) => setTimeout(() => reject('timeout'), 5)), (async () => await block())()])",
        "new Promise((resolve, reject) => { setTimeout(reject, 5, 'timeout'); block().then((value) => resolve(value)); })",
    ] {
        let host = start_class(&format!(
            "async run() {{
               const block = () => this.ctx.blockConcurrencyWhile(async () => {{
                 for (let count = 0; count < 50 && !this.hasTimedOut; count++) await scheduler.wait(2);
                 this.append('inside');
               }});
               setTimeout(() => this.append('outside'), 1);
               const result = await {race}.catch((reason) => reason);
               this.hasTimedOut = true;
               return [result, this.readLog()];
             }}"
        ));
        assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!(["timeout", []]), "{race}");
    }
}

#[tokio::test]
#[should_panic(expected = "assertion `left == right` failed")]
async fn callback_starts_after_the_other_calls_of_its_turn() {
    for deposit in [
        "await this.add(this.ctx.storage, 10)",
        "await this.ctx.storage.transaction((storage) => this.add(storage, 10))",
        "await this.ctx.blockConcurrencyWhile(() => scheduler.wait(1)); await this.add(this.ctx.storage, 10)",
    ] {
        let members = format!(
            "ready = Promise.withResolvers();
             async add(storage, amount, delayMs) {{
               if (!delayMs) await storage.get('isFrozen');
               const balance = await storage.get('balance') ?? 0;
               if (delayMs) await scheduler.wait(delayMs);
               await storage.put('balance', balance + amount);
             }}
             async addInBlock() {{
               await this.ready.promise;
               await this.ctx.blockConcurrencyWhile(() => this.add(this.ctx.storage, 100, 1));
             }}
             async deposit() {{ await this.ready.promise; {deposit}; }}
             start() {{ this.ready.resolve(); }}
             getBalance() {{ return this.ctx.storage.get('balance'); }}"
        );
        for methods in [["addInBlock", "deposit", "start"], ["deposit", "addInBlock", "start"]] {
            for host in [start_class(&members), start_durable_object(&members)] {
                let calls = methods.map(|method| call_method(&host, "a", method));
                futures::future::try_join_all(calls).await.unwrap();
                assert_eq!(
                    call_method(&host, "a", "getBalance").await.unwrap(),
                    110,
                    "{deposit}, {methods:?}"
                );
            }
        }
    }
}

/// Calls `first` and `second`, resumes both in one turn, and returns the log.
async fn run_in_one_turn(start_host: fn(&str) -> TestHost, members: &str) -> serde_json::Value {
    let host = start_host(&format!(
        "ready = Promise.withResolvers(); start() {{ this.ready.resolve(); }} {members}"
    ));
    let calls = ["first", "second", "start"].map(|method| call_method(&host, "a", method));
    futures::future::try_join_all(calls).await.unwrap();
    call_method(&host, "a", "readLog").await.unwrap()
}

#[tokio::test]
#[should_panic(expected = "assertion `left == right` failed")]
async fn transaction_of_a_durable_object_follows_an_earlier_block() {
    for (awaited, expected) in [("0", [1, 2]), ("scheduler.wait(1)", [1, 2]), ("this.transaction", [2, 1])] {
        let members = format!(
            "async first() {{
               await this.ready.promise;
               await this.ctx.blockConcurrencyWhile(async () => {{ await {awaited}; this.append(1); }});
             }}
             async second() {{
               await this.ready.promise;
               await (this.transaction = this.ctx.storage.transaction(async () => this.append(2)));
             }}"
        );
        assert_eq!(run_in_one_turn(start_durable_object, &members).await, json!(expected), "{awaited}");
    }
}

#[tokio::test]
#[should_panic(expected = "assertion `left == right` failed")]
async fn callback_starts_after_a_call_that_its_handler_wakes_and_before_its_own_transaction() {
    let members = "async first() {
          this.tail = this.ready.promise.then().then().then();
          await this.ready.promise;
          await Promise.all([
            this.ctx.blockConcurrencyWhile(() => this.append(2)),
            this.ctx.storage.transaction(async () => this.append(3)),
          ]);
        }
        async second() { await this.tail; this.append(1); }";
    for start_host in [start_class, start_durable_object] {
        assert_eq!(run_in_one_turn(start_host, members).await, json!([1, 2, 3]));
    }
}

#[tokio::test]
async fn callback_loads_a_field_before_a_later_transaction_reads_it() {
    let members = "async first() {
          await this.ready.promise;
          await this.ctx.blockConcurrencyWhile(async () => { this.value = await this.ctx.storage.get('value') ?? 1; });
        }
        async second() {
          await this.ready.promise;
          await this.ctx.storage.transaction(async () => this.append(this.value ?? 0));
        }";
    for start_host in [start_class, start_durable_object] {
        assert_eq!(run_in_one_turn(start_host, members).await, json!([1]));
    }
}
