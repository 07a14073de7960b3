//! HTTP/2 (RFC 9113) for the node's server and the Rust client, without push and priorities.
//!
//! A [`Session`] turns frames into events, and messages into frames. It has no locks, wakers or clock. A
//! [`BufferedSocket`] moves its bytes. journal/http2.md compares this with the `h2` crate.

mod frame;
mod head;
mod header_decoder;
mod header_encoder;
mod huffman;
mod session;
mod socket;

pub use frame::{ConnectionError, Reason};
pub use head::Head;
pub use header_encoder::{HeaderBlock, Indexing};
pub use session::{Event, Session, SessionConfig};
pub use socket::BufferedSocket;
