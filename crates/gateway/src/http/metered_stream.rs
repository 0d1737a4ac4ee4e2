//! Keeps a connection's read buffer small, unless there is memory for a large one.
//!
//! `hyper` doubles the buffer whenever a read fills it, as a long body or pipelined requests do, and an idle connection
//! never gives it back.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use deltaflow_memory::{MemoryTree, Reservation};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::MAX_HEADER_BYTES;
use crate::connection_memory;

/// The size that the buffer has at first.
pub(super) const INITIAL_BUFFER_BYTES: usize = 8 << 10;

/// A stream whose reads never fill the initial buffer, until the largest buffer has been reserved.
pub(super) struct MeteredStream<'a, S> {
    stream: S,
    memory: &'a MemoryTree,
    /// Is told the size of each read that no large buffer was reserved for. Long headers make the buffer grow even so.
    on_short_read: &'a (dyn Fn(usize) + Sync),
    large_buffer: Option<Reservation>,
}

impl<'a, S> MeteredStream<'a, S> {
    pub(super) fn new(stream: S, memory: &'a MemoryTree, on_short_read: &'a (dyn Fn(usize) + Sync)) -> Self {
        Self { stream, memory, on_short_read, large_buffer: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.large_buffer.is_some() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(INITIAL_BUFFER_BYTES - 1)));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        let read_bytes = part.filled().len();
        if part.remaining() == 0 {
            self.large_buffer = connection_memory::grow_buffer(self.memory, MAX_HEADER_BYTES);
        }
        if self.large_buffer.is_none() {
            (self.on_short_read)(read_bytes);
        }
        buffer.advance(read_bytes);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn reads_stay_short_while_there_is_no_memory_for_a_large_buffer() {
        let memory = MemoryTree::new(0);
        let others = connection_memory::keep_alive(&memory, 32 << 20).unwrap();
        let mut stream = MeteredStream::new(tokio::io::repeat(7), &memory, &|_| {});
        let mut buffer = vec![0; 20_000];
        let mut read = async || stream.read(&mut buffer).await.unwrap();
        assert_eq!([read().await, read().await], [8_191; 2]);
        drop(others);
        assert_eq!([read().await, read().await], [8_191, 20_000]);
    }
}
