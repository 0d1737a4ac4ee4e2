//! Random queries that differ only by a bound, by a `LIMIT` or by the length of a window.

use itertools::Itertools;

use super::ordered::columns_of;
use super::queries::{Query, Writer, clause};
use super::values::Kind;

impl Writer<'_> {
    /// Several variants of one aggregation or top-k over a subquery.
    pub(super) fn differing_by_threshold(&self) -> Vec<Query> {
        let timed = self.dice.percent(35).then_some(&[Kind::Int, Kind::Time, Kind::Text][..]);
        let inner = std::iter::repeat_with(|| self.nested(false).select(timed)).find(|query| query.size <= self.budget);
        let inner = inner.expect("the attempts never end");
        let alias = self.alias("b");
        let from = format!("FROM ({}) {alias}", inner.sql);
        let over_it = Self { columns: columns_of(&alias, &inner.kinds), depth: 0, plain: false, ..self.clone() };

        if timed.is_some() {
            let time = &over_it.columns[1];
            let comparator = self.dice.pick(&[">", ">", ">=", "<", "<="]);
            let terms = self.dice.several(1..=3, || self.dice.pick(&over_it.columns));
            let window = |length| {
                let filter = format!("WHERE {} {comparator} now() - interval '{length}'", time.sql);
                Query::new(&terms, &format!("{from} {filter}"), inner.size)
            };
            return self
                .dice
                .shuffled(["-2 seconds", "1 ms", "3 seconds", "9 seconds"])
                .into_iter()
                .map(window)
                .collect();
        }

        // The rows are sorted by all the subquery's columns, so the select list can wait until after the limit.
        if self.dice.percent(35) {
            let terms = self.dice.several(1..=4, || over_it.any_term());
            let order = self.total_order(over_it.columns.iter().map(|column| column.sql.clone()));
            let limited = |limit| Query::new(&terms, &format!("{from} ORDER BY {order} LIMIT {limit}"), limit);
            return [2, 1, 7, 4].map(limited).into();
        }

        let bounded = self.dice.pick(&over_it.columns);
        let comparator = self.dice.pick(&["<", "<=", ">", ">="]);
        let keys = self.dice.several(0..=2, || self.dice.pick(&over_it.columns));
        let kinds = [Kind::Int, Kind::Number, bounded.kind];
        let calls = self.dice.several(1..=2, || over_it.aggregate_term(self.dice.pick(&kinds)));
        let group_by = clause("GROUP BY", &(1..=keys.len()).join(", "));
        let terms = [keys, calls].concat();
        self.dice.several(6..=6, || {
            let filter = format!("WHERE {} {comparator} {}", bounded.sql, self.literal(bounded.kind));
            Query::new(&terms, &format!("{from} {filter}{group_by}"), inner.size)
        })
    }
}
