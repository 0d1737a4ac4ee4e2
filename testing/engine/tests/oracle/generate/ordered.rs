//! Random queries whose answer depends on the `ORDER BY` of a subquery.

use itertools::Itertools;

use super::queries::{Query, Term, Writer, clause};
use super::values::Kind;

impl Writer<'_> {
    /// A sorted subquery, some projections and filters, and then something that depends on the order of its input.
    pub(super) fn over_sorted_subquery(&self, wanted: Option<&[Kind]>) -> Query {
        let any_kinds =
            || self.dice.several(1..=2, || self.dice.pick(&[Kind::Int, Kind::Text, Kind::Time, Kind::Number]));
        let kept = wanted.map_or_else(|| [vec![Kind::Int, Kind::Text], any_kinds()].concat(), <[Kind]>::to_vec);
        let inner = self.nested(false).select(Some(&[kept.clone(), any_kinds()].concat()));

        // It is sorted by every column, so rows tie only if they are equal. PostgreSQL would sort it again for
        // `DISTINCT ON` or `GROUP BY`, and lose the order, unless it were sorted by their key first.
        let is_keyed = wanted.is_none() && self.dice.percent(35);
        let others = self.dice.shuffled(usize::from(is_keyed)..inner.kinds.len());
        let order = self.total_order(others.iter().map(|column| (column + 1).to_string()));
        let key = if is_keyed { "1, " } else { "" };
        let limit = self.dice.pick(&["", "", " LIMIT 7"]);
        let mut query = Query { sql: format!("{} ORDER BY {key}{order}{limit}", inner.sql), ..inner };
        for _ in 0..self.dice.roll(3) {
            query = self.projected_and_filtered(&query, kept.len());
        }

        let alias = self.alias("o");
        let from = format!("FROM ({}) {alias}", query.sql);
        let mut columns = columns_of(&alias, &kept);
        let int = |sql: String| Term { sql, kind: Kind::Int };
        let digest = |list: String| Term { sql: format!("left(md5(({list})::text), 3)"), kind: Kind::Text };
        match self.dice.roll(if wanted.is_some() { 1 } else { 5 }) {
            0 | 1 if is_keyed => {
                let all = Query::new(&columns, &from, query.size);
                Query { sql: all.sql.replacen("SELECT", &format!("SELECT DISTINCT ON ({alias}.c0)"), 1), ..all }
            }
            0 | 1 => {
                let bounds = self.dice.pick(&["LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 1", "OFFSET 2"]);
                Query::new(&columns, &format!("{from} {bounds}"), query.size)
            }
            2 => {
                let call = self.dice.pick(&["string_agg(#.c1, ',')", "array_agg(#.c1)", "jsonb_agg(#.c0)"]);
                let list = digest(call.replace('#', &alias));
                if is_keyed {
                    Query::new(&[columns.remove(0), list], &format!("{from} GROUP BY 1"), query.size)
                } else {
                    Query::new(&[list], &from, 1)
                }
            }
            3 => Query::new(&[digest(format!("ARRAY(SELECT {alias}.c0 {from})"))], "", 1),
            _ => {
                let calls = ["row_number() OVER ()", "lag(#.c0) OVER ()", "max(#.c0) OVER (ROWS 1 PRECEDING)"];
                columns.push(int(self.dice.pick(&calls).replace('#', &alias)));
                Query::new(&columns, &from, query.size)
            }
        }
    }

    /// The first `width` columns of `query`, perhaps through `WITH`, and perhaps not all of its rows.
    fn projected_and_filtered(&self, query: &Query, width: usize) -> Query {
        let alias = self.alias("o");
        let columns = columns_of(&alias, &query.kinds);
        let over_it = Self { columns: columns.clone(), depth: 0, ..self.clone() };
        // PostgreSQL would turn a bare `EXISTS` or `IN` into a join, which may reorder the rows.
        let condition = self.dice.percent(40).then(|| format!("coalesce({}, false)", over_it.condition()));
        let filter = clause("WHERE", &condition.unwrap_or_default());
        if self.dice.percent(70) {
            return Query::new(&columns[..width], &format!("FROM ({}) {alias}{filter}", query.sql), query.size);
        }
        let body = Query::new(&columns[..width], &format!("FROM {alias}{filter}"), query.size);
        Query { sql: format!("WITH {alias} AS ({}) {}", query.sql, body.sql), ..body }
    }
}

pub(super) fn columns_of(alias: &str, kinds: &[Kind]) -> Vec<Term> {
    kinds.iter().enumerate().map(|(index, &kind)| Term { sql: format!("{alias}.c{index}"), kind }).collect_vec()
}
