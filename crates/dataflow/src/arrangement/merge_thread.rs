//! Each worker's second thread, which does its large merges.
//!
//! A tick takes as long as its slowest worker, and merges come to each at other moments. So they are kept out of ticks,
//! along with the reads from disk that they need. See `journal/merging-aside.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};

use super::merge::Merge;

/// Where cores are short, this leaves a worker three times the share of its merger, as their work is divided too.
const NICENESS: i32 = 5;
/// The thread ends when it has had nothing to do for so long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Merges of this weight come to all workers together, and at full speed would take every core for seconds.
const HUGE_WEIGHT: usize = 1 << 20;
/// So after each spell of work on one, the merger leaves it alone for several times as long,
const WORK_SLICE: Duration = Duration::from_millis(2);
const PAUSE_PER_SLICE: u32 = 4;
/// unless one has been waiting for this long.
const MAX_THROTTLED_WAIT: Duration = Duration::from_secs(60);

thread_local! {
    static MERGE_THREAD: Arc<MergeThread> = Arc::default();
}

#[derive(Default)]
struct MergeThread {
    /// `None` while there is no thread.
    merges: Mutex<Option<Vec<QueuedMerge>>>,
    has_work: Condvar,
    busy_nanos: AtomicU64,
}

/// A merge, and the time at which it came.
type QueuedMerge = (Weak<Merge>, Instant);

/// Has `merge` done, unless it is dropped first. If no thread can be had, it is done here and now.
pub(super) fn hand_over(merge: &Arc<Merge>) {
    let merge_thread = MERGE_THREAD.with(Arc::clone);
    let mut merges = merge_thread.merges.lock();
    if merges.is_none() {
        let (merge_thread, thread) = (Arc::clone(&merge_thread), std::thread::Builder::new().name("merge".into()));
        *merges = thread.spawn(move || merge_thread.run()).ok().map(|_| Vec::new());
    }
    match &mut *merges {
        Some(merges) => merges.push((Arc::downgrade(merge), Instant::now())),
        None => merge.complete(),
    }
    merge_thread.has_work.notify_one();
}

/// The CPU time that the calling worker's merger has used.
pub(crate) fn merge_thread_busy() -> Duration {
    Duration::from_nanos(MERGE_THREAD.with(|merge_thread| merge_thread.busy_nanos.load(Relaxed)))
}

impl MergeThread {
    fn run(&self) {
        // Elsewhere this would be said of the whole process.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(NICENESS);
        }
        let busy_before = self.busy_nanos.load(Relaxed);
        let mut paused_until = Instant::now();
        while let Some(merge) = self.next(paused_until) {
            let began = Instant::now();
            while !merge.is_over() && began.elapsed() < WORK_SLICE {
                merge.memory.make_room();
                merge.advance();
            }
            if merge.weight >= HUGE_WEIGHT {
                paused_until = Instant::now() + PAUSE_PER_SLICE * began.elapsed().min(10 * WORK_SLICE);
            }
            let busy = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            self.busy_nanos.store(busy_before + busy.as_nanos() as u64, Relaxed);
        }
    }

    /// The smallest goes first: that keeps runs few, and only one large merge has its output beside its input. A huge
    /// one is not begun on before the merger has `paused_until`.
    fn next(&self, paused_until: Instant) -> Option<Arc<Merge>> {
        let (mut merges, mut has_idled) = (self.merges.lock(), false);
        loop {
            let waiting = merges.as_mut()?;
            waiting.retain(|(merge, _)| merge.upgrade().is_some_and(|merge| !merge.is_over()));
            let is_ready =
                Instant::now() >= paused_until || waiting.iter().any(|(_, since)| since.elapsed() > MAX_THROTTLED_WAIT);
            match waiting.iter().filter_map(|(merge, _)| merge.upgrade()).min_by_key(|merge| merge.weight) {
                Some(smallest) if smallest.weight < HUGE_WEIGHT || is_ready => return Some(smallest),
                Some(_) => _ = self.has_work.wait_until(&mut merges, paused_until),
                None if has_idled => *merges = None,
                None => has_idled = self.has_work.wait_for(&mut merges, IDLE_TIMEOUT).timed_out(),
            }
        }
    }
}
