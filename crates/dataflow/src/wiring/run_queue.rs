//! Keeps the frontier of each of a worker's streams, and decides which task must be looked at next.
//!
//! Every frontier moves at every tick, but most operators have no input on most workers. Such an operator *rests*: the
//! run queue moves its frontier along with its inputs', and does not visit it. The run queue is one array in the order of the
//! dataflow, so that takes a few nanoseconds, where a visit would miss the cache five times.
//!
//! Invariant: a task that is sent changes, or is dropped, stops resting before its inputs' frontiers move again.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use deltaflow_model::{CommitTime, prefetch_at};
use smallvec::SmallVec;

use super::PostedFrontier;
use super::scheduler::ScheduledTask;

thread_local! {
    /// A thread runs one worker.
    static RUN_QUEUE: RefCell<RunQueue> = const {
        RefCell::new(RunQueue { streams: Vec::new(), frontiers: Vec::new(), due: Vec::new(), first_word: 0, survivors: 0, numbering: 0 })
    };
}

/// The frontier of one stream, and thereby the place in the run queue of the task that writes it, if a task does.
#[derive(Clone)]
pub(super) struct StreamFrontier {
    /// The stream's position, which changes when streams that are gone are forgotten.
    position: Rc<Cell<u32>>,
    /// A [numbering](RunQueue::numbering) and the position under it, which spares a miss in the cache.
    known: Cell<(u32, u32)>,
}

struct RunQueue {
    /// The streams in the order in which they were made, which as a rule puts a task after its inputs.
    streams: Vec<RunQueueEntry>,
    /// The frontier of each stream. These are read in any order, and fit in the cache only if they lie together.
    frontiers: Vec<CommitTime>,
    /// One bit for each stream, which is set if its task has been woken or one of its inputs has advanced.
    due: Vec<u64>,
    /// No earlier word of `due` has a bit set.
    first_word: usize,
    /// How many streams were left when those that are gone were last forgotten.
    survivors: usize,
    /// How many times that has been done.
    numbering: u32,
}

#[derive(Default)]
struct RunQueueEntry {
    is_resting: bool,
    /// The positions of the streams that this one's task reads, and of those whose tasks read this one.
    inputs: SmallVec<[u32; 4]>,
    readers: SmallVec<[u32; 4]>,
    /// Where other threads learn of the frontier, if they must.
    posted: Option<PostedFrontier>,
    task: Weak<ScheduledTask>,
    position: Weak<Cell<u32>>,
}

/// Takes the first task that needs a visit, after moving the frontiers of the resting ones before it.
pub(super) fn next_task() -> Option<Rc<ScheduledTask>> {
    RUN_QUEUE.with_borrow_mut(|queue| {
        loop {
            let position = queue.take_first_due()?;
            let entry = &queue.streams[position];
            if entry.is_resting {
                let least = entry.inputs.iter().map(|&input| queue.frontiers[input as usize]).min();
                queue.advance(position, least.expect("an operator has an input"));
            } else if let Some(task) = entry.task.upgrade() {
                queue.prefetch_next_task();
                return Some(task);
            }
        }
    })
}

/// Whether [`next_task`] has anything to do.
pub(super) fn has_due_tasks() -> bool {
    RUN_QUEUE.with_borrow(|queue| queue.due[queue.first_word..].iter().any(|&word| word != 0))
}

/// Has every task visited once, whether it rests or not.
pub(super) fn wake_all() {
    RUN_QUEUE.with_borrow_mut(|queue| (0..queue.streams.len()).for_each(|position| queue.wake(position)));
}

/// Prefetches what `weak` points to, with the two counts that precede it.
#[inline]
pub(super) fn prefetch_rc<T>(weak: &Weak<T>) {
    const COUNTS_BYTES: usize = 2 * size_of::<usize>();
    prefetch_at(weak.as_ptr().addr().wrapping_sub(COUNTS_BYTES), COUNTS_BYTES + size_of::<T>());
}

impl Default for StreamFrontier {
    fn default() -> Self {
        RUN_QUEUE.with_borrow_mut(|queue| {
            if queue.streams.len() > 2 * queue.survivors + 64 {
                queue.forget_unused();
            }
            let position = Rc::new(Cell::new(queue.streams.len() as u32));
            queue.streams.push(RunQueueEntry { position: Rc::downgrade(&position), ..RunQueueEntry::default() });
            queue.frontiers.push(CommitTime::default());
            queue.due.resize(queue.streams.len().div_ceil(64), 0);
            Self { known: (queue.numbering, position.get()).into(), position }
        })
    }
}

impl StreamFrontier {
    pub(super) fn get(&self) -> CommitTime {
        self.with(|queue, own| queue.frontiers[own])
    }

    /// Moves the frontier, unless it is there already. The stream's readers will be told.
    pub(super) fn advance_to(&self, frontier: CommitTime) {
        self.with(|queue, own| queue.advance(own, frontier));
    }

    /// Tells other threads of each move, through `posted`.
    pub(super) fn is_posted_as(&self, posted: PostedFrontier) {
        self.with(|queue, own| queue.streams[own].posted = Some(posted));
    }

    pub(super) fn is_written_by(&self, task: &Rc<ScheduledTask>) {
        self.with(|queue, own| queue.streams[own].task = Rc::downgrade(task));
    }

    /// Records that the stream's task reads `input`, and wakes the task.
    pub(super) fn follow(&self, input: &Self) {
        self.with(|queue, own| {
            queue.streams[own].inputs.push(input.position.get());
            queue.streams[input.position.get() as usize].readers.push(own as u32);
            queue.wake(own);
        });
    }

    /// Has the stream's task visited in the present sweep or the next, and then whenever one of its inputs advances.
    pub(super) fn wake(&self) {
        self.with(RunQueue::wake);
    }

    /// Makes the frontier the least of its inputs', until the task is woken.
    pub(super) fn rest(&self) {
        self.with(|queue, own| queue.streams[own].is_resting = true);
    }

    /// Leaves the frontier where it is for good, since the task is gone.
    pub(super) fn stop(&self) {
        self.with(|queue, own| {
            queue.streams[own].is_resting = false;
            queue.streams[own].posted = None;
        });
    }

    fn with<T>(&self, act: impl FnOnce(&mut RunQueue, usize) -> T) -> T {
        RUN_QUEUE.with_borrow_mut(|queue| {
            if self.known.get().0 != queue.numbering {
                self.known.set((queue.numbering, self.position.get()));
            }
            act(queue, self.known.get().1 as usize)
        })
    }
}

impl RunQueue {
    fn advance(&mut self, position: usize, frontier: CommitTime) {
        if frontier > self.frontiers[position] {
            self.frontiers[position] = frontier;
            let entry = &self.streams[position];
            entry.posted.iter().for_each(|posted| posted.advance_to(frontier));
            for reader in 0..entry.readers.len() {
                self.make_due(self.streams[position].readers[reader] as usize);
            }
        }
    }

    fn wake(&mut self, position: usize) {
        self.streams[position].is_resting = false;
        self.make_due(position);
    }

    fn make_due(&mut self, position: usize) {
        self.due[position / 64] |= 1 << (position % 64);
        self.first_word = self.first_word.min(position / 64);
    }

    fn take_first_due(&mut self) -> Option<usize> {
        while *self.due.get(self.first_word)? == 0 {
            self.first_word += 1;
        }
        let word = &mut self.due[self.first_word];
        let bit = word.trailing_zeros() as usize;
        *word &= *word - 1;
        Some(64 * self.first_word + bit)
    }

    /// Prefetches the task that will probably be visited after the one that has just been taken.
    fn prefetch_next_task(&self) {
        let mut word = self.due[self.first_word];
        while word != 0 {
            let entry = &self.streams[64 * self.first_word + word.trailing_zeros() as usize];
            if !entry.is_resting {
                return prefetch_rc(&entry.task);
            }
            word &= word - 1;
        }
    }

    /// Removes the streams that nothing writes or reads any more, and renumbers the others.
    fn forget_unused(&mut self) {
        let due = Vec::from_iter(std::iter::from_fn(|| self.take_first_due()));
        let mut renumbered = Vec::with_capacity(self.streams.len());
        self.survivors = 0;
        self.streams.retain(|entry| {
            let position = entry.position.upgrade().inspect(|position| position.set(self.survivors as u32));
            renumbered.push(position.as_ref().map(|position| position.get()));
            self.survivors += usize::from(position.is_some());
            position.is_some()
        });
        self.numbering += 1;
        let mut is_kept = renumbered.iter().map(Option::is_some);
        self.frontiers.retain(|_| is_kept.next() == Some(true));
        for positions in self.streams.iter_mut().flat_map(|entry| [&mut entry.inputs, &mut entry.readers]) {
            *positions = positions.iter().filter_map(|&former| renumbered[former as usize]).collect();
        }
        self.first_word = 0;
        due.into_iter().filter_map(|former| renumbered[former]).for_each(|position| self.make_due(position as usize));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A stream, what it reads, and the frontier that it should have.
    struct ModelStream {
        frontier: StreamFrontier,
        inputs: Vec<Rc<Self>>,
        is_resting: Cell<bool>,
        expected: Cell<CommitTime>,
    }

    #[test]
    fn resting_streams_follow_their_inputs_and_stopped_ones_do_not_while_streams_come_and_go() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut live: Vec<Rc<ModelStream>> = Vec::new();
        for _ in 0..3000 {
            let inputs = Vec::from_iter((0..random.usize(..3)).filter_map(|_| random.choice(&live).cloned()));
            let frontier = StreamFrontier::default();
            inputs.iter().for_each(|input| frontier.follow(&input.frontier));
            let is_resting = Cell::new(!inputs.is_empty());
            inputs.first().inspect(|_| frontier.rest());
            live.push(Rc::new(ModelStream { frontier, inputs, is_resting, expected: Cell::default() }));

            assert!(next_task().is_none() && !has_due_tasks());
            for stream in &live {
                let least = stream.inputs.iter().map(|input| input.expected.get()).min();
                least.filter(|_| stream.is_resting.get()).inspect(|&least| stream.expected.set(least));
                assert_eq!(stream.frontier.get(), stream.expected.get());
            }
            // These moves are still due when the next stream is made, which may renumber them all.
            for stream in &live {
                if stream.inputs.is_empty() {
                    stream.expected.update(|time| CommitTime(time.0 + random.u64(..3)));
                    stream.frontier.advance_to(stream.expected.get());
                } else if random.usize(..200) == 0 {
                    stream.frontier.stop();
                    stream.is_resting.set(false);
                }
            }
            live.retain(|stream| Rc::strong_count(stream) > 1 || random.usize(..20) > 0);
        }
        assert!(RUN_QUEUE.with_borrow(|queue| queue.streams.len()) < 500);
    }
}
