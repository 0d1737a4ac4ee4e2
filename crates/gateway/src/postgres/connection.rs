//! The state of one authenticated PostgreSQL connection, and the ways to send messages on it.

use std::collections::HashMap;

use deltaflow_model::{Code, Error};
use futures::SinkExt;
use pgwire::error::PgWireResult;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};

use super::extended::{Portal, Prepared};
use super::rows::{Formats, RowCursor};
use super::{PostgresSocket, Stop, error_info, receive};
use crate::Gateway;
use crate::session::{Block, MAX_SCRIPT_BYTES, SqlSession, StatementCall, StatementOutcome};

/// One authenticated client's socket, session, prepared statements and portals.
pub(super) struct Connection {
    pub socket: PostgresSocket,
    pub gateway: Gateway,
    pub session: SqlSession,
    /// The prepared statements by name. The unnamed statement has the empty name, as does the unnamed portal in
    /// `portals`.
    pub statements: HashMap<String, Prepared>,
    pub portals: HashMap<String, Portal>,
}

impl Connection {
    pub(super) fn new(socket: PostgresSocket, gateway: Gateway, session: SqlSession) -> Self {
        Self { socket, gateway, session, statements: HashMap::new(), portals: HashMap::new() }
    }

    /// Serves the client until it leaves or its token is revoked. Whatever it has not committed by then is rolled back.
    pub(super) async fn run(mut self) -> PgWireResult<()> {
        let revoked = tokio::select! {
            biased;
            revoked = self.gateway.revocation(&self.session.caller) => revoked,
            outcome = self.converse() => return outcome,
        };
        Ok(self.socket.send(Backend::ErrorResponse(error_info("FATAL", revoked).into())).await?)
    }

    async fn converse(&mut self) -> PgWireResult<()> {
        // After an error in the extended protocol, messages are ignored until the next `Sync`, as in PostgreSQL.
        let mut skipping_to_sync = false;
        while let Some(message) = receive(&mut self.socket, MAX_SCRIPT_BYTES).await? {
            let ends_request = match message {
                Frontend::Terminate(_) => break,
                Frontend::Sync(_) => true,
                _ if skipping_to_sync => continue,
                Frontend::Query(_) => true,
                _ => false,
            };
            let outcome = self.handle(message).await;
            skipping_to_sync = outcome.is_err() && !ends_request;
            match outcome {
                Ok(()) => {}
                Err(Stop::Refused(error)) => self.refuse(error).await?,
                Err(Stop::Broken(error)) => return Err(error),
            }
            if ends_request {
                self.ready_for_query().await?;
            }
        }
        Ok(())
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Stop> {
        // A cancellation that came while we were idle was meant for an earlier statement.
        self.session.cancelled.send_replace(false);
        match message {
            Frontend::Query(query) => self.simple_query(query.query).await,
            Frontend::Parse(parse) => self.prepare(parse).await,
            Frontend::Bind(bind) => self.bind(bind).await,
            Frontend::Describe(describe) => self.describe(describe).await,
            Frontend::Execute(execute) => self.execute(execute).await,
            Frontend::Close(close) => self.close(close).await,
            Frontend::Sync(_) => Ok(self.session.finish().await?),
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
        for (position, call) in calls.iter().enumerate() {
            let outcome = self.run_call(call, position + 1 == calls.len()).await?;
            if let Some(fields) = super::rows::columns(&outcome) {
                self.queue(Formats::default().describe(&fields)).await?;
            }
            if let Some(mut cursor) = self.begin_answer(outcome, Formats::default()).await? {
                self.send_rows(&mut cursor, None).await?;
            }
        }
        Ok(())
    }

    /// Runs one statement, including the data of a `COPY FROM`. A request commits before its last statement is
    /// answered, so that a client is never told "UPDATE 1" and then that the commit failed.
    pub(super) async fn run_call(&mut self, call: &StatementCall, is_last: bool) -> Result<StatementOutcome, Stop> {
        let outcome = if is_last { self.session.execute_last(call).await? } else { self.session.execute(call).await? };
        let StatementOutcome::CopyIn(copy) = outcome else { return Ok(outcome) };
        let count = self.copy_in(copy).await?;
        if is_last {
            self.session.finish().await?;
        }
        Ok(StatementOutcome::Done(format!("COPY {count}")))
    }

    /// Sends the whole response to a statement, unless it has rows. For rows it returns a cursor, since the client may
    /// fetch them a few at a time.
    pub(super) async fn begin_answer(
        &mut self,
        outcome: StatementOutcome,
        formats: Formats,
    ) -> Result<Option<RowCursor>, Stop> {
        match outcome {
            StatementOutcome::Rows(answer) => return Ok(Some(RowCursor::new(answer, formats, "SELECT"))),
            StatementOutcome::Returned(answer, tag) => return Ok(Some(RowCursor::new(answer, formats, tag))),
            StatementOutcome::CopyOut(answer, spelling) => self.copy_out(answer, &spelling).await?,
            StatementOutcome::CopyIn(_) => unreachable!("its rows have been read"),
            StatementOutcome::Done(tag) => self.complete(tag).await?,
            StatementOutcome::Subscribe(subscribe) => {
                return Ok(Some(RowCursor::Changes(self.subscribe(subscribe, formats).await?.into())));
            }
            StatementOutcome::Deallocate { name, tag } => {
                self.statements.retain(|held, _| name.as_ref().is_some_and(|name| name != held));
                self.complete(tag.into()).await?;
            }
        }
        Ok(None)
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
        Ok(self.socket.flush().await?)
    }

    async fn refuse(&mut self, error: Error) -> PgWireResult<()> {
        self.session.fail();
        Ok(self.socket.send(Backend::ErrorResponse(error_info("ERROR", error).into())).await?)
    }

    async fn ready_for_query(&mut self) -> PgWireResult<()> {
        let status = match self.session.block() {
            Block::Outside => TransactionStatus::Idle,
            Block::Open => TransactionStatus::Transaction,
            Block::Failed => TransactionStatus::Error,
        };
        if self.session.block() != Block::Open {
            self.portals.clear();
        }
        Ok(self.socket.send(Backend::ReadyForQuery(ReadyForQuery::new(status))).await?)
    }
}
