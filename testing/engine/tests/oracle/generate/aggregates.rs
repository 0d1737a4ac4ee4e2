//! Random `GROUP BY` queries.

use itertools::Itertools;

use super::queries::{Query, Term, Writer, clause, with_fixed_literals};
use super::values::Kind;

impl Writer<'_> {
    pub(super) fn aggregate(&self, wanted: Option<&[Kind]>) -> Query {
        self.grouped(wanted, self.dice.pick(&[0, 1, 1, 1, 2]))
    }

    /// Groups facts by a column of a dimension, which they reach directly or through a second table. The aggregates mix
    /// columns of all three, which chance alone rarely does over joins that find many matches.
    pub(super) fn by_dimension(&self) -> Option<Query> {
        let tables = self.sources.iter().filter(|source| source.name.starts_with('t') && source.size <= self.budget);
        let keyed = tables.clone().filter(|source| source.unique_first && source.kinds[0] == Kind::Int);
        let facts = self.dice.among(tables)?;
        let mut from = format!("FROM {} f", facts.name);
        let mut aliases = vec!["f"];
        for alias in self.dice.pick(&[&["d"][..], &["e", "d"]]) {
            let kind = self.dice.pick(&["", "", "LEFT"]);
            let table = &self.dice.among(keyed.clone())?.name;
            from += &format!(" {kind} JOIN {table} {alias} ON {alias}.c0 = {}.c1", self.dice.pick(&aliases));
            aliases.push(alias);
        }
        let call = || {
            let [this, that] = [(); 2].map(|()| self.dice.pick(&aliases));
            match self.dice.roll(5) {
                0 | 1 => format!("count(DISTINCT {this}.c0)"),
                2 => format!("sum({this}.c1)::bigint"),
                3 => format!("count(*) FILTER (WHERE {this}.c1 <= {that}.c1)"),
                _ => format!("max({this}.c1)"),
            }
        };
        let key = self.dice.pick(&["d.c1", "d.c1 % 2", "(f.c1 <= d.c1)::int"]).to_owned();
        let list = [key].into_iter().chain(self.dice.several(1..=3, call));
        let terms = list.map(|sql| Term { sql, kind: Kind::Int }).collect_vec();
        Some(Query::new(&terms, &format!("{from} GROUP BY 1"), facts.size))
    }

    /// Groups by as many of the first columns as `keys` says.
    pub(super) fn grouped(&self, wanted: Option<&[Kind]>, keys: usize) -> Query {
        let (from, inner, size) = self.rows();
        // An aggregate of outer columns alone would belong to the outer query.
        let local = Self { outer: Vec::new(), ..inner.clone() };
        let width = wanted.map_or(keys + self.dice.within(i64::from(keys == 0)..=3) as usize, <[Kind]>::len);
        let is_timed = inner.columns.iter().any(|column| column.kind == Kind::Time);
        let column_kind =
            || if is_timed && self.dice.percent(30) { Kind::Time } else { self.dice.pick(&inner.columns).kind };
        let term = |index: usize| match (wanted.map(|kinds| kinds[index]), index < keys) {
            (Some(kind), true) => inner.term(kind),
            (None, true) => inner.any_term(),
            (Some(kind), false) => local.aggregate_term(kind),
            (None, false) => local.aggregate_term(self.dice.pick(&[
                Kind::Int,
                Kind::Int,
                Kind::Number,
                column_kind(),
                column_kind(),
                column_kind(),
            ])),
        };
        let mut terms = (0..width).map(term).collect_vec();
        let keys = keys.min(width);
        let mut group_by = (1..=keys).join(", ");
        let mut size = size;
        if keys > 0 && 4 * size <= self.budget && self.dice.percent(15) {
            // Columns, since PostgreSQL 15 confuses keys that simplify to constants or to each other.
            let column = |key: &Term| self.dice.among(inner.columns.iter().filter(|column| column.kind == key.kind));
            if let Some(columns) = terms[..keys].iter().map(column).collect::<Option<Vec<_>>>() {
                let names = columns.iter().map(|column| column.sql.as_str()).collect_vec();
                terms.splice(..keys, columns.iter().copied().cloned());
                if wanted.is_none() && self.dice.percent(60) {
                    terms.push(Term { sql: format!("grouping({})", names.join(", ")), kind: Kind::Int });
                }
                group_by = self.grouping_sets(&names);
                size = 3 * size + 1;
            }
        }
        let group_by = clause("GROUP BY", &group_by);
        let having = if self.dice.percent(20) { clause("HAVING", &local.having()) } else { String::new() };
        Query::new(&terms, &format!("{from}{group_by}{having}"), if keys == 0 { 1 } else { size })
    }

    /// Up to four grouping sets, of which one has all the keys.
    fn grouping_sets(&self, keys: &[&str]) -> String {
        let all = keys.join(", ");
        let some = || keys.iter().filter(|_| self.dice.percent(50)).join(", ");
        match self.dice.roll(5) {
            0 => format!("ROLLUP ({all})"),
            1 => format!("CUBE ({all})"),
            2 => format!("{}, ROLLUP (({all}))", keys[0]),
            3 => format!("DISTINCT ROLLUP ({all}), ROLLUP ({})", keys[0]),
            _ => format!("GROUPING SETS (({}), ({all}), ({}))", some(), some()),
        }
    }

    fn having(&self) -> String {
        let kind = if self.dice.percent(60) { Kind::Int } else { self.any_term().kind };
        let other = match self.dice.roll(5) {
            0 => self.aggregate_term(kind).sql,
            _ if kind == Kind::Time => self.moment(),
            1 if self.depth > 0 => format!("({})", self.nested(false).grouped(Some(&[kind]), 0).sql),
            _ => self.literal(kind),
        };
        format!("{} {} {other}", self.aggregate_term(kind).sql, self.comparator())
    }

    pub(super) fn aggregate_term(&self, kind: Kind) -> Term {
        let call = |function: &str, argument: Kind| self.aggregate_call(function, &self.term(argument).sql);
        let extreme = || call(self.dice.pick(&["min", "max"]), kind);
        let keys = self.columns.iter().filter(|column| column.sql.ends_with(".c0"));
        let sql = match (kind, self.dice.roll(6)) {
            (Kind::Int, 1 | 2)
                if self.is_star
                    && self.window.is_none()
                    && let Some(key) = self.dice.among(keys.clone()) =>
            {
                format!("count(DISTINCT {})", key.sql)
            }
            _ if self.window.is_none() && self.dice.percent(15) => self.ordered_set(kind),
            (Kind::Int, 0) if self.window.is_none() && self.dice.percent(20) => {
                format!("count(DISTINCT ({}, {}))", self.dice.pick(&self.columns).sql, self.term(Kind::Int).sql)
            }
            (Kind::Bool, _) => call(self.dice.pick(&["bool_and", "bool_or"]), kind),
            (Kind::Text, 0 | 1) if self.window.is_none() => self.list(),
            (Kind::Int, 0 | 1) => self.aggregate_call("count", "*"),
            (Kind::Int, 2) => self.aggregate_call("count", &self.any_term().sql),
            (Kind::Int, 3 | 4) => format!("{}::bigint", call("sum", kind)),
            (Kind::Money | Kind::Float | Kind::Span, 0..4) | (Kind::Number, 0) => call("sum", kind),
            (Kind::Number, 1) => call(self.dice.pick(&["sum", "avg"]), Kind::Huge),
            (Kind::Number, 2 | 3) => call("avg", self.dice.pick(&[Kind::Int, Kind::Money])),
            // The scale of an average follows those of its inputs, which SQL leaves open.
            (Kind::Number, 5) if self.dice.percent(50) => {
                let spread = self.dice.pick(&["variance", "var_pop", "stddev", "stddev_pop"]);
                call(spread, self.dice.pick(&[Kind::Int, Kind::Money])).replacen(
                    &format!("{spread}(DISTINCT "),
                    &format!("{spread}("),
                    1,
                )
            }
            (Kind::Number, 4) => format!("round({}, 3)", call("avg", kind)),
            (Kind::Float, 4) => format!("floor({})", call("avg", kind)),
            _ => extreme(),
        };
        Term { sql, kind }
    }

    /// A percentile, a mode, or the first element of an ordered array.
    fn ordered_set(&self, kind: Kind) -> String {
        // A float is interpolated by a share that is exact in binary, so that later sums do not depend on their order.
        let fraction = self.dice.pick(&["0", "0.25", "0.5", "0.5", "0.75", "1"]);
        let direction = self.dice.pick(&["", "", " DESC"]);
        let (function, value) = match (kind, self.dice.roll(4)) {
            (Kind::Float, 0..3) => (format!("percentile_cont({fraction})"), self.term(Kind::Int).sql),
            (Kind::Int, 0) => {
                let value = format!("({})::bigint", with_fixed_literals(&self.term(kind).sql));
                let order = self.total_order([self.any_term().sql, value.clone()]);
                return format!("(array_agg({value} ORDER BY {order}))[1]");
            }
            (_, 1) => ("mode()".into(), self.term(kind).sql),
            _ => (format!("percentile_disc({})", self.dice.pick(&[fraction, "0.1", "0.95"])), self.term(kind).sql),
        };
        let filter = clause("WHERE", &if self.dice.percent(18) { self.condition() } else { String::new() });
        let filter = if filter.is_empty() { filter } else { format!(" FILTER ({filter})") };
        format!("{function} WITHIN GROUP (ORDER BY {value}{direction}){filter}")
    }

    /// Kept short by a digest, since it may be grouped by, joined on and listed again.
    fn list(&self) -> String {
        let (function, kind, rest) =
            self.dice.pick(&[("string_agg", Kind::Text, ", ', '"), ("jsonb_agg", Kind::Int, "")]);
        // The value also breaks ties, so its two copies must stay alike in the view's siblings.
        let value = format!(
            "({})::{}",
            with_fixed_literals(&self.term(kind).sql),
            if kind == Kind::Int { "bigint" } else { "text" }
        );
        let order =
            self.total_order(self.dice.percent(70).then(|| self.any_term().sql).into_iter().chain([value.clone()]));
        let call = self.aggregate_call(function, &format!("{value}{rest} ORDER BY {order}"));
        format!("left(md5(({call})::text), 3)")
    }

    fn aggregate_call(&self, function: &str, argument: &str) -> String {
        let distinct = if argument != "*" && self.window.is_none() && self.dice.percent(20) { "DISTINCT " } else { "" };
        let filter =
            if self.dice.percent(18) { format!(" FILTER (WHERE {})", self.condition()) } else { String::new() };
        let over = self.window.as_ref().map(|window| format!(" OVER ({window})")).unwrap_or_default();
        format!("{function}({distinct}{argument}){filter}{over}")
    }
}
