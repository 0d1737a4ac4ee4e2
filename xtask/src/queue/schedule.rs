//! Decides which jobs start, longest first. It runs nothing and reads no clock.
//!
//! Invariant: the running jobs together reserve no more of anything than the machine has. A job that would need more
//! than that by itself reserves all of it.
//!
//! The cores are counted twice. Tests with deadlines reserve more than they use, which leaves cores idle. The other jobs
//! run at a low priority, so they take up those idle cores and give way at once, and are limited separately.

use std::{array, fs, thread};

use super::costs::Cost;
use super::jobs::JobKind;

/// A test with deadlines reserves this many times the cores that it uses on average, because it uses them in bursts.
const HEADROOM: f64 = 2.5;
/// A test that mostly waits still needs a core at once when it wakes, and most of its work is to start its servers.
const MIN_CORES: f64 = 0.4;
/// The rate at which all tests together may write. Beyond it, one test's syncs wait for the others' data.
const DISK_MIB_PER_S: f64 = 250.0;
/// A job that writes less than this holds up nobody's sync for long, however quickly it writes.
const NEGLIGIBLE_WRITES_MIB: f64 = 64.0;
/// Peaks of memory are sampled and vary from run to run, and the page cache needs room too.
const MEMORY_SHARE: f64 = 0.6;

/// An amount of each thing that jobs reserve: cores for deadlines, other cores, MiB of memory, MiB/s of disk, and
/// the turn to run a chore.
type Resources = [f64; 5];

/// What the queue may use of the machine.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub(super) cores: f64,
    memory_mib: f64,
}

impl Capacity {
    /// Unless `cores` is given, this counts those that the affinity mask and the cgroup allow.
    pub(super) fn of_this_machine(cores: Option<usize>) -> Self {
        let cores = cores.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
        let number_in = |file, word| fs::read_to_string(file).ok()?.split_whitespace().nth(word)?.parse::<f64>().ok();
        let total_mib = number_in("/proc/meminfo", 1).expect("Linux reports its memory") / 1024.0;
        let limit_mib = number_in("/sys/fs/cgroup/memory.max", 0).map_or(total_mib, |bytes| bytes / 1024.0 / 1024.0);
        Self { cores: cores as f64, memory_mib: MEMORY_SHARE * total_mib.min(limit_mib) }
    }

    fn total(self) -> Resources {
        [self.cores, self.cores, self.memory_mib, DISK_MIB_PER_S, 1.0]
    }

    fn reservation(self, kind: JobKind, cost: Cost) -> Resources {
        // Times are recorded in tenths of a second, so the shortest are zero.
        let wall_s = cost.wall_s.max(0.1);
        let cores = cost.cpu_s / wall_s;
        let disk = if cost.written_mib < NEGLIGIBLE_WRITES_MIB { 0.0 } else { cost.written_mib / wall_s };
        // No job holds the whole machine, since even one with a thread for each core has stretches that use few.
        let shared_cores = cores.min(self.cores / 2.0).max(1.0);
        let wanted = match kind {
            JobKind::WithDeadlines => [(HEADROOM * cores).max(MIN_CORES), 0.0, cost.memory_mib, disk, 0.0],
            JobKind::Computing => [0.0, shared_cores, cost.memory_mib, disk, 0.0],
            JobKind::Chore => [0.0, shared_cores, cost.memory_mib, disk, 1.0],
        };
        array::from_fn(|resource| wanted[resource].min(self.total()[resource]))
    }
}

/// The jobs that wait and those that run. A job's number is its position among those given to [`Schedule::new`].
pub(super) struct Schedule {
    total: Resources,
    reservations: Vec<Resources>,
    /// The longest comes first.
    waiting: Vec<usize>,
    running: Vec<usize>,
}

impl Schedule {
    pub(super) fn new(capacity: Capacity, jobs: impl IntoIterator<Item = (JobKind, Cost)>) -> Self {
        let jobs = Vec::from_iter(jobs);
        // The chores run one after another, so each counts as being as long as all of them.
        let chores_s: f64 = jobs.iter().filter(|job| job.0 == JobKind::Chore).map(|job| job.1.wall_s).sum();
        let length_s = |job: usize| if jobs[job].0 == JobKind::Chore { chores_s } else { jobs[job].1.wall_s };
        let mut waiting = Vec::from_iter(0..jobs.len());
        waiting.sort_by(|&a, &b| length_s(b).total_cmp(&length_s(a)));
        let reservations = jobs.iter().map(|&(kind, cost)| capacity.reservation(kind, cost)).collect();
        Self { total: capacity.total(), reservations, waiting, running: Vec::new() }
    }

    /// Returns the jobs that may start now, and counts them as running.
    ///
    /// A job that does not fit keeps shorter jobs from taking what it lacks, or it would never start. With 1 core free
    /// and jobs of 3 cores and of 1 core waiting, neither starts. If the first lacks only the disk, the second starts.
    pub(super) fn start(&mut self) -> Vec<usize> {
        let used = |resource| self.running.iter().map(|&job| self.reservations[job][resource]).sum::<f64>();
        let mut free: Resources = array::from_fn(|resource| self.total[resource] - used(resource));
        let mut started = Vec::new();
        self.waiting.retain(|&job| {
            let wanted = self.reservations[job];
            let lacks: [bool; 5] = array::from_fn(|resource| wanted[resource] > free[resource].max(0.0));
            let must_wait = lacks.contains(&true);
            for resource in (0..free.len()).filter(|&resource| !must_wait || lacks[resource]) {
                free[resource] -= wanted[resource];
            }
            started.extend((!must_wait).then_some(job));
            must_wait
        });
        self.running.extend(&started);
        assert!(self.waiting.is_empty() || !self.running.is_empty(), "any job fits on an idle machine");
        started
    }

    pub(super) fn finish(&mut self, job: usize) {
        self.running.retain(|&running| running != job);
    }
}

#[cfg(test)]
mod tests {
    use super::JobKind::{Chore, Computing, WithDeadlines};
    use super::*;

    const MACHINE: Capacity = Capacity { cores: 4.0, memory_mib: 1000.0 };

    /// A cost for which a test with deadlines reserves this many cores.
    fn cost(wall_s: f64, cores: f64) -> Cost {
        Cost { wall_s, cpu_s: wall_s * cores / HEADROOM, ..Cost::default() }
    }

    #[test]
    fn the_longest_job_starts_first_and_a_shorter_one_does_not_take_the_cores_that_it_waits_for() {
        let costs = [cost(3.0, 1.0), cost(9.0, 2.5), cost(6.0, 2.5)];
        let mut schedule = Schedule::new(MACHINE, costs.map(|cost| (WithDeadlines, cost)));
        assert_eq!(schedule.start(), [1]);
        schedule.finish(1);
        assert_eq!(schedule.start(), [2, 0]);
    }

    #[test]
    fn a_job_that_is_larger_than_the_machine_runs_alone() {
        let huge = Cost { memory_mib: 5000.0, ..cost(9.0, 50.0) };
        let small = Cost { memory_mib: 1.0, ..cost(1.0, 1.0) };
        let mut schedule = Schedule::new(MACHINE, [(WithDeadlines, huge), (Computing, small)]);
        assert_eq!(schedule.start(), [0]);
        schedule.finish(0);
        assert_eq!(schedule.start(), [1]);
    }

    #[test]
    fn jobs_without_deadlines_run_beside_the_others_and_chores_one_at_a_time() {
        let jobs = [(WithDeadlines, cost(9.0, 4.0)), (Chore, cost(3.0, 1.0)), (Chore, cost(3.0, 1.0))];
        let mut schedule = Schedule::new(MACHINE, jobs.into_iter().chain([(Computing, cost(1.0, 1.0))]));
        assert_eq!(schedule.start(), [0, 1, 3]);
        schedule.finish(1);
        assert_eq!(schedule.start(), [2]);
    }

    #[test]
    fn a_job_that_waits_for_the_disk_holds_up_only_other_writers() {
        let writer = |wall_s| Cost { written_mib: 0.6 * DISK_MIB_PER_S * wall_s, ..cost(wall_s, 1.0) };
        let costs = [writer(9.0), writer(6.0), cost(3.0, 1.0)];
        assert_eq!(Schedule::new(MACHINE, costs.map(|cost| (WithDeadlines, cost))).start(), [0, 2]);
    }
}
