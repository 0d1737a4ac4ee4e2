//! The numeric `NaN`, which equals itself and is greater than every number, as in PostgreSQL.
//!
//! Invariant: it has one stored form, which is never decoded. So a [`Numeric`](super::Numeric) is always a number, and
//! `eval/nan.rs` gives each function its result for a `NaN` before the function is called.

use deltaflow_model::{Type, Value};

use crate::types::TypeFamily;
use crate::{Comparison, Expr, Function, SumFunction};

/// The stored form. No number has a place that begins with the second byte, and the last two are a scale of zero.
pub(crate) const NAN: &[u8] = &[0xff, 0xff, 0, 0];

impl Expr {
    /// The literal `NaN` of a numeric type.
    pub fn nan(ty: Type) -> Self {
        Self::Literal(Value::Bytes(NAN.into()), ty)
    }

    /// Whether a numeric is `NaN`.
    pub fn test_nan(self) -> Self {
        let nan = Self::nan(self.ty());
        self.compare(Comparison::Eq, nan)
    }

    /// The same numeric, or null where it is `NaN`.
    pub fn without_nan(self) -> Self {
        let ty = self.ty();
        if self.may_be_nan() { Self::Call(Function::NullIf, vec![self, Self::nan(ty)], ty) } else { self }
    }

    /// Whether the expression is a numeric `NaN` for some row. No arithmetic makes one out of numbers.
    pub fn may_be_nan(&self) -> bool {
        use Function::*;
        let (function, operands) = match self {
            _ if !matches!(self.ty(), Type::Numeric(_)) => return false,
            Self::Column(..) => return true,
            Self::Literal(value, _) => return matches!(value, Value::Bytes(bytes) if bytes == NAN),
            Self::Call(function, operands, _) => (function, operands),
            _ => return self.children().any(Self::may_be_nan),
        };
        match (function, TypeFamily::of(operands[0].ty())) {
            (Time(_) | Sum(SumFunction::ExactNumeric), _) | (Cast, TypeFamily::Integer) => false,
            (NullIf, _) if matches!(&operands[1], Self::Literal(Value::Bytes(bytes), _) if bytes == NAN) => false,
            (
                Add | Subtract | Multiply | Divide | Modulo | Negate | Math(_) | Sum(_) | Cast | Canonical | NullIf
                | Greatest | Least | OrNull,
                TypeFamily::Numeric,
            ) => operands.iter().any(Self::may_be_nan),
            _ => true,
        }
    }
}
