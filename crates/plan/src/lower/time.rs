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
use deltaflow_scalar::{ArrayFunction, Comparison, Expr, Function, Map};
use itertools::Itertools;

use super::context::Lowering;
use super::request::{Needed, columns_read, guards};
use super::stream::Stream;
use crate::clock::{
    Bound, ClockDoubt, doubts, instant, is_in_odd_zone, next_tick, offset_from_column, read_clock,
    read_clock_everywhere, solve_for_now, solve_within_range, turning_points,
};
use crate::exprs::{call, case, conjuncts, inline, intern, opaque_columns};
use crate::rewrite::ElapsedUnits;

/// Rows in doubt take a clock rather than more turning points than this, since each takes long to plan. It is enough
/// for one comparison with a quotient. A clock costs nothing without rows, but keeps a view from sharing a plan.
const MAX_POINTS_IN_DOUBT: usize = 40;

/// The most turning points whose stretches are the branches of a union, which grows with their square. It has room for one
/// comparison with a row's own interval. More points are sorted for each row.
const MAX_POINTS_IN_UNION: usize = 20;

/// The most doubts whose tests are written out in each branch. One comparison has up to two.
const MAX_REPEATED_DOUBTS: usize = 4;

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

        // Windows share a schedule only if one of their ends is open (`windows.rs`), so two ends become two filters.
        // That would hide that rows leave only by expiring, which is worth more.
        let may_divide = !rows.map.can_fail() && !self.facts(&rows).only_expires;
        if let Some([first, second]) = in_order_of_offset(&bounds).filter(|_| may_divide) {
            let read = columns_read(&request).into_iter().chain(second.at().columns());
            let needed = Needed::new(read.collect());
            let kept = needed.0.iter().map(|&column| rows.column(column));
            let project = kept.chain(lifetime(std::slice::from_ref(first))).collect();
            let dated = self.apply(rows, Map { filter: vec![!first.at().clone().test_null()], project });
            let living = self.temporal_filter(&dated);
            request.filter.push(second.as_term());
            return self.apply(living, needed.relocate_map(&request));
        }

        match (bounds.is_empty(), request.filter.iter().chain(&request.project).any(Expr::mentions_now)) {
            (true, false) => self.apply(rows, request),
            (true, true) => self.apply_around_doubts(rows, &request),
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

    /// Applies a `request` that has no plain bounds. The rows that are in [`ClockDoubt`] take a branch of their own.
    fn apply_around_doubts(&mut self, mut rows: Stream, request: &Map) -> Stream {
        let mut doubts = Vec::from_iter(request.filter.iter().chain(&request.project).flat_map(doubts));
        if doubts.is_empty() {
            return self.apply_within_range(rows, request);
        }
        // The test for a suspect that waits is long, and each branch repeats it. So if there are many, each becomes a column.
        let waiting = doubts.iter().filter(|doubt| doubt.when.mentions_now()).count();
        if waiting > MAX_REPEATED_DOUBTS && !rows.map.can_fail() {
            let read = columns_read(request);
            let if_read =
                |(at, column): (usize, Expr)| if read.contains(&at) { column } else { Expr::null(column.ty()) };
            let mut columns = Vec::from_iter(rows.columns().into_iter().enumerate().map(if_read));
            for doubt in &mut doubts {
                columns.push(std::mem::replace(&mut doubt.rows, Expr::Column(columns.len(), Type::Bool)));
            }
            let tested = self.project(rows, columns);
            rows = self.settle(&tested);
        }
        let is_suspect = Expr::or(doubts.iter().map(|doubt| doubt.rows.clone())).fold();
        let is_in_doubt = Expr::or(doubts.iter().map(|it| Expr::and([it.rows.clone(), it.when.clone()]))).fold();
        let mut sure = self.filter(rows.clone(), conjuncts([(!is_suspect.clone()).fold()]));
        let mut in_doubt = self.filter(rows.clone(), conjuncts([is_suspect]));

        // Only the suspects wait for the time at which they come into doubt, with just the columns that are read.
        if is_in_doubt.mentions_now() {
            let needed = Needed::new(columns_read(request));
            let project = Vec::from_iter(needed.0.iter().map(|&column| rows.column(column)));
            let [not_yet, due] = [(!is_in_doubt.clone()).fold(), is_in_doubt]
                .map(|test| self.apply(in_doubt.clone(), Map { filter: conjuncts([test]), project: project.clone() }));
            sure = self.project(sure, project);
            sure = self.union(vec![sure, not_yet]);

            // Put the columns back in their places. The others are not read.
            let place = |(column, ty)| match needed.0.iter().position(|&read| read == column) {
                Some(at) => Expr::Column(at, ty),
                None => Expr::null(ty),
            };
            let restore = Vec::from_iter(rows.types().into_iter().enumerate().map(place));
            sure = self.project(sure, restore.clone());
            in_doubt = self.project(due, restore);
        }
        let branches = vec![self.apply_within_range(sure, request), self.apply_in_doubt(in_doubt, request, doubts)];
        self.union(branches)
    }

    /// Applies `request` to `rows` for which its `doubts` hold.
    fn apply_in_doubt(&mut self, rows: Stream, request: &Map, doubts: Vec<ClockDoubt>) -> Stream {
        let usual = request.filter.iter().chain(&request.project).map(turning_points);
        let points: Option<Vec<_>> = usual.chain(doubts.into_iter().map(|doubt| doubt.points)).collect();
        let points = points.map(|points| Vec::from_iter(points.into_iter().flatten().map(next_tick).sorted().dedup()));
        match points.filter(|points| points.len() <= MAX_POINTS_IN_DOUBT) {
            Some(points) => self.apply_by_stretches(rows, request, points),
            None => self.apply_by_clock(rows, request, true, read_clock_everywhere),
        }
    }

    /// Applies a `request` to rows that are not in doubt. A term such as `extract(epoch FROM now())::bigint - seconds < 300`
    /// is a plain bound for all the rows whose arithmetic never overflows, so those take the cheaper way.
    fn apply_within_range(&mut self, rows: Stream, request: &Map) -> Stream {
        let mut solved = request.clone();
        let mut tests = Vec::new();
        for term in &mut solved.filter {
            if let Some((bounds, is_in_range)) = solve_within_range(term) {
                *term = bounds;
                tests.push(is_in_range);
            }
        }
        if tests.is_empty() {
            return self.apply_unsolved(rows, request);
        }
        let is_in_range = Expr::and(tests).fold();
        let [within, beyond] = [is_in_range.clone(), !is_in_range].map(|test| self.filter(rows.clone(), vec![test]));
        let within = self.apply(within, Map { filter: conjuncts(solved.filter), ..solved });
        if self.is_empty(&beyond) {
            return within;
        }
        let beyond = self.apply_unsolved(beyond, request);
        self.union(vec![within, beyond])
    }

    /// Applies a `request` whose comparisons with `now()` cannot be made plain bounds.
    fn apply_unsolved(&mut self, rows: Stream, request: &Map) -> Stream {
        let exprs = || request.filter.iter().chain(&request.project);
        match exprs().map(turning_points).collect() {
            Some::<Vec<_>>(points) => self.apply_by_stretches(rows, request, points.concat()),
            None if exprs().any(is_solvable_in_stages) => self.apply_in_stages(&rows, request),
            None if let Some(age) = ElapsedUnits::only_one_in(exprs()) => self.apply_by_phases(rows, request, &age),
            None => {
                // Only the rows in odd zones need a clock that moves every minute.
                let is_odd = is_in_odd_zone(exprs());
                let branches = [(!is_odd.clone(), false), (is_odd, true)].map(|(test, has_odd_zone)| {
                    let rows = self.filter(rows.clone(), vec![test]);
                    self.apply_by_clock(rows, request, false, |exprs, clock| {
                        read_clock(exprs.into_iter(), clock, has_odd_zone)
                    })
                });
                self.union(branches.into())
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

    /// Applies `request` by appending a clock column, which stands for `now()`. `read` puts that column into the request's
    /// expressions, and returns the grain in milliseconds.
    pub(super) fn apply_by_clock(
        &mut self,
        rows: Stream,
        request: &Map,
        is_for_rare_rows: bool,
        read: impl FnOnce(Vec<&mut Expr>, &Expr) -> u64,
    ) -> Stream {
        if self.is_empty(&rows) {
            return self.constant(&Vec::from_iter(request.project.iter().map(Expr::ty)), Vec::new());
        }
        let needed = Needed::new(columns_read(request));
        let rows = self.settle(&rows.select(needed.0.iter().copied()));
        let mut request = needed.relocate_map(request);
        let clock = |column| Expr::Column(column, Type::TimestampTz);
        let grain_ms = read(request.filter.iter_mut().chain(&mut request.project).collect(), &clock(rows.width()));
        let mut timed = rows.on(self.add(Node::Clock { input: rows.node, grain_ms, is_for_rare_rows }));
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
    /// An age that overflows at the epoch has a point where it ceases to, so that stretch is over before any row comes.
    fn apply_by_stretches(&mut self, rows: Stream, request: &Map, points: Vec<Expr>) -> Stream {
        let mut points: Vec<Expr> = points.into_iter().map(within_time).collect();
        points.push(instant(0));
        points.sort();
        points.dedup();
        let needed = Needed::new(columns_read(request));
        let kept = needed.0.iter().map(|&column| rows.column(column)).collect();
        let stretches = match points.len() {
            ..=MAX_POINTS_IN_UNION => self.union_of_stretches(rows, kept, points),
            _ => self.series_of_stretches(rows, kept, points),
        };

        // Evaluate each copy at the start of its stretch, and keep it only during that stretch.
        let mut request = needed.relocate_map(request);
        let [from, until] = [0, 1].map(|end| stretches.column(needed.0.len() + end));
        request.filter.iter_mut().chain(&mut request.project).for_each(|expr| expr.replace_now(&from));
        request.filter.extend([Expr::Now.compare(Comparison::Ge, from), Expr::Now.compare(Comparison::Lt, until)]);
        self.apply(stretches, request)
    }

    /// The `kept` values of each row, once for each stretch between its `points`, followed by that stretch's start and end.
    fn union_of_stretches(&mut self, rows: Stream, kept: Vec<Expr>, points: Vec<Expr>) -> Stream {
        let width = kept.len();
        let rows = self.project(rows, kept.into_iter().chain(points).collect());
        let rows = self.settle(&rows);
        let points = &rows.columns()[width..];

        // Make one branch for each point. A point that equals an earlier one starts no stretch of its own.
        let stretches = (0..points.len()).map(|at| {
            let project = rows.columns()[..width].iter().cloned().chain(stretch(points, at)).collect();
            let is_first = |earlier: &Expr| earlier.clone().compare(Comparison::Ne, points[at].clone());
            self.apply(rows.clone(), Map { filter: points[..at].iter().map(is_first).collect(), project })
        });
        let stretches = stretches.collect();
        self.union(stretches)
    }

    /// The same rows as [`Self::union_of_stretches`], by way of a sorted array of each row's points.
    fn series_of_stretches(&mut self, rows: Stream, kept: Vec<Expr>, points: Vec<Expr>) -> Stream {
        let width = kept.len();
        let ty = Type::TimestampTz.array().expect("there are arrays of timestamps");
        let sorted = Expr::Call(Function::Array(ArrayFunction::MakeArray), points, ty).or_null().sorted_set();
        let rows = self.project(rows, kept.into_iter().chain([sorted]).collect());
        let rows = self.settle(&rows);
        let counted = rows.columns().into_iter().chain([call("cardinality", [rows.column(width)])]).collect();
        let rows = self.project(rows, counted);
        let rows = self.series(&rows, width + 1);
        let [from, until] = [0, 1].map(|later| {
            let operands = vec![rows.column(width), rows.column(width + 2).shift_count(later)];
            let point = Expr::Call(Function::Array(ArrayFunction::Subscript), operands, Type::TimestampTz);
            Expr::Coalesce(vec![point, instant(i64::MAX)])
        });
        let project = rows.columns().into_iter().take(width).chain([from, until]).collect();
        let stretches = self.project(rows, project);
        self.settle(&stretches)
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

/// If the `bounds` are a start and an end at fixed distances from one column, returns them with the nearer first. Queries
/// such as `due BETWEEN now() AND now() + interval '5 minutes'` tend to agree on that one, and to differ in the other.
fn in_order_of_offset(bounds: &[Bound]) -> Option<[&Bound; 2]> {
    let ([from @ Bound::From(_), until @ Bound::Until(_)] | [until @ Bound::Until(_), from @ Bound::From(_)]) = bounds
    else {
        return None;
    };
    let offset = |bound: &Bound| offset_from_column(bound.at()).filter(|_| !bound.at().can_fail());
    let (column, start_micros) = offset(from)?;
    let (_, end_micros) = offset(until).filter(|&(other, _)| other == column)?;
    Some(if start_micros.unsigned_abs() < end_micros.unsigned_abs() { [from, until] } else { [until, from] })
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
