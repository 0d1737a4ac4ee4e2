//! Lowers `DISTINCT`, `EXCEPT` and `INTERSECT`.

use deltaflow_ir::{KeyFunction, Node, Ranking, Relation, Window};
use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Map};

use super::context::Lowering;
use super::dimensions::Reader;
use super::request::take_filters;
use super::stream::Stream;
use crate::exprs::{call, case};

/// The set operation that decides how many copies of a row to keep.
#[derive(Clone, Copy)]
pub(super) enum Keep {
    Except,
    Intersect,
}

impl Lowering<'_> {
    pub(super) fn lower_distinct(&mut self, input: &Relation, mut request: Map) -> Stream {
        let filter = take_filters(&mut request, |_| true);
        let rows = self.lower_for_reader(input, Map { filter, project: input.columns() }, Reader::Copies);
        let rows = self.distinct(rows);
        self.apply(rows, request)
    }

    pub(super) fn lower_set(
        &mut self,
        keep: Keep,
        left: &Relation,
        right: &Relation,
        all: bool,
        mut request: Map,
    ) -> Stream {
        let filter = take_filters(&mut request, |_| true);
        let [left, right] =
            [left, right].map(|side| self.lower(side, Map { filter: filter.clone(), project: side.columns() }));
        let rows = self.compare_copies(keep, left, right, all);
        self.apply(rows, request)
    }

    /// Removes duplicates. It adds no node if the rows are known to be unique.
    pub(super) fn distinct(&mut self, rows: Stream) -> Stream {
        if self.is_unique_on(&rows, &rows.columns()) {
            return rows;
        }
        self.group_where_partitioned(&rows, &Vec::from_iter(0..rows.width()), Self::remove_duplicates)
    }

    fn remove_duplicates(&mut self, rows: &Stream) -> Stream {
        let (stored, map) = rows.each_column_once();
        if let Some(node) = self.derive(&stored, KeyFunction::Distinct) {
            return Stream { node, map };
        }
        if self.is_worth_keeping_latest_copies(rows) {
            // The top-k breaks ties by the time at which rows expire, with the latest first.
            let window = Window { group: (0..rows.width()).collect(), order: Vec::new(), ranking: Ranking::RowNumber };
            let latest = self.top(rows, &window, 1);
            // The time is dropped at once, or a reader that shares the whole node would take each new copy for a change.
            return self.settle(&latest);
        }
        let input = self.gather(&stored, &Vec::from_iter(0..stored.width()));
        Stream { node: self.add(Node::Distinct { input }), map }
    }

    /// Whether to keep the copy of each of `rows` that expires last, rather than count the copies.
    ///
    /// That is possible if rows leave only by expiring, and then an expiry costs no write. But a count absorbs frequent
    /// rows more cheaply. So this is for rows that include the columns by which they are placed, which have many values
    /// unless statistics say otherwise.
    fn is_worth_keeping_latest_copies(&mut self, rows: &Stream) -> bool {
        /// With more copies than this of the average row, most changes to a count are made in its cache.
        const MAX_COPIES: f64 = 64.0;
        let rows = self.with_window_time(rows);
        let estimate = self.estimate(&rows);
        let distinct_rows = estimate.combinations(&Vec::from_iter(0..rows.width()));
        let columns = rows.node_columns(&rows.columns());
        let facts = self.facts(&rows);
        facts.only_expires
            && facts.expiry.is_some_and(|expiry| !columns.contains(&expiry.column))
            && facts.is_placed_within(&columns)
            && distinct_rows.is_none_or(|distinct_rows| distinct_rows * MAX_COPIES >= estimate.rows)
    }

    /// Computes a set operation by counting each row's copies on both sides in one `Sum`.
    ///
    /// A row with 3 copies on the left and 1 on the right gets the sums `(3, 1)`. `EXCEPT ALL` keeps 2 copies of it,
    /// `INTERSECT ALL` and `INTERSECT` keep 1, and `EXCEPT` keeps none.
    pub(super) fn compare_copies(&mut self, keep: Keep, left: Stream, right: Stream, all: bool) -> Stream {
        let types = left.types();
        let columns = left.columns();

        // Tag left rows with (1, 0) and right rows with (0, 1), and sum the tags for each distinct row.
        let tagged = [(left, [1, 0]), (right, [0, 1])].map(|(side, tags)| {
            side.with_project(side.map.project.iter().cloned().chain(tags.map(Expr::bigint)).collect())
        });
        let tagged = self.union(tagged.into());
        let input = self.gather(&tagged, &Vec::from_iter(0..types.len()));
        let counted = self.add(Node::Sum { input, keys: types.len(), widened: 0 });

        // The sums follow the keys and the `Sum` node's own row count.
        let [on_left, on_right] = [1, 2].map(|at| Expr::Column(types.len() + at, Type::Int8));
        let left_has_more = on_left.clone().compare(Comparison::Gt, on_right.clone());
        let (filter, copies) = match keep {
            Keep::Except if all => (vec![left_has_more], call("-", [on_left, on_right])),
            Keep::Except => (vec![on_right.compare(Comparison::Eq, Expr::bigint(0))], on_left),
            Keep::Intersect => {
                let is_there = |count: &Expr| count.clone().compare(Comparison::Gt, Expr::bigint(0));
                (vec![is_there(&on_left), is_there(&on_right)], case(left_has_more, on_right, on_left))
            }
        };
        let project = columns.into_iter().chain(all.then_some(copies)).collect();
        let kept = Stream { node: counted, map: Map { filter, project } };
        if !all {
            return kept;
        }
        let input = self.materialize(&kept);
        Stream::of(self.add(Node::Repeat { input }), &types)
    }
}
