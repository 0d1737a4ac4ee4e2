//! Recomputes a view from the log on a separate engine, so that its maintained content can be verified, or so that a
//! sink can get rows that the view has lost.
//!
//! Invariant: the recomputation uses no arrangement, checkpoint or change from any replica. It computes the view once
//! from whole tables, whereas the replicas have maintained it incrementally.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Archive, Catalog, Edit, KeptWindows, View, WindowBound};
use deltaflow_dataflow::{
    ChangeSet, Command, Engine, EngineReport, Install, MemoryBudget, Opening, RowSorter, RowStore, Shape,
};
use deltaflow_ir::{Operator, Relation};
use deltaflow_log::{Replay, Write};
use deltaflow_model::{Code, CommitTime, Diff, Error, EventTime, Result, Table, Value, ViewId};
use deltaflow_plan::{Migration, Planner};
use deltaflow_scalar::{Comparison, Expr, Function};
use itertools::Itertools;
use tokio::sync::mpsc;

use crate::Content;
use crate::replica::shortage;
use crate::stats::MemoryUse;
use crate::threads::blocking;

const STEPS_IN_FLIGHT: u64 = 4;

/// Computes the content of a materialized view of `catalog` at `time`, a tick no earlier than the start of `replay`.
/// `queries` are the view's and those of the views that it reads. They are planned anew, with `now()` as a constant.
/// `report` is told how many rows have been loaded so far.
pub async fn recompute(
    mut replay: Replay,
    catalog: Arc<Catalog>,
    queries: BTreeMap<ViewId, Relation>,
    time: CommitTime,
    store: &RowStore,
    report: impl Fn(u64),
) -> Result<Content> {
    let planned = catalog.clone();
    let Migration { graph, tables, views, .. } = blocking(move || Planner::alone_at(&planned, &queries, time)).await;
    let mut run = Recomputation::start(store);
    // Load the tables first, with no view installed.
    run.send(Command::Tick { time: run.sent, batches: Vec::new() });
    run.send(Install { graph: graph.clone(), tables: tables.clone(), ..Install::default() }.into());
    let mut loaded_rows = 0;
    while let Some(batches) = replay.next(time, &catalog).await? {
        loaded_rows += batches.iter().map(|(_, _, rows)| rows.len() as u64).sum::<u64>();
        report(loaded_rows);
        let fit = |(id, op, rows): Write| (id, op, catalog.table(id).expect("it was asked for").fit(rows));
        run.load(batches.into_iter().map(fit).collect()).await?;
    }
    // Then install the view at `time`. Its first report is its whole content.
    run.send(Command::Tick { time, batches: Vec::new() });
    let views = views.into_iter().map(|(id, plan)| (id, plan, Opening::Content)).collect();
    run.send(Install { graph, tables, views, ..Install::default() }.into());
    loop {
        if let EngineReport::Completed { mut views, .. } = run.next_report().await?
            && let Some((_, ChangeSet { rows, errors })) = views.pop()
        {
            return Ok(Content { time, rows, errors });
        }
    }
}

/// Computes the windows of an `archive`'s view that start in this range, at `time`. Expiry is ignored, so this relies on
/// the log having kept those windows' rows. The rows are not stored, so the memory needed follows the view's own state.
pub async fn recompute_windows(
    replay: Replay,
    catalog: Arc<Catalog>,
    archive: &Archive,
    starts: Range<EventTime>,
    time: CommitTime,
    store: RowStore,
) -> Result<Content> {
    // Only parts of the neighbouring windows are fed to the view, and a part may fail where the whole would not.
    let whole = catalog.require_materialized_view(&archive.view)?;
    let relation = only_windows(&whole.relation, archive.windows.start_column, &starts);
    let view = View { relation, ..View::clone(whole) };
    let needed = starts.start..starts.end.saturating_sub(archive.windows.slide).saturating_add(archive.windows.size);
    compute_from_rows(replay, catalog, view, needed, time, store).await
}

/// Like [`recompute_windows`], for `windows` that have left the view of this `name`, which has `EMIT FINAL`.
pub async fn recompute_final_windows(
    replay: Replay,
    catalog: Arc<Catalog>,
    name: &str,
    windows: &KeptWindows,
    starts: Range<EventTime>,
    time: CommitTime,
    store: RowStore,
) -> Result<Content> {
    let whole = catalog.require_materialized_view(name)?;
    let departures = windows.departure(starts.start)..windows.departure(starts.end);
    let mut relation = whole.relation.rewrite(|_, operator| match operator {
        Operator::Filter { input, predicate } if predicate.mentions_now() => {
            input.filter(ever_final(predicate, &departures))
        }
        other => other.into(),
    });
    if let Some(WindowBound { column, offset }) = windows.bound {
        relation =
            only_windows(&relation, column, &(starts.start.saturating_add(offset)..starts.end.saturating_add(offset)));
    }
    let view = View { relation, ..View::clone(whole) };
    compute_from_rows(replay, catalog, view, windows.rows_of(&starts), time, store).await
}

/// Takes a view through a span of time that has passed.
pub struct ViewRerun {
    run: Recomputation,
    catalog: Arc<Catalog>,
    /// What starts the view, until its first step.
    install: Option<Install>,
}

impl ViewRerun {
    /// Starts the tables of `view`, with no rows.
    pub async fn of(catalog: Arc<Catalog>, view: ViewId, store: &RowStore) -> Self {
        let planned = catalog.clone();
        // Without its former limits, a table takes the rows that have expired under one of those.
        let adapt = |table: &Table| Table { name: table.name.clone(), ..table.anonymous() };
        let Migration { graph, tables, views, .. } = blocking(move || Planner::alone_over(&planned, view, adapt)).await;
        let mut run = Recomputation::start(store);
        run.send(Command::Tick { time: run.sent, batches: Vec::new() });
        run.send(Install { graph: graph.clone(), tables: tables.clone(), ..Install::default() }.into());
        let views = views.into_iter().map(|(id, plan)| (id, plan, Opening::Content)).collect();
        Self { run, catalog, install: Some(Install { graph, tables, views, ..Install::default() }) }
    }

    /// Applies `batches` before the first step, at a time at which no row has expired.
    pub async fn load(&mut self, batches: Vec<Write>) -> Result<()> {
        assert!(self.install.is_some(), "tables are loaded before the view starts");
        let fit = |(id, op, rows): Write| (id, op, self.catalog.table(id).expect("it was asked for").fit(rows));
        self.run.load(batches.into_iter().map(fit).collect()).await
    }

    /// Applies `batches` at a later `time` than before, and returns the view's changes. The first step gives its content.
    pub async fn step(&mut self, time: CommitTime, batches: Vec<Write>) -> Result<Vec<ChangeSet>> {
        self.run.send(Command::Tick { time, batches });
        let is_first = self.install.take().map(|install| self.run.send(install.into())).is_some();
        let mut changes = Vec::new();
        loop {
            if let EngineReport::Completed { time: complete, views, .. } = self.run.next_report().await? {
                changes.extend(views.into_iter().map(|(_, changes)| changes));
                if complete >= time && !(is_first && changes.is_empty()) {
                    return Ok(changes);
                }
            }
        }
    }
}

/// Turns the `predicate` of `EMIT FINAL` into one for the windows that are final at any time, and then leave the view at
/// one of these `departures`.
///
/// For example, `now() >= sealed AND now() < expiry` becomes `sealed < expiry AND expiry >= from AND expiry < until`.
fn ever_final(predicate: Expr, departures: &Range<EventTime>) -> Expr {
    let mut seals = Vec::new();
    let mut expiries = Vec::new();
    let mut terms = Vec::new();
    for term in predicate.conjuncts() {
        match &term {
            Expr::Call(Function::Compare(Comparison::Ge), sides, _) if sides[0] == Expr::Now => {
                seals.push(sides[1].clone())
            }
            Expr::Call(Function::Compare(Comparison::Lt), sides, _) if sides[0] == Expr::Now => {
                expiries.push(sides[1].clone())
            }
            // This keeps out the windows that had expired when a limit was altered, and the log has held their rows.
            Expr::Call(Function::Compare(Comparison::Gt), sides, _) if matches!(sides[1], Expr::Literal(..)) => {}
            _ => terms.push(term),
        }
    }
    assert!(
        !expiries.is_empty() && !terms.iter().any(Expr::mentions_now),
        "EMIT FINAL only compares now() with bounds"
    );
    let each = |comparison, time: EventTime| {
        expiries
            .iter()
            .map(move |expiry| expiry.clone().compare(comparison, Expr::Literal(Value::Word(time.0), expiry.ty())))
    };
    terms.extend(each(Comparison::Ge, departures.start));
    terms.push(Expr::or(each(Comparison::Lt, departures.end)));
    let pairs = seals.iter().cartesian_product(&expiries);
    terms.extend(pairs.map(|(seal, expiry)| seal.clone().compare(Comparison::Lt, expiry.clone())));
    Expr::and(terms)
}

/// Computes `view`, in place of the one that has its name, from the rows whose event times are `needed`.
async fn compute_from_rows(
    mut replay: Replay,
    catalog: Arc<Catalog>,
    view: View,
    needed: Range<EventTime>,
    time: CommitTime,
    store: RowStore,
) -> Result<Content> {
    let id = ViewId(catalog.next_id());
    let mut planned = Catalog::clone(&catalog);
    planned.edit(&Edit::Replace(Arc::new(View { id, ..view })))?;
    let streamed = |table: &Table| {
        // Former limits are no part of a node's id, apart from the first lateness and earliness, which this keeps.
        Table { is_streamed: true, name: table.name.clone(), ..table.anonymous() }
    };
    let Migration { graph, tables, views, .. } = blocking(move || Planner::alone_over(&planned, id, streamed)).await;
    let mut run = Recomputation::start(&store);
    run.send(Command::Tick { time: run.sent, batches: Vec::new() });
    let views = views.into_iter().map(|(id, plan)| (id, plan, Opening::Content)).collect();
    run.send(Install { graph, tables, views, ..Install::default() }.into());

    // Feed it the rows of those windows, at times that are too early for any to expire, and add up the view's changes.
    let mut sum: Option<RowSorter> = None;
    let mut errors: Vec<(Diff, Error)> = Vec::new();
    let mut has_more = true;
    let mut complete = None;
    while has_more || complete < Some(run.sent) {
        if has_more && complete.is_some_and(|complete: CommitTime| run.sent.0 < complete.0 + STEPS_IN_FLIGHT) {
            let batches = replay.next(time, &catalog).await?;
            has_more = batches.is_some();
            let select = |(id, op, rows): Write| {
                let table = catalog.table(id).expect("it was asked for");
                let times = rows.column(table.event_time.expect("windows are by event time")).words();
                (id, op, table.fit(rows.filter(|row| needed.contains(&EventTime(times[row])))))
            };
            run.sent = run.sent.next();
            run.send(Command::Tick { time: run.sent, batches: batches.into_iter().flatten().map(select).collect() });
        } else if let EngineReport::Completed { time, views, .. } = run.next_report().await? {
            complete = Some(time);
            for (_, changes) in views {
                sum.get_or_insert_with(|| RowSorter::new(&store, changes.rows.chunk())).push_set(&changes.rows, false);
                errors.extend(changes.errors);
            }
        }
    }
    let sum = sum.expect("a view's first report is its content");
    let errors = errors.into_iter().map(|(diff, error)| (error, diff)).into_grouping_map().sum();
    let errors = errors.into_iter().filter(|&(_, diff)| diff != 0).map(|(error, diff)| (diff, error)).collect();
    Ok(Content { time, rows: blocking(move || sum.finish()).await, errors })
}

/// Leaves out the windows whose start, which is this `column` of `relation`, is not among the `starts`. That is done
/// before they are grouped, and before the view's expressions are computed for them.
fn only_windows(relation: &Relation, column: usize, starts: &Range<EventTime>) -> Relation {
    let below = match relation.operator() {
        Operator::Project { exprs, .. } if let Expr::Column(below, _) = exprs[column] => Some(below),
        Operator::Aggregate { keys, .. } => keys.get(column).copied(),
        Operator::Filter { .. } | Operator::Distinct { .. } | Operator::Series { .. } => Some(column),
        _ => None,
    };
    if let Some(below) = below {
        return relation.operator().map_inputs(|input| only_windows(input, below, starts)).into();
    }
    let start = relation.column(column);
    let bound =
        |comparison, time: EventTime| start.clone().compare(comparison, Expr::Literal(Value::Word(time.0), start.ty()));
    relation.clone().filter(Expr::and([bound(Comparison::Ge, starts.start), bound(Comparison::Lt, starts.end)]))
}

/// A single-threaded engine, and how far it has got in loading the tables.
struct Recomputation {
    /// The engine is `None` only while the recomputation is being dropped.
    engine: Option<Engine>,
    /// The budget of the whole process, which the engine shares with whatever else runs there.
    memory: Arc<MemoryBudget>,
    reports: mpsc::UnboundedReceiver<EngineReport>,
    /// The last tick sent. Tables are loaded at artificial times near zero, at which no row has expired.
    sent: CommitTime,
    applied: CommitTime,
}

impl Recomputation {
    fn start(store: &RowStore) -> Self {
        let memory = store.memory().clone();
        let (sender, reports) = mpsc::unbounded_channel();
        let shape = Shape { memory: memory.clone(), ..Shape::alone(1) };
        let engine = Some(Engine::start(shape, Vec::new(), move |report| drop(sender.send(report))));
        Self { engine, memory, reports, sent: CommitTime::default(), applied: CommitTime::default() }
    }

    fn send(&mut self, command: Command) {
        self.engine.as_mut().expect("it has not been dropped").send(command);
    }

    async fn load(&mut self, batches: Vec<Write>) -> Result<()> {
        self.sent = self.sent.next();
        self.send(Command::Tick { time: self.sent, batches });
        while self.applied.0 + STEPS_IN_FLIGHT < self.sent.0 {
            if let EngineReport::Applied(time) = self.next_report().await? {
                self.applied = time;
            }
        }
        Ok(())
    }

    async fn next_report(&mut self) -> Result<EngineReport> {
        // It gives up as soon as memory is short, which is before a replica in this process would suspend a view for that.
        while shortage(MemoryUse::of(&self.memory)).is_none() {
            match tokio::time::timeout(Duration::from_millis(100), self.reports.recv()).await {
                Ok(Some(EngineReport::Failed(reason))) => return Err(Error::new(Code::Damaged, reason)),
                Ok(Some(EngineReport::ViewsFailed(views))) => {
                    let reasons = String::from_iter(views.into_iter().map(|(_, reason)| reason).take(1));
                    return Err(Error::new(
                        Code::TooLarge,
                        format!("the view cannot be worked out again on one node: {reasons}"),
                    ));
                }
                Ok(Some(EngineReport::Completed { time, mut views })) => {
                    views.iter_mut().for_each(|(_, it)| it.errors.retain(|(_, error)| !error.is_skipped_row()));
                    return Ok(EngineReport::Completed { time, views });
                }
                Ok(None) => break,
                Ok(Some(report)) => return Ok(report),
                Err(_) => {}
            }
        }
        Err(Error::new(Code::TooLarge, "the view is too large to be worked out again on one node"))
    }
}

impl Drop for Recomputation {
    /// Drops the engine on another thread, since that waits for its worker, which may be in the middle of a long step.
    fn drop(&mut self) {
        let engine = self.engine.take();
        std::thread::spawn(move || drop(engine));
    }
}
