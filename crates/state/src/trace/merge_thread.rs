//! Each worker's merge thread, which does its large merges in the background. Listing runs counts as a merge here.
//!
//! A tick takes as long as its slowest worker, and workers need to merge at different moments. Merges, and the disk
//! reads that they need, are therefore kept off the workers. See `journal/merging-aside.md`.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use deltaflow_allocator::ThreadCache;
use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};

use crate::memory::MemoryBudget;

/// When cores are short, this gives a worker three times the CPU share of its merge thread, which matches their work.
const NICENESS: i32 = 5;
/// The thread exits after it has been idle for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Merges of at least this weight are throttled. All workers start them at about the same time, and at full speed they
/// would occupy every core for seconds.
const HUGE_WEIGHT: usize = 1 << 20;
/// How long the thread works on one merge before it chooses again.
const WORK_SLICE: Duration = Duration::from_millis(2);
/// After a slice of a huge merge, huge merges pause for this many times the length of the slice.
const PAUSE_PER_SLICE: u32 = 4;
/// How often the thread looks again while no merge has room.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(100);
/// Throttling stops once any merge has been queued for this long.
const MAX_THROTTLED_WAIT: Duration = Duration::from_secs(60);

thread_local! {
    static MERGE_THREAD: Arc<MergeThread> = Arc::default();
    /// Whether this thread does each merge itself, at once. A test that counts work sets this, so that it does not depend
    /// on the speed of the merge thread.
    pub static MERGES_AT_ONCE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Work on runs that any thread may carry on, a piece at a time.
pub(crate) trait BackgroundJob: Send + Sync {
    /// The [weight](deltaflow_model::weight) of the rows that a merge of the same cost would read.
    fn weight(&self) -> usize;

    /// The budget to which the job's output is charged.
    fn memory(&self) -> &MemoryBudget;

    /// Whether the job's output has room. One that has none is carried on only if its outcome is needed.
    fn has_room(&self) -> bool {
        true
    }

    /// Does one piece, if any is left.
    fn advance(&self);

    /// Whether no piece is left.
    fn is_over(&self) -> bool;

    /// Does all the pieces that are left.
    fn complete(&self) {
        while !self.is_over() {
            self.advance();
        }
    }
}

#[derive(Default)]
struct MergeThread {
    /// The queued merges, or `None` while no thread is running.
    merges: Mutex<Option<Vec<QueuedMerge>>>,
    has_work: Condvar,
    busy_nanos: AtomicU64,
}

/// A merge, and the time at which it was queued.
type QueuedMerge = (Weak<dyn BackgroundJob>, Instant);

/// Queues `merge` for the calling worker's merge thread. Dropping the merge cancels it. If no thread can be started,
/// the merge is done at once on the calling thread.
pub(crate) fn hand_over(merge: &Arc<impl BackgroundJob + 'static>) {
    if MERGES_AT_ONCE.get() {
        return merge.complete();
    }
    let merge_thread = MERGE_THREAD.with(Arc::clone);
    let mut merges = merge_thread.merges.lock();
    if merges.is_none() {
        let merge_thread = Arc::clone(&merge_thread);
        let thread = std::thread::Builder::new().name("merge".into());
        *merges = thread.spawn(move || merge_thread.run()).ok().map(|_| Vec::new());
    }
    match &mut *merges {
        Some(merges) => merges.push((Arc::downgrade(merge) as _, Instant::now())),
        None => merge.complete(),
    }
    merge_thread.has_work.notify_one();
}

/// The CPU time that the calling worker's merge thread has used.
pub fn merge_thread_busy() -> Duration {
    Duration::from_nanos(MERGE_THREAD.with(|merge_thread| merge_thread.busy_nanos.load(Relaxed)))
}

impl MergeThread {
    fn run(&self) {
        // Only on Linux does this apply to one thread. Elsewhere it would slow the whole process.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(NICENESS);
        }
        let busy_before = self.busy_nanos.load(Relaxed);
        let mut paused_until = Instant::now();
        let mut thread_cache = None;
        while let Some(merge) = self.next(paused_until) {
            thread_cache.get_or_insert_with(|| ThreadCache::enable(merge.memory().budget_bytes()));
            let began = Instant::now();
            while !merge.is_over() && began.elapsed() < WORK_SLICE {
                merge.memory().long_rows.work(|| {
                    merge.memory().make_room();
                    // A page that the disk has lost poisons the job, which then fails whoever wants its output.
                    _ = catch_unwind(AssertUnwindSafe(|| merge.advance()));
                });
            }
            if merge.weight() >= HUGE_WEIGHT {
                paused_until = Instant::now() + PAUSE_PER_SLICE * began.elapsed().min(10 * WORK_SLICE);
            }
            let busy = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            self.busy_nanos.store(busy_before + busy.as_nanos() as u64, Relaxed);
        }
    }

    /// Waits for the next merge to work on, or returns `None` when the thread should exit.
    ///
    /// The smallest merge goes first. That keeps the number of runs low, and means that only one large merge at a time
    /// holds both its input and its output. A huge merge waits until `paused_until`.
    fn next(&self, paused_until: Instant) -> Option<Arc<dyn BackgroundJob>> {
        let mut merges = self.merges.lock();
        let mut has_idled = false;
        loop {
            let waiting = merges.as_mut()?;
            waiting.retain(|(merge, _)| merge.upgrade().is_some_and(|merge| !merge.is_over()));
            let is_ready =
                Instant::now() >= paused_until || waiting.iter().any(|(_, since)| since.elapsed() > MAX_THROTTLED_WAIT);
            let able = waiting.iter().filter_map(|(merge, _)| merge.upgrade()).filter(|merge| merge.has_room());
            match able.min_by_key(|merge| merge.weight()) {
                Some(smallest) if smallest.weight() < HUGE_WEIGHT || is_ready => return Some(smallest),
                Some(_) => _ = self.has_work.wait_until(&mut merges, paused_until),
                None if !waiting.is_empty() => _ = self.has_work.wait_for(&mut merges, LOOK_FOR_ROOM_EVERY),
                None if has_idled => *merges = None,
                None => has_idled = self.has_work.wait_for(&mut merges, IDLE_TIMEOUT).timed_out(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use deltaflow_model::containment::escalate;

    use super::*;
    use crate::format::StateFormat;
    use crate::trace::stepwise::{Steps, Stepwise};

    /// Says that it has begun, and finds that the disk has lost its page.
    struct LostPage(Sender<()>);

    impl Steps for LostPage {
        fn step(&mut self) -> bool {
            self.0.send(()).unwrap();
            escalate("a page is damaged")
        }
    }

    #[test]
    fn a_large_job_does_not_begin_unless_its_output_fits_in_memory_or_on_disk() {
        let format = Arc::new(StateFormat::multiset(&[], &[]));
        let memory = MemoryBudget::new(1 << 30, std::env::temp_dir());
        let has_room = |bytes| Stepwise::of(LostPage(channel().0), 1, &format, &memory).writing(bytes).has_room();
        assert_eq!([1 << 20, 1 << 29, 1 << 60].map(has_room), [true, true, false]);
    }

    #[test]
    fn the_thread_goes_on_after_a_job_has_lost_a_page() {
        let format = Arc::new(StateFormat::multiset(&[], &[]));
        let (begins, has_begun) = channel();
        for _ in 0..2 {
            let job = Arc::new(Stepwise::of(LostPage(begins.clone()), 1, &format, &MemoryBudget::unbounded()));
            hand_over(&job);
            has_begun.recv_timeout(Duration::from_secs(60)).expect("the merge thread takes the job");
        }
    }
}
