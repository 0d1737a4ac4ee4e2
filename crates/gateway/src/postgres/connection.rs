//! The state of one authenticated PostgreSQL connection, and the ways to send messages on it.

use std::collections::HashMap;

use deltaflow_scalar::text::LocalTime;
use futures::SinkExt;
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::response::CommandComplete;
use pgwire::messages::startup::ParameterStatus;

use super::portal::{Portal, Prepared};
use super::socket::{MAX_BUSY_OUTPUT_BYTES, PostgresSocket, Stop, shrink_output};
use crate::Gateway;
use crate::session::SqlSession;

/// One authenticated client's socket, session, prepared statements and portals.
pub(super) struct Connection {
    pub socket: PostgresSocket,
    pub gateway: Gateway,
    pub session: SqlSession,
    /// The prepared statements by name. The unnamed statement has the empty name, as does the unnamed portal in
    /// `portals`.
    pub statements: HashMap<String, Prepared>,
    pub portals: HashMap<String, Portal>,
    /// How the present statement reads and prints times. It may commit, and so end a `SET LOCAL`, before its rows are sent.
    pub times: LocalTime,
    /// The value that the client was last told for each of the reported settings.
    told_settings: Vec<String>,
}

impl Connection {
    pub(super) fn new(socket: PostgresSocket, gateway: Gateway, session: SqlSession) -> Self {
        let told_settings = session.settings().reported().map(|(_, value)| value.into()).collect();
        let times = session.settings().local_time();
        Self { socket, gateway, session, times, statements: HashMap::new(), portals: HashMap::new(), told_settings }
    }

    /// Tells the client of each reported setting that has changed. A pooler relies on this to give each of its clients
    /// their own settings.
    pub(super) async fn report_settings(&mut self) -> std::io::Result<()> {
        self.times = self.session.settings().local_time();
        for ((name, value), told) in self.session.settings().reported().zip(&mut self.told_settings) {
            if value != told {
                *told = value.into();
                self.socket.feed(Backend::ParameterStatus(ParameterStatus::new(name.into(), value.into()))).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn complete(&mut self, tag: String) -> Result<(), Stop> {
        self.queue(Backend::CommandComplete(CommandComplete::new(tag))).await
    }

    /// Buffers a message. It is sent with the next flush, or sooner if the buffer is full.
    pub(super) async fn queue(&mut self, message: Backend) -> Result<(), Stop> {
        Ok(self.socket.feed(message).await?)
    }

    /// Sends messages that are encoded already.
    pub(super) async fn send_encoded(&mut self, messages: &[u8]) -> Result<(), Stop> {
        self.socket.write_buffer_mut().extend_from_slice(messages);
        self.socket.flush().await?;
        shrink_output(&mut self.socket, MAX_BUSY_OUTPUT_BYTES);
        Ok(())
    }
}
