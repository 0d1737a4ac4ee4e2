//! The fuzzer's way in to this crate's parsers, and to any format behind its checksum.

use bytes::BytesMut;
use serde::de::DeserializeOwned;
use tokio_util::codec::Decoder;

use crate::envelope::{close, parse};
use crate::frames::Frames;
use crate::link::Frame;
use crate::{Protocol, verify};

/// What an envelope might hold.
pub fn payload<T: DeserializeOwned>(bytes: &[u8]) {
    parse::<T>(bytes).ok();
}

/// What a frame might hold, in either direction.
pub fn messages<P: Protocol>(bytes: &[u8]) {
    payload::<Frame<P::Request>>(bytes);
    payload::<Frame<P::Response>>(bytes);
}

/// What a socket might deliver.
pub fn frames(bytes: &[u8]) {
    let (mut buffer, mut frames) = (BytesMut::from(bytes), Frames { max_bytes: 1 << 20 });
    while let Ok(Some(frame)) = frames.decode(&mut buffer) {
        verify(&frame).or_else(|_| verify(&close(frame.to_vec()))).ok();
    }
}
