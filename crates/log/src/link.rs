//! Carries messages from writers and replicas to all the sequencers. Delivery is one-way and not guaranteed.
//!
//! Every message is repeated until it no longer matters, and every answer comes as a tick. So a full queue simply drops
//! what it is given, and nobody needs to know which sequencer is leading.

use std::sync::Arc;

use deltaflow_wire::{Accept, Client, ClusterId, Format, Protocol};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::progress::Report;
use crate::segment::Notice;

const QUEUE_LENGTH: usize = 4096;
const CALLS_IN_FLIGHT: usize = 64;

/// A connection to every sequencer. It is cheap to clone.
#[derive(Clone)]
pub struct SequencerLink {
    queues: Arc<[mpsc::Sender<Message>]>,
    /// A client for each sequencer that is in another process.
    clients: Arc<[Client<Notices>]>,
}

/// What a sequencer can be told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Written(Notice),
    Progress(Report),
}

/// The wire protocol that carries a [`Message`].
pub(crate) struct Notices;

impl Protocol for Notices {
    const FORMAT: Format = Format::tagged("notice");
    type Request = Message;
    type Response = ();
}

impl SequencerLink {
    /// A link to the sequencers that [`serve`](Self::serve) at these addresses.
    pub fn connect(addresses: impl IntoIterator<Item = String>, cluster: ClusterId) -> Self {
        let clients: Arc<[_]> = addresses.into_iter().map(|address| Client::on_demand(address, cluster)).collect();
        let queue = |client: &Client<Notices>| {
            let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
            tokio::spawn(forward(receiver, client.clone()));
            sender
        };
        Self { queues: clients.iter().map(queue).collect(), clients }
    }

    /// Whether the connection to every sequencer has failed. That shows only while messages are being sent.
    pub fn is_cut_off(&self) -> bool {
        !self.clients.is_empty() && self.clients.iter().all(Client::has_failed)
    }

    /// Passes on whatever other processes send to `listener`. Never returns.
    pub async fn serve(self, listener: impl Accept, cluster: ClusterId) {
        deltaflow_wire::serve::<Notices, _, _>(listener, cluster, move |message, _| {
            self.send(&message);
            async {}
        })
        .await;
    }

    /// A link within this process, and the receiver for its sequencer.
    pub(crate) fn local() -> (Self, mpsc::Receiver<Message>) {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        (Self { queues: Arc::new([sender]), clients: Arc::new([]) }, receiver)
    }

    pub(crate) fn send(&self, message: &Message) {
        for sequencer in self.queues.iter() {
            sequencer.try_send(message.clone()).ok();
        }
    }
}

/// Sends messages to one remote sequencer, until the last clone of the link is dropped.
async fn forward(mut messages: mpsc::Receiver<Message>, client: Client<Notices>) {
    let client = &client;
    let messages = futures::stream::poll_fn(|context| messages.poll_recv(context));
    messages.for_each_concurrent(CALLS_IN_FLIGHT, |message| async move { drop(client.call(&message).await) }).await;
}
