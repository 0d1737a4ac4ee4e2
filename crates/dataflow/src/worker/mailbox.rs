//! Carries orders from the first worker to the others, over timely's own channels.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::mpsc;

use timely::dataflow::InputHandleVec;
use timely::dataflow::channels::pact::Exchange;
use timely::dataflow::operators::Operator;

use super::Order;

pub(super) struct Mailbox {
    /// At the first worker: an order for each worker, itself included.
    inbox: Option<mpsc::Receiver<Vec<Order>>>,
    outgoing: InputHandleVec<u64, (u64, Order)>,
    arrived: Rc<RefCell<VecDeque<Order>>>,
}

impl Mailbox {
    pub(super) fn new(timely: &mut timely::worker::Worker, inbox: Option<mpsc::Receiver<Vec<Order>>>) -> Self {
        let (mut outgoing, arrived) = (InputHandleVec::new(), Rc::new(RefCell::new(VecDeque::new())));
        timely.dataflow(|scope| {
            let arrived = Rc::clone(&arrived);
            let to_addressee = Exchange::new(|(worker, _): &(u64, Order)| *worker);
            outgoing.to_stream(scope).sink(to_addressee, "Orders", move |(input, _)| {
                input.for_each(|_, orders| arrived.borrow_mut().extend(orders.drain(..).map(|(_, order)| order)));
            });
        });
        Self { inbox, outgoing, arrived }
    }

    /// This worker's next order. The first worker gets its own here before any other can have acted on theirs.
    pub(super) fn next(&mut self) -> Option<Order> {
        let Some(inbox) = &self.inbox else { return self.arrived.borrow_mut().pop_front() };
        let mut orders = (0..).zip(inbox.try_recv().ok()?);
        let own = orders.next().map(|(_, order)| order);
        orders.for_each(|addressed| self.outgoing.send(addressed));
        // The exchange holds on to what it has until its time is over.
        self.outgoing.advance_to(self.outgoing.time() + 1);
        own
    }
}
