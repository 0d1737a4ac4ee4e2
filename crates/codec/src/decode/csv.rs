//! Reads CSV with a header. As in PostgreSQL's `COPY`, an empty field is null, and `""` is the empty string.

use csv_core::ReadFieldResult;
use deltaflow_model::{Code, Error, Result};

use super::BatchDialect;
use super::builder::BatchBuilder;

/// Only this much of a name in the header is read.
const MAX_NAME_BYTES: usize = 1 << 20;

/// Reads a CSV body into `builder`. The first record names the columns.
pub(super) fn read(body: &[u8], dialect: &BatchDialect, builder: &mut BatchBuilder<'_>) -> Result<()> {
    let BatchDialect { null, separators, .. } = dialect;
    let delimiter = separators.delimiter_of(body);
    // The reader would pass over a byte order mark by itself, but the first field would then not begin with its quote.
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let reader = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
    let mut fields = CsvFields { reader, delimiter, input: body, output: vec![0; body.len() + 1] };
    let columns = read_header(&mut fields, builder)?;
    let is_number =
        |column: &Option<usize>| column.is_some_and(|column| separators.concern(builder.ty(column), delimiter));
    let are_numbers = Vec::from_iter(columns.iter().map(is_number));
    let mut number = String::new();
    let mut position = 0;
    while let Some(field) = fields.next()? {
        if position == 0 {
            builder.open_rows(1)?;
        }
        if let Some(&Some(column)) = columns.get(position) {
            match field.text(null.as_deref()) {
                Ok(Some(text)) if are_numbers[position] => {
                    builder.push_text(column, separators.number(text, &mut number).map(Some))?;
                }
                text => builder.push_text(column, text)?,
            }
        }
        position += 1;
        if field.ends_record {
            if position != columns.len() {
                builder
                    .reject_row(format_args!("the header has {} fields, but this row has {position}", columns.len()))?;
            }
            position = 0;
        }
    }
    Ok(())
}

fn read_header(fields: &mut CsvFields<'_>, builder: &BatchBuilder<'_>) -> Result<Vec<Option<usize>>> {
    let mut ended = false;
    let mut fault = None;
    let columns = builder.match_names(std::iter::from_fn(|| {
        let field = if ended { None } else { fields.next().map_err(|error| fault = Some(error)).ok()? }?;
        ended = field.ends_record;
        let name = field
            .checked_text()
            .map_err(|error| fault = Some(Error { message: format!("in the header: {}", error.message), ..error }))
            .ok()?;
        // No column has so long a name.
        Some(name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned())
    }));
    fault.map_or(columns, Err)
}

/// Splits a CSV body into fields.
struct CsvFields<'a> {
    reader: csv_core::Reader,
    delimiter: u8,
    input: &'a [u8],
    /// Holds the current field without its quotes. It is longer than the input, so that any field fits.
    output: Vec<u8>,
}

struct CsvField<'a> {
    /// The field as it was sent, with its quotes and any line breaks around it.
    raw: &'a [u8],
    content: &'a [u8],
    ends_record: bool,
}

impl CsvFields<'_> {
    /// Fails if a quoted field is not closed. That field would hold the rows after it, so the fault is not
    /// one row's.
    fn next(&mut self) -> Result<Option<CsvField<'_>>> {
        let start = self.input;
        let mut len = 0;
        let line = self.reader.line();
        loop {
            let (result, read, written) = self.reader.read_field(self.input, &mut self.output[len..]);
            self.input = &self.input[read..];
            len += written;
            match result {
                // The next call passes an empty input, which tells the reader that the body has ended.
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::OutputFull => unreachable!("a field is no longer than the body"),
                ReadFieldResult::End => return Ok(None),
                ReadFieldResult::Field { record_end } => {
                    let raw = &start[..start.len() - self.input.len()];
                    let raw = if record_end { raw } else { raw.strip_suffix(&[self.delimiter]).unwrap_or(raw) };
                    let field = CsvField { raw, content: &self.output[..len], ends_record: record_end };
                    if field.swallows_lines() {
                        let message = format!("the quote that opens a field on line {line} is never closed");
                        return Err(Error::new(Code::InvalidText, message)
                            .with_hint("End the field with a quote, and write each quote within it twice."));
                    }
                    return Ok(Some(field));
                }
            }
        }
    }
}

impl<'a> CsvField<'a> {
    fn is_quoted(&self) -> bool {
        self.raw.iter().find(|byte| !matches!(byte, b'\r' | b'\n')) == Some(&b'"')
    }

    fn has_odd_quotes(&self) -> bool {
        self.raw.iter().filter(|&&byte| byte == b'"').count() % 2 == 1
    }

    /// Whether the field opens a quote, runs on over further lines, and does not end with a closing quote. If a second
    /// quote has other text after it, that quote was meant to open a later field.
    fn swallows_lines(&self) -> bool {
        let raw = self.raw.trim_ascii();
        self.is_quoted()
            && raw.iter().any(|byte| matches!(byte, b'\r' | b'\n'))
            && (self.has_odd_quotes() || !raw.ends_with(b"\""))
    }

    /// Returns the field's text, or `None` for a null.
    fn text(&self, null: Option<&str>) -> Result<Option<&'a str>> {
        if (self.content.is_empty() || null.map(str::as_bytes) == Some(self.content)) && !self.is_quoted() {
            return Ok(None);
        }
        self.checked_text().map(Some)
    }

    /// Fails unless the field is UTF-8, and is quoted either as RFC 4180 says or not at all. The parser has no strict mode.
    fn checked_text(&self) -> Result<&'a str> {
        let invalid = |message| Error::new(Code::InvalidText, message);
        if self.is_quoted() {
            if self.has_odd_quotes() {
                return Err(invalid("a quote is never closed"));
            }
            // Every other piece lies outside the quotes. In `"a""b"` those are empty, and in `"a"b"c"` one is `b`.
            let mut outside = self.raw.split(|&byte| byte == b'"').step_by(2).flatten();
            if outside.any(|byte| !matches!(byte, b'\r' | b'\n')) {
                return Err(invalid("text follows a closing quote; write each quote within a field twice"));
            }
        }
        str::from_utf8(self.content).map_err(|_| invalid("not valid UTF-8"))
    }
}
