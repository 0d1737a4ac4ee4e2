//! What a [`Node::Top`](crate::Node::Top) keeps.

use std::time::Duration;

use deltaflow_model::{Chunk, CommitTime, EventTime, SortKey};
use serde::{Deserialize, Serialize};

/// Keeps the rows whose place in their group is at most `limit`, which is positive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Top {
    pub group: Vec<usize>,
    pub order: Vec<SortKey>,
    pub limit: u64,
    pub ranking: Ranking,
    pub losers: Losers,
}

/// How rows that tie under an order are placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Ranking {
    /// 1, 2, 3: ties are broken by the other columns, from left to right.
    RowNumber,
    /// 1, 1, 3.
    Rank,
    /// 1, 1, 2.
    DenseRank,
}

/// Which rows that have lost may yet win, and so must be kept. See `journal/top-k.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Losers {
    /// None: rows never leave, or leave worst first, or come from such a `Top` on each worker.
    Forgotten,
    /// Rows leave just when they expire. So only one that outlasts those that beat it can ever win.
    Outlasting(Expiry),
    Kept,
}

/// No row is left once `now()` reaches its `column` plus `retention`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    pub column: usize,
    pub retention: Duration,
}

impl Top {
    /// The same choice, among the winners of several such. Those leave whenever they are beaten.
    pub fn among_winners(&self) -> Self {
        let losers = if let Losers::Outlasting(_) = self.losers { Losers::Kept } else { self.losers };
        Self { losers, ..self.clone() }
    }
}

impl Expiry {
    /// The first time at which a row with this value in the column is gone.
    pub fn of(self, micros: i64) -> CommitTime {
        EventTime(micros).saturating_add(self.retention).reached_at()
    }

    pub fn of_each(self, rows: &Chunk) -> impl Iterator<Item = CommitTime> {
        rows.column(self.column).words().iter().map(move |&micros| self.of(micros))
    }

    /// Those that are not gone by `now`.
    pub fn unexpired(self, rows: &Chunk, now: CommitTime) -> Chunk {
        let times = rows.column(self.column).words();
        rows.filter(|row| self.of(times[row]) > now)
    }
}
