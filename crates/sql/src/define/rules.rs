//! Binds a table's defaults and `CHECK` constraints, which are its *rules*, and records what their names meant.
//!
//! Invariant: a rule that is bound again sees its table with the columns and the names that it was written for. Only a
//! whole row has the later columns too.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_model::{Error, Result, RuleNames, StoredExpr, Table};
use deltaflow_scalar::Expr;
use sqlparser::ast;

use crate::bind::later_columns::LaterColumns;
use crate::bind::{Binder, QueryParameters};
use crate::errors::syntax;
use crate::parse::with_view_syntax;

/// Which of a table's rules a text is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RulePlace<'a> {
    /// The default of the column at this position.
    Default(usize),
    /// The constraint with this name.
    Check(&'a str),
}

/// The meaning of a rule's text.
pub(super) struct BoundRule {
    pub expr: Expr,
    pub names: RuleNames,
}

/// Why a rule's text could not be bound.
pub(super) struct UnboundRule {
    pub error: Error,
    /// The name in the text that no column has, if that is why.
    pub missing_column: Option<String>,
}

impl BoundRule {
    /// Serializes the rule, whose text is `sql`.
    pub(super) fn stored(self, sql: String) -> Result<StoredExpr> {
        Ok(StoredExpr { names: Some(self.names), ..self.expr.stored(sql)? })
    }
}

impl<'a> RulePlace<'a> {
    /// All the rules of `table`.
    pub(super) fn all_in(table: &'a Table) -> impl Iterator<Item = (Self, &'a StoredExpr)> {
        let defaults = table.defaults.iter().map(|(&column, rule)| (Self::Default(column), rule));
        defaults.chain(table.checks.iter().map(|(name, rule)| (Self::Check(name), rule)))
    }

    /// Makes `rule` this rule of `table`.
    pub(super) fn set(self, table: &mut Table, rule: StoredExpr) {
        match self {
            Self::Default(column) => table.defaults.insert(column, rule),
            Self::Check(name) => table.checks.insert(name.into(), rule),
        };
    }

    /// Takes this rule away from `table`.
    pub(super) fn remove(self, table: &mut Table) {
        match self {
            Self::Default(column) => table.defaults.remove(&column),
            Self::Check(name) => table.checks.remove(name),
        };
    }

    /// What messages call this rule of `table`.
    pub(super) fn title(self, table: &Table) -> String {
        match self {
            Self::Default(column) => {
                format!("the default of column \"{}\" of table \"{}\"", table.fields[column].name, table.name)
            }
            Self::Check(name) => format!("constraint \"{name}\" of table \"{}\"", table.name),
        }
    }

    /// Binds a rule that is being stated.
    pub(super) fn bind(self, catalog: &Catalog, table: &Table, text: &ast::Expr) -> Result<BoundRule> {
        self.bind_with(&mut Binder::new(catalog, QueryParameters::Given(&[])), table, text)
    }

    /// Binds the stored text `sql`, whose names meant what `names` says. A whole row has the columns that it has now.
    pub(super) fn bind_now(self, catalog: &Catalog, table: &Table, sql: &str, names: &RuleNames) -> Result<BoundRule> {
        self.bind_stored(catalog, table, sql, names, LaterColumns::Read).map_err(|it| it.error)
    }

    /// The same, but a whole row has the columns that it had.
    pub(super) fn bind_again(
        self,
        catalog: &Catalog,
        table: &Table,
        sql: &str,
        names: &RuleNames,
    ) -> Result<BoundRule, Box<UnboundRule>> {
        self.bind_stored(catalog, table, sql, names, LaterColumns::Hidden)
    }

    fn bind_stored(
        self,
        catalog: &Catalog,
        table: &Table,
        sql: &str,
        names: &RuleNames,
        later_columns: LaterColumns,
    ) -> Result<BoundRule, Box<UnboundRule>> {
        let catalog = catalog.with_named_types(&names.types).in_locale(names.locale.clone());
        let mut binder = Binder::new(&catalog, QueryParameters::Given(&[]));
        binder.later_columns = later_columns;
        let bound = with_view_syntax(&format!("SELECT 1 WHERE {sql}"), false, |written| {
            let text = written.statement.query.body.as_select().and_then(|select| select.selection.as_ref());
            let text = text.ok_or_else(|| syntax("its text does not read back as an expression"))?;
            self.bind_with(&mut binder, &names.restore(table), text)
        });
        let mut bound = bound.map_err(|error| UnboundRule { error, missing_column: binder.missing_column.take() })?;
        bound.names.renamed.clone_from(&names.renamed);
        Ok(bound)
    }

    fn bind_with(self, binder: &mut Binder<'_>, table: &Table, text: &ast::Expr) -> Result<BoundRule> {
        let (expr, names) = match self {
            Self::Default(column) => (binder.column_default(table, column, text)?, RuleNames::default()),
            Self::Check(_) => {
                (binder.row_condition(&Arc::new(table.clone()), text, "CHECK")?.fold(), RuleNames::of(table))
            }
        };
        let locale = binder.catalog.locale().clone();
        Ok(BoundRule { expr, names: RuleNames { types: std::mem::take(&mut binder.named_types), locale, ..names } })
    }
}

/// The edit that gives the rules of `table` the meanings that they have in the catalog `after` a change, if any has
/// another than `before`. A rule that is in doubt has no names, and is left as it is.
pub(super) fn follow_change(before: &Catalog, after: &Catalog, table: &Table) -> Result<Option<Edit>> {
    let changed = after.table(table.id).expect("the change drops no table");
    let mut followed = Table::clone(changed);
    for (place, rule) in RulePlace::all_in(changed) {
        let old = RulePlace::all_in(table).find(|(it, old)| *it == place && old.sql == rule.sql);
        let Some((old_names, names)) = old.and_then(|(_, old)| old.names.as_ref()).zip(rule.names.as_ref()) else {
            continue;
        };
        let new = place.bind_now(after, changed, &rule.sql, names);
        let old = place.bind_now(before, table, &rule.sql, old_names);
        if new.as_ref().ok().map(|it| &it.expr) != old.as_ref().ok().map(|it| &it.expr) {
            let explain =
                |it: Error| Error { message: format!("{} would fail: {}", place.title(table), it.message), ..it };
            place.set(&mut followed, new.and_then(|it| it.stored(rule.sql.clone())).map_err(explain)?);
        }
    }
    Ok((followed != **changed).then(|| Edit::SetRules(Arc::new(followed))))
}
