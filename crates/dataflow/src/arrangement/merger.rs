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
const LINGERS: Duration = Duration::from_secs(2);
/// Merges of this weight come to all workers together, and at full speed would take every core for seconds.
const HUGE_WEIGHT: usize = 1 << 20;
/// So after each spell of work on one, the merger leaves it alone for several times as long,
const SPELL: Duration = Duration::from_millis(2);
const RESTS_A_SPELL: u32 = 4;
/// unless one has been waiting for this long.
const PATIENCE: Duration = Duration::from_secs(60);

thread_local! {
    static MERGER: Arc<Merger> = Arc::default();
}

#[derive(Default)]
struct Merger {
    /// `None` while there is no thread.
    merges: Mutex<Option<Vec<Waiting>>>,
    has_news: Condvar,
    busy_nanos: AtomicU64,
}

/// A merge, and the time at which it came.
type Waiting = (Weak<Merge>, Instant);

/// Has `merge` done, unless it is dropped first. If no thread can be had, it is done here and now.
pub(super) fn hand_over(merge: &Arc<Merge>) {
    let merger = MERGER.with(Arc::clone);
    let mut merges = merger.merges.lock();
    if merges.is_none() {
        let (merger, thread) = (Arc::clone(&merger), std::thread::Builder::new().name("merger".into()));
        *merges = thread.spawn(move || merger.run()).ok().map(|_| Vec::new());
    }
    match &mut *merges {
        Some(merges) => merges.push((Arc::downgrade(merge), Instant::now())),
        None => merge.complete(),
    }
    merger.has_news.notify_one();
}

/// The CPU time that the calling worker's merger has used.
pub(crate) fn merger_busy() -> Duration {
    Duration::from_nanos(MERGER.with(|merger| merger.busy_nanos.load(Relaxed)))
}

impl Merger {
    fn run(&self) {
        // Elsewhere this would be said of the whole process.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(NICENESS);
        }
        let busy_before = self.busy_nanos.load(Relaxed);
        let mut rested = Instant::now();
        while let Some(merge) = self.next(rested) {
            let began = Instant::now();
            while !merge.is_over() && began.elapsed() < SPELL {
                merge.memory.make_room();
                merge.advance();
            }
            if merge.weight >= HUGE_WEIGHT {
                rested = Instant::now() + RESTS_A_SPELL * began.elapsed().min(10 * SPELL);
            }
            let busy = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            self.busy_nanos.store(busy_before + busy.as_nanos() as u64, Relaxed);
        }
    }

    /// The smallest goes first: that keeps runs few, and only one large merge has its output beside its input. A huge
    /// one is not begun on before the merger has `rested`.
    fn next(&self, rested: Instant) -> Option<Arc<Merge>> {
        let (mut merges, mut has_lingered) = (self.merges.lock(), false);
        loop {
            let waiting = merges.as_mut()?;
            waiting.retain(|(merge, _)| merge.upgrade().is_some_and(|merge| !merge.is_over()));
            let is_ready = Instant::now() >= rested || waiting.iter().any(|(_, since)| since.elapsed() > PATIENCE);
            match waiting.iter().filter_map(|(merge, _)| merge.upgrade()).min_by_key(|merge| merge.weight) {
                Some(smallest) if smallest.weight < HUGE_WEIGHT || is_ready => return Some(smallest),
                Some(_) => _ = self.has_news.wait_until(&mut merges, rested),
                None if has_lingered => *merges = None,
                None => has_lingered = self.has_news.wait_for(&mut merges, LINGERS).timed_out(),
            }
        }
    }
}
