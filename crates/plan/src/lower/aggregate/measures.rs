//! Decomposes aggregate functions into *measures* (sums, extremes and lists) and an expression over their values.
//!
//! For example, `avg(x)` needs two measures, the sum of `x` and the count of non-null `x`, and divides one by the
//! other.
//!
//! Invariant: each measure is exact, so a result depends on the current rows, and not on their order or on rows that
//! have come and gone.

use deltaflow_ir::{Aggregate, AggregateFunction, Fold, Percentile};
use deltaflow_model::{Type, float_to_word};
use deltaflow_scalar::{Coercion, Comparison, Expr};

use crate::exprs::{call, case, inline, intern};

/// A value that a node can maintain for each group.
#[derive(Clone, Debug, PartialEq)]
pub(in crate::lower) struct Measure {
    pub(in crate::lower) kind: MeasureKind,
    /// The expression whose values are combined.
    pub(super) of: Expr,
    /// If set, each distinct value of this expression counts once, and `of` reads that value as its only column.
    pub(in crate::lower) distinct: Option<Expr>,
}

/// How a measure combines its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::lower) enum MeasureKind {
    /// The sum of integers or numerics, with null and `NaN` as zero.
    Sum,
    Least,
    Greatest,
    List,
    Percentile(Percentile),
    /// The most frequent value. Of several, it is the greatest if `descending`, and otherwise the least.
    Mode {
        descending: bool,
    },
}

/// Returns the measures, and each call as an expression over `keys` columns followed by one for each measure. In a
/// group with no rows, which only a keyless aggregate has, every measure is null. If it `widens`, every `sum` of integers
/// is kept as a numeric.
pub(super) fn decompose(calls: &[Aggregate], keys: usize, widens: bool) -> (Vec<Measure>, Vec<Expr>) {
    let mut measures = Vec::new();
    let results = calls
        .iter()
        .map(|call| MeasureBuilder { measures: &mut measures, keys, distinct: None }.call(call, widens))
        .collect();
    (measures, results)
}

/// An expression for `aggregate` as a window function.
///
/// `fold` is called for each measure that the aggregate needs, with a constructor for the [`Fold`] and the expression
/// to fold. It returns an expression that reads the fold's result.
pub fn aggregate_over_frame(aggregate: &Aggregate, mut fold: impl FnMut(fn(usize) -> Fold, Expr) -> Expr) -> Expr {
    let (measures, results) = decompose(std::slice::from_ref(aggregate), 0, false);
    let keep = |Measure { kind, of, .. }| match kind {
        MeasureKind::Sum => fold(Fold::Sum, of),
        MeasureKind::List | MeasureKind::Percentile(_) | MeasureKind::Mode { .. } => {
            unreachable!("the binder refuses {kind:?} a window")
        }
        MeasureKind::Least => fold(Fold::Least, of),
        MeasureKind::Greatest => fold(Fold::Greatest, of),
    };
    inline(&results[0], &measures.into_iter().map(keep).collect::<Vec<_>>())
}

impl Measure {
    /// The number of rows in a group.
    pub(in crate::lower) fn count_rows() -> Self {
        Self { kind: MeasureKind::Sum, of: Expr::bigint(1), distinct: None }
    }

    /// Whether the measure has an element for each row, so that no rows can be combined ahead of it.
    pub(in crate::lower) fn needs_every_row(&self) -> bool {
        matches!(self.kind, MeasureKind::List | MeasureKind::Percentile(_) | MeasureKind::Mode { .. })
            && self.distinct.is_none()
    }

    /// Whether the measure is a minimum or a maximum.
    pub(in crate::lower) fn is_extreme(&self) -> bool {
        matches!(self.kind, MeasureKind::Least | MeasureKind::Greatest)
    }

    pub(in crate::lower) fn ty(&self) -> Type {
        match (self.kind, self.of.ty()) {
            (MeasureKind::Sum, Type::Numeric(_)) => Type::Numeric(None),
            (MeasureKind::Sum, _) => Type::Int8,
            (_, ty) => ty,
        }
    }
}

/// Collects the measures of one aggregate call.
struct MeasureBuilder<'a> {
    measures: &'a mut Vec<Measure>,
    keys: usize,
    distinct: Option<Expr>,
}

impl MeasureBuilder<'_> {
    /// Adds the measures that `call` needs, and returns the expression that computes its result from them.
    fn call(mut self, call: &Aggregate, widens: bool) -> Expr {
        use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, List, Max, Min, Mode, Percentile, Sum, Total};
        let mut value = call.filtered_argument();
        let original = value.clone();
        if call.distinct && matches!(call.function, Count | Sum | Avg | List) {
            // The canonical form of an interval has lost its months and days, which a sum needs.
            let sums_intervals = call.function != Count && value.ty() == Type::Interval;
            let distinct = self.distinct.insert(if sums_intervals { value } else { value.canonical() });
            value = Expr::Column(0, distinct.ty());
        }
        let is_present = match (&call.filter, &self.distinct) {
            (Some(filter), None) => Expr::and([filter.clone(), !call.argument.clone().test_null()]),
            _ => !value.clone().test_null(),
        };
        let is_numeric = matches!(value.ty(), Type::Numeric(_));
        let result = match call.function {
            Count => return self.count(is_present),
            List => return self.measure(MeasureKind::List, value),
            Percentile(percentile) => return self.measure(MeasureKind::Percentile(percentile), value),
            Mode { descending } => return self.measure(MeasureKind::Mode { descending }, value),
            Min => return self.measure(MeasureKind::Least, value),
            Max => return self.measure(MeasureKind::Greatest, value),
            BoolAnd => !self.any(!value),
            BoolOr => self.any(value),
            Sum if is_numeric => self.numeric_sum(value, original),
            Sum if widens && call.ty() == Type::Int8 => cast(self.wide_sum(value), Type::Int8),
            Sum | Total => self.total(value, call.ty()),
            Avg if is_numeric => self.numeric_sum(value, original).mean(self.count(is_present.clone())),
            Avg if matches!(value.ty(), Type::Float4 | Type::Float8) => {
                self.total(value, Type::Float8).mean(self.count(is_present.clone()))
            }
            Avg => self.total(value, call.ty()).mean(self.count(is_present.clone())),
        };
        let nothing = Expr::null(result.ty());
        case(self.any(is_present), result, nothing)
    }

    /// The sum of `value`, as a value of type `ty`.
    fn total(&mut self, value: Expr, ty: Type) -> Expr {
        match value.ty() {
            _ if matches!(ty, Type::Numeric(_)) => self.wide_sum(value),
            Type::Float4 | Type::Float8 => self.float_sum(value, ty),
            Type::Interval => {
                let [months, days, micros] = value.split_interval();
                Expr::join_interval(
                    self.measure(MeasureKind::Sum, months),
                    self.measure(MeasureKind::Sum, days),
                    self.wide_sum(micros),
                )
            }
            _ => cast(self.measure(MeasureKind::Sum, value), ty),
        }
    }

    /// Sums numerics. The sum has the greatest scale among the `original` values. `DISTINCT` strips `value` of its
    /// scale, so the scale is measured separately. The `NaN`s are counted, so that the sum recovers when the last has gone.
    fn numeric_sum(&mut self, value: Expr, original: Expr) -> Expr {
        let may_be_nan = original.may_be_nan();
        let scale = match original.ty() {
            Type::Numeric(Some((_, scale))) => Expr::Literal(i64::from(scale).into(), Type::Int4),
            _ => {
                let mut every_row = MeasureBuilder { measures: self.measures, keys: self.keys, distinct: None };
                every_row.measure(MeasureKind::Greatest, call("scale", [original]))
            }
        };
        let sum = self.measure(MeasureKind::Sum, value.clone()).with_scale(scale);
        if may_be_nan { case(self.any(value.test_nan()), Expr::nan(sum.ty()), sum) } else { sum }
    }

    /// Sums integers as a numeric, which no number of rows can overflow.
    fn wide_sum(&mut self, value: Expr) -> Expr {
        self.measure(MeasureKind::Sum, cast(value, Type::Numeric(None)))
    }

    /// Sums floats exactly, by summing the finite ones as numerics and counting the infinities. NaN counts as both
    /// infinities, since their sum is NaN.
    fn float_sum(&mut self, value: Expr, ty: Type) -> Expr {
        let float = |float: f64| Expr::Literal(float_to_word(float).into(), ty);
        let equals = |special| value.clone().compare(Comparison::Eq, float(special));
        let [rises, falls] =
            [f64::INFINITY, f64::NEG_INFINITY].map(|end| self.any(Expr::or([equals(end), equals(f64::NAN)])));
        let finite = cast(self.measure(MeasureKind::Sum, value.exact_numeric()), ty);
        let specials = vec![
            (Expr::and([rises.clone(), falls.clone()]), float(f64::NAN)),
            (rises, float(f64::INFINITY)),
            (falls, float(f64::NEG_INFINITY)),
        ];
        Expr::Case(specials, Box::new(finite))
    }

    fn any(&mut self, condition: Expr) -> Expr {
        self.count(condition).compare(Comparison::Gt, Expr::bigint(0))
    }

    fn count(&mut self, condition: Expr) -> Expr {
        let count = self.measure(MeasureKind::Sum, case(condition, Expr::bigint(1), Expr::bigint(0)).fold());
        Expr::Coalesce(vec![count, Expr::bigint(0)])
    }

    /// Adds a measure unless an equal one exists, and returns the column that will hold its value.
    fn measure(&mut self, kind: MeasureKind, of: Expr) -> Expr {
        let measure = Measure { kind, of, distinct: self.distinct.clone() };
        let ty = measure.ty();
        Expr::Column(self.keys + intern(self.measures, measure), ty)
    }
}

fn cast(value: Expr, to: Type) -> Expr {
    value.cast(to, Coercion::Explicit).expect("a number can be cast to any kind of number")
}
