//! Divides a table's rows among files by when they will expire, so that expiry deletes whole files and rewrites none.

use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_model::{Chunk, EventTime, Table};

use super::size::RowSizes;
use crate::Position;

/// A table's retention is divided into this many periods, and no file holds rows from two.
const PERIODS: u32 = 16;
const MIN_PERIOD: Duration = Duration::from_secs(5);

/// The division of event time into periods for one table. Without a retention there is one period, which never ends.
#[derive(Clone, Copy)]
pub(super) struct Periods {
    column: Option<usize>,
    length_micros: i64,
    discardable_through: EventTime,
    /// The last period, which all rows dated further ahead share. Otherwise a batch of absurd dates could make a file
    /// of each row.
    last: i64,
}

impl Periods {
    /// The periods of `table`, which is as the catalog has it at `position`.
    pub(super) fn new(table: &Table, position: &Position) -> Self {
        let now = position.time.as_event_time();
        let retention = table.retention.unwrap_or(Duration::MAX);
        let length_micros = EventTime(0).saturating_add((retention / PERIODS).max(MIN_PERIOD)).0;
        let discardable = position.discardable_through(table);
        let column = table.event_time.filter(|_| discardable.is_some());
        Self {
            column,
            length_micros,
            discardable_through: discardable.unwrap_or(EventTime(i64::MIN)),
            last: now.0 / length_micros + 2,
        }
    }

    /// The period of a row with this event time, or `None` if the row has expired and no archive needs it.
    pub(super) fn of(self, time: EventTime) -> Option<i64> {
        (time > self.discardable_through).then(|| time.0.div_euclid(self.length_micros).min(self.last))
    }

    /// Whether a file with this [`newest`](Self::newest) time was written before its table had a retention.
    pub(super) fn is_undivided(self, newest: EventTime) -> bool {
        self.column.is_some() && newest.0 == i64::MAX
    }

    pub(super) fn newest(self, rows: &Chunk) -> EventTime {
        let newest = self.column.and_then(|column| rows.column(column).words().iter().max());
        // A table that gained its event time may have had `infinity` there, which must not mark a file as undivided.
        EventTime(newest.map_or(i64::MAX, |&time| time.min(i64::MAX - 1)))
    }

    /// The positions of the rows that have not expired, in one list for each file.
    pub(super) fn split(self, table: &Table, rows: &Chunk) -> Vec<Vec<u32>> {
        let mut periods: BTreeMap<i64, Vec<u32>> = BTreeMap::new();
        match self.column {
            None => drop(periods.insert(0, rows.positions().collect())),
            Some(column) => {
                for (row, &time) in rows.positions().zip(rows.column(column).words()) {
                    if let Some(period) = self.of(EventTime(time)) {
                        periods.entry(period).or_default().push(row);
                    }
                }
            }
        }
        let sizes = RowSizes::of(&table.fields, rows);
        let mut files = Vec::new();
        for period in periods.values() {
            files.extend(sizes.files(period.iter().copied()).into_iter().map(|file| period[file].to_vec()));
        }
        files
    }
}
