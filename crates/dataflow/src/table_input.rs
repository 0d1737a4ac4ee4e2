//! Divides one table's batches at one tick among the workers.
//!
//! Sorting rows by their worker takes some 30 ns for each, so one thread would spend much of a heavy tick on it while
//! the workers waited. So the batches are cut into lots, and each worker sorts lots until none is left. It then copies
//! its own rows out of them all.
//!
//! Invariant: a worker gets its rows in the order in which they were sent, whoever sorted them.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};

use deltaflow_ir::{Place, Route};
use deltaflow_model::{Chunk, Table};
use serde::{Deserialize, Serialize};

use crate::PIECE_WEIGHT;

/// A lot of this many narrow rows stays in a core's own cache while it is sorted.
const LOT_ROWS: usize = PIECE_WEIGHT / 2;
/// The sender sorts up to this many lots itself, in about a millisecond. Workers would only wait for each other.
const MAX_LOTS_OF_SENDER: usize = 8;

/// One worker's rows of one table at one tick.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Option<Chunk>", into = "Option<Chunk>")]
pub(crate) enum TableInput {
    /// The rows, if there are any, as they come from another process.
    Own(Option<Chunk>),
    /// The rows of all workers, and the index of this one.
    Among(Arc<InputLots>, usize),
}

/// The rows of all workers.
pub(crate) struct InputLots {
    lots: Vec<LazyLock<SortedLot, SortLot>>,
    /// How many lots some thread has begun to sort.
    claimed: AtomicUsize,
}

/// Rows that are sorted by worker, with the range of each worker that has any.
type SortedLot = (Chunk, Vec<(usize, Range<usize>)>);
type SortLot = Box<dyn FnOnce() -> SortedLot + Send>;

impl TableInput {
    /// Gives each of a shard's `workers` its part of a table's `batches`. Rows of other shards are left out.
    pub(crate) fn divide(table: &Arc<Table>, batches: &[Chunk], place: Place, workers: usize) -> Vec<Self> {
        let sort_later = |lot: Vec<(Chunk, Range<usize>)>| {
            let table = Arc::clone(table);
            LazyLock::new(Box::new(move || {
                let rows = Chunk::concat_slices(lot.iter().map(|(batch, rows)| (batch, rows.clone())));
                Route::Hash(table.placement()).partition(&place.share_of_table(&table, &rows), place.workers(workers))
            }) as SortLot)
        };
        let lots = cut(batches, if workers == 1 { usize::MAX } else { LOT_ROWS }).into_iter().map(sort_later).collect();
        let all = Arc::new(InputLots { lots, claimed: AtomicUsize::new(0) });
        if all.lots.len() <= MAX_LOTS_OF_SENDER {
            all.help_to_sort();
        }
        (0..workers).map(|worker| Self::Among(Arc::clone(&all), worker)).collect()
    }
}

impl InputLots {
    fn help_to_sort(&self) {
        while let Some(lot) = self.lots.get(self.claimed.fetch_add(1, Ordering::Relaxed)) {
            LazyLock::force(lot);
        }
    }

    fn share_of(&self, worker: usize) -> Option<Chunk> {
        self.help_to_sort();
        let own = Vec::from_iter(self.lots.iter().filter_map(|lot| {
            let (rows, shares) = &**lot;
            shares.iter().find(|(owner, _)| *owner == worker).map(|(_, share)| (rows, share.clone()))
        }));
        (!own.is_empty()).then(|| Chunk::concat_slices(own.iter().cloned()))
    }
}

/// Cuts `batches` into consecutive lots of at most `max_rows`.
fn cut(batches: &[Chunk], max_rows: usize) -> Vec<Vec<(Chunk, Range<usize>)>> {
    let mut lots = Vec::new();
    let mut room = 0;
    for batch in batches {
        let mut start = 0;
        while start < batch.len() {
            if room == 0 {
                lots.push(Vec::new());
                room = max_rows;
            }
            let taken = room.min(batch.len() - start);
            lots.last_mut().expect("a lot has room").push((batch.clone(), start..start + taken));
            room -= taken;
            start += taken;
        }
    }
    lots
}

impl From<Option<Chunk>> for TableInput {
    fn from(rows: Option<Chunk>) -> Self {
        Self::Own(rows)
    }
}

impl From<TableInput> for Option<Chunk> {
    fn from(input: TableInput) -> Self {
        match input {
            TableInput::Own(rows) => rows,
            TableInput::Among(all, worker) => all.share_of(worker),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use deltaflow_model::{Field, TableId, Type};

    use super::*;

    #[test]
    fn workers_that_sort_lots_together_get_what_one_thread_would_give_them() {
        let field = Field { name: String::new(), ty: Type::Int8, nullable: false };
        let table = Arc::new(Table { key: vec![0], ..Table::new(TableId(1), "", vec![field; 2]) });
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let workers = random.usize(1..5);
            let batches = Vec::from_iter((0..random.usize(1..9)).map(|_| {
                let rows = [0, 3, LOT_ROWS, 5 * LOT_ROWS + 1][random.usize(..4)];
                let columns = (0..2).map(|_| Vec::from_iter((0..rows).map(|_| random.i64(0..1000))).into());
                Chunk::new(columns.collect(), vec![1; rows])
            }));
            let among = Place::default().workers(workers);
            let expected = BTreeMap::from_iter(Route::Hash(vec![0]).divide(&Chunk::concat(&batches), among));
            std::thread::scope(|scope| {
                for (worker, input) in (0..).zip(TableInput::divide(&table, &batches, Place::default(), workers)) {
                    let expected = expected.get(&worker).cloned();
                    scope.spawn(move || assert!(Option::<Chunk>::from(input) == expected, "seed {seed}"));
                }
            });
        }
    }
}
