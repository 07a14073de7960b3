//! Keeps alive each function of a busy instance that has run in another instance's turn. Such a run counts as an effect,
//! because it can cause one through a promise job, a timer or data, when the function has no stack frame.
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

use super::revocation::{has_untracked_functions, list_call_functions};
use crate::dispatch::Dispatcher;
use crate::isolate::InstanceState;

const MIN_SWEEP_COUNT: usize = 64;

type StoredFunction = Persistent<Value<'static>>;

/// An instance's `end_call_id` when one of its functions last ran in another's turn. It outlives the isolate.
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
    /// `None` once the instance is idle.
    busy_instance_id: Option<u64>,
    functions: Vec<StoredFunction>,
    /// The latest of those that no call lists. The search does not tell them apart, so one is enough.
    untracked_function: Option<StoredFunction>,
    /// Whether a function has been added since [`ForeignFunctions::take_new_effect`].
    has_new_function: bool,
    effects: ForeignEffects,
    /// See [`InstanceState::end_call_id`].
    end_call_id: u64,
    /// The length of `functions` after the latest sweep.
    swept_count: usize,
}

impl InstanceFunctions {
    /// Drops the functions of the current session's calls that can no longer fail.
    fn sweep_functions(&mut self, ctx: &Ctx<'_>, dispatcher: &Dispatcher) -> Result<()> {
        let call_functions: HashSet<_> = list_call_functions(ctx, dispatcher, None)?.into_iter().collect();
        self.functions.retain(|function| {
            function.clone().restore(ctx).is_ok_and(|function| call_functions.contains(&function))
        });
        self.swept_count = self.functions.len();
        if !has_untracked_functions(ctx, dispatcher, None)? {
            self.untracked_function = None;
        }
        Ok(())
    }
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
            entry.sweep_functions(ctx, dispatcher)?;
        }
        Ok(())
    }

    /// Returns whether a function of a call that can still fail may have run in another instance since the previous call.
    /// The session of `instance_id` must be the current one.
    pub fn take_new_effect(
        &mut self,
        ctx: &Ctx<'_>,
        dispatcher: &Dispatcher,
        instance_id: u64,
    ) -> Result<bool> {
        let Some(entry) = self.0.get_mut(&(instance_id as u32)) else { return Ok(false) };
        if !std::mem::take(&mut entry.has_new_function) {
            return Ok(false);
        }
        entry.sweep_functions(ctx, dispatcher)?;
        Ok(!entry.functions.is_empty() || entry.untracked_function.is_some())
    }

    /// Adds the instances whose functions the turn has run to `woken_instance_ids`.
    ///
    /// The functions of an instance that has become idle stay until its next turn, because its commit can still be refused.
    pub fn end_turn(
        &mut self,
        ctx: &Ctx<'_>,
        instance: &mut InstanceState,
        is_idle: bool,
        woken_instance_ids: &mut Vec<u64>,
    ) {
        if !is_idle {
            let entry = self.0.entry(instance.id as u32).or_default();
            (entry.busy_instance_id, entry.end_call_id) = (Some(instance.id), instance.end_call_id);
            instance.foreign_effects = Some(entry.effects.clone());
        } else if let Some(entry) = self.0.get_mut(&(instance.id as u32)) {
            entry.busy_instance_id = None;
        }
        loop {
            let (mut owner, mut is_untracked) = (0, false);
            // SAFETY: the context is alive, and the function returns an owned reference, which the value takes over.
            let function = unsafe {
                let function =
                    patched::JS_TakeForeignFunction(ctx.as_raw().as_ptr(), &mut owner, &mut is_untracked);
                Value::from_raw(ctx.clone(), function)
            };
            if function.is_undefined() {
                return;
            }
            let Some(entry) = self.0.get_mut(&owner) else { continue };
            let function = Persistent::save(ctx, function);
            match is_untracked {
                true => entry.untracked_function = Some(function),
                false => entry.functions.push(function),
            }
            entry.effects.0.store(entry.end_call_id, Relaxed);
            if !std::mem::replace(&mut entry.has_new_function, true) {
                woken_instance_ids.extend(entry.busy_instance_id);
            }
        }
    }

    pub fn remove_instance(&mut self, instance_id: u64) {
        self.0.remove(&(instance_id as u32));
    }
}
