//! The rules for casts: which types convert to which, and in what contexts.

use deltaflow_model::{Code, Element, Error, Result, Type, Value, ValueRef};

use crate::numeric::{NAN, Numeric, numeric_type, scale_of, whole_digits_of};
pub(super) use crate::postgres::unconstrained as base;
use crate::types::{TypeFamily, is_subtype, range};
use crate::{Expr, Function, text};

/// The context of a cast. Each context allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    /// The value is an argument of a function, or must match the other branches of a `CASE`.
    Implicit,
    /// The value is being stored in a column.
    Assignment,
    /// The query has a written cast.
    Explicit,
}

/// A group of types that may be cast to each other implicitly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Category {
    Boolean,
    Number,
    String,
    Instant,
    Span,
    /// `json`, `jsonb`, `uuid` and `bytea`, none of which is cast to another implicitly.
    Other,
    Enum,
    Array,
}

impl Category {
    pub(super) fn of(ty: Type) -> Self {
        match TypeFamily::of(ty) {
            TypeFamily::Bool => Self::Boolean,
            TypeFamily::Integer | TypeFamily::Float | TypeFamily::Numeric => Self::Number,
            TypeFamily::Text | TypeFamily::Char => Self::String,
            TypeFamily::Date | TypeFamily::Time | TypeFamily::Timestamp => Self::Instant,
            TypeFamily::Interval => Self::Span,
            TypeFamily::Json | TypeFamily::Uuid | TypeFamily::Bytea | TypeFamily::Record => Self::Other,
            TypeFamily::Enum => Self::Enum,
            TypeFamily::Array => Self::Array,
        }
    }
}

impl Expr {
    /// Parses a quoted literal as a value of `ty`.
    pub fn parse(text: &str, ty: Type) -> Result<Self> {
        Ok(Self::Literal(text::parse(text, ty, &mut Vec::new()).map(ValueRef::to_value)?, ty))
    }

    /// Parses an unquoted number as the first of `integer`, `bigint` and `numeric` that can hold it.
    pub fn number(text: &str) -> Result<Self> {
        match text.parse() {
            Ok(word) if range(Type::Int4).contains(&word) => Ok(Self::Literal(Value::Word(word), Type::Int4)),
            Ok(word) => Ok(Self::bigint(word)),
            Err(_) => Ok(Self::parse(text, Type::Numeric(None))?.with_known_scale()),
        }
    }

    /// Casts to exactly the type `to`. Fails if `coercion` does not allow that cast.
    pub fn cast(self, to: Type, coercion: Coercion) -> Result<Self> {
        let from = self.ty();
        if required(from, to).is_none_or(|required| required > coercion) {
            let error = Error::new(Code::TypeMismatch, format!("cannot cast type {from} to {to}"));
            return Err(if required(from, to).is_some() { error.with_hint("Write the cast out.") } else { error });
        }
        let has_length = matches!(to.element().unwrap_or(to), Type::Varchar(Some(_)) | Type::Char(Some(_)));
        if !has_length || is_subtype(from, to) {
            return Ok(self.convert(to));
        }
        let text = if to.element().is_some() { Type::Array(Element::Text) } else { Type::Text };
        let function = if coercion == Coercion::Explicit { Function::Cast } else { Function::FitLength };
        Ok(Self::Call(function, vec![self.convert(text)], to).fold_top())
    }

    /// Casts without checking that the cast is allowed.
    pub(super) fn convert(self, to: Type) -> Self {
        match (self.ty(), Category::of(to)) {
            (from, _) if from == to => self,
            (from, _) if TypeFamily::of(to) == TypeFamily::Char && Category::of(from) != Category::String => {
                self.convert(Type::Text).convert(to)
            }
            (_, Category::Number) => Self::Call(Function::Cast, vec![self.unwrap_integer()], to).fold_top(),
            _ => Self::Call(Function::Cast, vec![self], to).fold_top(),
        }
    }

    /// Casts to a numeric type that preserves what is known about the scale.
    pub(super) fn into_numeric(self) -> Self {
        match (self.ty(), whole_digits_of(self.ty())) {
            (Type::Numeric(_), _) => self.with_known_scale(),
            (_, Some(digits)) => self.convert(numeric_type(digits, 0)),
            (_, None) => self.convert(Type::Numeric(None)),
        }
    }

    /// Removes a cast from an integer to a numeric, if that is all this expression is. Integers are much faster.
    pub(super) fn unwrap_integer(self) -> Self {
        match self {
            Self::Call(Function::Cast, mut cast, to @ Type::Numeric(_))
                if TypeFamily::of(cast[0].ty()) == TypeFamily::Integer
                    && (to == Type::Numeric(None)
                        || (scale_of(to) == Some(0) && whole_digits_of(to) >= whole_digits_of(cast[0].ty()))) =>
            {
                cast.remove(0)
            }
            _ => self,
        }
    }

    /// Gives a numeric literal a type with its scale. The precision is rounded up, so that views which differ only in
    /// such a literal have the same types and can share a parameterized plan.
    pub fn with_known_scale(self) -> Self {
        const STEP: u32 = 10;
        let Self::Literal(Value::Bytes(encoded), Type::Numeric(None)) = self else { return self };
        let number = if encoded == NAN { Numeric::default() } else { Numeric::decode(&encoded) };
        let whole_digits = (number.whole_digits().max(1) as u32).next_multiple_of(STEP);
        Self::Literal(Value::Bytes(encoded), numeric_type(whole_digits as i32, number.scale() as i32))
    }
}

/// The type that all branches of `construct` (`CASE`, `UNION`, `VALUES`) are cast to. It is `text` if no branch has a
/// type.
pub fn common_type(construct: &str, types: &[Option<Type>]) -> Result<Type> {
    let mut known = types.iter().flatten().copied();
    let Some(first) = known.next() else { return Ok(Type::Text) };
    let common = known.try_fold(first, |common, next| {
        let is_implicit = [required(common, next), required(next, common)].contains(&Some(Coercion::Implicit));
        if Category::of(common) != Category::of(next) || !is_implicit {
            let message = format!("{construct} types {} and {} cannot be matched", base(common), base(next));
            return Err(Error::new(Code::TypeMismatch, message));
        }
        Ok(if common == next { common } else { wider(common, next) })
    })?;
    // A literal that has no type yet may have any length or scale.
    Ok(if types.contains(&None) { base(common) } else { common })
}

fn wider(this: Type, that: Type) -> Type {
    if let (Some(these), Some(those)) = (this.element(), that.element()) {
        return wider(these, those).array().expect("an element is no array");
    }
    let wider = base(if rank(that) > rank(this) { that } else { this });
    match (wider, scale_of(this), whole_digits_of(this), whole_digits_of(that)) {
        (Type::Numeric(_), Some(scale), Some(these), Some(those)) if scale_of(that) == Some(scale) => {
            numeric_type(these.max(those), scale)
        }
        _ => wider,
    }
}

/// The most restrictive context that allows a cast, or `None` if there is no such cast.
pub(super) fn required(from: Type, to: Type) -> Option<Coercion> {
    use Type::{Bool, Int4, Interval, Json, Jsonb, Time, Timestamp, TimestampTz};
    match (from, to, Category::of(from), Category::of(to)) {
        _ if from == to => Some(Coercion::Implicit),
        (_, Type::Array(_), Category::Array, _) => required(from.element()?, to.element()?),
        (Type::Enum(this), Type::Enum(that), ..) => (this.id() == that.id()).then_some(Coercion::Implicit),
        (Time, Interval, ..) => Some(Coercion::Implicit),
        // A `"char"` is a byte with a code, so it is never converted to or from another type by way of its text.
        (Type::SingleByte, Int4, ..) => Some(Coercion::Explicit),
        (Type::SingleByte, _, _, other) | (_, Type::SingleByte, other, _) if other != Category::String => None,
        (Type::Oid | Type::RegProc, Type::Numeric(_) | Type::Float4 | Type::Float8, ..)
        | (Type::Numeric(_) | Type::Float4 | Type::Float8, Type::Oid | Type::RegProc, ..) => None,
        (Timestamp | TimestampTz | Interval, Time, ..) | (Json, Jsonb, ..) | (Jsonb, Json, ..) => {
            Some(Coercion::Assignment)
        }
        (Time, _, _, Category::Instant) | (_, Time, Category::Instant, _) => None,
        (.., Category::Other, Category::Other) | (.., Category::Array, Category::Array) => None,
        (.., this, that) if this == that && rank(from) <= rank(to) => Some(Coercion::Implicit),
        (.., this, that) if this == that => Some(Coercion::Assignment),
        (.., Category::String) => Some(Coercion::Assignment),
        (.., Category::String, _) | (Jsonb, _, _, Category::Number | Category::Boolean) => Some(Coercion::Explicit),
        _ => matches!((from, to), (Bool, Int4) | (Int4, Bool)).then_some(Coercion::Explicit),
    }
}

/// Within a category, a type is cast implicitly to any type of the same or a higher rank.
fn rank(ty: Type) -> usize {
    match ty {
        Type::Int4 | Type::Timestamp | Type::Name => 1,
        Type::Int8 | Type::Oid | Type::RegProc | Type::TimestampTz => 2,
        Type::Text | Type::Varchar(_) | Type::Char(_) => 2,
        Type::Numeric(_) => 3,
        Type::Float4 => 4,
        Type::Float8 => 5,
        Type::Enum(definition) => definition.labels().len(),
        _ => 0,
    }
}
