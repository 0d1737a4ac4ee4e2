//! Random queries, each with just one right answer unless it is marked otherwise.
//!
//! Every relation's columns are `c0`, `c1`, ... and a literal is written `«kind|text»`, so that a view's siblings can
//! be made by changing it. Where PostgreSQL lacks our syntax, the two spellings are written `⟦ours¦theirs⟧`.

use std::cell::Cell;
use std::rc::Rc;

use deltaflow_tests::dice::Dice;
use itertools::Itertools;

use super::values::Kind;
use crate::script::{Comparison, OracleQuery, Step};

/// About the most rows, or pairs of rows, that any step of a query may handle.
const BUDGET: usize = 40_000;
/// About the most rows that an answer may have. Both budgets grow to suit the largest table.
const ANSWER_BUDGET: usize = 5000;

#[derive(Clone)]
pub(super) struct Query {
    pub(super) sql: String,
    pub(super) kinds: Vec<Kind>,
    pub(super) size: usize,
}

/// A table, a view or a common table expression.
#[derive(Clone)]
pub(super) struct Source {
    pub(super) name: String,
    pub(super) kinds: Vec<Kind>,
    pub(super) size: usize,
    /// Whether no two rows agree on the first column.
    pub(super) unique_first: bool,
}

/// A column or some other expression.
#[derive(Clone)]
pub(super) struct Term {
    pub(super) sql: String,
    pub(super) kind: Kind,
}

/// Writes one part of a query, and knows what that part may refer to and cost.
#[derive(Clone)]
pub(super) struct Writer<'a> {
    pub(super) dice: &'a Dice,
    pub(super) sources: Vec<Source>,
    /// The columns of this query's `FROM`.
    pub(super) columns: Vec<Term>,
    /// Those of the queries around it.
    pub(super) outer: Vec<Term>,
    /// How many more levels of subquery there may be.
    pub(super) depth: usize,
    pub(super) budget: usize,
    /// Whether to write as people mostly do: bare columns, joins on keys, the latest row first, filters like
    /// `hub = 7`. Those are the shapes that the planner has shortcuts for, and chance alone rarely hits them.
    pub(super) plain: bool,
    /// Whether to group and rank more often, over several lookups that start from a large table.
    pub(super) is_star: bool,
    /// What its aggregates are over, if they are window functions.
    pub(super) window: Option<String>,
    /// How many aliases the whole query has used.
    pub(super) aliases: Rc<Cell<usize>>,
}

impl<'a> Writer<'a> {
    pub(super) fn new(dice: &'a Dice, sources: Vec<Source>) -> Self {
        let budget = sources.iter().map(|source| source.size + source.size / 2).fold(BUDGET, usize::max);
        let depth = dice.pick(&[0, 1, 1, 1, 2, 2, 3]);
        Self {
            dice,
            sources,
            columns: Vec::new(),
            outer: Vec::new(),
            depth,
            budget,
            plain: dice.percent(50),
            is_star: false,
            window: None,
            aliases: Rc::default(),
        }
    }

    pub(super) fn top_level(&self) -> (Query, Comparison) {
        let max_rows = if self.budget > BUDGET { self.budget } else { ANSWER_BUDGET };
        let query = std::iter::repeat_with(|| self.query(None)).find(|query| query.size <= max_rows);
        let query = query.expect("the attempts never end");
        let sql = &query.sql;
        let ambiguous = |sql| (Query { sql, ..query.clone() }, Comparison::Ambiguous);
        match self.dice.roll(20) {
            0 => ambiguous(format!("SELECT * FROM ({sql}) q ORDER BY 1 LIMIT 3")),
            1 => ambiguous(format!("SELECT DISTINCT ON (1) * FROM ({sql}) q")),
            2..5 if query.kinds.contains(&Kind::Int) => (self.fallible(query), Comparison::MayFail),
            _ => (query, Comparison::Rows),
        }
    }

    /// Something that can fail, over the rows of a query that PostgreSQL is told to compute first.
    fn fallible(&self, query: Query) -> Query {
        let column = |index: usize| Term { sql: format!("q.c{index}"), kind: query.kinds[index] };
        let [key, member] = [(); 2].map(|()| column(self.dice.roll(query.kinds.len())));
        let divisor = query.kinds.iter().position(|&kind| kind == Kind::Int).expect("there is an integer");
        let quotient = format!("12 / (q.c{divisor} - {})", self.literal(Kind::Int));
        let filter = format!("WHERE {} = {}", member.sql, self.literal(member.kind));
        let filter = if self.dice.percent(60) { &filter } else { "" };
        let (sql, rest) = match self.dice.roll(5) {
            0 => (format!("{}({quotient})::bigint", self.dice.pick(&["sum", "max"])), format!("{filter} GROUP BY 1")),
            1 | 2 if query.size < 200 => {
                let same_key = format!("{} IS NOT DISTINCT FROM {}", key.sql.replace('q', "peer"), key.sql);
                let only = format!("(SELECT c{divisor} FROM q peer WHERE {same_key})");
                let guard = format!("{} = {}", member.sql, self.literal(member.kind));
                match self.dice.roll(6) {
                    0 => {
                        (format!("CASE WHEN {guard} THEN {only} WHEN q.c{divisor} = 1 THEN {only} END"), String::new())
                    }
                    1 => (format!("({guard} OR {only} = 1)::int"), String::new()),
                    2 => (format!("max({only}) FILTER (WHERE {guard})"), "GROUP BY 1".into()),
                    3 => {
                        let within = only.replace("q.", "p.");
                        let same_key = same_key.replace("peer", "p");
                        (format!("(SELECT max({within}) FROM q p WHERE {same_key})"), filter.into())
                    }
                    _ => (only, filter.into()),
                }
            }
            _ => (quotient, filter.into()),
        };
        let outer = Query::new(&[key, Term { sql, kind: Kind::Int }], &format!("FROM q {rest}"), query.size);
        Query { sql: format!("WITH q AS MATERIALIZED ({}) {}", query.sql, outer.sql), ..outer }
    }

    /// A query whose columns are of the `wanted` kinds, or of any.
    pub(super) fn query(&self, wanted: Option<&[Kind]>) -> Query {
        if self.is_star
            && wanted.is_none()
            && self.dice.percent(40)
            && let Some(query) = self.by_dimension()
        {
            return query;
        }
        match if self.is_star && self.dice.percent(70) { self.dice.within(3..=16) as usize } else { self.dice.roll(29) }
        {
            26.. if self.depth > 0 => self.over_sorted_subquery(wanted),
            20..24 if wanted.is_none() => self.windowed(),
            24 if wanted.is_none() && self.depth > 0 => self.recursive(),
            25 if wanted.is_none() => self.time_windows().unwrap_or_else(|| self.ranked()),
            0..2 if self.depth > 0 => self.set_operation(wanted),
            2 if self.depth > 0 => self.with(wanted),
            3..5 | 16 if wanted.is_none() => self.first_places(self.ranked()),
            5..7 => self.distinct_on(self.select(wanted)),
            7..10 => self.limited(if self.dice.percent(50) { self.aggregate(wanted) } else { self.select(wanted) }),
            10..15 => self.aggregate(wanted),
            15 => self.distinct(self.select(wanted)),
            _ => self.select(wanted),
        }
    }

    /// For a subquery, which can see this query's columns only if it is `correlated`.
    pub(super) fn nested(&self, correlated: bool) -> Self {
        let outer = self.outer.iter().chain(self.columns.iter().filter(|_| correlated)).cloned().collect();
        Self { columns: Vec::new(), outer, window: None, depth: self.depth.saturating_sub(1), ..self.clone() }
    }

    pub(super) fn alias(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.aliases.replace(self.aliases.get() + 1))
    }

    pub(super) fn literal(&self, kind: Kind) -> String {
        format!("«{kind:?}|{}»", kind.literal(self.dice))
    }

    pub(super) fn select(&self, wanted: Option<&[Kind]>) -> Query {
        let (from, inner, size) = self.rows();
        let terms = match wanted {
            Some(kinds) => kinds.iter().map(|&kind| inner.term(kind)).collect(),
            None if self.plain && self.dice.percent(50) => inner.columns.iter().take(6).cloned().collect(),
            None => self.dice.several(1..=4, || inner.any_term()),
        };
        Query::new(&terms, &from, size)
    }

    /// Orders by all the columns, so that rows tie only if they are equal.
    pub(super) fn total_order(&self, terms: impl IntoIterator<Item = String>) -> String {
        let direction = || {
            if self.plain {
                self.dice.pick(&["", " DESC"])
            } else {
                self.dice.pick(&["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
            }
        };
        terms.into_iter().map(|term| term + direction()).join(", ")
    }

    pub(super) fn limited(&self, query: Query) -> Query {
        let order = self.total_order(self.positions(&query, 0));
        let limit = self.dice.pick(&[usize::from(self.dice.percent(80)), 1, 1, 2, 2, 3, 3, 5, 5, query.size / 3 + 1]);
        let (bounds, size) = match self.dice.roll(10) {
            0 => (format!("OFFSET {}", limit.min(5)), query.size),
            1..3 => (format!("LIMIT {limit} OFFSET {}", self.dice.within(1..=3)), limit),
            // PostgreSQL 15 lets WITH TIES leak into the LIMIT 1 by which it may compute a min or a max, and then fails.
            3 if !["min(", "max(", "bool_"].iter().any(|call| query.sql.contains(call)) => {
                let ties = format!("ORDER BY {} FETCH FIRST {limit} ROWS WITH TIES", self.total_order(["1".into()]));
                return Query { sql: format!("{} {ties}", query.sql), ..query };
            }
            _ => (format!("LIMIT {limit}"), limit),
        };
        Query { sql: format!("{} ORDER BY {order} {bounds}", query.sql), size: size.max(1), ..query }
    }

    /// Those of all its columns. In a plain query, times come straight after the first `keys`.
    fn positions(&self, query: &Query, keys: usize) -> Vec<String> {
        let mut columns = self.dice.shuffled(0..query.kinds.len());
        if self.plain && keys < columns.len() {
            columns[keys..].sort_by_key(|&column| query.kinds[column] != Kind::Time);
        }
        columns.iter().map(|column| (column + 1).to_string()).collect()
    }

    fn distinct(&self, query: Query) -> Query {
        Query { sql: query.sql.replacen("SELECT", "SELECT DISTINCT", 1), ..query }
    }

    fn distinct_on(&self, query: Query) -> Query {
        let key_count = self.dice.pick(&[1, 1, 2]);
        let positions = self.positions(&query, key_count);
        let keys = positions.iter().take(key_count).join(", ");
        let select = query.sql.replacen("SELECT", &format!("SELECT DISTINCT ON ({keys})"), 1);
        Query { sql: format!("{select} ORDER BY {}", self.total_order(positions)), ..query }
    }

    /// Numbers the rows of each partition, in the last column.
    pub(super) fn ranked(&self) -> Query {
        let (from, inner, size) = self.rows();
        let mut terms = self.dice.shuffled(inner.columns.clone());
        terms.truncate(self.dice.within(2..=5) as usize);
        let (partition, order) = terms.split_at(self.dice.roll(terms.len().min(3)));
        let function = self.dice.pick(&["row_number", "rank", "dense_rank"]);
        let order =
            if function == "row_number" { order } else { &order[..self.dice.pick(&[1, 1, order.len().min(2)])] };
        let order = self.total_order(order.iter().map(|term| term.sql.clone()));
        let partition = clause("PARTITION BY", &partition.iter().map(|term| &term.sql).join(", "));
        terms.push(Term { sql: format!("{function}() OVER ({partition} ORDER BY {order})"), kind: Kind::Int });
        Query::new(&terms, &from, size)
    }

    fn first_places(&self, ranked: Query) -> Query {
        let test = self.dice.pick(&["= 1", "<= 1", "<= 2", "< 4", "= 2", "BETWEEN 2 AND 3", "<= 50", "<= «Int|2»"]);
        let place = ranked.kinds.len() - 1;
        Query { sql: format!("SELECT * FROM ({}) {} WHERE c{place} {test}", ranked.sql, self.alias("r")), ..ranked }
    }

    fn set_operation(&self, wanted: Option<&[Kind]>) -> Query {
        let left = self.nested(false).query(wanted);
        let right = self.nested(false).query(Some(&left.kinds));
        let operator = self.dice.pick(&["UNION", "INTERSECT", "EXCEPT"]);
        let all = self.dice.pick(&["", " ALL"]);
        Query { sql: format!("({}) {operator}{all} ({})", left.sql, right.sql), size: left.size + right.size, ..left }
    }

    fn with(&self, wanted: Option<&[Kind]>) -> Query {
        let name = self.alias("w");
        let common = self.nested(false).query(None);
        let mut body = self.nested(false);
        body.sources.extend(std::iter::repeat_n(common.as_source(name.clone()), self.sources.len()));
        let body = body.query(wanted);
        Query {
            sql: format!("WITH {name} AS ({}) SELECT * FROM ({}) {}", common.sql, body.sql, self.alias("b")),
            ..body
        }
    }
}

impl Query {
    pub(super) fn new(terms: &[Term], rest: &str, size: usize) -> Self {
        let list = terms.iter().enumerate().map(|(index, term)| format!("{} AS c{index}", term.sql)).join(", ");
        Self { sql: format!("SELECT {list} {rest}"), kinds: terms.iter().map(|term| term.kind).collect(), size }
    }

    pub(super) fn as_source(&self, name: String) -> Source {
        Source { name, kinds: self.kinds.clone(), size: self.size, unique_first: false }
    }

    pub(super) fn oracle_query(&self, name: String, comparison: Comparison) -> OracleQuery {
        let sql = with_fixed_literals(&self.sql);
        let spelled = |skipped| {
            sql.split(['⟦', '¦', '⟧'])
                .enumerate()
                .filter(|(index, _)| index % 3 != skipped)
                .map(|(_, piece)| piece)
                .collect()
        };
        OracleQuery { name, sql: spelled(2), in_postgres: spelled(1), kinds: self.kinds.clone(), comparison }
    }

    /// A few subscriptions to this query, in which up to three of its literals have become parameters.
    pub(super) fn subscriptions(&self, dice: &Dice, name: &str, comparison: Comparison) -> Vec<Step> {
        let pieces = self.sql.split(['«', '»']).collect_vec();
        let mut varying = dice.shuffled((1..pieces.len()).step_by(2));
        varying.truncate(dice.pick(&[1, 1, 2, 3]));
        let with = |values: &[String]| {
            let piece = |(index, &piece): (usize, &&str)| match varying.iter().position(|&at| at == index) {
                Some(parameter) => values[parameter].clone(),
                None if index % 2 == 1 => format!("«{piece}»"),
                None => piece.to_owned(),
            };
            Self { sql: pieces.iter().enumerate().map(piece).collect(), ..self.clone() }
        };
        let placeholders = (1..=varying.len()).map(|number| format!("${number}")).collect_vec();
        let with_parameters = with(&placeholders).oracle_query(String::new(), comparison).sql;
        let subscription = |number| {
            let value = |&index: &usize| match Kind::named(pieces[index]).expect("a literal begins with its kind") {
                kind if dice.percent(8) => format!("NULL::{}", kind.type_name()),
                kind => kind.literal(dice),
            };
            let values = varying.iter().map(value).collect_vec();
            let statement = with(&values).oracle_query(format!("{name}_s{number}"), comparison);
            Step::Subscribe { statement, with_parameters: with_parameters.clone(), values }
        };
        (0..if varying.is_empty() { 1 } else { 3 }).map(subscription).collect()
    }

    pub(super) fn siblings(&self, dice: &Dice) -> Vec<Self> {
        let pieces = self.sql.split(['«', '»']).collect_vec();
        let mut varying = dice.shuffled((1..pieces.len()).step_by(2));
        varying.truncate(dice.pick(&[1, 1, 2, 9]));
        let rewrite = |(index, &piece): (usize, &&str)| match Kind::named(piece) {
            Some(kind) if varying.contains(&index) => format!("«{kind:?}|{}»", kind.literal(dice)),
            _ if index % 2 == 1 => format!("«{piece}»"),
            _ => piece.to_owned(),
        };
        dice.several(1..=3, || Self { sql: pieces.iter().enumerate().map(rewrite).collect(), ..self.clone() })
    }
}

pub(super) fn with_fixed_literals(sql: &str) -> String {
    let pieces = sql.split(['«', '»']).enumerate().map(|(index, piece)| match piece.split_once('|') {
        Some((_, literal)) if index % 2 == 1 => literal,
        _ => piece,
    });
    pieces.collect()
}

/// Nothing, if the clause has no body.
pub(super) fn clause(keyword: &str, body: &str) -> String {
    if body.is_empty() { String::new() } else { format!(" {keyword} {body}") }
}
