//! Removes `now()` from expressions, by computing when each row enters and leaves. See `journal/planning-now.md`.
//!
//! There are three cases, in order of rising cost. A filter that bounds `now()` from one side becomes one end
//! of a temporal filter. A comparison under `OR`, `NOT` or `CASE` is constant between a few turning points, so the row
//! is copied once for each stretch of time between them. If the turning points are unknown, a clock column is appended
//! to each row, and the row is computed again whenever the clock advances.
//!
//! A comparison of `now()` with a value of the second kind is solved in two stages, and needs no clock.

use deltaflow_ir::Node;
use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Map};
use itertools::Itertools;

use super::context::Lowering;
use super::request::{Needed, columns_read, guards};
use super::stream::Stream;
use crate::clock::{Bound, instant, is_in_odd_zone, offset_from_column, read_clock, solve_for_now, turning_points};
use crate::exprs::{call, case, conjuncts, inline, intern, opaque_columns};

impl Lowering<'_> {
    /// Applies a `request` that mentions `now()`.
    pub(super) fn apply_over_time(&mut self, rows: Stream, mut request: Map) -> Stream {
        // Take the plain bounds on `now()` out of the filter.
        let mut bounds = Vec::new();
        request.filter.retain(|term| Bound::of(term).map(|bound| bounds.push(bound)).is_none());

        // Apply the terms that are safe now. A term that can fail comes last, so that its error expires with the row.
        let sure = request.filter.extract_if(.., |term| !term.can_fail() && !term.mentions_now()).collect();
        let rows = self.filter(rows, sure);
        bounds.retain(|bound| !self.outlasts_retention(&rows, bound));

        match (bounds.is_empty(), request.filter.iter().chain(&request.project).any(Expr::mentions_now)) {
            (true, false) => self.apply(rows, request),
            (true, true) => match request.filter.iter().chain(&request.project).map(turning_points).collect() {
                Some::<Vec<_>>(points) => self.apply_by_stretches(rows, &request, points.concat()),
                None if request.filter.iter().chain(&request.project).any(is_solvable_in_stages) => {
                    self.apply_in_stages(&rows, &request)
                }
                None => {
                    // Only the rows in odd zones need a clock that moves every minute.
                    let is_odd = is_in_odd_zone(request.filter.iter().chain(&request.project));
                    let branches = [(!is_odd.clone(), false), (is_odd, true)].map(|(test, has_odd_zone)| {
                        let rows = self.filter(rows.clone(), vec![test]);
                        self.apply_by_clock(rows, &request, has_odd_zone)
                    });
                    self.union(branches.into())
                }
            },
            (false, _) => {
                // Append each row's lifetime, filter by it, and apply the rest of the request afterwards.
                // A bound that fails leaves its end open, and is computed again afterwards to report its error.
                let tests = bounds.iter().map(|bound| !bound.at().clone().test_null());
                let (unsure, filter): (Vec<_>, Vec<_>) = tests.partition(Expr::can_fail);
                let filter = [filter, guards(&unsure)].concat();
                request.filter.extend(unsure);
                let (kept, request) = split_off_sure_columns(&rows, request);
                let project = kept.into_iter().chain(lifetime(&bounds)).collect();
                let dated = self.apply(rows, Map { filter, project });
                let living = self.temporal_filter(&dated);
                self.apply(living, request)
            }
        }
    }

    /// Whether every row expires from its table before `bound` would remove it, which makes the bound redundant.
    fn outlasts_retention(&self, rows: &Stream, bound: &Bound) -> bool {
        let (Bound::Until(until), Some(expiry)) = (bound, self.facts(rows).expiry) else { return false };
        offset_from_column(&inline(until, &rows.map.project)).is_some_and(|(column, micros)| {
            column == expiry.column && i128::from(micros) >= expiry.retention.as_micros().cast_signed()
        })
    }

    /// Passes each row of `dated` only during its lifetime, which its last two columns give, and removes those columns.
    pub(super) fn temporal_filter(&mut self, dated: &Stream) -> Stream {
        let (columns, lifetime) = dated.map.project.split_at(dated.width() - 2);
        let rows = dated.with_project(columns.to_vec());
        let nullable = |column: usize| self.facts(dated).nullable[column];

        // Prefer a temporal filter over the whole node, if enough queries share it.
        if !dated.map.can_fail() && !lifetime.iter().any(|end| end.nullable(&nullable)) {
            let project = [&opaque_columns(self.graph.layouts(dated.node)), lifetime].concat();
            let input = self.materialize(&Stream { node: dated.node, map: Map { filter: Vec::new(), project } });
            let whole = self.add(Node::Temporal { input });
            if self.shares(whole, self.fraction(&rows)) {
                return rows.on(whole);
            }
        }
        let input = self.materialize(dated);
        Stream::of(self.add(Node::Temporal { input }), &rows.types())
    }

    /// An equivalent stream. If it reads a sliding window, the window's node now keeps the timestamp by which rows
    /// leave, so that a top-k above can tell when each row expires.
    pub(super) fn with_window_time(&mut self, rows: &Stream) -> Stream {
        let &Node::Temporal { input } = self.graph.node(rows.node) else { return rows.clone() };
        let Node::Map { input, mut map } = self.graph.node(input).clone() else { return rows.clone() };
        let width = map.project.len() - 2;
        match offset_from_column(&map.project[width + 1]) {
            Some((column, _)) if !map.can_fail() && self.facts(rows).expiry.is_none() => {
                map.project.insert(width, Expr::Column(column, Type::TimestampTz));
                let input = self.add(Node::Map { input, map });
                let timed = self.add(Node::Temporal { input });
                if self.facts[&timed].only_expires { rows.on(timed) } else { rows.clone() }
            }
            _ => rows.clone(),
        }
    }

    /// Applies `request` by appending a clock column, which stands for `now()`.
    fn apply_by_clock(&mut self, rows: Stream, request: &Map, has_odd_zone: bool) -> Stream {
        if self.is_empty(&rows) {
            return self.constant(&Vec::from_iter(request.project.iter().map(Expr::ty)), Vec::new());
        }
        let needed = Needed::new(columns_read(request));
        let rows = self.settle(&rows.select(needed.0.iter().copied()));
        let mut request = needed.relocate_map(request);
        let clock = |column| Expr::Column(column, Type::TimestampTz);
        let grain_ms =
            read_clock(request.filter.iter_mut().chain(&mut request.project), &clock(rows.width()), has_odd_zone);
        let mut timed = rows.on(self.add(Node::Clock { input: rows.node, grain_ms }));
        timed.map.project.push(clock(self.graph.layouts(rows.node).len()));
        self.apply(timed, request)
    }

    /// Applies a `request` that compares `now()` with values that themselves change at known turning points.
    ///
    /// For `now() < CASE WHEN now() >= due THEN retry ELSE due END`, each row first gains a column with the latest of
    /// those points that has passed, which is the epoch or `due`. That column stands for `now()` in the `CASE`, which
    /// leaves a plain bound. It cannot fail, and the rest is still computed only for the rows that need it.
    fn apply_in_stages(&mut self, rows: &Stream, request: &Map) -> Stream {
        let needed = Needed::new(columns_read(request));
        let mut request = needed.relocate_map(request);
        let latest = Expr::Column(needed.0.len(), Type::TimestampTz);
        let mut points = Vec::new();
        for expr in request.filter.iter_mut().chain(&mut request.project).filter(|expr| is_solvable_in_stages(expr)) {
            points.extend(replace_solvable_now(expr, &latest));
            *expr = solve_for_now(expr.clone());
        }
        let if_passed = |point: Expr| case(Expr::Now.compare(Comparison::Ge, point.clone()), point, instant(0));
        let latest = extreme("greatest", points.into_iter().map(within_time).sorted().dedup().map(if_passed), 0);
        let rows = rows.select(needed.0.iter().copied());
        let project = rows.columns().into_iter().chain([latest]).collect();
        let staged = self.project(rows, project);
        self.apply(staged, Map { filter: conjuncts(request.filter), ..request })
    }

    /// Applies a `request` whose result is constant between the turning `points`.
    ///
    /// For `CASE WHEN now() >= due THEN 'late' END`, the points are the epoch and `due`. Each row is copied for the
    /// stretches `[epoch, due)` and `[due, forever)`, and each copy is evaluated with its stretch's start as `now()`.
    fn apply_by_stretches(&mut self, rows: Stream, request: &Map, points: Vec<Expr>) -> Stream {
        let mut points: Vec<Expr> = points.into_iter().map(within_time).collect();
        points.push(instant(0));
        points.sort();
        points.dedup();

        // Append the turning points to each row.
        let needed = Needed::new(columns_read(request));
        let project = needed.0.iter().map(|&column| rows.column(column)).chain(points).collect();
        let rows = self.project(rows, project);
        let rows = self.settle(&rows);
        let points = &rows.columns()[needed.0.len()..];

        // Make one branch for each point. A point that equals an earlier one starts no stretch of its own.
        let stretches = (0..points.len()).map(|at| {
            let project = rows.columns()[..needed.0.len()].iter().cloned().chain(stretch(points, at)).collect();
            let is_first = |earlier: &Expr| earlier.clone().compare(Comparison::Ne, points[at].clone());
            self.apply(rows.clone(), Map { filter: points[..at].iter().map(is_first).collect(), project })
        });
        let stretches = stretches.collect();
        let stretches = self.union(stretches);

        // Evaluate each copy at the start of its stretch, and keep it only during that stretch.
        let mut request = needed.relocate_map(request);
        let [from, until] = [0, 1].map(|end| stretches.column(needed.0.len() + end));
        request.filter.iter_mut().chain(&mut request.project).for_each(|expr| expr.replace_now(&from));
        request.filter.extend([Expr::Now.compare(Comparison::Ge, from), Expr::Now.compare(Comparison::Lt, until)]);
        self.apply(stretches, request)
    }
}

/// Whether `expr` has no turning points, but would have once [`replace_solvable_now`] had been applied often enough.
fn is_solvable_in_stages(expr: &Expr) -> bool {
    if turning_points(expr).is_some() {
        return false;
    }
    let mut expr = expr.clone();
    while !replace_solvable_now(&mut expr, &Expr::Column(0, Type::TimestampTz)).is_empty() {
        if turning_points(&expr).is_some() {
            return true;
        }
    }
    false
}

/// Replaces `now()` by `time` in the largest parts of `expr` whose turning points are known, and returns those points.
fn replace_solvable_now(expr: &mut Expr, time: &Expr) -> Vec<Expr> {
    let Some(points) = turning_points(expr) else {
        return expr.children_mut().flat_map(|child| replace_solvable_now(child, time)).collect();
    };
    expr.replace_now(time);
    points
}

/// Returns the columns to store in a temporal filter, and the request to apply afterwards. A projection that cannot
/// fail is computed beforehand, since its results are usually smaller than its inputs.
fn split_off_sure_columns(rows: &Stream, request: Map) -> (Vec<Expr>, Map) {
    if request.filter.is_empty() && request.project.iter().all(|expr| !expr.can_fail() && !expr.mentions_now()) {
        let mut stored = Vec::new();
        let store = |expr: Expr| {
            let ty = expr.ty();
            if expr.columns().is_empty() { expr } else { Expr::Column(intern(&mut stored, expr), ty) }
        };
        let project = request.project.into_iter().map(store).collect();
        return (stored, Map { filter: Vec::new(), project });
    }
    let needed = Needed::new(columns_read(&request));
    (needed.0.iter().map(|&column| rows.column(column)).collect(), needed.relocate_map(&request))
}

/// The latest start and the earliest end among `bounds`.
fn lifetime(bounds: &[Bound]) -> [Expr; 2] {
    let end = |is_start: bool, function: &str, open: i64| {
        let own = bounds.iter().filter(|bound| matches!(bound, Bound::From(_)) == is_start);
        let at = |bound: &Bound| match bound.at() {
            at if at.can_fail() => Expr::Coalesce(vec![at.clone().or_null(), Expr::Literal(open.into(), at.ty())]),
            at => at.clone(),
        };
        extreme(function, own.map(at), open)
    };
    [end(true, "greatest", i64::MIN), end(false, "least", i64::MAX)]
}

/// The start and the end of the stretch that begins at `points[at]`. It ends at the earliest point that is later.
fn stretch(points: &[Expr], at: usize) -> [Expr; 2] {
    let from = &points[at];
    let if_later =
        |point: &Expr| case(point.clone().compare(Comparison::Gt, from.clone()), point.clone(), instant(i64::MAX));
    [from.clone(), extreme("least", points.iter().filter(|point| *point != from).map(if_later), i64::MAX)]
}

/// Moves a point that fails, is null or is before the epoch to the epoch. A comparison never changes at such a point.
fn within_time(point: Expr) -> Expr {
    call("greatest", [point.or_null(), instant(0)])
}

fn extreme(function: &str, instants: impl Iterator<Item = Expr>, if_none: i64) -> Expr {
    instants.reduce(|a, b| call(function, [a, b])).unwrap_or(Expr::bigint(if_none))
}
