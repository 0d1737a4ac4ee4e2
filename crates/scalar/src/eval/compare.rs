//! Comparisons. Values compare as their stored bytes do, except that the last bytes of a numeric or an interval are
//! ignored. In a comparison with a `bytea`, which SQL never mixes with another type, no bytes are ignored.

use std::cmp::Ordering;

use deltaflow_model::{Column, Layout, Type, Value, ValueRef};

use super::Evaluated;
use super::call::{Call, written};
use crate::numeric::Numeric;
use crate::types::TypeFamily;
use crate::{Comparison, Expr, array, interval, json, record, stored_forms};

pub(super) fn compare(comparison: Comparison, call: &Call<'_>) -> Evaluated {
    let with_constant = match call.columns {
        [column, constant] if column.len() == call.len && constant.len() == 1 => {
            quickly(column, comparison, constant, call)
        }
        [constant, column] if column.len() == call.len && constant.len() == 1 => {
            quickly(column, comparison.flipped(), constant, call)
        }
        _ => None,
    };
    with_constant.unwrap_or_else(|| generally(comparison, call))
}

/// The fast path for comparing a column with a constant word, or testing it for a short text, as most filters do.
/// Either takes one integer comparison for each row. Returns `None` in any other case.
fn quickly(column: &Column, comparison: Comparison, constant: &Column, call: &Call<'_>) -> Option<Evaluated> {
    use Comparison::*;
    let negated = matches!(comparison, Ne | Ge | Gt);
    Some(match (constant.get(0), comparison) {
        (ValueRef::Word(word), Eq | Ne) => {
            call.tested(column.words().iter().map(move |&each| (each == word) != negated))
        }
        (ValueRef::Word(word), Lt | Ge) => {
            call.tested(column.words().iter().map(move |&each| (each < word) != negated))
        }
        (ValueRef::Word(word), Le | Gt) => {
            call.tested(column.words().iter().map(move |&each| (each <= word) != negated))
        }
        (ValueRef::Bytes(_), Eq | Ne) if call.family_of(0) == TypeFamily::Text => {
            let short = constant.strings().inline(0)?;
            call.tested(column.strings().each_is(short).map(move |is_equal| is_equal != negated))
        }
        _ => return None,
    })
}

fn generally(comparison: Comparison, call: &Call<'_>) -> Evaluated {
    let left = call.reader(0);
    let right = call.reader(1);
    let ty = if call.type_of(1) == Type::Bytea { Type::Bytea } else { call.type_of(0) };
    match TypeFamily::of(ty) {
        TypeFamily::Numeric | TypeFamily::Interval | TypeFamily::Record => {
            call.map2(|a, b| comparison.holds(key(a, ty).cmp(&key(b, ty))))
        }
        _ if ty.layout() == Layout::Bytes => {
            let these = left.column.strings();
            let those = right.column.strings();
            call.strictly(move |row| comparison.holds(these.compare(left.index(row), those, right.index(row))))
        }
        _ if left.column.len() == call.len && right.column.len() == call.len => {
            let [less, equal, greater] =
                [Ordering::Less, Ordering::Equal, Ordering::Greater].map(|it| comparison.holds(it));
            let pairs = left.column.words().iter().zip(right.column.words());
            call.tested(pairs.map(move |(a, b)| (a < b) & less | (a == b) & equal | (a > b) & greater))
        }
        _ => call.map2(move |a: i64, b: i64| comparison.holds(a.cmp(&b))),
    }
}

pub(super) fn length_class(call: &Call<'_>) -> Evaluated {
    call.map2(|lower: i64, upper: i64| i64::from(u64::BITS - upper.max(lower).abs_diff(lower).leading_zeros()))
}

pub(super) fn is_null(call: &Call<'_>) -> Evaluated {
    let column = &call.columns[0];
    let words =
        column.nulls().map_or_else(|| vec![0; column.len()], |nulls| nulls.iter().map(|&null| null.into()).collect());
    Evaluated::from(Column::from(words)).spread(call.len)
}

pub(super) fn same(call: &Call<'_>) -> Evaluated {
    let left = call.reader(0);
    let right = call.reader(1);
    call.leniently(|row| left.read::<ValueRef<'_>>(row) == right.read(row))
}

pub(super) fn null_if(call: &Call<'_>) -> Evaluated {
    let left = call.reader(0);
    let right = call.reader(1);
    let ty = call.type_of(0);
    if !ty.is_stored_in_order() {
        return call.leniently(|row| {
            Some(left.read(row)).filter(|&value| comparable(value, ty) != comparable(right.read(row), ty))
        });
    }
    call.leniently(|row| Some(left.read(row)).filter(|&value| key(value, ty) != key(right.read(row), ty)))
}

/// Computes `greatest` or `least`: the first argument that no other exceeds in `direction`. Nulls are ignored.
pub(super) fn extreme(direction: Ordering, call: &Call<'_>) -> Evaluated {
    if call.ty.layout() == Layout::Word && call.columns.iter().all(|column| column.nulls().is_none()) {
        let better = |best: i64, word: i64| if direction.is_gt() { best.max(word) } else { best.min(word) };
        let columns = call.columns.iter().map(|column| Evaluated::from(column.clone()).spread(call.len).column);
        let of_both = |this: Column, that: Column| {
            Column::from_words(this.words().iter().zip(that.words()).map(|(&best, &word)| better(best, word)))
        };
        return columns.reduce(of_both).expect("there is an argument").into();
    }
    let readers: Vec<_> = (0..call.columns.len()).map(|argument| call.reader(argument)).collect();
    let beats = |value, best| match call.ty.is_stored_in_order() {
        true => key(value, call.ty).cmp(&key(best, call.ty)) == direction,
        false => comparable(value, call.ty).cmp(&comparable(best, call.ty)) == direction,
    };
    call.leniently(|row| {
        let values = readers.iter().map(|reader| reader.read(row)).filter(|&value| value != ValueRef::Null);
        values.reduce(|best, value| if beats(value, best) { value } else { best })
    })
}

/// Computes `IN`. A long list of literals is sorted and searched. Any other list is compared one item at a time.
pub(super) fn is_among(call: &Call<'_>) -> Evaluated {
    const SHORT: usize = 8;
    let value = call.reader(0);
    let items = &call.columns[1..];
    if items.len() <= SHORT || !call.arguments[1..].iter().all(|item| matches!(item, Expr::Literal(..))) {
        let equals =
            |item: &Column| compare(Comparison::Eq, &Call { columns: &[value.column.clone(), item.clone()], ..*call });
        return super::logic::connect(true, items.iter().map(equals), call.len);
    }
    let mut sorted: Vec<ValueRef<'_>> = items.iter().map(|item| item.get(0)).collect();
    sorted.sort_unstable();
    let if_absent = (sorted.last() != Some(&ValueRef::Null)).then_some(false);
    let search = |value| if sorted.binary_search(&value).is_ok() { Some(true) } else { if_absent };
    Call { columns: &call.columns[..1], ..*call }.map(search)
}

pub(super) fn canonical(call: &Call<'_>) -> Evaluated {
    match call.family_of(0) {
        TypeFamily::Interval => call.map(interval::comparable),
        TypeFamily::Json => call.map(json::sort_key),
        TypeFamily::Record => call.map(record::key),
        TypeFamily::Char => call.map(|text: &str| text.trim_end_matches(' ')),
        TypeFamily::Array => call.map(|array| written(move |out| array::sort_key(array, call.type_of(0), out))),
        _ => call.map(Numeric::trim),
    }
}

/// A copy of a value of any type, which compares with other such copies as SQL compares the values.
pub(crate) fn comparable(value: ValueRef<'_>, ty: Type) -> Value {
    match value {
        ValueRef::Bytes(json) if ty == Type::Jsonb => {
            Value::Bytes(json::sort_key(str::from_utf8(json).expect("JSON is UTF-8")).into())
        }
        ValueRef::Bytes(elements) if !ty.is_stored_in_order() => {
            let mut key = Vec::new();
            array::sort_key(elements, ty, &mut key);
            Value::Bytes(key)
        }
        _ => key(value, ty).to_value(),
    }
}

/// The part of a value by which SQL compares it.
#[inline]
fn key(value: ValueRef<'_>, ty: Type) -> ValueRef<'_> {
    match (value, ty) {
        (ValueRef::Bytes(bytes), Type::Record) => ValueRef::Bytes(record::key(bytes)),
        (ValueRef::Bytes(text), Type::Char(None)) => {
            ValueRef::Bytes(&text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)])
        }
        _ => stored_forms::stem(value, ty),
    }
}
