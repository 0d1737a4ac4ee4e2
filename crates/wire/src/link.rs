//! One TCP connection, seen as checksummed frames in each direction.
//!
//! Invariant: a link never hangs. Each side sends several heartbeats per timeout, and reading fails once a whole
//! timeout passes in silence.

use std::time::Duration;

use bytes::Bytes;
use deltaflow_tagged::UnknownFields;
use futures::StreamExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::codec::FramedRead;
use tokio_util::task::AbortOnDropHandle;

use crate::envelope::{checked, close};
use crate::frames::{Frames, write};
use crate::{ClusterId, Format, FormatError, Socket, WireError};

const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// The default timeout for a silent peer. Callers hedge instead of waiting for it, so it can be long enough for a busy
/// peer.
pub(crate) const SILENCE: Duration = Duration::from_millis(750);
const MAX_GREETING_BYTES: usize = 1 << 10;
const MAX_FRAME_BYTES: usize = 1 << 30;
/// Senders wait when this many frames have yet to be written.
const QUEUED_FRAMES: usize = 16;

/// The id that pairs responses with their request, within one link.
pub(crate) type Exchange = u64;

/// A frame is encoded by position, and the message that follows it is tagged. So a message that this release cannot
/// read need not end the link.
#[derive(Serialize, Deserialize)]
pub(crate) enum Frame<T> {
    Heartbeat,
    /// A request from a client, or a response from a server.
    Message(Exchange, T),
    /// From a client, a cancellation. From a server, the end of the responses.
    End(Exchange),
}

impl Frame<()> {
    fn header(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a frame is plain data")
    }
}

impl<T: DeserializeOwned> Frame<Result<T, FormatError>> {
    /// Decodes a frame whose checksum has been removed.
    pub(crate) fn decode(bytes: &[u8], unknown_fields: UnknownFields) -> Result<Self, FormatError> {
        let (frame, message) = postcard::take_from_bytes(bytes).map_err(|_| FormatError::Damaged)?;
        Ok(match frame {
            Frame::Heartbeat => Self::Heartbeat,
            Frame::Message(exchange, ()) => {
                Self::Message(exchange, deltaflow_tagged::decode(message, unknown_fields).map_err(FormatError::from))
            }
            Frame::End(exchange) => Self::End(exchange),
        })
    }
}

/// An established connection, with a background task that writes its frames and heartbeats.
pub(crate) struct Link {
    frames: FramedRead<Box<dyn AsyncRead + Send + Sync + Unpin>, Frames>,
    outbox: Outbox,
    silence: Duration,
    _writer: AbortOnDropHandle<std::io::Result<()>>,
}

impl Link {
    /// Performs the handshake. Each side states its format and its cluster and checks the other's, so both can report a
    /// mismatch.
    pub(crate) async fn greet(
        Socket { reader, writer }: Socket,
        format: Format,
        cluster: ClusterId,
        silence: Duration,
    ) -> Result<Self, WireError> {
        let mut writer = BufWriter::new(writer);
        write(&mut writer, &format.encode(&cluster)).await?;
        writer.flush().await?;

        let (outbox, queue) = mpsc::channel(QUEUED_FRAMES);
        let mut link = Self {
            frames: FramedRead::new(reader, Frames { max_bytes: MAX_GREETING_BYTES }),
            outbox: Outbox(outbox),
            silence: SILENCE,
            _writer: AbortOnDropHandle::new(tokio::spawn(write_queued(
                writer,
                queue,
                silence / HEARTBEATS_PER_TIMEOUT,
            ))),
        };
        if format.decode::<ClusterId>(&link.read().await?)? != cluster {
            return Err(WireError::ClusterMismatch);
        }
        link.frames.decoder_mut().max_bytes = MAX_FRAME_BYTES;
        Ok(Self { silence, ..link })
    }

    pub(crate) fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// Waits for the next frame. It is cancel safe.
    pub(crate) async fn receive<T: DeserializeOwned>(
        &mut self,
        unknown_fields: UnknownFields,
    ) -> Result<Frame<Result<T, FormatError>>, WireError> {
        Ok(Frame::decode(checked(&self.read().await?).ok_or(FormatError::Damaged)?, unknown_fields)?)
    }

    async fn read(&mut self) -> Result<Bytes, WireError> {
        loop {
            let buffered = self.frames.read_buffer().len();
            match timeout(self.silence, self.frames.next()).await {
                Ok(frame) => return frame.ok_or(WireError::Closed)?,
                Err(_) if self.frames.read_buffer().len() == buffered => return Err(WireError::Silent),
                Err(_) => {} // A long frame is still arriving.
            }
        }
    }
}

/// The sending side of a link. It doesn't keep the link open.
#[derive(Clone)]
pub(crate) struct Outbox(mpsc::Sender<Bytes>);

impl Outbox {
    pub(crate) async fn send<T: Serialize>(&self, exchange: Exchange, message: &T) -> Result<(), WireError> {
        let room = self.0.reserve().await.map_err(|_| WireError::Closed)?;
        let frame = close(deltaflow_tagged::append(Frame::Message(exchange, ()).header(), message));
        if frame.len() > MAX_FRAME_BYTES {
            return Err(WireError::TooLong(frame.len()));
        }
        room.send(frame);
        Ok(())
    }

    /// Ends an exchange. This cannot fail, since a closed link has already ended all its exchanges.
    pub(crate) async fn end(&self, exchange: Exchange) {
        self.0.send(close(Frame::End(exchange).header())).await.ok();
    }

    pub(crate) async fn closed(&self) {
        self.0.closed().await;
    }
}

/// Writes the queued frames, and a heartbeat whenever the queue has been empty for `beat_every`.
async fn write_queued(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<Bytes>,
    beat_every: Duration,
) -> std::io::Result<()> {
    let heartbeat = close(Frame::Heartbeat.header());
    while let Some(frame) = timeout(beat_every, queue.recv()).await.unwrap_or_else(|_| Some(heartbeat.clone())) {
        write(&mut writer, &frame).await?;
        if queue.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}
