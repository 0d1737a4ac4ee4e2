//! The memory, cores and addresses of this machine.

use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use deltaflow_memory::LEAST_BUDGET_BYTES;

/// The memory that is assumed if the system does not report it.
const ASSUMED_MEMORY: ByteSize = ByteSize::gib(8);
/// The least memory budget that a process can keep.
pub(crate) const LEAST_MEMORY: ByteSize = ByteSize(LEAST_BUDGET_BYTES as u64);
/// If this variable is set, a smaller budget is accepted, and sizes only the caches of state. State then spills after a
/// few rows, which is what tests of spilling need. It is off by default because the process does not keep such a budget,
/// so set it only in tests. See `journal/bugs/bug-found-672-budgets-below-256-mib.md`.
const ALLOW_SMALL_MEMORY: &str = "DELTAFLOW_ALLOW_SMALL_MEMORY";

/// Refuses a memory budget that no process could keep.
pub fn check_memory(budget: ByteSize) -> Result<()> {
    ensure!(
        budget >= LEAST_MEMORY || env::var_os(ALLOW_SMALL_MEMORY).is_some(),
        "a memory budget of {budget} cannot be kept, so give at least 256MiB"
    );
    Ok(())
}

/// Reads the value of a `--memory` flag, and [checks](check_memory) it.
pub fn parse_memory(text: &str) -> Result<ByteSize> {
    let budget = text.parse().map_err(|reason: String| anyhow!(reason))?;
    check_memory(budget)?;
    Ok(budget)
}

/// How much memory the workers may take unless the operator says: half of the machine's, or half of the limit of the
/// container or service that this process runs in. It is never less than a process can keep.
pub fn usual_memory() -> ByteSize {
    let number = |file: &Path, place| fs::read_to_string(file).ok()?.split_whitespace().nth(place)?.parse().ok();
    let machine = number("/proc/meminfo".as_ref(), 1).map_or(ASSUMED_MEMORY, ByteSize::kib);
    let limits = memory_limit_files(&fs::read_to_string("/proc/self/cgroup").unwrap_or_default());
    ByteSize(limits.iter().filter_map(|file| number(file, 0)).fold(machine.0, u64::min) / 2).max(LEAST_MEMORY)
}

/// The files that may limit the memory of a process, given the text of its `/proc/self/cgroup`. A limit on any ancestor
/// of its cgroup applies too, and a container may see its own cgroup as the root.
fn memory_limit_files(cgroups: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for line in cgroups.lines() {
        let (mount, file, cgroup) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", cgroup] => ("/sys/fs/cgroup", "memory.max", cgroup),
            [_, "memory", cgroup] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", cgroup),
            _ => continue,
        };
        let ancestors = Path::new(cgroup.trim_start_matches('/')).ancestors();
        files.extend(ancestors.map(|ancestor| Path::new(mount).join(ancestor).join(file)));
    }
    files
}

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, std::num::NonZeroUsize::get)
}

/// Whether a node on this machine could listen at `host`.
pub(crate) fn has_address(host: &str) -> bool {
    UdpSocket::bind(format!("{host}:0")).is_ok()
}

#[test]
fn a_memory_limit_is_sought_in_the_cgroup_and_each_ancestor() {
    let expected = [
        "/sys/fs/cgroup/memory/pod/memory.limit_in_bytes",
        "/sys/fs/cgroup/memory/memory.limit_in_bytes",
        "/sys/fs/cgroup/system.slice/deltaflow.service/memory.max",
        "/sys/fs/cgroup/system.slice/memory.max",
        "/sys/fs/cgroup/memory.max",
    ];
    let cgroups = "5:cpu:/other\n4:memory:/pod\n0::/system.slice/deltaflow.service\n";
    assert_eq!(memory_limit_files(cgroups), expected.map(PathBuf::from));
}
