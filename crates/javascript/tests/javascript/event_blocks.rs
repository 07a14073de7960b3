//! What a `blockConcurrencyWhile` callback can await, and what its failure leaves behind.

use pindb_runtime::ErrorCode;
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
