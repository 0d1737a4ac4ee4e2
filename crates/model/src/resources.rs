//! What this process has used of its machine, as Linux reports it.

use std::fs::read_to_string;

use serde::{Deserialize, Serialize};

/// The unit of CPU time in `/proc`, which Linux fixes on every architecture that we run on.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

/// The resources that one process has used since it started, for `/metrics`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProcessResources {
    /// The CPU time of all its threads, in user and in kernel mode.
    pub cpu_seconds: f64,
    /// The memory that it occupies now, without the system's page cache.
    pub resident_bytes: u64,
    /// What it has caused to be read from storage. Reads that the page cache served do not count.
    pub disk_read_bytes: u64,
    /// What it has caused to be written to storage, without what the system adds to fill its pages.
    pub disk_written_bytes: u64,
}

/// What a node has used of its machine, and how long its certificates last.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeUsage {
    /// What the node's process has used.
    pub process: ProcessResources,
    /// The size of the file system that holds the node's data folder.
    pub disk_bytes: u64,
    /// The space that is left there.
    pub free_disk_bytes: u64,
    /// Whether that is too little to take new rows. The log keeps some in reserve.
    pub is_disk_full: bool,
    /// When the first of the certificates that the node has loaded expires, in seconds since the Unix epoch.
    pub certificate_expiry_s: Option<u64>,
}

/// The size of a file system, and what is left of it.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The size of the file system.
    pub total_bytes: u64,
    /// The space that is left.
    pub free_bytes: u64,
}

impl DiskSpace {
    /// The space that is reserved for the log's ticks and compaction. New rows and checkpoints leave all of it, and
    /// spilled state leaves half. It is 256 MiB, or an eighth of a small disk.
    pub fn reserve_bytes(self) -> u64 {
        (self.total_bytes / 8).min(256 << 20)
    }
}

/// Whether a node answers, which says nothing of whether it has caught up.
#[derive(Clone, Copy, Debug)]
pub enum NodeLiveness {
    /// It answers. An etcd member does not report its usage.
    Up(Option<NodeUsage>),
    /// Its machine refuses connections to it, so its process is not running.
    Down,
    /// It does not answer in time, so it is paused, overloaded or cut off, or its machine is off.
    Unresponsive,
}

impl ProcessResources {
    /// Measures this process. Returns `None` on a system without `/proc`.
    pub fn measure() -> Option<Self> {
        // After the program's name, which may contain anything, the 12th and 13th fields are the two CPU times.
        let stat = read_to_string("/proc/self/stat").ok()?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
        // A kernel may be built without accounting for I/O.
        let io = read_to_string("/proc/self/io").unwrap_or_default();
        Some(Self {
            cpu_seconds: ticks as f64 / CLOCK_TICKS_PER_SECOND,
            resident_bytes: number_after("VmRSS:", &read_to_string("/proc/self/status").ok()?)? << 10,
            disk_read_bytes: number_after("read_bytes:", &io).unwrap_or(0),
            disk_written_bytes: written_bytes(&io),
        })
    }
}

/// Some kernels count a whole large page as written for each small append to a file. The bytes that were handed to the kernel
/// bound that, although they include some that went to sockets.
fn written_bytes(io: &str) -> u64 {
    number_after("write_bytes:", io).min(number_after("wchar:", io)).unwrap_or(0)
}

fn number_after(label: &str, text: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}
