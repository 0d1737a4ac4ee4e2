//! Timely's channels between workers, whether they are threads of one process or of several.

use std::cell::OnceCell;
use std::io::Write;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use timely::bytes::arc::Bytes;
use timely::communication::{Allocator, Bytesable, Pull, Push};

/// One worker's ends of all channels.
pub(crate) struct Network {
    allocator: Allocator,
    channels: usize,
}

/// A channel to each worker and from them all. The messages from one worker to another keep their order.
pub(crate) struct Channel<Message> {
    outgoing: Vec<Box<dyn Push<LazyEncoded<Message>>>>,
    incoming: Box<dyn Pull<LazyEncoded<Message>>>,
}

/// A message that is encoded only if it leaves the process, and then only once. Timely's own wrapper would pack each
/// chunk three times, twice just to measure it.
struct LazyEncoded<Message> {
    message: Message,
    encoded: OnceCell<Vec<u8>>,
}

impl Network {
    pub(crate) fn new(allocator: Allocator) -> Self {
        Self { allocator, channels: 0 }
    }

    /// Makes a channel. Every worker must make the same channels in the same order.
    pub(crate) fn channel<Message: Serialize + DeserializeOwned + Send + 'static>(&mut self) -> Channel<Message> {
        let (outgoing, incoming) = self.allocator.allocate(self.channels);
        self.channels += 1;
        Channel { outgoing, incoming }
    }

    /// Flushes what was sent, and receives what has come. If nothing has, it waits for up to `timeout`, or until
    /// this thread is unparked.
    pub(crate) fn poll(&mut self, timeout: Duration) {
        self.allocator.release();
        self.allocator.receive();
        if !timeout.is_zero() && self.allocator.events().borrow().is_empty() {
            self.allocator.await_events(Some(timeout));
            self.allocator.receive();
        }
        self.allocator.events().borrow_mut().clear();
    }
}

impl<Message> Channel<Message> {
    pub(crate) fn workers(&self) -> usize {
        self.outgoing.len()
    }

    pub(crate) fn send(&mut self, worker: usize, message: Message) {
        self.outgoing[worker].send(LazyEncoded { message, encoded: OnceCell::new() });
        self.outgoing[worker].done();
    }

    pub(crate) fn receive(&mut self) -> Option<Message> {
        self.incoming.recv().map(|envelope| envelope.message)
    }
}

impl<Message: Serialize> LazyEncoded<Message> {
    fn encoded(&self) -> &[u8] {
        self.encoded.get_or_init(|| postcard::to_stdvec(&self.message).expect("a message is plain data"))
    }
}

impl<Message: Serialize + DeserializeOwned> Bytesable for LazyEncoded<Message> {
    fn from_bytes(bytes: Bytes) -> Self {
        let message = postcard::from_bytes(&bytes).expect("the processes of a replica speak one version");
        Self { message, encoded: OnceCell::new() }
    }

    fn length_in_bytes(&self) -> usize {
        self.encoded().len()
    }

    fn into_bytes<W: Write>(&self, writer: &mut W) {
        writer.write_all(self.encoded()).expect("timely has made room for it");
    }
}
