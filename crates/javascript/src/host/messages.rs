//! `ctx.send()`.

use std::time::Duration;

use pindb_protocol::EntityKey;
use pindb_runtime::SendOptions;
use rquickjs::{Ctx, Result};

use super::HostObject;
use super::scope::with_turn;
use super::writes::count_writes;

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("sendMessage", send_message)
}

fn send_message(
    ctx: Ctx<'_>,
    class: String,
    name: String,
    method: String,
    json: String,
    delay_ms: f64,
    replacement_key: Option<String>,
) -> Result<()> {
    let delay = Duration::from_millis(delay_ms.ceil() as u64);
    let options = SendOptions { delay, replacement_key: replacement_key.as_deref() };
    with_turn(&ctx, |turn| turn.send_message(EntityKey::new(&class, &name)?, &method, &json, options))?;
    count_writes(1);
    Ok(())
}
