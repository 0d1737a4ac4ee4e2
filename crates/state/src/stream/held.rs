//! The ids that a stream holds in its group, and the times for which they are held. Any thread may read them.

use std::sync::{Arc, OnceLock};

use deltaflow_model::{Chunk, CommitTime};
use foldhash::HashSet;
use parking_lot::{Mutex, RwLock};

use crate::run::Run;
use crate::table::{GroupKeys, IdSet, KeyGroup, KeyId, TimeCounts};

/// Clones refer to the same ids.
#[derive(Clone)]
pub(crate) struct HeldKeys(pub(super) Arc<SharedKeys>);

/// Locks are taken in the order of these fields, and that of the group last.
pub(super) struct SharedKeys {
    pub(super) saved: Mutex<Vec<Option<SavedBlock>>>,
    pub(super) state: RwLock<HeldState>,
    pins: Mutex<TimeCounts>,
}

/// The run that was last made of the keys of a block of ids, with the block's version then.
pub(super) type SavedBlock = (u64, Arc<Run>);

pub(super) struct HeldState {
    pub(super) group: KeyGroup,
    pub(super) held: IdSet,
    pub(super) blocks: Vec<BlockHistory>,
    /// The held ids that had no rows at the last purge and have had none since, and the time of that purge.
    pub(super) erased: HashSet<KeyId>,
    pub(super) erased_at: CommitTime,
}

/// Tells when the saved keys of a block must be made again.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockHistory {
    pub(super) version: u64,
    /// How many ids have been let go in this version. They do no harm in an image, so a few are left there.
    released: usize,
}

/// Keeps the ids of the rows that a stream has just before some time, or later, from being given to other keys.
pub(crate) struct KeysPin {
    pub(crate) keys: HeldKeys,
    pub(super) before: CommitTime,
    /// The runs of keys for an image of that time, once they have been made.
    pub(super) image: OnceLock<Vec<Arc<Run>>>,
}

impl HeldKeys {
    pub(super) fn new(group: &KeyGroup) -> Self {
        let state = HeldState {
            group: group.clone(),
            held: group.read().no_ids(),
            blocks: Vec::new(),
            erased: HashSet::default(),
            erased_at: CommitTime::default(),
        };
        Self(Arc::new(SharedKeys { saved: Mutex::default(), state: state.into(), pins: Mutex::default() }))
    }

    pub(crate) fn group(&self) -> KeyGroup {
        self.0.state.read().group.clone()
    }

    /// Moves to another `group`, unless any id is held.
    pub(crate) fn join(&self, group: &KeyGroup) {
        let state = &mut *self.0.state.write();
        if state.held.len() == 0 {
            state.group = group.clone();
        }
    }

    /// Lets `read` see the group, and the ids that are held.
    pub(crate) fn read<T>(&self, read: impl FnOnce(&GroupKeys, &IdSet) -> T) -> T {
        let state = self.0.state.read();
        read(&state.group.read(), &state.held)
    }

    /// The keys of some `ids` that are held.
    pub(crate) fn decode(&self, ids: &[KeyId]) -> Chunk {
        self.read(|group, held| {
            assert!(ids.iter().all(|&id| held.has(id)), "a stream holds the id of each row that can be read");
            group.decode(ids)
        })
    }

    pub(super) fn bytes(&self) -> usize {
        self.read(|group, held| if held.len() == 0 { 0 } else { group.share_bytes(held) + held.bytes() })
    }

    pub(super) fn pin(&self, before: CommitTime) -> KeysPin {
        self.0.pins.lock().add(before);
        KeysPin { keys: self.clone(), before, image: OnceLock::new() }
    }

    pub(super) fn oldest_pin(&self) -> CommitTime {
        self.0.pins.lock().times().next().unwrap_or(CommitTime::END)
    }

    /// Holds some `ids` that have got their first rows.
    pub(super) fn hold(&self, ids: &[KeyId]) {
        let HeldState { group, held, blocks, erased, .. } = &mut *self.0.state.write();
        let group = &mut *group.write();
        for &id in ids {
            let is_new = !held.has(id);
            if is_new {
                group.hold(held, id);
            }
            if is_new || erased.remove(&id) {
                let block = id as usize >> group.sizes.block_bits;
                blocks.resize(blocks.len().max(block + 1), BlockHistory::default());
                blocks[block].renew();
            }
        }
    }

    /// Lets go of some `ids`, and has the group do up to these `steps` of its upkeep.
    pub(super) fn let_go(&self, ids: &[KeyId], steps: usize) {
        let HeldState { group, held, blocks, erased, .. } = &mut *self.0.state.write();
        let group = &mut *group.write();
        let block_bits = group.sizes.block_bits;
        for &id in ids {
            erased.remove(&id);
            let block = &mut blocks[id as usize >> block_bits];
            block.released += 1;
            if group.let_go(held, id) || 4 * block.released >= 1 << block_bits {
                block.renew();
            }
        }
        group.collect(2 * steps);
    }

    /// Has the images after `now` lack every key that has no rows. Those that are still held are the `emptied`.
    pub(super) fn erase(&self, now: CommitTime, emptied: impl Iterator<Item = KeyId>) {
        let state = &mut *self.0.state.write();
        state.erased = emptied.collect();
        state.erased_at = now;
        state.blocks.iter_mut().for_each(BlockHistory::renew);
    }
}

impl BlockHistory {
    fn renew(&mut self) {
        *self = Self { version: self.version + 1, released: 0 };
    }
}

impl Drop for HeldState {
    fn drop(&mut self) {
        self.group.abandon(&mut self.held);
    }
}

impl Drop for KeysPin {
    fn drop(&mut self) {
        self.keys.0.pins.lock().remove(self.before);
    }
}
