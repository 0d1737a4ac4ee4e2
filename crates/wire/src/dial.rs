//! Opens links, and reconnects promptly when a partition heals.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::link::Link;
use crate::transport::connect;
use crate::{ClusterId, Format, WireError};

/// The interval between attempts to connect.
const REDIAL: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The server to dial, and what to state and expect in the handshake.
#[derive(Clone)]
pub(crate) struct Peer {
    pub(crate) address: String,
    pub(crate) format: Format,
    pub(crate) cluster: ClusterId,
    pub(crate) silence: Duration,
}

impl Peer {
    /// Makes one attempt to connect and complete the handshake.
    pub(crate) async fn dial(&self) -> Result<Link, WireError> {
        let socket = timeout(CONNECT_TIMEOUT, connect(&self.address)).await.map_err(|_| WireError::Silent)??;
        Link::greet(socket.secure(Some(&self.address)).await?, self.format, self.cluster, self.silence).await
    }

    /// Dials until an attempt succeeds. Attempts overlap, because TCP waits a whole second before it resends a lost
    /// SYN.
    pub(crate) async fn dial_until_answered(&self, mut on_failure: impl FnMut(WireError)) -> Link {
        let mut attempts = FuturesUnordered::new();
        let mut redial = interval(REDIAL);
        redial.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = redial.tick() => attempts.push(self.dial()),
                Some(outcome) = attempts.next() => match outcome {
                    Ok(link) => return link,
                    Err(error) => on_failure(error),
                },
            }
        }
    }
}
