//! Sets aside the rows of costly views, so that the collector handles those of other views first.
//!
//! Invariant: the events of one sink keep their order, and a marker follows the rows that it accounts for. So no time
//! completes without its rows, and the workers' credit bounds what waits here.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::{CollectorEvent, SinkId, SinkLane};

/// The events that have been set aside, in order of arrival.
#[derive(Default)]
pub(super) struct BulkQueue {
    events: VecDeque<CollectorEvent>,
    /// How many of the events are of each sink that has any.
    counts: HashMap<SinkId, usize>,
}

impl BulkQueue {
    /// Takes `event` if it can wait, and otherwise gives it back.
    pub(super) fn set_aside(&mut self, event: CollectorEvent) -> Option<CollectorEvent> {
        let sink = sink_of(&event);
        let can_wait = match &event {
            CollectorEvent::Rows { lane: SinkLane::Bulk, .. } | CollectorEvent::Marker { lane: SinkLane::Bulk, .. } => {
                true
            }
            // The parts of a large payload may arrive in any order.
            CollectorEvent::Message(message, _) => message.is_bulk(),
            _ => sink.is_some_and(|sink| self.counts.contains_key(&sink)),
        };
        if !can_wait {
            return Some(event);
        }
        sink.into_iter().for_each(|sink| *self.counts.entry(sink).or_default() += 1);
        self.events.push_back(event);
        None
    }

    /// Takes the event that has waited longest.
    pub(super) fn pop(&mut self) -> Option<CollectorEvent> {
        let event = self.events.pop_front()?;
        if let Some(sink) = sink_of(&event) {
            let count = self.counts.remove(&sink).expect("each event that is set aside is counted");
            self.counts.extend((count > 1).then_some((sink, count - 1)));
        }
        Some(event)
    }
}

fn sink_of(event: &CollectorEvent) -> Option<SinkId> {
    match event {
        CollectorEvent::Rows { sink, .. } | CollectorEvent::Advanced { sink, .. } => Some(*sink),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_ir::Node;
    use deltaflow_model::{Chunk, CommitTime};

    use super::*;

    #[test]
    fn a_frontier_waits_for_its_own_sinks_rows_and_for_no_others() {
        let node = Node::Constant { layouts: Vec::new(), rows: Vec::new() }.id();
        let [costly, cheap] = [0, 1].map(|instance_width| SinkId { instance_width, ..SinkId::export(node) });
        let rows = |sink, lane| CollectorEvent::Rows { sink, lane, time: CommitTime(1), rows: Chunk::empty(&[]) };
        let advanced = |sink| CollectorEvent::Advanced { sink, process: 0, frontier: CommitTime(2) };
        let mut queue = BulkQueue::default();
        let events = [rows(costly, SinkLane::Bulk), rows(cheap, SinkLane::Prompt), advanced(cheap), advanced(costly)];
        assert_eq!(events.map(|event| queue.set_aside(event).is_none()), [true, false, false, true]);
        assert!(matches!(queue.pop(), Some(CollectorEvent::Rows { .. })));
        assert!(matches!(queue.pop(), Some(CollectorEvent::Advanced { .. })));
        assert!(queue.set_aside(advanced(costly)).is_some());
    }
}
