//! Decompresses a request's body while it arrives.
//!
//! Invariant: a step gives only a few megabytes, so a small body that stands for a huge one is charged and refused as it grows.

use std::io::Write;

use axum::http::{HeaderMap, header};
use bytes::{Buf, Bytes};
use deltaflow_model::{Code, Error, Result};
use flate2::write::MultiGzDecoder;

use crate::offload::offload_decoding;

/// A step ends once it has given this much, which takes a few milliseconds.
const STEP_BYTES: usize = 1 << 20;
/// So much input is decompressed at once. It can give about a thousand times as much.
const SLICE_BYTES: usize = 2 << 10;

/// The state of a body that is compressed with gzip.
pub(super) struct GzipBody(Option<MultiGzDecoder<Vec<u8>>>);

impl GzipBody {
    /// The decompression that the `headers` of a request ask for, if any. Fails if they name another encoding.
    pub(super) fn of(headers: &HeaderMap) -> Result<Option<Self>> {
        let names = Vec::from_iter(
            headers.get_all(header::CONTENT_ENCODING).iter().map(|it| it.as_bytes().to_ascii_lowercase()),
        );
        match &names.join(&b',')[..] {
            b"" | b"identity" => Ok(None),
            b"gzip" | b"x-gzip" => Ok(Some(Self(Some(MultiGzDecoder::new(Vec::new()))))),
            _ => Err(Error::new(Code::BadRequest, "the only Content-Encoding that is read is gzip")),
        }
    }

    /// Takes some of the `compressed` bytes, and returns what they give. If there are none, the body must be complete.
    pub(super) async fn step(&mut self, compressed: &mut Bytes) -> Result<Bytes> {
        let mut decoder = self.0.take().expect("no step is abandoned before another");
        let mut rest = std::mem::take(compressed);
        let (decoder, rest) = offload_decoding(move || {
            if rest.is_empty() {
                decoder.try_finish()?;
            }
            while !rest.is_empty() && decoder.get_ref().len() < STEP_BYTES {
                let slice_bytes = rest.len().min(SLICE_BYTES);
                decoder.write_all(&rest[..slice_bytes])?;
                rest.advance(slice_bytes);
            }
            Ok((decoder, rest))
        })
        .await
        .map_err(|fault: std::io::Error| {
            Error::new(Code::BadRequest, format!("the body is not whole gzip: {fault}"))
        })?;
        *compressed = rest;
        Ok(std::mem::take(self.0.insert(decoder).get_mut()).into())
    }
}
