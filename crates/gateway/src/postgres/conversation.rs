//! Reads an authenticated client's messages and dispatches them, from its first query to its last.

use std::time::Duration;

use deltaflow_model::{Code, Error};
use futures::SinkExt;
use pgwire::error::PgWireResult;
use pgwire::messages::extendedquery::MESSAGE_TYPE_BYTE_SYNC;
use pgwire::messages::response::{EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};

use super::connection::Connection;
use super::rows::Formats;
use super::socket::{MAX_IDLE_OUTPUT_BYTES, Stop, error_info, fill, receive_checked, shrink_output};
use crate::operations::SessionPhase;
use crate::session::{Block, MAX_SCRIPT_BYTES};

/// How long a session that has been ended tries to say why. Its client may have stopped reading.
const LAST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

impl Connection {
    /// Serves the client until it leaves, its token is revoked or its session is ended. Whatever it has not committed by
    /// then is rolled back.
    pub(super) async fn run(mut self) -> PgWireResult<()> {
        let activity = self.session.activity.clone();
        let revocation = self.gateway.revocation(&self.session.caller);
        let revoked = async {
            let error = revocation.await;
            activity.secrets_sent().await;
            error
        };
        let ending = tokio::select! {
            biased;
            error = revoked => error,
            () = activity.ended.cancelled() => {
                Error::new(Code::SessionEnded, "terminating connection due to administrator command")
            }
            outcome = self.converse() => return outcome,
        };
        let sending = self.socket.send(Backend::ErrorResponse(error_info("FATAL", ending).into()));
        Ok(tokio::time::timeout(LAST_MESSAGE_TIMEOUT, sending).await.unwrap_or(Ok(()))?)
    }

    async fn converse(&mut self) -> PgWireResult<()> {
        // After an error in the extended protocol, messages are ignored until the next `Sync`, as in PostgreSQL.
        let mut skipping_to_sync = false;
        while let Some((message, verdict)) = self.receive_in_time().await? {
            let ends_request = match message {
                Frontend::Terminate(_) => break,
                Frontend::Sync(_) => true,
                _ if skipping_to_sync => continue,
                Frontend::Query(_) => true,
                _ => false,
            };
            let outcome = match verdict {
                Ok(()) => self.handle(message).await,
                Err(error) => Err(error.into()),
            };
            let has_committed = std::mem::take(&mut self.session.has_committed);
            skipping_to_sync = outcome.is_err() && !ends_request;
            match outcome {
                Ok(()) => {}
                // An error would tell the client that nothing has changed.
                Err(Stop::Refused(error)) if has_committed => {
                    let ending =
                        Error::new(Code::Unavailable, "the statement has committed, but its result cannot be sent");
                    let ending = ending.with_detail(error.message);
                    return Ok(self.socket.send(Backend::ErrorResponse(error_info("FATAL", ending).into())).await?);
                }
                Err(Stop::Refused(error)) => self.refuse(error).await?,
                Err(Stop::Broken(error)) => return Err(error),
            }
            if ends_request {
                self.ready_for_query().await?;
            }
        }
        Ok(())
    }

    /// Receives the next message, or closes the connection if it has been idle for longer than its role allows.
    async fn receive_in_time(&mut self) -> PgWireResult<Option<(Frontend, Result<(), Error>)>> {
        shrink_output(&mut self.socket, MAX_IDLE_OUTPUT_BYTES);
        let receiving = receive_checked(&mut self.socket, MAX_SCRIPT_BYTES, &self.gateway, &self.session.caller);
        let Some(limit) = self.session.idle_timeout() else { return receiving.await };
        if let Ok(received) = tokio::time::timeout(limit, receiving).await {
            return received;
        }
        let kind = if self.session.block() == Block::Outside { "idle-session" } else { "idle-in-transaction" };
        let ending = Error::new(Code::SessionEnded, format!("terminating connection due to {kind} timeout"));
        self.socket.send(Backend::ErrorResponse(error_info("FATAL", ending).into())).await?;
        Ok(None)
    }

    /// Whether the client's next message is a `Sync`. Outside a transaction block this waits for that message, since
    /// nothing is owed to a client before it sends a `Flush` or a `Sync`.
    pub(super) async fn is_sync_next(&mut self) -> Result<bool, Stop> {
        if self.session.block() == Block::Outside {
            let limit = self.session.idle_timeout().unwrap_or(Duration::MAX);
            tokio::time::timeout(limit, fill(&mut self.socket, 1)).await.ok().transpose()?;
        }
        Ok(self.socket.read_buffer().first() == Some(&MESSAGE_TYPE_BYTE_SYNC))
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Stop> {
        // A cancellation that came while we were idle was meant for an earlier statement.
        self.session.activity.cancelled.send_if_modified(std::mem::take);
        match message {
            Frontend::Query(query) => self.simple_query(query.query).await,
            Frontend::Parse(parse) => self.prepare(parse).await,
            Frontend::Bind(bind) => self.bind(bind).await,
            Frontend::Describe(describe) => self.describe(describe).await,
            Frontend::Execute(execute) => self.execute(execute).await,
            Frontend::Close(close) => self.close(close).await,
            Frontend::Sync(_) => self.finish_request().await,
            Frontend::Flush(_) => Ok(self.socket.flush().await?),
            Frontend::CopyData(_) | Frontend::CopyDone(_) | Frontend::CopyFail(_) => Ok(()),
            _ => Err(Error::new(Code::BadRequest, "that message has no place in a conversation under way").into()),
        }
    }

    async fn simple_query(&mut self, script: String) -> Result<(), Stop> {
        let calls = self.session.parse(script).await?;
        if calls.is_empty() {
            return self.queue(Backend::EmptyQueryResponse(EmptyQueryResponse::new())).await;
        }
        self.session.is_implicit_block |= calls.len() > 1;
        // What is done with a cursor may fail after its statement has run, so the commit comes after that.
        let commits_afterwards = calls.last().is_some_and(|call| call.parsed.uses_cursor());
        for (position, call) in calls.iter().enumerate() {
            let outcome = self.run_call(call, position + 1 == calls.len() && !commits_afterwards, false).await?;
            let own = || (super::statement::columns(&outcome).map(Into::into), Formats::default());
            let (fields, formats) = self.fetched(call).map_or_else(own, |(fields, formats)| (Some(fields), formats));
            if let Some(fields) = fields {
                self.queue(formats.describe(&fields)).await?;
            }
            if let Some(mut cursor) = self.begin_answer(outcome, formats).await? {
                self.send_rows(&mut cursor, None).await?;
            }
        }
        if commits_afterwards { self.finish_request().await } else { Ok(()) }
    }

    async fn finish_request(&mut self) -> Result<(), Stop> {
        self.session.finish().await?;
        self.send_notices().await
    }

    async fn refuse(&mut self, error: Error) -> PgWireResult<()> {
        self.session.fail();
        if self.session.block() == Block::Outside {
            self.end_portals(false);
        }
        self.gateway.audit.failure(&self.session.activity, &error);
        self.session.activity.audited().await;
        let error = self.gateway.monitor.explain(error);
        Ok(self.socket.send(Backend::ErrorResponse(error_info("ERROR", error).into())).await?)
    }

    async fn ready_for_query(&mut self) -> PgWireResult<()> {
        let status = match self.session.block() {
            Block::Outside => TransactionStatus::Idle,
            Block::Open => TransactionStatus::Transaction,
            Block::Failed => TransactionStatus::Error,
        };
        let is_outside = self.session.block() == Block::Outside;
        self.session.activity.enter(if is_outside { SessionPhase::Idle } else { SessionPhase::IdleInTransaction });
        if is_outside {
            self.end_portals(true);
            self.portals.remove("");
        }
        self.session.is_implicit_block = false;
        self.report_settings().await?;
        self.socket.send(Backend::ReadyForQuery(ReadyForQuery::new(status))).await?;
        self.session.activity.owes_secrets.send_if_modified(std::mem::take);
        Ok(())
    }
}
