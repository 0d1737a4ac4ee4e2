//! A query of `WITH RECURSIVE`: some rows to start from, `UNION`, and a step that reads the rows so far.

use deltaflow_model::{Code, Error, Field, Result};
use deltaflow_scalar::{Expr, common_type};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};

use super::sets::with_copies;
use super::{Binder, Clause, Query};
use crate::algebra::decorrelate::recursion;
use crate::algebra::{LogicalRows, free_variables};
use crate::errors::syntax;
use deltaflow_scalar::postgres::unconstrained;

impl Binder<'_> {
    /// Binds the query at `slot` in `named_queries`. It is bound as a plain query if it does not refer to itself.
    pub(super) fn recursive(&mut self, query: &ast::Query, alias: &ast::TableAlias, slot: usize) -> Result<Query> {
        let ast::Query { body, with: None, order_by: None, limit_clause: None, fetch: None, .. } = query else {
            return self.query(query);
        };
        let SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right } = &**body else {
            return self.query(query);
        };
        let all = match set_quantifier {
            SetQuantifier::All => true,
            SetQuantifier::Distinct | SetQuantifier::None => false,
            _ => return self.query(query),
        };
        self.in_new_level(Clause::From, |binder| {
            let bare_parameters = binder.bare_parameters.len();
            let first = binder.body(left, None)?;
            let open = |field: &Field| Field { name: field.name.clone(), ty: unconstrained(field.ty), nullable: true };
            let fields: Vec<Field> = first.fields.iter().map(open).collect();
            let variables: Vec<_> = fields.iter().map(|field| binder.new_variable(&field.name, true)).collect();
            let row: Vec<Expr> =
                variables.iter().zip(&fields).map(|(variable, field)| variable.read(field.ty)).collect();
            let collations = Vec::from_iter((0..fields.len()).map(|column| first.collation(column).of_column()));
            let with_rows = |rows| Query { collations: collations.clone(), ..Query::unordered(rows, fields.clone()) };
            binder.named_queries[slot].1 = Some(with_rows(LogicalRows::unit().project(row)).renamed(alias)?);

            let step = binder.deeper(|binder| binder.body(right, None))?;
            binder.bare_parameters.truncate(bare_parameters);
            if variables.first().is_none_or(|variable| !free_variables(&step.relation).contains(variable)) {
                return binder.set_operation(&first, SetOperator::Union, all, &step);
            }
            check_types(binder, &alias.name, &fields, &step)?;
            check_collations(binder, &alias.name, &first, &step)?;
            let seed = LogicalRows { relation: binder.conformed(&first, &fields)?, variables };
            let step = binder.conformed(&step, &fields)?;
            let reached = recursion(&seed, &if all { step } else { with_copies(step) }, all)?;
            Ok(with_rows(reached))
        })
    }
}

/// The step has been bound with the collations of the `first` part, so it may not give a column another.
fn check_collations(binder: &Binder<'_>, name: &ast::Ident, first: &Query, step: &Query) -> Result<()> {
    for column in (0..first.fields.len()).filter(|_| binder.has_collations()) {
        let own = first.collation(column);
        if binder.resolve(own)? != binder.resolve(own.with(step.collation(column)))? {
            let place = format!("recursive query \"{name}\" column {}", column + 1);
            let message = format!("{place} has another collation in non-recursive term than overall");
            return Err(Error::new(Code::TypeMismatch, message)
                .with_hint("Use the COLLATE clause to set the collation of the non-recursive term."));
        }
    }
    Ok(())
}

fn check_types(binder: &Binder<'_>, name: &ast::Ident, fields: &[Field], step: &Query) -> Result<()> {
    if step.fields.len() != fields.len() {
        return Err(syntax("each UNION query must have the same number of columns"));
    }
    for (index, Field { ty, .. }) in fields.iter().enumerate() {
        let overall = unconstrained(common_type("UNION", &[Some(*ty), binder.column_of(step, index).ty()])?);
        if overall != *ty {
            let place = format!("recursive query \"{name}\" column {}", index + 1);
            let message = format!("{place} has type {ty} in non-recursive term but type {overall} overall");
            return Err(Error::new(Code::TypeMismatch, message)
                .with_hint("Cast the output of the non-recursive term to the correct type."));
        }
    }
    Ok(())
}
