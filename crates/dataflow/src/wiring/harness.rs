//! Runs an [`Operator`] as a timely operator, so that no operator has to know of capabilities or frontiers.
//!
//! Changes wait here by time. An operator that keeps or reads state gets times in order, and others get changes as
//! they come. Output is drawn from the operator only for a slice of time before the worker moves on, so
//! that a wide change holds back the views behind it and no others.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_plan::Route;
use timely::dataflow::Stream;
use timely::dataflow::channels::pact::{Exchange, ParallelizationContract, Pipeline};
use timely::dataflow::channels::pushers::Output;
use timely::dataflow::operators::Capability;
use timely::dataflow::operators::generic::builder_rc::OperatorBuilder;
use timely::scheduling::Activator;

use super::router::{self, Share};
use super::waiting::Waiting;
use super::{Outlet, Rows, Scope, Subscription};
use crate::operators::{Operator, Pace, Pieces};

const SLICE: Duration = Duration::from_millis(2);

/// One stream into an operator.
pub(crate) struct Inlet<'scope> {
    /// Which of the operator's inputs it feeds.
    pub(crate) port: usize,
    pub(crate) rows: Rows<'scope>,
    /// Without one, rows reach the operator as they are, and on the worker where they are.
    pub(crate) route: Option<Route>,
    /// What keeps `rows` open, if they come from outside the dataflow.
    pub(crate) subscription: Option<Rc<Subscription>>,
}

/// Keeps an operator running. Dropping it frees the operator's state at once, whatever else is in its dataflow.
pub(crate) struct Running {
    pub(crate) outlet: Rc<Outlet>,
    pub(crate) meter: Rc<Meter>,
    _harness: Rc<RefCell<Harness>>,
    _subscriptions: Vec<Rc<Subscription>>,
    activator: Activator,
}

/// The work done for one operator on one worker.
#[derive(Default)]
pub(crate) struct Meter {
    pub(crate) busy: Cell<Duration>,
    pub(crate) updates: Cell<u64>,
}

struct Harness {
    operator: Box<dyn Operator>,
    ports: usize,
    /// The time as of which the operator was made. What comes at this time is its inputs' content, not a change.
    opening: CommitTime,
    waiting: BTreeMap<CommitTime, Waiting>,
    emitting: Option<(Capability<u64>, Pieces)>,
    outlet: Rc<Outlet>,
    meter: Rc<Meter>,
}

/// Hands each message that has arrived to a function, with the right to emit at its time.
type Receiver = Box<dyn FnMut(&mut dyn FnMut(Capability<u64>, Vec<Chunk>))>;

/// Adds `operator` to the dataflow as of `opening`, and returns its changes after that time.
pub(crate) fn launch<'scope>(
    scope: Scope<'scope>,
    operator: Box<dyn Operator>,
    inlets: Vec<Inlet<'scope>>,
    opening: CommitTime,
) -> (Rows<'scope>, Running) {
    let (outlet, meter) = (Rc::new(Outlet::default()), Rc::new(Meter::default()));
    let mut builder = OperatorBuilder::new(String::new(), scope);
    let (mut receivers, mut subscriptions) = (Vec::new(), Vec::new());
    for Inlet { port, rows, route, subscription } in inlets {
        let receiver = match route {
            None => receiver(&mut builder, rows, Pipeline, |rows| rows),
            Some(route) => {
                let stays = route == Route::Stay;
                let shares = router::address(rows, route, operator.preparation(), Rc::downgrade(&meter));
                if stays {
                    receiver(&mut builder, shares, Pipeline, |(_, rows)| rows)
                } else {
                    receiver(&mut builder, shares, Exchange::new(|(worker, _): &Share| *worker), |(_, rows)| rows)
                }
            }
        };
        receivers.push((port, receiver));
        subscriptions.extend(subscription);
    }
    let (mut output, rows) = builder.new_output();

    let harness = Rc::new(RefCell::new(Harness {
        operator,
        ports: receivers.iter().map(|(port, _)| port + 1).max().unwrap_or(0),
        opening,
        waiting: BTreeMap::new(),
        emitting: None,
        outlet: Rc::clone(&outlet),
        meter: Rc::clone(&meter),
    }));
    let address = builder.operator_info().address;
    let (alive, activator) = (Rc::downgrade(&harness), scope.activator_for(Rc::clone(&address)));
    builder.build(move |_| {
        move |frontiers| {
            let Some(harness) = alive.upgrade() else {
                return receivers.iter_mut().for_each(|(_, receive)| receive(&mut |_, _| {}));
            };
            let harness = &mut *harness.borrow_mut();
            for (port, receive) in &mut receivers {
                receive(&mut |capability, chunks| harness.accept(*port, capability, chunks));
            }
            let frontier = frontiers.iter().filter_map(|frontier| frontier.frontier().first().copied()).min();
            if harness.work(frontier.map_or(CommitTime::END, CommitTime), &mut output) {
                activator.activate();
            }
        }
    });
    let activator = scope.activator_for(address);
    (rows, Running { outlet, meter, _harness: harness, _subscriptions: subscriptions, activator })
}

fn receiver<'scope, Item: 'static>(
    builder: &mut OperatorBuilder<'scope, u64>,
    stream: Stream<'scope, u64, Vec<Item>>,
    pact: impl ParallelizationContract<u64, Vec<Item>>,
    unwrap: fn(Item) -> Chunk,
) -> Receiver {
    let mut input = builder.new_input(stream, pact);
    Box::new(move |accept| {
        input.for_each(|stamp, items| {
            accept(stamp.retain_least(0).expect("a message has a time"), items.drain(..).map(unwrap).collect());
        });
    })
}

impl Harness {
    fn accept(&mut self, port: usize, capability: Capability<u64>, chunks: Vec<Chunk>) {
        let waiting = self.waiting.entry(CommitTime(*capability.time()));
        waiting.or_insert_with(|| Waiting::new(capability, self.ports)).push(port, chunks);
    }

    /// Works on the times before `frontier` for one slice, and says whether it had to leave some.
    fn work(&mut self, frontier: CommitTime, output: &mut Output<u64, Vec<Chunk>>) -> bool {
        let (mut output, mut slice_began, mut yielded) = (output.activate(), None, false);
        while !yielded && (self.emitting.is_some() || self.begin_step(frontier)) {
            let began = Instant::now();
            let (capability, pieces) = self.emitting.as_mut().expect("a step has begun");
            let piece = pieces.next();
            self.meter.charge(began, 0);
            match piece {
                Some(piece) if piece.is_empty() => {}
                Some(piece) => {
                    self.outlet.send(CommitTime(*capability.time()), &piece);
                    output.give(capability, &mut vec![piece]);
                }
                None => self.emitting = None,
            }
            yielded = slice_began.get_or_insert(began).elapsed() > SLICE;
        }

        let unstepped = self.waiting.keys().next().map_or(frontier, |&time| frontier.min(time));
        let unfinished = self.emitting.as_ref().map(|(capability, _)| CommitTime(*capability.time()));
        let began = Instant::now();
        self.operator.advance_to(unstepped);
        self.meter.charge(began, 0);
        self.outlet.advance_to(unfinished.map_or(unstepped, |time| unstepped.min(time)));
        yielded
    }

    /// Hands the operator the earliest changes, if it can have them yet.
    fn begin_step(&mut self, frontier: CommitTime) -> bool {
        let Some(mut earliest) = self.waiting.first_entry() else { return false };
        let (time, waiting, began) = (*earliest.key(), earliest.get_mut(), Instant::now());
        let changes = match self.operator.pace() {
            Pace::AsItComes => Some(waiting.take_all()),
            Pace::InParts if time <= frontier => waiting.take_part(time < frontier),
            Pace::InParts | Pace::WholeTimes => (time < frontier).then(|| waiting.take_all()),
        };
        let Some(changes) = changes else { return false };
        let capability = if waiting.is_empty() { earliest.remove().capability } else { waiting.capability.clone() };

        let (rows, is_content) = (changes.iter().flatten().map(Chunk::len).sum(), time == self.opening);
        let pieces = self.operator.step(time, changes);
        self.meter.charge(began, rows);
        self.emitting = Some((capability, if is_content { Box::new(std::iter::empty()) } else { pieces }));
        true
    }
}

impl Meter {
    pub(crate) fn charge(&self, began: Instant, updates: usize) {
        self.busy.set(self.busy.get() + began.elapsed());
        self.updates.set(self.updates.get() + updates as u64);
    }
}

/// Timely only learns that the operator's capabilities are gone when it next runs it.
impl Drop for Running {
    fn drop(&mut self) {
        self.activator.activate();
    }
}
