//! Generates the concurrent programs of `random_programs`. A seed determines a program.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

pub const CALLS_PER_SEED: usize = 5;

/// Precedes the values of the steps that have returned, in the exception of a durable call.
pub const STEP_VALUES_PREFIX: &str = "steps:";

/// An `Entity` method writes it right before it throws.
pub const ROLLED_BACK_VALUE: &str = "rolled-back";

/// The programs from this seed on also use pragmas and abandon transactions, and are followed by a client's SQL write.
pub const FIRST_EXTENDED_SEED: u64 = 600;

/// A call reports it as written if it has seen another call's pragma, or has lost its own.
const WRONG_PRAGMA_VALUE: &str = "wrong-pragma";

/// The memory of one instance. `values` caches the rows that it has written outside explicit transactions.
const PRELUDE: &str = "class InstanceState {
    signals = []; batch = []; lock = Promise.resolve(); values = []; transactionCount = 0;
    constructor(ctx) { this.storage = ctx.storage; }
    append(value) {
      this.storage.sql.exec('INSERT INTO log VALUES (?)', value);
      if (this.transactionCount === 0) this.values.push(value);
    }
    runTransactionSync(callback) {
      this.transactionCount++;
      try { return this.storage.transactionSync(callback); } finally { this.transactionCount--; }
    }
    async runTransaction(callback) {
      this.transactionCount++;
      try { return await this.storage.transaction(callback); } finally { this.transactionCount--; }
    }
    getSignal(index) {
      if (!this.signals[index]) setTimeout((this.signals[index] = Promise.withResolvers()).resolve, 4);
      return this.signals[index];
    }
    enqueue(value, usesSavepoint) {
      return new Promise((resolve) => {
        if (this.batch.push({ value, resolve }) === 1) setTimeout(() => this.flush(usesSavepoint), 2);
      });
    }
    flush(usesSavepoint) {
      const appendAll = () => {
        for (const { value, resolve } of this.batch.splice(0)) {
          if (value === null) throw new Error('failure');
          this.append(value);
          resolve();
        }
      };
      if (!usesSavepoint) return appendAll();
      try { this.runTransactionSync(appendAll); } catch {}
    }
    async runLocked(callback) {
      const previous = this.lock, { promise, resolve } = Promise.withResolvers();
      this.lock = promise;
      await previous;
      try { await callback(); } finally { resolve(); }
    }
    async *appendValues() { for (;;) { const value = yield; await this.getSignal(0).promise; this.append(value); } }
    getGenerator() {
      if (!this.generator) (this.generator = this.appendValues()).next();
      return this.generator;
    }
  }";

const MIGRATIONS: &str = "static migrations = [`CREATE TABLE log (value);
    CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent_id REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)`];";

#[derive(Clone, Copy, PartialEq)]
pub enum CallKind {
    Ordinary,
    ReadOnly,
    Durable,
}

pub fn get_call_kind(seed: u64, call_index: usize) -> CallKind {
    match StdRng::seed_from_u64(!(seed * CALLS_PER_SEED as u64 + call_index as u64)).random_range(0..8) {
        0 => CallKind::ReadOnly,
        1 => CallKind::Durable,
        _ => CallKind::Ordinary,
    }
}

pub fn format_method_name(seed: u64, call_index: usize) -> String {
    format!("run{seed}_{call_index}")
}

/// Generates the body of one method. It collects in `kept` the values that it has reason to consider written.
/// Each value starts with the index of its call and a period.
struct MethodGenerator<'a> {
    random: &'a mut StdRng,
    call_index: usize,
    call_kind: CallKind,
    value_count: usize,
}

impl MethodGenerator<'_> {
    fn generate_value(&mut self) -> String {
        self.value_count += 1;
        // A step's callback can run more than once, so each run has its own values.
        let suffix = if self.call_kind == CallKind::Durable { ".${runId}" } else { "" };
        format!("`{}.{}{suffix}`", self.call_index, self.value_count)
    }

    /// What a read-only call hands to another call through memory is an effect of that other call.
    fn can_queue_values(&self) -> bool {
        self.call_kind != CallKind::ReadOnly
    }

    fn generate_block(&mut self, depth: usize, is_async: bool) -> String {
        (0..self.random.random_range(1..=4)).map(|_| self.generate_statement(depth, is_async)).collect()
    }

    fn generate_statement(&mut self, depth: usize, is_async: bool) -> String {
        match self.random.random_range(0..10) {
            0..3 if depth < 3 => self.generate_compound_statement(depth + 1, is_async),
            3..6 if is_async => self.generate_await(),
            _ => self.generate_simple_statement(),
        }
    }

    fn generate_simple_statement(&mut self) -> String {
        let (value, index) = (self.generate_value(), self.random.random_range(0..2));
        match self.random.random_range(0..17) {
            0 => "throw new Error('failure');".into(),
            1 if self.can_queue_values() => {
                format!("state.enqueue({}, {index});", if self.random.random() { "null" } else { &value })
            }
            2 if self.can_queue_values() => format!("state.getGenerator().next({value});"),
            1..7 => format!("state.getSignal({index}).resolve();"),
            7 if self.random.random_ratio(1, 3) => {
                "state.storage.sql.exec('INSERT INTO nodes VALUES (NULL, -1)');".into()
            }
            7 => "kept.push(...state.values);".into(),
            8..15 if self.call_kind == CallKind::ReadOnly => "kept.push(...state.values);".into(),
            _ => format!("state.append({value}); kept.push({value});"),
        }
    }

    fn generate_await(&mut self) -> String {
        let (value, index) = (self.generate_value(), self.random.random_range(0..2));
        match self.random.random_range(0..10) {
            0 => format!("await scheduler.wait({index});"),
            1 => "await state.storage.sync();".into(),
            2 if self.can_queue_values() => {
                format!("await state.enqueue({value}, {index}); kept.push({value});")
            }
            3 if self.can_queue_values() => {
                format!("if (!(await state.getGenerator().next({value})).done) kept.push({value});")
            }
            4..7 => "await null;".into(),
            _ => format!("await state.getSignal({index}).promise;"),
        }
    }

    fn generate_compound_statement(&mut self, depth: usize, is_async: bool) -> String {
        let ending = if self.random.random() { "throw new Error('failure');" } else { "return kept;" };
        let (template, is_async) = match self.random.random_range(0..if is_async { 13 } else { 4 }) {
            0 => (
                "try { kept.push(...state.runTransactionSync(() => { const kept = []; BLOCK ENDING })); } catch {}",
                false,
            ),
            1 => ("(async () => { BLOCK })();", true),
            2 => ("setTimeout(() => { BLOCK }, 1);", false),
            3 => ("state.getSignal(1).promise.then(() => { BLOCK });", false),
            4 | 5 => (
                "try { kept.push(...await state.runTransaction(async () => { const kept = []; await null; BLOCK await null; await null; ENDING })); } catch {}",
                self.random.random_ratio(1, 8),
            ),
            6 => ("try { await (async () => { BLOCK })(); } catch {}", true),
            7 => (
                "await Promise.race([(async () => { BLOCK })(), scheduler.wait(1).then(() => { throw new Error('failure'); })]);",
                true,
            ),
            8 => ("await state.runLocked(async () => { BLOCK });", true),
            9 => ("for await (const _ of (async function* () { yield; BLOCK })());", true),
            10 => ("await ctx.blockConcurrencyWhile(async () => { try { BLOCK } catch {} });", false),
            11 => ("await ctx.blockConcurrencyWhile(async () => { await scheduler.wait(0); BLOCK });", false),
            _ => ("try { BLOCK } finally { await scheduler.wait(0); }", true),
        };
        template.replace("ENDING", ending).replace("BLOCK", &self.generate_block(depth, is_async))
    }

    /// The last write of each step has the same value in every run, so it must commit once.
    fn generate_steps(&mut self) -> String {
        let generate_step = |step_index| {
            let (block, value) =
                (self.generate_block(1, true), format!("'{}.step{step_index}'", self.call_index));
            format!(
                "kept.push(...await call.step('{step_index}', async () => {{
                   const kept = [], runId = Math.random(); {block} state.append({value}); return [...kept, {value}];
                 }}));"
            )
        };
        let steps: String = (0..2).map(generate_step).collect();
        let ending = ["", "throw 1;", "state.append(`last.${Math.random()}`); throw 1;"]
            [self.random.random_range(0..3)];
        format!(
            "const call = ctx.getCall();
             try {{ {steps} {ending} }} catch {{ throw new Error(`{STEP_VALUES_PREFIX}${{kept.join(' ')}};`); }}"
        )
    }

    /// Surrounds `body` with statements that leave state in the connection or in a transaction.
    fn extend_body(&mut self, kind: InstanceKind, body: &str) -> String {
        let (value, can_write) = (self.generate_value(), self.call_kind == CallKind::Ordinary);
        let insert_row = format!("state.storage.sql.exec(`INSERT INTO log VALUES ('{ROLLED_BACK_VALUE}')`);");
        let prefix = match self.random.random_range(0..8) {
            0 if can_write => format!(
                "await state.storage.transaction(async (transaction) => {{ {insert_row} transaction.rollback(); state.append({value}); }});
                 kept.push({value});"
            ),
            1 if can_write && kind != InstanceKind::DurableObject => {
                format!("try {{ state.storage.transactionSync(async () => {{ await null; {insert_row} }}); }} catch {{}}")
            }
            _ => String::new(),
        };
        if kind.is_shared() {
            return prefix + body;
        }
        let check_pragma = |is_enabled: u8| {
            format!(
                "if (state.storage.sql.exec('PRAGMA recursive_triggers').one().recursive_triggers !== {is_enabled})
                   kept.push('{WRONG_PRAGMA_VALUE}');"
            )
        };
        let is_enabled = self.random.random_range(0..2);
        let set_pragma = format!("state.storage.sql.exec('PRAGMA recursive_triggers = {is_enabled}');");
        [check_pragma(0), set_pragma, prefix, body.into(), check_pragma(is_enabled)].concat()
    }

    fn generate_body(&mut self, kind: InstanceKind) -> String {
        if self.call_kind == CallKind::Durable {
            return self.generate_steps();
        }
        let block = self.generate_block(0, true);
        // A `DurableObject` keeps its writes after an exception, and its fields after a failed write.
        let can_roll_back = kind != InstanceKind::DurableObject && self.call_kind == CallKind::Ordinary;
        let ending = match self.random.random_range(0..16) {
            0 if can_roll_back => {
                "state.values.push('stale'); state.storage.sql.exec('INSERT INTO nodes (id) VALUES (1), (1)');".into()
            }
            1 if can_roll_back => format!("state.append('{ROLLED_BACK_VALUE}'); throw new Error('failure');"),
            _ => String::new(),
        };
        block + &ending
    }
}

fn format_state_expression(kind: InstanceKind) -> &'static str {
    match kind {
        InstanceKind::InferredPerCall => "new InstanceState(this.ctx)",
        _ => "(this.state ??= new InstanceState(this.ctx))",
    }
}

pub fn generate_methods(kind: InstanceKind, seed: u64) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    let generate_method = |call_index| {
        let call_kind = get_call_kind(seed, call_index);
        let mut generator = MethodGenerator { random: &mut random, call_index, call_kind, value_count: 0 };
        let mut body = generator.generate_body(kind);
        if seed >= FIRST_EXTENDED_SEED {
            body = generator.extend_body(kind, &body);
        }
        let (name, state) = (format_method_name(seed, call_index), format_state_expression(kind));
        format!(
            "async {name}() {{ const kept = [], ctx = this.ctx, state = {state}; {body} return kept; }}\n"
        )
    };
    (0..CALLS_PER_SEED).map(generate_method).collect()
}

/// Returns a main module with the methods of `seeds`, and a method `flush` that returns the instance's cached values.
pub fn generate_module(kind: InstanceKind, seeds: std::ops::Range<u64>) -> String {
    let durable_methods: Vec<_> = (seeds.clone())
        .flat_map(|seed| (0..CALLS_PER_SEED).map(move |call_index| (seed, call_index)))
        .filter(|&(seed, call_index)| get_call_kind(seed, call_index) == CallKind::Durable)
        .map(|(seed, call_index)| format_method_name(seed, call_index))
        .collect();
    let methods: String = seeds.map(|seed| generate_methods(kind, seed)).collect();
    let members = format!(
        "{MIGRATIONS} static durableMethods = {durable_methods:?}; {methods}
         flush() {{ const state = {0}; state.flush(); return state.values; }}
         stayBusy() {{ {0}.append(`busy.${{Math.random()}}`); setTimeout(() => {{}}, 1e6); }}",
        format_state_expression(kind)
    );
    kind.format_module(PRELUDE, &members)
}
