//! Chooses where input is decoded, so that no client's input holds up another's.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use deltaflow_codec::decode::{MAX_BYTES, Quota};
use deltaflow_memory::{MemoryClass, MemoryTree, Reservation};
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::{preemption, work};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::Gateway;
use crate::access::Principal;
use crate::budget::Allowance;
use crate::offload::{offload, offload_decoding};

/// This is room to decode any inputs.
const MAX_ROOM_BYTES: usize = 16 << 30;
/// The gateway, the log and the replica were measured to hold this many copies of a large input's rows at once.
const COPIES: usize = 4;
/// How long a large input waits for room for those, in rounds. Earlier input has been applied by then, so what still fills the
/// process will not go away by waiting.
const WAIT_ROUNDS: usize = 60;
const WAIT_ROUND: Duration = Duration::from_millis(50);
/// An input is first decoded with room for this many times its size, or for [`MIN_USUAL_BYTES`] if that is more.
const USUAL_EXPANSION: usize = 4;
const MIN_USUAL_BYTES: usize = 4 << 20;
/// The work that a table's defaults may take on an async thread, which is a few milliseconds. No quota is charged for it.
const QUICK_UNITS: usize = 1 << 20;
/// How long a limited token's input may keep its room while another's waits, if it has defaults or constraints left to
/// evaluate. That gives each row of the largest batch 0.1 ms, which is far more than ordinary ones take.
const TIME_SLICE: Duration = Duration::from_secs(10);
/// How long an input preempts no other after it has first been preempted.
const FIRST_BACKOFF: Duration = Duration::from_secs(20);
/// How many preempted inputs are remembered. Each took a [`TIME_SLICE`], so an input is forgotten only after many minutes.
const MAX_PREEMPTED_INPUTS: usize = 1024;

/// The memory that inputs may take while they are being decoded.
pub(crate) struct DecodingRoom {
    pub(crate) max_input_bytes: usize,
    memory: MemoryTree,
    max_cell_bytes: usize,
    total_mib: usize,
    free_mib: Arc<Semaphore>,
    waiters: Waiters,
    /// Held by the one large input that is waiting for the process to have room.
    large_turn: tokio::sync::Mutex<()>,
}

/// The name of a limited token, or `None` for any other caller.
type InputSender = Option<Arc<str>>;

/// Enough to recognise an input that is resent. One that is mistaken for another only waits for longer.
#[derive(Clone)]
struct InputId {
    sender: InputSender,
    sent_bytes: usize,
}

/// An input that has been preempted, and that preempts no other until its `backoff` has passed `since` then.
struct PreemptedInput {
    id: InputId,
    since: Instant,
    backoff: Duration,
}

/// Decides when an input must give its room to those that wait.
///
/// An input that has been preempted preempts no other for a while, or two slow ones would stop each other for ever. That
/// while ends, or an endless input would keep it out. It doubles each time, so that one of two slow inputs finishes.
#[derive(Clone, Default)]
struct Waiters {
    /// The inputs that wait for room. Each input owns its entry, which so ends when it stops waiting.
    waiting: Arc<Mutex<Vec<Weak<InputId>>>>,
    /// The inputs that have been preempted and not decoded since, the latest last.
    preempted: Arc<Mutex<VecDeque<PreemptedInput>>>,
}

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
            match work::try_all_within(QUICK_UNITS, || decode(Quota::QUICK)) {
                None => {}
                Some(Err(error)) if error.code == Code::TooLarge => {}
                Some(outcome) => return outcome,
            }
        }
        let permit = self.decoding_permit(caller).await;
        self.make_room_for_input(sent_bytes).await;
        let copies = self.wait_for_room_to_copy(sent_bytes).await;
        let attempt = async |quota: Quota, decode: F, permit| {
            let input = InputId { sender: caller.limited().map(|token| token.name.clone()), sent_bytes };
            let room = self.decoding_room.reserve(&input, sent_bytes + quota.peak_bytes()).await;
            let waiters = self.decoding_room.waiters.clone();
            // The permit and the room are held until the work ends, even if the client has disconnected.
            offload_decoding(move || {
                let _room = room;
                let started = Instant::now();
                let outcome = waiters.run(&input, move || started.elapsed() > TIME_SLICE, || decode(quota));
                (outcome, decode, permit)
            })
            .await
        };
        // Few inputs need all that they may have, and reserving that would keep others from being decoded meanwhile.
        let whole = Quota::for_input(sent_bytes).with_cells_at_most(self.decoding_room.max_cell_bytes);
        let whole = whole.with_values_at_most(max_bytes);
        let usual = whole.at_most(usual_bytes(sent_bytes));
        match attempt(usual, decode, permit).await {
            (Err(error), decode, permit) if error.code == Code::TooLarge && usual.peak_bytes() < whole.peak_bytes() => {
                drop(copies);
                let _copies =
                    self.wait_for_room_to_copy(whole.peak_bytes().min(self.decoding_room.max_cell_bytes)).await;
                attempt(whole, decode, permit).await.0
            }
            (outcome, ..) => outcome,
        }
    }

    /// If rows of this size are large for the process, waits a while until their copies fit beside those of earlier input.
    async fn wait_for_room_to_copy(&self, bytes: usize) -> Option<Reservation> {
        let process = self.replicas.row_store().memory();
        if !process.is_large_input(bytes) {
            return None;
        }
        let _turn = self.decoding_room.large_turn.lock().await;
        for _ in (0..WAIT_ROUNDS).take_while(|_| !process.fits(COPIES * bytes)) {
            tokio::time::sleep(WAIT_ROUND).await;
        }
        let mut copies = self.memory.reservation(MemoryClass::Decoding, None);
        copies.set(COPIES * bytes);
        Some(copies)
    }

    /// If an input of this size is large for the process, evicts state so that the copies of all input fit.
    pub(crate) async fn make_room_for_input(&self, bytes: usize) {
        let memory = self.replicas.row_store().memory();
        if memory.is_large_input(bytes) {
            let memory = Arc::clone(memory);
            let all_bytes = self.input_bytes().max(bytes);
            offload(move || memory.make_room_for_input(all_bytes)).await;
        }
    }
}

impl DecodingRoom {
    /// The room in the process that has this `memory`. One input may take half of the room for bodies, and of that for expansion.
    pub(crate) fn within(memory: &MemoryTree) -> Self {
        let total_mib = memory.limit_bytes(MemoryClass::Decoding).min(MAX_ROOM_BYTES) >> 20;
        Self {
            max_input_bytes: (memory.limit_bytes(MemoryClass::Bodies) / 2).min(MAX_BYTES),
            memory: memory.clone(),
            max_cell_bytes: memory.limit_bytes(MemoryClass::Expansion) / 2,
            total_mib,
            free_mib: Arc::new(Semaphore::new(total_mib)),
            waiters: Waiters::default(),
            large_turn: tokio::sync::Mutex::default(),
        }
    }

    /// Makes room to keep the `row_bytes` that an input of `sent_bytes` has been decoded to, or fails with
    /// [`Code::Overloaded`]. Ordinary inputs need none, and any one input fits alone.
    pub(crate) fn keep(&self, sent_bytes: usize, row_bytes: usize) -> Result<Allowance> {
        let mut allowance = Allowance(self.memory.reservation(MemoryClass::Expansion, None));
        allowance.grow(row_bytes.saturating_sub(usual_bytes(sent_bytes)).min(self.max_cell_bytes)).map(|()| allowance)
    }

    /// Waits until `bytes` are free, or all the room if that is less.
    async fn reserve(&self, input: &InputId, bytes: usize) -> OwnedSemaphorePermit {
        let mib = bytes.div_ceil(1 << 20).min(self.total_mib) as u32;
        if let Ok(room) = self.free_mib.clone().try_acquire_many_owned(mib) {
            return room;
        }
        let _entry = self.waiters.add(input);
        self.free_mib.clone().acquire_many_owned(mib).await.expect("the semaphore is never closed")
    }
}

impl Waiters {
    /// Runs `decode` for an input that holds room. Once it `is_overdue`, it gives way to any other that may preempt it.
    fn run<T>(
        &self,
        input: &InputId,
        is_overdue: impl Fn() -> bool + 'static,
        decode: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let waiters = self.clone();
        let holder = input.sender.clone();
        let outcome = preemption::unless(move || is_overdue() && waiters.preempt(&holder), decode);
        let mut inputs = self.preempted.lock().unwrap();
        match outcome {
            None => match inputs.iter_mut().find(|other| other.id.resembles(input)) {
                None => inputs.push_back(PreemptedInput {
                    id: input.clone(),
                    since: Instant::now(),
                    backoff: FIRST_BACKOFF,
                }),
                // Otherwise another token could make its backoff last for hours, by stopping it ten times in a row.
                Some(known) if known.is_backing_off() => {}
                Some(known) => (known.since, known.backoff) = (Instant::now(), 2 * known.backoff),
            },
            Some(Ok(_)) => inputs.retain(|other| !other.id.resembles(input)),
            // An input that is too large for its first quota waits again, for a larger one.
            Some(Err(_)) => {}
        }
        if inputs.len() > MAX_PREEMPTED_INPUTS {
            inputs.pop_front();
        }
        outcome.unwrap_or_else(|| Err(preempted()))
    }

    /// Counts `input` as waiting until the result is dropped.
    fn add(&self, input: &InputId) -> Arc<InputId> {
        let entry = Arc::new(input.clone());
        let mut entries = self.waiting.lock().unwrap();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(&entry));
        entry
    }

    /// Whether `holder` is a limited token, and someone else is waiting who is not backing off.
    fn preempt(&self, holder: &InputSender) -> bool {
        let is_backing_off = |input: &InputId| {
            self.preempted.lock().unwrap().iter().any(|it| it.id.resembles(input) && it.is_backing_off())
        };
        let preempts = |waiter: Arc<InputId>| waiter.sender != *holder && !is_backing_off(&waiter);
        holder.is_some() && self.waiting.lock().unwrap().iter().filter_map(Weak::upgrade).any(preempts)
    }
}

impl InputId {
    /// Whether `other` may be this input again. A client that is refused often sends a few rows more or fewer.
    fn resembles(&self, other: &Self) -> bool {
        self.sender == other.sender
            && self.sent_bytes.abs_diff(other.sent_bytes) <= self.sent_bytes.min(other.sent_bytes)
    }
}

impl PreemptedInput {
    fn is_backing_off(&self) -> bool {
        self.since.elapsed() < self.backoff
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

    const UNLIMITED: InputId = InputId { sender: None, sent_bytes: 0 };

    fn input(token: &str, sent_bytes: usize) -> InputId {
        InputId { sender: Some(token.into()), sent_bytes }
    }

    #[tokio::test]
    async fn inputs_wait_for_room_and_one_that_needs_more_than_there_is_goes_alone() {
        let room = DecodingRoom::within(&MemoryTree::new(1 << 30));
        let small = [room.reserve(&UNLIMITED, 100 << 20).await, room.reserve(&UNLIMITED, 100 << 20).await];
        assert!(room.reserve(&UNLIMITED, 100 << 20).now_or_never().is_none());
        drop(small);
        let _huge = room.reserve(&UNLIMITED, 1 << 30).await;
        assert!(room.reserve(&UNLIMITED, 1).now_or_never().is_none());
    }

    #[tokio::test]
    async fn only_a_limited_token_is_preempted_and_only_while_someone_else_waits() {
        let room = DecodingRoom::within(&MemoryTree::new(1 << 30));
        let holder = input("holder", 1);
        let _all = room.reserve(&holder, 1 << 30).await;
        let mut own = room.reserve(&holder, 1).boxed();
        assert!((&mut own).now_or_never().is_none());
        assert!(!room.waiters.preempt(&holder.sender));
        for other in [UNLIMITED, input("other", 1)] {
            let mut waiting = room.reserve(&other, 1).boxed();
            assert!((&mut waiting).now_or_never().is_none());
            assert!(room.waiters.preempt(&holder.sender));
            assert!(!room.waiters.preempt(&None));
            drop(waiting);
            assert!(!room.waiters.preempt(&holder.sender));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_preempted_input_that_is_resent_waits_its_turn_but_other_inputs_of_its_token_do_not() {
        let room = DecodingRoom::within(&MemoryTree::new(1 << 30));
        let _all = room.reserve(&UNLIMITED, 1 << 30).await;
        let gives_way = |holder: &InputId, waiter: &InputId| {
            let mut waiting = room.reserve(waiter, 1).boxed();
            assert!((&mut waiting).now_or_never().is_none());
            let decode = || {
                preemption::point();
                Ok(())
            };
            room.waiters.run(holder, || true, decode).is_err()
        };
        let van = input("van", 5_000_000);
        let truck = input("truck", 5_000_000);
        assert!(gives_way(&van, &truck));
        assert!(!gives_way(&truck, &van));
        assert!(!gives_way(&truck, &input("van", 4_999_949)), "a resend with a row fewer is the same input");
        assert!(gives_way(&truck, &input("van", 700_000)));
        // Both have now been preempted. Once one has been decoded, the next of its size is a new input.
        assert!(!gives_way(&van, &truck));
        assert!(gives_way(&truck, &van));
    }

    #[tokio::test(start_paused = true)]
    async fn a_preempted_input_waits_for_a_limited_time_which_doubles_once_it_has_passed() {
        let room = DecodingRoom::within(&MemoryTree::new(1 << 30));
        let _all = room.reserve(&UNLIMITED, 1 << 30).await;
        let [van, thief] = [input("van", 1), input("thief", 1)];
        let decode = || {
            preemption::point();
            Ok(())
        };
        for seconds in [20, 40, 80] {
            let mut waiting = room.reserve(&thief, 1).boxed();
            assert!((&mut waiting).now_or_never().is_none());
            for _ in 0..10 {
                assert!(room.waiters.run(&van, || true, decode).is_err());
            }
            drop(waiting);
            tokio::time::advance(Duration::from_secs(seconds - 1)).await;
            let mut resent = room.reserve(&van, 1).boxed();
            assert!((&mut resent).now_or_never().is_none());
            assert!(!room.waiters.preempt(&thief.sender));
            tokio::time::advance(Duration::from_secs(1)).await;
            assert!(room.waiters.preempt(&thief.sender));
        }
    }

    #[test]
    fn rows_that_are_far_larger_than_their_input_are_deferred_while_others_are_kept() {
        let room = DecodingRoom::within(&MemoryTree::new(1 << 30));
        let _sparse = room.keep(1 << 20, 200 << 20).unwrap();
        assert_eq!(room.keep(1 << 20, 200 << 20).err().map(|error| error.code), Some(Code::Overloaded));
        assert!(room.keep(60 << 20, 200 << 20).is_ok());
    }
}
