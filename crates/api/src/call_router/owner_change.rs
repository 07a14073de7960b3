//! Decides when a forwarding node stops waiting for the reply to a call that it cannot repeat.

use pindb_cluster::Route;
use pindb_protocol::NodeId;

use super::REPLY_GRACE_PERIOD;

const MAX_HANDOVER_PERIOD_COUNT: u32 = 6;

/// Returns `REPLY_GRACE_PERIOD` after the node of `route` has lost the entity. A new epoch on the same node, as after a
/// split, is no loss: that node may be running the call in the new epoch. A node that has handed the entity over still
/// replies, so it gets up to `MAX_HANDOVER_PERIOD_COUNT` further periods while `is_host_running` holds for it.
pub(super) async fn wait_for_owner_change<F: Future<Output = ()>>(
    mut route: Route,
    wait_for_route_change: impl Fn(Route) -> F,
    get_route: impl Fn() -> Route,
    is_host_running: impl Fn(&NodeId) -> bool,
) {
    loop {
        wait_for_route_change(route.clone()).await;
        tokio::time::sleep(REPLY_GRACE_PERIOD).await;
        match (std::mem::replace(&mut route, get_route()), &route) {
            (Route::Remote { node_id: owner, .. }, Route::Remote { node_id, .. }) if owner == *node_id => {}
            (Route::Remote { node_id: owner, .. }, _) => {
                for _ in (0..MAX_HANDOVER_PERIOD_COUNT).take_while(|_| is_host_running(&owner)) {
                    tokio::time::sleep(REPLY_GRACE_PERIOD).await;
                }
                return;
            }
            _ => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use pindb_protocol::Epoch;
    use tokio::sync::watch;
    use tokio::time::timeout;

    use super::*;

    fn create_route(node_id: &str, epoch: u64) -> Route {
        Route::Remote {
            node_id: node_id.into(),
            url: "".into(),
            epoch: Epoch(epoch),
            path: Default::default(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_former_owner_gets_more_time_while_it_runs() {
        for (running_period_count, expected_period_count) in
            [(0, 1), (3, 3), (100, 1 + MAX_HANDOVER_PERIOD_COUNT)]
        {
            let start_time = tokio::time::Instant::now();
            let is_running = |_: &NodeId| start_time.elapsed() < running_period_count * REPLY_GRACE_PERIOD;
            wait_for_owner_change(create_route("a", 1), |_| async {}, || create_route("b", 2), is_running)
                .await;
            assert_eq!(start_time.elapsed(), expected_period_count * REPLY_GRACE_PERIOD);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_epoch_on_the_same_node_is_no_owner_change() {
        for next_route in [create_route("b", 3), Route::Local { epoch: Epoch(3) }, Route::Unknown] {
            let routes = &watch::Sender::new(create_route("a", 2));
            let mut owner_change = pin!(wait_for_owner_change(
                create_route("a", 1),
                |stale| async move { drop(routes.subscribe().wait_for(|route| *route != stale).await) },
                || routes.borrow().clone(),
                |_| false,
            ));
            timeout(10 * REPLY_GRACE_PERIOD, &mut owner_change).await.unwrap_err();
            routes.send_replace(next_route);
            timeout(2 * REPLY_GRACE_PERIOD, owner_change).await.unwrap();
        }
    }
}
