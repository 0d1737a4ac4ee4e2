//! Gives their defaults to the cells that an input leaves out.
//!
//! This is the only place where decoding reads the clock or draws random numbers. A resent batch is recognised by its
//! bytes, so it does not matter that its defaults would be different.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use deltaflow_model::{Chunk, CommitTime, Result, Table, Type, ValueRef};
use deltaflow_scalar::{Expr, Map, Mapped, PreparedMap, meter, preemption, rules};

/// The most rows that get a default at once. The caller's quota is charged for each value only afterwards, so a slice is
/// halved if computing it takes more than twice the least that a quota allows.
const SLICE_ROWS: u32 = 256;
const SLICE_BYTES: usize = 16 << 20;
/// An input is preempted only between slices, so they begin at one row and grow only while they take less than this,
/// which is little beside the seconds that others wait anyway. A value depends on its row's position, not on its slice.
const QUICK_SLICE: Duration = Duration::from_millis(50);

/// Computes the defaults of one input, all at the same time and from the same seed.
pub(super) struct Defaults {
    now: Expr,
    seed: u128,
    /// The default of each column that has needed one, as a function of the row's position.
    prepared: BTreeMap<usize, PreparedMap>,
}

impl Defaults {
    /// `now()` gives `now`, or without one the time on this machine's clock.
    pub(super) fn new(now: Option<CommitTime>) -> Self {
        let clock = || SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64);
        let micros = now.map_or_else(clock, |now| now.as_event_time().0);
        Self { now: Expr::Literal(micros.into(), Type::TimestampTz), seed: rand::random(), prepared: BTreeMap::new() }
    }

    /// Calls `use_value` with the default of `column` for each of `rows`, or with the error in computing that.
    pub(super) fn for_each(
        &mut self,
        table: &Table,
        column: usize,
        rows: Range<u32>,
        mut use_value: impl FnMut(Result<ValueRef<'_>>) -> Result<()>,
    ) -> Result<()> {
        let map = self.prepared.entry(column).or_insert_with(|| {
            let default = rules::default_of(table, column, &self.now, self.seed, &Expr::Column(0, Type::Int8));
            Map { filter: Vec::new(), project: vec![default.expect("the column has a default").fold()] }.prepare()
        });
        let mut first = rows.start;
        let mut max_rows = SLICE_ROWS;
        let mut slice_rows = 1;
        while first < rows.end {
            preemption::point();
            let count = slice_rows.min(rows.end - first);
            let positions = Vec::from_iter((first..first + count).map(i64::from));
            let apply = || map.apply(&Chunk::new(vec![positions.into()], vec![1; count as usize]));
            let started = Instant::now();
            let mapped = if count == 1 { Some(apply()) } else { meter::within(SLICE_BYTES, apply) };
            let Some(Mapped { rows: computed, failures }) = mapped else {
                max_rows = count / 2;
                slice_rows = max_rows;
                continue;
            };
            slice_rows = if started.elapsed() < QUICK_SLICE { max_rows.min(4 * count) } else { count.div_ceil(2) };
            first += count;
            let mut values = computed.column(0).iter();
            let mut failures = failures.into_iter().peekable();
            for position in 0..count {
                use_value(match failures.next_if(|(failed, _)| *failed == position) {
                    Some((_, error)) => Err(error),
                    None => Ok(values.next().expect("a row that did not fail has a value")),
                })?;
            }
        }
        Ok(())
    }
}
