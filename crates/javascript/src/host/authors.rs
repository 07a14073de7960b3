//! The author of the running code is the call that has created its function. It differs from
//! the author of the async context where a queue runs a job. `builtins/authors.ts` assigns the ids.

use pindb_quickjs as patched;
use rquickjs::{Ctx, Result};

use super::HostObject;
use super::entity::use_turn;
use super::scope::{Scope, with_scope};
use crate::raw::{Call, Kind, OwnedValue, RawContext, RawResult};

#[derive(Default)]
pub(super) struct Authors {
    pub context_author: u32,
    /// The author at the latest use of the turn.
    pub running_author: u32,
    /// The writes whose author is not that of their context, without consecutive repetitions.
    foreign_writes: Vec<ForeignWrite>,
}

struct ForeignWrite {
    author: u32,
    /// The turn's number of earlier writes.
    index: usize,
    has_failed: bool,
}

impl Authors {
    pub fn forget_writes(&mut self, write_count: usize) {
        self.foreign_writes.retain(|write| write.index < write_count);
    }
}

impl Scope<'_> {
    /// Precedes the update of `write_count`.
    pub fn record_author_write(&mut self, has_failed: bool) {
        let Authors { context_author, running_author: author, ref mut foreign_writes } = self.authors;
        if author != context_author
            && foreign_writes
                .last()
                .is_none_or(|write| (write.author, write.has_failed) != (author, has_failed))
        {
            foreign_writes.push(ForeignWrite { author, index: self.write_count, has_failed });
        }
    }
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define_native(c"setContextAuthor", set_context_author_natively)?;
    host.define("getAuthor", |ctx: Ctx<'js>| f64::from(get_author((&ctx).into())))?;
    host.define("setAuthor", |ctx: Ctx<'js>, author: u32, is_pinned: bool| {
        // SAFETY: the context is alive.
        unsafe { patched::JS_SetAuthor(ctx.as_raw().as_ptr(), author, is_pinned) };
    })?;
    host.define("publishNewCall", |ctx: Ctx<'js>| use_turn(&ctx, |turn| turn.publish_new_call()))?;
    host.define("hasForeignWrite", |author: u32, includes_failures: bool| {
        let is_match =
            |write: &ForeignWrite| write.author == author && (includes_failures || !write.has_failed);
        with_scope(|scope| scope.authors.foreign_writes.iter().any(is_match))
    })
}

fn set_context_author_natively<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    let Kind::Number(author) = call.get_argument(0).get_kind() else { unreachable!("an author is a number") };
    let is_pinned = matches!(call.get_argument(1).get_kind(), Kind::Boolean(true));
    set_context_author(call.context, author as u32, is_pinned);
    Ok(call.context.create_undefined())
}

pub(crate) fn set_context_author(context: RawContext<'_>, author: u32, is_pinned: bool) {
    // SAFETY: the context is alive.
    unsafe { patched::JS_SetAuthor(context.as_ptr(), author, is_pinned) };
    with_scope(|scope| (scope.authors.context_author, scope.authors.running_author) = (author, author));
}

pub(super) fn get_author(context: RawContext<'_>) -> u32 {
    // SAFETY: the context is alive.
    unsafe { patched::JS_GetAuthor(context.as_ptr()) }
}
