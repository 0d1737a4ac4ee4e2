//! Entry points for fuzzing this crate's parsers, and any format without the protection of its checksum.

use bytes::BytesMut;
use deltaflow_tagged::UnknownFields;
use serde::de::DeserializeOwned;
use tokio_util::codec::Decoder;

use crate::envelope::close;
use crate::frames::Frames;
use crate::link::Frame;
use crate::{Protocol, verify};

/// Parses `bytes` as the payload of an envelope, in each encoding.
pub fn payload<T: DeserializeOwned>(bytes: &[u8]) {
    postcard::from_bytes::<T>(bytes).ok();
    deltaflow_tagged::decode::<T>(bytes, UnknownFields::Refuse).ok();
}

/// Parses `bytes` as the content of a frame, both as a request and as a response.
pub fn messages<P: Protocol>(bytes: &[u8]) {
    Frame::<Result<P::Request, _>>::decode(bytes, UnknownFields::Refuse).ok();
    Frame::<Result<P::Response, _>>::decode(bytes, UnknownFields::Skip).ok();
}

/// Splits `bytes` into frames, as if a socket had delivered them, and verifies each.
pub fn frames(bytes: &[u8]) {
    let mut buffer = BytesMut::from(bytes);
    let mut frames = Frames { max_bytes: 1 << 20 };
    while let Ok(Some(frame)) = frames.decode(&mut buffer) {
        verify(&frame).or_else(|_| verify(&close(frame.to_vec()))).ok();
    }
}
