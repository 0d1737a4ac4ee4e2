//! Carries messages from writers and replicas to all the sequencers. Delivery is one-way and not guaranteed.
//!
//! Every message is repeated until it no longer matters, and every answer comes as a tick. So a full queue simply drops
//! what it is given, and nobody needs to know which sequencer is leading. The one exception is a question about loaded
//! files, which any sequencer answers that has followed the log far enough.

use std::time::Duration;

use deltaflow_model::TableId;
use deltaflow_wire::{Accept, Client, ClusterId, Format, Protocol};
use futures::future::select_all;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use crate::progress::Report;
use crate::segment::Notice;
use crate::{RememberedLoad, TickIndex};

const QUEUE_LENGTH: usize = 4096;
const CALLS_IN_FLIGHT: usize = 64;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// A connection to every sequencer. It is cheap to clone.
#[derive(Clone)]
pub struct SequencerLink {
    routes: watch::Receiver<SequencerRoutes>,
    /// Takes the questions for a sequencer in this process.
    questions: Option<mpsc::Sender<OpenQuestion>>,
}

/// The ways to one list of sequencers.
struct SequencerRoutes {
    queues: Vec<mpsc::Sender<Message>>,
    /// A client for each sequencer that is in another process.
    clients: Vec<Client<Notices>>,
}

/// Asks which files have been loaded into a table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LoadsQuestion {
    /// The table's origin.
    pub table: TableId,
    /// The answer must take in all the ticks before this one.
    pub before: TickIndex,
}

/// A question, and where its answer goes.
pub(crate) type OpenQuestion = (LoadsQuestion, oneshot::Sender<Vec<RememberedLoad>>);

/// What a sequencer can be told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Written(Notice),
    Progress(Report),
    Loads(LoadsQuestion),
}

/// The wire protocol that carries a [`Message`].
pub(crate) struct Notices;

impl Protocol for Notices {
    const FORMAT: Format = Format::tagged("notice");
    type Request = Message;
    type Response = Vec<RememberedLoad>;
}

impl SequencerRoutes {
    fn to(addresses: impl IntoIterator<Item = String>, cluster: ClusterId) -> Self {
        let clients = Vec::from_iter(addresses.into_iter().map(|address| Client::on_demand(address, cluster)));
        let queue = |client: &Client<Notices>| {
            let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
            tokio::spawn(forward(receiver, client.clone()));
            sender
        };
        Self { queues: clients.iter().map(queue).collect(), clients }
    }
}

impl SequencerLink {
    /// A link to the sequencers that [`serve`](Self::serve) at these addresses.
    pub fn connect(addresses: impl IntoIterator<Item = String>, cluster: ClusterId) -> Self {
        Self { routes: watch::channel(SequencerRoutes::to(addresses, cluster)).1, questions: None }
    }

    /// Like [`connect`](Self::connect), for a list of addresses that may change.
    pub fn follow(mut addresses: watch::Receiver<Vec<String>>, cluster: ClusterId) -> Self {
        let (publish, routes) = watch::channel(SequencerRoutes::to(addresses.borrow_and_update().clone(), cluster));
        tokio::spawn(async move {
            while addresses.changed().await.is_ok() && !publish.is_closed() {
                publish.send_replace(SequencerRoutes::to(addresses.borrow_and_update().clone(), cluster));
            }
        });
        Self { routes, questions: None }
    }

    /// Whether the connection to every sequencer has failed. That shows only while messages are being sent.
    pub fn is_cut_off(&self) -> bool {
        let clients = &self.routes.borrow().clients;
        !clients.is_empty() && clients.iter().all(Client::has_failed)
    }

    /// Passes on whatever other processes send to `listener`. Never returns.
    pub async fn serve(self, listener: impl Accept, cluster: ClusterId) {
        deltaflow_wire::serve::<Notices, _, _>(listener, cluster, move |message, replies| {
            let answer = if let Message::Loads(question) = message {
                Some(self.ask_here(question))
            } else {
                self.send(&message);
                None
            };
            async move { replies.send(&answer?.await.ok()?).await.ok() }
        })
        .await;
    }

    /// A link within this process, and the receivers for its sequencer.
    pub(crate) fn local() -> (Self, mpsc::Receiver<Message>, mpsc::Receiver<OpenQuestion>) {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        let (asker, questions) = mpsc::channel(CALLS_IN_FLIGHT);
        let routes = watch::channel(SequencerRoutes { queues: vec![sender], clients: Vec::new() }).1;
        (Self { routes, questions: Some(asker) }, receiver, questions)
    }

    /// Asks every sequencer, again and again, until one answers.
    pub(crate) async fn ask(&self, question: LoadsQuestion) -> Vec<RememberedLoad> {
        let clients = &self.routes.borrow().clients.clone();
        let insist = |sequencer: usize| async move {
            loop {
                let answer = match clients.get(sequencer) {
                    Some(client) => client.call(&Message::Loads(question)).await.ok(),
                    None => self.ask_here(question).await.ok(),
                };
                match answer {
                    Some(loads) => return loads,
                    None => tokio::time::sleep(ASK_AGAIN_AFTER).await,
                }
            }
        };
        select_all((0..clients.len().max(1)).map(|sequencer| insist(sequencer).boxed())).await.0
    }

    fn ask_here(&self, question: LoadsQuestion) -> oneshot::Receiver<Vec<RememberedLoad>> {
        let (reply, answer) = oneshot::channel();
        if let Some(questions) = &self.questions {
            questions.try_send((question, reply)).ok();
        }
        answer
    }

    pub(crate) fn send(&self, message: &Message) {
        for sequencer in &self.routes.borrow().queues {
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
