//! Splits a byte stream into frames.
//!
//! ```text
//! length: u32 | its complement: u32 | that many bytes
//! ```
//!
//! Invariant: a length is checked before it is used. A frame's own checksum comes too late for that: if damage made the
//! length huge, the reader would wait for the rest for ever, while the heartbeats that fill it kept the link looking
//! alive.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::codec::Decoder;

use crate::{FormatError, WireError};

const HEADER_BYTES: usize = size_of::<u64>();

/// The decoder, which rejects a frame that is longer than `max_bytes`.
pub(crate) struct Frames {
    pub(crate) max_bytes: usize,
}

impl Decoder for Frames {
    type Item = Bytes;
    type Error = WireError;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Bytes>, WireError> {
        let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let length = header.get_u32();
        let complement = header.get_u32();
        if length != !complement || length as usize > self.max_bytes {
            return Err(FormatError::Damaged.into());
        }
        let end = HEADER_BYTES + length as usize;
        if buffer.len() < end {
            buffer.reserve(end - buffer.len());
            return Ok(None);
        }
        Ok(Some(buffer.split_to(end).freeze().slice(HEADER_BYTES..)))
    }
}

/// Writes one frame. This is not an `Encoder`, because that would copy every frame into its buffer first.
pub(crate) async fn write(writer: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    let length = frame.len() as u32;
    writer.write_u32(length).await?;
    writer.write_u32(!length).await?;
    writer.write_all(frame).await
}
