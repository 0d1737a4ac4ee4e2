//! A connection to another process of the replica, in the form that timely takes.

use std::io::{Read, Result, Write};
use std::net::Shutdown;

use deltaflow_wire::Duplex;
use timely::communication::allocator::zero_copy::stream::Stream;

/// Adapts a [`Duplex`] to timely's [`Stream`].
pub(crate) struct PeerStream(pub(crate) Duplex);

impl Stream for PeerStream {
    fn try_clone(&self) -> Result<Self> {
        self.0.try_clone().map(Self)
    }

    fn set_nonblocking(&self, nonblocking: bool) -> Result<()> {
        self.0.socket().set_nonblocking(nonblocking)
    }

    fn shutdown(&self, how: Shutdown) -> Result<()> {
        self.0.socket().shutdown(how)
    }
}

impl Read for PeerStream {
    fn read(&mut self, into: &mut [u8]) -> Result<usize> {
        self.0.read(into)
    }
}

impl Write for PeerStream {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> Result<()> {
        self.0.flush()
    }
}
