use futures::StreamExt;
use tokio::io::DuplexStream;
use tokio::time::{Instant, timeout};

use super::*;
use crate::http_server::MeteredStream;

const MASK: [u8; 4] = [1, 2, 3, 4];
const MIB: usize = 1 << 20;

fn encode_frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    let header = FrameHeader { mask: Some(MASK), ..FrameHeader::default() };
    let mut frame = encode_frame_header(&header, payload.len() as u64);
    frame[0] = first_byte;
    frame.extend(payload.iter().zip(MASK.iter().cycle()).map(|(byte, mask_byte)| byte ^ mask_byte));
    frame
}

/// The client sends `input` and stays connected.
fn open_reader(
    input: Vec<u8>,
    memory: &Arc<MemoryBudget>,
) -> (MessageReader<MeteredStream<DuplexStream>>, mpsc::Receiver<Bytes>) {
    let (server, mut client) = tokio::io::duplex(64 << 10);
    tokio::spawn(async move {
        _ = client.write_all(&input).await;
        std::future::pending::<()>().await;
    });
    let ((sender, pings), stream) = (mpsc::channel(4), MeteredStream::for_web_socket(server, memory.clone()));
    let connection = stream.connection.clone();
    (MessageReader::new(stream, connection, memory.clone(), false, sender), pings)
}

#[tokio::test]
async fn fragments_are_joined_around_control_frames() {
    let frames =
        [(0x01, &b"Jos\xc3"[..]), (0x89, b"ping"), (0x00, b""), (0x80, b"\xa9"), (0x88, b"\x0f\xa0end")];
    let input = frames.iter().flat_map(|(first_byte, payload)| encode_frame(*first_byte, payload)).collect();
    let (reader, mut pings) = open_reader(input, &MemoryBudget::new(0));
    let events: Vec<_> = reader.into_events().collect().await;
    let [ClientEvent::Message(message, _), ClientEvent::Close(closure)] = &events[..] else {
        panic!("expected a message and a close frame");
    };
    assert_eq!(*message, WebSocketMessage::Text("José".into()));
    assert_eq!((closure.code, &*closure.reason), (4000, "end"));
    assert_eq!(pings.recv().await.unwrap(), "ping");
}

#[tokio::test]
async fn invalid_and_oversized_frames_fail_with_their_codes() {
    for (input, expected_code) in [
        (b"\x81\x01x".to_vec(), close_code::ABNORMAL),
        (encode_frame(0xc1, b"x"), close_code::ABNORMAL),
        (encode_frame(0x83, b"x"), close_code::ABNORMAL),
        (encode_frame(0x80, b"x"), close_code::ABNORMAL),
        ([encode_frame(0x01, b"x"), encode_frame(0x81, b"x")].concat(), close_code::ABNORMAL),
        (encode_frame(0x09, b"x"), close_code::ABNORMAL),
        (encode_frame(0x89, &[0; 126]), close_code::ABNORMAL),
        (encode_frame(0x88, b"x"), close_code::ABNORMAL),
        (encode_frame(0x81, b"\xff"), close_code::INVALID),
        ([&b"\x82"[..], &[0xff; 13]].concat(), close_code::SIZE),
        (encode_frame(0x82, &vec![0; MIB]), close_code::AGAIN),
        (
            encode_frame(0x02, b"").into_iter().chain(encode_frame(0, &[0; 1024]).repeat(1024)).collect(),
            close_code::AGAIN,
        ),
    ] {
        let memory = MemoryBudget::new(MIB);
        let closure = open_reader(input, &memory).0.read_event().await.err().unwrap();
        assert_eq!((closure.code, memory.get_used_bytes()), (expected_code, 0), "{}", closure.reason);
    }
}

#[tokio::test(start_paused = true)]
async fn unfinished_message_is_charged_until_it_stalls() {
    let (memory, start_time) = (MemoryBudget::new(16 * MIB), Instant::now());
    let mut input = encode_frame(0x82, &vec![0; MIB]);
    input.pop();
    let (mut reader, _pings) = open_reader(input, &memory);
    let mut event = pin!(reader.read_event());
    assert!(timeout(STALL_TIMEOUT / 2, &mut event).await.is_err());
    assert_eq!(memory.get_used_bytes(), MIB);
    assert_eq!(event.await.err().unwrap().code, close_code::AGAIN);
    assert!(start_time.elapsed() < STALL_TIMEOUT * 5 / 4);
    assert_eq!(memory.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn unanswered_pings_stop_the_reader() {
    let (mut reader, pings) =
        open_reader(encode_frame(0x89, &[0; 125]).repeat(10_000), &MemoryBudget::new(MIB));
    assert!(timeout(STALL_TIMEOUT, reader.read_event()).await.is_err());
    assert_eq!(pings.len(), pings.max_capacity());
    assert!(reader.connection.count_transferred_bytes() <= 2 * READ_BUFFER_BYTES);
}

#[tokio::test(start_paused = true)]
async fn send_timeout_applies_only_to_a_client_that_makes_no_progress() {
    const CHUNK_BYTES: usize = 32 << 10;
    for (read_interval, is_sent) in [(STALL_TIMEOUT / 10, true), (STALL_TIMEOUT * 3, false)] {
        let (server, mut client) = tokio::io::duplex(CHUNK_BYTES);
        tokio::spawn(async move {
            while client.read_exact(&mut [0; CHUNK_BYTES]).await.is_ok() {
                tokio::time::sleep(read_interval).await;
            }
        });
        let stream = MeteredStream::for_web_socket(server, MemoryBudget::new(256 * MIB));
        let (connection, mut writer) = (stream.connection.clone(), FrameWriter::new(stream));
        writer.queue_frame(create_message_frame(WebSocketMessage::Binary(vec![0; 50 * CHUNK_BYTES].into())));
        connection.run_until_stalled(STALL_TIMEOUT, async { writer.flush_frames().await.unwrap() }).await;
        assert_eq!(writer.frames.is_empty(), is_sent);
    }
}

#[tokio::test]
async fn writer_keeps_no_payload_after_sending_it() {
    let (payload, mut writer) = (Bytes::from(vec![7; MIB]), FrameWriter::new(Vec::new()));
    writer.queue_frame(create_message_frame(WebSocketMessage::Binary(payload.clone())));
    assert!(!payload.is_unique(), "the queued frame must share the payload, which is charged");
    writer.flush_frames().await.unwrap();
    assert!(payload.is_unique() && writer.stream.ends_with(&payload));
}

#[tokio::test(start_paused = true)]
async fn read_ahead_is_charged_and_bounded_and_keeps_the_order() {
    for (budget_bytes, message_bytes, max_read_bytes) in
        [(256 * MIB, 1000, MIB), (256 * MIB, 100_000, 2 * MIB), (MIB, 1000, MIB / 4), (MIB, 100_000, MIB / 4)]
    {
        let (memory, message_count) = (MemoryBudget::new(budget_bytes), 4 * MIB / message_bytes);
        let create_payload = |index: usize| vec![index as u8; message_bytes];
        let input = (0..message_count).flat_map(|index| encode_frame(0x82, &create_payload(index))).collect();
        let (reader, _pings) = open_reader(input, &memory);
        let (connection, mut events) = (reader.connection.clone(), reader.into_queue());
        events.read_ahead_during(tokio::time::sleep(3 * STALL_TIMEOUT)).await;
        let read_bytes = connection.count_transferred_bytes();
        assert!((message_bytes..=max_read_bytes).contains(&read_bytes), "{read_bytes}");
        assert!(memory.get_used_bytes() + MAX_UNCHARGED_BYTES >= read_bytes);
        for index in 0..message_count {
            let Some(ClientEvent::Message(message, _)) = events.receive_event().await else {
                panic!("expected message {index}");
            };
            assert!(message == WebSocketMessage::Binary(create_payload(index).into()));
            events.read_ahead_during(tokio::time::sleep(Duration::from_secs(1))).await;
        }
        assert_eq!(memory.get_used_bytes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_are_read_ahead_within_a_quarter_of_the_budget() {
    let (memory, frame) = (&MemoryBudget::new(8 * MIB), &encode_frame(0x82, &vec![0; MIB]));
    let sockets = futures::future::join_all((0..4).map(async |_| {
        let (server, mut client) = tokio::io::duplex(2 * MIB);
        let stream = MeteredStream::for_web_socket(server, memory.clone());
        let connection = stream.connection.clone();
        let mut events =
            MessageReader::new(stream, connection, memory.clone(), false, mpsc::channel(1).0).into_queue();
        let upload = async {
            for chunk in frame.chunks(100_000) {
                client.write_all(chunk).await.unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        events.read_ahead_during(upload).await;
        (events, client)
    }))
    .await;
    assert_eq!(memory.get_used_bytes(), 2 * MIB);
    for (mut events, _client) in sockets {
        assert!(matches!(events.receive_event().await, Some(ClientEvent::Message(..))));
    }
    assert_eq!(memory.get_used_bytes(), 0);
}

#[tokio::test]
async fn a_public_message_leaves_space_for_large_calls() {
    for (is_public, expected_code) in [(false, None), (true, Some(close_code::AGAIN))] {
        let mut reader = open_reader(encode_frame(0x82, &vec![0; 11 * MIB]), &MemoryBudget::new(16 * MIB)).0;
        reader.is_public = is_public;
        assert_eq!(reader.read_event().await.err().map(|closure| closure.code), expected_code);
    }
}
