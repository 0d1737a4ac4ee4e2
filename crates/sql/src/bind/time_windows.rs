//! `TUMBLE`, `HOP` and `SESSION`, and `EMIT FINAL`, which shows each of their windows once it can no longer change.
//!
//! Invariant: `EMIT FINAL` is only a filter on `now()`. It has no state, so the view is still a function of its table.
//! A query is refused unless the table's options guarantee that a sealed window never changes. A session
//! that loses rows before it is sealed is an error. See `journal/windows.md` and `journal/sessions-that-outlast-their-rows.md`.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{ArchivedWindows, FinalWindows};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{ADMISSION_WINDOW, Code, CommitTime, Error, Result, Table, TableId, Type, Value};
use deltaflow_scalar::{Comparison, Expr, Function};
use itertools::Itertools;
use sqlparser::ast;

use super::call::plain_arguments;
use super::scope::{Scope, ScopeColumn};
use super::{Binder, Query};
use crate::algebra::time_windows::{fixed, later, period_start, sessions};
use crate::algebra::{LogicalRows, Variable, parts_reading_clock};
use crate::errors::{syntax, too_complex, unsupported};
use crate::names;

pub(super) const NAMES: [&str; 3] = ["tumble", "hop", "session"];
/// The maximum number of windows that one row may be in. The row is copied for each of them.
const MAX_OVERLAPS: i64 = 1_000;
/// The maximum length of a window. It is some thousands of years, so a few lengths can be added without overflow.
const MAX_WINDOW_MICROS: i64 = 1 << 57;

/// One `TUMBLE`, `HOP` or `SESSION` in `FROM`.
pub(super) struct TimeWindows {
    bounds: [Expr; 2],
    /// The columns of the rows, without the bounds.
    columns: Vec<Variable>,
    /// The source table, if the windows are over its event time.
    table: Option<Arc<Table>>,
    /// The slide, the size and the gap, in microseconds. For a session, `size` is the minimum size. A fixed window has a
    /// gap of 0.
    slide: i64,
    size: i64,
    gap: i64,
    /// Whether the join condition equates both bounds with those of an earlier item of `FROM`.
    is_tied: bool,
}

impl Binder<'_> {
    /// Binds a window function in `FROM`: a table or view with two more columns, `window_start` and `window_end`.
    pub(super) fn time_windows(
        &mut self,
        name: &str,
        arguments: &[ast::FunctionArg],
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        let cut_every = arguments.last().filter(|_| name == "session").and_then(cut_length);
        let arguments = plain_arguments(&arguments[..arguments.len() - usize::from(cut_every.is_some())])?;
        let (source, time, lengths, keys) = match (name, &arguments[..]) {
            ("tumble", [source, time, size]) => (source, time, [size; 2], &[][..]),
            ("hop", [source, time, slide, size]) => (source, time, [slide, size], &[][..]),
            ("session", [source, time, gap, keys @ ..]) => (source, time, [gap; 2], keys),
            _ => return Err(misuse(name)),
        };
        let source: ast::ObjectName = match source {
            ast::Expr::Identifier(name) => vec![name.clone()].into(),
            ast::Expr::CompoundIdentifier(path) => path.clone().into(),
            _ => return Err(misuse(name)),
        };
        let query = self.named(&source)?.0;
        let (rows, scope) = self.name_columns(&query, Some(names::unqualified(&source)?), alias)?;
        let mut columns: Vec<Expr> = self.in_scope(scope.clone(), |binder| {
            [time].into_iter().chain(keys).map(|column| binder.expr(column)).try_collect()
        })?;
        let time = columns.remove(0);
        if !matches!(time.ty(), Type::Timestamp | Type::TimestampTz)
            || columns.iter().chain([&time]).any(|column| self.has_subquery(column))
        {
            return Err(misuse(name));
        }
        let column = Variable::of(&time).and_then(|time| rows.position(time));
        // A plain view's copy of the table has the limits from when that view was created.
        let table = column.and_then(|column| self.catalog.table(table_timed_by(&query.relation, column)?));
        let table = table.map(|table| with_lateness_as_of(table, self.catalog.resolution().lateness_as_of));
        // An infinite time would be in no window, and an event time is never one.
        let time = if table.as_ref().is_some_and(|table| !table.has_gained_event_time) { time } else { time.finite() };
        let is_aligned = name != "session" && time.ty() == Type::TimestampTz;
        let slide = self.length(lengths[0], is_aligned)?;
        let size = self.length(lengths[1], is_aligned)?;
        let stand_in = slide.or(size).unwrap_or(1);
        let slide = self.or_stand_in(slide, stand_in).ok_or_else(bad_length)?;
        let size = self.or_stand_in(size, stand_in).ok_or_else(bad_length)?;
        if size / slide > MAX_OVERLAPS {
            return Err(too_complex(format!("It puts each row in more than {MAX_OVERLAPS} windows.")));
        }

        // A session is cut by the clock. To cut it by its own age would make it depend on rows that have expired.
        if let Some(length) = cut_every {
            let length = self.length(length, time.ty() == Type::TimestampTz)?;
            columns.push(period_start(&time, self.or_stand_in(length, stand_in).ok_or_else(bad_length)?)?);
        }

        let names = ["window_start", "window_end"];
        let variables = names.map(|name| self.new_variable(name, false));
        let own_columns = rows.variables.clone();
        let (rows, gap) = match name {
            "session" => (sessions(rows, &time, size, columns, variables)?, size),
            _ => (fixed(rows, &time, slide, size, variables)?, 0),
        };
        let bounds = variables.map(|variable| variable.read(time.ty()));
        let added = names.into_iter().zip(bounds.clone()).map(|(name, expr)| ScopeColumn::new(name.into(), expr));
        let windows = TimeWindows { bounds, columns: own_columns, table, slide, size, gap, is_tied: false };
        self.level().time_windows.push(windows);
        let name = scope.ranges[0].name.clone();
        let mut scope = Scope::of(Some(name), scope.columns.into_iter().chain(added).collect(), Vec::new());
        scope.ranges[0].present_names = self.present_names(&source);
        Ok((rows, scope))
    }

    /// Records whether `on`, which joins the latest item of `FROM`, equates its windows with earlier ones.
    pub(super) fn note_window_join(&mut self, on: &Expr) {
        let Some((last, earlier)) = self.level().time_windows.split_last_mut() else { return };
        let terms = on.clone().conjuncts();
        let are_equated = |this: &Expr, that: &Expr| {
            let equality = |this: &Expr, that: &Expr| this.clone().compare(Comparison::Eq, that.clone());
            terms.contains(&equality(this, that)) || terms.contains(&equality(that, this))
        };
        last.is_tied = (0..2).all(|at| earlier.iter().any(|other| are_equated(&last.bounds[at], &other.bounds[at])));
    }

    /// Has each term of a `WHERE`, a `HAVING` or an inner join's condition that would judge a part of a window for the whole
    /// let the part through, so that [`Self::only_final`] reports it. The `rows` have the first window's bounds.
    pub(super) fn sparing_overlong(&mut self, rows: &LogicalRows, predicate: Expr) -> Result<Expr> {
        let Some(is_overlong) = self.overlong_among(rows)? else { return Ok(predicate) };
        let sources = &self.level().time_windows;
        let widen = |term: Expr| match sources[0].is_of_one_row(&term) || is_join_key(sources, &term) {
            true => term,
            false => Expr::or([is_overlong.clone(), term]),
        };
        Ok(Expr::and(predicate.conjuncts().into_iter().map(widen)))
    }

    /// The condition under which one of the `rows` is in a window that loses rows before it is sealed. There is none unless
    /// this is the query that has `EMIT FINAL`.
    fn overlong_among(&mut self, rows: &LogicalRows) -> Result<Option<Expr>> {
        let is_final = self.levels.len() == 1 && self.emits_final;
        let sources = &self.level().time_windows;
        let has_bounds = |first: &TimeWindows| first.bounds.iter().flat_map(Variable::all_in).all(|it| rows.has(it));
        if is_final && sources.first().is_some_and(has_bounds) { overlong(sources) } else { Ok(None) }
    }

    /// Binds a query that ends in `EMIT FINAL`. Fails if its windows could change after they appear.
    pub(crate) fn final_query(&mut self, query: &ast::Query) -> Result<Query> {
        let is_bare = query.with.is_none() && query.limit_clause.is_none() && query.fetch.is_none();
        let is_simple = |select: &ast::Select| select.distinct.is_none() && select.from.len() == 1;
        if !(is_bare && query.body.as_select().is_some_and(is_simple)) {
            return Err(could_change("It has a comma in FROM, a set operation, WITH, DISTINCT or LIMIT."));
        } else if !query.body.as_select().is_some_and(|select| joins_only_windows(&select.from[0])) {
            return Err(could_change("It has a join other than an inner or left one, between TUMBLE, HOP or SESSION."));
        }
        self.emits_final = true;
        let bound = self.query(query)?;
        if self.emits_final || !self.subqueries.is_empty() || parts_reading_clock(&bound.relation) != 1 {
            return Err(could_change("It has a subquery, calls now(), or has no windows."));
        }
        Ok(bound)
    }

    /// Keeps the rows whose window is sealed and has not yet lost any row to the table's retention.
    pub(super) fn only_final(
        &mut self,
        rows: LogicalRows,
        outputs: &mut [ScopeColumn],
        has_window_functions: bool,
    ) -> Result<LogicalRows> {
        let sources = std::mem::take(&mut self.level().time_windows);
        let Some((TimeWindows { bounds, .. }, joined)) = sources.split_first() else { return Err(not_by_event_time()) };
        // Joined windows have the same bounds, so they are final once they are final in every table.
        let lateness = sources.iter().filter_map(|source| source.table.as_ref()?.lateness).max().unwrap_or_default();
        let is_overlong = overlong(&sources)?;
        let while_final = |source: &TimeWindows| source.while_final(bounds, lateness, is_overlong.as_ref());
        let terms: Vec<Vec<Expr>> = sources.iter().map(while_final).try_collect()?;
        if !joined.iter().all(|source| source.is_tied) {
            return Err(could_change("It joins windows without saying that window_start and window_end are equal."));
        } else if has_window_functions || !bounds.iter().flat_map(Variable::all_in).all(|bound| rows.has(bound)) {
            return Err(could_change(
                "It mixes windows, by a window function or by not grouping by window_start and window_end.",
            ));
        }
        let start_column = outputs.iter().position(|output| output.expr == bounds[0]);
        let span = |micros: i64| Duration::from_micros(micros.unsigned_abs());
        let end_column = outputs.iter().position(|output| output.expr == bounds[1]);
        // A reader's own conditions are applied within a plain view, and must not excuse a window by a part of it either.
        if let Some(is_overlong) = is_overlong.filter(|_| self.is_plain_view) {
            for output in outputs.iter_mut().filter(|output| !sources[0].is_of_one_row(&output.expr)) {
                output.expr = unless_overlong(output.expr.clone(), &is_overlong);
            }
        }
        let [slide, size, gap] = [sources[0].slide, sources[0].size, sources[0].gap].map(span);
        let wait = lateness + ADMISSION_WINDOW;
        self.limits_since = sources.iter().filter_map(|source| Some(source.table.as_ref()?.limits_since())).max();
        // A view that is bound again keeps the lateness that it had.
        if self.catalog.resolution().lateness_as_of.or(self.limits_since) == Some(CommitTime::END) {
            return Err(
                could_change("This transaction has altered its table's limits.").with_hint("Commit that first.")
            );
        }
        self.windows = Some(FinalWindows { start_column, end_column, slide, size, gap, wait });
        self.final_windows =
            start_column.filter(|_| sources.iter().all(|source| source.gap == 0)).map(|start_column| ArchivedWindows {
                tables: sources
                    .iter()
                    .filter_map(|source| Some(source.table.as_ref()?.name.clone()))
                    .unique()
                    .collect(),
                start_column,
                slide: span(sources[0].slide),
                size: span(sources[0].size),
            });
        Ok(rows.filter(Expr::and(terms.into_iter().flatten().unique())))
    }

    /// Binds the length of a window, in microseconds. It is `None` for a null. A window that `is_aligned` to the days of
    /// UTC cannot have the days of another zone.
    fn length(&mut self, interval: &ast::Expr, is_aligned: bool) -> Result<Option<i64>> {
        let interval = self.folded(interval, Type::Interval)?;
        if interval == Expr::null(Type::Interval) {
            return Ok(None);
        }
        if is_aligned && !self.times.is_utc() && interval.as_interval().is_some_and(|it| it.days != 0) {
            return Err(unsupported("a window of days in a time zone other than UTC")
                .with_detail("Its bounds would be the midnights of UTC, and not those of the session's zone.")
                .with_hint("For local days, group by date_trunc. For the days of UTC, give the length in hours."));
        }
        let fixed = interval.as_interval().filter(|interval| interval.months == 0);
        let micros = fixed.and_then(|interval| interval.span().try_into().ok());
        micros.filter(|micros| (1..MAX_WINDOW_MICROS).contains(micros)).map(Some).ok_or_else(bad_length)
    }
}

/// The length in an `argument` of the form `cut_every => length`.
fn cut_length(argument: &ast::FunctionArg) -> Option<&ast::Expr> {
    let (name, value) = match argument {
        ast::FunctionArg::Named { name, arg, .. }
        | ast::FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => (name, arg),
        _ => return None,
    };
    match value {
        ast::FunctionArgExpr::Expr(length) if names::folded(name) == "cut_every" => Some(length),
        _ => None,
    }
}

fn bad_length() -> Error {
    unsupported("a window whose length is not a positive constant").with_hint("For months, group by date_trunc.")
}

impl TimeWindows {
    /// Whether `expr` reads only the columns of one of these rows, and so means the same for a part of a window.
    fn is_of_one_row(&self, expr: &Expr) -> bool {
        Variable::all_in(expr).all(|variable| self.columns.contains(&variable))
    }

    /// The conditions on `now()` under which a window with these bounds is sealed and still has all its rows. Each
    /// fails for a window that `is_overlong`, so that none can rule it out in silence.
    fn while_final(
        &self,
        [start, end]: &[Expr; 2],
        longest_lateness: Duration,
        is_overlong: Option<&Expr>,
    ) -> Result<Vec<Expr>> {
        let checked = |time: Expr| is_overlong.into_iter().fold(time, unless_overlong);
        let table = self.table.as_ref().ok_or_else(not_by_event_time)?;
        if table.lateness.is_none() || !table.only_grows() {
            return Err(could_change("Its table must be append_only, with a lateness and no primary key."));
        }
        let wait = micros(longest_lateness + ADMISSION_WINDOW);
        let mut terms = vec![Expr::Now.compare(Comparison::Ge, checked(sealed_at(table, end)?))];
        if let Some(retention) = table.retention.map(micros) {
            if retention - self.gap <= self.size + wait {
                return Err(outlived());
            }
            terms.push(Expr::Now.compare(Comparison::Lt, checked(later(start, retention - self.gap)?)));
        }
        if let Some(expired) = table.formerly_expired_through() {
            let last_incomplete = Expr::Literal(Value::Word(expired.0.saturating_add(self.gap)), start.ty());
            terms.push(checked(start.clone()).compare(Comparison::Gt, last_incomplete));
        }
        Ok(terms)
    }
}

/// The condition under which a window of these joined `sources` would leave the view no later than it is sealed. There is
/// none if no table has a retention, or if all the windows have one fixed length, which is checked when they are bound.
///
/// The part of a longer session that the table has meets it too, from before the first row expires until the session is
/// sealed. For example, with a retention of 8 hours, a lateness of 6 and a gap of 10 minutes, that is any session whose
/// rows span an hour and 40 minutes.
fn overlong(sources: &[TimeWindows]) -> Result<Option<Expr>> {
    let Some(first) = sources.first() else { return Ok(None) };
    if sources.iter().all(|source| source.gap == 0 && source.size == first.size) {
        return Ok(None);
    }
    let [start, end] = &first.bounds;
    let mut seals = Vec::new();
    let mut stays = Vec::new();
    for (table, gap) in sources.iter().filter_map(|source| Some((source.table.as_ref()?, source.gap))) {
        seals.extend(table.lateness.map(|_| sealed_at(table, end)).transpose()?);
        stays.extend(table.retention.map(|retention| micros(retention) - gap));
    }
    let Some(stay) = stays.into_iter().min() else { return Ok(None) };
    let departure = later(start, stay)?;
    Ok(Some(Expr::or(seals.into_iter().unique().map(|seal| seal.compare(Comparison::Ge, departure.clone())))))
}

/// Whether `term` equates the starts or the rows' own values of two of the `sources`. Two long sessions that will end
/// together may have different ends for as long as they have all their rows.
fn is_join_key(sources: &[TimeWindows], term: &Expr) -> bool {
    let Expr::Call(Function::Compare(Comparison::Eq), sides, _) = term else { return false };
    let source_of = |side: &Expr| {
        let reads_rows = Variable::all_in(side).next().is_some();
        sources.iter().position(|source| *side == source.bounds[0] || reads_rows && source.is_of_one_row(side))
    };
    source_of(&sides[0]).zip(source_of(&sides[1])).is_some_and(|(this, that)| this != that)
}

/// This `value`, or the error of a window that `is_overlong`.
fn unless_overlong(value: Expr, is_overlong: &Expr) -> Expr {
    let message = "a window is too long to become final within its table's retention. Cut its sessions with cut_every, or \
        lengthen the retention";
    value.failing_if(is_overlong.clone(), Code::TooLarge, message)
}

/// The table whose event time is this `column` of `relation`, if the relation has just that table's rows. A plain view of
/// a whole table comes to select from it once either has gained or lost a column.
fn table_timed_by(relation: &Relation, column: usize) -> Option<TableId> {
    let is_plain = |expr: &Expr| matches!(expr, Expr::Column(..) | Expr::Literal(..));
    match relation.operator() {
        Operator::Table(table) => (table.event_time == Some(column)).then_some(table.id),
        Operator::Project { input, exprs } if let Expr::Column(source, _) = exprs[column] => {
            table_timed_by(input, source).filter(|_| exprs.iter().all(is_plain))
        }
        _ => None,
    }
}

/// The `table` as if it had kept the lateness that it had at `time`. That can only have been shortened under a final view.
fn with_lateness_as_of(table: &Arc<Table>, time: Option<CommitTime>) -> Arc<Table> {
    let mut table = table.clone();
    if let Some(first) = time.and_then(|time| table.former_limits.iter().position(|limits| limits.until > time)) {
        let Table { lateness, former_limits, .. } = Arc::make_mut(&mut table);
        *lateness = former_limits[first].lateness;
        former_limits[first..].iter_mut().for_each(|limits| limits.lateness = *lateness);
    }
    table
}

/// The time at which `table` has sealed a window with this `end`. A former, shorter lateness has sealed the windows that
/// end before its last cutoff, and the others wait for the present one.
fn sealed_at(table: &Table, end: &Expr) -> Result<Expr> {
    let after = |lateness: Duration| later(end, micros(lateness + ADMISSION_WINDOW));
    let present = table.lateness.expect("only a table with a lateness has final windows");
    let former = table.former_limits.iter().filter_map(|limits| Some((limits.lateness?, limits.last_sealed()?)));
    let mut cases = Vec::new();
    let mut covered = None;
    for (lateness, sealed) in former.filter(|&(lateness, _)| lateness < present).sorted() {
        if covered < Some(sealed) {
            covered = Some(sealed);
            let is_sealed = end.clone().compare(Comparison::Le, Expr::Literal(Value::Word(sealed.0), end.ty()));
            cases.push((is_sealed, after(lateness)?));
        }
    }
    if cases.is_empty() { after(present) } else { Ok(Expr::Case(cases, Box::new(after(present)?))) }
}

fn micros(span: Duration) -> i64 {
    span.as_micros().min(MAX_WINDOW_MICROS as u128) as i64
}

fn joins_only_windows(from: &ast::TableWithJoins) -> bool {
    use ast::JoinOperator::{Inner, Join, Left, LeftOuter};
    let is_windows = |factor: &ast::TableFactor| matches!(factor, ast::TableFactor::Table { name, args: Some(_), .. } if NAMES.contains(&&*names::builtin(name)));
    let is_plain = |join: &ast::Join| matches!(join.join_operator, Join(_) | Inner(_) | Left(_) | LeftOuter(_));
    from.joins.iter().all(|join| is_plain(join) && is_windows(&join.relation) && is_windows(&from.relation))
}

fn not_by_event_time() -> Error {
    could_change("It does not select from TUMBLE, HOP or SESSION of a table, by that table's event_time.")
}

fn outlived() -> Error {
    could_change("Its table's retention takes rows out of a window before the window is sealed.")
        .with_hint("Make the retention longer than the lateness and the window together.")
}

fn misuse(name: &str) -> Error {
    syntax(format!("wrong arguments for {}", name.to_uppercase())).with_hint(
        "Write TUMBLE(table, timestamp, size), HOP(table, timestamp, slide, size) or SESSION(table, timestamp, gap, key, ... [, cut_every => length]).",
    )
}

fn could_change(why: &str) -> Error {
    Error::new(
        Code::InvalidDefinition,
        "EMIT FINAL cannot promise that this query's windows will stay as they first appear",
    )
    .with_detail(why)
    .with_hint("Emit the plain windows from one view, and do the rest in another that reads it.")
}
