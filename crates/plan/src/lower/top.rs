//! Lowers top-k and ranking.
//!
//! A node breaks ties by the columns that reach it, so those include the [`tie_breakers`], whether or not they are read.

use deltaflow_ir::{
    Expiry, Framed, Framing, KeyFunction, Losers, Node, Operator, Ranking, Relation, Route, RoutedInput, Top, Window,
};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Comparison, Expr, Function, Map};

use super::context::Lowering;
use super::dimensions::Reader;
use super::request::{Needed, columns_read, take_filters};
use super::sets::Keep;
use super::stream::Stream;
use crate::exprs::{as_column, intern};
use crate::facts::Facts;
use crate::prepare::upper_bound;
use crate::ties::tie_breakers;

impl Lowering<'_> {
    /// Lowers `OFFSET` and `LIMIT`. The physical `Top` has only a limit, so an offset needs further nodes.
    pub(super) fn lower_top(
        &mut self,
        input: &Relation,
        window: &Window,
        offset: u64,
        limit: Option<u64>,
        mut request: Map,
    ) -> Stream {
        let recent = is_table(input).then(|| self.only_recent(input, window, &mut request.filter)).flatten();
        let input = recent.as_ref().unwrap_or(input);
        let last_rank = limit.map(|limit| offset.saturating_add(limit));
        let (rows, window, request) = self.lower_ranked(input, window, last_rank, request);
        let kept = match limit {
            None if offset == 0 => rows,
            None => {
                // With an offset alone, subtract the first rows from all the rows.
                let skipped = self.top(&rows, &window, offset);
                self.compare_copies(Keep::Except, rows, skipped, true)
            }
            Some(limit) if offset == 0 => self.top(&rows, &window, limit),
            Some(limit) => {
                // With both, keep the first `offset + limit` rows, rank them, and filter by rank.
                let first = self.top(&rows, &window, offset.saturating_add(limit));
                let numbered = self.number(&first, &window);
                let skipped = Expr::bigint(offset.try_into().unwrap_or(i64::MAX));
                let is_kept = numbered.column(first.width()).compare(Comparison::Gt, skipped);
                self.filter(numbered, vec![is_kept])
            }
        };
        self.apply(kept, request)
    }

    /// Lowers a ranking. It uses a `Number` node above a matching top-k, and a window function otherwise.
    pub(super) fn lower_number(&mut self, input: &Relation, window: &Window, mut request: Map) -> Stream {
        match input.operator() {
            Operator::Top { window: kept, offset: 0, limit: Some(limit), .. } if kept == window => {
                request.filter.retain(|term| !holds_up_to(term, input.width(), *limit));
            }
            // The groups may be large, so a change must not number all their rows again.
            _ => {
                let Window { group, order, ranking } = window.clone();
                return self.lower_frames(
                    input,
                    &Framing { group, order, calls: vec![Framed::ranking(ranking)] },
                    request,
                );
            }
        }
        if !columns_read(&request).contains(&input.width()) {
            return self.lower(input, request);
        }
        let (rows, window, request) = self.lower_ranked(input, window, None, request);
        let numbered = self.number(&rows, &window);
        self.apply(numbered, request)
    }

    /// Lowers the rows to be ranked, and restates the window and what is left of the request for them. Rows that
    /// rank after `last_rank` may be missing.
    fn lower_ranked(
        &mut self,
        input: &Relation,
        window: &Window,
        last_rank: Option<u64>,
        mut request: Map,
    ) -> (Stream, Window, Map) {
        let mut columns = columns_read(&request);
        columns.extend(window.keys());
        let mut filter = Vec::new();

        // A grouped top-k of a table, such as each parcel's latest scan, keeps all columns so that queries can share
        // it.
        if is_table(input) && !window.group.is_empty() {
            columns.extend(0..input.width());
        } else {
            filter = take_filters(&mut request, |column| window.group.contains(&column));
        }

        columns.remove(&input.width());
        let read = columns.clone();
        if window.ranking == Ranking::RowNumber {
            columns.extend(tie_breakers(input, &window.keys(), &read));
        }
        let input = &if columns == read { input.clone() } else { self.without_unread_failures(input, &read) };
        let mut needed = Needed::new(columns);
        let window = moved(window, |column| needed.position(column));
        let reader = last_rank.map_or(Reader::Rows, |rank| Reader::Top(&window, rank));
        let rows = self.lower_for_reader(input, needed.request(input, filter), reader);
        needed.0.push(input.width());
        (rows, window, needed.relocate_map(&request))
    }

    /// Keeps the first `limit` rows of each group.
    ///
    /// If many rows would have to move between workers, it plans two phases. Each worker first chooses among its own
    /// rows, and only those candidates are exchanged. A top 10 on 8 workers thus exchanges at most 80 rows of each
    /// group. Where rows leave only by expiring, the node prunes each batch before it is routed instead, which protects
    /// it from a hot group as well and stores nothing twice.
    pub(super) fn top(&mut self, rows: &Stream, window: &Window, limit: u64) -> Stream {
        if limit == 0 || self.is_empty(rows) {
            return self.constant(&rows.types(), Vec::new());
        }
        if self.is_unique_on(rows, &window.group.iter().map(|&column| rows.column(column)).collect::<Vec<_>>()) {
            return rows.clone();
        }
        self.group_where_partitioned(rows, &window.group, |this, rows| this.rank_groups(rows, window, limit))
    }

    fn rank_groups(&mut self, rows: &Stream, window: &Window, limit: u64) -> Stream {
        // Keep the column by which rows expire, since it may allow the node to forget losers.
        let width = rows.width();
        let rows = self.with_window_time(rows);
        let (rows, window) = self.with_expiry(&rows, window);
        let (stored, map, Window { group, order, ranking }) = with_each_column_once(&rows, &window);
        let facts = self.facts(&stored).mapped(&stored.map);
        let losers = losers(&facts, &order, ranking);
        let mut top = Top { group, order, limit, ranking, losers, expiry: facts.expiry };
        if let Some(node) = self.derive(&stored, KeyFunction::Top(top.clone())) {
            return Stream { node, map }.select(0..width);
        }
        let mut input = self.gather(&stored, &top.group);

        // Add the first phase, which runs where the rows are. Only there can it sweep, which is worth a second phase even
        // for a grouping that looks light, unless there are so many queries that each runs on one worker.
        if input.route != Route::Stay && !facts.small && !top.can_prune_batches() {
            let first = self.add(Node::Top { input: RoutedInput { route: Route::Stay, ..input }, top: top.clone() });
            let may_spread = facts.worker.is_none() && !self.context.places_per_query;
            if matches!(input.route, Route::Hash(_)) || may_spread && self.graph.sweeps(first) {
                input.node = first;
                top = top.among_winners();
            }
        }
        Stream { node: self.add(Node::Top { input, top }), map }.select(0..width)
    }

    /// If rows are retracted only by expiry but lack the expiry column, appends that column and makes it the last
    /// tie-break.
    fn with_expiry(&self, rows: &Stream, window: &Window) -> (Stream, Window) {
        let facts = self.facts(rows);
        let mut rows = rows.clone();
        let mut window = window.clone();
        if let Some(Expiry { column, .. }) = facts.expiry.filter(|_| facts.only_expires)
            && window.ranking == Ranking::RowNumber
            && !rows.map.project.iter().any(|expr| as_column(expr) == Some(column))
        {
            window.order = SortKey::total(&window.order, rows.width());
            window.order.push(SortKey { column: rows.width(), descending: true, nulls_first: true });
            rows.map.project.push(Expr::Column(column, Type::TimestampTz));
        }
        (rows, window)
    }

    /// Appends each row's rank in its group.
    fn number(&mut self, rows: &Stream, window: &Window) -> Stream {
        let (stored, mut map, Window { group, order, ranking }) = with_each_column_once(rows, window);
        let input = self.gather(&stored, &group);
        map.project.push(Expr::Column(stored.width(), Type::Int8));
        Stream { node: self.add(Node::Number { input, group, order, ranking }), map }
    }
}

/// Returns what [`Stream::each_column_once`] does, and the `window` over the columns that are left.
fn with_each_column_once(rows: &Stream, window: &Window) -> (Stream, Map, Window) {
    let (stored, map) = rows.each_column_once();
    let window = moved(window, |column| as_column(&map.project[column]).expect("each is one of those stored"));
    (stored, map, window)
}

/// Decides which rows beyond the limit a `Top` must store, from how its input's rows are retracted.
fn losers(facts: &Facts, order: &[SortKey], ranking: Ranking) -> Losers {
    match (facts.expiry, order.first()) {
        _ if !facts.only_expires => Losers::Kept,
        (None, _) => Losers::Forgotten,
        // With the newest first, no loser expires after a row that beats it.
        (Some(expiry), Some(key)) if key.column == expiry.column && key.descending => Losers::Forgotten,
        (Some(expiry), _) if ranking == Ranking::RowNumber => Losers::Outlasting(expiry),
        (Some(_), _) => Losers::Kept,
    }
}

/// Renumbers the window's columns, and drops those that can no longer tell rows apart.
fn moved(window: &Window, to: impl Fn(usize) -> usize) -> Window {
    let mut group = Vec::new();
    for &column in &window.group {
        intern(&mut group, to(column));
    }
    let order = window.order.iter().map(|key| SortKey { column: to(key.column), ..*key });
    Window { order: order.filter(|key| !group.contains(&key.column)).collect(), group, ranking: window.ranking }
}

/// Whether `relation` is a table, or only selects columns from one.
fn is_table(relation: &Relation) -> bool {
    match relation.operator() {
        Operator::Project { input, exprs } => exprs.iter().all(|expr| as_column(expr).is_some()) && is_table(input),
        operator => matches!(operator, Operator::Table(_)),
    }
}

/// Whether `term` is true for every rank from 1 to `limit` in `column`, and so is implied by a top-k with that limit.
fn holds_up_to(term: &Expr, column: usize, limit: u64) -> bool {
    let is_equality = matches!(term, Expr::Call(Function::Compare(Comparison::Eq), ..));
    let is_bound = matches!(term, Expr::Call(Function::Compare(Comparison::Le | Comparison::Lt), ..));
    (is_bound || is_equality && limit == 1) && upper_bound(term).is_some_and(|bound| bound == (column, limit))
}
