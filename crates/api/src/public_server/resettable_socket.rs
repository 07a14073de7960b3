//! A socket whose peer can tell a complete response from a failed one, even without framing.
//!
//! In HTTP/1.0, which reverse proxies use, the connection's close is the end of a streamed body. So any other close must
//! be a reset, also the one that the kernel makes for a killed process.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(super) struct ResettableSocket {
    socket: TcpStream,
    /// Once this is set, the next write makes each close without a shutdown a reset.
    has_unframed_response: Arc<AtomicBool>,
    is_armed: bool,
}

impl ResettableSocket {
    pub fn new(socket: TcpStream, has_unframed_response: Arc<AtomicBool>) -> Self {
        Self { socket, has_unframed_response, is_armed: false }
    }

    fn set_armed(&mut self, is_armed: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_armed, is_armed) != is_armed {
            rustix::net::sockopt::set_socket_linger(&self.socket, is_armed.then_some(Duration::ZERO))?;
        }
        Ok(())
    }
}

impl AsyncRead for ResettableSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for ResettableSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let has_unframed_response = self.has_unframed_response.load(Ordering::Relaxed);
        self.set_armed(has_unframed_response)?;
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.set_armed(false)?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
