//! The memory, cores and addresses of this machine.

use std::net::UdpSocket;

use bytesize::ByteSize;

/// The memory that is assumed if the system does not report it.
const ASSUMED_MEMORY: ByteSize = ByteSize::gib(8);

/// How much memory the workers may take unless the operator says: half of the machine's, or of the container's.
pub fn usual_memory() -> ByteSize {
    let number = |path, place| std::fs::read_to_string(path).ok()?.split_whitespace().nth(place)?.parse().ok();
    let machine = number("/proc/meminfo", 1).map_or(ASSUMED_MEMORY, ByteSize::kib);
    let containers = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    ByteSize(containers.into_iter().filter_map(|path| number(path, 0)).fold(machine.0, u64::min) / 2)
}

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, std::num::NonZeroUsize::get)
}

/// Whether a node on this machine could listen at `host`.
pub(crate) fn has_address(host: &str) -> bool {
    UdpSocket::bind(format!("{host}:0")).is_ok()
}
