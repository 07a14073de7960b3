//! A socket that follows its connection from one thread's event loop to another's.
//!
//! A tokio socket stays registered where it was created, and each of its packets would go on waking that thread.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(super) struct MovableSocket {
    /// `None` after a failed move.
    socket: Option<TcpStream>,
    has_moved: Arc<AtomicBool>,
}

impl MovableSocket {
    /// Once `has_moved` is set, the next poll registers `socket` with the current runtime. That discards its wakers,
    /// so set it only before the connection is polled by a new task.
    pub fn new(socket: TcpStream, has_moved: Arc<AtomicBool>) -> Self {
        Self { socket: Some(socket), has_moved }
    }

    pub fn count_unread_bytes(&mut self) -> io::Result<u64> {
        Ok(rustix::io::ioctl_fionread(&*self.get_socket()?)?)
    }

    fn get_socket(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(socket) = self.socket.take_if(|_| self.has_moved.load(Ordering::Relaxed)) {
            self.has_moved.store(false, Ordering::Relaxed);
            self.socket = Some(TcpStream::from_std(socket.into_std()?)?);
        }
        self.socket.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_socket()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_socket()?.poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_socket()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_socket()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_socket()?.poll_shutdown(context)
    }
}
