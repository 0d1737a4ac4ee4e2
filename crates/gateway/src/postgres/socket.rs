//! Receives messages from a PostgreSQL client, and describes errors to it.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use bytes::BytesMut;
use deltaflow_model::{Code, Error};
use futures::{SinkExt, StreamExt};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::extendedquery::MESSAGE_TYPE_BYTE_PARSE;
use pgwire::messages::simplequery::MESSAGE_TYPE_BYTE_QUERY;
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec};
use tokio::io::AsyncReadExt;
use tokio_util::codec::{Decoder, Framed};

use crate::Gateway;
use crate::access::Principal;
use crate::budget::error_text;

/// A message of up to this size does not count as input, so that ordinary statements are never refused for others' rows.
const UNCHARGED_BYTES: usize = 256 << 10;
/// One of up to this size fits in what is counted with the connection. A longer one counts as an unfinished request.
const SHORT_BYTES: usize = 16 << 10;
/// A message begins with its type and its length, which counts itself but not the type.
const HEADER_BYTES: usize = 5;
/// Between the pieces of an answer, a connection keeps a buffer of less than this for its output. The usual pieces fit in one.
pub(super) const MAX_BUSY_OUTPUT_BYTES: usize = 1 << 20;
/// While it waits for a message, it keeps one of less than this, which is counted with the connection.
pub(super) const MAX_IDLE_OUTPUT_BYTES: usize = 4 << 10;
const READ_BYTES: usize = 8 << 10;

pub(super) type PostgresSocket = Framed<MaybeTls, PgWireMessageServerCodec<()>>;

/// Why a client's message was not carried out.
pub(super) enum Stop {
    /// The client is sent this error, and may continue.
    Refused(Error),
    /// The connection has failed and must be closed.
    Broken(PgWireError),
}

/// Receives the next message, or `None` if the connection is to be closed. It refuses a message over `max_bytes`, since
/// the codec alone would buffer up to a gigabyte.
pub(super) async fn receive(socket: &mut PostgresSocket, max_bytes: usize) -> PgWireResult<Option<Frontend>> {
    let arrival = poll_fn(|context| match socket.poll_next_unpin(context) {
        Poll::Pending if socket.read_buffer().len() > max_bytes => Poll::Ready(None),
        arrival => arrival.map(Some),
    });
    if let Some(message) = arrival.await {
        return message.transpose();
    }
    refuse_size(socket, max_bytes).await
}

/// Like [`receive`], for a client that has logged in. The codec would quietly repair a statement's text, by replacing
/// what is not UTF-8 and cutting it at a zero byte, so each message comes with the verdict on its bytes as they were sent.
/// A long message is charged to the `caller` while it arrives.
pub(super) async fn receive_checked(
    socket: &mut PostgresSocket,
    max_bytes: usize,
    gateway: &Gateway,
    caller: &Principal,
) -> PgWireResult<Option<(Frontend, Result<(), Error>)>> {
    if !fill(socket, HEADER_BYTES).await? {
        return Ok(None);
    }
    let header = &socket.read_buffer()[..HEADER_BYTES];
    let kind = header[0];
    let bytes = 1 + u32::from_be_bytes(header[1..].try_into().expect("a length has four bytes")) as usize;
    if bytes > max_bytes + HEADER_BYTES {
        return refuse_size(socket, max_bytes).await;
    }
    // A message that counts as input too counts by half here, so that several of the longest fit under any budget.
    let admit = || gateway.admit_request(caller.limited(), bytes.min(UNCHARGED_BYTES).max(bytes / 2), false);
    let _request = match (bytes > SHORT_BYTES).then(admit).transpose() {
        Ok(request) => request,
        Err(error) => return refuse(socket, error).await,
    };
    let mut charge = (bytes > UNCHARGED_BYTES).then(|| gateway.allowance(caller));
    if let Some(Err(error)) = charge.as_mut().map(|charge| charge.grow(bytes)) {
        return refuse(socket, error).await;
    } else if bytes < HEADER_BYTES || !fill(socket, bytes).await? {
        return Ok(None);
    }
    let mut message = socket.read_buffer_mut().split_to(bytes);
    // The buffer would otherwise keep the room that its longest message took.
    if bytes > READ_BYTES {
        *socket.read_buffer_mut() = socket.read_buffer()[..].into();
    }
    let verdict = check_text(kind, &message[HEADER_BYTES..]);
    Ok(socket.codec_mut().decode(&mut message)?.map(|message| (message, verdict)))
}

/// Gives back the buffer for output if it has room for `limit_bytes`, unless some of it has yet to be sent.
pub(super) fn shrink_output(socket: &mut PostgresSocket, limit_bytes: usize) {
    let buffer = socket.write_buffer_mut();
    if buffer.is_empty() && buffer.try_reclaim(limit_bytes) {
        *buffer = BytesMut::new();
    }
}

/// Waits until the client has sent `bytes` that have not been received yet. Returns false if it hangs up first.
pub(super) async fn fill(socket: &mut PostgresSocket, bytes: usize) -> io::Result<bool> {
    while socket.read_buffer().len() < bytes {
        let mut piece = Vec::with_capacity((bytes - socket.read_buffer().len()).clamp(READ_BYTES, 16 * READ_BYTES));
        if socket.get_mut().read_buf(&mut piece).await? == 0 {
            return Ok(false);
        }
        socket.read_buffer_mut().extend_from_slice(&piece);
    }
    Ok(true)
}

/// Resolves if the client hangs up, unless it has sent many more messages first. Those stay in the buffer.
pub(super) async fn hang_up(socket: &mut PostgresSocket) -> io::Error {
    match fill(socket, READ_BYTES).await {
        Ok(true) => std::future::pending().await,
        Ok(false) => io::ErrorKind::UnexpectedEof.into(),
        Err(error) => error,
    }
}

/// Fails unless the strings in the `body` of a `Query` or a `Parse` are UTF-8, and end where they should.
fn check_text(kind: u8, body: &[u8]) -> Result<(), Error> {
    let strings = match kind {
        MESSAGE_TYPE_BYTE_QUERY => 1,
        MESSAGE_TYPE_BYTE_PARSE => 2,
        _ => return Ok(()),
    };
    let parts = Vec::from_iter(body.splitn(strings + 1, |&byte| byte == 0));
    let is_whole = match parts.get(strings) {
        Some([]) => kind == MESSAGE_TYPE_BYTE_QUERY,
        // A `Parse` ends with the number of its parameters' types, and those types.
        Some([high, low, types @ ..]) if kind == MESSAGE_TYPE_BYTE_PARSE => {
            types.len() == size_of::<u32>() * usize::from(u16::from_be_bytes([*high, *low]))
        }
        _ => false,
    };
    if !is_whole {
        return Err(
            Error::new(Code::BadRequest, "invalid message format").with_hint("A statement may have no zero byte.")
        );
    } else if parts[..strings].iter().any(|text| str::from_utf8(text).is_err()) {
        return Err(Error::new(Code::InvalidArgument, "invalid byte sequence for encoding \"UTF8\""));
    }
    Ok(())
}

async fn refuse_size<T>(socket: &mut PostgresSocket, max_bytes: usize) -> PgWireResult<Option<T>> {
    refuse(socket, Error::new(Code::TooLarge, format!("a message is larger than {} KiB", max_bytes >> 10))).await
}

async fn refuse<T>(socket: &mut PostgresSocket, error: Error) -> PgWireResult<Option<T>> {
    socket.send(Backend::ErrorResponse(error_info("FATAL", error).into())).await?;
    Ok(None)
}

pub(super) fn error_info(severity: &str, Error { code, message, detail, hint }: Error) -> ErrorInfo {
    let sent = |text: String| error_text(&text).to_owned();
    // JDBC and asyncpg prepare a statement again only if its error comes from this routine of PostgreSQL.
    let routine = (message == super::extended::CHANGED_RESULT).then(|| "RevalidateCachedQuery".into());
    let mut info = ErrorInfo::new(severity.into(), code.sqlstate().into(), sent(message));
    info.routine = routine;
    info.detail = detail.map(sent);
    info.hint = hint.map(sent);
    info
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        Self::Broken(error.into())
    }
}
