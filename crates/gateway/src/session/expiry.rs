//! Works out by when a transaction must commit, so that the rows which it relies on have not expired.
//!
//! A retention removes rows without a write, so the log's check for writes does not notice. The transaction therefore
//! tells the log the first such time, and runs again if its stamp would not be earlier.
//!
//! A statement relies on every row that it finds in a table of the read set, unless those expire in a steady stream, which
//! leaves no gap to commit in. They then count as expiring just after the transaction, which leaves the same table.
//!
//! Invariant: a row that is given a later event time is relied on even then, so no expired row is brought back.
//! See `journal/bugs/bug-transaction-outlives-its-rows.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_cluster::Content;
use deltaflow_ir::{JoinType, Operator, Relation, Window};
use deltaflow_model::{Chunk, CommitTime, EventTime, Result, Table};
use deltaflow_scalar::{Comparison, Expr, Function};
use deltaflow_sql::{SelectSource, Verb, WriteStatement};
use foldhash::HashMap;
use itertools::Itertools;

use super::state::SqlSession;

/// Rows expire in a steady stream if they do so at more than this many times within [`STREAM_SPAN`]. Fewer leave gaps of
/// some seconds, which is enough for a transaction that is run again.
const MAX_SPARSE_EXPIRIES: usize = 10;
const STREAM_SPAN: Duration = Duration::from_mins(1);
/// A search returns only this many of the oldest rows, which take some milliseconds to gather.
const MAX_FOUND_ROWS: usize = 10_000;

/// Rows that a statement has found in a table that has a retention.
pub(super) struct FoundRows {
    table: Arc<Table>,
    /// The rows' [`time_and_key`].
    rows: Chunk,
    read_at: CommitTime,
}

/// A part of a query whose rows come from `table`, with the positions that its [`time_and_key`] have there.
#[derive(Clone)]
struct TracedTable {
    table: Arc<Table>,
    relation: Relation,
    columns: Vec<usize>,
}

impl SqlSession {
    /// Relies on the rows that a query is about to find. Under `REPEATABLE READ`, only one that `locks` does.
    pub(super) async fn rely_on_found_rows(&mut self, source: &SelectSource, locks: bool) -> Result<()> {
        if locks || !self.settings.reads_from_snapshot() {
            let found = self.find_rows(source).await?;
            self.rely_on_sparse_rows(&found);
        }
        Ok(())
    }

    /// The rows that `write` is about to find, unless its own answer will list them all.
    pub(super) async fn find_rows_for(&self, write: &WriteStatement) -> Result<Vec<FoundRows>> {
        let is_join = |part: &Relation| matches!(part.operator(), Operator::Join { .. });
        match (&write.source, write.verb) {
            (SelectSource::Query { relation, .. }, Verb::Update { .. } | Verb::Delete)
                if !relation.parts().into_iter().any(is_join) =>
            {
                Ok(Vec::new())
            }
            (source, _) => self.find_rows(source).await,
        }
    }

    /// Relies on the rows that were `found` for `write`, and on those that its `answer` of the time `read_at` replaces.
    pub(super) fn rely_on_rows_of(
        &mut self,
        write: &WriteStatement,
        mut found: Vec<FoundRows>,
        answer: &Chunk,
        read_at: CommitTime,
    ) {
        let target = self.expiring_table(&write.table);
        let read_set = &mut self.transaction.read_set;
        if let Some((table, old)) = target.zip(write.old_rows(answer)) {
            let new = answer.project(time_and_key(&table));
            let old = FoundRows { rows: old.project(time_and_key(&table)), table, read_at };
            read_set.note_expiry(old.table.id, old.expiries(|row, time| new.column(0).words()[row] > time).min());
            found.push(old);
        } else {
            for found in found.iter().filter(|found| found.table.id == write.table.id) {
                read_set.note_expiry(found.table.id, found.first_expiry_delayed_by(answer));
            }
        }
        self.rely_on_sparse_rows(&found);
    }

    /// Relies on all that one statement has `found`, except in the tables where it has found a steady stream.
    fn rely_on_sparse_rows(&mut self, found: &[FoundRows]) {
        let streams = BTreeSet::from_iter(found.iter().filter(|rows| rows.is_stream()).map(|rows| rows.table.id));
        for rows in found.iter().filter(|rows| !streams.contains(&rows.table.id)) {
            self.transaction.read_set.note_expiry(rows.table.id, rows.expiries(|_, _| true).min());
        }
    }

    /// Searches for the rows that `source` finds. This must come before the read itself, which may otherwise have seen a
    /// row that is gone by now.
    async fn find_rows(&self, source: &SelectSource) -> Result<Vec<FoundRows>> {
        let SelectSource::Query { relation, .. } = source else { return Ok(Vec::new()) };
        let choose = |table: &Table| self.expiring_table(table);
        let found = self.search(trace_tables(relation, true, choose)).await?;
        // The few rows that a limit picks may be the head of a stream, which only the rows before the limit show.
        let is_limit = |part: &Relation| matches!(part.operator(), Operator::Top { .. });
        if found.iter().any(|rows| rows.expiries_soon().next().is_some()) && relation.parts().into_iter().any(is_limit)
        {
            return self.search(trace_tables(relation, false, choose)).await;
        }
        Ok(found)
    }

    /// Reads the oldest rows of each trace.
    async fn search(&self, traces: Vec<TracedTable>) -> Result<Vec<FoundRows>> {
        let mut found = Vec::new();
        for TracedTable { table, relation, columns } in traces {
            let has_row = !relation.column(columns[0]).test_null();
            let input = relation.filter(has_row).select(columns);
            let window = Window::extreme(Vec::new(), 0, false);
            let search = Operator::Top { input, window, offset: 0, limit: Some(MAX_FOUND_ROWS as u64) }.into();
            let Content { time, rows, .. } = Box::pin(self.query(&search)).await?;
            found.push(FoundRows { table, rows: rows.to_chunk(), read_at: time });
        }
        Ok(found)
    }

    /// The committed definition of `table`, if it has a retention and is in the read set.
    fn expiring_table(&self, table: &Table) -> Option<Arc<Table>> {
        let committed = self.transaction.head().catalog.table(table.id)?;
        (committed.retention.is_some() && self.transaction.read_set.contains(committed)).then(|| committed.clone())
    }
}

impl FoundRows {
    /// When the rows expire that are `wanted`, by their index and event time. One that had expired when it was read is the
    /// transaction's own, and is left out.
    fn expiries(&self, wanted: impl Fn(usize, i64) -> bool) -> impl Iterator<Item = CommitTime> {
        let retention = self.table.retention.expect("only rows that expire are searched for");
        let times = self.rows.column(0).words().iter().enumerate().filter(move |&(row, &time)| wanted(row, time));
        let expiries = times.map(move |(_, &time)| EventTime(time).saturating_add(retention).reached_at());
        expiries.filter(|&expires| expires > self.read_at)
    }

    /// The different times at which rows expire within [`STREAM_SPAN`].
    fn expiries_soon(&self) -> impl Iterator<Item = CommitTime> {
        self.expiries(|_, _| true).filter(|expires| expires.since(self.read_at) <= STREAM_SPAN).unique()
    }

    fn is_stream(&self) -> bool {
        self.expiries_soon().nth(MAX_SPARSE_EXPIRIES).is_some()
    }

    /// When the first row expires that one of these `upserts` replaces by a later one, or an earlier time.
    fn first_expiry_delayed_by(&self, upserts: &Chunk) -> Option<CommitTime> {
        if self.table.key.is_empty() || upserts.is_empty() {
            return None;
        }
        let both = Chunk::concat(&[self.rows.clone(), upserts.project(time_and_key(&self.table))]);
        let (firsts, groups) = both.group(1..both.width());
        let mut latest = vec![i64::MIN; firsts.len()];
        for (&group, &time) in groups.iter().zip(both.column(0).words()) {
            latest[group as usize] = time.max(latest[group as usize]);
        }
        // Any row that the search has left out may be replaced too.
        let is_cut_short = self.rows.diffs().iter().sum::<i64>() == MAX_FOUND_ROWS as i64;
        let unknown_from = self.expiries(|_, _| is_cut_short).max();
        self.expiries(|row, time| latest[groups[row] as usize] > time).min().or(unknown_from)
    }
}

/// The column of a table's event time, followed by those of its key.
fn time_and_key(table: &Table) -> Vec<usize> {
    table.event_time.iter().chain(&table.key).copied().collect()
}

/// Follows the rows of each table that `choose` gives a definition for up through `query`, for as long as they stay rows
/// of that table. For example, in `Aggregate(Filter(Join(a, b)))` both tables are traced to the filter. A trace
/// ends before a `LIMIT`, unless it `passes_limits`.
fn trace_tables(
    query: &Relation,
    passes_limits: bool,
    choose: impl Fn(&Table) -> Option<Arc<Table>>,
) -> Vec<TracedTable> {
    let mut traced: HashMap<&Relation, Vec<TracedTable>> = HashMap::default();
    let mut ended = Vec::new();
    for part in query.parts() {
        let mut here = Vec::new();
        if let Operator::Table(table) = part.operator()
            && let Some(table) = choose(table)
        {
            // A view may be older than the table's key or event time.
            let relation = Operator::Table(table.clone()).into();
            let trace = TracedTable { columns: time_and_key(&table), relation, table };
            if trace.columns.iter().all(|&column| column < part.width()) { &mut here } else { &mut ended }.push(trace);
        }
        let is_passable = passes_limits || !matches!(part.operator(), Operator::Top { .. });
        for (side, input) in part.operator().inputs().into_iter().enumerate() {
            for trace in traced.get(input).into_iter().flatten() {
                match trace.through(part, side).filter(|_| is_passable) {
                    Some(next) if next.relation == *part => here.push(next),
                    last => ended.push(last.unwrap_or_else(|| trace.clone())),
                }
            }
        }
        if !here.is_empty() {
            traced.insert(part, here);
        }
    }
    ended.extend(traced.remove(query).into_iter().flatten());
    ended.into_iter().unique_by(|trace| (trace.relation.digest(), trace.columns.clone())).collect()
}

impl TracedTable {
    /// The trace of the rows that `reader` picks from this, its input number `side`, if they can be told.
    fn through(&self, reader: &Relation, side: usize) -> Option<Self> {
        let mut next = Self { relation: reader.clone(), ..self.clone() };
        match reader.operator() {
            Operator::Project { exprs, .. } => {
                for column in &mut next.columns {
                    *column = exprs.iter().position(|expr| matches!(expr, Expr::Column(read, _) if read == column))?;
                }
            }
            Operator::Join { left, right, kind, on } if side == 1 => {
                next.columns.iter_mut().for_each(|column| *column += left.width());
                if matches!(kind, JoinType::Semi | JoinType::Anti) {
                    // Only a join by the key is sure to give no more rows than it reads.
                    let equated = equated_columns(on);
                    let key = &next.columns[1..];
                    if key.is_empty() || !key.iter().all(|column| equated.contains(column)) {
                        return None;
                    }
                    next.relation = left.clone().join(right.clone(), JoinType::Inner, on.clone());
                }
            }
            Operator::Filter { .. } | Operator::Join { .. } | Operator::Top { .. } => {}
            _ => return None,
        }
        Some(next)
    }
}

/// The columns that the equalities of a join's condition read.
fn equated_columns(on: &Expr) -> BTreeSet<usize> {
    let terms = on.clone().conjuncts();
    let equalities = terms.iter().filter(|term| matches!(term, Expr::Call(Function::Compare(Comparison::Eq), ..)));
    equalities.flat_map(Expr::columns).collect()
}
