//! Relates values to their stored forms, for readers of an index.
//!
//! Invariant: the forms of one numeric or interval, such as `1.5` and `1.50`, begin with the same bytes, and those begin
//! no other value. So they are next to each other in the stored order.

use deltaflow_model::{Type, Value, ValueRef};

use crate::numeric::scale_of;
use crate::types::is_subtype;
use crate::{Expr, Function, SumFunction, interval, numeric};

/// Whether a type's values are stored in order, although each has several forms.
pub fn has_adjacent_forms(ty: Type) -> bool {
    matches!(ty, Type::Numeric(_) | Type::Interval)
}

/// The beginning that all the adjacent forms of `value` have. It sorts after every lesser value, and after none of those forms.
#[inline]
pub fn stem(value: ValueRef<'_>, ty: Type) -> ValueRef<'_> {
    match (value, ty) {
        (ValueRef::Bytes(bytes), Type::Numeric(_)) => ValueRef::Bytes(numeric::comparable(bytes)),
        (ValueRef::Bytes(bytes), Type::Interval) => ValueRef::Bytes(interval::comparable(bytes)),
        _ => value,
    }
}

/// What sorts before every value that is greater than `value`, and before none of its adjacent forms.
pub fn ceiling(value: ValueRef<'_>, ty: Type) -> Value {
    match stem(value, ty) {
        ValueRef::Bytes(stem) if has_adjacent_forms(ty) => Value::Bytes([stem, &[u8::MAX; size_of::<u128>()]].concat()),
        only_form => only_form.to_value(),
    }
}

impl Expr {
    /// The column whose stored values this expression has, if any. A cast from `varchar` to `text` changes none.
    pub fn stored_column(&self) -> Option<usize> {
        match self {
            Self::Column(column, _) => Some(*column),
            Self::Call(Function::Cast, from, to) if is_subtype(from[0].ty(), *to) => from[0].stored_column(),
            _ => None,
        }
    }

    /// This expression without the steps that only choose among the adjacent forms of its value.
    pub fn in_any_form(&self) -> &Self {
        let Self::Call(function, operands, ty) = self else { return self };
        let Some(from) = operands.first().filter(|from| has_adjacent_forms(from.ty())) else { return self };
        let keeps_value = match function {
            Function::Canonical => true,
            Function::Cast => is_subtype(from.ty(), *ty),
            Function::Sum(SumFunction::WithScale) => {
                scale_of(from.ty()).is_some_and(|scale| Some(scale) <= scale_of(*ty))
            }
            _ => false,
        };
        if keeps_value { from.in_any_form() } else { self }
    }
}
