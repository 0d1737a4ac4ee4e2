//! The parameters of a top-k operator, [`Node::Top`](crate::Node::Top).

use std::time::Duration;

use deltaflow_model::{Chunk, CommitTime, EventTime, SortKey, Table};
use serde::{Deserialize, Serialize};

/// Keeps the rows whose rank in their group is at most `limit`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Top {
    /// The columns that define a group. With none, all rows are in one group.
    pub group: Vec<usize>,
    /// The order within a group.
    pub order: Vec<SortKey>,
    /// The highest rank that is kept. It is positive.
    pub limit: u64,
    /// How tied rows are ranked.
    pub ranking: Ranking,
    /// Which of the rows beyond the limit must be stored.
    pub losers: Losers,
    /// The time by which each input row is certain to be retracted, if there is one. Those retractions are not stored.
    pub expiry: Option<Expiry>,
}

/// How rows that tie under an order are ranked. The examples rank three rows, of which the first two tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Ranking {
    /// 1, 2, 3: ties are broken by the other columns, from left to right.
    RowNumber,
    /// 1, 1, 3: tied rows share a rank, and leave a gap after it.
    Rank,
    /// 1, 1, 2: tied rows share a rank, and leave no gap.
    DenseRank,
}

/// Which rows beyond the limit (losers) can still enter the result, and so must be stored. See `journal/top-k.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Losers {
    /// No loser is stored. Input rows are never retracted, or are retracted in order from the worst, or are the output
    /// of such a `Top` on each worker and are [never split](Top::among_winners).
    Forgotten,
    /// Rows are retracted only when they expire, so a loser is stored only if it expires after the rows that beat it.
    Outlasting(Expiry),
    /// Every loser is stored, since any row may be retracted at any time.
    Kept,
}

/// When rows expire: a row is gone once `now()` reaches its `column` plus `retention`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The timestamp column from which a row's age is measured.
    pub column: usize,
    /// The age at which a row expires.
    pub retention: Duration,
}

impl Top {
    /// The second phase of a two-phase top-k, which chooses among the outputs of several operators like this one. Its
    /// input rows are also retracted when they are beaten, so it cannot prune them by their expiry.
    ///
    /// Nor can it forget losers if only some copies of a row may fit. When a better row displaces one of two copies, the
    /// addition pushes one out, and a retraction that comes in a later step would take the other.
    pub fn among_winners(&self) -> Self {
        let splits_copies = self.ranking == Ranking::RowNumber && self.limit > 1;
        let losers = if self.losers == Losers::Forgotten && !splits_copies { Losers::Forgotten } else { Losers::Kept };
        Self { losers, ..self.clone() }
    }

    /// Whether each group has one winner and nothing else is stored, so that the state can be a key table.
    pub fn stores_one_row_per_group(&self) -> bool {
        self.limit == 1 && self.ranking == Ranking::RowNumber && self.losers == Losers::Forgotten
    }

    /// Whether one batch of changes shows by itself which of its rows cannot matter, so that they need not be routed.
    pub fn can_prune_batches(&self) -> bool {
        self.ranking == Ranking::RowNumber && self.losers != Losers::Kept
    }
}

impl Expiry {
    /// When the rows of `table` expire, if it has a retention.
    pub fn of_table(table: &Table) -> Option<Self> {
        table.event_time.zip(table.retention).map(|(column, retention)| Self { column, retention })
    }

    /// The first time at which a row with this value in the column is gone.
    #[inline]
    pub fn of(self, micros: i64) -> CommitTime {
        EventTime(micros).saturating_add(self.retention).reached_at()
    }

    /// The greatest value in the column for which a row is gone at `now`.
    pub fn last_expired_micros(self, now: CommitTime) -> i64 {
        EventTime(i64::try_from(now.0).unwrap_or(i64::MAX).saturating_mul(1000)).saturating_sub(self.retention).0
    }

    /// The time at which each of the `rows` expires.
    pub fn of_each(self, rows: &Chunk) -> impl Iterator<Item = CommitTime> {
        rows.column(self.column).words().iter().map(move |&micros| self.of(micros))
    }

    /// The `rows` that have not expired by `now`.
    pub fn unexpired(self, rows: &Chunk, now: CommitTime) -> Chunk {
        let times = rows.column(self.column).words();
        rows.filter(|row| self.of(times[row]) > now)
    }
}
