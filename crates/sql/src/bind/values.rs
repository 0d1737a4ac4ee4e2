//! `VALUES`, and the rows of an `INSERT`.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Field, Result, Table, Type};
use deltaflow_scalar::{Coercion, Expr, common_type};
use itertools::Itertools;
use sqlparser::ast;

use super::operand::BoundOperand;
use super::{Binder, Clause, Query, sets};
use crate::algebra::{LogicalRows, check_size, project};
use crate::errors::syntax;

impl Binder<'_> {
    pub(super) fn values(&mut self, values: &ast::Values) -> Result<Query> {
        self.in_new_level(Clause::Values, |binder| {
            let rows: Vec<Vec<BoundOperand>> =
                values.rows.iter().map(|row| binder.operands(&row.content)).try_collect()?;
            let width = rows.iter().map(Vec::len).all_equal_value().ok().filter(|&width| width > 0);
            let width = width.ok_or_else(|| syntax("VALUES lists must all be the same length"))?;
            let type_of = |column: usize| common_type("VALUES", &rows.iter().map(|row| row[column].ty()).collect_vec());
            let mut types: Vec<Type> = (0..width).map(type_of).try_collect()?;
            let coerce = |row: Vec<BoundOperand>| -> Result<Vec<Expr>> {
                row.into_iter().zip(&types).map(|(value, &ty)| binder.coerce(value, ty, Coercion::Implicit)).collect()
            };
            let mut rows: Vec<Vec<Expr>> = rows.into_iter().map(coerce).try_collect()?;
            let field = |(column, &ty): (usize, &Type)| {
                let nullable = rows.iter().any(|row| binder.nullable(&row[column]));
                Field { name: format!("column{}", column + 1), ty, nullable }
            };
            let fields = types.iter().enumerate().map(field).collect();
            if rows.len() == 1 {
                return Ok(Query::unordered(binder.listed(types, rows)?, fields));
            }
            types.push(Type::Int8);
            rows.iter_mut().zip(0..).for_each(|(row, position)| row.push(Expr::bigint(position)));
            Ok(Query::by_position(binder.listed(types, rows)?, fields))
        })
    }

    /// Binds the rows of an `INSERT` into `table`. `source` provides the `targets` columns, or else the first few
    /// columns.
    pub(super) fn inserted(
        &mut self,
        table: &Table,
        targets: Option<&[usize]>,
        source: &ast::Query,
    ) -> Result<Relation> {
        let ast::Query { body, with, order_by, limit_clause, fetch, .. } = source;
        let is_bare = with.is_none() && order_by.is_none() && limit_clause.is_none() && fetch.is_none();
        if let ast::SetExpr::Values(values) = &**body
            && is_bare
        {
            // Each value takes its column's type, whatever the other rows hold.
            return self.in_new_level(Clause::Values, |binder| {
                let rows = values.rows.iter().map(|row| {
                    let values = row.content.iter().map(|value| binder.value_or_default(value)).try_collect()?;
                    binder.assigned(table, targets, values)
                });
                let rows = rows.try_collect()?;
                binder.listed(table.fields.iter().map(|field| field.ty).collect(), rows)
            });
        }
        let query = self.query(source)?;
        let values = (0..query.fields.len()).map(|index| sets::operand(&query, index)).collect();
        Ok(project(query.relation, self.assigned(table, targets, values)?))
    }

    /// Binds a value, or the word `DEFAULT`. Every column's default is null.
    pub(super) fn value_or_default(&mut self, value: &ast::Expr) -> Result<BoundOperand> {
        match value {
            ast::Expr::Identifier(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default") => {
                Ok(BoundOperand::Null)
            }
            _ => self.operand(value),
        }
    }

    fn assigned(&mut self, table: &Table, targets: Option<&[usize]>, values: Vec<BoundOperand>) -> Result<Vec<Expr>> {
        if values.len() > targets.map_or(table.fields.len(), <[usize]>::len) {
            return Err(syntax("INSERT has more expressions than target columns"));
        } else if targets.is_some_and(|targets| targets.len() > values.len()) {
            return Err(syntax("INSERT has more target columns than expressions"));
        }
        let mut row: Vec<Expr> = table.fields.iter().map(|field| Expr::null(field.ty)).collect();
        for (index, value) in values.into_iter().enumerate() {
            let column = targets.map_or(index, |targets| targets[index]);
            row[column] = self.assign(value, &table.fields[column])?;
        }
        Ok(row)
    }

    pub(super) fn assign(&mut self, value: BoundOperand, Field { name, ty, .. }: &Field) -> Result<Expr> {
        let given = value.ty();
        self.coerce(value, *ty, Coercion::Assignment).map_err(|error| match given {
            Some(given) if error.code == Code::TypeMismatch => {
                let message = format!("column \"{name}\" is of type {ty} but expression is of type {given}");
                Error::new(error.code, message).with_hint("You will need to rewrite or cast the expression.")
            }
            _ => error,
        })
    }

    /// Builds a relation from listed rows. The constant rows are evaluated now, and form one operator however many
    /// there are.
    fn listed(&self, types: Vec<Type>, rows: Vec<Vec<Expr>>) -> Result<Relation> {
        let varies = |expr: &Expr| expr.any(&|part| matches!(part, Expr::Column(..) | Expr::Now));
        let (varying, constant): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row.iter().any(varies));
        let mut inputs: Vec<Relation> = Vec::new();
        if !constant.is_empty() {
            let rows =
                constant.iter().map(|row| row.iter().map(Expr::evaluate_constant).try_collect()).try_collect()?;
            inputs.push(Operator::Constant { types, rows }.into());
        }
        for row in varying {
            inputs.push(self.with_subqueries(LogicalRows::unit(), &row)?.project(row));
        }
        let relation = if inputs.len() == 1 { inputs.remove(0) } else { Operator::Union { inputs }.into() };
        check_size(&relation)?;
        Ok(relation)
    }
}
