//! Checkpoints and crashes. A twin that crashes goes back alone, and the others carry on.

use deltaflow_dataflow::Command;
use deltaflow_model::ViewId;
use itertools::Itertools;

use super::twin::{Checkpoint, Twin};
use super::{Rig, Size};

impl Rig {
    /// How many twins there are, of all shards.
    pub fn twins(&self) -> usize {
        self.twins.len()
    }

    /// Asks a twin for a checkpoint. A shard among others takes it just before the next tick, as a real one does.
    pub fn checkpoint(&mut self, twin: usize) {
        match self.is_whole() {
            true => self.begin_checkpoint(twin),
            false => self.due_checkpoints.push(twin),
        }
    }

    /// Replaces a twin by one that starts from its last checkpoint, or else from the first tick. It has another `size`
    /// if one is given. What it had sent since the checkpoint is lost, unless it has arrived.
    pub fn crash(&mut self, twin: usize, size: Option<Size>) {
        self.finish_checkpoint(twin);
        let Twin { place, size: old_size, engines, taken, .. } = &mut self.twins[twin];
        let (place, size, checkpoint) = (*place, size.unwrap_or(*old_size), taken.take());
        engines.clear();
        let last_words = self.reports.try_iter().filter(|(from, _)| *from != twin).collect_vec();
        last_words.into_iter().for_each(|(from, report)| self.hear(from, report));

        let (time, entries) = checkpoint.as_ref().map_or_else(Default::default, |it| (it.position.time, it.entries));
        self.post.restart(twin, place.shard, time);
        self.twins[twin] = Twin::start(place, size, checkpoint, twin, &self.reporter);
        self.journal[entries..].iter().for_each(|entry| self.twins[twin].follow(entry));
    }

    /// It holds every view, even one that is still catching up.
    pub(super) fn begin_checkpoint(&mut self, twin: usize) {
        self.finish_checkpoint(twin);
        let opened = self.running.iter().copied();
        let (opened, position, entries) = (opened.collect_vec(), self.position.clone(), self.journal.len());
        self.twins[twin].send(Command::Checkpoint { views: opened.clone() });
        self.twins[twin].taking =
            Some(Checkpoint { position, entries, opened, states: Default::default(), abandoned: 0 });
    }

    /// What comes after a checkpoint is reported again. What came before is not, so it must have been heard.
    fn finish_checkpoint(&mut self, index: usize) {
        self.wait_until(|rig| {
            let twin = &rig.twins[index];
            twin.taking.as_ref().is_none_or(|Checkpoint { position, opened, states, abandoned, .. }| {
                let is_heard = |view: &ViewId| !rig.running.contains(view) || rig.has_completed(*view, position.time);
                let is_sent = rig.is_whole() || twin.sent_before > position.time;
                abandoned + states.len() == twin.size.workers() && is_sent && opened.iter().all(is_heard)
            })
        });
        let twin = &mut self.twins[index];
        twin.taken = twin.taking.take().filter(|checkpoint| checkpoint.abandoned == 0).or(twin.taken.take());
    }
}
