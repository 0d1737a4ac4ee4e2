//! Functions of arrays.

use deltaflow_model::{Result, Value, ValueRef};
use itertools::Itertools;

use super::call::Call;
use super::{Evaluated, check_growth};
use crate::{ArrayFunction, array, text};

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
        ArrayFunction::ArrayToString => call.map2(|array, separator: &str| -> Result<String> {
            let present = array::elements(array, ty).filter(|&element| element != ValueRef::Null);
            check_growth(present.clone().count() * separator.len().saturating_sub(2))?;
            Ok(present.map(|element| text::to_string(element, array::element_type(ty))).join(separator))
        }),
    }
}
