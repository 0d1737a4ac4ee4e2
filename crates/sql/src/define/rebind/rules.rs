//! Binds a table's defaults and `CHECK` constraints again.
//!
//! A rule's text has the names that its columns and its table had when it was written, and the search path is not kept.
//! So several readings of the text are tried, and the stored form tells which is meant.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Doubt, PUBLIC};
use deltaflow_model::{Code, Result, StoredExpr, Table, Type};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast;
use sqlparser::tokenizer::Token;

use super::prints::{LostQuotes, constants_of_rule, tokens};
use super::{Objection, contain_objection};
use crate::bind::{Binder, QueryParameters};
use crate::errors::syntax;
use crate::names;
use crate::parse::with_view_syntax;

/// The most namings of a constraint's columns that are tried. That is enough for three renamed columns among ten words.
const MAX_NAMINGS: usize = 1_000;

/// The table with its rules bound again. One that is in doubt fails for every row, until it is stated again.
pub(super) fn rebind_rules(catalog: &Catalog, table: &Table, warnings: &mut Vec<String>) -> Table {
    let mut failing = |rule: &StoredExpr, ty, what: String, cure, objection: Objection| {
        let what = format!("{what} of table \"{}\"", table.name);
        warnings.push(format!("{what} refuses every row: {objection}"));
        let message = format!("{what} cannot be used: {}. State it again, with {cure}", objection.doubt.cause());
        let failure = Expr::null(ty).failing_if(Expr::boolean(true), Code::InvalidDefinition, &message);
        let stored = failure.stored(String::new()).or_else(|_| {
            Expr::null(ty).failing_if(Expr::boolean(true), Code::InvalidDefinition, cure).stored(String::new())
        });
        StoredExpr { sql: rule.sql.clone(), ..stored.expect("only long names make it too large") }
    };
    let mut rebound = table.clone();
    for (&column, rule) in &mut rebound.defaults {
        let bind = |binder: &mut Binder<'_>, table: Table, text: &_| binder.column_default(&table, column, text);
        *rule = contain_objection(|| rebind_rule(catalog, rule, std::slice::from_ref(table), &[], bind))
            .unwrap_or_else(|objection| {
                let field = &table.fields[column];
                let what = format!("the default of column \"{}\"", field.name);
                failing(rule, field.ty, what, "ALTER COLUMN ... SET DEFAULT", objection)
            });
    }
    for (name, rule) in &mut rebound.checks {
        let bind = |binder: &mut Binder<'_>, table, text: &_| {
            binder.row_condition(&Arc::new(table), text, "CHECK").map(Expr::fold)
        };
        let [likely, exchanges] = [false, true].map(|has_exchanges| namings(table, rule, has_exchanges));
        *rule = contain_objection(|| rebind_rule(catalog, rule, &likely, &exchanges, bind)).unwrap_or_else(|it| {
            failing(rule, Type::Bool, format!("constraint \"{name}\""), "DROP CONSTRAINT and ADD CONSTRAINT", it)
        });
    }
    rebound
}

/// Binds the text of `rule` over each of the `namings` and `exchanges` of its table. A reading that equals the stored form
/// is taken. Failing that, the first of `namings` is taken that reads the same columns in the same order, and that has lost no constant.
fn rebind_rule(
    catalog: &Catalog,
    rule: &StoredExpr,
    namings: &[Table],
    exchanges: &[Table],
    bind: impl Fn(&mut Binder<'_>, Table, &ast::Expr) -> Result<Expr>,
) -> Result<StoredExpr, Objection> {
    let old = Expr::from_stored(rule);
    let catalog = &catalog.with_types_of_rule(&old);
    let read = |catalog: &Catalog, table: &Table| {
        with_view_syntax(&format!("SELECT 1 WHERE {}", rule.sql), false, |written| {
            let text = written.statement.query.body.as_select().and_then(|select| select.selection.as_ref());
            let text = text.ok_or_else(|| syntax("its text does not read back as an expression"))?;
            bind(&mut Binder::new(catalog, QueryParameters::Given(&[])), table.clone(), text)
        })
    };
    let mut readings = Vec::new();
    for schema in [PUBLIC].into_iter().chain(catalog.namespace().schemas.keys().map(String::as_str)) {
        let searching = catalog.searching(Some(vec![schema.into(), PUBLIC.into()]));
        for (at, table) in namings.iter().chain(exchanges).enumerate() {
            match read(&searching, table) {
                Ok(new) if new == old => return Ok(new.stored(rule.sql.clone())?),
                reading if at < namings.len() => readings.push(reading),
                _ => {}
            }
        }
    }

    let (bound, errors): (Vec<_>, Vec<_>) = readings.into_iter().partition_result();
    if bound.is_empty() {
        return Err(errors[0].clone().into());
    }
    let new = bound.iter().find(|new| columns_in_order(new) == columns_in_order(&old)).ok_or(Doubt::OtherColumns)?;
    let is_faithful = LostQuotes::possible_in(&rule.sql).is_none_or(|lost| {
        lost == LostQuotes::OfConstant && constants_of_rule(&old).are_among(&constants_of_rule(new))
    });
    if is_faithful { Ok(new.stored(rule.sql.clone())?) } else { Err(Doubt::Misprinted.into()) }
}

/// The table under each set of names that it may have had when the constraint `rule` was written, the present ones first.
///
/// For example, if `kilos > 0` reads the column that is now called `weight`, that column was called `kilos`. If the table
/// `has_exchanges` of names among its columns, even one whose name is in the text may have had another.
fn namings(table: &Table, rule: &StoredExpr, has_exchanges: bool) -> Vec<Table> {
    let tokens = tokens(&rule.sql);
    let word = |token: &Token| match token {
        Token::Word(word) => Some(names::folded(&word.to_ident(sqlparser::tokenizer::Span::empty()))),
        _ => None,
    };
    let words = Vec::from_iter(tokens.iter().filter_map(word).unique());
    let qualifiers = tokens.iter().tuple_windows().filter(|(_, next)| **next == Token::Period);
    let table_names = [table.name.clone()].into_iter().chain(qualifiers.filter_map(|(token, _)| word(token))).unique();

    let read = Expr::from_stored(rule).columns();
    let renamed =
        Vec::from_iter(read.into_iter().filter(|&column| has_exchanges || !words.contains(&table.fields[column].name)));
    let naming = |(former_names, name): (Vec<&String>, String)| {
        let mut former = Table { name, ..table.clone() };
        // A column that has taken such a name since must not be found by it.
        former.fields.iter_mut().filter(|field| former_names.contains(&&field.name)).for_each(|it| it.name.clear());
        renamed.iter().zip(former_names).for_each(|(&column, name)| former.fields[column].name.clone_from(name));
        former
    };
    let former = words.iter().permutations(renamed.len()).cartesian_product(table_names.collect_vec()).map(naming);
    [table.clone()].into_iter().chain(former).take(MAX_NAMINGS).collect()
}

/// The columns that `expr` reads, in the order in which it first reads them.
fn columns_in_order(expr: &Expr) -> Vec<usize> {
    let mut columns = Vec::new();
    expr.visit(&mut |part| columns.extend(if let Expr::Column(column, _) = part { Some(*column) } else { None }));
    columns.into_iter().unique().collect()
}
