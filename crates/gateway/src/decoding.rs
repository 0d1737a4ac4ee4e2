//! Chooses where input is decoded, so that no client's input holds up another's.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use deltaflow_codec::decode::{MAX_BYTES, Quota};
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::{preemption, work};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Gateway;
use crate::access::Principal;
use crate::budget::{Allowance, ByteBudget};
use crate::offload::{offload, offload_decoding};

/// The inputs that are being decoded may take one part in this many of the memory budget.
const ROOM_FRACTION: usize = 4;
/// One input's cells may take one part in this many of the memory budget. The gateway, the replica and compaction each
/// hold them, and a run of such inputs was measured at nine times the size of one.
const CELL_FRACTION: usize = 16;
/// Under any budget, an input has room for the cells of 100,000 rows of 19 text columns.
const MIN_CELL_BYTES: usize = 32 << 20;
/// One input, and its values once it is decoded, may take one part in this many of the memory budget. A run of batches
/// of wide rows was measured at eight times the size of one.
const INPUT_FRACTION: usize = 16;
/// Under any budget, an input has room for the largest row, and for a batch of the Python client.
const MIN_INPUT_BYTES: usize = 20 << 20;
/// A smaller budget serves only to force state onto the disk, and a larger one has room for any inputs.
const MIN_BUDGET_BYTES: usize = 256 << 20;
const MAX_BUDGET_BYTES: usize = 64 << 30;
/// An input is first decoded with room for this many times its size, or for [`MIN_USUAL_BYTES`] if that is more.
const USUAL_EXPANSION: usize = 4;
const MIN_USUAL_BYTES: usize = 4 << 20;
/// The work that a table's defaults may take on an async thread, which is a few milliseconds. No quota is charged for it.
const QUICK_UNITS: usize = 1 << 20;
/// How long a limited token's input may keep its room while another's waits, if it has defaults or constraints left to
/// evaluate. That gives each row of the largest batch 0.1 ms, which is far more than ordinary ones take.
const TIME_SLICE: Duration = Duration::from_secs(10);

/// The memory that inputs may take while they are being decoded.
pub(crate) struct DecodingRoom {
    pub(crate) max_input_bytes: usize,
    /// The budget for HTTP bodies. A batch counts until its stamp, since it is held several times over, by the gateway,
    /// the log and its readers.
    pub(crate) bodies: ByteBudget,
    max_cell_bytes: usize,
    total_mib: usize,
    free_mib: Arc<Semaphore>,
    waiters: Waiters,
    /// The budget for what decoded rows take beyond the usual for their input's size, while they await their stamp.
    expansion: ByteBudget,
}

/// The name of a limited token, or `None` for any other caller.
type InputSender = Option<Arc<str>>;

/// The senders of the inputs that wait for room. Each input owns its entry, which so ends when it stops waiting.
#[derive(Clone, Default)]
struct Waiters(Arc<Mutex<Vec<Weak<InputSender>>>>);

impl Gateway {
    /// Runs `decode`, which must stay within the quota that it is given, on an input of `sent_bytes`.
    ///
    /// An input of at most `quick_bytes` is first tried on this async thread, with a quota of about a millisecond. If
    /// that is too little, or the input is larger, it waits for one of its token's permits and for room, and is
    /// decoded on another thread. There it fails with [`Code::Overloaded`] if it outlasts its [`TIME_SLICE`].
    pub(crate) async fn decode<T, F>(
        &self,
        caller: &Principal,
        sent_bytes: usize,
        quick_bytes: usize,
        decode: F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Fn(Quota) -> Result<T> + Send + 'static,
    {
        let max_bytes = self.decoding_room.max_input_bytes;
        if sent_bytes > max_bytes {
            let message =
                format!("the input is larger than {} MiB, which is all that --memory allows", max_bytes >> 20);
            return Err(Error::new(Code::TooLarge, message).with_hint("Send it in several parts."));
        }
        if sent_bytes <= quick_bytes {
            match work::within(QUICK_UNITS, || decode(Quota::QUICK)) {
                None => {}
                Some(Err(error)) if error.code == Code::TooLarge => {}
                Some(outcome) => return outcome,
            }
        }
        let permit = self.decoding_permit(caller).await;
        self.make_room_for_input(sent_bytes).await;
        let attempt = async |quota: Quota, decode: F, permit| {
            let sender = caller.limited().map(|token| token.name.clone());
            let room = self.decoding_room.reserve(&sender, sent_bytes + quota.peak_bytes()).await;
            let waiters = self.decoding_room.waiters.clone();
            // The permit and the room are held until the work ends, even if the client has disconnected.
            offload_decoding(move || {
                let _room = room;
                let started = Instant::now();
                let must_stop = move || started.elapsed() > TIME_SLICE && waiters.preempt(&sender);
                let outcome = preemption::unless(must_stop, || decode(quota));
                (outcome.unwrap_or_else(|| Err(preempted())), decode, permit)
            })
            .await
        };
        // Few inputs need all that they may have, and reserving that would keep others from being decoded meanwhile.
        let whole = Quota::for_input(sent_bytes).with_cells_at_most(self.decoding_room.max_cell_bytes);
        let whole = whole.with_values_at_most(max_bytes);
        let usual = whole.at_most(usual_bytes(sent_bytes));
        match attempt(usual, decode, permit).await {
            (Err(error), decode, permit) if error.code == Code::TooLarge && usual.peak_bytes() < whole.peak_bytes() => {
                attempt(whole, decode, permit).await.0
            }
            (outcome, ..) => outcome,
        }
    }

    /// If an input of this size is large for the process, evicts state so that the copies of all input fit.
    pub(crate) async fn make_room_for_input(&self, bytes: usize) {
        let memory = self.replicas.row_store().memory();
        if memory.is_large_input(bytes) {
            let memory = Arc::clone(memory);
            let all_bytes = self.budget.spent_bytes().max(bytes);
            offload(move || memory.make_room_for_input(all_bytes)).await;
        }
    }
}

impl DecodingRoom {
    /// The room in a process whose memory budget is `budget_bytes`.
    pub(crate) fn within(budget_bytes: usize) -> Self {
        let budget_bytes = budget_bytes.clamp(MIN_BUDGET_BYTES, MAX_BUDGET_BYTES);
        let total_mib = (budget_bytes / ROOM_FRACTION) >> 20;
        let max_cell_bytes = (budget_bytes / CELL_FRACTION).max(MIN_CELL_BYTES);
        let input_bytes = (budget_bytes / INPUT_FRACTION).max(MIN_INPUT_BYTES);
        Self {
            max_input_bytes: input_bytes.min(MAX_BYTES),
            bodies: ByteBudget::new(2 * input_bytes),
            max_cell_bytes,
            total_mib,
            free_mib: Arc::new(Semaphore::new(total_mib)),
            waiters: Waiters::default(),
            expansion: ByteBudget::new(2 * max_cell_bytes),
        }
    }

    /// Makes room to keep the `row_bytes` that an input of `sent_bytes` has been decoded to, or fails with
    /// [`Code::Overloaded`]. Ordinary inputs need none, and any one input fits alone.
    pub(crate) fn keep(&self, sent_bytes: usize, row_bytes: usize) -> Result<Allowance> {
        let mut allowance = self.expansion.empty_allowance(None);
        allowance.grow(row_bytes.saturating_sub(usual_bytes(sent_bytes)).min(self.max_cell_bytes)).map(|()| allowance)
    }

    /// Waits until `bytes` are free, or all the room if that is less.
    async fn reserve(&self, sender: &InputSender, bytes: usize) -> OwnedSemaphorePermit {
        let mib = bytes.div_ceil(1 << 20).min(self.total_mib) as u32;
        if let Ok(room) = self.free_mib.clone().try_acquire_many_owned(mib) {
            return room;
        }
        let _entry = self.waiters.add(sender);
        self.free_mib.clone().acquire_many_owned(mib).await.expect("the semaphore is never closed")
    }
}

impl Waiters {
    /// Counts `sender` as waiting until the result is dropped.
    fn add(&self, sender: &InputSender) -> Arc<InputSender> {
        let entry = Arc::new(sender.clone());
        let mut entries = self.0.lock().unwrap();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(&entry));
        entry
    }

    /// Whether `holder` is a limited token, and someone else is waiting.
    fn preempt(&self, holder: &InputSender) -> bool {
        holder.is_some() && self.0.lock().unwrap().iter().filter_map(Weak::upgrade).any(|waiter| *waiter != *holder)
    }
}

fn preempted() -> Error {
    let seconds = TIME_SLICE.as_secs();
    let message =
        format!("the table's defaults and constraints took over {seconds} s for this input, while others waited");
    Error::new(Code::Overloaded, message).with_hint("Send it again later, and send fewer rows at a time.")
}

/// The most that an ordinary input of this size expands to.
fn usual_bytes(sent_bytes: usize) -> usize {
    (USUAL_EXPANSION * sent_bytes).max(MIN_USUAL_BYTES)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn inputs_wait_for_room_and_one_that_needs_more_than_there_is_goes_alone() {
        let room = DecodingRoom::within(1 << 30);
        let small = [room.reserve(&None, 100 << 20).await, room.reserve(&None, 100 << 20).await];
        assert!(room.reserve(&None, 100 << 20).now_or_never().is_none());
        drop(small);
        let _huge = room.reserve(&None, 1 << 30).await;
        assert!(room.reserve(&None, 1).now_or_never().is_none());
    }

    #[tokio::test]
    async fn only_a_limited_token_is_preempted_and_only_while_someone_else_waits() {
        let room = DecodingRoom::within(1 << 30);
        let holder = Some("holder".into());
        let _all = room.reserve(&holder, 1 << 30).await;
        let mut own = room.reserve(&holder, 1).boxed();
        assert!((&mut own).now_or_never().is_none());
        assert!(!room.waiters.preempt(&holder));
        for other in [None, Some("other".into())] {
            let mut waiting = room.reserve(&other, 1).boxed();
            assert!((&mut waiting).now_or_never().is_none());
            assert!(room.waiters.preempt(&holder));
            assert!(!room.waiters.preempt(&None));
            drop(waiting);
            assert!(!room.waiters.preempt(&holder));
        }
    }

    #[test]
    fn rows_that_are_far_larger_than_their_input_are_deferred_while_others_are_kept() {
        let room = DecodingRoom::within(1 << 30);
        let _sparse = room.keep(1 << 20, 200 << 20).unwrap();
        assert_eq!(room.keep(1 << 20, 200 << 20).err().map(|error| error.code), Some(Code::Overloaded));
        assert!(room.keep(60 << 20, 200 << 20).is_ok());
    }
}
