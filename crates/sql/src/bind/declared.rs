//! Finds the length, the scale or the precision that a column of a query keeps in `CREATE TABLE ... AS`.
//!
//! Invariant: only a limit that someone wrote, in a table or in a cast, is kept. One that was inferred for a computed value
//! would round or refuse the rows that are stored later.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Type, Value};
use deltaflow_scalar::ArrayFunction::{MakeArray, Slice, Subscript};
use deltaflow_scalar::postgres::unconstrained;
use deltaflow_scalar::{Expr, Function, TimeFunction, work};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use crate::algebra::{LogicalRows, Variable};
use crate::types;

/// A type as it was written.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct DeclaredType {
    pub ty: Type,
    /// The decimals of a second, as in `timestamp(3)`.
    pub time_precision: Option<u8>,
}

impl Binder<'_> {
    /// The declared type of `syntax`, if it is a cast or a subquery. A relation does not show that, since the `bound`
    /// expression may be folded, and a subquery becomes an aggregate.
    pub(super) fn written_type(&self, syntax: &ast::Expr, bound: &Expr) -> Option<DeclaredType> {
        use ast::DataType::{Char, Character};
        match syntax {
            ast::Expr::Nested(inner) => self.written_type(inner, bound),
            ast::Expr::Subquery(_) => {
                self.declared_type(&self.subqueries.get(&Variable::all_in(bound).next()?)?.relation, 0)
            }
            // Before a literal, `char` without a length does not mean `char(1)`.
            ast::Expr::TypedString(ast::TypedString { data_type: Char(None) | Character(None), .. }) => None,
            ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
                let time_precision = types::time_precision(data_type);
                types::of_value(self.catalog, data_type).ok().map(|ty| DeclaredType { ty, time_precision })
            }
            _ => None,
        }
    }

    /// The declared type of a `column` of `relation`, which this binder has bound, unless the column is computed.
    pub(crate) fn declared_type(&self, relation: &Relation, column: usize) -> Option<DeclaredType> {
        work::spend(size_of::<Operator>());
        if let Some(&cast) = self.cast_columns.get(&(relation.clone(), column)) {
            return Some(cast);
        }
        match relation.operator() {
            Operator::Table(table) => Some(DeclaredType {
                ty: table.fields[column].ty,
                time_precision: table.precisions.get(&column).copied(),
            }),
            Operator::View { id, .. } => self.declared_type(&self.catalog.view(*id)?.relation, column),
            Operator::Constant { types, .. } => of_cast(types[column]),
            Operator::Project { input, exprs } => self.declared_type_of(input, &exprs[column]),
            Operator::Aggregate { input, keys, .. } => self.declared_type(input, *keys.get(column)?),
            Operator::Join { left, right, .. } => match column.checked_sub(left.width()) {
                Some(column) => self.declared_type(right, column),
                None => self.declared_type(left, column),
            },
            Operator::Recursion { .. } => None,
            other => agreed(
                other
                    .inputs()
                    .into_iter()
                    .map(|input| (column < input.width()).then(|| self.declared_type(input, column))?),
            ),
        }
    }

    /// The type of a `value` of `rows`, without any length or scale that was only inferred.
    pub(super) fn type_as_declared(&self, rows: &LogicalRows, value: &Expr) -> Type {
        let plain = unconstrained(value.ty());
        let declared = (value.ty() != plain).then(|| self.declared_type_of(&rows.relation, &rows.place(value.clone())));
        declared.flatten().map_or(plain, |declared| declared.ty)
    }

    fn declared_type_of(&self, input: &Relation, expr: &Expr) -> Option<DeclaredType> {
        let of = |part: &Expr| self.declared_type_of(input, part);
        match expr {
            Expr::Column(column, _) if *column < input.width() => self.declared_type(input, *column),
            Expr::Case(branches, otherwise) => {
                agreed(branches.iter().map(|(_, result)| result).chain([&**otherwise]).map(of))
            }
            Expr::Coalesce(choices) | Expr::Call(Function::Greatest | Function::Least, choices, _) => {
                agreed(choices.iter().map(of))
            }
            // The binder drops a limit to suit a function's parameter. A cast that was written to do so is known by its text.
            Expr::Call(Function::Cast, from, ty)
                if unconstrained(from[0].ty()) == *ty && ty.element().unwrap_or(*ty) == Type::Char(None) =>
            {
                of(&from[0])
            }
            Expr::Call(Function::NullIf | Function::Array(Slice), operands, _) => of(&operands[0]),
            Expr::Call(Function::Array(Subscript), operands, _) => {
                of(&operands[0]).and_then(|array| Some(DeclaredType { ty: array.ty.element()?, ..array }))
            }
            Expr::Call(Function::Array(MakeArray), elements, _) => {
                let element = agreed(elements.iter().map(of)).filter(|element| element.time_precision.is_none())?;
                Some(DeclaredType { ty: element.ty.array()?, ..element })
            }
            Expr::Call(Function::Time(TimeFunction::RoundTime(decimals)), _, ty) => {
                Some(DeclaredType { ty: *ty, time_precision: Some(*decimals) })
            }
            Expr::Call(Function::Cast, _, ty) | Expr::Literal(Value::Bytes(_), ty) => of_cast(*ty),
            _ => None,
        }
    }
}

/// The type of a cast whose text is not at hand, as in a view. The binder makes casts of its own to the others.
fn of_cast(ty: Type) -> Option<DeclaredType> {
    matches!(ty, Type::Varchar(_) | Type::Char(_)).then_some(DeclaredType { ty, time_precision: None })
}

fn agreed(mut types: impl Iterator<Item = Option<DeclaredType>>) -> Option<DeclaredType> {
    types.all_equal_value().ok()?
}
