//! Bounds the memory that readers hold while rows are being sent to them, however many there are and however slowly
//! they read.
//!
//! A reader reserves room before it unpacks or encodes many rows, and each piece is counted until its connection has
//! written it. A reader that keeps up holds next to nothing, so only slow readers use up the room.
//!
//! Invariant: a limited token holds no more than it leaves free, so it cannot keep others from reading.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use deltaflow_cluster::RowSet;
use deltaflow_memory::{NoRoom, Reservation};
use deltaflow_model::{Code, Error, Result};

use crate::budget::AccountCharge;

/// New readers may not take the last part in this many, which is for those that have begun or commit. No reader of
/// a view reserves more at once.
const SPARE_FRACTION: usize = 4;
/// Rows of up to this size are sent without a reservation. A connection's own buffers take as much.
const UNRESERVED_BYTES: usize = 16 << 10;
/// An answer is sent in pieces of about this size, and one that fits in a piece needs no reservation.
const ANSWER_PIECE_BYTES: usize = 128 << 10;
/// How long a subscriber waits for room. A burst of readers that keep up is over sooner.
const MAX_WAIT: Duration = Duration::from_secs(20);
const RETRY_EVERY: Duration = Duration::from_millis(50);

/// One reader's access to the memory for readers.
pub(crate) struct ReaderAccount {
    /// An empty reservation, which names the class and the reader's token.
    memory: Reservation,
    /// The size of this reader's pieces that have yet to be written.
    unwritten_bytes: Arc<AtomicUsize>,
}

/// Memory that is counted until this is dropped.
#[derive(Default)]
pub(crate) struct ReaderRoom {
    charges: Vec<Reservation>,
}

struct CountedPiece {
    bytes: Bytes,
    _reservation: Reservation,
    _unwritten: Option<AccountCharge>,
}

impl ReaderAccount {
    pub(crate) fn new(memory: Reservation) -> Self {
        Self { memory, unwritten_bytes: Arc::default() }
    }

    /// Refuses a new subscriber if readers fill their class, or if the process is full and its own token reads slowly.
    ///
    /// Any other subscriber is let into a full process, where another token may hold all that is assured to readers. It takes
    /// nothing yet, its short lines need no room, and it waits for room for long ones, as those do that have begun.
    pub(crate) fn admit_subscriber(&self) -> Result<()> {
        let of_token = self.memory.holders_other_bytes().unwrap_or(0);
        match self.memory.sibling().grow(0, self.spare_bytes() + of_token) {
            Ok(()) => Ok(()),
            Err(NoRoom::InProcess) if of_token <= ANSWER_PIECE_BYTES => Ok(()),
            Err(NoRoom::InProcess | NoRoom::InClass) => Err(exhausted()),
        }
    }

    /// Reserves what a slow reader of an answer's `rows` would hold, or refuses it.
    pub(crate) fn admit_answer(&self, rows: &RowSet) -> Result<ReaderRoom> {
        match answer_bytes(rows) {
            None => Ok(ReaderRoom::default()),
            Some(bytes) => self.reserve_leaving(bytes, self.spare_bytes()).ok_or_else(exhausted),
        }
    }

    /// The same for the answer of a request that commits, which may take the spare room too. It counts in full, since the
    /// rows of `RETURNING` are all in memory.
    pub(crate) fn admit_answer_of_commit(&self, rows: &RowSet) -> Result<ReaderRoom> {
        match answer_bytes(rows) {
            None => Ok(ReaderRoom::default()),
            Some(bytes) if bytes > self.memory.limit_bytes() => {
                Err(Error::new(Code::TooLarge, "the answer is larger than this node may hold for its readers")
                    .with_hint("Return fewer rows or columns, or raise --memory."))
            }
            Some(bytes) => self.reserve_in_full(bytes, 0).ok_or_else(exhausted),
        }
    }

    /// Reserves `bytes`, if they are free now.
    pub(super) fn try_reserve(&self, bytes: usize) -> Option<ReaderRoom> {
        if bytes <= UNRESERVED_BYTES { Some(ReaderRoom::default()) } else { self.reserve_leaving(bytes, 0) }
    }

    /// Reserves `bytes`, and fails if they do not become free in time.
    pub(super) async fn reserve(&self, bytes: usize) -> Result<ReaderRoom> {
        for _ in 0..MAX_WAIT.as_millis() / RETRY_EVERY.as_millis() {
            match self.try_reserve(bytes) {
                Some(reservation) => return Ok(reservation),
                None => tokio::time::sleep(RETRY_EVERY).await,
            }
        }
        Err(exhausted())
    }

    /// Waits while the room is used up and this reader has yet to take its earlier pieces.
    pub(super) async fn wait_for_turn(&self) {
        while self.unwritten_bytes.load(Relaxed) > 0 && self.reserve_leaving(0, 0).is_none() {
            tokio::time::sleep(RETRY_EVERY).await;
        }
    }

    /// Returns the same `bytes`, which are counted until the last reference to them is dropped.
    pub(super) fn counted(&self, bytes: Bytes) -> Bytes {
        let mut reservation = self.memory.sibling();
        reservation.set(bytes.len());
        let _unwritten = AccountCharge::within(&self.unwritten_bytes, bytes.len(), usize::MAX);
        Bytes::from_owner(CountedPiece { bytes, _reservation: reservation, _unwritten })
    }

    fn spare_bytes(&self) -> usize {
        self.memory.limit_bytes() / SPARE_FRACTION
    }

    fn reserve_leaving(&self, bytes: usize, spare_bytes: usize) -> Option<ReaderRoom> {
        self.reserve_in_full(bytes.min(self.spare_bytes()), spare_bytes)
    }

    fn reserve_in_full(&self, bytes: usize, spare_bytes: usize) -> Option<ReaderRoom> {
        let of_token = self.memory.holders_other_bytes().unwrap_or(0);
        Some(ReaderRoom { charges: vec![self.memory.sibling().grown(bytes, spare_bytes + of_token).ok()?] })
    }
}

impl ReaderRoom {
    pub(super) fn add(&mut self, other: Self) {
        self.charges.extend(other.charges);
    }
}

impl AsRef<[u8]> for CountedPiece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a slow reader of an answer's `rows` holds: their stream, and the pieces in its connection's buffer. It is `None` if they
/// need no reservation.
fn answer_bytes(rows: &RowSet) -> Option<usize> {
    (rows.value_bytes() > ANSWER_PIECE_BYTES).then(|| rows.stream_bytes() + 2 * ANSWER_PIECE_BYTES)
}

fn exhausted() -> Error {
    Error::new(Code::Overloaded, "this node holds as many rows for slow readers as it may")
        .with_hint("Try again shortly, or at another node.")
}

#[cfg(test)]
mod tests {
    use deltaflow_memory::{MemoryClass, MemoryHolder, MemoryTree};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_tokens_slow_readers_leave_room_for_others_and_give_theirs_back() {
        let memory = MemoryTree::new(0);
        let account = |token| ReaderAccount::new(memory.reservation(MemoryClass::Readers, token));
        let hostile = account(Some(MemoryHolder::default()));
        let piece = hostile.counted(vec![0; 1 << 20].into());
        let held = Vec::from_iter(std::iter::from_fn(|| hostile.try_reserve(1 << 20)));
        assert_eq!(hostile.reserve(1 << 20).await.err().unwrap().code, Code::Overloaded);
        let other = account(None);
        assert!(hostile.admit_subscriber().is_err() && other.admit_subscriber().is_ok());
        assert!(other.reserve_leaving(1 << 20, other.spare_bytes()).is_some());
        drop((piece, held));
        assert_eq!(memory.held_bytes(MemoryClass::Readers), 0);
    }

    #[test]
    fn a_full_process_refuses_only_the_subscribers_of_the_token_that_reads_slowly() {
        let memory = MemoryTree::new(0);
        let account = || ReaderAccount::new(memory.reservation(MemoryClass::Readers, Some(MemoryHolder::default())));
        let slow = account();
        let _held = Vec::from_iter((0..20).map(|_| slow.try_reserve(1 << 20).unwrap()));
        assert!(slow.admit_subscriber().is_ok());
        memory.note_measurement(memory.budget_bytes(), memory.budget_bytes());
        assert!(slow.admit_subscriber().is_err());
        assert!(account().admit_subscriber().is_ok());
    }
}
