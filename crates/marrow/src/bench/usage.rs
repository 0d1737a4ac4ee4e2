//! Measures the CPU time and memory of the engine's processes, as the operating system reports them.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use itertools::Itertools;
use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};

use crate::clock::now_ms;

pub(super) struct UsageMeter {
    system: System,
    /// The CPU time of each process. Processes that have ended are kept, so that the total never falls.
    cpu_ms: HashMap<Pid, u64>,
    samples: Vec<UsageSample>,
}

struct UsageSample {
    at_ms: u64,
    cpu_ms: u64,
    resident_bytes: u64,
}

/// The CPU and memory that all the engine's processes used together.
#[derive(Debug, Serialize)]
pub(super) struct ResourceUsage {
    pub cores: f64,
    /// The median of resident memory.
    pub steady_bytes: u64,
    pub peak_bytes: u64,
}

impl UsageMeter {
    pub(super) fn new() -> Result<Self> {
        Ok(Self { system: System::new()?, cpu_ms: HashMap::default(), samples: Vec::new() })
    }

    pub(super) fn sample(&mut self, pids: &[u32]) {
        let mut resident_bytes = 0;
        for pid in self.refresh(pids) {
            if let Some(process) = self.system.process(pid) {
                self.cpu_ms.insert(pid, process.accumulated_cpu_time());
                resident_bytes += process.memory();
            }
        }
        self.samples.push(UsageSample { at_ms: now_ms(), cpu_ms: self.cpu_ms.values().sum(), resident_bytes });
    }

    /// Kills the processes with SIGKILL, and returns once they have released their ports and files.
    pub(super) fn kill(&mut self, pids: &[u32]) {
        loop {
            let living = self.refresh(pids).into_iter().filter_map(|pid| self.system.process(pid));
            let signalled = living.filter(|process| process.status() != ProcessStatus::Zombie && process.kill());
            if signalled.count() == 0 {
                return;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Returns the resources that were used during a span of the run.
    pub(super) fn usage(&self, span_ms: &Range<u64>) -> Option<ResourceUsage> {
        let samples = self.samples.iter().filter(|sample| span_ms.contains(&sample.at_ms)).collect_vec();
        let [first, .., last] = samples[..] else { return None };
        let memory = samples.iter().map(|sample| sample.resident_bytes).sorted_unstable().collect_vec();
        Some(ResourceUsage {
            cores: last.cpu_ms.saturating_sub(first.cpu_ms) as f64 / (last.at_ms - first.at_ms) as f64,
            steady_bytes: memory[memory.len() / 2],
            peak_bytes: memory[memory.len() - 1],
        })
    }

    fn refresh(&mut self, pids: &[u32]) -> Vec<Pid> {
        let pids = pids.iter().map(|&pid| Pid::from_u32(pid)).collect_vec();
        let what = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, what);
        pids
    }
}
