//! Dispatches the requests of other nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use pindb_archive::CatchUpMode;
use pindb_protocol::{NodeInstance, decode_versioned, encode_versioned};
use pindb_transport::{Responder, Service};

use crate::Cluster;
use crate::fact::Fact;
use crate::failover::add_suspicion;
use crate::membership::Membership;
use crate::membership::acceptance::{vouch_for_directory, vouch_for_facts};
use crate::messages::{self, MESSAGE_VERSION, NotAccepting, NotCoordinator, Request, RequestBody};
use crate::ownership::claim::start_claims;
use crate::ownership::early_claim::start_early_claims;
use crate::ownership::warm_up::{prepare_move, prepare_standby, start_tail_warm_up, start_warm_up};
use crate::placement::capacity::{Urgency, get_spare_cores, handle_reservation};
use crate::placement::rebalance::donate_partitions;
use crate::standby::follower::apply_update;

pub(crate) fn register_service(cluster: &Arc<Cluster>) {
    let weak_cluster = Arc::downgrade(cluster);
    let handler = move |sender: &NodeInstance, payload: bytes::Bytes, responder: Option<Responder>| {
        let Some(cluster) = weak_cluster.upgrade() else { return };
        match decode_versioned(MESSAGE_VERSION, &payload) {
            Ok(_) if cluster.membership.context.tasks.is_cancelled() => {}
            Ok(request) => handle_request(cluster, sender.clone(), request, responder),
            Err(error) => tracing::warn!(sender = %sender.node_id, %error, "cannot decode a cluster request"),
        }
    };
    cluster.membership.context.network.register_handler(Service::Cluster, Arc::new(handler));
}

fn send_reply<R: RequestBody>(responder: Option<Responder>, reply: R::Reply) {
    if let Some(responder) = responder {
        responder(encode_versioned(MESSAGE_VERSION, &reply));
    }
}

fn serve_poll<R: RequestBody<Reply = Result<T, NotCoordinator>>, T: 'static>(
    membership: &Arc<Membership>,
    sender: NodeInstance,
    poll: messages::Poll,
    responder: Option<Responder>,
    complete_reply: fn(&Membership, messages::PollReply) -> T,
) {
    let (tasks, membership) = (&membership.context.tasks, membership.clone());
    match membership.get_coordinator() {
        Ok(coordinator) => drop(tasks.spawn(async move {
            let reply = coordinator.handle_poll(&membership, &sender, poll).await;
            send_reply::<R>(responder, Ok(complete_reply(&membership, reply)));
        })),
        Err(error) => send_reply::<R>(responder, Err(error)),
    }
}

fn serve_synchronize<R: RequestBody<Reply = Result<T, NotCoordinator>>, T: 'static>(
    membership: &Arc<Membership>,
    request: messages::Synchronize,
    responder: Option<Responder>,
    complete_reply: fn(&Membership, messages::SynchronizeReply) -> T,
) {
    let (tasks, membership) = (membership.context.tasks.clone(), membership.clone());
    let work = move || {
        let coordinator = membership.get_coordinator();
        let reply = coordinator.map(|coordinator| coordinator.handle_synchronize(&membership, &request));
        send_reply::<R>(responder, reply.map(|reply| complete_reply(&membership, reply)));
    };
    tasks.clone().spawn(async move { tasks.run_blocking(work).await });
}

fn handle_request(
    cluster: Arc<Cluster>,
    sender: NodeInstance,
    request: Request,
    responder: Option<Responder>,
) {
    let membership = cluster.membership.clone();
    let tasks = &membership.context.tasks;
    match request {
        Request::Ping(_) => send_reply::<messages::Ping>(responder, membership.get_own_record()),
        Request::ForwardPing(request) => drop(tasks.spawn(async move {
            let (context, config) = (&cluster.membership.context, &cluster.membership.config);
            let timeout = config.get_heartbeat_interval();
            let reply = messages::send_request(context, &request.node_id, messages::Ping, timeout).await;
            send_reply::<messages::ForwardPing>(responder, reply.ok().flatten());
        })),
        Request::Poll(poll) => {
            serve_poll::<messages::Poll, _>(&membership, sender, poll, responder, |_, reply| reply)
        }
        Request::PollWithVouchers(request) => {
            serve_poll::<messages::PollWithVouchers, _>(
                &membership,
                sender,
                request.0,
                responder,
                |membership, reply| {
                    let vouchers = vouch_for_facts(membership, &reply.facts);
                    (reply, vouchers)
                },
            );
        }
        Request::Synchronize(request) => {
            serve_synchronize::<messages::Synchronize, _>(&membership, request, responder, |_, reply| reply);
        }
        Request::SynchronizeWithVouchers(request) => {
            serve_synchronize::<messages::SynchronizeWithVouchers, _>(
                &membership,
                request.0,
                responder,
                |membership, reply| (reply, vouch_for_directory(membership)),
            );
        }
        Request::GetVouchers(request) => {
            let vouchers =
                membership.context.network.accepted_peers().create_vouchers(request.boot_ids.into_iter());
            send_reply::<messages::GetVouchers>(responder, vouchers);
        }
        Request::Publish(request) => {
            let reply = membership.get_coordinator().map(|_| membership.publish_facts(request.facts));
            send_reply::<messages::Publish>(responder, reply);
        }
        Request::Notify(request) => {
            membership.apply_facts(request.facts);
            send_reply::<messages::Notify>(responder, ());
        }
        Request::Locate(request) => {
            let facts = membership.read_directory().describe_route(request.group, request.hash);
            send_reply::<messages::Locate>(responder, facts);
        }
        Request::WarmUp(request) => {
            let owned = cluster
                .get_receiving_log()
                .filter(|owned| !owned.should_decline_warm_up.load(Ordering::Relaxed));
            let reply = owned.map(|owned| start_warm_up(&cluster, &owned, request.partitions));
            send_reply::<messages::WarmUp>(responder, reply.ok_or(NotAccepting));
        }
        Request::WarmUpTail(request) => {
            start_tail_warm_up(&cluster, request);
            send_reply::<messages::WarmUpTail>(responder, ());
        }
        Request::ReserveClaims(request) => {
            if let Some(owned) = cluster.get_accepting_log() {
                start_early_claims(&cluster, &owned, request);
            }
            send_reply::<messages::ReserveClaims>(responder, ());
        }
        Request::Claim(claim) => {
            if let Some(log) = claim.previous_log.as_ref().filter(|log| log.is_closed()) {
                // The failed host may have been this node's coordinator, through which it would learn this.
                membership.apply_facts(vec![Fact::LogClosed {
                    node_id: log.writer.node_id.clone(),
                    log_id: log.log_id,
                }]);
                cluster.reservations.lock().suspend_grants(membership.get_time());
            }
            let reply = cluster.get_accepting_log().map(|owned| {
                if let Some(log) = &claim.previous_log {
                    let owners =
                        claim.partitions.iter().map(|&partition| (partition, log.writer.node_id.clone()));
                    owned.previous_owners.lock().extend(owners);
                }
                start_claims(&cluster, &owned, claim, Some(sender.node_id))
            });
            send_reply::<messages::Claim>(responder, reply.ok_or(NotAccepting));
        }
        Request::ConfirmUnserved(_) => send_reply::<messages::ConfirmUnserved>(responder, false),
        Request::EndSplitReads(_) => {
            send_reply::<messages::EndSplitReads>(responder, membership.context.instance.boot_id);
        }
        Request::PrepareMove(request) => drop(tasks.spawn(async move {
            if cluster.get_accepting_log().is_some() {
                prepare_move(&cluster, &request.partitions).await;
            }
            send_reply::<messages::PrepareMove>(
                responder,
                cluster.get_accepting_log().map(drop).ok_or(NotAccepting),
            );
        })),
        Request::UpdateStandby(update) => {
            send_reply::<messages::UpdateStandby>(
                responder,
                apply_update(&cluster, update, CatchUpMode::Background),
            );
        }
        Request::PrepareStandby(request) => drop(tasks.spawn(async move {
            send_reply::<messages::PrepareStandby>(responder, prepare_standby(&cluster, request).await);
        })),
        Request::Donate(request) => drop(tasks.spawn(async move {
            donate_partitions(&cluster, request).await;
            send_reply::<messages::Donate>(responder, ());
        })),
        Request::SetDrained(request) => {
            cluster.update_drain_reasons(|reasons| reasons.is_drained_by_operator = Some(request.is_drained));
            send_reply::<messages::SetDrained>(responder, membership.get_own_record());
        }
        Request::Suspect(request) => {
            add_suspicion(&cluster, request, sender.node_id);
            send_reply::<messages::Suspect>(responder, ());
        }
        Request::ReportSizes(report) => {
            cluster.reported_sizes.insert_report(report, membership.get_time());
            send_reply::<messages::ReportSizes>(responder, ());
        }
        Request::GetSpareCores(_) => {
            send_reply::<messages::GetSpareCores>(responder, get_spare_cores(&cluster))
        }
        Request::ReserveCapacity(request) => {
            let reply = handle_reservation(&cluster, &request, Urgency::Normal);
            send_reply::<messages::ReserveCapacity>(responder, reply);
        }
        Request::ReserveUrgentCapacity(request) => {
            let reply = handle_reservation(&cluster, &request.0, Urgency::Urgent);
            send_reply::<messages::ReserveUrgentCapacity>(responder, reply);
        }
        Request::GetTime(_) => {
            send_reply::<messages::GetTime>(responder, cluster.clock.get_local_wall_time_us())
        }
        Request::GetStandbyStatus(_) => {
            send_reply::<messages::GetStandbyStatus>(responder, cluster.get_standby_status())
        }
        Request::GetHostReport(_) => {
            let report = cluster.slow_node_detector.lock().get_report(membership.get_time());
            send_reply::<messages::GetHostReport>(responder, report);
        }
        Request::GetLoad(_) => send_reply::<messages::GetLoad>(responder, cluster.get_load()),
    }
}
