//! Random indexes, and queries that are likely to be answered through them.

use itertools::Itertools;

use super::queries::{Query, Source, Term, Writer, clause};
use super::values::Kind;

impl Writer<'_> {
    /// A `CREATE INDEX` on one or two columns of `source`.
    pub(super) fn index(&self, source: &Source) -> String {
        let mut columns = self.dice.shuffled(0..source.kinds.len());
        columns.truncate(self.dice.pick(&[1, 1, 2]));
        let direction = || self.dice.pick(&["", "", "", " DESC", " NULLS FIRST"]);
        let columns = columns.iter().map(|column| format!("c{column}{}", direction())).join(", ");
        format!("CREATE INDEX ON {} {}({columns})", source.name, self.dice.pick(&["", "", "", "USING hash "]))
    }

    /// A query that asks for a few keys, a range or the first rows of a table, a view, a join or any other query.
    pub(super) fn keyed_read(&self) -> Query {
        let named = |source: &Source, alias: &str| {
            let term = |(index, &kind)| Term { sql: format!("{alias}.c{index}"), kind };
            source.kinds.iter().enumerate().map(term).collect_vec()
        };
        let source = match self.dice.percent(45) {
            true => {
                let query = std::iter::repeat_with(|| self.query(None)).find(|query| query.size <= self.budget);
                let query = query.expect("the attempts never end");
                query.as_source(format!("({})", query.sql))
            }
            false => self.dice.pick(&self.sources),
        };
        let mut columns = named(&source, "a");
        let mut from = format!("FROM {} a", source.name);
        let mut conditions = self.dice.several(0..=2, || self.key_condition(&columns));

        // Follow a column of the source to the first or second column of another.
        let other = self.dice.pick(&self.sources);
        let others = named(&other, "b");
        let key = &others[self.dice.pick(&[0, 0, 0, 1]).min(others.len() - 1)];
        let is_affordable = source.size.saturating_mul(other.size) <= 100 * self.budget;
        let foreign = self.dice.among(columns.iter().filter(|column| column.kind == key.kind));
        if let Some(foreign) = foreign.filter(|_| is_affordable && self.dice.percent(45)) {
            let equals = self.dice.pick(&["=", "=", "=", "IS NOT DISTINCT FROM"]);
            let on = format!("{} {equals} {}", foreign.sql, key.sql);
            match self.dice.pick(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "EXISTS", "NOT EXISTS"]) {
                join if join.ends_with("JOIN") => {
                    from += &format!(" {join} {} b ON {on}", other.name);
                    conditions.extend(self.dice.percent(30).then(|| self.key_condition(&others)));
                    columns.extend(others);
                }
                exists => conditions.push(format!("{exists} (SELECT FROM {} b WHERE {on})", other.name)),
            }
        }

        let mut rest = from + &clause("WHERE", &conditions.join(" AND "));
        // The order has every column, so that rows tie only if they are equal. An index that has it begins at its
        // first column, and goes on from left to right in one direction.
        if conditions.is_empty() || self.dice.percent(35) {
            let first = self.dice.pick(&[0, 0, 1, self.dice.roll(columns.len())]).min(columns.len() - 1);
            let direction = self.dice.pick(&["", "", " DESC", " DESC", " NULLS FIRST"]);
            let others = if direction == " DESC" { direction } else { "" };
            let order = columns.iter().map(|column| format!("{}{others}", column.sql)).join(", ");
            let bounds = format!("LIMIT {} OFFSET {}", self.dice.pick(&[1, 2, 5, 40]), self.dice.pick(&[0, 0, 0, 2]));
            rest += &format!(" ORDER BY {}{direction}, {order} {bounds}", columns[first].sql);
        }
        Query::new(&columns, &rest, source.size)
    }

    /// A condition on one of `columns`, which is most often the first.
    fn key_condition(&self, columns: &[Term]) -> String {
        let Term { sql, kind } = &columns[self.dice.pick(&[0, 0, 0, 1, self.dice.roll(columns.len())]) % columns.len()];
        let value = || if self.dice.percent(3) { format!("NULL::{}", kind.type_name()) } else { self.literal(*kind) };
        match self.dice.roll(10) {
            0..4 => format!("{sql} = {}", value()),
            4..6 => format!("{sql} IN ({}, {}, {})", value(), value(), value()),
            6 => format!("{sql} BETWEEN {} AND {}", value(), value()),
            7 if *kind == Kind::Time => format!("{sql} > now() - interval '2 seconds'"),
            _ => format!("{sql} {} {}", self.dice.pick(&["<", "<=", ">", ">=", "<>"]), value()),
        }
    }
}
