//! Chooses the order of a Parquet file's rows and the encoding of each column, by trying them on a sample.
//!
//! No rule suits every table. Sorting scans by their event time saves most of that column, but it would scatter the runs
//! in the other columns of rows that each device uploads in bulk. See `journal/packing-table-files.md`.
//!
//! Invariant: a packing decides only how large a file is. Every packing holds the same rows, in standard Parquet.

use bytes::Bytes;
use deltaflow_model::{Chunk, Field, Table};

use super::parquet::{self, ColumnEncoding};
use super::slot_groups::SlotGroups;

/// A sample is this share of a file. It is encoded four times, so choosing adds a sixteenth to the work of encoding.
const ROWS_PER_SAMPLED_ROW: usize = 64;
/// The size of a smaller sample says more about Parquet's headers than about the rows.
const MIN_SAMPLE_ROWS: usize = 256;

/// The rows of one file in their order, and how to encode each column.
#[derive(Clone)]
pub(super) struct FilePacking {
    pub rows: Chunk,
    pub encodings: Vec<ColumnEncoding>,
    groups: SlotGroups,
}

impl FilePacking {
    /// Packs `rows` as they are, without trying anything.
    pub(super) fn plain(rows: Chunk) -> Self {
        Self { encodings: vec![ColumnEncoding::Differences; rows.width()], groups: SlotGroups(vec![rows.len()]), rows }
    }

    pub(super) fn is_grouped(&self) -> bool {
        self.groups.0.len() > 1
    }

    pub(super) fn encode(&self, fields: &[Field]) -> ::parquet::errors::Result<Bytes> {
        parquet::encode_groups(fields, &self.rows, &self.encodings, &self.groups)
    }

    /// Packs those of `rows` that are at `positions`, which are in rising order, in this many [groups](super::slot_groups).
    /// Within each they keep their order, unless the packing `may_sort` them.
    pub(super) fn choose(table: &Table, rows: &Chunk, positions: Vec<u32>, groups: usize, may_sort: bool) -> Self {
        let gather = |order: &[u32]| {
            if order.len() == rows.len() && order.is_sorted() { rows.clone() } else { rows.gather(order) }
        };
        let sample_rows = positions.len() / ROWS_PER_SAMPLED_ROW;
        let (positions, groups) = SlotGroups::sort(table, rows, &positions, groups);
        if sample_rows < MIN_SAMPLE_ROWS {
            return Self { groups, ..Self::plain(gather(&positions)) };
        }
        // A sample is of neighbouring rows, since what they have in common is what an order gains.
        let by_time = may_sort.then(|| sorted_by_event_time(table, rows, &positions, &groups)).flatten();
        let trials = [&positions].into_iter().chain(&by_time).filter_map(|order| {
            let (bytes, encodings) = best_encodings(table, &rows.gather(&order[order.len() / 2..][..sample_rows]))?;
            Some((bytes, order, encodings))
        });
        match trials.min_by_key(|&(bytes, ..)| bytes) {
            Some((_, order, encodings)) => Self { rows: gather(order), encodings, groups },
            None => Self { groups, ..Self::plain(gather(&positions)) },
        }
    }
}

/// The least size of a `sample` in bytes, and the encodings that give it. Returns `None` if Parquet cannot hold it.
fn best_encodings(table: &Table, sample: &Chunk) -> Option<(u64, Vec<ColumnEncoding>)> {
    let [differences, dictionary] = [ColumnEncoding::Differences, ColumnEncoding::Dictionary].map(|encoding| {
        let sizes = parquet::column_bytes(&table.fields, sample, encoding).ok()?;
        Some(sizes.into_iter().map(move |bytes| (bytes, encoding)))
    });
    let smaller = differences?.zip(dictionary?).map(|(this, that)| if that.0 < this.0 { that } else { this });
    let (sizes, encodings): (Vec<u64>, _) = smaller.unzip();
    Some((sizes.iter().sum(), encodings))
}

/// The `positions` in the order of their rows' event times, within each of their `groups`. Returns `None` if that is their order,
/// or there is none.
fn sorted_by_event_time(table: &Table, rows: &Chunk, positions: &[u32], groups: &SlotGroups) -> Option<Vec<u32>> {
    let times = rows.columns().get(table.event_time?)?.words();
    let mut timed = Vec::from_iter(positions.iter().map(|&row| (times[row as usize], row)));
    (!timed.is_sorted()).then(|| {
        let mut rest = &mut timed[..];
        for &count in &groups.0 {
            rest.split_off_mut(..count).expect("the groups have all the rows").sort_unstable_by_key(|&(time, _)| time);
        }
        timed.iter().map(|&(_, row)| row).collect()
    })
}

#[cfg(test)]
mod tests {
    use deltaflow_model::{Field, TableId, Type};
    use fastrand::Rng;

    use super::*;

    const ROWS: i64 = 100_000;

    /// The bits for a row of a time and two numbers, in a plain file and in one whose packing is chosen.
    fn bits_per_row(row: impl FnMut(i64) -> [i64; 3]) -> [usize; 2] {
        let fields = ["time", "a", "b"].map(|name| Field { name: name.into(), ty: Type::Int8, nullable: false });
        let table = Table { event_time: Some(0), ..Table::new(TableId(0), "t", fields.into()) };
        let values = Vec::from_iter((0..ROWS).map(row));
        let columns = (0..3).map(|column| Vec::from_iter(values.iter().map(|row| row[column])).into());
        let rows = Chunk::new(columns.collect(), vec![1; values.len()]);
        [FilePacking::plain(rows.clone()), FilePacking::choose(&table, &rows, rows.positions().collect(), 1, true)].map(
            |it| {
                let file = parquet::encode(&table.fields, &it.rows, &it.encodings).unwrap();
                assert!(parquet::decode(&table.fields, file.clone()).unwrap().sort(&[]) == rows.sort(&[]));
                8 * file.len() / rows.len()
            },
        )
    }

    #[test]
    fn scattered_times_are_sorted_and_a_few_distant_values_go_through_a_dictionary() {
        let mut random = Rng::with_seed(0);
        let [plain, chosen] = bits_per_row(|_| [random.i64(0..ROWS), random.i64(0..4) << 20, random.i64(0..1 << 20)]);
        assert!(plain >= 60 && chosen <= 28, "{plain} {chosen}");
    }

    #[test]
    fn rows_that_come_in_runs_keep_their_order() {
        let [plain, chosen] = bits_per_row(|row| [row % 1000 * 1000 + row / 1000 * 37 % 100, row / 1000, 7 * row]);
        assert!(chosen <= plain && plain < 10, "{plain} {chosen}");
    }
}
