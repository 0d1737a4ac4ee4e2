//! Writes a row as one line of a `COPY`, in a message of its own.

use deltaflow_model::{Type, ValueRef};
use deltaflow_scalar::text::LocalTime;
use deltaflow_sql::{Quotes, Spelling};
use pgwire::messages::copy::MESSAGE_TYPE_BYTE_COPY_DATA;

use crate::postgres::rows::message;

pub(in crate::postgres) fn copy_row<'a>(
    values: impl Iterator<Item = (ValueRef<'a>, Type)>,
    spelling: &Spelling,
    times: &LocalTime,
    out: &mut Vec<u8>,
) {
    message(MESSAGE_TYPE_BYTE_COPY_DATA, out, |out| {
        for (position, (value, ty)) in values.enumerate() {
            if position > 0 {
                out.push(spelling.delimiter);
            }
            if value == ValueRef::Null {
                out.extend_from_slice(spelling.null.as_bytes());
                continue;
            }
            let start = out.len();
            times.print(value, ty, out);
            if !is_plain(&out[start..], spelling) {
                let printed = out.split_off(start);
                match spelling.quotes {
                    Some(quotes) => quote(&printed, quotes, out),
                    None => escape(&printed, spelling.delimiter, out),
                }
            }
        }
        out.push(b'\n');
    });
}

/// Whether a printed value needs no quotes or escapes, because it cannot be taken for a separator, a null, or the end
/// of the data.
fn is_plain(printed: &[u8], Spelling { delimiter, null, quotes, .. }: &Spelling) -> bool {
    match quotes {
        Some(Quotes { quote, .. }) => {
            let is_special = |byte| [delimiter, quote, &b'\n', &b'\r'].contains(&byte);
            !printed.iter().any(is_special) && printed != null.as_bytes() && printed != br"\."
        }
        None => !printed.iter().any(|byte| matches!(byte, b'\\' | 8..=13) || byte == delimiter),
    }
}

fn quote(printed: &[u8], Quotes { quote, escape }: Quotes, out: &mut Vec<u8>) {
    out.push(quote);
    for &byte in printed {
        out.extend([quote, escape].contains(&byte).then_some(escape));
        out.push(byte);
    }
    out.push(quote);
}

fn escape(printed: &[u8], delimiter: u8, out: &mut Vec<u8>) {
    for &byte in printed {
        match byte {
            8..=13 => out.extend([b'\\', ESCAPE_LETTERS[usize::from(byte - 8)]]),
            _ if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
            _ => out.push(byte),
        }
    }
}

/// The letter that follows a backslash to stand for each of the control bytes from 8 to 13.
pub(super) const ESCAPE_LETTERS: [u8; 6] = *b"btnvfr";
