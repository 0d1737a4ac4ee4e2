//! A connection to PostgreSQL that runs simple queries and all three kinds of `COPY`.
//!
//! `tokio-postgres` has no replication mode, and buffers a message of any size, so this is built on its message layer.
//!
//! Invariant: no message takes more than [`MAX_MESSAGE_BYTES`] of memory, whatever the server sends.
//!
//! Invariant: every read and write of the socket is watched, so a connector's status shows any that takes long.

use std::fmt::Display;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use deltaflow_model::{Code, Error, Result, Table};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::report::StallMonitor;

/// The longest message that is kept whole. An update may hold the largest row that a table can have twice.
const MAX_MESSAGE_BYTES: usize = 2 * Table::HIGHEST_MAX_ROW_BYTES + (1 << 20);
/// How much room is made for each read from the socket.
const READ_BYTES: usize = 64 << 10;
/// A message begins with a tag and a length.
const HEADER_BYTES: usize = 5;

/// A plain or encrypted socket.
pub(super) trait ServerSocket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> ServerSocket for T {}

/// An open connection. After an error it must be dropped.
pub(super) struct PostgresConnection {
    socket: Box<dyn ServerSocket>,
    input: BytesMut,
    /// How many bytes of a message that was too long are yet to be discarded.
    skip_bytes: usize,
    stalls: StallMonitor,
}

/// One message from the server.
pub(super) struct ServerMessage {
    pub tag: u8,
    pub body: Bytes,
    /// Whether the message was longer than [`MAX_MESSAGE_BYTES`], so that `body` is only its beginning.
    pub is_truncated: bool,
}

/// What the server answered to some statements.
#[derive(Default)]
pub(super) struct QueryReply {
    /// The rows of all the statements, as text.
    pub rows: Vec<Vec<Option<String>>>,
    /// How many rows the last statement changed.
    pub changed: u64,
}

impl PostgresConnection {
    pub(super) fn over(socket: Box<dyn ServerSocket>, stalls: StallMonitor) -> Self {
        Self { socket, input: BytesMut::new(), skip_bytes: 0, stalls }
    }

    /// The monitor of this connection's waits, for a wait that consists of many queries.
    pub(super) fn stalls(&self) -> StallMonitor {
        self.stalls.clone()
    }

    /// Runs one or more statements.
    pub(super) async fn query(&mut self, sql: &str) -> Result<QueryReply> {
        self.send_query(sql.as_bytes()).await?;
        self.reply().await
    }

    /// Runs a query, and returns the first value of its first row, if there is one.
    pub(super) async fn query_value(&mut self, sql: &str) -> Result<Option<String>> {
        Ok(self.query(sql).await?.rows.into_iter().flatten().next().flatten())
    }

    /// Goes back to a `savepoint`, whether or not the last statement failed.
    pub(super) async fn roll_back_to(&mut self, savepoint: &str) -> Result<()> {
        // A failed statement leaves the end of its reply unread, and that has no rows.
        if self.query(&format!("ROLLBACK TO {savepoint}; SELECT 1")).await?.rows.is_empty() {
            self.reply().await?;
        }
        Ok(())
    }

    /// Runs a `COPY` or a `START_REPLICATION` until data may flow.
    pub(super) async fn begin_copy(&mut self, sql: impl AsRef<[u8]>) -> Result<()> {
        self.send_query(sql.as_ref()).await?;
        while !matches!(self.receive().await?.tag, b'G' | b'H' | b'W') {}
        Ok(())
    }

    /// Returns the next data of a copy from the server, or `None` at its end, after which [`Self::reply`] must be
    /// called. It is safe to cancel.
    pub(super) async fn receive_copy_data(&mut self) -> Result<Option<ServerMessage>> {
        let message = self.receive().await?;
        Ok((message.tag == b'd').then_some(message))
    }

    pub(super) async fn send_copy_data(&mut self, data: &[u8]) -> Result<()> {
        self.send(b'd', data).await
    }

    /// Ends a copy to the server.
    pub(super) async fn end_copy(&mut self) -> Result<QueryReply> {
        self.send(b'c', &[]).await?;
        self.reply().await
    }

    /// Reads the server's answers until it is ready for another query.
    pub(super) async fn reply(&mut self) -> Result<QueryReply> {
        let mut reply = QueryReply::default();
        loop {
            let ServerMessage { tag, body, .. } = self.receive().await?;
            let mut body = MessageCursor(body);
            match tag {
                b'D' => reply.rows.push((0..body.u16()?).map(|_| body.nullable_text()).collect::<Result<_>>()?),
                b'C' => reply.changed = body.name()?.rsplit(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0),
                b'Z' => return Ok(reply),
                _ => {}
            }
        }
    }

    async fn send_query(&mut self, sql: &[u8]) -> Result<()> {
        self.send(b'Q', &[sql, b"\0"].concat()).await
    }

    pub(super) async fn send(&mut self, tag: u8, body: &[u8]) -> Result<()> {
        let mut message = Vec::with_capacity(HEADER_BYTES + body.len());
        message.put_u8(tag);
        message.put_u32(u32::try_from(body.len() + 4).map_err(broken)?);
        message.put_slice(body);
        self.send_raw(&message).await
    }

    pub(super) async fn send_raw(&mut self, bytes: &[u8]) -> Result<()> {
        self.stalls.watch(self.socket.write_all(bytes)).await.map_err(broken)?;
        self.stalls.watch(self.socket.flush()).await.map_err(broken)
    }

    /// Returns the next message that is not a notice or a report of a setting, and fails at an error from the server.
    /// It is safe to cancel.
    pub(super) async fn receive(&mut self) -> Result<ServerMessage> {
        loop {
            match self.take_message()? {
                Some(ServerMessage { tag: b'N' | b'S', .. }) => {}
                Some(ServerMessage { tag: b'E', body, .. }) => return Err(server_error(&body)),
                Some(message) => return Ok(message),
                None => {
                    self.input.reserve(READ_BYTES);
                    if self.stalls.watch(self.socket.read_buf(&mut self.input)).await.map_err(broken)? == 0 {
                        return Err(broken("the server closed it"));
                    }
                }
            }
        }
    }

    /// Takes the first message out of the input, if enough of it has arrived.
    fn take_message(&mut self) -> Result<Option<ServerMessage>> {
        let skipped = self.skip_bytes.min(self.input.len());
        self.input.advance(skipped);
        self.skip_bytes -= skipped;
        let Some(&[tag, ref length @ ..]) = self.input.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let body_bytes = (u32::from_be_bytes(*length) as usize).checked_sub(4).ok_or_else(malformed)?;
        let kept_bytes = body_bytes.min(MAX_MESSAGE_BYTES);
        if self.input.len() < HEADER_BYTES + kept_bytes {
            return Ok(None);
        }
        self.input.advance(HEADER_BYTES);
        self.skip_bytes = body_bytes - kept_bytes;
        // The body is copied, so that a row that is kept for long does not keep the whole buffer alive.
        let body = Bytes::copy_from_slice(&self.input[..kept_bytes]);
        self.input.advance(kept_bytes);
        Ok(Some(ServerMessage { tag, body, is_truncated: kept_bytes < body_bytes }))
    }
}

/// Reads the fields of a message in turn, and fails if the message ends too soon.
pub(super) struct MessageCursor(pub Bytes);

impl MessageCursor {
    pub(super) fn u8(&mut self) -> Result<u8> {
        self.0.try_get_u8().map_err(|_| malformed())
    }

    pub(super) fn u16(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(|_| malformed())
    }

    pub(super) fn u32(&mut self) -> Result<u32> {
        self.0.try_get_u32().map_err(|_| malformed())
    }

    pub(super) fn u64(&mut self) -> Result<u64> {
        self.0.try_get_u64().map_err(|_| malformed())
    }

    pub(super) fn bytes(&mut self, count: usize) -> Result<Bytes> {
        if count <= self.0.len() { Ok(self.0.split_to(count)) } else { Err(malformed()) }
    }

    /// Reads text that ends with a zero byte.
    pub(super) fn name(&mut self) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.raw_name()?).into_owned())
    }

    /// Like [`Self::name`], for text in any encoding.
    pub(super) fn raw_name(&mut self) -> Result<Bytes> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or_else(malformed)?;
        Ok(self.0.split_to(length + 1).slice(..length))
    }

    /// Reads text that follows its length, which is -1 for a null.
    fn nullable_text(&mut self) -> Result<Option<String>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => Ok(Some(String::from_utf8_lossy(&self.bytes(length as usize)?).into_owned())),
        }
    }
}

/// Converts an `ErrorResponse` to an error with its message and its detail.
fn server_error(body: &[u8]) -> Error {
    let fields = body.split(|&byte| byte == 0).filter_map(<[u8]>::split_first);
    let said = fields.filter(|(kind, _)| matches!(kind, b'M' | b'D')).map(|(_, text)| String::from_utf8_lossy(text));
    Error::new(Code::Unavailable, format!("PostgreSQL says: {}", itertools::join(said, ". ")))
}

pub(super) fn broken(why: impl Display) -> Error {
    Error::new(Code::Unavailable, format!("the connection to PostgreSQL failed: {why}"))
}

pub(super) fn malformed() -> Error {
    broken("the server sent a message that is not in PostgreSQL's protocol")
}
