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
pub struct SequencerLink(Arc<[mpsc::Sender<Message>]>);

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
        let dial = |address| {
            let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
            tokio::spawn(forward(receiver, Client::on_demand(address, cluster)));
            sender
        };
        Self(addresses.into_iter().map(dial).collect())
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
        (Self(Arc::new([sender])), receiver)
    }

    pub(crate) fn send(&self, message: &Message) {
        for sequencer in self.0.iter() {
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
