//! Decides which rows are too late or too early for their table.
//!
//! Rows are judged before they have a stamp, as of the latest tick that their gateway has read, and must then be
//! admitted within [`ADMISSION_WINDOW`] or be judged again. So `judged_at < stamp <= judged_at + ADMISSION_WINDOW`, and
//! both bounds in `docs/guides/time.md` follow. No gateway's clock and no other row affects the decision.

pub(crate) use deltaflow_model::ADMISSION_WINDOW;
use deltaflow_model::{Chunk, Code, CommitTime, Error, EventTime, Op, Table, is_infinite_time};
use deltaflow_scalar::text::print_rfc3339;

/// The event times that a table accepts at one moment.
pub(crate) struct Cutoffs<'a> {
    table: &'a Table,
    oldest: EventTime,
    newest: EventTime,
}

impl<'a> Cutoffs<'a> {
    /// The cutoffs for rows that are judged at `judged_at`. Both err towards accepting, wherever in the admission
    /// window the stamp falls. No delete is too early, since a row that was stored before the earliness was set must be
    /// able to leave. Nor is one too late for its version, since it could always be sent without that. No other
    /// row may have an infinite event time, which the planner relies on.
    pub(crate) fn new(table: &'a Table, op: Op, judged_at: CommitTime) -> Self {
        let is_version = op == Op::Delete && table.versioning.is_some_and(|it| Some(it.column) == table.event_time);
        let oldest = table.oldest_accepted(judged_at).filter(|_| !is_version).unwrap_or(EventTime(i64::MIN));
        let newest = table.newest_accepted(judged_at).filter(|_| op != Op::Delete).unwrap_or(EventTime(i64::MAX));
        let margin = i64::from(op != Op::Delete);
        Self {
            table,
            oldest: oldest.max(EventTime(i64::MIN + margin)),
            newest: newest.min(EventTime(i64::MAX - margin)),
        }
    }

    /// The cutoffs for upserts that are checked `now`, and that may be judged to be in time as late as `deadline`.
    pub(crate) fn until(table: &'a Table, now: CommitTime, deadline: CommitTime) -> Self {
        let present = Self::new(table, Op::Upsert, now);
        Self { oldest: Self::new(table, Op::Upsert, deadline).oldest.max(present.oldest), ..present }
    }

    pub(crate) fn accepted(&self, rows: &Chunk) -> Chunk {
        let refused = self.refused(rows).map(|(row, _)| row);
        let mut refused = refused.peekable();
        if refused.peek().is_none() { rows.clone() } else { rows.filter(|row| refused.next_if_eq(&row).is_none()) }
    }

    /// The rows that are refused, and why.
    pub(crate) fn refusals(&self, rows: &Chunk) -> impl Iterator<Item = (usize, Error)> {
        self.refused(rows).map(|(row, time)| (row, self.explain(time)))
    }

    /// Like [`Self::refusals`], without the messages.
    pub(crate) fn reasons(&self, rows: &Chunk) -> impl Iterator<Item = (usize, Code)> {
        self.refused(rows).map(|(row, time)| (row, if time < self.oldest { Code::TooLate } else { Code::TooEarly }))
    }

    /// How many of the rows are accepted, but are already beyond the table's retention at their `stamp`.
    pub(crate) fn count_expired(&self, rows: &Chunk, stamp: CommitTime) -> usize {
        let Some((column, through)) = self.table.event_time.zip(self.table.expired_through(stamp)) else { return 0 };
        let expired = self.oldest..=through;
        rows.column(column).words().iter().filter(|&&time| expired.contains(&EventTime(time))).count()
    }

    /// The index and event time of each refused row. A delete by key has no event time, and is never refused.
    fn refused(&self, rows: &Chunk) -> impl Iterator<Item = (usize, EventTime)> {
        self.table.event_time.map(|index| rows.column(index)).into_iter().flat_map(move |column| {
            let times = column.words().iter().map(|&time| EventTime(time)).enumerate();
            times.filter(move |&(row, time)| !(self.oldest..=self.newest).contains(&time) && !column.is_null(row))
        })
    }

    fn explain(&self, time: EventTime) -> Error {
        let (code, relation, cutoff, option) = if time < self.oldest {
            (Code::TooLate, "before", self.oldest, "lateness")
        } else {
            (Code::TooEarly, "after", self.newest, "earliness")
        };
        if is_infinite_time(time.0) {
            return Error::new(code, format!("an event time of \"{}\" cannot be {}", self.table.name, print(time)));
        }
        let time = print(time);
        let cutoff = print(cutoff);
        let table = &self.table.name;
        Error::new(
            code,
            format!("event time {time} is {relation} {cutoff}, the cutoff set by the {option} of \"{table}\""),
        )
    }
}

pub(crate) fn print(time: EventTime) -> String {
    let mut text = Vec::new();
    print_rfc3339(time.0, &mut text);
    String::from_utf8_lossy(&text).into()
}
