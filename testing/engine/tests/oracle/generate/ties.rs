//! Random rankings that have ties, and readers that want different columns of them.
//!
//! DeltaFlow breaks ties by the other columns, from left to right. PostgreSQL is given an order that says so.

use itertools::Itertools;

use super::queries::{Query, Source, Term, Writer, clause};
use super::values::Kind;

impl Writer<'_> {
    /// A query that reads some columns of a ranking with ties, once or twice.
    pub(super) fn with_ties(&self) -> Query {
        let source = self.dice.pick(&self.sources);
        let ranked = self.tied(&source);
        let column = |alias: &str, index: usize| Term { sql: format!("{alias}.c{index}"), kind: ranked.kinds[index] };
        let any = |alias: &str| column(alias, self.dice.roll(ranked.kinds.len()));
        let some = |alias: &str| self.dice.several(1..=2, || any(alias));
        let key = self.dice.pick(&[0, 0, self.dice.roll(ranked.kinds.len())]);
        let filter = format!("a.c{key} = {}", self.literal(ranked.kinds[key]));
        let filter = clause("WHERE", if self.dice.percent(40) { &filter } else { "" });
        let count = |sql: &str| Term { sql: sql.into(), kind: Kind::Int };
        let (terms, rest) = match self.dice.roll(6) {
            0 | 1 => (some("a"), format!("FROM r a{filter}")),
            2 => ([some("a"), some("b")].concat(), format!("FROM r a JOIN r b ON a.c{key} = b.c{key}{filter}")),
            3 => {
                let total = count(&format!("count(*) OVER (PARTITION BY {})", any("a").sql));
                ([some("a"), vec![total]].concat(), format!("FROM r a{filter}"))
            }
            4 => {
                let peers = count(&format!("(SELECT count(*) FROM r b WHERE b.c{key} = a.c{key})"));
                ([some("a"), vec![peers]].concat(), format!("FROM r a{filter}"))
            }
            // The ranking is a dimension of two other tables.
            _ => {
                let [facts, other] = [(); 2].map(|()| self.dice.pick(&self.sources).name);
                let key = ranked.kinds.iter().position(|&kind| kind == Kind::Int).expect("a table has an integer");
                let joins = format!("FROM {facts} f JOIN r a ON a.c{key} = f.c1 JOIN {other} o ON o.c1 = f.c1");
                (vec![any("a"), count("count(*)")], format!("{joins} GROUP BY 1"))
            }
        };
        let reader = Query::new(&terms, &rest, source.size);
        Query { sql: format!("WITH r AS ({}) {}", ranked.sql, reader.sql), ..reader }
    }

    /// The columns of `source`, ranked by just one of them.
    fn tied(&self, source: &Source) -> Query {
        // Values that are equal but look different, such as 1.0 and 1.00, tie in PostgreSQL under any order.
        let is_exact = |&index: &usize| !matches!(source.kinds[index], Kind::Number | Kind::Span);
        let mut columns = (0..source.kinds.len()).filter(is_exact).collect_vec();
        if self.dice.percent(40) {
            columns = self.dice.shuffled(columns);
        }
        let terms =
            columns.iter().map(|&index| Term { sql: format!("s.c{index}"), kind: source.kinds[index] }).collect_vec();
        let names = terms.iter().map(|term| term.sql.clone()).collect_vec();
        let order = format!("{}⟦¦, {}⟧", self.total_order([self.dice.pick(&names)]), names.join(", "));
        let group = self.dice.pick(&names);
        let from = format!("FROM {} s", source.name);
        let plain = |rest: &str| Query::new(&terms, &format!("{from} {rest}"), source.size);
        let windowed = |call: &str, kind: Kind| {
            let over = Term { sql: format!("{call} OVER (PARTITION BY {group} ORDER BY {order})"), kind };
            let rows = Query::new(&terms, &from, source.size).sql;
            // A window breaks ties by the columns of its `FROM`.
            let renamed = format!("FROM ({rows}) s ({})", columns.iter().map(|index| format!("c{index}")).join(", "));
            Query::new(&[terms.clone(), vec![over]].concat(), &renamed, source.size)
        };
        let bounds = format!("LIMIT {} OFFSET {}", self.dice.pick(&[1, 2, 5]), self.dice.pick(&[0, 0, 2]));
        match self.dice.roll(7) {
            0 | 1 => plain(&format!("ORDER BY {order} {bounds}")),
            2 => {
                let fixed = self.dice.pick(&terms);
                plain(&format!("WHERE {} = {} ORDER BY {order} {bounds}", fixed.sql, self.literal(fixed.kind)))
            }
            3 => {
                let query = plain(&format!("ORDER BY {group}, {order}"));
                Query { sql: query.sql.replacen("SELECT", &format!("SELECT DISTINCT ON ({group})"), 1), ..query }
            }
            4 => {
                let Term { sql, kind } = self.dice.pick(&terms);
                windowed(&format!("lag({sql})"), kind)
            }
            _ => {
                let query = windowed("row_number()", Kind::Int);
                let test = self.dice.pick(&["= 1", "= 2", "<= 3", "<> 2"]);
                Query { sql: format!("SELECT * FROM ({}) n WHERE c{} {test}", query.sql, terms.len()), ..query }
            }
        }
    }
}
