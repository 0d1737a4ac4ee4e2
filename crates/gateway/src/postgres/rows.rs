//! Writes rows as the protocol's messages.

use deltaflow_model::{Code, Error, Field, Result, Type, ValueRef};
use deltaflow_scalar::binary;
use deltaflow_scalar::postgres::{self, About};
use deltaflow_scalar::text::LocalTime;
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};

pub(super) const PIECE_BYTES: usize = 128 << 10;

/// Which values of a row are sent in binary format. By default, all are sent as text.
#[derive(Clone)]
pub(super) enum Formats {
    All { is_binary: bool },
    Each(Vec<bool>),
}

impl Default for Formats {
    fn default() -> Self {
        Self::All { is_binary: false }
    }
}

impl Formats {
    /// Reads the format codes that a client gives for `count` values.
    pub(super) fn new(codes: &[i16], count: usize) -> Result<Self> {
        let refuse = |message| Err(Error::new(Code::BadRequest, message));
        match codes {
            _ if codes.iter().any(|code| !(0..=1).contains(code)) => refuse("a format code is not 0 or 1".into()),
            [] => Ok(Self::default()),
            [code, rest @ ..] if rest.iter().all(|other| other == code) => Ok(Self::All { is_binary: *code == 1 }),
            _ if codes.len() == count => Ok(Self::Each(codes.iter().map(|&code| code == 1).collect())),
            _ => refuse(format!("there are {} format codes for {count} values", codes.len())),
        }
    }

    pub(super) fn is_binary(&self, position: usize) -> bool {
        match self {
            Self::All { is_binary } => *is_binary,
            Self::Each(each) => each[position],
        }
    }

    pub(super) fn describe(&self, fields: &[Field]) -> Backend {
        let describe = |(position, &Field { ref name, ty, .. }): (usize, &Field)| {
            let About { oid, size, .. } = postgres::about(ty);
            let modifier = postgres::modifier(ty);
            FieldDescription::new(name.clone(), 0, 0, oid, size, modifier, self.is_binary(position).into())
        };
        Backend::RowDescription(RowDescription::new(fields.iter().enumerate().map(describe).collect()))
    }

    pub(super) fn data_row<'a>(
        &self,
        values: impl Iterator<Item = (ValueRef<'a>, Type)>,
        times: &LocalTime,
        out: &mut Vec<u8>,
    ) {
        message(MESSAGE_TYPE_BYTE_DATA_ROW, out, |out| self.write_values(values, times, out));
    }

    /// Writes the number of values, and then each with its length.
    pub(super) fn write_values<'a>(
        &self,
        values: impl Iterator<Item = (ValueRef<'a>, Type)>,
        times: &LocalTime,
        out: &mut Vec<u8>,
    ) {
        let count_at = out.len();
        let mut count = 0;
        out.extend_from_slice(&[0; 2]);
        for (value, ty) in values {
            match value {
                ValueRef::Null => out.extend_from_slice(&(-1_i32).to_be_bytes()),
                _ if self.is_binary(count) => with_length(0, out, |out| binary::print(value, ty, out)),
                _ => with_length(0, out, |out| times.print(value, ty, out)),
            }
            count += 1;
        }
        out[count_at..][..2].copy_from_slice(&(count as u16).to_be_bytes());
    }
}

/// Writes a message straight into `out`, so that a subscription's bytes can be shared as they stand.
pub(super) fn message(kind: u8, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(kind);
    with_length(size_of::<u32>(), out, body);
}

/// Writes a 32-bit length and then the bytes that `write` produces. The length is their number plus `extra`.
fn with_length(extra: usize, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len() + size_of::<u32>();
    out.resize(start, 0);
    write(out);
    let length = (out.len() - start + extra) as u32;
    out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
}
