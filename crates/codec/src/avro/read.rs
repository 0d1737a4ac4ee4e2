//! Turns one Avro value into JSON.
//!
//! A union becomes the value of its branch. Dates, times, timestamps and decimals become the strings that SQL reads,
//! and other bytes become hexadecimal after `\x`.

use std::io::Write;

use deltaflow_model::{Code, Error, Result, Type, ValueRef};
use deltaflow_scalar::{check_range, text};

use super::schema::{AvroSchema, AvroType, BytesMeaning, IntegerMeaning};
use crate::{binary_decimal, json};

/// How deeply values may nest. Only a recursive schema comes near this.
const MAX_DEPTH: usize = 100;
/// Debezium's approximation of an interval becomes an object that begins so, and is refused if a column needs it.
pub(crate) const MICRO_DURATION_PREFIX: &str = r#"{"io.debezium.time.MicroDuration":"#;

impl AvroSchema {
    /// Returns the JSON for `data`, which must hold exactly one value. Fails if that is longer than about `max_bytes`.
    pub fn to_json(&self, data: &[u8], max_bytes: usize) -> Result<Vec<u8>> {
        let mut reader =
            AvroReader { types: &self.types, input: data, out: Vec::with_capacity(4 * data.len()), max_bytes };
        reader.value(self.root, 0)?;
        if reader.input.is_empty() { Ok(reader.out) } else { Err(mismatch()) }
    }
}

struct AvroReader<'a> {
    types: &'a [AvroType],
    input: &'a [u8],
    out: Vec<u8>,
    max_bytes: usize,
}

impl<'a> AvroReader<'a> {
    /// Reads one value of the type at `position`. Every value adds to the output, so the limit on that bounds the time
    /// too.
    fn value(&mut self, position: usize, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH || self.out.len() > self.max_bytes {
            return Err(Error::new(Code::TooLarge, "the Avro record expands too far, or is nested too deeply"));
        }
        match &self.types[position] {
            AvroType::Null => self.out.extend_from_slice(b"null"),
            AvroType::Boolean => {
                let is_true = self.take(1)? != [0];
                json::any(&is_true, &mut self.out);
            }
            &AvroType::Integer(meaning) => self.integer(meaning)?,
            AvroType::Float => {
                let float = f32::from_le_bytes(self.array()?);
                self.float(float, float.is_finite());
            }
            AvroType::Double => {
                let float = f64::from_le_bytes(self.array()?);
                self.float(float, float.is_finite());
            }
            AvroType::String => self.string()?,
            &AvroType::Bytes(length, meaning) => {
                let length = length.map_or_else(|| self.length(), Ok)?;
                self.bytes(length, meaning)?;
            }
            AvroType::VariableScaleDecimal => {
                let scale = self.long()?;
                let length = self.length()?;
                self.bytes(length, BytesMeaning::Decimal(scale))?;
            }
            AvroType::Enum(symbols) => {
                let symbol = symbols.get(self.length()?).ok_or_else(mismatch)?;
                self.out.extend_from_slice(symbol.as_bytes());
            }
            AvroType::Union(branches) => {
                let branch = *branches.get(self.length()?).ok_or_else(mismatch)?;
                self.value(branch, depth + 1)?;
            }
            &AvroType::Array(item) => self.blocks(*b"[]", |reader| reader.value(item, depth + 1))?,
            &AvroType::Map(item) => self.blocks(*b"{}", |reader| {
                reader.string()?;
                reader.out.push(b':');
                reader.value(item, depth + 1)
            })?,
            AvroType::Record(fields) => {
                self.out.push(b'{');
                for (index, (name, field)) in fields.iter().enumerate() {
                    self.out.extend((index > 0).then_some(b','));
                    self.out.extend_from_slice(name.as_bytes());
                    self.out.push(b':');
                    self.value(*field, depth + 1)?;
                }
                self.out.push(b'}');
            }
        }
        Ok(())
    }

    /// Reads the items of an array or a map. They come in blocks, each after its count, until a count of zero. A
    /// negative count is followed by the block's size in bytes.
    fn blocks(&mut self, [open, close]: [u8; 2], mut item: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        self.out.push(open);
        let start = self.out.len();
        loop {
            let count = self.long()?;
            if count == 0 {
                self.out.push(close);
                return Ok(());
            } else if count < 0 {
                self.long()?;
            }
            for _ in 0..count.unsigned_abs() {
                self.out.extend((self.out.len() > start).then_some(b','));
                item(self)?;
            }
        }
    }

    fn integer(&mut self, meaning: IntegerMeaning) -> Result<()> {
        let count = self.long()?;
        let micros = |per_second| {
            let micros = (i128::from(count) * 1_000_000).div_euclid(i128::from(per_second));
            micros.clamp(i64::MIN.into(), i64::MAX.into()) as i64
        };
        let printed = |word, ty| check_range(word, ty).map(|_| text::to_string(ValueRef::Word(word), ty));
        // A value that SQL cannot hold stays a number in words. It is refused only if a column needs it.
        let or_words = |text: Result<String>| text.unwrap_or_else(|_| format!("{count} from 1970"));
        let text = match meaning {
            IntegerMeaning::Number => {
                self.out.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
                return Ok(());
            }
            IntegerMeaning::Date => or_words(printed(count, Type::Date)),
            IntegerMeaning::Timestamp(per_second) => or_words(printed(micros(per_second), Type::Timestamp)),
            IntegerMeaning::Time(per_second) => {
                let micros = micros(per_second);
                let seconds = micros / 1_000_000;
                format!("{:02}:{:02}:{:02}.{:06}", seconds / 3600, seconds / 60 % 60, seconds % 60, micros % 1_000_000)
            }
            IntegerMeaning::Microseconds => {
                write!(self.out, "{MICRO_DURATION_PREFIX}{count}}}").expect("a vector takes any bytes");
                return Ok(());
            }
        };
        json::any(&text, &mut self.out);
        Ok(())
    }

    /// Writes a float. JSON has no numbers for `NaN` and the infinities, so those become strings.
    fn float(&mut self, float: impl std::fmt::Debug, is_finite: bool) {
        let quote = if is_finite { "" } else { "\"" };
        write!(self.out, "{quote}{float:?}{quote}").expect("a vector takes any bytes");
    }

    fn string(&mut self) -> Result<()> {
        let length = self.length()?;
        let text = str::from_utf8(self.take(length)?).map_err(|_| mismatch())?;
        json::any(text, &mut self.out);
        Ok(())
    }

    fn bytes(&mut self, length: usize, meaning: BytesMeaning) -> Result<()> {
        let bytes = self.take(length)?;
        let written = match meaning {
            BytesMeaning::Decimal(scale) => {
                write!(self.out, "\"{}\"", binary_decimal::text(bytes, scale).ok_or_else(mismatch)?)
            }
            BytesMeaning::Binary => {
                self.out.extend_from_slice(br#""\\x"#);
                bytes.iter().try_for_each(|byte| write!(self.out, "{byte:02x}")).and_then(|()| write!(self.out, "\""))
            }
        };
        written.expect("a vector takes any bytes");
        Ok(())
    }

    /// Reads an integer: seven bits a byte, lowest first, with the sign in the lowest bit of all.
    fn long(&mut self) -> Result<i64> {
        let mut bits = 0_u64;
        for shift in (0..64).step_by(7) {
            let [byte] = self.array()?;
            bits |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok((bits >> 1) as i64 ^ -((bits & 1) as i64));
            }
        }
        Err(mismatch())
    }

    fn length(&mut self) -> Result<usize> {
        self.long()?.try_into().map_err(|_| mismatch())
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("it has that length"))
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.input.split_off(..count).ok_or_else(mismatch)
    }
}

fn mismatch() -> Error {
    Error::new(Code::BadRow, "the record's bytes do not fit its Avro schema")
}
