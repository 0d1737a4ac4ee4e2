//! Typed expressions over the columns of one row.
//!
//! Invariant: an expression is well typed, and its value depends on nothing but the row and `now()`.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use deltaflow_model::{Code, Layout, Type, Value};
use serde::{Deserialize, Serialize};

use crate::numeric::scale_of;
use crate::{Comparison, Function, Interval, TimeFunction, work};

/// The [work] of visiting or comparing one part of an expression.
pub(crate) const VISIT_UNITS: usize = 4;

/// An expression. Copying, comparing or visiting one is charged to the thread's budget of [work], if it has one.
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality is as it would be derived, apart from the charge")]
#[derive(Debug, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    /// The row's column at this position, and its type.
    Column(usize, Type),
    /// A constant, and its type.
    Literal(Value, Type),
    /// The commit time, as a `timestamptz`. It must be planned away or replaced before evaluation.
    Now,
    /// A function, its arguments and the type of its result. Build one with [`Expr::call`] or [`Expr::cast`].
    Call(Function, Vec<Expr>, Type),
    /// A conjunction. It is false if any term is false, even if another fails, so the order of the terms never matters.
    And(Vec<Expr>),
    /// A disjunction. It is true if any term is true, even if another fails.
    Or(Vec<Expr>),
    /// The result beside the first condition that is true, or else the last expression. All results have one type.
    Case(Vec<(Expr, Expr)>, Box<Expr>),
    /// The first choice that is not null. There is at least one choice, and all have the same type.
    Coalesce(Vec<Expr>),
}

impl Clone for Expr {
    fn clone(&self) -> Self {
        work::spend(size_of::<Self>());
        // A stored plan repeats the labels of an enum wherever it names the type.
        if let Self::Column(_, ty) | Self::Literal(_, ty) | Self::Call(_, _, ty) = self
            && let Some(definition) = ty.enum_type()
        {
            work::spend(definition.bytes());
        }
        match self {
            Self::Column(index, ty) => Self::Column(*index, *ty),
            Self::Literal(value, ty) => {
                work::spend(self.literal_bytes());
                Self::Literal(value.clone(), *ty)
            }
            Self::Now => Self::Now,
            Self::Call(function, arguments, ty) => Self::Call(*function, arguments.clone(), *ty),
            Self::And(terms) => Self::And(terms.clone()),
            Self::Or(terms) => Self::Or(terms.clone()),
            Self::Case(branches, otherwise) => Self::Case(branches.clone(), otherwise.clone()),
            Self::Coalesce(choices) => Self::Coalesce(choices.clone()),
        }
    }
}

impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl PartialOrd for Expr {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The order that would be derived: by variant, and then by fields. Plans sort terms by it, so it must not change.
impl Ord for Expr {
    fn cmp(&self, other: &Self) -> Ordering {
        work::spend(VISIT_UNITS);
        let variant = |expr: &Self| match expr {
            Self::Column(..) => 0,
            Self::Literal(..) => 1,
            Self::Now => 2,
            Self::Call(..) => 3,
            Self::And(_) => 4,
            Self::Or(_) => 5,
            Self::Case(..) => 6,
            Self::Coalesce(_) => 7,
        };
        match (self, other) {
            (Self::Column(a, a_type), Self::Column(b, b_type)) => (a, a_type).cmp(&(b, b_type)),
            (Self::Literal(a, a_type), Self::Literal(b, b_type)) => (a, a_type).cmp(&(b, b_type)),
            (Self::Call(f, a, a_type), Self::Call(g, b, b_type)) => (f, a, a_type).cmp(&(g, b, b_type)),
            (Self::And(a), Self::And(b)) | (Self::Or(a), Self::Or(b)) | (Self::Coalesce(a), Self::Coalesce(b)) => {
                a.cmp(b)
            }
            (Self::Case(a, a_else), Self::Case(b, b_else)) => (a, a_else).cmp(&(b, b_else)),
            _ => variant(self).cmp(&variant(other)),
        }
    }
}

impl Expr {
    /// A null literal of type `ty`.
    pub fn null(ty: Type) -> Self {
        Self::Literal(Value::Null, ty)
    }

    /// The literal `true` or `false`.
    pub fn boolean(value: bool) -> Self {
        Self::Literal(i64::from(value).into(), Type::Bool)
    }

    /// A literal of type `bigint`.
    pub fn bigint(value: i64) -> Self {
        Self::Literal(value.into(), Type::Int8)
    }

    /// A placeholder for the statement's parameter with this `number`, counted from 1. It lets one plan serve every
    /// execution of a prepared statement. Evaluating it fails, so [`Self::with_parameters`] must replace it first.
    pub fn parameter(number: usize, ty: Type) -> Self {
        Self::Call(Function::Parameter, vec![Self::bigint(number as i64)], ty)
    }

    /// A placeholder for `now()` in a query that runs at one time, which is not known yet. It is parameter 0.
    pub fn time_parameter() -> Self {
        Self::parameter(0, Type::TimestampTz)
    }

    /// Replaces each [placeholder](Self::parameter) by the one of `values` that has its number.
    pub fn with_parameters(mut self, values: &[Value]) -> Self {
        self.rewrite(&mut |part| {
            if let Self::Call(Function::Parameter, number, ty) = part {
                let number = number[0].as_word().expect("a parameter has a number");
                *part = Self::Literal(values[number as usize].clone(), *ty);
            }
        });
        self
    }

    /// The conjunction of `terms`, flattened.
    pub fn and(terms: impl IntoIterator<Item = Self>) -> Self {
        let terms: Vec<Self> = terms.into_iter().flat_map(Self::conjuncts).collect();
        <[Self; 1]>::try_from(terms).map_or_else(Self::And, |[only]| only)
    }

    /// The disjunction of `terms`, flattened.
    pub fn or(terms: impl IntoIterator<Item = Self>) -> Self {
        let terms: Vec<Self> =
            terms.into_iter().flat_map(|term| if let Self::Or(inner) = term { inner } else { vec![term] }).collect();
        <[Self; 1]>::try_from(terms).map_or_else(Self::Or, |[only]| only)
    }

    /// Compares with an expression of the same kind. [`Expr::call`] takes operands that need a cast.
    pub fn compare(self, comparison: Comparison, other: Self) -> Self {
        Self::Call(Function::Compare(comparison), vec![self, other], Type::Bool)
    }

    /// `self IS NULL`.
    pub fn test_null(self) -> Self {
        Self::Call(Function::IsNull, vec![self], Type::Bool)
    }

    /// `self IS TRUE`.
    pub fn test_true(self) -> Self {
        Self::Coalesce(vec![self, Self::boolean(false)])
    }

    /// Adds a bigint of microseconds to a timestamp. The addition saturates, so it never fails.
    pub fn shift(self, micros: Self) -> Self {
        Self::Call(Function::Time(TimeFunction::Shift), vec![self, micros], Type::TimestampTz)
    }

    /// Adds a constant to a bigint. The addition saturates, so it never fails.
    pub fn shift_count(self, by: i64) -> Self {
        Self::Call(Function::Time(TimeFunction::Shift), vec![self, Self::bigint(by)], Type::Int8)
    }

    /// Rounds a timestamp or a time to so many decimals of a second.
    pub fn round_time(self, decimals: u8) -> Self {
        let ty = self.ty();
        Self::Call(Function::Time(TimeFunction::RoundTime(decimals)), vec![self], ty).fold_top()
    }

    /// The value of a scalar subquery that has `count` rows, which fails if that is more than one. Like any failure,
    /// this matters only for the rows that read the value.
    pub fn unless_several(self, count: Self) -> Self {
        let message =
            Self::Literal("more than one row returned by a subquery used as an expression".into(), Type::Text);
        // Passing the count makes the call null for a row without a match, which lets the planner simplify outer joins.
        let failure = Self::Call(Function::Raise(Code::MoreThanOneRow), vec![message, count.clone()], self.ty());
        Self::Case(vec![(count.compare(Comparison::Gt, Self::bigint(1)), failure)], Box::new(self))
    }

    /// The square root of a `numeric` variance, rounded once to the variance's own scale.
    pub fn deviation(self) -> Self {
        Self::Call(Function::Math(crate::MathFunction::Deviation), vec![self], Type::Numeric(None))
    }

    /// This value, or an error for the rows where `condition` is true.
    pub fn failing_if(self, condition: Self, code: Code, message: &str) -> Self {
        let failure = Self::Call(Function::Raise(code), vec![Self::Literal(message.into(), Type::Text)], self.ty());
        Self::Case(vec![(condition, failure)], Box::new(self))
    }

    /// Converts the value to a form whose stored bytes compare as SQL compares the values.
    ///
    /// Few types need this. Intervals, and numerics and `bpchar`s without a fixed scale or length, have several
    /// representations of one value: `1.0 = 1.00` and `'1 day' = '24 hours'`. A type that is not
    /// [stored in order](Type::is_stored_in_order) becomes a value that is only useful as a sort key.
    pub fn canonical(self) -> Self {
        match self.ty() {
            Type::Numeric(None) | Type::Interval | Type::Char(None) | Type::Record => self.canonicalised(),
            ty if !ty.is_stored_in_order() => self.canonicalised(),
            _ => self,
        }
    }

    /// Converts values that will be compared with each other, so that they are equal exactly when their stored bytes
    /// are. Numerics whose scales are all known are padded to the largest scale, which usually changes only the
    /// literals.
    pub fn canonical_together(all: Vec<Self>) -> Vec<Self> {
        let scales: Option<Vec<i32>> = all.iter().map(|each| scale_of(each.ty())).collect();
        let largest = scales.and_then(|scales| scales.into_iter().max());
        let canonical = |each: Self| match (each.ty(), largest) {
            (ty, Some(_)) if scale_of(ty) == largest => each,
            (Type::Numeric(_), Some(scale)) => each.with_scale(Self::bigint(scale.into())).fold_top(),
            (Type::Numeric(_), _) => each.canonicalised(),
            _ => each.canonical(),
        };
        all.into_iter().map(canonical).collect()
    }

    /// The type of the expression's value.
    pub fn ty(&self) -> Type {
        work::spend(1);
        match self {
            Self::Column(_, ty) | Self::Literal(_, ty) | Self::Call(_, _, ty) => *ty,
            Self::Now => Type::TimestampTz,
            Self::And(_) | Self::Or(_) => Type::Bool,
            Self::Case(_, otherwise) => otherwise.ty(),
            Self::Coalesce(choices) => choices[0].ty(),
        }
    }

    /// The value of a literal that is a word.
    pub fn as_word(&self) -> Option<i64> {
        if let Self::Literal(Value::Word(word), _) = self { Some(*word) } else { None }
    }

    /// The value of a literal interval.
    pub fn as_interval(&self) -> Option<Interval> {
        if let Self::Literal(Value::Bytes(bytes), Type::Interval) = self { Some(Interval::decode(bytes)) } else { None }
    }

    /// The value of a literal string.
    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Literal(Value::Bytes(bytes), Type::Text | Type::Varchar(_) | Type::Name) => {
                str::from_utf8(bytes).ok()
            }
            _ => None,
        }
    }

    /// Splits nested `AND`s into their terms. Any other expression is its own only term.
    pub fn conjuncts(self) -> Vec<Self> {
        match self {
            Self::And(terms) => terms.into_iter().flat_map(Self::conjuncts).collect(),
            term => vec![term],
        }
    }

    /// The total length of the literals in the expression that are stored as bytes.
    pub fn literal_bytes(&self) -> usize {
        match self {
            Self::Literal(Value::Bytes(bytes), _) => bytes.len(),
            _ => self.children().map(Self::literal_bytes).sum(),
        }
    }

    /// The direct subexpressions, from left to right.
    pub fn children(&self) -> impl Iterator<Item = &Self> {
        work::spend(VISIT_UNITS);
        let (branches, rest): (&[(Self, Self)], &[Self]) = match self {
            Self::Column(..) | Self::Literal(..) | Self::Now => (&[], &[]),
            Self::Call(_, list, _) | Self::And(list) | Self::Or(list) | Self::Coalesce(list) => (&[], list),
            Self::Case(branches, otherwise) => (branches, std::slice::from_ref(otherwise)),
        };
        branches.iter().flat_map(|(condition, result)| [condition, result]).chain(rest)
    }

    /// The direct subexpressions, from left to right, for changing them.
    pub fn children_mut(&mut self) -> impl Iterator<Item = &mut Self> {
        work::spend(VISIT_UNITS);
        let (branches, rest): (&mut [(Self, Self)], &mut [Self]) = match self {
            Self::Column(..) | Self::Literal(..) | Self::Now => (&mut [], &mut []),
            Self::Call(_, list, _) | Self::And(list) | Self::Or(list) | Self::Coalesce(list) => (&mut [], list),
            Self::Case(branches, otherwise) => (branches, std::slice::from_mut(otherwise)),
        };
        branches.iter_mut().flat_map(|(condition, result)| [condition, result]).chain(rest)
    }

    /// Calls `visitor` on this expression and then on all its subexpressions, in pre-order.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Self)) {
        visitor(self);
        self.children().for_each(|child| child.visit(visitor));
    }

    /// Calls `rewriter` on all subexpressions and then on this expression, in post-order.
    pub fn rewrite(&mut self, rewriter: &mut impl FnMut(&mut Self)) {
        self.children_mut().for_each(|child| child.rewrite(rewriter));
        rewriter(self);
    }

    /// Whether `test` holds for this expression or any part of it.
    pub fn any(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self) || self.children().any(|child| child.any(test))
    }

    /// Whether the expression computes with values that are stored as bytes, such as text, `jsonb` or numerics. Such a
    /// step takes tens of nanoseconds for each row or more, where a step on words or a comparison takes about one.
    pub fn is_costly(&self) -> bool {
        use Function::*;
        let is_bytes = |expr: &Self| expr.ty().layout() == Layout::Bytes;
        self.any(&|part| match part {
            Self::Call(Not | IsNull | Compare(_) | Same | In | NullIf | Greatest | Least, ..) => false,
            Self::Call(_, arguments, _) => is_bytes(part) || arguments.iter().any(is_bytes),
            _ => false,
        })
    }

    /// Whether `now()` occurs anywhere in the expression.
    pub fn mentions_now(&self) -> bool {
        self.any(&|part| matches!(part, Self::Now))
    }

    /// Puts `time` in place of `now()`.
    pub fn replace_now(&mut self, time: &Self) {
        self.rewrite(&mut |part| {
            if *part == Self::Now {
                part.clone_from(time);
            }
        });
    }

    /// The positions of the columns that the expression reads.
    pub fn columns(&self) -> BTreeSet<usize> {
        let mut columns = BTreeSet::new();
        self.visit(&mut |part| {
            if let Self::Column(index, _) = part {
                work::spend(VISIT_UNITS);
                columns.insert(*index);
            }
        });
        columns
    }

    /// Replaces each reference to column `index` with one to column `moved(index)`.
    pub fn remap(self, mut moved: impl FnMut(usize) -> usize) -> Self {
        self.substitute(|index, ty| Self::Column(moved(index), ty))
    }

    /// Puts `definition(index, type)` in place of each column.
    pub fn substitute(mut self, mut definition: impl FnMut(usize, Type) -> Self) -> Self {
        self.rewrite(&mut |part| {
            if let Self::Column(index, ty) = *part {
                *part = definition(index, ty);
            }
        });
        self
    }

    fn canonicalised(self) -> Self {
        let ty = match self.ty() {
            Type::Interval => Type::Interval,
            Type::Jsonb | Type::Char(_) | Type::Record => Type::Text,
            Type::Array(_) => Type::Bytea,
            _ => Type::Numeric(None),
        };
        match self {
            Self::Call(Function::Canonical, ..) => self,
            _ => Self::Call(Function::Canonical, vec![self], ty).fold_top(),
        }
    }
}

impl std::ops::Not for Expr {
    type Output = Self;

    fn not(self) -> Self {
        Self::Call(Function::Not, vec![self], Type::Bool)
    }
}
