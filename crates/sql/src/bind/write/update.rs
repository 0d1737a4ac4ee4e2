//! `UPDATE` and `DELETE`, which choose their rows in the same way.

use deltaflow_ir::{Aggregate, JoinType, Operator, Relation};
use deltaflow_model::Result;
use deltaflow_scalar::Expr;
use sqlparser::ast::{self, FromTable, TableFactor, UpdateTableFromKind};

use super::{Target, Writing, append_only, is_not_older, one_of_each, row_of, same_key};
use crate::Verb;
use crate::algebra::LogicalRows;
use crate::algebra::decorrelate::join;
use crate::bind::scope::Scope;
use crate::bind::{Binder, Clause};
use crate::errors::{refuse_any, unsupported};

/// The rows that a statement affects, each once, with the columns of the other tables' rows that they matched.
struct Chosen {
    rows: LogicalRows,
    old: Vec<Expr>,
    others: Scope,
}

impl Binder<'_> {
    pub(super) fn delete(&mut self, delete: &ast::Delete) -> Result<Writing> {
        refuse_any(&[(!delete.order_by.is_empty() || delete.limit.is_some(), "ORDER BY or LIMIT in DELETE")])?;
        let target = match &delete.from {
            FromTable::WithFromKeyword(from) if from.len() == 1 && delete.tables.is_empty() => self.lone(&from[0])?,
            _ => return Err(unsupported("this form of DELETE")),
        };
        if target.table.append_only {
            return Err(append_only(&target.table, "rows can't be deleted from it"));
        }
        let using = delete.using.as_deref().unwrap_or_default();
        let Chosen { rows, old, .. } = self.choose(&target, using, delete.selection.as_ref())?;
        self.returning((target, Verb::Delete), rows, [old, Vec::new()], delete.returning.as_deref())
    }

    pub(super) fn update(&mut self, update: &ast::Update) -> Result<Writing> {
        refuse_any(&[
            (!update.order_by.is_empty() || update.limit.is_some(), "ORDER BY or LIMIT in UPDATE"),
            (update.or.is_some(), "UPDATE OR"),
        ])?;
        let from = match &update.from {
            Some(UpdateTableFromKind::AfterSet(from) | UpdateTableFromKind::BeforeSet(from)) => &from[..],
            None => &[],
        };
        let target = self.lone(&update.table)?;
        let table = target.table.clone();
        let Chosen { rows, old, others } = self.choose(&target, from, update.selection.as_ref())?;
        let assigned = self.set(&table, old.clone(), &update.assignments)?;
        let assigns_key = table.key.iter().any(|&column| assigned[column] != old[column]);
        if table.only_grows() || table.append_only && assigns_key {
            return Err(append_only(&table, "a row can only be replaced by one with the same primary key"));
        } else if assigns_key && table.versioning.is_some() {
            return Err(unsupported("changing the key of a table with a version_column")
                .with_detail("The new key may have a newer version, and the row would then be lost.")
                .with_hint("Insert the row under its new key, and delete the old one."));
        }

        // From here on, the table's name stands for the new row.
        let width = rows.variables.len();
        let rows = self.with_subqueries(rows, &assigned)?;
        let (named, mut scope) = self.rows_named(&target, &target.name, rows.project(assigned.clone()))?;
        // The columns of the subqueries are dropped, since they may have been computed for only some of the rows.
        let kept = rows.relation.columns().into_iter().take(width);
        let relation =
            rows.relation.clone().project(kept.chain(assigned.into_iter().map(|expr| rows.place(expr))).collect());
        let mut rows = LogicalRows { relation, variables: [&rows.variables[..width], &named.variables].concat() };
        let new = row_of(&table, &scope.columns);
        if let Some(condition) = is_not_older(&table, &new, &old) {
            rows.relation = rows.relation.clone().filter(rows.place(condition));
        }
        let mut rest = old;
        scope.append(others)?;
        self.level().scope = scope;
        if assigns_key {
            let (held, names) = self.rows_named(&target, &target.name, Relation::of_table(&table))?;
            let holder = row_of(&table, &names.columns);
            rows = join(&rows, &rows, &held, JoinType::Left, same_key(&table, &new, &holder));
            rest.push(!holder[table.key[0]].clone().test_null());
        }
        self.returning((target, Verb::Update { assigns_key }), rows, [new, rest], update.returning.as_deref())
    }

    fn lone(&self, item: &ast::TableWithJoins) -> Result<Target> {
        match &item.relation {
            TableFactor::Table { name, alias, args: None, sample: None, .. }
                if item.joins.is_empty() && alias.iter().all(|alias| alias.columns.is_empty()) =>
            {
                self.target(name, alias.as_ref().map(|alias| &alias.name))
            }
            _ => Err(unsupported("changing anything but one table")),
        }
    }

    /// Finds the rows of `target` that the statement affects, and leaves the columns of all its tables in scope.
    fn choose(
        &mut self,
        target: &Target,
        from: &[ast::TableWithJoins],
        selection: Option<&ast::Expr>,
    ) -> Result<Chosen> {
        let (mut rows, mut scope) = self.rows_named(target, &target.name, Relation::of_table(&target.table))?;
        let old = row_of(&target.table, &scope.columns);
        let width = old.len();
        let (joined, others) = self.from(from)?;
        scope.append(others.clone())?;
        self.level().scope = scope;
        let condition = Expr::and(self.optional_condition(selection, Clause::Where)?);
        if from.is_empty() {
            return Ok(Chosen { rows: self.filter(rows, condition)?, old, others });
        }

        // A row is affected once, however many matches it has. Without a key, duplicates are counted first and restored
        // afterwards.
        let is_multiset = target.table.key.is_empty();
        if is_multiset {
            rows.relation = rows.relation.aggregate((0..width).collect(), vec![Aggregate::count_rows()]);
            rows.variables.push(self.new_variable("copies", false));
        }
        let mut rows = self.filter(join(&rows, &rows, &joined, JoinType::Inner, Expr::boolean(true)), condition)?;
        rows.relation = one_of_each(rows.relation, (0..width).collect());
        if is_multiset {
            rows.relation = Operator::Series { input: rows.relation, count: width }.into();
            rows.variables.push(self.new_variable("copy", false));
        }
        Ok(Chosen { rows, old, others })
    }
}
