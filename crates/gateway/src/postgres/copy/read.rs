//! Reads the lines of a `COPY` into rows. As in PostgreSQL, one malformed line fails the whole `COPY`.

use deltaflow_codec::decode::{MAX_BYTES, Quota, variable_bytes, with_defaults};
use deltaflow_model::{Chunk, Code, ColumnBuilder, CommitTime, Error, Result, ValueRef};
use deltaflow_scalar::text::LocalTime;
use deltaflow_sql::{CopyIn, Quotes, Spelling};

use super::binary::BinaryRows;
use crate::transaction_memory::too_large;

/// Decodes the data of a `COPY FROM` within `quota`. Columns that the statement does not list get their defaults, as
/// of `now`.
pub(super) fn rows(
    input: &[u8],
    CopyIn { table, columns, spelling }: &CopyIn,
    now: CommitTime,
    times: &LocalTime,
    mut quota: Quota,
) -> Result<Chunk> {
    let mut lines = CopyLines { input, spelling, content: Vec::new(), line_ending: None };
    let mut builders = Vec::from_iter(table.layouts().into_iter().map(|layout| ColumnBuilder::new(layout, 0)));
    let mut count = 0;
    let mut scratch = Vec::new();
    while spelling.header && !lines.next_field()?.ends_line {}
    let mut binary = spelling.is_binary.then(|| BinaryRows::new(input)).transpose()?;
    while binary.as_mut().map_or_else(|| Ok(!lines.is_at_end()), |binary| binary.begin_row(columns.len()))? {
        count += 1;
        if count * builders.len() * size_of::<i64>() > MAX_BYTES {
            return Err(too_large(MAX_BYTES));
        }
        quota.spend_on_cells(builders.len() * size_of::<i64>())?;
        let mut row_bytes = 0;
        for (position, &column) in columns.iter().enumerate() {
            let field = &table.fields[column];
            let locate = |error: Error| {
                let line = count + usize::from(spelling.header);
                error.with_detail(format!("COPY {}, line {line}, column {}.", table.name, field.name))
            };
            let decoded;
            let value = if let Some(binary) = &mut binary {
                decoded = binary.next_value(field.ty, &mut quota).map_err(locate)?;
                decoded.as_ref()
            } else if let Some(text) = lines.next_text(columns.len() - position - 1).map_err(locate)? {
                quota.parse(times, text, field.ty, table, &mut scratch)?.map_err(locate)?
            } else {
                ValueRef::Null
            };
            row_bytes += variable_bytes(value);
            if row_bytes > table.max_row_bytes {
                return Err(locate(table.row_too_large()));
            }
            quota.spend_on_value(variable_bytes(value))?;
            builders[column].push(value);
        }
        builders.iter_mut().filter(|builder| builder.len() < count).for_each(|builder| builder.push(ValueRef::Null));
    }
    let rows = Chunk::new(builders.into_iter().map(ColumnBuilder::finish).collect(), vec![1; count]);
    Ok(table.round_times(with_defaults(table, columns, rows, now, &mut quota)?))
}

struct CopyLines<'a> {
    /// The input that has yet to be read.
    input: &'a [u8],
    spelling: &'a Spelling,
    /// The content of the last field that was read, without its quotes and escapes.
    content: Vec<u8>,
    /// What ended the first line, and so must end the others.
    line_ending: Option<&'static [u8]>,
}

struct CopyField {
    is_null: bool,
    ends_line: bool,
}

impl CopyLines<'_> {
    fn is_at_end(&self) -> bool {
        matches!(self.input, [] | [b'\\', b'.'] | [b'\\', b'.', b'\r' | b'\n', ..])
    }

    /// Returns the text of the next field, or `None` for a null. Exactly `follow` more fields must follow it on its
    /// line.
    fn next_text(&mut self, follow: usize) -> Result<Option<&str>> {
        match self.next_field()? {
            CopyField { ends_line: true, .. } if follow > 0 => Err(malformed("missing data for a column")),
            CopyField { ends_line: false, .. } if follow == 0 => {
                Err(malformed("extra data after last expected column"))
            }
            CopyField { is_null: true, .. } => Ok(None),
            _ => {
                let content = str::from_utf8(&self.content).ok().filter(|content| !content.contains('\0'));
                let invalid = || Error::new(Code::InvalidText, "invalid byte sequence for encoding \"UTF8\"");
                content.map(Some).ok_or_else(invalid)
            }
        }
    }

    fn next_field(&mut self) -> Result<CopyField> {
        let start = self.input;
        self.content.clear();
        loop {
            let raw = &start[..start.len() - self.input.len()];
            let field = |ends_line| CopyField { is_null: raw == self.spelling.null.as_bytes(), ends_line };
            match (self.input.split_off_first().copied(), self.spelling.quotes) {
                (None, _) => return Ok(field(true)),
                (Some(byte @ (b'\n' | b'\r')), _) => {
                    let ending: &[u8] = match (byte, self.input) {
                        (b'\n', _) => b"\n",
                        (_, [b'\n', ..]) => b"\r\n",
                        _ => b"\r",
                    };
                    if *self.line_ending.get_or_insert(ending) != ending {
                        return Err(malformed("literal carriage return or newline found in data")
                            .with_hint("End all lines alike, and quote or escape a line break within a value."));
                    }
                    self.input = &self.input[ending.len() - 1..];
                    return Ok(field(true));
                }
                (Some(byte), _) if byte == self.spelling.delimiter => return Ok(field(false)),
                (Some(byte), Some(quotes)) if byte == quotes.quote => self.quoted(quotes)?,
                (Some(b'\\'), None) => self.escaped(),
                (Some(byte), _) => self.content.push(byte),
            }
        }
    }

    /// Reads the rest of a quoted section, including its closing quote.
    fn quoted(&mut self, Quotes { quote, escape }: Quotes) -> Result<()> {
        loop {
            let (byte, length) = match *self.input {
                [] => return Err(malformed("unterminated CSV quoted field")),
                [first, second, ..] if first == escape && [quote, escape].contains(&second) => (Some(second), 2),
                [first, ..] => (Some(first).filter(|&first| first != quote), 1),
            };
            self.input = &self.input[length..];
            let Some(byte) = byte else { return Ok(()) };
            self.content.push(byte);
        }
    }

    /// Reads the escape sequence that follows a backslash.
    fn escaped(&mut self) {
        let byte = match *self.input {
            [] => return,
            [b'0'..=b'7', ..] => self.number(8, 3),
            [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                self.input = &self.input[1..];
                self.number(16, 2)
            }
            [other, ..] => {
                self.input = &self.input[1..];
                (8..)
                    .zip(super::write::ESCAPE_LETTERS)
                    .find(|&(_, letter)| letter == other)
                    .map_or(other, |(control, _)| control)
            }
        };
        self.content.push(byte);
    }

    fn number(&mut self, radix: u32, max_digits: usize) -> u8 {
        let digits = self.input.iter().take(max_digits).map_while(|&byte| char::from(byte).to_digit(radix));
        let (count, value) = digits.fold((0, 0), |(count, value), digit| (count + 1, value * radix + digit));
        self.input = &self.input[count..];
        value as u8
    }
}

pub(super) fn malformed(message: &str) -> Error {
    Error::new(Code::BadCopyFormat, message)
}
