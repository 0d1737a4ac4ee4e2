//! Turns a join on an array's elements, by `= ANY`, `@>`, `<@` or `&&`, into a join on an equality.
//!
//! For a search of one value, the row that has the array is repeated for each of its distinct elements. A value equals
//! at most one of those, so each pair still comes once. A join that must keep each left row once cannot repeat it, and
//! two arrays may share several elements. These cases go through *links*: the distinct pairs of operands that pass the
//! original test, which are found by their elements and the join's keys. Each row is then matched with its own links.

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::Type;
use deltaflow_scalar::ArrayFunction::{ArrayContains, ArrayOverlaps, ArrayPosition, MakeArray, Slice, Subscript};
use deltaflow_scalar::{Coercion, Expr, Function, TextFunction};

use super::sides::{JoinedSides, SideSplit, inline_small, is_harmless};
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
            (join.right, element) = elements(&join.right, &search.array.sorted_set(), 0);
            Expr::canonical_together(vec![search.sought, element]).try_into().ok()?
        }
        ArraySearchKind::Value if join.kind == JoinType::Inner => {
            let (repeated, element) = elements(&join.left, &search.array.sorted_set(), 0);
            join.widen_left(repeated);
            Expr::canonical_together(vec![element, search.sought]).try_into().ok()?
        }
        _ => {
            let keys = join.keys().into_iter().filter(|key| is_harmless(&key.left) && is_harmless(&key.right));
            let (left_keys, right_keys): (Vec<_>, Vec<_>) = keys.map(|key| (key.left, key.right)).unzip();
            let links = search.links([(&join.left, left_keys), (&join.right, right_keys.clone())])?;
            let linked = |column| SideSplit(join.right.width()).on_pair(&links.column(column));
            let mut operands =
                [(search.identity(&search.array), linked(0)), (search.identity(&search.sought), linked(1))];
            operands.rotate_left(usize::from(search.is_array_on_right));
            let [(left, linked_left), (right, linked_right)] = operands;
            let keys = right_keys.into_iter().zip(2..).map(|(key, column)| same(key, linked(column)));
            let on = Expr::and(keys.chain([same(right, linked_right)]));
            join.right = join.right.join(links, JoinType::Inner, on);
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

    /// What stands for an `operand` in a link. An array is repeated for each of its elements, so a digest takes its place
    /// unless the test has to read it.
    fn identity(&self, operand: &Expr) -> Expr {
        match operand.ty() {
            Type::Array(_) if self.kind != ArraySearchKind::All => {
                call("sha256", [operand.clone().relabel(Type::Bytea)])
            }
            _ => operand.clone(),
        }
    }

    /// The distinct combinations of an array, an operand of the other side with which it passes the test, and the keys
    /// that both have. The left and the right of the `sides` each come with their keys.
    fn links(&self, mut sides: [(&Relation, Vec<Expr>); 2]) -> Option<Relation> {
        sides.rotate_left(usize::from(self.is_array_on_right));
        let [(arrays, array_keys), (others, other_keys)] = sides;
        let keys = 1..=array_keys.len();
        let [arrays, others] =
            [(arrays, &self.array, array_keys), (others, &self.sought, other_keys)].map(|(side, operand, keys)| {
                let values = values_in(side, [vec![operand.clone()], keys].concat()).distinct();
                values.clone().extend([self.identity(&values.column(0))])
            });
        let identity = arrays.width() - 1;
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
        let passes = match self.kind {
            ArraySearchKind::Value => Expr::boolean(true),
            ArraySearchKind::All => {
                Expr::Call(Function::Array(ArrayContains), vec![array, split.on_pair(&other)], Type::Bool)
            }
            ArraySearchKind::Any => !element.clone().test_null(),
        };
        let [element, sought] = Expr::canonical_together(vec![element, split.on_pair(&sought)]).try_into().ok()?;
        let same_keys = keys.clone().map(|key| same(arrays.column(key), split.on_pair(&others.column(key))));
        let on = Expr::and(same_keys.chain([same(element, sought), passes]));
        let identities = [arrays.column(identity), split.on_pair(&others.column(identity))];
        let columns = identities.into_iter().chain(keys.map(|key| arrays.column(key))).collect();
        Some(arrays.join(others, JoinType::Inner, on).project(columns).distinct())
    }
}

/// The values that `exprs` have in `side`, without the left joins that they do not read. In a chain of such joins, the
/// links of each would otherwise repeat all those before it.
fn values_in(side: &Relation, exprs: Vec<Expr>) -> Relation {
    match side.operator() {
        Operator::Project { input, exprs: columns } if let Some(exprs) = inline_small(&exprs, columns) => {
            values_in(input, exprs)
        }
        Operator::Join { left, kind: JoinType::Left, .. }
            if exprs.iter().all(|expr| SideSplit(left.width()).is_left(expr)) =>
        {
            values_in(left, exprs)
        }
        _ => side.clone().project(exprs),
    }
}

/// Repeats each of `rows` for each element of `array`, and for `extra` nulls. Also returns the element.
///
/// A subscript reads the array from its start, so a row is first repeated for each block of elements.
fn elements(rows: &Relation, array: &Expr, extra: i64) -> (Relation, Expr) {
    /// A block has 256 elements, which is near the square root of the most that a row can hold.
    const BLOCK_BITS: i64 = 8;
    let bits = || Expr::Literal(BLOCK_BITS.into(), Type::Int4);
    let series = |input: Relation| Relation::from(Operator::Series { count: input.width() - 1, input });
    let last_columns = |rows: &Relation| [3, 2, 1].map(|back| rows.column(rows.width() - back));

    let length = |array: &Expr| call("cardinality", [array.clone()]).shift_count(extra);
    let count = call(">>", [length(array).shift_count((1 << BLOCK_BITS) - 1), bits()]);
    let blocks = series(rows.clone().extend([array.clone(), count]));
    let [array, _, number] = last_columns(&blocks);
    let last = call("<<", [number, bits()]);
    let ty = array.ty();
    let block =
        Expr::Call(Function::Array(Slice), vec![array, last.clone().shift_count(1 - (1 << BLOCK_BITS)), last], ty);
    let count = call("least", [length(&block), Expr::bigint(1 << BLOCK_BITS)]);
    let repeated = series(blocks.extend([block, count]));
    let [block, _, number] = last_columns(&repeated);
    (repeated, subscript(&block, number))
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
