use http::Request;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{ConnectionError, Indexing};

const CONFIG: SessionConfig = SessionConfig {
    is_server: true,
    max_streams: 8,
    max_header_bytes: 32 << 10,
    kept_headers: None,
    stream_window_bytes: 64 << 10,
    connection_window_bytes: 256 << 10,
};
const PSEUDO_HEADERS: [(&str, &str); 3] = [(":method", "POST"), (":scheme", "http"), (":path", "/a")];

struct Pair {
    client: Session<()>,
    server: Session<()>,
}

fn receive_bytes(session: &mut Session<()>, mut input: &[u8]) -> Result<Vec<Event<()>>, ConnectionError> {
    let events = std::iter::from_fn(|| session.handle_input(&mut input).transpose());
    events.filter(|event| !matches!(event, Ok(Event::None | Event::Settings))).collect()
}

impl Pair {
    fn connect() -> Self {
        let mut pair = Self {
            client: Session::new(SessionConfig { is_server: false, ..CONFIG }),
            server: Session::new(CONFIG),
        };
        pair.exchange_frames();
        pair
    }

    /// Returns the server's events and the client's.
    fn exchange_frames(&mut self) -> (Vec<Event<()>>, Vec<Event<()>>) {
        let mut events = (Vec::new(), Vec::new());
        while self.client.has_output() || self.server.has_output() {
            events.0.extend(receive_bytes(&mut self.server, &self.client.take_output(drop)).unwrap());
            events.1.extend(receive_bytes(&mut self.client, &self.server.take_output(drop)).unwrap());
        }
        events
    }

    fn send_request(&mut self, headers: &[(&str, &str)], body_bytes: usize) -> u32 {
        let stream_id = self.client.open_stream(()).unwrap();
        self.client.send_headers(stream_id, body_bytes == 0, |block| {
            for (name, value) in PSEUDO_HEADERS.iter().chain(headers) {
                block.add_field(name, value.as_bytes(), Indexing::NameAndValue);
            }
        });
        if body_bytes > 0 {
            self.client.send_data(stream_id, &vec![7; body_bytes].into(), true);
        }
        stream_id
    }

    fn transfer_request(&mut self, headers: &[(&str, &str)]) -> Option<Request<()>> {
        let stream_id = self.send_request(headers, 0);
        let Some(Event::Head { head, .. }) = self.exchange_frames().0.pop() else {
            panic!("no request has arrived")
        };
        self.client.close_stream(stream_id, Reason::CANCEL);
        (!head.is_too_large).then(|| head.into_request(()).unwrap())
    }

    fn count_received_bytes(&mut self) -> usize {
        let count_bytes =
            |event: &Event<()>| if let Event::Data { bytes, .. } = event { bytes.len() } else { 0 };
        self.exchange_frames().0.iter().map(count_bytes).sum()
    }
}

#[test]
fn headers_survive_full_tables_continuations_and_oversized_lists() {
    let (mut pair, mut random) = (Pair::connect(), StdRng::seed_from_u64(1));
    for index in 0..2000 {
        if index % 100 == 99 {
            pair.client.encoder.set_max_table_bytes([0, 200, 1 << 16][random.random_range(0..3)]);
        }
        let name = format!("x-{}", random.random_range(0..20));
        let value = "v".repeat((1 << random.random_range(0..16)) + random.random_range(0..3));
        let request = pair.transfer_request(&[(&name, &value), ("x-last", "1")]);
        assert_eq!(request.is_none(), value.len() >= CONFIG.max_header_bytes);
        if let Some(request) = request {
            assert_eq!((request.uri().path(), request.headers().len()), ("/a", 2));
            assert!(request.headers()[&name] == value && request.headers()["x-last"] == "1");
        }
    }
}

#[test]
fn a_malformed_or_excess_request_fails_only_its_stream() {
    let mut pair = Pair::connect();
    let malformed_headers = [
        ("Upper", "a"),
        ("a", "\n"),
        (":path", "/b"),
        (":other", "a"),
        ("connection", "close"),
        ("te", "gzip"),
    ];
    for header in
        malformed_headers.into_iter().chain(["4", "6", "+5", "x"].map(|value| ("content-length", value)))
    {
        pair.send_request(&[header], 5);
        let events = pair.exchange_frames().1;
        assert!(matches!(events[..], [Event::Reset { reason: Reason::PROTOCOL_ERROR, .. }]), "{header:?}");
    }
    assert_eq!((pair.server.count_streams(), pair.server.count_unconsumed_bytes()), (0, 0));
    (0..=CONFIG.max_streams).for_each(|_| _ = pair.send_request(&[("content-length", "5")], 5));
    assert!(matches!(pair.exchange_frames().1[..], [Event::Reset { reason: Reason::REFUSED_STREAM, .. }]));
}

#[test]
fn a_body_that_is_not_read_blocks_only_its_stream() {
    let mut pair = Pair::connect();
    let stream_id = pair.send_request(&[], 1 << 20);
    assert_eq!(pair.count_received_bytes(), 64 << 10);
    pair.send_request(&[], 20_000);
    assert_eq!(pair.count_received_bytes(), 20_000);
    for _ in 1..16 {
        assert_eq!(pair.client.count_queued_bytes(), 1 << 20);
        pair.server.release_data(stream_id, 64 << 10);
        assert_eq!(pair.count_received_bytes(), 64 << 10);
    }
    assert!(pair.client.count_queued_bytes() == 0 && pair.client.get_state_if_sent(stream_id).is_some());
}

#[test]
fn no_stream_after_the_last_one_of_a_goaway_is_processed() {
    let mut pair = Pair::connect();
    pair.server.announce_shutdown();
    pair.transfer_request(&[]).unwrap();
    pair.exchange_frames();
    pair.server.send_goaway(Reason::NO_ERROR, "");
    pair.send_request(&[], 5);
    let (server_events, client_events) = pair.exchange_frames();
    assert!(
        server_events.is_empty() && matches!(client_events[..], [Event::GoAway { last_stream_id: 1, .. }])
    );
}

#[test]
fn damaged_input_causes_no_panic() {
    let mut pair = Pair::connect();
    for _ in 0..3 {
        let stream_id = pair.send_request(&[("content-length", "3")], 3);
        pair.client.send_ping(1);
        write_frame(&mut pair.client.output, kind::WINDOW_UPDATE, 0, stream_id, &[0, 0, 0, 1]);
        write_frame(&mut pair.client.output, kind::SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 9]);
    }
    let (valid_input, mut random) = (pair.client.take_output(drop), StdRng::seed_from_u64(1));
    let mut error_count = 0;
    for _ in 0..50_000 {
        let (mut server, mut input) = (Pair::connect().server, valid_input.clone());
        for _ in 0..3 {
            input[random.random_range(0..valid_input.len())] =
                random.random::<u8>() >> random.random_range(0..8);
        }
        error_count += usize::from(receive_bytes(&mut server, &input).is_err());
        for stream_id in server.list_stream_ids() {
            server.send_data(stream_id, &Bytes::from_static(&[0; 20]), true);
            server.take_output(drop);
            server.close_stream(stream_id, Reason::CANCEL);
        }
        assert_eq!((server.count_queued_bytes(), server.send_queue.len()), (0, 0));
    }
    assert!((10_000..50_000).contains(&error_count), "{error_count}");
}
