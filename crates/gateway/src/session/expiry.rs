//! Works out for how long a transaction's reads hold if nobody writes.
//!
//! A retention removes rows without a write, and `now()` changes a materialized view without one, so the log's check for
//! writes notices neither. The transaction therefore tells the log the first time at which that may happen to anything
//! that it has read. A stamp from then on is a conflict, after which the statements run again, if need be
//! [as of a chosen stamp](super::rerun).
//!
//! Invariant: before that time, the same rows of each table get past its own filter, so it does not matter what the
//! queries do with them. See `journal/transactions-beside-expiry.md`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_cluster::Content;
use deltaflow_ir::{JoinType, Operator, Relation, Window};
use deltaflow_log::Reading;
use deltaflow_model::{Chunk, Code, CommitTime, Error, EventTime, Result, Table, TableId, Type, Value};
use deltaflow_scalar::{Comparison, Expr, Function, work};

use super::state::{Block, SqlSession};
use super::transaction::Transaction;
use crate::lookup::within_planning_limits;

/// The search for a table's oldest row passes over the rows that stay for longer than this, which few transactions do.
const SEARCHED_SPAN: Duration = Duration::from_mins(30);

/// When the passing of time may change what a transaction has read. The commit decides which tables matter.
#[derive(Clone, Default)]
pub(super) struct ReadDeadlines {
    /// When each table loses the first of the rows that were read from it.
    expiries: BTreeMap<TableId, CommitTime>,
    /// The tables for which `expiries` covers every row.
    searched: BTreeSet<TableId>,
    /// The time of the latest search. A view that answered from before it could show a row that the search did not find.
    pub searched_at: Option<CommitTime>,
    /// The tables from which rows were read whose expiry is not known.
    unsearched: BTreeSet<TableId>,
    /// The tables that were read through something that may change at every tick, or `None` for such a thing that matters
    /// whichever tables do.
    clocked: BTreeSet<Option<TableId>>,
    /// The queries that have read all the rows that they would have at the snapshot, so that `expiries` covers those.
    whole: HashSet<Relation>,
}

impl ReadDeadlines {
    /// The first time at which the reads of these `tables`, which were made from `began` on, may no longer hold.
    pub(super) fn first(&self, tables: &[TableId], began: CommitTime) -> Option<CommitTime> {
        let is_unknown = tables.iter().any(|table| self.unsearched.contains(table));
        if is_unknown { Some(began) } else { self.first_known(tables, began) }
    }

    /// Like [`Self::first`], but leaves out what a search might show to be harmless.
    pub(super) fn first_known(&self, tables: &[TableId], began: CommitTime) -> Option<CommitTime> {
        let is_clocked = self.clocked.iter().any(|table| table.is_none_or(|table| tables.contains(&table)));
        if is_clocked { Some(began) } else { self.first_expiry(tables) }
    }

    /// When the first row expires that is known to have been read from these `tables`.
    fn first_expiry(&self, tables: &[TableId]) -> Option<CommitTime> {
        tables.iter().filter_map(|table| self.expiries.get(table)).min().copied()
    }

    /// Notes a read of these `rows` of `table`.
    pub(super) fn note_rows(&mut self, table: &Table, rows: &Chunk) {
        if let Some(column) = table.event_time.filter(|_| table.retention.is_some())
            && let Some(&oldest) = rows.column(column).words().iter().min()
        {
            self.note_expiry(table.id, table.expires_at(EventTime(oldest)));
        }
    }

    /// Notes that `query` has missed no row of the snapshot.
    pub(super) fn note_whole(&mut self, query: Relation) {
        self.whole.insert(query);
    }

    fn note_expiry(&mut self, table: TableId, time: CommitTime) {
        self.expiries.entry(table).and_modify(|first| *first = time.min(*first)).or_insert(time);
    }
}

impl Transaction {
    /// The latest event time that has expired from `table`, as far as the statements are concerned.
    pub(super) fn cutoff(&self, table: &Table) -> Option<EventTime> {
        expired_at_stamp(table, self.read_set.rerun.stamp.unwrap_or(self.head().time))
    }

    /// Fails if the `revised` table would keep a row that the transaction's reads have taken for expired.
    pub(super) fn check_no_row_returns(&self, revised: &Table) -> Result<()> {
        let lifetime = |table: &Table| table.retention.unwrap_or(Duration::MAX);
        let [seen, committed] =
            [self.catalog(), &self.head().catalog].map(|it| it.table(revised.id).map(|it| lifetime(it)));
        let additions = |rows: Option<Chunk>| rows.map(|rows| rows.diffs().iter().filter(|&&diff| diff > 0).count());
        let hides_own =
            || additions(self.unexpired_changes(&revised.name)) < additions(self.changes.net(&revised.name));
        if self.has_read && seen < Some(lifetime(revised)) && (seen < committed || hides_own()) {
            let message = "cannot lengthen a retention that has hidden rows from this transaction";
            return Err(Error::new(Code::NotSupported, message).with_hint("COMMIT first."));
        }
        Ok(())
    }

    /// The net changes to the table with this `name`. A row that has expired only takes the place of its key's row.
    pub(super) fn unexpired_changes(&self, name: &str) -> Option<Chunk> {
        let net = self.changes.net(name)?;
        let table = self.catalog().get(name)?.as_table()?;
        let Some((column, cutoff)) = table.event_time.zip(self.cutoff(table)) else { return Some(net) };
        let is_left = |row: usize| net.column(column).words()[row] > cutoff.0;
        Some(match table.key.is_empty() {
            true => net.filter(|row| is_left(row) || net.diffs()[row] < 0),
            // Whatever such a key still holds is newer.
            false if table.versioning.is_some() => net.filter(is_left),
            false => {
                net.with_diffs((0..net.len()).map(|row| if is_left(row) { net.diffs()[row] } else { -1 }).collect())
            }
        })
    }
}

impl SqlSession {
    /// Notes that `query` is about to read rows that the transaction itself has written.
    pub(super) fn rely_on_own_rows(&mut self, query: &Relation) {
        let transaction = &mut self.transaction;
        if transaction.changes.is_empty() {
            return;
        }
        for name in transaction.catalog().tables_under(query) {
            if let Some(table) = transaction.catalog().get(&name).and_then(Item::as_table).cloned()
                && table.retention.is_some()
                && !transaction.read_set.rerun.is_at_stamp(table.id)
                && let Some(own) = transaction.unexpired_changes(&name)
            {
                transaction.read_set.deadlines.note_rows(&table, &own.filter(|row| own.diffs()[row] > 0));
            }
        }
    }

    /// Notes that a query is about to read these tables, whose retention the transaction may have altered. Which rows they
    /// then have depends on when the alteration commits.
    pub(super) fn rely_on_own_retentions(&mut self, names: &BTreeSet<String>) {
        let mut tables = names.iter().filter_map(|name| self.transaction.catalog().get(name)?.as_table());
        if self.transaction.read_set.rerun.stamp.is_none() && tables.any(|it| it.retention_since() == CommitTime::END) {
            self.transaction.read_set.deadlines.clocked.insert(None);
        }
    }

    /// Notes that `query`, which mentions only what is committed, is about to read the clock and its materialized views.
    pub(super) async fn rely_on_views(&mut self, query: &Relation) -> Result<()> {
        let catalog = self.transaction.head().catalog.clone();
        let views = catalog.views_under(query);
        for tables in views.values().copied().chain([query]).filter_map(|query| clocked_tables(&catalog, query)) {
            let unconditional = tables.is_empty().then_some(None);
            self.transaction.read_set.deadlines.clocked.extend(tables.into_iter().map(Some).chain(unconditional));
        }
        // A view may be far smaller than its tables, so they are not searched for a read that may never be checked.
        let is_tentative = self.settings.reads_from_snapshot() || self.block == Block::Outside;
        let may_search = !is_tentative || self.transaction.read_set.has_targets();
        for view in views.into_values() {
            for table in expiring_tables(&catalog, view) {
                self.rely_on_rows(&table, None, may_search).await?;
            }
        }
        Ok(())
    }

    /// Notes that `query` is about to scan the tables that it names.
    pub(super) async fn rely_on_scans(&mut self, query: &Relation) -> Result<()> {
        for table in expiring_tables(&self.transaction.head().catalog, query) {
            let filter = self.find_own_filter(query, table.id).await?;
            self.rely_on_rows(&table, filter, true).await?;
        }
        Ok(())
    }

    /// Whether `query` is known to need none of the snapshot's rows of `table` that have expired by `time`.
    pub(super) async fn outlasts_expiry(&self, query: &Relation, table: &Table, time: CommitTime) -> Result<bool> {
        let current = self.transaction.head().catalog.table(table.id);
        let earlier = self.transaction.snapshot.as_ref().and_then(|(_, catalog)| catalog.table(table.id));
        let Some(table) = current.filter(|_| current == earlier) else { return Ok(false) };
        let deadlines = &self.transaction.read_set.deadlines;
        if deadlines.whole.contains(query)
            && deadlines.first_expiry(&[table.id]).is_none_or(|first| first > time)
            && self.searches_hold(table.id).await?
        {
            return Ok(true);
        }
        let (event_time, last) = table.event_time.zip(table.expired_through(time)).expect("the table has a retention");
        let leaves_them_out = |term: &Expr| {
            let Expr::Call(Function::Compare(comparison), sides, _) = term else { return false };
            match (comparison, &sides[..]) {
                (Comparison::Gt | Comparison::Ge, [Expr::Column(column, _), Expr::Literal(Value::Word(bound), _)])
                | (Comparison::Lt | Comparison::Le, [Expr::Literal(Value::Word(bound), _), Expr::Column(column, _)]) => {
                    *column == event_time && *bound > last.0
                }
                _ => false,
            }
        };
        Ok(self.find_own_filter(query, table.id).await?.is_some_and(|it| it.conjuncts().iter().any(leaves_them_out)))
    }

    /// Whether nobody has written to `table` since the first read began. Its search came before the snapshot, and knows
    /// nothing of a row that came in between.
    async fn searches_hold(&self, table: TableId) -> Result<bool> {
        let Some(Reading { time, .. }) = self.transaction.read_set.reading() else { return Ok(false) };
        let reading = Some(Reading { tables: vec![table], time, expires: None });
        Ok(self.gateway.writer.transact_if(Vec::new(), Vec::new(), reading, None).await?.is_some())
    }

    async fn find_own_filter(&self, query: &Relation, table: TableId) -> Result<Option<Expr>> {
        let query = query.clone();
        self.gateway.interpret(&self.caller, move || Ok(within_planning_limits(|| own_filter(&query, table)))).await
    }

    /// Notes a read of all the rows of `table`, or of those that pass a `filter`. This must come before the read, which may
    /// otherwise have seen a row that is gone by now.
    async fn rely_on_rows(&mut self, table: &Arc<Table>, filter: Option<Expr>, may_search: bool) -> Result<()> {
        let read_set = &mut self.transaction.read_set;
        if read_set.rerun.is_at_stamp(table.id) || read_set.deadlines.searched.contains(&table.id) {
            return Ok(());
        }
        if read_set.rerun.covers(table.id) || may_search && read_set.contains(table) {
            let whole = filter.is_none().then_some(table.id);
            let expires = Box::pin(self.search_first_expiry(table, filter)).await?;
            let deadlines = &mut self.transaction.read_set.deadlines;
            deadlines.note_expiry(table.id, expires);
            deadlines.searched.extend(whole);
        } else {
            read_set.deadlines.unsearched.insert(table.id);
        }
        Ok(())
    }

    /// A time before which no row expires that `table` has now, and that passes the `filter`.
    async fn search_first_expiry(&mut self, table: &Arc<Table>, filter: Option<Expr>) -> Result<CommitTime> {
        let horizon = self.time().saturating_add(SEARCHED_SPAN);
        let (column, last) = table.event_time.zip(table.expired_through(horizon)).expect("the table has a retention");
        let rows = Relation::from(Operator::Table(table.clone()));
        let is_due = compare_event_time(rows.column(column), Comparison::Le, last);
        let input = rows.filter(Expr::and([is_due].into_iter().chain(filter))).select([column]);
        let window = Window::extreme(Vec::new(), 0, false);
        let oldest = Operator::Top { input, window, offset: 0, limit: Some(1) }.into();
        let rights = self.gateway.rights(&self.caller)?;
        let Content { time, rows, .. } =
            self.interruptible(self.gateway.query(oldest, self.freshness(), &rights)).await?;
        self.transaction.read_set.deadlines.searched_at = Some(time);
        let oldest = rows.to_chunk().column(0).words().first().copied();
        Ok(oldest.map_or(horizon, |time| table.expires_at(EventTime(time))))
    }
}

/// A condition that cannot fail, and without which a row of `table` makes no difference to the rows of `query`.
fn own_filter(query: &Relation, table: TableId) -> Option<Expr> {
    let mut conditions = Vec::new();
    // Each relation, and some terms that its rows must meet in order to matter.
    let mut unvisited = vec![(query.clone(), Vec::<Expr>::new())];
    while let Some((relation, mut terms)) = unvisited.pop() {
        work::spend(1 + terms.len());
        terms.retain(|term| !term.can_fail() && !term.mentions_now());
        match relation.operator() {
            Operator::Table(read) if read.id == table && terms.is_empty() => return None,
            Operator::Table(read) if read.id == table => conditions.push(Expr::and(terms)),
            Operator::Filter { input, predicate } => {
                terms.extend(predicate.clone().fold().conjuncts());
                unvisited.push((input.clone(), terms));
            }
            Operator::Project { input, exprs } => {
                let inlined = terms.into_iter().map(|term| term.substitute(|at, _| exprs[at].clone()));
                unvisited.push((input.clone(), inlined.collect()));
            }
            Operator::Join { left, right, kind, on } if *kind != JoinType::Full => {
                let split = left.width();
                let mut of_right = Vec::new();
                if *kind == JoinType::Inner {
                    terms.extend(on.clone().fold().conjuncts());
                    of_right.extend(terms.iter().filter(|term| term.columns().first() >= Some(&split)).cloned());
                }
                terms.retain(|term| term.columns().last() < Some(&split));
                unvisited.push((left.clone(), terms));
                unvisited.push((right.clone(), of_right.into_iter().map(|term| term.remap(|at| at - split)).collect()));
            }
            other => unvisited.extend(other.inputs().into_iter().map(|input| (input.clone(), Vec::new()))),
        }
    }
    (!conditions.is_empty()).then(|| Expr::or(conditions))
}

/// Keeps those of the `rows` of `table` that are left once the event times through `cutoff` have expired.
pub(super) fn unexpired(rows: Relation, table: &Table, cutoff: Option<EventTime>) -> Relation {
    let Some((column, cutoff)) = table.event_time.zip(cutoff) else { return rows };
    let is_left = compare_event_time(rows.column(column), Comparison::Gt, cutoff);
    rows.filter(is_left)
}

/// Like [`Table::expired_through`], for the `stamp` of a transaction that may have altered the limits of `table`.
pub(super) fn expired_at_stamp(table: &Table, stamp: CommitTime) -> Option<EventTime> {
    let mut table = table.clone();
    if let Some(limits) = table.former_limits.last_mut().filter(|limits| limits.until == CommitTime::END) {
        limits.until = stamp.saturating_sub(Duration::from_millis(1));
    }
    table.expired_through(stamp)
}

/// Whether the answer of `query` may change, or may have changed, although nobody writes.
pub(crate) fn changes_with_time(catalog: &Catalog, query: &Relation) -> bool {
    let expires = |table: &Arc<Table>| table.retention.is_some() || table.formerly_expired_through().is_some();
    ids_under(catalog, query).into_iter().filter_map(|id| catalog.table(id)).any(expires) || reads_clock(catalog, query)
}

/// Whether `query` uses `now()`, directly or through views.
pub(super) fn reads_clock(catalog: &Catalog, query: &Relation) -> bool {
    catalog.views_under(query).into_values().chain([query]).any(|query| clocked_tables(catalog, query).is_some())
}

/// If `query` itself uses `now()`, and not only a view that it reads, the tables whose rows it uses that on.
pub(super) fn clocked_tables(catalog: &Catalog, query: &Relation) -> Option<BTreeSet<TableId>> {
    let reads_clock = |part: &&Relation| part.operator().clone().exprs_mut().iter().any(|expr| expr.mentions_now());
    let inputs = Vec::from_iter(query.parts().into_iter().filter(reads_clock).map(|part| part.clone().select([])));
    (!inputs.is_empty()).then(|| ids_under(catalog, &Operator::Union { inputs }.into()))
}

/// The tables that `query` reads, directly or through views.
pub(super) fn ids_under(catalog: &Catalog, query: &Relation) -> BTreeSet<TableId> {
    catalog.views_under(query).into_values().chain([query]).flat_map(named_tables).collect()
}

fn named_tables(query: &Relation) -> impl Iterator<Item = TableId> {
    let id = |part: &Relation| if let Operator::Table(table) = part.operator() { Some(table.id) } else { None };
    query.parts().into_iter().filter_map(id)
}

/// The definitions in `catalog` of the tables that `query` names, and that have a retention.
fn expiring_tables(catalog: &Catalog, query: &Relation) -> Vec<Arc<Table>> {
    named_tables(query).filter_map(|id| catalog.table(id)).filter(|table| table.retention.is_some()).cloned().collect()
}

fn compare_event_time(column: Expr, comparison: Comparison, time: EventTime) -> Expr {
    let ty = column.ty();
    debug_assert!(matches!(ty, Type::Timestamp | Type::TimestampTz), "an event time is counted in microseconds");
    column.compare(comparison, Expr::Literal(time.0.into(), ty))
}
