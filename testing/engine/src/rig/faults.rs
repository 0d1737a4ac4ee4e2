//! Checkpoints and crashes in the test rig. A replica that crashes returns to its checkpoint while the others carry on.

use deltaflow_dataflow::Command;
use deltaflow_model::ViewId;
use itertools::Itertools;

use super::replica::{Checkpoint, Replica};
use super::{Rig, Size};

impl Rig {
    /// How many replicas there are, of all shards.
    pub fn replicas(&self) -> usize {
        self.replicas.len()
    }

    /// Asks a replica for a checkpoint. It is taken just before the next tick in a shard among others and during a
    /// sliced backfill, where a real replica does nothing between the two either.
    pub fn checkpoint(&mut self, replica: usize) {
        match self.is_whole() && !self.position.planner.has_backfills() {
            true => self.begin_checkpoint(replica),
            false => self.due_checkpoints.push(replica),
        }
    }

    /// Replaces a replica by one that starts from its last checkpoint, or else from the first tick. It has another `size`
    /// if one is given. What it had sent since the checkpoint is lost, unless it has arrived.
    pub fn crash(&mut self, replica: usize, size: Option<Size>) {
        self.finish_checkpoint(replica);
        let Replica { place, size: old_size, engines, taken, .. } = &mut self.replicas[replica];
        let place = *place;
        let size = size.unwrap_or(*old_size);
        let checkpoint = taken.take();
        engines.clear();
        let other_reports = self.reports.try_iter().filter(|(from, _)| *from != replica).collect_vec();
        other_reports.into_iter().for_each(|(from, report)| self.handle_report(from, report));

        let (time, entries) = checkpoint.as_ref().map_or_else(Default::default, |it| (it.position.time, it.entries));
        self.network.restart(replica, place.shard, time);
        self.replicas[replica] = Replica::start(place, size, checkpoint, replica, &self.reporter);
        self.journal[entries..].iter().for_each(|entry| self.replicas[replica].follow(entry));
    }

    /// Begins a checkpoint of every view, including those that are still backfilling.
    pub(super) fn begin_checkpoint(&mut self, replica: usize) {
        self.finish_checkpoint(replica);
        let opened = self.running.iter().copied();
        let opened = opened.collect_vec();
        let position = self.position.clone();
        let entries = self.journal.len();
        self.replicas[replica].send(Command::Checkpoint { views: opened.clone(), fallback: Default::default() });
        self.replicas[replica].taking =
            Some(Checkpoint { position, entries, opened, states: Default::default(), abandoned: 0 });
    }

    /// Waits for a replica's checkpoint to finish. A restarted replica repeats only the reports after its checkpoint,
    /// so this also waits for all earlier reports.
    fn finish_checkpoint(&mut self, index: usize) {
        self.wait_until(|rig| {
            let replica = &rig.replicas[index];
            replica.taking.as_ref().is_none_or(|Checkpoint { position, opened, states, abandoned, .. }| {
                let is_reported =
                    |view: &ViewId| !rig.running.contains(view) || rig.has_completed(*view, position.time);
                let is_sent = rig.is_whole() || replica.sent_before > position.time;
                abandoned + states.len() == replica.size.workers() && is_sent && opened.iter().all(is_reported)
            })
        });
        let replica = &mut self.replicas[index];
        replica.taken = replica.taking.take().filter(|checkpoint| checkpoint.abandoned == 0).or(replica.taken.take());
    }
}
