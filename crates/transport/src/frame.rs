//! The framing of messages on a peer connection: payload length (4 bytes), kind (1), service (1),
//! request id (8), then the payload. Integers are big-endian.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio_util::codec::Decoder;

use crate::{MAX_MESSAGE_BYTES, Service};

pub(crate) const HEADER_BYTES: usize = 14;

/// Indexed by a service's discriminant, which is its code on the wire.
pub(crate) const SERVICES: [Service; 10] = [
    Service::Relay,
    Service::LogWriter,
    Service::Recovery,
    Service::Probe,
    Service::Cluster,
    Service::Forwarding,
    Service::Administration,
    Service::Streams,
    Service::Replicas,
    Service::Scan,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    Message { service: Service },
    Request { service: Service, request_id: u64 },
    Reply { request_id: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub kind: FrameKind,
    pub payload: Bytes,
}

impl Frame {
    pub fn write_header(&self, output: &mut BytesMut) {
        let (kind, service, request_id) = match self.kind {
            FrameKind::Message { service } => (0, service as u8, 0),
            FrameKind::Request { service, request_id } => (1, service as u8, request_id),
            FrameKind::Reply { request_id } => (2, 0, request_id),
        };
        output.put_u32(self.payload.len() as u32);
        output.put_u8(kind);
        output.put_u8(service);
        output.put_u64(request_id);
    }
}

pub(crate) struct FrameDecoder;

impl Decoder for FrameDecoder {
    type Item = Frame;
    type Error = io::Error;

    fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<Frame>> {
        let Some(mut header) = input.get(..HEADER_BYTES) else { return Ok(None) };
        let payload_bytes = header.get_u32() as usize;
        let (kind_code, service_code, request_id) = (header.get_u8(), header.get_u8(), header.get_u64());
        let kind =
            match (kind_code, SERVICES.get(usize::from(service_code)), payload_bytes <= MAX_MESSAGE_BYTES) {
                (0, Some(&service), true) => FrameKind::Message { service },
                (1, Some(&service), true) => FrameKind::Request { service, request_id },
                (2, _, true) => FrameKind::Reply { request_id },
                _ => {
                    let message = format!(
                        "invalid frame: kind {kind_code}, service {service_code}, {payload_bytes} bytes"
                    );
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
            };
        if input.len() < HEADER_BYTES + payload_bytes {
            input.reserve(HEADER_BYTES + payload_bytes - input.len());
            return Ok(None);
        }
        input.advance(HEADER_BYTES);
        Ok(Some(Frame { kind, payload: input.split_to(payload_bytes).freeze() }))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn decodes_each_service_from_single_bytes() {
        for service in SERVICES {
            let expected =
                Frame { kind: FrameKind::Request { service, request_id: 7 }, payload: "seat".into() };
            let mut encoded = BytesMut::new();
            expected.write_header(&mut encoded);
            encoded.extend_from_slice(&expected.payload);
            let mut input = BytesMut::new();
            let mut frames = Vec::new();
            for byte in encoded {
                input.put_u8(byte);
                frames.extend(FrameDecoder.decode(&mut input).unwrap());
            }
            assert_eq!(frames, [expected]);
        }
    }

    proptest! {
        #[test]
        fn arbitrary_input_allocates_a_bounded_buffer(
            bytes in prop::collection::vec(prop_oneof![4 => 0..3u8, 1 => any::<u8>()], 0..200),
        ) {
            let mut input = BytesMut::from(&bytes[..]);
            while let Ok(Some(frame)) = FrameDecoder.decode(&mut input) {
                prop_assert!(frame.payload.len() + HEADER_BYTES <= bytes.len());
            }
            prop_assert!(input.capacity() <= 2 * MAX_MESSAGE_BYTES);
        }
    }
}
