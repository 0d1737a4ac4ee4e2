//! Finds the one row of each of some keys, and keeps, replaces or deletes it, however the arrangement is kept.

use deltaflow_model::{Chunk, CommitTime, Layout};

use super::{Arrangement, LayoutWriter};
use crate::format::{Picks, StateFormat};
use crate::memory::table_share::TableShare;
use crate::snapshot::{Found, Snapshot};
use crate::table::KeyWrite;

/// Shorter rows come in pieces so small that it is soon enough for a key table to give way after a write.
const LONG_ROW_BYTES: usize = 256 << 10;

/// The rows that some distinct keys have.
pub struct HeldRows {
    /// The rows, in no particular order.
    pub rows: Chunk,
    /// For each key, the position of its row, if it has one.
    pub places: Vec<Option<u32>>,
}

/// What becomes of the row of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyRevision {
    /// The key keeps its row, or stays without one.
    Keep,
    /// The key loses its row, if it has one.
    Delete,
    /// The key gets the row at this position, which differs from the one that it holds.
    Take(u32),
}

impl Arrangement {
    /// Revises the distinct keys of the rows at some ascending positions of `rows`, in a unique format, as `choose` says for
    /// each. Returns the changes, in which a key's retraction comes just before its addition. If there are several keys, and
    /// their old rows weigh more than `max_weight`, it makes none and returns `None`.
    pub fn revise(
        &self,
        time: CommitTime,
        rows: &Chunk,
        firsts: &[u32],
        max_weight: usize,
        choose: impl FnOnce(&HeldRows) -> Vec<KeyRevision>,
    ) -> Option<Chunk> {
        let keys = rows.project(self.format.key.iter().copied());
        let keys = if firsts.len() == keys.len() { keys } else { keys.gather(firsts) };
        let known_ids = self.known_ids(rows).map(|ids| firsts.iter().map(|&row| ids[row as usize]).collect());
        let _room = self.make_room_for(rows);
        match self.ready_writer() {
            LayoutWriter::Table(writer) => {
                let table = writer.table();
                let entries = table.entries(keys, known_ids, max_weight)?;
                let held = HeldRows::new(&entries.old, firsts.len());
                let (writes, changes) = held.revised(rows, firsts, &choose(&held));
                let ids = table.write(time, &entries, &writes, rows);
                let change_count = |write: &KeyWrite| {
                    usize::from(held.places[write.key as usize].is_some()) + usize::from(write.is_put)
                };
                let ids = writes.iter().zip(ids).flat_map(|(write, id)| std::iter::repeat_n(id, change_count(write)));
                table.remember(&changes, ids);
                Some(changes)
            }
            LayoutWriter::Runs(runs) => {
                runs.complete_before(time);
                let max_weight = if firsts.len() > 1 { max_weight } else { usize::MAX };
                let held = HeldRows::new(&find_in_runs(&runs.latest(), &keys, max_weight)?, firsts.len());
                let (_, changes) = held.revised(rows, firsts, &choose(&held));
                runs.insert(time, &self.format.sort(&changes));
                Some(changes)
            }
        }
    }

    /// Has a key table give way before it is given long `rows` that it has no room for. It would otherwise keep them for as long as
    /// it has readers, and all workers' tables would do so together.
    fn make_room_for(&self, rows: &Chunk) -> Option<TableShare> {
        let LayoutWriter::Table(writer) = self.ready_writer() else { return None };
        let bytes = Some(rows.value_bytes()).filter(|&bytes| bytes > rows.len() * LONG_ROW_BYTES)?;
        let share = writer.table().reserve(bytes);
        while share.is_none() && writer.give_way() {}
        share
    }
}

impl HeldRows {
    fn new(found: &Found, keys: usize) -> Self {
        let mut places = vec![None; keys];
        (0..).zip(&found.groups).for_each(|(row, &key)| places[key as usize] = Some(row));
        Self { rows: found.rows.clone(), places }
    }

    /// The writes that carry out the `revisions`, and the changes that those make.
    fn revised(&self, rows: &Chunk, firsts: &[u32], revisions: &[KeyRevision]) -> (Vec<KeyWrite>, Chunk) {
        let mut writes = Vec::with_capacity(firsts.len());
        let mut changes = Picks::with_capacity(firsts.len() + self.rows.len());
        for (key, (&revision, &place)) in (0..).zip(revisions.iter().zip(&self.places)) {
            let write = match revision {
                KeyRevision::Take(row) => KeyWrite { key, row, is_put: true },
                KeyRevision::Delete if place.is_some() => KeyWrite { key, row: firsts[key as usize], is_put: false },
                _ => continue,
            };
            if let Some(old) = place {
                changes.push(rows.len() + old as usize, -1);
            }
            changes.push(write.row as usize, write.is_put.into());
            writes.push(write);
        }
        if writes.is_empty() {
            return (writes, Chunk::empty(&rows.layouts()));
        }
        (writes, changes.gather(&Chunk::concat(&[rows.clone(), self.rows.clone()])))
    }
}

/// The rows of some distinct `keys`, each with its key's position, unless that would read more than `max_weight`.
fn find_in_runs(runs: &Snapshot, keys: &Chunk, max_weight: usize) -> Option<Found> {
    // The keys are sorted with a last column that says where each was.
    let positions = Vec::from_iter(0..keys.len() as i64).into();
    let numbered = Chunk::new([keys.columns(), &[positions]].concat(), vec![1; keys.len()]);
    let layouts = [keys.layouts(), vec![Layout::Word]].concat();
    let format = StateFormat::multiset(&layouts, &Vec::from_iter(0..keys.width()));
    let groups = format.groups(format.sort(&numbered));
    let mut found = runs.lookup_within(&groups, max_weight)?;
    let positions = groups.rows.column(keys.width()).words();
    found.groups.iter_mut().for_each(|group| *group = positions[*group as usize] as u32);
    Some(found)
}

#[test]
fn a_key_table_gives_way_before_it_takes_a_long_row_that_it_has_no_room_for() {
    use deltaflow_model::{Layout, Value};

    let folder = tempfile::tempdir().unwrap();
    let memory = crate::MemoryBudget::new(256 << 20, folder.path().into());
    let layouts = [Layout::Word, Layout::Bytes];
    let format = crate::StateFormat::unique(&layouts, &[0], &[]);
    let state = Arrangement::key_table(format, &memory, CommitTime(0), Default::default(), crate::TableSizes::USUAL);
    for (key, mib, table_mib) in [(1, 1, 1), (2, 15, 0)] {
        let rows = Chunk::from_rows(&layouts, [([Value::Word(key), Value::Bytes(vec![7; mib << 20])], 1)]);
        state.revise(CommitTime(key as u64), &rows, &[0], usize::MAX, |_| vec![KeyRevision::Take(0)]).unwrap();
        assert_eq!((state.size().rows, state.size().key_table_bytes >> 20), (key as usize, table_mib));
    }
}
