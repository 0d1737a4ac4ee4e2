//! Corrects the bounds of `RANGE` frames that release 0.1.0 bound, and that its views still hold.
//!
//! Invariant: the correction reads only the stored relation, and changes only the expressions of bounds. So every node
//! makes the same one, and a view reads nothing that it did not read before.
//! See `journal/bug-found-451-range-frames-at-the-extremes.md`.

use deltaflow_ir::{Edge, Framing, Operator, Relation};
use deltaflow_model::{Code, Type};
use deltaflow_scalar::{Coercion, Comparison, Expr, Function, TimeFunction};

use crate::exprs::intern;

/// The relation with the bounds that the binder gives today. One that has those already is returned as it is.
pub(crate) fn with_corrected_frames(relation: &Relation) -> Relation {
    if !relation.parts().into_iter().any(|part| corrected(part.operator()).is_some()) {
        return relation.clone();
    }
    relation.rewrite(|_, operator| corrected(&operator).unwrap_or_else(|| operator.into()))
}

/// If `operator` has a wrong bound, its replacement. The right bounds are further columns of its input.
fn corrected(operator: &Operator) -> Option<Relation> {
    let Operator::Frames { input, framing } = operator else { return None };
    let Operator::Project { input: source, exprs } = input.operator() else { return None };
    let key = framing.order.first()?;
    let mut calls = framing.calls.clone();
    let mut added = Vec::new();
    for call in &mut calls {
        for (edge, is_start) in [(&mut call.start, true), (&mut call.end, false)] {
            if let Edge::Value { of, bound } = *edge
                && let Some(pair) =
                    corrected_bound(exprs[key.column].ty(), &exprs[of], &exprs[bound], is_start != key.descending)
            {
                let [of, bound] = pair.map(|expr| exprs.len() + intern(&mut added, expr.canonical()));
                *edge = Edge::Value { of, bound };
            }
        }
    }
    if added.is_empty() {
        return None;
    }
    let results = exprs.len() + added.len();
    let framed = source.clone().project([exprs.clone(), added].concat()).framed(Framing { calls, ..framing.clone() });
    Some(framed.select((0..exprs.len()).chain(results..results + framing.calls.len())))
}

/// If `bound` is wrong, what is to be compared with what in place of `of` and `bound`. `ordered` is the type of the
/// window's order, and `is_lower` says whether the bound is the frame's least value or its greatest.
fn corrected_bound(ordered: Type, of: &Expr, bound: &Expr, is_lower: bool) -> Option<[Expr; 2]> {
    let sum = if let Expr::Call(Function::Canonical, inner, _) = bound { &inner[0] } else { bound };
    let Expr::Call(function, operands, ty) = sum else { return None };
    let [value, offset] = &operands[..] else { return None };
    match (function, ordered) {
        // A lower bound above the greatest bigint, or an upper one below the least, stopped there and took in that value.
        (Function::Time(TimeFunction::Shift), Type::Int8) => {
            let inwards = if is_lower { 1 } else { -1 };
            offset.as_word().filter(|offset| offset.signum() == inwards)?;
            let exact = |number: Expr| number.cast(Type::Numeric(None), Coercion::Implicit).ok();
            let value = exact(value.clone())?;
            Some([value.clone(), exact(Expr::call("+", vec![value, offset.clone()]).ok()?)?])
        }
        // An infinite offset from the opposite infinity gave NaN.
        (Function::Add, Type::Float4 | Type::Float8) => {
            let infinity = |is_negative| Expr::parse(if is_negative { "-Infinity" } else { "Infinity" }, *ty).ok();
            let is_negative = [true, false].into_iter().find(|&sign| infinity(sign).as_ref() == Some(offset))?;
            let is_opposite = value.clone().compare(Comparison::Eq, infinity(!is_negative)?);
            Some([of.clone(), Expr::Case(vec![(is_opposite, infinity(is_lower)?)], Box::new(sum.clone()))])
        }
        // Days and months counted in an offset from a time of day. Without them, the offset may be negative.
        (Function::Add, Type::Time) => {
            let interval = offset.as_interval().filter(|interval| interval.months != 0 || interval.days != 0)?;
            let is_negative = interval.span().signum() * i128::from(interval.micros.signum()) < 0;
            let offset = Expr::parse(&format!("{} microseconds", interval.micros), *ty).ok()?;
            let mut bound = Expr::call("+", vec![value.clone(), offset]).ok()?;
            if is_negative {
                let message = "a frame's offset must not be negative";
                bound = bound.failing_if(!value.clone().test_null(), Code::InvalidArgument, message);
            }
            Some([of.clone(), bound])
        }
        _ => None,
    }
}
