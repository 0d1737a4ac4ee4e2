//! The measurements that `EXPLAIN ANALYZE` prints beside each node.

use std::fmt;

/// What one node uses, or several do, summed over the workers of one replica of each shard.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::AddAssign, derive_more::Sum)]
pub struct OperatorUsage {
    /// The seconds that workers spend running the node in each second.
    pub cores: f64,
    /// The input changes that the node processes in each second.
    pub updates_per_second: f64,
    /// The rows in the node's arrangements, counting updates that will cancel when they are merged.
    pub rows: u64,
    /// The bytes of the node's arrangements that are in memory.
    pub bytes: u64,
    /// The bytes of the node's arrangements that are only on disk.
    pub spilled_bytes: u64,
}

/// Prints, for example, `0.120 cores, 5000 updates/s, 80000 rows in 1.2 MiB`. A node without state shows no rows.
impl fmt::Display for OperatorUsage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mebibytes = |bytes: u64| bytes as f64 / f64::from(1 << 20);
        write!(f, "{:.3} cores, {:.0} updates/s", self.cores, self.updates_per_second)?;
        if self.rows > 0 {
            write!(f, ", {} rows in {:.1} MiB", self.rows, mebibytes(self.bytes))?;
        }
        if self.spilled_bytes > 0 {
            write!(f, " and {:.1} MiB on disk", mebibytes(self.spilled_bytes))?;
        }
        Ok(())
    }
}
