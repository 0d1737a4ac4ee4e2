//! Keeps what an operator has learned about some keys of its state, to spare it reading them again.
//!
//! Invariant: a memo only saves time. It may be forgotten at any moment, and no checkpoint has it.

use std::sync::Arc;

use deltaflow_model::Value;
use foldhash::HashMap;

use crate::format::Groups;
use crate::memory::{BufferCharge, MemoryBudget};

/// Nothing is kept for a larger key, since the key would take more than its memo.
const MAX_KEY_BYTES: usize = 1 << 10;
/// A full memo begins again after this many refusals for each key that it has, so that filling it is a small part of the work.
const REFUSALS_PER_KEY: usize = 64;

/// A memo for each of some keys.
pub struct KeyMemo<T> {
    /// Each memo with its size.
    by_key: HashMap<Vec<Value>, (T, usize)>,
    /// Room for the key that is sought.
    key: Vec<Value>,
    bytes: usize,
    max_bytes: usize,
    refusals: usize,
    /// It follows `bytes` once for each batch, since it changes counts that all workers share.
    charge: BufferCharge,
}

/// What is known about one key. The default knows nothing.
pub trait Memo: Default {
    /// The memory that it has allocated. A memo that has none is not kept.
    fn heap_bytes(&self) -> usize;
}

impl<T: Memo> KeyMemo<T> {
    /// Begins with nothing known. What is learned is charged to `memory`.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self {
            by_key: HashMap::default(),
            key: Vec::new(),
            bytes: 0,
            max_bytes: memory.cache_bytes(),
            refusals: 0,
            charge: BufferCharge::new(memory),
        }
    }

    /// Whether no key has a memo.
    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    /// The memory that the memos take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Lets `work` read and change the memo for the key of one `group` of `groups`.
    #[inline]
    pub fn update<R>(&mut self, groups: &Groups, group: usize, work: impl FnOnce(&mut T) -> R) -> R {
        self.seek(groups, group);
        let key_bytes = self.key.iter().map(value_bytes).sum::<usize>();
        let entry_bytes = |memo: &T| match memo.heap_bytes() {
            0 => 0,
            bytes => size_of::<(Vec<Value>, T, usize)>() + key_bytes + bytes,
        };
        if let Some((memo, bytes)) = self.by_key.get_mut(&self.key) {
            let outcome = work(memo);
            self.bytes -= std::mem::replace(bytes, entry_bytes(memo));
            self.bytes += *bytes;
            if *bytes == 0 {
                self.by_key.remove(&self.key);
            }
            return outcome;
        }
        let mut memo = T::default();
        let outcome = work(&mut memo);
        let bytes = entry_bytes(&memo);
        if bytes > 0 && key_bytes <= MAX_KEY_BYTES {
            self.bytes += bytes;
            self.by_key.insert(self.key.clone(), (memo, bytes));
        }
        self.key.clear();
        outcome
    }

    /// Does an [`update`](Self::update), unless the key is new and the memos already take as much as one cache may. So
    /// that keys which have become busy get their turn, everything is forgotten after many such refusals.
    pub fn update_if_room(&mut self, groups: &Groups, group: usize, work: impl FnOnce(&mut T)) {
        self.seek(groups, group);
        if self.bytes < self.max_bytes || self.by_key.contains_key(&self.key) {
            return self.update(groups, group, work);
        }
        self.refusals += 1;
        if self.refusals > REFUSALS_PER_KEY * self.by_key.len() {
            self.trim(0);
        }
    }

    /// Forgets everything if memory is short, or if there are more than `max_keys`, as there are once most keys have left
    /// the state. Call it for each batch of updates.
    pub fn trim(&mut self, max_keys: usize) {
        self.charge.set(self.bytes);
        if self.charge.is_over_share() || self.by_key.len() > max_keys {
            self.by_key = HashMap::default();
            self.bytes = 0;
            self.refusals = 0;
            self.charge.set(0);
        }
    }

    #[inline]
    fn seek(&mut self, groups: &Groups, group: usize) {
        let row = groups.rows_of(group).start;
        self.key.clear();
        self.key.extend(groups.key.iter().map(|&column| groups.rows.column(column).get(row).to_value()));
    }
}

pub(crate) fn value_bytes(value: &Value) -> usize {
    size_of::<Value>() + if let Value::Bytes(bytes) = value { bytes.len() } else { 0 }
}
