//! Functions of arrays.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_model::{Value, ValueRef};
use itertools::Itertools;

use super::call::Call;
use super::{Evaluated, check_growth, comparable};
use crate::{ArrayFunction, array, errors, text};

pub(super) fn apply(function: ArrayFunction, call: &Call<'_>) -> Evaluated {
    let ty = call.type_of(0);
    match function {
        ArrayFunction::MakeArray => call.leniently(|row| {
            let elements = (0..call.columns.len()).map(|argument| call.reader(argument).read(row));
            let texts =
                elements.clone().filter_map(|each| if let ValueRef::Bytes(text) = each { Some(text) } else { None });
            // Printing the array doubles each quote and backslash, and the printed text can be put in an array again.
            let escapes = texts.clone().flatten().filter(|byte| matches!(byte, b'"' | b'\\')).count();
            let lengths = texts.map(<[u8]>::len);
            check_growth(escapes + lengths.clone().sum::<usize>() - lengths.max().unwrap_or(0))?;
            Ok(array::of(elements))
        }),
        ArrayFunction::Subscript => call.map2(|array, subscript: i64| {
            array::elements(array, ty).nth(usize::try_from(subscript - array::first_subscript(ty)).ok()?)
        }),
        ArrayFunction::Cardinality => call.map(|array| array::elements(array, ty).count() as i64),
        // When arrays are concatenated, a null counts as an empty array.
        ArrayFunction::ArrayCat => call.leniently(|row| match [0, 1].map(|side| call.reader(side).read(row)) {
            [ValueRef::Bytes(these), ValueRef::Bytes(those)] => {
                check_growth(these.len().min(those.len())).map(|()| Value::Bytes([these, those].concat()))
            }
            [ValueRef::Null, other] | [other, _] => Ok(other.to_value()),
        }),
        ArrayFunction::ArrayToString => call.leniently(|row| {
            let separator: &str = call.present(1, row)?;
            let null: Option<&str> = call.present(2, row);
            let elements = array::elements(call.present(0, row)?, ty);
            let text = |element| match element {
                ValueRef::Null => null.map(String::from),
                _ => Some(text::to_string(element, array::element_type(ty))),
            };
            let growth = elements.clone().count() * (separator.len() + null.map_or(0, str::len)).saturating_sub(2);
            Some(check_growth(growth).map(|()| elements.filter_map(text).join(separator)))
        }),
        ArrayFunction::ArrayFill => call.leniently(|row| {
            let count = call.present::<i64>(1, row).and_then(|count| usize::try_from(count).ok());
            let count =
                count.ok_or_else(|| errors::invalid_argument("the length of an array cannot be null or negative"))?;
            let mut one = Vec::new();
            array::push(call.reader(0).read(row), &mut one);
            check_growth(one.len() * count).map(|()| one.repeat(count))
        }),
        ArrayFunction::Slice => call.map3(|array, first: i64, last: i64| {
            let before = |subscript: i64| (subscript - array::first_subscript(ty)).max(0) as usize;
            array::of(array::elements(array, ty).take(before(last + 1)).skip(before(first)))
        }),
        ArrayFunction::SortedSet => call.map(|array| {
            let keyed =
                array::elements(array, ty).map(|element| (comparable(element, array::element_type(ty)), element));
            array::of(BTreeMap::from_iter(keyed).into_values())
        }),
        ArrayFunction::ArrayPosition => call.leniently(|row| {
            let first = call.present(2, row).unwrap_or(i64::MIN);
            let mut found = search(call, row)?.zip(array::first_subscript(ty)..);
            found.find(|&((_, is_match), at)| is_match && at >= first).map(|(_, at)| at)
        }),
        ArrayFunction::ArrayPositions => call.leniently(|row| {
            let found = search(call, row)?.zip(array::first_subscript(ty)..).filter(|&((_, is_match), _)| is_match);
            let positions = found.map(|(_, at)| ValueRef::Word(at)).collect_vec();
            Some(check_growth(positions.len() * size_of::<i64>()).map(|()| array::of(positions)))
        }),
        ArrayFunction::ArrayRemove => call.leniently(|row| {
            Some(array::of(search(call, row)?.filter(|&(_, is_match)| !is_match).map(|(element, _)| element)))
        }),
        ArrayFunction::ArrayReplace => call.leniently(|row| {
            let new: ValueRef<'_> = call.reader(2).read(row);
            let found = search(call, row)?.collect_vec();
            let new_bytes = if let ValueRef::Bytes(bytes) = new { bytes.len() } else { size_of::<i64>() };
            let growth = found.iter().filter(|&&(_, is_match)| is_match).count() * new_bytes;
            let replaced = found.into_iter().map(|(element, is_match)| if is_match { new } else { element });
            Some(check_growth(growth).map(|()| array::of(replaced)))
        }),
        ArrayFunction::ArrayContains | ArrayFunction::ArrayOverlaps => call.map2(|whole, part| {
            let keys = |array| array::elements(array, ty).map(|element| comparable(element, array::element_type(ty)));
            let held: BTreeSet<Value> = keys(whole).filter(|key| *key != Value::Null).collect();
            let mut found = keys(part).map(|key| held.contains(&key));
            if function == ArrayFunction::ArrayContains {
                found.all(|is_held| is_held)
            } else {
                found.any(|is_held| is_held)
            }
        }),
    }
}

/// The elements of the first argument, each with whether it is not distinct from the second argument. Returns `None` if
/// the array is null.
fn search<'a>(call: &Call<'a>, row: usize) -> Option<impl Iterator<Item = (ValueRef<'a>, bool)> + use<'a>> {
    let ty = call.type_of(0);
    let wanted = comparable(call.reader(1).read(row), call.type_of(1));
    let elements = array::elements(call.present(0, row)?, ty);
    Some(elements.map(move |element| (element, comparable(element, array::element_type(ty)) == wanted)))
}
