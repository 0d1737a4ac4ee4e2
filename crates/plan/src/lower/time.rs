//! Plans `now()` away, by working out for each row when it comes and when it goes. See `journal/planning-now.md`.
//!
//! A filter that bounds `now()` from one side becomes an end of the row's life. Anything else that compares it, under
//! `OR`, `NOT` or `CASE`, is constant between a few turning points. The row is then copied once for each stretch
//! between them, and the stretch's start stands in for `now()`. Where the turning points can't be worked out, a clock
//! is put beside each row, and the row is computed again whenever that moves.

use deltaflow_ir::Node;
use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Map};

use super::context::Lowering;
use super::request::{Needed, columns_read};
use super::stream::Stream;
use crate::clock::{Bound, instant, offset_from_column, read_clock, turning_points};
use crate::exprs::{call, case, inline, intern, opaque_columns};

impl Lowering<'_> {
    pub(super) fn apply_over_time(&mut self, rows: Stream, mut request: Map) -> Stream {
        let mut bounds = Vec::new();
        request.filter.retain(|term| Bound::of(term).map(|bound| bounds.push(bound)).is_none());
        // A filter that can fail comes last, so that its error goes when the row does.
        let sure = request.filter.extract_if(.., |term| !term.can_fail() && !term.mentions_now()).collect();
        let rows = self.filter(rows, sure);
        bounds.retain(|bound| !self.outlasts_retention(&rows, bound));

        match (bounds.is_empty(), request.filter.iter().chain(&request.project).any(Expr::mentions_now)) {
            (true, false) => self.apply(rows, request),
            (true, true) => match request.filter.iter().chain(&request.project).map(turning_points).collect() {
                Some::<Vec<_>>(points) => self.apply_by_stretches(rows, &request, points.concat()),
                None => self.apply_by_clock(rows, &request),
            },
            (false, _) => {
                let (kept, request) = split_off_sure_columns(&rows, request);
                let project = kept.into_iter().chain(lifetime(&bounds)).collect();
                let filter = bounds.iter().map(|bound| !bound.at().clone().test_null()).collect();
                let dated = self.apply(rows, Map { filter, project });
                let living = self.park(&dated);
                self.apply(living, request)
            }
        }
    }

    /// Whether the table lets go of every row before this bound would.
    fn outlasts_retention(&self, rows: &Stream, bound: &Bound) -> bool {
        let (Bound::Until(until), Some(expiry)) = (bound, self.facts(rows).expiry) else { return false };
        offset_from_column(&inline(until, &rows.map.project)).is_some_and(|(column, micros)| {
            column == expiry.column && i128::from(micros) >= expiry.retention.as_micros().cast_signed()
        })
    }

    /// Holds back each row of `dated` but for the time between its last two columns.
    pub(super) fn park(&mut self, dated: &Stream) -> Stream {
        let (columns, lifetime) = dated.map.project.split_at(dated.width() - 2);
        let rows = dated.with_project(columns.to_vec());
        let nullable = |column: usize| self.facts(dated).nullable[column];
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

    /// The same stream. If it is of a sliding window, that now holds the column by which rows leave it, for ranking's sake.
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

    fn apply_by_clock(&mut self, rows: Stream, request: &Map) -> Stream {
        let needed = Needed::new(columns_read(request));
        let rows = self.settle(&rows.select(needed.0.iter().copied()));
        let mut request = needed.relocate_map(request);
        let clock = |column| Expr::Column(column, Type::TimestampTz);
        let grain_ms = read_clock(request.filter.iter_mut().chain(&mut request.project), &clock(rows.width()));
        let mut timed = rows.on(self.add(Node::Clock { input: rows.node, grain_ms }));
        timed.map.project.push(clock(self.graph.layouts(rows.node).len()));
        self.apply(timed, request)
    }

    fn apply_by_stretches(&mut self, rows: Stream, request: &Map, points: Vec<Expr>) -> Stream {
        let mut points: Vec<Expr> = points.into_iter().map(within_time).collect();
        points.push(instant(0));
        points.sort();
        points.dedup();

        let needed = Needed::new(columns_read(request));
        let project = needed.0.iter().map(|&column| rows.column(column)).chain(points).collect();
        let rows = self.project(rows, project);
        let rows = self.settle(&rows);
        let points = &rows.columns()[needed.0.len()..];
        let stretches = (0..points.len()).map(|at| {
            let project = rows.columns()[..needed.0.len()].iter().cloned().chain(stretch(points, at)).collect();
            let is_first = |earlier: &Expr| earlier.clone().compare(Comparison::Ne, points[at].clone());
            self.apply(rows.clone(), Map { filter: points[..at].iter().map(is_first).collect(), project })
        });
        let stretches = stretches.collect();
        let stretches = self.union(stretches);

        let mut request = needed.relocate_map(request);
        let [from, until] = [0, 1].map(|end| stretches.column(needed.0.len() + end));
        request.filter.iter_mut().chain(&mut request.project).for_each(|expr| expr.replace_now(&from));
        request.filter.extend([Expr::Now.compare(Comparison::Ge, from), Expr::Now.compare(Comparison::Lt, until)]);
        self.apply(stretches, request)
    }
}

/// The columns to park, and the request that is left for them. What can be computed safely is computed before
/// parking, since it is mostly smaller than what it is computed from.
fn split_off_sure_columns(rows: &Stream, request: Map) -> (Vec<Expr>, Map) {
    if request.filter.is_empty() && request.project.iter().all(|expr| !expr.can_fail() && !expr.mentions_now()) {
        let mut parked = Vec::new();
        let park = |expr: Expr| {
            let ty = expr.ty();
            if expr.columns().is_empty() { expr } else { Expr::Column(intern(&mut parked, expr), ty) }
        };
        let project = request.project.into_iter().map(park).collect();
        return (parked, Map { filter: Vec::new(), project });
    }
    let needed = Needed::new(columns_read(&request));
    (needed.0.iter().map(|&column| rows.column(column)).collect(), needed.relocate_map(&request))
}

/// The latest start and the earliest end.
fn lifetime(bounds: &[Bound]) -> [Expr; 2] {
    let ends = |is_start: bool| {
        bounds.iter().filter(move |bound| matches!(bound, Bound::From(_)) == is_start).map(|bound| bound.at().clone())
    };
    [extreme("greatest", ends(true), i64::MIN), extreme("least", ends(false), i64::MAX)]
}

/// From the point at `at` until the next one, whichever that is.
fn stretch(points: &[Expr], at: usize) -> [Expr; 2] {
    let from = &points[at];
    let if_later =
        |point: &Expr| case(point.clone().compare(Comparison::Gt, from.clone()), point.clone(), instant(i64::MAX));
    [from.clone(), extreme("least", points.iter().filter(|point| *point != from).map(if_later), i64::MAX)]
}

/// `now()` is never before the epoch, and a comparison with null never turns.
fn within_time(point: Expr) -> Expr {
    call("greatest", [point, instant(0)])
}

fn extreme(function: &str, instants: impl Iterator<Item = Expr>, if_none: i64) -> Expr {
    instants.reduce(|a, b| call(function, [a, b])).unwrap_or(Expr::bigint(if_none))
}
