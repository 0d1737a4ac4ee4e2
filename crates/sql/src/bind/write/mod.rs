//! Binds `INSERT`, `UPDATE` and `DELETE`, each as a query for the rows that it affects.
//! [`WriteStatement`](crate::WriteStatement) describes the columns of that query.

mod insert;
mod update;

use std::sync::Arc;

use deltaflow_catalog::{Purge, split_name};
use deltaflow_ir::{Operator, Ranking, Relation, Window};
use deltaflow_model::{Code, Error, Field, Result, SortKey, Table, Type};
use deltaflow_scalar::{Comparison, Expr};
use itertools::Itertools;
use sqlparser::ast::{self, SetExpr};

use super::later_columns::{LaterColumns, check_compares_no_rows};
use super::scope::{Scope, ScopeColumn};
use super::values::is_default;
use super::{Binder, Clause, Query};
use crate::algebra::{LogicalRows, Variable, check_size};
use crate::errors::{syntax, unsupported};
use crate::{Verb, names};

pub(crate) struct Writing {
    pub table: Arc<Table>,
    pub verb: Verb,
    pub relation: Relation,
    /// The order in which the rows are written and returned, which is empty if there is none.
    pub order: Vec<SortKey>,
    pub returning: Option<Vec<Field>>,
}

/// The table that a statement changes, and what its expressions call it.
struct Target {
    table: Arc<Table>,
    name: String,
}

impl Binder<'_> {
    /// Binds `INSERT`, `UPDATE` or `DELETE`, and returns `None` for any other statement.
    pub(crate) fn writing(&mut self, statement: &ast::Statement) -> Result<Option<Writing>> {
        let writing = match statement {
            ast::Statement::Insert(insert) => self.insert(insert)?,
            ast::Statement::Update(update) => self.in_new_level(Clause::From, |binder| binder.update(update))?,
            ast::Statement::Delete(delete) => self.in_new_level(Clause::From, |binder| binder.delete(delete))?,
            ast::Statement::Query(query) => {
                let (SetExpr::Insert(inner) | SetExpr::Update(inner) | SetExpr::Delete(inner)) = &*query.body else {
                    return Ok(None);
                };
                query.with.iter().try_for_each(|with| self.with(with))?;
                return self.deeper(|binder| binder.writing(inner));
            }
            _ => return Ok(None),
        };
        check_size(&writing.relation)?;
        Ok(Some(writing))
    }

    /// Binds `PURGE`. Each node applies the condition by itself, at its own time, so it may depend on nothing but the row.
    pub(crate) fn purge(&mut self, name: &ast::ObjectName, condition: &ast::Expr) -> Result<Purge> {
        let target = self.target(name, None)?;
        let condition = self.row_condition(&target.table, condition, "PURGE")?;
        Ok(Purge {
            table: target.table,
            condition,
            method: None,
            bound_by: deltaflow_model::BinderVersion::CURRENT,
            keys: Vec::new(),
        })
    }

    /// Binds the condition of `construct`, which may depend on nothing but one row of `table`.
    pub(crate) fn row_condition(&mut self, table: &Arc<Table>, condition: &ast::Expr, construct: &str) -> Result<Expr> {
        let known = table.fields.len();
        let present = self.catalog.table(table.id).filter(|_| self.later_columns == LaterColumns::Read);
        let later = present.into_iter().flat_map(|present| present.fields.iter().skip(known));
        let table =
            &Arc::new(Table { fields: table.fields.iter().chain(later).cloned().collect(), ..Table::clone(table) });
        let target = Target { table: table.clone(), name: split_name(&table.name).1.into() };
        let condition = self.in_new_level(Clause::From, |binder| {
            let (rows, mut scope) = binder.rows_named(&target, &target.name, Operator::Table(table.clone()).into())?;
            let present = binder.catalog.table(table.id).into_iter().flat_map(|table| table.visible_fields());
            scope.ranges[0].present_names = present.map(|field| field.name).collect();
            // A purge also judges tombstones, and so may ask for them alone.
            scope.synonyms.extend(table.versioning.filter(|_| construct == "PURGE").map(|versioning| ScopeColumn {
                name: table.fields[versioning.mark].name.clone(),
                expr: rows.variables[versioning.mark].read(Type::Bool),
                collation: Default::default(),
            }));
            scope.hide_later_columns(known - usize::from(table.versioning.is_some()));
            binder.level().scope = scope;
            Ok(rows.place(Expr::and(binder.optional_condition(Some(condition), Clause::Where)?)))
        })?;
        if condition.columns().into_iter().any(|column| column >= known) {
            check_compares_no_rows([&condition])?;
        }
        // Whatever is still a variable stands for a subquery.
        if condition.mentions_now() || Variable::all_in(&condition).next().is_some() {
            return Err(unsupported(format_args!("a subquery or now() in {construct}"))
                .with_hint("Write the values out: the condition may depend on nothing but the row."));
        }
        Ok(condition)
    }

    fn target(&self, name: &ast::ObjectName, alias: Option<&ast::Ident>) -> Result<Target> {
        let table = names::table(self.catalog, name)?.clone();
        Ok(Target { name: alias.map_or_else(|| split_name(&table.name).1.into(), names::folded), table })
    }

    /// Names the columns of `relation` as those of the target table, under the table name `name`. Any further columns
    /// stay in the rows, without a name, and so does the hidden one.
    fn rows_named(&mut self, target: &Target, name: &str, relation: Relation) -> Result<(LogicalRows, Scope)> {
        // Rows that are being inserted have not been checked for nulls yet.
        let is_stored = relation == Relation::of_table(&target.table);
        let field = |field: &Field| Field { nullable: field.nullable || !is_stored, ..field.clone() };
        let collations = super::collation::DerivedCollation::of_columns(&target.table);
        let query = Query { collations, ..Query::unordered(relation, target.table.fields.iter().map(field).collect()) };
        let (mut rows, mut scope) = self.name_columns(&query, Some(name.into()), None)?;
        if let Some(versioning) = target.table.versioning {
            scope.columns.remove(versioning.mark);
            scope.ranges[0].columns.remove(versioning.mark);
        }
        rows.relation = query.relation;
        while rows.variables.len() < rows.relation.width() {
            rows.variables.push(self.new_variable("?column?", true));
        }
        Ok((rows, scope))
    }

    /// Applies the assignments of `SET` to `row`.
    fn set(&mut self, table: &Table, mut row: Vec<Expr>, assignments: &[ast::Assignment]) -> Result<Vec<Expr>> {
        let mut pairs = Vec::new();
        for ast::Assignment { target, value } in assignments {
            match (target, value) {
                (ast::AssignmentTarget::ColumnName(name), _) => pairs.push((name, value)),
                (ast::AssignmentTarget::Tuple(names), ast::Expr::Tuple(values)) if names.len() == values.len() => {
                    pairs.extend(names.iter().zip(values));
                }
                (_, ast::Expr::Tuple(_)) => return Err(syntax("number of columns does not match number of values")),
                _ => return Err(unsupported("setting several columns from anything but a list of values")),
            }
        }
        let listed = pairs.iter().map(|(name, _)| names::parts(name).join(".")).collect_vec();
        if let Some(name) = listed.iter().duplicates().next() {
            return Err(syntax(format!("multiple assignments to same column \"{name}\"")));
        }
        let columns = names::columns_of(table, &listed)?;
        // Every value is bound before any is assigned, so that no column types a parameter that another also takes.
        let bind = |binder: &mut Self| pairs.iter().map(|(_, value)| binder.value_or_default(value)).try_collect();
        let bound: Vec<_> = self.in_clause(Clause::Set, bind)?;
        for (column, (_, value), bound) in itertools::izip!(columns, pairs, bound) {
            row[column] = match bound {
                Some(value) => self.assign(value, table, column)?,
                None => self.default(table, column, &Expr::Column(0, Type::Int8)),
            };
            if is_default(value) && !row[column].columns().is_empty() {
                return Err(unsupported("setting a column to a random DEFAULT"));
            }
        }
        Ok(row)
    }

    /// Completes a write. The columns of `RETURNING` are bound in the current scope, and go between `row` and `rest`.
    fn returning(
        &mut self,
        (Target { table, .. }, verb): (Target, Verb),
        rows: LogicalRows,
        [row, rest]: [Vec<Expr>; 2],
        items: Option<&[ast::SelectItem]>,
    ) -> Result<Writing> {
        let outputs =
            items.map(|items| self.in_clause(Clause::Returning, |binder| binder.outputs(items))).transpose()?;
        let field =
            |ScopeColumn { name, expr, .. }: &ScopeColumn| Field { name: name.clone(), ty: expr.ty(), nullable: true };
        let returning = outputs.as_ref().map(|outputs| outputs.iter().map(field).collect());
        let returned = exprs_of(&outputs.unwrap_or_default());
        let relation = self.with_subqueries(rows, &returned)?.project([row, returned, rest].concat());
        Ok(Writing { table, verb, relation, order: Vec::new(), returning })
    }
}

fn exprs_of(columns: &[ScopeColumn]) -> Vec<Expr> {
    columns.iter().map(|column| column.expr.clone()).collect()
}

/// The row of `table` that has these visible `columns`.
fn row_of(table: &Table, columns: &[ScopeColumn]) -> Vec<Expr> {
    let mut row = exprs_of(columns);
    table.versioning.inspect(|versioning| row.insert(versioning.mark, Expr::null(Type::Bool)));
    row
}

/// The condition that the `new` row may replace the `old`, unless it always may. A null is left for `NOT NULL` to refuse.
fn is_not_older(table: &Table, new: &[Expr], old: &[Expr]) -> Option<Expr> {
    let column = table.versioning.map(|versioning| versioning.column).filter(|&it| new[it] != old[it])?;
    Some(Expr::or([new[column].clone().compare(Comparison::Ge, old[column].clone()), new[column].clone().test_null()]))
}

fn same_key(table: &Table, this: &[Expr], that: &[Expr]) -> Expr {
    Expr::and(table.key.iter().map(|&column| this[column].clone().compare(Comparison::Eq, that[column].clone())))
}

/// Keeps one arbitrary row for each value of the columns `group`.
fn one_of_each(input: Relation, group: Vec<usize>) -> Relation {
    let window = Window { group, order: Vec::new(), ranking: Ranking::RowNumber };
    Operator::Top { input, window, offset: 0, limit: Some(1) }.into()
}

fn append_only(table: &Table, what: &str) -> Error {
    Error::new(Code::WrongObjectType, format!("table \"{}\" is append-only, so {what}", table.name))
}
