//! Receives messages from a PostgreSQL client, and describes errors to it.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use deltaflow_model::{Code, Error};
use futures::{SinkExt, StreamExt};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec};
use tokio_util::codec::Framed;

use crate::budget::Allowance;

/// Each connection may buffer this much free of charge, so that ordinary statements are never refused for it.
const UNCHARGED_BYTES: usize = 256 << 10;

pub(super) type PostgresSocket = Framed<MaybeTls, PgWireMessageServerCodec<()>>;

/// Why a client's message was not carried out.
pub(super) enum Stop {
    /// The client is sent this error, and may continue.
    Refused(Error),
    /// The connection has failed and must be closed.
    Broken(PgWireError),
}

/// Receives the next message, or `None` if the connection is to be closed. It refuses a message over `max_bytes`, since
/// the codec alone would buffer up to a gigabyte. A long message is charged to `allowance` while it arrives.
pub(super) async fn receive(
    socket: &mut PostgresSocket,
    max_bytes: usize,
    allowance: impl Fn() -> Allowance,
) -> PgWireResult<Option<Frontend>> {
    let mut charged: Option<Allowance> = None;
    let arrival = poll_fn(|context| {
        if let Poll::Ready(message) = socket.poll_next_unpin(context) {
            return Poll::Ready(Ok(message));
        }
        let held_bytes = socket.read_buffer().len();
        if held_bytes > max_bytes {
            let message = format!("a message is larger than {} KiB", max_bytes >> 10);
            return Poll::Ready(Err(Error::new(Code::TooLarge, message)));
        } else if held_bytes > UNCHARGED_BYTES {
            let charged = charged.get_or_insert_with(&allowance);
            charged.grow(held_bytes.saturating_sub(charged.bytes()))?;
        }
        Poll::Pending
    });
    let arrival = arrival.await;
    // The buffer would otherwise keep the room that its longest message took.
    if charged.is_some() {
        let unread = if arrival.is_ok() { &socket.read_buffer()[..] } else { &[] };
        *socket.read_buffer_mut() = unread.into();
    }
    match arrival {
        Ok(message) => message.transpose(),
        Err(error) => {
            drop(charged);
            socket.send(Backend::ErrorResponse(error_info("FATAL", error).into())).await?;
            Ok(None)
        }
    }
}

pub(super) fn error_info(severity: &str, Error { code, message, detail, hint }: Error) -> ErrorInfo {
    let mut info = ErrorInfo::new(severity.into(), code.sqlstate().into(), message);
    info.detail = detail;
    info.hint = hint;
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
