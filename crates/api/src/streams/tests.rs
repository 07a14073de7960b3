//! Streams between two nodes in virtual time, on a network that loses, repeats and reorders messages.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use pindb_executor::{SeededEnvironment, TaskScope};
use pindb_flow_control::MemoryBudget;
use pindb_protocol::BootId;
use pindb_transport::{AcceptedPeers, MemoryNetwork, NodeContext, PeerAddress};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::exports::{LEASE_DURATION, MAX_BATCH_BYTES};
use super::*;

const NODE_IDS: [&str; 2] = ["source", "reader"];

fn start_nodes(network: &Arc<MemoryNetwork>, memory: &Arc<MemoryBudget>) -> [Streams; 2] {
    let format_address = |node_id: &str| PeerAddress { site: "site".into(), address: node_id.to_owned() };
    NODE_IDS.map(|node_id| {
        let instance =
            NodeInstance { node_id: node_id.into(), boot_id: BootId(u64::from(node_id.as_bytes()[0])) };
        let tasks = TaskScope::new_single_threaded();
        let peers = AcceptedPeers::new(instance.boot_id, tasks.clone(), |_| async {
            Ok(pindb_protocol::ProtocolVersion::CURRENT)
        });
        peers.raise_cluster_version(ProtocolVersion::CURRENT);
        let network = network.connect(instance.clone(), format_address(node_id), peers, &tasks);
        NODE_IDS.iter().for_each(|peer| network.set_address(&(*peer).into(), format_address(peer)));
        let environment = Arc::new(SeededEnvironment::new(1));
        let context = NodeContext { instance, site: "site".into(), network, environment, tasks };
        let exports = Exports::new(context.clone(), memory.clone());
        let receiver = exports.clone();
        let handler = move |_: &NodeInstance, payload: Bytes, responder: Option<Responder>| {
            receiver.handle_message(decode_versioned(MESSAGE_VERSION, &payload).unwrap(), responder);
        };
        context.network.register_handler(Service::Streams, Arc::new(handler));
        Streams { node: Weak::new(), exports }
    })
}

/// Returns the bytes before the end or the first error, and whether the stream was complete.
async fn read_stream(mut stream: BodyStream) -> (Vec<u8>, bool) {
    let mut bytes = Vec::new();
    while let Some(chunk) = stream.next().await {
        let Ok(chunk) = chunk else { return (bytes, false) };
        bytes.extend_from_slice(&chunk);
    }
    (bytes, true)
}

#[tokio::test(start_paused = true)]
async fn each_reader_gets_the_whole_body_or_a_prefix_and_an_error() {
    let (mut complete_count, mut failed_count) = (0, 0);
    for seed in 0..300 {
        let (mut random, network) = (StdRng::seed_from_u64(seed), MemoryNetwork::new());
        let memory = MemoryBudget::new(random.random_range(0..=1) << 30);
        let nodes = start_nodes(&network, &memory);
        let create_chunk = |index: u8| {
            let byte_count = [0, 1, 100, MAX_CHUNK_BYTES + 1][random.random_range(0..4)];
            (Bytes::from(vec![index; byte_count]), [0, 0, 5, 25_000][random.random_range(0..4)])
        };
        let chunks: Vec<_> = (0..8).map(create_chunk).collect();
        let body = chunks.iter().map(|(chunk, _)| &chunk[..]).collect::<Vec<_>>().concat();
        let source = futures::stream::iter(chunks).then(|(chunk, delay_ms)| async move {
            sleep(Duration::from_millis(delay_ms)).await;
            Ok(chunk)
        });
        let (is_lossy, reader_index) = (random.random_bool(0.5), random.random_range(0..2));
        let second_reader_delay = Duration::from_millis(random.random_range(1_000..60_000));
        network.set_delivery_policy(move |_| {
            let copy_count =
                if is_lossy && random.random_bool(0.1) { 2 * random.random_range(0..2) } else { 1 };
            (0..copy_count).map(|_| Duration::from_millis(random.random_range(0..50))).collect()
        });
        let handle = nodes[0].export_body(source.boxed());
        // A call that starts again after a reset carries the same handle.
        let read_again = async {
            sleep(second_reader_delay).await;
            read_stream(nodes[1].import_body(&handle)).await
        };
        let (first, second) = tokio::join!(read_stream(nodes[reader_index].import_body(&handle)), read_again);
        assert!(first.1 || is_lossy, "seed {seed}");
        *(if first.1 { &mut complete_count } else { &mut failed_count }) += 1;
        for (bytes, is_complete) in [first, second] {
            assert!(body.starts_with(&bytes) && (!is_complete || bytes.len() == body.len()), "seed {seed}");
        }
        sleep(2 * LEASE_DURATION).await;
        assert_eq!(memory.get_used_bytes(), 0, "seed {seed}");
    }
    assert!(complete_count > 100 && failed_count > 20, "{complete_count} complete, {failed_count} failed");
}

#[tokio::test(start_paused = true)]
async fn source_waits_for_its_reader_and_is_dropped_without_one() {
    for is_cancelled in [true, false] {
        let nodes = start_nodes(&MemoryNetwork::new(), &MemoryBudget::new(1 << 30));
        let produced_bytes = Arc::new(AtomicUsize::new(0));
        let counter = produced_bytes.clone();
        let source = futures::stream::repeat_with(move || {
            counter.fetch_add(1024, Relaxed);
            Ok(Bytes::from(vec![0; 1024]))
        });
        let mut stream = nodes[1].import_body(&nodes[0].export_body(source.boxed()));
        stream.next().await.unwrap().unwrap();
        sleep(LEASE_DURATION / 2).await;
        assert!(produced_bytes.load(Relaxed) <= 2 * MAX_BATCH_BYTES);
        assert_eq!(Arc::strong_count(&produced_bytes), 2);
        let stream = (!is_cancelled).then_some(stream);
        sleep(if is_cancelled { Duration::from_secs(1) } else { LEASE_DURATION }).await;
        assert_eq!(Arc::strong_count(&produced_bytes), 1);
        if let Some(stream) = stream {
            assert!(!read_stream(stream).await.1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_needs_longer_than_the_lease_for_a_batch_gets_every_chunk() {
    for (renewal, chunk_delay) in
        [(Renewal::WhileRead, Duration::from_secs(119)), (Renewal::UntilDropped, 3 * LEASE_DURATION)]
    {
        for reader_index in 0..2 {
            let memory = MemoryBudget::new(1 << 30);
            let nodes = start_nodes(&MemoryNetwork::new(), &memory);
            let source = futures::stream::repeat(Ok(Bytes::from(vec![0; MAX_BATCH_BYTES / 4]))).take(10);
            let stream_id = nodes[0].exports.export_stream(source.boxed());
            let stream =
                import_stream(nodes[reader_index].exports.clone(), NODE_IDS[0].into(), stream_id, renewal);
            let stream = stream.then(move |chunk| sleep(chunk_delay).map(|()| chunk)).boxed();
            let (bytes, is_complete) = read_stream(stream).await;
            assert_eq!((bytes.len(), is_complete), (10 * MAX_BATCH_BYTES / 4, true));
            assert_eq!(memory.get_used_bytes(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn paused_readers_hold_large_batches_only_within_their_budget() {
    const BUDGET_BYTES: usize = 32 << 20;
    let (network, memory) = (MemoryNetwork::new(), MemoryBudget::new(BUDGET_BYTES));
    let [source, reader] = start_nodes(&network, &MemoryBudget::new(1 << 30));
    let reader = Streams { exports: Exports::new(reader.exports.context.clone(), memory.clone()), ..reader };
    let (mut streams, mut held_bytes) = (Vec::new(), 0);
    for _ in 0..100 {
        let body = futures::stream::repeat(Ok(Bytes::from(vec![0; MAX_CHUNK_BYTES])));
        let mut stream = reader.import_body(&source.export_body(body.boxed()));
        for _ in 0..2 {
            stream.next().await.unwrap().unwrap();
        }
        streams.push(stream);
    }
    let charged_bytes = memory.get_used_bytes();
    // A chunk that is ready without a round trip was in the reader's memory.
    for stream in &mut streams {
        while let Some(chunk) = stream.next().now_or_never() {
            held_bytes += chunk.unwrap().unwrap().len();
        }
    }
    assert!(
        held_bytes > MAX_BATCH_BYTES && held_bytes < charged_bytes,
        "{held_bytes} of {charged_bytes} bytes"
    );
    assert!(charged_bytes < BUDGET_BYTES / 2, "{charged_bytes} bytes");
}
