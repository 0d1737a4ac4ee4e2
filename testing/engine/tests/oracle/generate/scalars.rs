//! Random expressions and conditions, subqueries among them. None can fail, since engines may differ on which rows
//! they compute an expression for.

use itertools::Itertools;

use super::queries::{Term, Writer};
use super::values::Kind;

impl Writer<'_> {
    /// Most often just a column.
    pub(super) fn any_term(&self) -> Term {
        let column = self.dice.pick(&self.columns);
        match self.dice.roll(if self.plain { 50 } else { 10 }) {
            0 => self.term(Kind::random(self.dice)),
            1..3 => self.term(column.kind),
            _ => column,
        }
    }

    pub(super) fn term(&self, kind: Kind) -> Term {
        let operand = || self.operand(kind);
        let sql = match self.dice.roll(if self.plain { 200 } else { 40 }) {
            0..3 if self.depth > 0 => self.scalar_subquery(kind),
            3 => format!("CASE WHEN {} THEN {} ELSE {} END", self.simple_condition(), operand(), operand()),
            4 => format!("CASE WHEN {} THEN {} END", self.condition(), operand()),
            5..7 => format!("coalesce({}, {})", operand(), self.literal(kind)),
            7 => format!(
                "{}({}, {})",
                self.dice.pick(&["nullif", "greatest", "least", "coalesce"]),
                operand(),
                operand()
            ),
            8..15 => self.computed(kind),
            _ => operand(),
        };
        Term { sql, kind }
    }

    pub(super) fn condition(&self) -> String {
        let column = self.dice.pick(&self.columns);
        match self.dice.roll(20) {
            0..5 if self.plain && self.dice.percent(70) => self.plain_membership(column),
            9.. if self.plain && column.kind != Kind::Time => format!("{} = {}", column.sql, self.literal(column.kind)),
            6.. if self.plain => self.simple_condition(),
            0..6 if self.depth > 0 => self.subquery_condition(),
            6..8 => {
                format!("({} {} {})", self.condition(), self.dice.pick(&["OR", "OR", "AND"]), self.simple_condition())
            }
            8 => format!("(({}) {})", self.condition(), self.dice.pick(&["IS NULL", "IS NOT TRUE", "= false"])),
            9 => format!("(NOT {})", self.condition()),
            _ => self.simple_condition(),
        }
    }

    pub(super) fn comparator(&self) -> &'static str {
        self.dice.pick(&["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"])
    }

    pub(super) fn constant(&self, kind: Kind) -> String {
        if self.dice.percent(12) { format!("NULL::{}", kind.type_name()) } else { self.literal(kind) }
    }

    /// `now()`, or some time near it.
    pub(super) fn moment(&self) -> String {
        match self.dice.roll(3) {
            0 => "now()".into(),
            _ => format!("now() {} {}", self.dice.pick(&["-", "-", "+"]), self.window()),
        }
    }

    fn window(&self) -> String {
        match self.dice.roll(4) {
            0 => self.literal(Kind::Span),
            _ => format!("interval '{}'", self.dice.pick(&["1 ms", "2 seconds", "5 seconds", "10 seconds"])),
        }
    }

    /// A column if there is one of this kind, and otherwise a constant.
    fn operand(&self, kind: Kind) -> String {
        let visible = if !self.outer.is_empty() && self.dice.percent(15) { &self.outer } else { &self.columns };
        let column = self.dice.among(visible.iter().filter(|column| column.kind == kind));
        column.map_or_else(|| self.constant(kind), |column| column.sql.clone())
    }

    fn computed(&self, kind: Kind) -> String {
        use Kind::*;
        let operand = |kind| self.operand(kind);
        match (kind, self.dice.roll(6)) {
            (Int, 5) if self.dice.percent(50) => {
                format!("floor(extract(epoch FROM {} - {}) / 2)::bigint", operand(Time), operand(Time))
            }
            (Int, 0) => format!("({} % {})", operand(Int), self.dice.within(2..=3)),
            (Int, 1) => format!("({} / nullif({}, 0))", operand(Int), operand(Int)),
            (Int, 2) => format!("length({})", operand(Text)),
            (Int, 3) => format!("({} * {})", operand(Int), self.literal(Int)),
            (Int | Money | Number | Float | Span, 4) => format!("({} + {})", operand(kind), self.literal(kind)),
            (Money | Number, 0..2) => format!("({} * {})", operand(kind), operand(Int)),
            (Span, 2) => format!("({} - {})", self.moment(), operand(Time)),
            (Time, 2) => format!("date_bin('2 seconds', {}, '2000-01-01')", self.moment()),
            (Span, 0..2) => format!("({} - {})", operand(Time), operand(Time)),
            (Int | Money | Number | Float | Span, _) => format!("({} - {})", operand(kind), operand(kind)),
            (Huge, _) => format!("({} / 2)", operand(Huge)),
            (Text, 0..2) => format!("({} || {})", operand(Text), operand(self.dice.pick(&[Text, Int]))),
            (Text, 2..4) => format!("left({}, 1)", operand(Text)),
            (Text, _) => format!("upper({})", operand(Text)),
            (Bool, _) => format!("({})", self.condition()),
            (Time, 0..2) => {
                format!("date_trunc('{}', {})", self.dice.pick(&["second", "minute", "month"]), operand(Time))
            }
            (Time, 3..5) => format!("date_bin('5 seconds', {}, '2000-01-01')", operand(Time)),
            (Time, _) => format!("({} + {})", operand(Time), operand(Span)),
            (Date, _) => format!("({})::date", operand(Time)),
        }
    }

    fn simple_condition(&self) -> String {
        let timed = self.columns.iter().any(|column| column.kind == Kind::Time);
        let Term { sql, kind } = if self.dice.percent(80) { self.dice.pick(&self.columns) } else { self.any_term() };
        let not = self.dice.pick(&["", "", " NOT"]);
        match self.dice.roll(20) {
            0..5 if timed => self.temporal_condition(),
            5..9 => format!("{sql} = {}", self.literal(kind)),
            9..11 => format!("{sql} IS{} NULL", self.dice.pick(&["", " NOT"])),
            11 => format!("{sql}{not} IN ({})", self.dice.several(1..=3, || self.constant(kind)).iter().join(", ")),
            12 => format!("{sql}{not} BETWEEN {} AND {}", self.literal(kind), self.operand(kind)),
            13 if kind == Kind::Text => format!("{sql}{not} LIKE 'a%'"),
            14..17 => format!("{sql} {} {}", self.comparator(), self.operand(kind)),
            _ => format!("{sql} {} {}", self.comparator(), self.literal(kind)),
        }
    }

    fn temporal_condition(&self) -> String {
        let time = self.term(Kind::Time).sql;
        let order = self.dice.pick(&[">", ">", ">", ">=", ">=", "<", "<", "<=", "=", "<>"]);
        match self.dice.roll(24) {
            18 => {
                let divisor = self.dice.pick(&["3", "7.0", "0.3 / 60"]);
                let seconds = self.dice.pick(&["0", "1", "2", "5"]);
                format!("extract(epoch FROM now() - {time}) / {divisor} {order} {seconds}.000000 / {divisor}")
            }
            19 => {
                let rounded = self.dice.pick(&["floor({})", "({})::bigint", "({} * 1000)::bigint - 500"]);
                let age = rounded.replace("{}", &format!("extract(epoch FROM {} - {time})", self.moment()));
                format!("{age} {order} {}", self.operand(Kind::Number))
            }
            20 => format!("{} {order} least({time}, {})", self.moment(), self.moment()),
            21 => format!("date_part('epoch', {} - {time}) {order} {}", self.moment(), self.operand(Kind::Float)),
            22 => {
                let field = self.dice.pick(&["second", "minute", "hour", "dow", "year"]);
                format!("extract({field} FROM {}) {order} extract({field} FROM {time})", self.moment())
            }
            23 => {
                let template = self.dice.pick(&["SS", "HH24:MI", "YYYY"]);
                format!("to_char({}, '{template}') {order} to_char({time}, '{template}')", self.moment())
            }
            0..6 => format!("{time} + {} {order} now()", self.window()),
            6..8 => format!("{time} BETWEEN now() - {} AND {}", self.window(), self.moment()),
            8..10 => format!("{} {order} {time}", self.moment()),
            10 => format!("now() - {time} {order} {}", self.window()),
            11 => format!("{time} {order} date_trunc('{}', now())", self.dice.pick(&["second", "minute", "day"])),
            12 => format!("{} {order} now()::date", self.operand(Kind::Date)),
            _ => format!("{time} {order} {}", self.moment()),
        }
    }

    /// A semijoin or an antijoin with one column of a table or a view.
    fn plain_membership(&self, Term { sql, kind }: Term) -> String {
        let columns = self.sources.iter().flat_map(|source| {
            source.kinds.iter().positions(|other| other.meets(kind)).map(move |column| (source, column))
        });
        let Some((source, column)) = self.dice.among(columns.filter(|(source, _)| source.size <= self.budget)) else {
            return self.simple_condition();
        };
        let alias = self.alias("m");
        let not = self.dice.pick(&["", "NOT "]);
        format!("{not}EXISTS (SELECT FROM {} {alias} WHERE {alias}.c{column} = {sql})", source.name)
    }

    fn subquery_condition(&self) -> String {
        let Term { sql, kind } = self.dice.pick(&self.columns);
        let nested = self.nested(self.dice.percent(65));
        let not = self.dice.pick(&["", "NOT "]);
        let order = self.dice.pick(&["=", "<>", "<", "<=", ">", ">="]);
        match self.dice.roll(10) {
            0..3 => format!("{not}EXISTS ({})", self.nested(true).query(None).sql),
            3..6 => format!("{sql} {not}IN ({})", nested.query(Some(&[kind])).sql),
            6 => {
                let second = self.dice.pick(&self.columns);
                format!("({sql}, {}) {not}IN ({})", second.sql, nested.query(Some(&[kind, second.kind])).sql)
            }
            7 => format!("{sql} {order} {} ({})", self.dice.pick(&["ANY", "ALL"]), nested.query(Some(&[kind])).sql),
            _ => format!("{sql} {order} {}", self.scalar_subquery(kind)),
        }
    }

    fn scalar_subquery(&self, kind: Kind) -> String {
        let nested = self.nested(self.dice.percent(75));
        if self.dice.percent(65) {
            return format!("({})", nested.grouped(Some(&[kind]), 0).sql);
        }
        format!("({} ORDER BY {} LIMIT 1)", nested.select(Some(&[kind])).sql, self.total_order(["1".into()]))
    }
}
