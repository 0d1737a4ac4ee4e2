//! Random window functions, windows of time, and as-of joins.

use itertools::Itertools;

use super::queries::{Query, Term, Writer, clause};
use super::values::Kind;

impl Writer<'_> {
    /// Some columns, and then some window functions of just those, so that rows that tie are interchangeable.
    pub(super) fn windowed(&self) -> Query {
        let (from, inner, size) = self.rows();
        let mut terms = self.dice.shuffled(inner.columns.clone());
        terms.truncate(self.dice.within(2..=4) as usize);
        let inner = Self { columns: terms.clone(), ..inner };
        let (partition, order) = inner.columns.split_at(self.dice.pick(&[0, 0, 1, 1, 2]).min(terms.len() - 1));
        let partition = clause("PARTITION BY", &partition.iter().map(|term| &term.sql).join(", "));
        let [total, first] =
            [order, &order[..1]].map(|terms| self.total_order(terms.iter().map(|term| term.sql.clone())));
        let rows = || self.dice.pick(&["0", "1", "1", "2", "3", "12"]).to_owned();
        for _ in 0..self.dice.pick(&[1, 1, 2, 3]) {
            terms.push(match self.dice.roll(12) {
                0..3 => inner.positional(&format!("{partition} ORDER BY {total}"), &self.frame("ROWS", rows)),
                3..6 => inner.over_frame(format!("{partition} ORDER BY {total} {}", self.frame("ROWS", rows))),
                6 => inner.over_frame(format!("{partition} ORDER BY {first} {}", self.frame("GROUPS", rows))),
                7..10 if let Some(offsets) = offsets(order[0].kind) => {
                    let frame = self.frame("RANGE", || format!("'{}'", self.dice.pick(offsets)));
                    inner.over_frame(format!("{partition} ORDER BY {first} {frame}"))
                }
                7 | 10 => inner.over_frame(format!("{partition} ORDER BY {first}")),
                8 => inner.over_frame(partition.clone()),
                _ => {
                    let ranks = [
                        ("rank", Kind::Int),
                        ("dense_rank", Kind::Int),
                        ("percent_rank", Kind::Float),
                        ("cume_dist", Kind::Float),
                    ];
                    let (function, kind) = self.dice.pick(&ranks);
                    let call = format!("{function}() OVER ({partition} ORDER BY {first})");
                    Term { sql: if kind == Kind::Float { format!("floor({call} * 64)") } else { call }, kind }
                }
            });
        }
        Query::new(&terms, &from, size)
    }

    /// For `LATERAL`: the nearest row on one side of one of this query's columns.
    pub(super) fn as_of(&self) -> Option<Query> {
        let source = self.dice.among(self.sources.iter().filter(|source| source.size <= self.budget))?;
        let alias = self.alias("n");
        let column = |(index, &kind)| Term { sql: format!("{alias}.c{index}"), kind };
        let columns = source.kinds.iter().enumerate().map(column).collect_vec();
        let (ours, time) = self.pair(&columns)?;
        let key =
            self.pair(&columns).filter(|_| self.dice.percent(70)).map(|(ours, key)| format!("{key} = {ours} AND "));
        let (how, direction) = self.dice.pick(&[("<=", "DESC"), ("<", "DESC"), (">=", ""), (">", "")]);
        let ties = self.total_order(columns.iter().map(|column| column.sql.clone()));
        let condition = format!("{}{time} {how} {ours}", key.unwrap_or_default());
        Some(Query::new(
            &columns,
            &format!("FROM {} {alias} WHERE {condition} ORDER BY {time} {direction}, {ties} LIMIT 1", source.name),
            1,
        ))
    }

    /// PostgreSQL has no such functions, and is given their meaning in plain SQL.
    pub(super) fn time_windows(&self) -> Option<Query> {
        let fits = |size: usize| size * size.min(50) <= self.budget;
        let source = self
            .dice
            .among(self.sources.iter().filter(|source| source.kinds.contains(&Kind::Time) && fits(source.size)))?;
        let name = &source.name;
        let time = source.kinds.iter().rposition(|&kind| kind == Kind::Time)?;
        let [slide, size] = [(); 2].map(|()| self.dice.pick(&[1, 2, 3, 5]));
        let fixed = |slide| {
            format!(
                "SELECT s.*, opens AS window_start, opens + '{size} s' AS window_end FROM {name} s, generate_series(0, 5) n, \
                 date_bin('{slide} s', c{time} - n * interval '{slide} s', 'epoch') opens WHERE c{time} < opens + '{size} s'"
            )
        };
        let (ours, theirs) = match self.dice.roll(4) {
            0 => (format!("TUMBLE({name} , c{time}, '{size} s')"), fixed(size)),
            1 => (format!("HOP({name} , c{time}, '{slide} s', '{size} s')"), fixed(slide)),
            _ => {
                let key = self.dice.pick(&["c0", "c0 IS NULL"]);
                let order = format!("OVER (PARTITION BY {key} ORDER BY c{time})");
                let marked = format!(
                    "SELECT *, (c{time} - lag(c{time}) {order} >= '{size} s') IS TRUE AS opens FROM {name} s WHERE c{time} NOTNULL"
                );
                let numbered = format!("SELECT *, sum(opens::int) {order} AS n FROM ({marked}) s");
                let run = format!("OVER (PARTITION BY {key}, n)");
                let bounds =
                    format!("min(c{time}) {run} AS window_start, max(c{time}) {run} + '{size} s' AS window_end");
                (
                    format!("SESSION({name} , c{time}, '{size} s', {key})"),
                    format!("SELECT *, {bounds} FROM ({numbered}) s"),
                )
            }
        };
        let own = source.kinds.iter().enumerate().map(|(index, &kind)| Term { sql: format!("c{index}"), kind });
        let terms = own
            .chain(["window_start", "window_end"].map(|sql| Term { sql: sql.into(), kind: Kind::Time }))
            .collect_vec();
        Some(Query::new(&terms, &format!("FROM ⟦{ours}¦({theirs})⟧ w"), 3 * source.size))
    }

    fn over_frame(&self, window: String) -> Term {
        let kind = if self.dice.percent(40) { Kind::Int } else { self.dice.pick(&self.columns).kind };
        Self { window: Some(window), ..self.clone() }.aggregate_term(kind)
    }

    fn positional(&self, window: &str, frame: &str) -> Term {
        let Term { sql, kind } = self.dice.pick(&self.columns);
        let neighbour = self.dice.pick(&["lag", "lead"]);
        let distance = self.dice.pick(&[-1, 0, 1, 2, 11]);
        let (call, kind) = match self.dice.roll(9) {
            0..3 => (format!("{neighbour}({sql})"), kind),
            3 => (format!("{neighbour}({sql}, {distance}, {})", self.literal(kind)), kind),
            4 | 5 => (format!("{}({sql})", self.dice.pick(&["first_value", "last_value"])), kind),
            6 => (format!("nth_value({sql}, {})", self.dice.within(1..=3)), kind),
            7 => (format!("ntile({})", self.dice.pick(&[1, 3, 7])), Kind::Int),
            _ => ("row_number()".into(), Kind::Int),
        };
        Term { sql: format!("{call} OVER ({window} {frame})"), kind }
    }

    fn frame(&self, units: &str, offset: impl Fn() -> String) -> String {
        let bound = |place| match place {
            0 => "UNBOUNDED PRECEDING".into(),
            1 => offset() + " PRECEDING",
            2 => "CURRENT ROW".into(),
            3 => offset() + " FOLLOWING",
            _ => "UNBOUNDED FOLLOWING".into(),
        };
        let start = self.dice.pick(&[0, 0, 0, 1, 1, 1, 2, 3]);
        let end = self.dice.pick(&[1, 2, 2, 2, 2, 3, 3, 4]).max(start);
        let excluded = if self.dice.percent(15) { self.dice.pick(&["CURRENT ROW", "GROUP", "TIES"]) } else { "" };
        format!("{units} BETWEEN {} AND {}{}", bound(start), bound(end), clause("EXCLUDE", excluded))
    }
}

fn offsets(kind: Kind) -> Option<&'static [&'static str]> {
    match kind {
        Kind::Int | Kind::Huge => Some(&["0", "1", "3"]),
        Kind::Money | Kind::Number | Kind::Float => Some(&["0", "0.75", "2"]),
        Kind::Time | Kind::Date | Kind::Span => Some(&["0", "1 second", "3 seconds", "1 day"]),
        Kind::Text | Kind::Bool => None,
    }
}
