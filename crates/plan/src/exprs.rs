//! Helpers for expressions: their normal form, substitution, and estimates of selectivity.

use std::collections::BTreeSet;

use deltaflow_ir::{Graph, Relation, Selection};
use deltaflow_model::{Layout, Type, Value};
use deltaflow_scalar::{Comparison, Expr, Function, Map};

/// The terms of an `AND` of `predicates`, in a form and an order that do not depend on how they were written.
pub(crate) fn conjuncts(predicates: impl IntoIterator<Item = Expr>) -> Vec<Expr> {
    let terms = predicates.into_iter().flat_map(|predicate| normal(predicate).conjuncts()).flat_map(factor);
    let terms: BTreeSet<Expr> = terms.filter(|term| *term != Expr::boolean(true)).collect();
    terms.into_iter().collect()
}

/// Sorts the operands of `AND`, `OR` and comparisons, so that equivalent spellings become equal.
fn normal(mut predicate: Expr) -> Expr {
    predicate.rewrite(&mut |part| match part {
        Expr::And(terms) | Expr::Or(terms) => terms.sort(),
        Expr::Call(Function::Compare(comparison), sides, _) if sides[0] > sides[1] => {
            sides.swap(0, 1);
            *comparison = comparison.flipped();
        }
        _ => {}
    });
    predicate
}

/// Factors the common terms out of an `OR`. `(a AND b) OR (a AND c)` becomes `a` and `b OR c`, so `a` can be a join
/// key.
fn factor(term: Expr) -> Vec<Expr> {
    let Expr::Or(choices) = &term else { return vec![term] };
    let choices: Vec<Vec<Expr>> = choices.iter().map(|choice| choice.clone().conjuncts()).collect();
    let is_common = |part: &&Expr| choices.iter().all(|choice| choice.contains(part));
    let mut common: Vec<Expr> = choices.iter().take(1).flatten().filter(is_common).cloned().collect();
    if common.is_empty() {
        return vec![term];
    }
    let rests = choices.into_iter().map(|choice| Expr::and(choice.into_iter().filter(|part| !common.contains(part))));
    common.push(Expr::or(rests).fold());
    common
}

/// Folds constants in `expr`, and removes null tests and `coalesce` where `nullable` shows that a value cannot be null.
///
/// A test of a value that can fail may be all that reports the failure. So it stays, unless the value is among those
/// that are `computed` for the same rows anyway.
pub(crate) fn simplify(mut expr: Expr, nullable: &impl Fn(usize) -> bool, computed: &[Expr]) -> Expr {
    let is_needless = |tested: &Expr| {
        !tested.nullable(nullable) && (!tested.can_fail() || computed.iter().any(|value| is_or_converts(value, tested)))
    };
    expr.rewrite(&mut |part| match part {
        Expr::Call(Function::IsNull, operands, _) if is_needless(&operands[0]) => *part = Expr::boolean(false),
        Expr::Coalesce(choices) if !choices[0].nullable(nullable) => *part = choices.swap_remove(0),
        _ => {}
    });
    expr.fold()
}

/// Whether `value` is `source`, perhaps converted to another type.
fn is_or_converts(value: &Expr, source: &Expr) -> bool {
    value == source
        || matches!(value, Expr::Call(Function::Cast | Function::Relabel, from, _) if is_or_converts(&from[0], source))
}

/// `expr` with each column replaced by its definition.
pub(crate) fn inline(expr: &Expr, definitions: &[Expr]) -> Expr {
    expr.clone().substitute(|index, _| definitions[index].clone())
}

/// Rewrites `map`, which reads the output of a projection with these `definitions`, to read the projection's input.
pub(crate) fn inline_map(map: &Map, definitions: &[Expr]) -> Map {
    let inline_all = |exprs: &[Expr]| exprs.iter().map(|expr| inline(expr, definitions).fold()).collect::<Vec<_>>();
    Map { filter: conjuncts(inline_all(&map.filter)), project: inline_all(&map.project) }
}

pub(crate) fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<usize> {
    exprs.into_iter().flat_map(Expr::columns).collect()
}

pub(crate) fn as_column(expr: &Expr) -> Option<usize> {
    if let Expr::Column(index, _) = expr { Some(*index) } else { None }
}

/// Column references for values that are only passed along. Any type with the right layout will do for those.
pub(crate) fn opaque_columns(layouts: &[Layout]) -> Vec<Expr> {
    let ty = |layout: &Layout| if *layout == Layout::Word { Type::Int8 } else { Type::Text };
    layouts.iter().enumerate().map(|(index, layout)| Expr::Column(index, ty(layout))).collect()
}

/// The filter that keeps the `rows` of one view, which are those of its node that begin with its parameter values.
pub(crate) fn instance_filter(graph: &Graph, rows: &Selection) -> Vec<Expr> {
    let is_ours = |(key, value): (Expr, &Value)| Expr::Literal(value.clone(), key.ty()).compare(Comparison::Eq, key);
    conjuncts(opaque_columns(graph.layouts(rows.node)).into_iter().zip(&rows.instance).map(is_ours))
}

/// The two sides of `=` or of `IS NOT DISTINCT FROM`, and whether null matches null.
pub(crate) fn as_equality(predicate: &Expr) -> Option<(&Expr, &Expr, bool)> {
    match predicate {
        Expr::Call(Function::Compare(Comparison::Eq), sides, _) => Some((&sides[0], &sides[1], false)),
        Expr::Call(Function::Same, sides, _) => Some((&sides[0], &sides[1], true)),
        _ => None,
    }
}

/// The expression `left = right` by representation, under which null matches null.
pub(crate) fn same(left: Expr, right: Expr) -> Expr {
    Expr::Call(Function::Same, vec![left, right], Type::Bool)
}

pub(crate) fn case(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    Expr::Case(vec![(condition, then)], Box::new(otherwise))
}

/// Calls a function that is known to take these arguments.
pub(crate) fn call<const N: usize>(name: &str, arguments: [Expr; N]) -> Expr {
    Expr::call(name, arguments.into()).expect("the planner's own calls are well typed")
}

/// Whether any expression in `relation` or below it can fail.
pub(crate) fn can_fail(relation: &Relation) -> bool {
    relation.parts().into_iter().any(|part| part.operator().exprs().into_iter().any(Expr::can_fail))
}

/// Whether the outermost call of `expr` can fail for operands that do not.
pub(crate) fn fails_itself(expr: &Expr) -> bool {
    let mut outermost = expr.clone();
    outermost.children_mut().for_each(|operand| *operand = operand.clone().or_null());
    outermost.can_fail()
}

/// Whether `expr` is a call that matches a regular expression, which for one long text may exceed a view's budget.
pub(crate) fn matches_pattern(expr: &Expr) -> bool {
    matches!(expr, Expr::Call(function, ..) if function.of_text().is_some_and(|(function, _)| function.takes_regex()))
}

/// Whether no row can pass this term of a filter.
pub(crate) fn is_never_true(term: &Expr) -> bool {
    matches!(term, Expr::Literal(Value::Null | Value::Word(0), _))
}

/// Whether `filter` has a term that cannot fail, and also its negation. `NOT IN` looks for nulls in its subquery, which
/// often has `IS NOT NULL` for that very reason.
pub(crate) fn is_contradictory(filter: &[Expr]) -> bool {
    let terms = BTreeSet::from_iter(filter);
    let is_denied = |term: &Expr| matches!(term, Expr::Call(Function::Not, negated, _) if terms.contains(&negated[0]));
    filter.iter().any(|term| is_denied(term) && !term.can_fail())
}

/// The position of `item` in `list`. The item is appended if the list lacks it.
pub(crate) fn intern<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

/// A filter that passes a smaller fraction of rows than this saves more later on than a copy of its output costs.
pub(crate) const SELECTIVE: f64 = 0.5;

/// Estimates the fraction of rows that pass all of `filter` from fixed factors. `estimate.rs` refines this with
/// statistics. The choice of what to share does not, since even the most selective copy has to test every row.
pub(crate) fn selectivity(filter: &[Expr]) -> f64 {
    filter.iter().map(term_selectivity).product()
}

fn term_selectivity(term: &Expr) -> f64 {
    const EQUAL: f64 = 0.1;
    match term {
        Expr::And(terms) => selectivity(terms),
        Expr::Or(terms) => 1.0 - terms.iter().map(|term| 1.0 - term_selectivity(term)).product::<f64>(),
        Expr::Call(Function::Not, operands, _) => 1.0 - term_selectivity(&operands[0]),
        Expr::Call(Function::IsNull, ..) => 0.0,
        Expr::Call(Function::Compare(Comparison::Eq) | Function::Same, ..) => EQUAL,
        Expr::Call(Function::Compare(Comparison::Ne), ..) => 1.0 - EQUAL,
        Expr::Call(Function::In, operands, _) => (EQUAL * (operands.len() - 1) as f64).min(0.5),
        _ => 1.0 / 3.0,
    }
}
