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
    let error = Error::new(Code::TooLarge, format!("a message is larger than {} KiB", max_bytes >> 10));
    socket.send(Backend::ErrorResponse(error_info("FATAL", error).into())).await?;
    Ok(None)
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
