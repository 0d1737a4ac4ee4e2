//! The uses of memory, and how much of a budget each may have.

use crate::LEAST_BUDGET_BYTES;

const MIB: usize = 1 << 20;

/// What one worker was measured to take for one node of a plan that holds no rows, with the allocator's slack.
pub const NODE_BYTES: usize = 8 << 10;

/// One use of a process's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryClass {
    /// Bodies that are arriving, and rows that await their stamp or their `COMMIT`.
    Input,
    /// The part of the input that is HTTP bodies in memory. A batch counts until its stamp.
    Bodies,
    /// The part of the input that is uncommitted rows.
    Uncommitted,
    /// The part of the input by which decoded rows exceed the usual for their size as sent.
    Expansion,
    /// What inputs may expand to while they are being decoded.
    Decoding,
    /// Statements, from their parsing until they are dropped.
    Statements,
    /// Short statements that found no room among the others.
    ShortStatements,
    /// Rows that have been unpacked or encoded for a reader, until they have been sent.
    Readers,
    /// Sorted copies of views that limited roles are being sent. These go to disk when memory is short.
    SortedAnswers,
    /// Connections that stay open.
    Connections,
    /// Requests that have not been answered, apart from their bodies.
    Requests,
    /// The catalog, and the operators that each worker has for its tables and views.
    Definitions,
}

impl MemoryClass {
    pub(crate) const COUNT: usize = Self::Definitions as usize + 1;

    /// The most that the class may hold of a budget, even if nothing else needs any.
    pub(crate) fn limit_bytes(self, given_bytes: usize) -> usize {
        let budget_bytes = given_bytes.max(LEAST_BUDGET_BYTES);
        match self {
            Self::Input => (budget_bytes / 2).clamp(256 * MIB, 512 * MIB),
            // Half of this is room for the largest row, and for a batch of the Python client.
            Self::Bodies => (budget_bytes / 8).max(40 * MIB),
            // With four sixteenths, concurrent commits overran a budget of 512 MiB.
            Self::Uncommitted if budget_bytes < 2048 * MIB => budget_bytes / 16 * 3,
            Self::Uncommitted => usize::MAX,
            // Half of this is room for the cells of 100,000 rows of 19 text columns.
            Self::Expansion => (budget_bytes / 8).max(64 * MIB),
            Self::Statements => (given_bytes / 2).max(64 * MIB),
            Self::ShortStatements => budget_bytes / 16,
            Self::Decoding | Self::Readers | Self::Connections | Self::Requests => budget_bytes / 4,
            Self::SortedAnswers => 512 * MIB,
            // An idle process takes 60 MiB, and the rest is the least that input and state can work in.
            Self::Definitions => budget_bytes - budget_bytes / 8 - 48 * MIB,
        }
    }

    /// What the class may hold however full the process is.
    pub(crate) fn assured_bytes(self, budget_bytes: usize) -> usize {
        match self {
            // The largest batch or `COPY` must fit both as it was sent and as rows.
            Self::Input => (budget_bytes / 4 + 4 * MIB).min(384 * MIB),
            // No reader reserves more than this at once.
            Self::Readers => budget_bytes / 16 + 2 * MIB,
            _ => budget_bytes / 32 + 2 * MIB,
        }
    }

    /// How full the process may become through this class. What clients keep for long leaves room for the assured parts of
    /// input and of a few other classes, within the tenth by which the budget may be passed.
    pub(crate) fn ceiling_bytes(self, budget_bytes: usize) -> usize {
        let for_input = Self::Input.assured_bytes(budget_bytes).saturating_sub(budget_bytes / 10);
        if self == Self::Input { budget_bytes } else { budget_bytes - budget_bytes / 16 - for_input }
    }

    /// Whether the class is a child of the root. The others are counted as input too, or need not be in memory.
    pub(crate) fn is_under_root(self) -> bool {
        !matches!(self, Self::Bodies | Self::Uncommitted | Self::Expansion | Self::SortedAnswers)
    }
}
