//! Binds a table's defaults and `CHECK` constraints again.
//!
//! A rule's text has the names that its columns and its table had when it was written. Releases before 0.4.0 kept neither
//! those nor the search path. So several readings of such a text are tried, and the stored form tells which is meant.

use deltaflow_catalog::{Catalog, Doubt, PUBLIC};
use deltaflow_model::{BinderVersion, Code, Error, RuleNames, StoredExpr, Table, Type};
use deltaflow_scalar::Expr;
use itertools::{Itertools, iproduct};
use sqlparser::tokenizer::Token;

use super::prints::{LostQuotes, constants_of_rule, tokens};
use super::{Objection, contain_objection};
use crate::define::rules::{BoundRule, RulePlace, UnboundRule};
use crate::names;

/// The most dead ends of one search for a naming. The stored form leads to the right naming at once, unless the binder
/// has both reordered renamed columns and left one out, so this only bounds the time spent on a text that has none.
const MAX_DEAD_ENDS: usize = 300;

/// The table with its rules bound again. One that is in doubt fails for every row, until it is stated again.
pub(super) fn rebind_rules(catalog: &Catalog, table: &Table, warnings: &mut Vec<String>) -> Table {
    let mut rebound = table.clone();
    for (place, rule) in RulePlace::all_in(table) {
        let new = contain_objection(|| rebind_rule(catalog, table, place, rule)).unwrap_or_else(|objection| {
            warnings.push(format!("{} refuses every row: {objection}", place.title(table)));
            StoredExpr { sql: rule.sql.clone(), ..failing(table, place, objection.doubt) }
        });
        place.set(&mut rebound, new);
    }
    rebound
}

/// A rule without a text, which fails with the cause of a `doubt` and its cure.
fn failing(table: &Table, place: RulePlace<'_>, doubt: Doubt) -> StoredExpr {
    let (ty, cure) = match place {
        RulePlace::Default(column) => (table.fields[column].ty, "ALTER COLUMN ... SET DEFAULT"),
        RulePlace::Check(_) => (Type::Bool, "DROP CONSTRAINT and ADD CONSTRAINT"),
    };
    let saying = |message: &str| {
        Expr::null(ty).failing_if(Expr::boolean(true), Code::InvalidDefinition, message).stored(String::new())
    };
    let message = format!("{} cannot be used: {}. State it again, with {cure}", place.title(table), doubt.cause());
    saying(&message).or_else(|_| saying(cure)).expect("only long names make it too large")
}

fn rebind_rule(
    catalog: &Catalog,
    table: &Table,
    place: RulePlace<'_>,
    rule: &StoredExpr,
) -> Result<StoredExpr, Objection> {
    let bound = match &rule.names {
        Some(names) => place.bind_now(catalog, table, &rule.sql, names)?,
        // An earlier upgrade has put it in doubt, so its stored form only fails and tells nothing of its text.
        None if rule.bound_by.records_names() => {
            return Ok(StoredExpr { bound_by: BinderVersion::CURRENT, ..rule.clone() });
        }
        None => {
            let old = Expr::from_stored(rule);
            let mended = StoredExpr { sql: constants_of_rule(&old).mend(&rule.sql), ..rule.clone() };
            match (mended.sql != rule.sql).then(|| infer_names(catalog, table, place, &mended)) {
                Some(Ok(exact)) if is_stored_as(&exact, &old) => return Ok(exact.stored(mended.sql)?),
                _ => infer_names(catalog, table, place, rule)?,
            }
        }
    };
    Ok(bound.stored(rule.sql.clone())?)
}

/// Binds a rule whose names were not recorded. A reading that equals the stored form is taken. Failing that, the first
/// plausible one is taken that has lost no constant.
fn infer_names(
    catalog: &Catalog,
    table: &Table,
    place: RulePlace<'_>,
    rule: &StoredExpr,
) -> Result<BoundRule, Objection> {
    let old = &Expr::from_stored(rule);
    let tokens = tokens(&rule.sql);
    let word = |token: &Token| match token {
        Token::Word(word) => Some(names::folded(&word.to_ident(sqlparser::tokenizer::Span::empty()))),
        _ => None,
    };
    let words = Vec::from_iter(tokens.iter().filter_map(word));
    let qualifiers = tokens.iter().tuple_windows().filter(|(_, next)| **next == Token::Period);
    let table_names = [table.name.clone()].into_iter().chain(qualifiers.filter_map(|(token, _)| word(token))).unique();

    // Each search begins with no column that has a name from the text. A whole row reads all that the table then had.
    let hidden = table.fields.iter().positions(|field| words.contains(&field.name)).map(|at| (at, String::new()));
    let widths = [table.fields.len()].into_iter().chain(old.columns().into_iter().max().map(|last| last + 1)).dedup();
    let start = |(table, width)| RuleNames {
        table,
        width: Some(width),
        renamed: hidden.clone().collect(),
        ..RuleNames::default()
    };
    let starts = match place {
        RulePlace::Default(_) => vec![RuleNames::default()],
        RulePlace::Check(_) => iproduct!(table_names, widths.collect_vec()).map(start).collect(),
    };

    let catalog = catalog.with_types_of_rule(old);
    let read = columns_in_order(old);
    let mut search = NamingSearch { table, place, sql: &rule.sql, old, read, dead_ends: 0, inexact: Vec::new() };
    for schema in [PUBLIC].into_iter().chain(catalog.namespace().schemas.keys().map(String::as_str)) {
        let searching = catalog.searching(Some(vec![schema.into(), PUBLIC.into()]));
        let has_types = catalog.namespace().types.keys().any(|name| deltaflow_catalog::split_name(name).0 == schema);
        for start in starts.iter().filter(|_| schema == PUBLIC || has_types) {
            search.dead_ends = 0;
            if let Some(exact) = search.run(&searching, start) {
                return Ok(exact);
            }
        }
    }

    let (readings, errors): (Vec<_>, Vec<Error>) = search.inexact.into_iter().partition_result();
    if let Some(error) = errors.into_iter().next().filter(|_| readings.is_empty()) {
        return Err(error.into());
    }
    let ranked = readings.into_iter().filter_map(|(rank, bound)| Some((rank?, bound)));
    let (_, new) = ranked.min_by_key(|(rank, _)| *rank).ok_or(Doubt::OtherColumns)?;
    let is_faithful = LostQuotes::possible_in(&rule.sql).is_none_or(|lost| {
        lost == LostQuotes::OfConstant && constants_of_rule(old).agree_with(&rule.sql, &constants_of_rule(&new.expr))
    });
    if is_faithful { Ok(new) } else { Err(Doubt::Misprinted.into()) }
}

/// Whether an earlier release would have stored `rule` as `old`. It had no infinite times, and so no checks for them.
fn is_stored_as(rule: &BoundRule, old: &Expr) -> bool {
    let mut unchecked = rule.expr.clone();
    unchecked.drop_finite_checks(&mut |_| true);
    unchecked == *old
}

/// The names in a rule's text, in the order in which the binder meets them, each with the column that it is taken for.
type Naming = Vec<(String, usize)>;
/// In a [`Naming`], this says that the name is the table's.
const WHOLE_ROW: usize = usize::MAX;

/// Why a reading that differs from the stored form may be the right one, with the better reason first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Plausibility {
    /// It reads the same columns in the same order.
    SameOrder,
    /// Its text names those columns in that order.
    SameOrderInText,
}

/// A search for the columns that the names in a rule's text stand for.
struct NamingSearch<'a> {
    table: &'a Table,
    place: RulePlace<'a>,
    sql: &'a str,
    old: &'a Expr,
    /// The columns that `old` reads, in the order in which it first reads them.
    read: Vec<usize>,
    dead_ends: usize,
    /// The outcome of each naming that did not give `old`.
    inexact: Vec<Result<(Option<Plausibility>, BoundRule), Error>>,
}

impl NamingSearch<'_> {
    /// Binds the text over and over, and each time gives a column to the name that the binder misses. Returns a reading
    /// that equals the stored form, if it finds one.
    ///
    /// For example, `a < b` may be stored as a comparison of columns 4 and 2, which have other names now. The binder misses
    /// `a`, which is taken for the first column that is read, and then `b`, which is taken for the second.
    fn run(&mut self, catalog: &Catalog, start: &RuleNames) -> Option<BoundRule> {
        // Each name so far has a column, and others that are yet to be tried.
        let mut naming = Naming::new();
        let mut untried = Vec::new();
        while self.dead_ends < MAX_DEAD_ENDS {
            match self.bind(catalog, start, &naming).map_err(|unbound| *unbound) {
                Ok(bound) if is_stored_as(&bound, self.old) => return Some(bound),
                Ok(bound) => {
                    if let Some(exact) = self.reordered(catalog, start, &naming, &bound) {
                        return Some(exact);
                    }
                    self.dead_ends += 1;
                    self.inexact.push(Ok((self.plausibility(&naming, &bound), bound)));
                }
                Err(UnboundRule { missing_column: Some(name), .. })
                    if naming.iter().all(|(known, _)| *known != name)
                        && let columns = self.candidates(&name, &naming, start.width.unwrap_or(0))
                        && !columns.is_empty() =>
                {
                    untried.push(columns.into_iter());
                    naming.push((name, 0));
                }
                Err(UnboundRule { error, .. }) => {
                    self.dead_ends += 1;
                    self.inexact.push(Err(error));
                }
            }
            // Give the last name that has any left its next column.
            while untried.last()?.len() == 0 {
                untried.pop();
                naming.pop();
            }
            naming.last_mut()?.1 = untried.last_mut()?.next()?;
        }
        None
    }

    /// The columns that `name` may stand for, the likeliest first.
    fn candidates(&self, name: &str, naming: &Naming, width: usize) -> Vec<usize> {
        let namesake = self.table.fields.iter().position(|field| field.name == name);
        let read = namesake.filter(|at| self.read.contains(at)).into_iter().chain(self.read.iter().copied());
        let all = read.chain(namesake).chain(0..width).unique().filter(|&column| column < width);
        let all = all.chain((width > 0).then_some(WHOLE_ROW));
        all.filter(|&column| naming.iter().all(|(_, taken)| *taken != column)).collect()
    }

    fn bind(&self, catalog: &Catalog, start: &RuleNames, naming: &Naming) -> Result<BoundRule, Box<UnboundRule>> {
        let mut names = start.clone();
        names.renamed.extend(naming.iter().map(|(name, column)| (*column, name.clone())));
        names.table = names.renamed.remove(&WHOLE_ROW).unwrap_or(names.table);
        names.renamed.retain(|&column, name| self.table.fields[column].name != *name);
        self.place.bind_again(catalog, self.table, self.sql, &names)
    }

    /// The binder may read columns in another order than the text names them, as in `position(a IN b)`. This undoes that,
    /// and returns the reading if it then equals the stored form.
    fn reordered(&self, catalog: &Catalog, start: &RuleNames, naming: &Naming, bound: &BoundRule) -> Option<BoundRule> {
        let order = Some(columns_in_order(&bound.expr)).filter(|it| it.len() == self.read.len() && *it != self.read)?;
        let moved = |(name, column): &(String, usize)| {
            (name.clone(), order.iter().position(|it| it == column).map_or(*column, |at| self.read[at]))
        };
        self.bind(catalog, start, &naming.iter().map(moved).collect()).ok().filter(|it| is_stored_as(it, self.old))
    }

    /// Columns that have exchanged their names are recognized only by a reading that equals the stored form.
    fn plausibility(&self, naming: &Naming, bound: &BoundRule) -> Option<Plausibility> {
        let is_anothers = |(name, column): &(String, usize)| {
            self.read.iter().any(|other| other != column && self.table.fields[*other].name == *name)
        };
        if naming.iter().any(is_anothers) {
            None
        } else if columns_in_order(&bound.expr) == self.read {
            Some(Plausibility::SameOrder)
        } else {
            naming.iter().map(|(_, column)| column).eq(&self.read).then_some(Plausibility::SameOrderInText)
        }
    }
}

/// The columns that `expr` reads, in the order in which it first reads them.
fn columns_in_order(expr: &Expr) -> Vec<usize> {
    let mut columns = Vec::new();
    expr.visit(&mut |part| columns.extend(if let Expr::Column(column, _) = part { Some(*column) } else { None }));
    columns.into_iter().unique().collect()
}
