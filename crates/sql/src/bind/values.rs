//! `VALUES`, and the rows of an `INSERT`.

use deltaflow_ir::{Operator, Ranking, Relation, Window};
use deltaflow_model::{Code, Error, Field, Result, SortKey, Table, Type, Value};
use deltaflow_scalar::{Coercion, Expr, common_type, rules};
use itertools::Itertools;
use sqlparser::ast;

use super::collation::DerivedCollation;
use super::operand::BoundOperand;
use super::{Binder, Clause, Query};
use crate::algebra::{LogicalRows, Variable, check_size, project};
use crate::errors::{refuse_any, syntax};

impl Binder<'_> {
    pub(super) fn values(&mut self, values: &ast::Values) -> Result<Query> {
        self.in_new_level(Clause::Values, |binder| {
            let mut collations = Vec::new();
            let mut rows: Vec<Vec<BoundOperand>> = Vec::new();
            for row in &values.rows {
                let (row, own): (_, Vec<_>) = binder.collated_operands(&row.content)?.into_iter().unzip();
                collations.resize(own.len(), DerivedCollation::None);
                collations.iter_mut().zip(own).for_each(|(together, own)| *together = together.with(own));
                rows.push(row);
            }
            collations.iter_mut().for_each(|collation| *collation = collation.of_column());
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
                return Ok(Query { collations, ..Query::unordered(binder.listed(types, rows)?, fields) });
            }
            types.push(Type::Int8);
            rows.iter_mut().zip(0..).for_each(|(row, position)| row.push(Expr::bigint(position)));
            Ok(Query { collations, ..Query::by_position(binder.listed(types, rows)?, fields) })
        })
    }

    /// Binds the rows of an `INSERT` into `table`. `source` provides the `targets` columns, or else the first few
    /// columns. If it `keeps_order`, the order of the source is returned too, and its keys follow the table's columns.
    pub(super) fn inserted(
        &mut self,
        table: &Table,
        targets: Option<&[usize]>,
        source: Option<&ast::Query>,
        keeps_order: bool,
    ) -> Result<(Relation, Vec<SortKey>)> {
        let types = || table.fields.iter().map(|field| field.ty).collect();
        let Some(source @ ast::Query { body, with, order_by, limit_clause, fetch, .. }) = source else {
            let defaults = self.assigned(table, None, Vec::new(), &Expr::bigint(0))?;
            return Ok((self.listed(types(), vec![defaults])?, Vec::new()));
        };
        let is_bare = with.is_none() && order_by.is_none() && limit_clause.is_none() && fetch.is_none();
        if let ast::SetExpr::Values(values) = &**body
            && is_bare
        {
            // Each value takes its column's type, whatever the other rows hold.
            return self.in_new_level(Clause::Values, |binder| {
                binder.level().entropy =
                    Some(Expr::Literal(Value::Bytes(binder.next_seed().to_be_bytes().into()), Type::Bytea));
                let rows = values.rows.iter().map(|row| {
                    let values = row.content.iter().map(|value| binder.value_or_default(value)).try_collect()?;
                    binder.assigned(table, targets, values, &Expr::bigint(0))
                });
                let mut rows: Vec<Vec<Expr>> = rows.try_collect()?;
                let mut types: Vec<Type> = types();
                let mut order = Vec::new();
                if keeps_order && rows.len() > 1 {
                    order.push(SortKey::ascending(types.len()));
                    types.push(Type::Int8);
                    rows.iter_mut().zip(0..).for_each(|(row, position)| row.push(Expr::bigint(position)));
                }
                Ok((binder.listed(types, rows)?, order))
            });
        }
        let query = self.query_with_bare_parameters(source)?;
        let values = (0..query.fields.len()).map(|index| Some(self.column_of(&query, index))).collect();
        let width = query.relation.width();
        let mut row = self.assigned(table, targets, values, &Expr::Column(width, Type::Int8))?;
        let mut order = Vec::new();
        for key in query.order.iter().filter(|_| keeps_order) {
            order.push(SortKey { column: row.len(), ..*key });
            row.push(query.relation.column(key.column));
        }
        // The rows are numbered only if a default needs to tell them apart.
        if row.iter().any(|value| value.columns().contains(&width)) {
            let window = Window { group: Vec::new(), order: Vec::new(), ranking: Ranking::RowNumber };
            return Ok((project(Operator::Number { input: query.relation, window }.into(), row), order));
        }
        Ok((project(query.relation, row), order))
    }

    /// Binds a value, or returns `None` for the word `DEFAULT`.
    pub(super) fn value_or_default(&mut self, value: &ast::Expr) -> Result<Option<BoundOperand>> {
        (!is_default(value)).then(|| self.operand(value)).transpose()
    }

    /// Binds the `DEFAULT` in the definition of a column.
    pub(crate) fn column_default(&mut self, table: &Table, column: usize, default: &ast::Expr) -> Result<Expr> {
        let value = self.in_new_level(Clause::Default, |binder| {
            binder.level().entropy = Some(rules::ENTROPY);
            binder.operand(default)
        })?;
        let value = self.assign(value, table, column)?.fold();
        refuse_any(&[(Variable::all_in(&value).next().is_some(), "a subquery in a DEFAULT")])?;
        Ok(value)
    }

    /// The default of a column, for the rows that `row_number` tells apart. Its random values are chosen now, so they
    /// are constants to whoever computes the rows.
    pub(super) fn default(&self, table: &Table, column: usize, row_number: &Expr) -> Expr {
        let ty = table.fields[column].ty;
        // The default of an enum may have an earlier version of the type.
        let default = table
            .defaults
            .contains_key(&column)
            .then(|| rules::default_of(table, column, &self.now, self.next_seed(), row_number));
        default.flatten().and_then(|value| value.cast(ty, Coercion::Implicit).ok()).unwrap_or(Expr::null(ty))
    }

    fn assigned(
        &mut self,
        table: &Table,
        targets: Option<&[usize]>,
        values: Vec<Option<BoundOperand>>,
        row_number: &Expr,
    ) -> Result<Vec<Expr>> {
        let all = Vec::from_iter(table.visible_columns());
        if values.len() > targets.unwrap_or(&all).len() {
            return Err(syntax("INSERT has more expressions than target columns"));
        } else if targets.is_some_and(|targets| targets.len() > values.len()) {
            return Err(syntax("INSERT has more target columns than expressions"));
        }
        let mut row = vec![None; table.fields.len()];
        for (index, value) in values.into_iter().enumerate() {
            let column = targets.unwrap_or(&all)[index];
            row[column] = value.map(|value| self.assign(value, table, column)).transpose()?;
        }
        let or_default =
            |(column, value): (usize, Option<Expr>)| value.unwrap_or_else(|| self.default(table, column, row_number));
        Ok(row.into_iter().enumerate().map(or_default).collect())
    }

    pub(super) fn assign(&mut self, value: BoundOperand, table: &Table, column: usize) -> Result<Expr> {
        let Field { name, ty, .. } = &table.fields[column];
        let given = value.ty();
        let value = self.coerce(value, *ty, Coercion::Assignment).map_err(|error| match given {
            Some(given) if error.code == Code::TypeMismatch => {
                let message = format!("column \"{name}\" is of type {ty} but expression is of type {given}");
                Error::new(error.code, message).with_hint("You will need to rewrite or cast the expression.")
            }
            _ => error,
        })?;
        Ok(table.precisions.get(&column).copied().into_iter().fold(value, Expr::round_time))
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

/// Whether `value` is the word `DEFAULT`.
pub(super) fn is_default(value: &ast::Expr) -> bool {
    matches!(value, ast::Expr::Identifier(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}
