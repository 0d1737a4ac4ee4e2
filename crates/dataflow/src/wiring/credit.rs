//! Limits the bytes that one thread has sent and another has yet to receive.
//!
//! The sender follows its data with a marker from time to time, and the receiver echoes each marker when it gets there.
//! A sender that is a whole window ahead of the last echo waits. So a receiver that is paused or stuck costs its
//! senders one window of memory each.

/// The sender's account of one channel. Every figure is a total number of bytes since the channel was opened.
#[derive(Clone)]
pub(crate) struct Credit {
    window: u64,
    sent: u64,
    marked: u64,
    echoed: u64,
}

impl Credit {
    pub(crate) fn new(window_bytes: usize) -> Self {
        Self { window: window_bytes as u64, sent: 0, marked: 0, echoed: 0 }
    }

    /// Adds `bytes` to the total that has been sent.
    pub(crate) fn spend(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// Whether the sender must wait. If so, a marker is either due or on its way.
    pub(crate) fn is_exhausted(&self) -> bool {
        self.sent - self.echoed > self.window
    }

    /// The marker that should follow the bytes sent so far, if one is due. Four are sent per window, so that a receiver
    /// that keeps up never makes the sender wait.
    pub(crate) fn take_marker(&mut self) -> Option<u64> {
        (self.sent - self.marked > self.window / 4).then(|| {
            self.marked = self.sent;
            self.marked
        })
    }

    /// Records that the receiver has echoed a marker.
    pub(crate) fn restore(&mut self, marker: u64) {
        assert!(self.echoed < marker && marker <= self.marked, "markers are echoed once each, in order");
        self.echoed = marker;
    }
}
