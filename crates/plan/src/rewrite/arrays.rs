//! Turns a join on an array's elements, by `= ANY`, `@>`, `<@` or `&&`, into a join on an equality.
//!
//! For a search of one value, the row that has the array is repeated for each of its distinct elements. A value equals
//! at most one of those, so each pair still comes once. A join that must keep each left row once cannot repeat it, and
//! two arrays may share several elements. These cases go through *links*: the distinct pairs of operands that pass the
//! original test, which are found by their elements. Each row is then matched with the links of its own operand.

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::ArrayFunction::{ArrayContains, ArrayOverlaps, ArrayPosition, MakeArray, Subscript};
use deltaflow_scalar::{Coercion, Comparison, Expr, Function, TextFunction};

use super::sides::{JoinedSides, SideSplit};
use crate::exprs::{call, can_fail, conjuncts, is_never_true, same};

/// A test of an `array` of one side against an operand of the other. Each reads its own side's columns.
struct ArraySearch {
    kind: ArraySearchKind,
    array: Expr,
    sought: Expr,
    is_array_on_right: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum ArraySearchKind {
    /// Some element is not distinct from a value.
    Value,
    /// The array contains another.
    All,
    /// The array overlaps another.
    Any,
}

/// Rewrites a join, or the filter of an inner join.
pub(super) fn join_on_elements(relation: &Relation) -> Option<Relation> {
    if !relation.operator().exprs().into_iter().any(searches) {
        return None;
    }
    let mut join = JoinedSides::of_any(relation)?;

    // In a join of several tables, the search may be between two that are both on one side.
    let split = join.split();
    if join.kind == JoinType::Inner {
        let (own, others): (Vec<Expr>, _) = join.terms.iter().cloned().partition(|term| split.is_left(term));
        if let Some(left) = join_on_elements(&join.left.clone().filter(Expr::and(own))) {
            join = JoinedSides { left, terms: others, ..join };
            return Some(by_elements(join.clone()).unwrap_or_else(|| join.rebuilt()));
        }
    }
    by_elements(join)
}

fn searches(expr: &Expr) -> bool {
    expr.any(&|part| matches!(part, Expr::Call(Function::Array(ArrayPosition | ArrayContains | ArrayOverlaps), ..)))
}

fn by_elements(mut join: JoinedSides) -> Option<Relation> {
    if !join.has_many_pairs() || can_fail(&join.left) || can_fail(&join.right) {
        return None;
    }
    let split = join.split();
    join.terms = conjuncts(join.terms.into_iter().flat_map(spelled_out));
    let found = |(at, term)| Some((at, ArraySearch::of(term, split)?));
    let (at, search) = join.terms.iter().enumerate().find_map(found)?;
    join.terms.remove(at);

    let [left, right] = match search.kind {
        ArraySearchKind::Value if search.is_array_on_right => {
            let element;
            (join.right, element) = distinct_elements(&join.right, &search.array);
            Expr::canonical_together(vec![search.sought, element]).try_into().ok()?
        }
        ArraySearchKind::Value if join.kind == JoinType::Inner => {
            let (repeated, element) = distinct_elements(&join.left, &search.array);
            join.widen_left(repeated);
            Expr::canonical_together(vec![element, search.sought]).try_into().ok()?
        }
        _ => {
            let links = search.links(&join)?;
            let linked = |column| SideSplit(join.right.width()).on_pair(&links.column(column));
            let mut operands = [(search.array, linked(0)), (search.sought, linked(1))];
            operands.rotate_left(usize::from(search.is_array_on_right));
            let [(left, linked_left), (right, linked_right)] = operands;
            join.right = join.right.join(links, JoinType::Inner, same(right, linked_right));
            [left, linked_left]
        }
    };
    join.terms.push(same(left, join.split().on_pair(&right)));
    Some(join.rebuilt())
}

/// Terms that are all true exactly if `term` is, and in which a search of one value stands alone.
fn spelled_out(term: Expr) -> Vec<Expr> {
    match &term {
        // `= ANY` is bound as a `CASE` in which only one branch is true.
        Expr::Case(branches, otherwise) if searches(&term) && is_never_true(otherwise) => {
            let mut open = branches.iter().enumerate().filter(|(_, (_, result))| !is_never_true(result));
            let (Some((at, (condition, result))), None) = (open.next(), open.next()) else { return vec![term] };
            let choices = |test: &Expr| if let Expr::Or(choices) = test { choices.clone() } else { vec![test.clone()] };
            let earlier = branches[..at].iter().flat_map(|(test, _)| choices(test)).map(|test| !test.test_true());
            let terms = Vec::from_iter(earlier.chain([condition.clone(), result.clone()]));
            // A `CASE` may be there to keep its later parts from failing.
            if terms.iter().all(fails_only_by_size) { terms } else { vec![term] }
        }
        Expr::Call(Function::Array(function @ (ArrayContains | ArrayOverlaps)), operands, _) => {
            let only = |at: usize| match &operands[at] {
                Expr::Call(Function::Array(MakeArray), values, _) if values.len() == 1 => Some((1 - at, &values[0])),
                _ => None,
            };
            let found = only(1).or_else(|| only(0).filter(|_| *function == ArrayOverlaps));
            let Some((array, value)) = found else { return vec![term] };
            vec![!value.clone().test_null(), !position(&operands[array], value).test_null()]
        }
        _ => vec![term],
    }
}

impl ArraySearch {
    fn of(term: &Expr, split: SideSplit) -> Option<Self> {
        let (kind, operands) = match term {
            Expr::Call(Function::Array(ArrayContains), operands, _) => (ArraySearchKind::All, operands),
            Expr::Call(Function::Array(ArrayOverlaps), operands, _) => (ArraySearchKind::Any, operands),
            Expr::Call(Function::Not, negated, _) => {
                let Expr::Call(Function::IsNull, tested, _) = &negated[0] else { return None };
                let Expr::Call(Function::Array(ArrayPosition), operands, _) = &tested[0] else { return None };
                (ArraySearchKind::Value, operands)
            }
            _ => return None,
        };
        let [array, sought] = &operands[..] else { return None };
        split.one_of_each(array, sought)?;
        let own = |operand: &Expr| if split.is_right(operand) { split.on_right(operand) } else { operand.clone() };
        let is_usable = matches!(array.ty(), Type::Array(_)) && fails_only_by_size(term) && !term.mentions_now();
        is_usable.then(|| Self {
            kind,
            array: own(array),
            sought: own(sought),
            is_array_on_right: split.is_right(array),
        })
    }

    /// Each distinct array, followed by each distinct operand of the other side with which it passes the test.
    fn links(&self, join: &JoinedSides) -> Option<Relation> {
        let mut sides = [join.left.clone(), join.right.clone()];
        sides.rotate_left(usize::from(self.is_array_on_right));
        let [arrays, others] = sides;
        let arrays = arrays.project(vec![self.array.clone()]).distinct();
        let others = others.project(vec![self.sought.clone()]).distinct();
        let array = arrays.column(0);
        let other = others.column(0);

        // An array that contains another has its first element. That of an empty array is null, and is matched by
        // reading one element past the end.
        let (arrays, element) = elements(&arrays, &array, i64::from(self.kind == ArraySearchKind::All));
        let (others, sought) = match self.kind {
            ArraySearchKind::Value => (others, other.clone()),
            ArraySearchKind::All => (others, subscript(&other, Expr::bigint(1))),
            ArraySearchKind::Any => elements(&others, &other, 0),
        };
        let split = SideSplit(arrays.width());
        let operands = vec![array, split.on_pair(&other)];
        let passes = match self.kind {
            ArraySearchKind::Value => Expr::boolean(true),
            ArraySearchKind::All => Expr::Call(Function::Array(ArrayContains), operands.clone(), Type::Bool),
            ArraySearchKind::Any => !element.clone().test_null(),
        };
        let [element, sought] = Expr::canonical_together(vec![element, split.on_pair(&sought)]).try_into().ok()?;
        Some(
            arrays
                .join(others, JoinType::Inner, Expr::and([same(element, sought), passes]))
                .project(operands)
                .distinct(),
        )
    }
}

/// Repeats each of `rows` for each element of `array`, and for `extra` nulls. Also returns the element.
fn elements(rows: &Relation, array: &Expr, extra: i64) -> (Relation, Expr) {
    let count = call("cardinality", [array.clone()]).shift_count(extra);
    let repeated = Relation::from(Operator::Series { input: rows.clone().extend([count]), count: rows.width() });
    let element = subscript(array, repeated.column(rows.width() + 1));
    (repeated, element)
}

/// Like [`elements`], for only the first of each set of equal elements.
fn distinct_elements(rows: &Relation, array: &Expr) -> (Relation, Expr) {
    let (repeated, element) = elements(rows, array, 0);
    let is_first = position(array, &element).compare(Comparison::Eq, repeated.column(rows.width() + 1));
    (repeated.filter(is_first), element)
}

fn subscript(array: &Expr, at: Expr) -> Expr {
    let ty = array.ty().element().expect("it is an array");
    Expr::Call(Function::Array(Subscript), vec![array.clone(), at], ty)
}

fn position(array: &Expr, value: &Expr) -> Expr {
    Expr::Call(Function::Array(ArrayPosition), vec![array.clone(), value.clone()], Type::Int4)
}

/// Whether `expr` can fail only by making an array that is too large.
fn fails_only_by_size(expr: &Expr) -> bool {
    let mut rest = expr.clone();
    let mut are_operands_safe = true;
    rest.rewrite(&mut |part| {
        let makes_array = match &*part {
            Expr::Call(Function::Cast, from, to @ Type::Array(_)) => {
                from[0].clone().cast(*to, Coercion::Implicit).is_ok()
            }
            Expr::Call(Function::Array(MakeArray) | Function::Text(TextFunction::StringToArray), ..) => true,
            _ => false,
        };
        if makes_array {
            are_operands_safe &= !part.children().any(Expr::can_fail);
            *part = Expr::null(part.ty());
        }
    });
    are_operands_safe && !rest.can_fail()
}
