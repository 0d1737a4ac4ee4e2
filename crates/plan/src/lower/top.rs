//! The first rows of each group, and their places.
//!
//! Ties are broken by the other columns, so which columns reach a `Top` is part of the answer. That choice therefore
//! depends on the query alone, and never on what happens to be shared.

use deltaflow_ir::{
    Expiry, Framed, Framing, Losers, Node, Operator, Ranking, Relation, Route, RoutedInput, Top, Window,
};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Comparison, Expr, Function, Map};

use super::context::Lowering;
use super::request::{Needed, columns_read, take_filters};
use super::sets::Keep;
use super::stream::Stream;
use crate::exprs::{as_column, intern};
use crate::facts::Facts;
use crate::prepare::upper_bound;

impl Lowering<'_> {
    pub(super) fn lower_top(
        &mut self,
        input: &Relation,
        window: &Window,
        offset: u64,
        limit: Option<u64>,
        request: Map,
    ) -> Stream {
        let (rows, window, request) = self.lower_ranked(input, window, request);
        let kept = match limit {
            None if offset == 0 => rows,
            None => {
                let skipped = self.top(&rows, &window, offset);
                self.compare_copies(Keep::Except, rows, skipped, true)
            }
            Some(limit) if offset == 0 => self.top(&rows, &window, limit),
            Some(limit) => {
                let first = self.top(&rows, &window, offset.saturating_add(limit));
                let numbered = self.number(&first, &window);
                let skipped = Expr::bigint(offset.try_into().unwrap_or(i64::MAX));
                let is_kept = numbered.column(first.width()).compare(Comparison::Gt, skipped);
                self.filter(numbered, vec![is_kept])
            }
        };
        self.apply(kept, request)
    }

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
        let (rows, window, request) = self.lower_ranked(input, window, request);
        let numbered = self.number(&rows, &window);
        self.apply(numbered, request)
    }

    /// Lowers the rows to be ranked, and restates the window and what is left of the request for them.
    fn lower_ranked(&mut self, input: &Relation, window: &Window, mut request: Map) -> (Stream, Window, Map) {
        let mut columns = columns_read(&request);
        columns.extend(window.group.iter().copied().chain(window.order.iter().map(|key| key.column)));
        let mut filter = Vec::new();
        // "The latest row of each thing" is as good as a table, and is kept whole for all who read it.
        if is_table(input) && !window.group.is_empty() {
            columns.extend(0..input.width());
        } else {
            filter = take_filters(&mut request, |column| window.group.contains(&column));
        }
        // All who read one ranking must see its ties broken alike, whichever columns each of them wants.
        if window.ranking == Ranking::RowNumber && self.repeated.contains(input) {
            columns.extend(0..input.width());
        }
        columns.remove(&input.width());
        let mut needed = Needed::new(columns);
        let rows = self.lower(input, needed.request(input, filter));
        needed.0.push(input.width());
        (rows, moved(window, |column| needed.position(column)), needed.relocate_map(&request))
    }

    /// Unless the rows are few, placed by group or sent worker, each worker first cuts its own, so that few rows are ever sent.
    pub(super) fn top(&mut self, rows: &Stream, window: &Window, limit: u64) -> Stream {
        if limit == 0 || self.is_empty(rows) {
            return self.constant(&rows.types(), Vec::new());
        }
        if self.is_unique_on(rows, &window.group.iter().map(|&column| rows.column(column)).collect::<Vec<_>>()) {
            return rows.clone();
        }
        let width = rows.width();
        let rows = self.with_window_time(rows);
        let (rows, window) = self.with_expiry(&rows, window);
        let (rows, mut input, Window { group, order, ranking }) = self.gather_ranked(&rows, &window);
        let losers = losers(self.facts(&rows), &order, ranking);
        let mut top = Top { group, order, limit, ranking, losers };
        if matches!(input.route, Route::Hash(_)) && !self.facts(&rows).small {
            input.node = self.add(Node::Top { input: RoutedInput { route: Route::Stay, ..input }, top: top.clone() });
            top = top.among_winners();
        }
        rows.on(self.add(Node::Top { input, top })).select(0..width)
    }

    /// If the rows leave only by expiring, but don't say when: the same with that as a last column, and a last term.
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

    fn number(&mut self, rows: &Stream, window: &Window) -> Stream {
        let (mut rows, input, Window { group, order, ranking }) = self.gather_ranked(rows, window);
        rows.map.project.push(Expr::Column(self.graph.layouts(rows.node).len(), Type::Int8));
        rows.on(self.add(Node::Number { input, group, order, ranking }))
    }

    /// The settled rows, the way to bring each group together, and the window in terms of their node's columns.
    fn gather_ranked(&mut self, rows: &Stream, window: &Window) -> (Stream, RoutedInput, Window) {
        let (stored, map) = rows.each_column_once();
        let window = moved(window, |column| as_column(&map.project[column]).expect("each is one of those stored"));
        let input = self.gather(&stored, &window.group);
        (Stream { node: input.node, map }, input, window)
    }
}

fn losers(facts: &Facts, order: &[SortKey], ranking: Ranking) -> Losers {
    match (facts.expiry, order.first()) {
        _ if !facts.only_expires => Losers::Kept,
        (None, _) => Losers::Forgotten,
        // With the newest first, no row outlasts one that beats it. With the oldest first, all do.
        (Some(expiry), Some(key)) if key.column == expiry.column && key.descending => Losers::Forgotten,
        (Some(expiry), Some(key)) if key.column == expiry.column => Losers::Kept,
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

fn is_table(relation: &Relation) -> bool {
    match relation.operator() {
        Operator::Project { input, exprs } => exprs.iter().all(|expr| as_column(expr).is_some()) && is_table(input),
        operator => matches!(operator, Operator::Table(_)),
    }
}

/// Whether `term` is true of every place in `column` from 1 to `limit`.
fn holds_up_to(term: &Expr, column: usize, limit: u64) -> bool {
    let is_equality = matches!(term, Expr::Call(Function::Compare(Comparison::Eq), ..));
    let is_bound = matches!(term, Expr::Call(Function::Compare(Comparison::Le | Comparison::Lt), ..));
    (is_bound || is_equality && limit == 1) && upper_bound(term).is_some_and(|bound| bound == (column, limit))
}
