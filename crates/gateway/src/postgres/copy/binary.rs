//! The binary format of `COPY`: a header, each row as the protocol's `DataRow` has it, and a trailer.

use bytes::Buf;
use deltaflow_codec::decode::Quota;
use deltaflow_model::{Result, Type, Value};
use deltaflow_scalar::text::LocalTime;

use super::read::malformed;
use crate::postgres::types;

/// The signature, a word of flags, and the length of the header's extension.
pub(super) const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const SIGNATURE_BYTES: usize = 11;
/// A row of -1 columns ends the data.
pub(super) const TRAILER: [u8; 2] = (-1_i16).to_be_bytes();

/// The rows of a binary `COPY FROM` that have yet to be read.
pub(super) struct BinaryRows<'a>(&'a [u8]);

impl<'a> BinaryRows<'a> {
    /// Reads the header of `input`.
    pub(super) fn new(input: &'a [u8]) -> Result<Self> {
        let rest = input.strip_prefix(&HEADER[..SIGNATURE_BYTES]);
        let mut rows = Self(rest.ok_or_else(|| malformed("COPY file signature not recognized"))?);
        // A reader must know each of the upper 16 flags, and may ignore the others.
        if rows.take(4)?.get_u16() != 0 {
            return Err(malformed("unrecognized critical flags in COPY file header"));
        }
        let extension_bytes = rows.take(4)?.get_u32();
        rows.take(extension_bytes as usize)?;
        Ok(rows)
    }

    /// Begins the next row, which must have `width` columns. Returns false at the end of the data.
    pub(super) fn begin_row(&mut self, width: usize) -> Result<bool> {
        if self.0.is_empty() || self.0 == TRAILER {
            return Ok(false);
        }
        match self.take(2)?.get_i16() {
            -1 => Err(malformed("received copy data after EOF marker")),
            count if usize::try_from(count) == Ok(width) => Ok(true),
            count => Err(malformed(&format!("row field count is {count}, expected {width}"))),
        }
    }

    pub(super) fn next_value(&mut self, ty: Type, quota: &mut Quota) -> Result<Value> {
        let bytes = match self.take(4)?.get_i32() {
            -1 => None,
            length => Some(self.take(usize::try_from(length).map_err(|_| malformed("invalid field size"))?)?),
        };
        types::parse(bytes, ty, true, &LocalTime::default(), quota)
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(|| malformed("unexpected EOF in COPY data"))
    }
}
