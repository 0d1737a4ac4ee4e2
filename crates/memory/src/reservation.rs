//! The leaves of the tree, and the holders that they belong to.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::{MemoryClass, MemoryTree};

/// Holders leave this much of a full process to those who have no limits. It is room for 16 sessions.
const ADMINISTRATORS_BYTES: usize = 1 << 20;

/// What one limited token holds in each class. Clones refer to the same holder.
#[derive(Clone, Debug, Default)]
pub struct MemoryHolder(Arc<[AtomicUsize; MemoryClass::COUNT]>);

/// The level of the tree that has refused a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoRoom {
    /// The class has reached its limit.
    InClass,
    /// The class has not, but the process is full.
    InProcess,
}

/// The right to hold some bytes, until it is dropped.
#[derive(Debug)]
pub struct Reservation {
    pub(crate) tree: MemoryTree,
    pub(crate) class: MemoryClass,
    pub(crate) holder: Option<MemoryHolder>,
    pub(crate) bytes: usize,
}

impl Reservation {
    /// The bytes that are reserved.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The limit of the reservation's class.
    pub fn limit_bytes(&self) -> usize {
        self.tree.limit_bytes(self.class)
    }

    /// What the holder's other reservations in this class hold, if there is a holder.
    pub fn holders_other_bytes(&self) -> Option<usize> {
        self.holder.as_ref().map(|holder| holder.0[self.class as usize].load(Relaxed) - self.bytes)
    }

    /// An empty reservation of the same class and holder.
    pub fn sibling(&self) -> Self {
        self.tree.reservation(self.class, self.holder.clone())
    }

    /// Takes `bytes` more, if that leaves `spare_bytes` of the class's limit free and the process has room.
    ///
    /// A holder must also leave as much of the process's room as its other reservations in the class hold. So it cannot
    /// take over half of what it finds, however it divides its requests.
    pub fn grow(&mut self, bytes: usize, spare_bytes: usize) -> Result<(), NoRoom> {
        let root = &self.tree.0;
        let of_class = &root.class_bytes[self.class as usize];
        let limit_bytes = self.limit_bytes().checked_sub(spare_bytes).ok_or(NoRoom::InClass)?;
        let within_limit = |held: usize| held.checked_add(bytes).filter(|&held| held <= limit_bytes);
        let class_bytes = of_class.fetch_update(Relaxed, Relaxed, within_limit).map_err(|_| NoRoom::InClass)? + bytes;
        if self.class.is_under_root() {
            let for_others = self.holders_other_bytes().map_or(0, |held| held + ADMINISTRATORS_BYTES);
            let has_room = |reserved: &usize| self.tree.has_room(self.class, class_bytes, *reserved, for_others);
            if root.reserved_bytes.fetch_update(Relaxed, Relaxed, |held| Some(held + bytes).filter(has_room)).is_err() {
                of_class.fetch_sub(bytes, Relaxed);
                return Err(NoRoom::InProcess);
            }
        }
        self.holder.iter().for_each(|holder| _ = holder.0[self.class as usize].fetch_add(bytes, Relaxed));
        self.bytes += bytes;
        Ok(())
    }

    /// Like [`grow`](Self::grow), but returns the reservation.
    pub fn grown(mut self, bytes: usize, spare_bytes: usize) -> Result<Self, NoRoom> {
        self.grow(bytes, spare_bytes).map(|()| self)
    }

    /// Holds `bytes` from now on, even if there is no room, for what cannot be refused. Later reservations find less.
    pub fn set(&mut self, bytes: usize) {
        let growth = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if growth != 0 {
            let root = &self.tree.0;
            let of_holder = self.holder.as_ref().map(|holder| &holder.0[self.class as usize]);
            let of_root = self.class.is_under_root().then_some(&root.reserved_bytes);
            for total in [of_holder, Some(&root.class_bytes[self.class as usize]), of_root].into_iter().flatten() {
                total.fetch_add(growth, Relaxed);
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set(0);
    }
}
