//! Keeps alive each function of a busy instance that has written or sent anything in another instance's turn.
//!
//! If the call that created it fails, the search for that call's functions then finds it, even if it has left the
//! module-level queue from which it ran. So the outcome is `unknown` (X4), and the call's idempotency key is stored.
//! [`ForeignEffects`] replaces a search that is impossible or inconclusive.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pindb_quickjs as patched;
use pindb_runtime::CallId;
use rquickjs::{Ctx, Persistent, Result, Value};

use super::revocation::list_call_functions;
use super::scope::with_scope;
use crate::dispatch::Dispatcher;
use crate::isolate::InstanceState;

const MIN_SWEEP_COUNT: usize = 64;

type StoredFunction = Persistent<Value<'static>>;

/// An instance's `end_call_id` when one of its functions last had an effect in another's turn. It outlives the isolate.
#[derive(Clone, Default)]
pub(crate) struct ForeignEffects(Arc<AtomicU64>);

impl ForeignEffects {
    /// Whether the call with `call_id` began before such an effect.
    pub fn may_include_call(&self, call_id: CallId) -> bool {
        call_id.0 < self.0.load(Relaxed)
    }
}

#[derive(Default)]
struct InstanceFunctions {
    functions: Vec<StoredFunction>,
    effects: ForeignEffects,
    /// See [`InstanceState::end_call_id`].
    end_call_id: u64,
    /// The length of `functions` after the latest sweep.
    swept_count: usize,
}

/// By owner, which is the low half of an instance's id.
#[derive(Default)]
pub(crate) struct ForeignFunctions(BTreeMap<u32, InstanceFunctions>);

impl ForeignFunctions {
    /// The session of `instance_id` must be the current one.
    pub fn begin_turn(
        &mut self,
        ctx: &Ctx<'_>,
        dispatcher: &Dispatcher,
        instance_id: u64,
        was_idle: bool,
    ) -> Result<()> {
        // SAFETY: the context is alive.
        unsafe { patched::JS_SetFunctionOwner(ctx.as_raw().as_ptr(), instance_id as u32) };
        if was_idle {
            self.remove_instance(instance_id);
        } else if let Some(entry) = self.0.get_mut(&(instance_id as u32))
            && entry.functions.len() > MIN_SWEEP_COUNT + 2 * entry.swept_count
        {
            let call_functions: HashSet<_> =
                list_call_functions(ctx, dispatcher, None)?.into_iter().collect();
            entry.functions.retain(|function| {
                function.clone().restore(ctx).is_ok_and(|function| call_functions.contains(&function))
            });
            entry.swept_count = entry.functions.len();
        }
        Ok(())
    }

    /// The functions of an instance that has become idle stay until its next turn, because its commit can still be refused.
    pub fn end_turn(
        &mut self,
        instance: &mut InstanceState,
        is_idle: bool,
        functions: Vec<(u32, StoredFunction)>,
    ) {
        if !is_idle {
            let entry = self.0.entry(instance.id as u32).or_default();
            entry.end_call_id = instance.end_call_id;
            instance.foreign_effects = Some(entry.effects.clone());
        }
        for (owner, function) in functions {
            self.0.entry(owner).and_modify(|entry| {
                entry.functions.push(function);
                entry.effects.0.store(entry.end_call_id, Relaxed);
            });
        }
    }

    pub fn remove_instance(&mut self, instance_id: u64) {
        self.0.remove(&(instance_id as u32));
    }
}

/// Accompanies each effect, and adds the running functions of other instances to the turn's output.
pub(super) fn record_foreign_functions(ctx: &Ctx<'_>) {
    loop {
        let mut owner = 0;
        // SAFETY: the context is alive, and the function returns an owned reference, which the value takes over.
        let function = unsafe {
            Value::from_raw(ctx.clone(), patched::JS_TakeForeignFunction(ctx.as_raw().as_ptr(), &mut owner))
        };
        if function.is_undefined() {
            return;
        }
        let function = Persistent::save(ctx, function);
        with_scope(|scope| scope.output.foreign_functions.push((owner, function)));
    }
}
