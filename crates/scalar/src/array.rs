//! Arrays of one dimension: how they are stored, and their forms in text and in binary.
//!
//! Each element is a tag that puts nulls last, and then a word with its most significant byte first, or bytes and a zero
//! byte. Bytes that contain a zero have another tag, and follow their length instead.
//!
//! Invariant: arrays of words and of texts, which contain no zero, are stored in SQL's order. Other arrays are compared
//! by their `sort_key`.

use deltaflow_model::{Code, Error, Layout, Result, Type, Value, ValueRef};

use crate::{binary, errors, eval, postgres, text};

const PRESENT: u8 = 1;
const NULL: u8 = 2;
const COUNTED: u8 = 3;

/// Encodes these elements as an array.
pub fn of<'a>(elements: impl IntoIterator<Item = ValueRef<'a>>) -> Value {
    let mut array = Vec::new();
    elements.into_iter().for_each(|element| push(element, &mut array));
    Value::Bytes(array)
}

/// The elements of an `array` of type `ty`.
pub fn elements(mut array: &[u8], ty: Type) -> impl Iterator<Item = ValueRef<'_>> + Clone {
    let layout = element_type(ty).layout();
    std::iter::from_fn(move || {
        Some(match (*array.split_off_first()?, layout) {
            (NULL, _) => ValueRef::Null,
            (COUNTED, _) => {
                let length = u32::from_be_bytes(take(&mut array)?);
                ValueRef::Bytes(array.split_off(..length as usize)?)
            }
            (_, Layout::Word) => ValueRef::Word(i64::from_be_bytes(take(&mut array)?) ^ i64::MIN),
            (_, Layout::Bytes) => {
                let end = array.iter().position(|&byte| byte == 0)?;
                ValueRef::Bytes(&array.split_off(..=end)?[..end])
            }
        })
    })
}

/// The type of an array of `element`.
pub fn type_of(element: Type) -> Result<Type> {
    element.array().ok_or_else(|| {
        Error::new(Code::NotSupported, "an array of more than one dimension is not supported").with_hint("Use jsonb.")
    })
}

/// Bytes that compare as SQL compares arrays of type `ty`. A zero in an element is followed by a one, and two zeros end
/// the element, so that a prefix sorts first.
pub(crate) fn sort_key(array: &[u8], ty: Type, out: &mut Vec<u8>) {
    for element in elements(array, ty) {
        match eval::comparable(element, element_type(ty)) {
            Value::Bytes(bytes) => {
                let escaped = bytes.into_iter().flat_map(|byte| [Some(byte), (byte == 0).then_some(1)]).flatten();
                out.extend([PRESENT].into_iter().chain(escaped).chain([0, 0]));
            }
            other => push(other.as_ref(), out),
        }
    }
}

/// The subscript of the first element.
pub fn first_subscript(ty: Type) -> i64 {
    (ty != Type::Int2Vector).into()
}

/// The type of the elements of `ty`, which must be an array type.
pub(crate) fn element_type(ty: Type) -> Type {
    ty.element().expect("it is an array")
}

/// Appends one element to an encoded array.
pub(crate) fn push(element: ValueRef<'_>, array: &mut Vec<u8>) {
    match element {
        ValueRef::Null => array.push(NULL),
        ValueRef::Word(word) => array.extend([PRESENT].into_iter().chain((word ^ i64::MIN).to_be_bytes())),
        ValueRef::Bytes(bytes) if bytes.contains(&0) => {
            array.extend([COUNTED].iter().chain(&(bytes.len() as u32).to_be_bytes()).chain(bytes));
        }
        ValueRef::Bytes(text) => array.extend([PRESENT].iter().chain(text).chain(&[0])),
    }
}

/// Parses an array literal such as `{1,"a b",NULL}`, or `1 2` for an `int2vector`, and appends it to `array`.
pub fn parse_text(
    literal: &str,
    ty: Type,
    array: &mut Vec<u8>,
    parse_element: impl for<'a> Fn(&'a str, Type, &'a mut Vec<u8>) -> Result<ValueRef<'a>>,
) -> Result<()> {
    let items = match ty {
        Type::Int2Vector => literal.split_ascii_whitespace().map(|item| Some(item.into())).collect(),
        _ => items(literal).ok_or_else(|| malformed(literal, ty))?,
    };
    for item in items {
        match item {
            Some(item) => push(parse_element(&item, element_type(ty), &mut Vec::new())?, array),
            None => array.push(NULL),
        }
    }
    Ok(())
}

fn malformed(literal: &str, ty: Type) -> Error {
    match literal.chars().filter(|&letter| !is_space(letter)).take(2).collect::<String>().as_bytes() {
        b"{{" | [b'[', b'-' | b'0'..=b'9'] if literal.contains('{') => {
            Error::new(Code::NotSupported, "an array of more than one dimension, or with bounds, is not supported")
        }
        _ => errors::invalid_text(ty, literal),
    }
}

pub(crate) fn print_text(array: &[u8], ty: Type, out: &mut Vec<u8>) {
    let [open, separator, close] = if ty == Type::Int2Vector { ["", " ", ""] } else { ["{", ",", "}"] };
    let is_special = |letter: char| "{},\"\\".contains(letter) || is_space(letter);
    let item = |element| match text::to_string(element, element_type(ty)) {
        _ if element == ValueRef::Null => "NULL".into(),
        text if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) => {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        }
        text => text,
    };
    let items: Vec<String> = elements(array, ty).map(item).collect();
    out.extend([open, &items.join(separator), close].concat().as_bytes());
}

/// Parses PostgreSQL's binary format for an array, and returns `None` if it is malformed.
///
/// The header has the number of dimensions, whether there are nulls, and the element type. Then come a length and a
/// first subscript for each dimension, and then each element after its length.
pub(crate) fn parse_binary(mut bytes: &[u8], ty: Type) -> Option<Result<Value>> {
    let number = |bytes: &mut &[u8]| take(bytes).map(i32::from_be_bytes);
    let [dimensions, _, oid] = [number(&mut bytes)?, number(&mut bytes)?, number(&mut bytes)?];
    // An enum has another OID in each database, and its elements are labels, which are checked anyway.
    let is_expected = postgres::TYPES.iter().any(|known| known.oid == oid as u32 && known.ty == element_type(ty));
    if !is_expected && oid as u32 != postgres::about(element_type(ty)).oid && ty.enum_type().is_none() {
        let message = format!("binary data has array element type {oid} instead of expected {}", element_type(ty));
        return Some(Err(Error::new(Code::TypeMismatch, message)));
    }
    let mut array = Vec::new();
    let (count, first) = if dimensions == 1 { (number(&mut bytes)?, number(&mut bytes)?) } else { (0, 1) };
    for _ in 0..count {
        let element = match usize::try_from(number(&mut bytes)?) {
            Ok(length) => binary::parse(bytes.split_off(..length)?, element_type(ty)),
            Err(_) if ty == Type::Int2Vector => return None,
            Err(_) => Ok(Value::Null),
        };
        match element {
            Ok(element) => push(element.as_ref(), &mut array),
            error => return Some(error),
        }
    }
    (bytes.is_empty() && (count == 0 || i64::from(first) == first_subscript(ty))).then_some(Ok(Value::Bytes(array)))
}

pub(crate) fn print_binary(array: &[u8], ty: Type, out: &mut Vec<u8>) {
    let elements = elements(array, ty);
    let element_type = element_type(ty);
    let count = elements.clone().count();
    let has_nulls = elements.clone().any(|element| element == ValueRef::Null);
    let header = [(count > 0).into(), has_nulls.into(), postgres::about(element_type).oid];
    let dimension = (count > 0).then(|| [count as u32, first_subscript(ty) as u32]);
    out.extend(header.into_iter().chain(dimension.into_iter().flatten()).flat_map(u32::to_be_bytes));
    for element in elements {
        let mut bytes = Vec::new();
        binary::print(element, element_type, &mut bytes);
        out.extend(if element == ValueRef::Null { -1 } else { bytes.len() as i32 }.to_be_bytes());
        out.extend(bytes);
    }
}

/// Splits an array literal into its unquoted elements. Returns `None` if it is malformed or has several dimensions.
pub(crate) fn items(literal: &str) -> Option<Vec<Option<String>>> {
    let mut rest = literal.trim_matches(is_space).strip_prefix('{')?.trim_start_matches(is_space);
    let mut items = Vec::new();
    while !(items.is_empty() && rest == "}") {
        let is_quoted = rest.starts_with('"');
        let mut letters = rest[is_quoted.into()..].chars();
        // Trailing spaces are dropped, but not those within the first `protected` bytes, which were quoted or escaped.
        let mut item = String::new();
        let mut protected = None;
        loop {
            rest = letters.as_str();
            match letters.next()? {
                '\\' => {
                    item.push(letters.next()?);
                    protected = Some(item.len());
                }
                '"' if is_quoted => {
                    (rest, protected) = (letters.as_str().trim_start_matches(is_space), Some(item.len()));
                    break;
                }
                ',' | '}' if !is_quoted => break,
                '"' | '{' if !is_quoted => return None,
                letter => item.push(letter),
            }
        }
        item.truncate(item.trim_end_matches(is_space).len().max(protected.unwrap_or(0)));
        items.push(match protected {
            None if item.is_empty() => return None,
            None if item.eq_ignore_ascii_case("null") => None,
            _ => Some(item),
        });
        if rest == "}" {
            break;
        }
        rest = rest.strip_prefix(',')?.trim_start_matches(is_space);
    }
    Some(items)
}

fn is_space(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter == '\x0b'
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
