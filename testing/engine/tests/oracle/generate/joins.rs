//! Random `FROM` and `WHERE` clauses.

use itertools::Itertools;

use super::queries::{Term, Writer, clause};
use super::values::Kind;

/// One item of a `FROM`, or several joined.
struct Item {
    sql: String,
    columns: Vec<Term>,
    size: usize,
}

impl Writer<'_> {
    /// The two clauses, a writer for expressions over their rows, and about how many rows there are at most.
    pub(super) fn rows(&self) -> (String, Self, usize) {
        let largest = self
            .sources
            .iter()
            .filter(|source| self.is_star && source.size <= self.budget)
            .max_by_key(|source| source.size);
        let mut from = match largest.filter(|_| self.dice.percent(70)) {
            Some(source) => self.aliased(&source.name, &source.kinds, source.size),
            None => self.item(),
        };
        let mut conditions = Vec::new();
        let joins: &[usize] = match self.plain {
            _ if self.is_star => &[0, 1, 1, 2, 2, 3, 4],
            true => &[0, 0, 0, 0, 1, 1, 2],
            false => &[0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3],
        };
        for _ in 0..self.dice.pick(joins) {
            from = self.join(from, &mut conditions);
        }
        let inner = self.over(from.columns, from.size);
        conditions.extend(inner.link(&self.outer).filter(|_| self.dice.percent(80)));
        conditions.extend((0..self.dice.pick(&[0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 2])).map(|_| inner.condition()));
        (format!("FROM {}{}", from.sql, clause("WHERE", &conditions.join(" AND "))), inner, from.size)
    }

    /// For expressions over so many rows, which leaves their subqueries less to spend.
    fn over(&self, columns: Vec<Term>, rows: usize) -> Self {
        Self { columns, budget: self.budget / rows.max(1), ..self.clone() }
    }

    /// A comparison, most often `=`, of one of this query's columns with one of `others`.
    fn link(&self, others: &[Term]) -> Option<String> {
        let (this, that) = self.pair(others)?;
        // A second column of the other side makes a band or a choice.
        let kind = others.iter().find(|other| other.sql == that)?.kind;
        let second = &self.dice.among(others.iter().filter(|other| other.kind == kind))?.sql;
        let (this_again, that_again) = self.pair(others)?;
        let [above, below] = [[">", ">="], ["<", "<="]].map(|signs| self.dice.pick(&signs));
        Some(match self.dice.roll(20) {
            0 | 1 => format!("({this} {above} {that} AND {this} {below} {second})"),
            2 if kind == Kind::Int => format!("{this} BETWEEN {that} % 1000 - 1 AND {second} % 1000 + 2"),
            3 => format!("({this} = {that} OR {this_again} = {that_again})"),
            4 => format!("{this} IN ({that}, {second})"),
            5..9 => format!("{this} {} {that}", self.comparator()),
            _ => format!("{this} = {that}"),
        })
    }

    pub(super) fn pair(&self, others: &[Term]) -> Option<(String, String)> {
        let pairs = self.columns.iter().cartesian_product(others).filter(|(this, that)| this.kind.meets(that.kind));
        self.dice.among(pairs).map(|(this, that)| (this.sql.clone(), that.sql.clone()))
    }

    /// Joins one more item. What would be its `ON` may go to the `conditions` of the `WHERE`.
    fn join(&self, left: Item, conditions: &mut Vec<String>) -> Item {
        let on_left = self.over(left.columns.clone(), left.size);
        let is_lateral = self.depth > 0 && self.dice.percent(18);
        let keyed = Self {
            sources: self.sources.iter().filter(|source| source.unique_first).cloned().collect(),
            ..self.clone()
        };
        let lookup = keyed
            .named_item(self.budget)
            .filter(|_| !is_lateral && self.dice.percent(if self.plain || self.is_star { 80 } else { 25 }));
        let key = lookup.as_ref().and_then(|item| on_left.pair(&item.columns[..1]));
        let (size, right) = match lookup.filter(|_| key.is_some()) {
            Some(item) => (left.size + item.size, item),
            None => {
                let item = if is_lateral { on_left.subquery_item(true) } else { on_left.joined_item() };
                (left.size * item.size, item)
            }
        };

        let equality =
            key.clone().or_else(|| on_left.pair(&right.columns)).map(|(this, that)| format!("{this} = {that}"));

        let columns = [left.columns, right.columns.clone()].concat();
        let kind = match self.dice.pick(&["", "", "CROSS", "LEFT", "LEFT", "RIGHT", "FULL"]) {
            _ if (self.plain || self.is_star) && self.dice.percent(60) => "",
            "RIGHT" | "FULL" if is_lateral || equality.is_none() => "LEFT",
            kind => kind,
        };
        // PostgreSQL can't do a full join without an equality.
        let first = if kind == "FULL" || key.is_some() {
            equality
        } else {
            on_left.link(&right.columns).filter(|_| self.dice.percent(90))
        };
        let second = match self.dice.roll(if self.plain { 40 } else { 10 }) {
            0 => on_left.link(&right.columns),
            1..3 => Some(self.over(columns.clone(), size).condition()),
            _ => None,
        };
        let on = first.into_iter().chain(second).reduce(|first, second| format!("{first} AND {second}"));
        let sql = if kind == "CROSS" {
            conditions.extend(on);
            format!("{} CROSS JOIN {}", left.sql, right.sql)
        } else {
            format!("{} {kind} JOIN {} ON {}", left.sql, right.sql, on.unwrap_or("true".into()))
        };
        Item { sql, columns, size }
    }

    /// The right side of a join, which is now and then a join itself.
    fn joined_item(&self) -> Item {
        let writer = Self { columns: Vec::new(), ..self.clone() };
        if self.dice.percent(92) {
            return writer.item();
        }
        let joined = writer.join(writer.item(), &mut Vec::new());
        Item { sql: format!("({})", joined.sql), ..joined }
    }

    fn item(&self) -> Item {
        match self.dice.roll(40) {
            0 => self.values_item(),
            1..16 if self.depth > 0 => self.subquery_item(false),
            _ => self.named_item(self.budget).unwrap_or_else(|| self.values_item()),
        }
    }

    fn named_item(&self, max_rows: usize) -> Option<Item> {
        let source = self.dice.among(self.sources.iter().filter(|source| source.size <= max_rows))?;
        Some(self.aliased(&source.name, &source.kinds, source.size))
    }

    fn subquery_item(&self, is_lateral: bool) -> Item {
        let query = match self.dice.roll(8) {
            0..3 if is_lateral && let Some(query) = self.as_of() => query,
            3 if is_lateral => {
                let [first, last] = [(); 2].map(|()| self.term(Kind::Int).sql);
                let step = self.dice.pick(&[1, 1, 2, -1]);
                return self.aliased_function(
                    &format!("generate_series({first} % 4, {last} % 5, {step}) WITH ORDINALITY"),
                    &[Kind::Int; 2],
                );
            }
            _ => self.nested(is_lateral).query(None),
        };
        self.aliased(&format!("{}({})", if is_lateral { "LATERAL " } else { "" }, query.sql), &query.kinds, query.size)
    }

    fn values_item(&self) -> Item {
        let kinds = [Kind::Int, Kind::random(self.dice)];
        let rows =
            self.dice.several(1..=3, || format!("({})", kinds.iter().map(|&kind| self.constant(kind)).join(", ")));
        Item { size: rows.len(), ..self.aliased_function(&format!("(VALUES {})", rows.join(", ")), &kinds) }
    }

    /// For a few rows of two columns that have other names.
    fn aliased_function(&self, sql: &str, kinds: &[Kind; 2]) -> Item {
        let item = self.aliased(sql, kinds, 4);
        Item { sql: item.sql + " (c0, c1)", ..item }
    }

    fn aliased(&self, sql: &str, kinds: &[Kind], size: usize) -> Item {
        let alias = self.alias("a");
        let columns = kinds.iter().enumerate().map(|(index, &kind)| Term { sql: format!("{alias}.c{index}"), kind });
        Item { sql: format!("{sql} {alias}"), columns: columns.collect(), size }
    }
}
