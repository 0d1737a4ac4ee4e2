//! Binds `INSERT` and its `ON CONFLICT` clause.

use deltaflow_ir::{JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{Chunk, Code, Error, Field, Result, SortKey, Table, ValueRef};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast::{self, ConflictTarget, OnConflictAction};

use super::{Target, Writing, is_not_older, row_of, same_key};
use crate::algebra::LogicalRows;
use crate::algebra::decorrelate::join;
use crate::bind::{Binder, Clause};
use crate::errors::{syntax, unsupported};
use crate::{Verb, names};

impl Binder<'_> {
    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Writing> {
        let (ast::TableObject::TableName(name), source, None, false) = (
            &insert.table,
            insert.source.as_deref(),
            &insert.or,
            insert.ignore || insert.overwrite || insert.replace_into,
        ) else {
            return Err(unsupported("this form of INSERT"));
        };
        let target = self.target(name, insert.table_alias.as_ref().map(|alias| &alias.alias))?;
        let listed = insert.columns.iter().map(|column| names::parts(column).join(".")).collect_vec();
        let columns = names::columns_of(&target.table, &listed)?;
        // The order decides which of the rows with one key is kept, and shows in what is returned.
        let keeps_order = !target.table.key.is_empty() || insert.returning.is_some();
        let columns = (!columns.is_empty()).then_some(&columns[..]);
        let (proposed, order) = self.inserted(&target.table, columns, source, keeps_order)?;
        let (verb, relation) = match action(&target.table, insert.on.as_ref())? {
            Some(action) => {
                let verb = Verb::Merge { updates: *action != OnConflictAction::DoNothing };
                (verb, self.in_new_level(Clause::From, |binder| binder.merged(&target, proposed, &order, action))?)
            }
            None => (Verb::Insert, proposed),
        };
        self.in_new_level(Clause::From, |binder| {
            let (rows, scope) = binder.rows_named(&target, &target.name, relation)?;
            let row = row_of(&target.table, &scope.columns);
            binder.level().scope = scope;
            let keys = sort_keys(&rows, &order);
            let writing = binder.returning((target, verb), rows, [row, keys], insert.returning.as_deref())?;
            let returned = writing.returning.as_ref().map_or(0, Vec::len);
            let order = order.iter().map(|key| SortKey { column: key.column + returned, ..*key }).collect();
            Ok(Writing { order, ..writing })
        })
    }

    /// The `proposed` rows whose keys are not in the table, and the result of `action` for the others.
    fn merged(
        &mut self,
        target: &Target,
        mut proposed: Relation,
        order: &[SortKey],
        action: &OnConflictAction,
    ) -> Result<Relation> {
        let table = &target.table;
        if *action == OnConflictAction::DoNothing {
            proposed = first_with_each_key(table, proposed, order);
        }
        let (proposed, excluded) = self.rows_named(target, "excluded", proposed)?;
        let (held, mut scope) = self.rows_named(target, &target.name, Relation::of_table(table))?;
        let old = row_of(table, &scope.columns);
        let offered = row_of(table, &excluded.columns);
        let meeting = |kind| join(&proposed, &proposed, &held, kind, same_key(table, &offered, &old));
        let mut free = meeting(JoinType::Anti).relation;
        // A proposed row must meet the constraints even if it conflicts. This branch has no rows, only errors.
        if let Some(test) = failing_on_violation(table, &proposed.relation) {
            free = Operator::Union { inputs: vec![free, meeting(JoinType::Semi).relation.filter(test)] }.into();
        }
        let OnConflictAction::DoUpdate(ast::DoUpdate { assignments, selection }) = action else { return Ok(free) };

        scope.append(excluded)?;
        self.level().scope = scope;
        let new = self.set(table, old.clone(), assignments)?;
        if table.key.iter().any(|&column| new[column] != old[column] && new[column] != offered[column]) {
            return Err(unsupported("changing the key in ON CONFLICT DO UPDATE").with_hint("Use UPDATE."));
        }
        let condition = self.optional_condition(selection.as_ref(), Clause::Where)?;
        let conflicts = self.filter(meeting(JoinType::Inner), Expr::and(condition))?;
        let mut conflicts = self.with_subqueries(conflicts, &new)?;
        if let Some(condition) = is_not_older(table, &new, &old) {
            conflicts.relation = conflicts.relation.clone().filter(conflicts.place(condition));
        }
        let updated = conflicts.project([new, sort_keys(&proposed, order)].concat());
        Ok(Operator::Union { inputs: vec![free, updated] }.into())
    }
}

/// The statement's `ON CONFLICT` action. It is `None` if there is no such clause, or if the table has no key to
/// conflict on.
fn action<'a>(table: &Table, on: Option<&'a ast::OnInsert>) -> Result<Option<&'a OnConflictAction>> {
    let Some(on) = on else { return Ok(None) };
    let ast::OnInsert::OnConflict(ast::OnConflict { conflict_target, action }) = on else {
        return Err(unsupported("ON DUPLICATE KEY").with_hint("Write ON CONFLICT."));
    };
    let names_the_key = match conflict_target {
        None if *action == OnConflictAction::DoNothing => return Ok((!table.key.is_empty()).then_some(action)),
        None => return Err(syntax("ON CONFLICT DO UPDATE requires inference specification or constraint name")),
        Some(ConflictTarget::OnConstraint(name)) => Some(names::unqualified(name)?) == names::of_key(table),
        Some(ConflictTarget::Columns(listed)) => {
            let columns = names::columns_of(table, &listed.iter().map(names::folded).unique().collect_vec())?;
            columns.iter().sorted().eq(table.key.iter().sorted())
        }
    };
    if names_the_key && !table.key.is_empty() {
        return Ok(Some(action));
    }
    let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
    Err(Error::new(Code::InvalidReference, message).with_hint("Name the columns of the table's primary key."))
}

/// The values by which `rows` are put in `order`.
fn sort_keys(rows: &LogicalRows, order: &[SortKey]) -> Vec<Expr> {
    order.iter().map(|key| rows.variables[key.column].read(rows.relation.types()[key.column])).collect()
}

/// Keeps one row for each key: the first in `order`, or any row if there is no order.
fn first_with_each_key(table: &Table, proposed: Relation, order: &[SortKey]) -> Relation {
    let window = Window { group: table.key.clone(), order: order.to_vec(), ranking: Ranking::RowNumber };
    let Operator::Constant { types, rows } = proposed.operator() else {
        return Operator::Top { input: proposed, window, offset: 0, limit: Some(1) }.into();
    };
    let layouts = types.iter().map(|ty| ty.layout()).collect_vec();
    let rows = Chunk::from_rows(&layouts, rows.iter().map(|row| (row, 1))).sort(order);
    let (firsts, _) = rows.group(window.group);
    let firsts = firsts.into_iter().map(|row| rows.row(row as usize).map(ValueRef::to_value).collect());
    Operator::Constant { types: types.clone(), rows: firsts.collect() }.into()
}

/// A condition that fails for those of `rows` that break a constraint of `table`, and is false for the others. It is
/// `None` if there is no constraint to break.
fn failing_on_violation(table: &Table, rows: &Relation) -> Option<Expr> {
    let name = &table.name;
    let checks = table.checks.iter().map(|(constraint, check)| {
        let message = format!("new row for relation \"{name}\" violates check constraint \"{constraint}\"");
        Expr::boolean(false).failing_if(!Expr::from_stored(check), Code::CheckViolation, &message)
    });
    let required = table.fields.iter().enumerate().filter(|(at, field)| !field.nullable && !table.key.contains(at));
    let nulls = required.map(|(at, Field { name: column, .. })| {
        let message = format!("null value in column \"{column}\" of relation \"{name}\" violates not-null constraint");
        Expr::boolean(false).failing_if(rows.column(at).test_null(), Code::NotNull, &message)
    });
    let tests = nulls.chain(checks).collect_vec();
    (!tests.is_empty()).then(|| Expr::or(tests))
}
