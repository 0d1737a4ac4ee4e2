//! Sends rows to the workers that they belong on, and learns from timely when all of a time's have come.

use std::rc::Rc;
use std::time::Instant;

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_plan::{Among, Route};
use timely::container::NoopBuilder;
use timely::dataflow::Stream;
use timely::dataflow::channels::pact;
use timely::dataflow::operators::Operator;
use timely::dataflow::operators::generic::source;
use timely::scheduling::Activator;

use super::{Inlet, Meter, Outlet, Subscription};
use crate::operators::Preparation;

/// A timely dataflow whose times are commit times.
pub(crate) type Scope<'scope> = timely::dataflow::Scope<'scope, u64>;

/// Some rows, and the worker that they are for.
type Share = (u64, Chunk);

/// This worker's end of an exchange. Once every worker has dropped its own, timely forgets the exchange.
struct Exchange {
    inputs: Vec<Rc<Subscription>>,
    route: Route,
    prepare: Preparation,
    meter: Rc<Meter>,
    sender: Activator,
    output: Outlet,
}

/// Prepares the changes of `inputs` for an operator, whose `meter` is charged, and brings each to the operator's
/// instance on the worker that `route` names. Changes come at `from` and later.
pub(crate) fn exchange(
    scope: Scope<'_>,
    inputs: Vec<Rc<Subscription>>,
    route: Route,
    prepare: Preparation,
    meter: Rc<Meter>,
    from: CommitTime,
) -> Inlet {
    let (shares, exchange) =
        send(scope, |sender| Exchange { inputs, route, prepare, meter, sender, output: Outlet::default() });
    let receiver = Rc::downgrade(&exchange);
    shares.sink(pact::Exchange::new(|(worker, _): &Share| *worker), "Receive", move |(input, frontier)| {
        let exchange = receiver.upgrade();
        input.for_each(|stamp, shares| {
            let time = CommitTime(*stamp.least().expect("a message has a time"));
            shares
                .drain(..)
                .for_each(|(_, rows)| exchange.iter().for_each(|exchange| exchange.output.send(time, &rows)));
        });
        let frontier = frontier.frontier().first().copied().map_or(CommitTime::END, CommitTime);
        exchange.inspect(|exchange| exchange.output.advance_to(frontier));
    });
    Inlet { port: 0, subscription: exchange.output.subscribe(from), prepare: None, _source: Some(exchange) }
}

/// The operator that sends an exchange's rows. It holds a capability for as long as this worker may send more.
fn send<'scope>(
    scope: Scope<'scope>,
    make: impl FnOnce(Activator) -> Exchange,
) -> (Stream<'scope, u64, Vec<Share>>, Rc<Exchange>) {
    let mut made = None;
    let shares = source::<_, NoopBuilder<_>, _, _>(scope, "Send", |capability, info| {
        let exchange = made.insert(Rc::new(make(scope.activator_for(info.address))));
        for input in &exchange.inputs {
            let sender = exchange.sender.clone();
            input.on_news(move || sender.activate());
        }
        let (exchange, workers, mut capability) = (Rc::downgrade(exchange), scope.peers(), Some(capability));
        move |output| {
            let (Some(exchange), Some(held), began) = (exchange.upgrade(), &mut capability, Instant::now()) else {
                return capability = None;
            };
            for input in &exchange.inputs {
                input.drain(|time, rows| {
                    output
                        .session_with_builder(&held.delayed(&time.0))
                        .give_container(&mut exchange.divide(rows, workers));
                });
            }
            held.downgrade(&exchange.inputs.iter().map(|input| input.frontier().0).min().expect("there is an input"));
            exchange.meter.charge(began);
        }
    });
    (shares, made.expect("a source is constructed at once"))
}

impl Exchange {
    fn divide(&self, rows: Chunk, workers: usize) -> Vec<Share> {
        let shares = self.route.divide(&(self.prepare)(rows), Among::Workers(workers));
        shares.into_iter().map(|(worker, rows)| (worker as u64, rows)).collect()
    }
}

/// The sender must run once more, to give up its capability.
impl Drop for Exchange {
    fn drop(&mut self) {
        self.sender.activate();
    }
}
