//! The marks that part a CSV file's fields, and a number's whole part from its fraction.
//!
//! Invariant: a number that may have a point between its thousands is refused, and never read as a fraction.

use deltaflow_model::{Code, Error, Result, Type};

use super::builder::excerpt;

/// The delimiters that a header can show, in the order in which they are preferred.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Only so much of a file is looked at to find its delimiter.
pub const HEADER_BYTES: usize = 1 << 20;

/// How a CSV file parts its fields and writes its fractions, as far as its sender has said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CsvSeparators {
    /// The byte between two fields. By default it is taken from the header.
    pub delimiter: Option<u8>,
    /// The byte before a number's fraction, which is a point or a comma. By default it is a point.
    pub decimal: Option<u8>,
}

impl CsvSeparators {
    /// Reads the options `delimiter` and `decimal`.
    pub fn parse(delimiter: Option<&str>, decimal: Option<&str>) -> Result<Self> {
        let invalid = |message| Error::new(Code::BadRequest, message);
        let delimiter = delimiter.map(|text| match text.as_bytes() {
            b"tab" | b"\\t" | b"\t" => Ok(b'\t'),
            &[byte] if byte != b'"' && !matches!(byte, b'\r' | b'\n') => Ok(byte),
            _ => {
                Err(invalid("the delimiter must be \"tab\", or one ASCII character other than a quote or a line break"))
            }
        });
        let decimal = decimal.map(|text| match text.as_bytes() {
            &[byte @ (b'.' | b',')] => Ok(byte),
            _ => Err(invalid("the decimal mark must be a point or a comma")),
        });
        Ok(Self { delimiter: delimiter.transpose()?, decimal: decimal.transpose()? })
    }

    /// The delimiter of the file that begins with `start`. Unless one was given, it is the first of a comma, a semicolon, a tab
    /// and a bar that the header's first line has outside quotes.
    pub fn delimiter_of(self, start: &[u8]) -> u8 {
        let start = &start[..start.len().min(HEADER_BYTES)];
        let mut lines = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(start).split(|byte| b"\r\n".contains(byte));
        let header = lines.find(|line| !line.is_empty()).unwrap_or_default();
        let is_used =
            |delimiter: &u8| header.split(|&byte| byte == b'"').step_by(2).any(|part| part.contains(delimiter));
        self.delimiter.or_else(|| DELIMITERS.into_iter().find(is_used)).unwrap_or(b',')
    }

    /// Whether [`Self::number`] must see the values of a column of type `ty`, in a file that has this `delimiter`.
    pub(super) fn concern(self, ty: Type, delimiter: u8) -> bool {
        matches!(ty, Type::Float4 | Type::Float8 | Type::Numeric(_))
            && self.decimal.map_or(delimiter == b';', |mark| mark == b',')
    }

    /// The `text` of a number as SQL writes it. Spreadsheets use semicolons where the comma is the decimal mark, so in such a
    /// file `1.250` has two meanings unless the mark was given.
    pub(super) fn number<'a>(self, text: &'a str, scratch: &'a mut String) -> Result<&'a str> {
        let refusal = |why: &str| Err(Error::new(Code::InvalidText, format!("{} {why}", excerpt(text))));
        let is_grouped = |(whole, rest): (&str, &str)| {
            matches!(whole.trim_start_matches(['-', '+']).as_bytes(), [b'1'..=b'9', more @ ..] if more.len() < 3)
                && rest.len() == 3
                && rest.bytes().all(|byte| byte.is_ascii_digit())
        };
        match self.decimal {
            None if text.contains(',') || text.trim_ascii().split_once('.').is_some_and(is_grouped) => refusal(
                "is read only once the decimal mark is known; set the option decimal (--decimal for load) to , or .",
            ),
            None => Ok(text),
            Some(_) if text.contains('.') => {
                refusal("has a point, and the decimal mark is a comma; leave thousands unmarked")
            }
            Some(_) => {
                *scratch = text.replacen(',', ".", 1);
                Ok(scratch)
            }
        }
    }
}
