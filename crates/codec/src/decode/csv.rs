//! Reads CSV with a header. As in PostgreSQL's `COPY`, an empty field is null, and `""` is the empty string.

use csv_core::ReadFieldResult;
use deltaflow_model::{Code, Error, Result};

use super::builder::BatchBuilder;

/// Reads a CSV body into `builder`. The first record names the columns, and `null` is another way to write a null.
pub(super) fn read(body: &[u8], null: Option<&str>, builder: &mut BatchBuilder<'_>) -> Result<()> {
    let mut fields = CsvFields { reader: csv_core::Reader::new(), input: body, output: vec![0; body.len() + 1] };
    let columns = read_header(&mut fields, builder)?;
    let mut position = 0;
    while let Some(field) = fields.next() {
        if position == 0 {
            builder.open_rows(1)?;
        }
        if let Some(&Some(column)) = columns.get(position) {
            builder.push_text(column, field.text(null))?;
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
    builder.match_names(std::iter::from_fn(|| {
        let field = if ended { None } else { fields.next() }?;
        ended = field.ends_record;
        Some(String::from_utf8_lossy(field.content).into_owned())
    }))
}

/// Splits a CSV body into fields.
struct CsvFields<'a> {
    reader: csv_core::Reader,
    input: &'a [u8],
    /// Holds the current field without its quotes. It is longer than the input, so that any field fits.
    output: Vec<u8>,
}

struct CsvField<'a> {
    /// The field as it was sent, with its quotes and the separators around it.
    raw: &'a [u8],
    content: &'a [u8],
    ends_record: bool,
}

impl CsvFields<'_> {
    fn next(&mut self) -> Option<CsvField<'_>> {
        let start = self.input;
        let mut len = 0;
        loop {
            let (result, read, written) = self.reader.read_field(self.input, &mut self.output[len..]);
            self.input = &self.input[read..];
            len += written;
            match result {
                // The next call passes an empty input, which tells the reader that the body has ended.
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::OutputFull => unreachable!("a field is no longer than the body"),
                ReadFieldResult::End => return None,
                ReadFieldResult::Field { record_end } => {
                    let raw = &start[..start.len() - self.input.len()];
                    return Some(CsvField { raw, content: &self.output[..len], ends_record: record_end });
                }
            }
        }
    }
}

impl<'a> CsvField<'a> {
    /// Returns the field's text, or `None` for a null.
    fn text(&self, null: Option<&str>) -> Result<Option<&'a str>> {
        let invalid = |message| Error::new(Code::InvalidText, message);
        let quoted = self.raw.iter().find(|byte| !matches!(byte, b'\r' | b'\n')) == Some(&b'"');
        if quoted && self.raw.iter().filter(|&&byte| byte == b'"').count() % 2 == 1 {
            return Err(invalid("a quote is never closed"));
        }
        if !quoted && (self.content.is_empty() || null.map(str::as_bytes) == Some(self.content)) {
            return Ok(None);
        }
        str::from_utf8(self.content).map(Some).map_err(|_| invalid("not valid UTF-8"))
    }
}
