//! Frees the entries and the ids that no reader needs, a bounded number at a time.
//!
//! Invariant: a table holds the id of a deleted key while the undo log has an entry of that id, or a
//! snapshot has rescued a row of it. So a key is found in the same way at every time that can be read.

use deltaflow_model::CommitTime;

use super::AT_ONCE;
use super::ids::KeyId;
use super::pins::PinnedTimes;
use super::rescue::RescuedRows;
use super::store::TableStore;

/// A snapshot may hold as much of the log as this fraction of the table. Rescuing is then the smaller cost.
const HELD_FRACTION: usize = 4;

impl TableStore {
    /// Brings the rescues up to date with the `pins`, and returns the earliest time whose entries must stay in the log.
    pub(super) fn review(&mut self, pins: &PinnedTimes) -> CommitTime {
        let dropped = self.rescues.extract_if(.., |&time, _| !pins.snapshots.contains(time));
        self.retired.extend(dropped.map(|(_, rescued)| rescued));

        let oldest_reader = pins.readers.times().next().unwrap_or(CommitTime::END);
        let age = |time: CommitTime| self.changed_at.unwrap_or_default().since(time);
        let table_bytes = self.group.read().share_bytes(&self.held) + self.slots.bytes();
        let allowed_bytes = self.sizes.rescue_bytes.max(table_bytes / HELD_FRACTION);
        for time in pins.snapshots.times().take_while(|&time| time < oldest_reader) {
            if self.rescues.contains_key(&time) {
                continue;
            }
            // Every rescue looks at every entry, so each makes the next one wait longer.
            if age(time) < self.sizes.rescue_age
                || self.log.bytes_from(time) <= allowed_bytes * (self.rescues.len() + 1)
            {
                return time;
            }
            self.rescues.insert(time, RescuedRows::new(self.log.start_of(time), &self.codec, self.sizes.block_bits));
        }
        oldest_reader
    }

    /// Frees up to `steps` each of the entries before `needed_from`, of ids, and of rescued rows.
    pub(super) fn collect(&mut self, needed_from: CommitTime, steps: usize) {
        self.version += 1;
        let mut scratch = vec![0; self.codec.shape.width];
        self.trim_log(needed_from, steps, &mut scratch);

        let passed = self.deletions.partition_point(|deletion| deletion.position <= self.log.tail);
        let mut deleted = Vec::from_iter(self.deletions.drain(..passed.min(steps)).map(|deletion| deletion.id));
        if self.deletions.len() < self.deletions.capacity() / 8 {
            self.deletions.shrink_to(2 * self.deletions.len());
        }
        if let Some(retired) = self.retired.last_mut() {
            deleted.extend(std::iter::from_fn(|| retired.deleted.pop_first()).take(steps));
            if retired.free_text(steps, &mut self.codec, &mut scratch) && retired.deleted.is_empty() {
                self.retired.pop();
            }
        }
        if !deleted.is_empty() {
            self.release(deleted);
        }
        // A table that is alone frees ids at once, since no other member's next batch has any use for them.
        match self.group.is_shared() {
            true => self.group.write().collect(2 * steps),
            false => self.group.write().free(2 * steps),
        }
    }

    fn trim_log(&mut self, needed_from: CommitTime, steps: usize, scratch: &mut [i64]) {
        let mut end = self.log.start_of(needed_from);
        if self.codec.may_own_text() || !self.rescues.is_empty() {
            end = end.min(self.log.tail + steps as u64);
            for position in self.log.tail..end {
                let ahead = position + AT_ONCE as u64 / 2;
                if ahead < end {
                    self.rescues.values().for_each(|rescued| rescued.prefetch(self.log.header(ahead).id));
                }
                let row = self.log.row(position);
                for rescued in self.rescues.values_mut().filter(|rescued| rescued.from <= position) {
                    rescued.rescue(self.log.header(position).id, row, &mut self.codec, scratch);
                }
                if let Some(row) = row {
                    row.unpack(scratch);
                    self.codec.free_values(scratch);
                }
            }
        }
        self.log.trim(end);
    }

    /// Lets go of the `ids` of deleted keys, but for those that are needed. A later deletion, or the end of a rescue, tries again.
    fn release(&mut self, mut ids: Vec<KeyId>) {
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|&id| self.held.has(id));
        ids.iter().for_each(|&id| self.slots.prefetch(id));
        ids.retain(|&id| self.may_release(id));

        let group = &mut *self.group.write();
        for id in ids {
            if group.let_go(&mut self.held, id) {
                self.slots.clear_block(id);
            }
        }
    }

    /// Whether `id` has no row at any time that can be read. If only a rescue has one, that is told to release the id.
    fn may_release(&mut self, id: KeyId) -> bool {
        if !self.codec.shape.is_vacant(self.slots.get(id)) || self.log.last(id) != 0 {
            return false;
        }
        let holder = self.rescues.values_mut().find(|rescued| rescued.has_row(id));
        holder.map(|rescued| rescued.deleted.insert(id)).is_none()
    }
}
