//! Runs one statement and sends its result, for both the simple and the extended protocol.

use std::pin::pin;
use std::time::Duration;

use deltaflow_model::{Field, Result};
use futures::{FutureExt, SinkExt};
use pgwire::error::ErrorInfo;
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::extendedquery::PortalSuspended;

use super::connection::Connection;
use super::portal::{PortalLifetime, RowCursor};
use super::rows::{Formats, PIECE_BYTES};
use super::socket::Stop;
use super::subscribe;
use crate::listing::RowListing;
use crate::read::Answer;
use crate::session::{Block, SqlNotice, StatementCall, StatementOutcome};

/// The SQLSTATE of a notice.
const SUCCESSFUL_COMPLETION: &str = "00000";
/// How often a statement that is still running says why.
const NOTICE_EVERY: Duration = Duration::from_secs(4);

impl Connection {
    /// Runs one statement, including the data of a `COPY FROM`. A request commits before its last statement is
    /// answered, so that a client is never told "UPDATE 1" and then that the commit failed.
    pub(super) async fn run_call(
        &mut self,
        call: &StatementCall,
        is_last: bool,
        is_extended: bool,
    ) -> Result<StatementOutcome, Stop> {
        if call.parsed.may_list_cursors() {
            let named = self.portals.iter().filter(|(name, _)| !name.is_empty());
            self.session
                .show_cursors(named.map(|(name, it)| (name.clone(), it.lifetime != PortalLifetime::Transaction)));
        }
        self.times = self.session.settings().local_time();
        let outcome = self.execute_with_notices(call, is_last).await?;
        self.send_notices().await?;
        if let StatementOutcome::Done(tag) = &outcome {
            match (tag.as_str(), self.session.block()) {
                ("COMMIT" | "ROLLBACK", Block::Outside) => self.end_portals(tag == "COMMIT"),
                ("ROLLBACK", _) => self.undo_cursors(),
                _ => {}
            }
        }
        let copy = match (outcome, call.parsed.declared_cursor()) {
            (StatementOutcome::CopyIn(copy), _) => copy,
            (StatementOutcome::Rows(answer), Some(cursor)) => {
                self.declare(cursor, answer)?;
                return Ok(StatementOutcome::Done("DECLARE CURSOR".into()));
            }
            (outcome, _) => return Ok(outcome),
        };
        let count = self.copy_in(copy, is_last && !is_extended, is_extended).await?;
        self.send_notices().await?;
        Ok(StatementOutcome::Done(format!("COPY {count}")))
    }

    pub(super) async fn send_notices(&mut self) -> Result<(), Stop> {
        for SqlNotice { message, hint } in std::mem::take(&mut self.session.notices) {
            let mut info = ErrorInfo::new("NOTICE".into(), SUCCESSFUL_COMPLETION.into(), message);
            info.hint = Some(hint.into());
            self.socket.feed(Backend::NoticeResponse(info.into())).await?;
        }
        Ok(())
    }

    /// Executes a statement. While it takes long, the client is told how far it has got, or which nodes it is waiting for.
    async fn execute_with_notices(&mut self, call: &StatementCall, is_last: bool) -> Result<StatementOutcome, Stop> {
        let Self { session, socket, gateway, .. } = self;
        let activity = session.activity.clone();
        let mut running =
            pin!(async { if is_last { session.execute_last(call).await } else { session.execute(call).await } });
        let mut told = None;
        loop {
            if let Ok(outcome) = tokio::time::timeout(NOTICE_EVERY, &mut running).await {
                return Ok(outcome?);
            }
            let progress = gateway.monitor.describe_wait().or_else(|| activity.progress());
            if let Some(message) = progress.clone().filter(|_| progress != told) {
                let info = ErrorInfo::new("NOTICE".into(), SUCCESSFUL_COMPLETION.into(), message);
                socket.send(Backend::NoticeResponse(info.into())).await?;
                told = progress;
            }
        }
    }

    /// Sends the whole response to a statement, unless it has rows. For rows it returns a cursor, since the client may
    /// fetch them a few at a time.
    pub(super) async fn begin_answer(
        &mut self,
        outcome: StatementOutcome,
        formats: Formats,
    ) -> Result<Option<RowCursor>, Stop> {
        match outcome {
            StatementOutcome::Rows(answer) => {
                return Ok(Some(RowCursor::new(answer, formats, "SELECT", &mut self.session)?));
            }
            StatementOutcome::Returned(answer, tag) => {
                return Ok(Some(RowCursor::new(answer, formats, tag, &mut self.session)?));
            }
            StatementOutcome::CopyOut(answer, spelling) => self.copy_out(answer, &spelling).await?,
            StatementOutcome::CopyIn(_) => unreachable!("its rows have been read"),
            StatementOutcome::Done(tag) => self.complete(tag).await?,
            StatementOutcome::Subscribe(subscribe) => {
                return Ok(Some(RowCursor::Changes(self.subscribe(subscribe, formats).await?.into())));
            }
            StatementOutcome::Cursor(command) => self.use_cursor(command, &formats).await?,
            StatementOutcome::Deallocate { name, tag } => {
                if tag == "DISCARD ALL" {
                    self.portals.retain(|name, _| name.is_empty());
                }
                self.statements.retain(|held, _| name.as_ref().is_some_and(|name| name != held));
                self.complete(tag.into()).await?;
            }
        }
        Ok(None)
    }

    /// Sends the rest of the answer, or at most `max_rows` rows of it.
    pub(super) async fn send_rows(&mut self, cursor: &mut RowCursor, max_rows: Option<usize>) -> Result<(), Stop> {
        let (Answer { fields, .. }, listing, formats, tag) = match cursor {
            RowCursor::Rows { answer, listing, formats, tag, .. } => (answer, listing, formats, tag),
            RowCursor::Changes(following) => return self.send_changes(following, max_rows).await,
        };
        let count = self.list_rows(listing, fields, formats, max_rows).await?;
        if Some(count) == max_rows {
            self.queue(Backend::PortalSuspended(PortalSuspended::new())).await
        } else {
            self.complete(format!("{tag} {count}")).await
        }
    }

    /// Sends at most `max_rows` of the rows that are left in `listing`, and returns their number.
    pub(super) async fn list_rows(
        &mut self,
        listing: &mut RowListing,
        fields: &[Field],
        formats: &Formats,
        max_rows: Option<usize>,
    ) -> Result<usize, Stop> {
        let mut piece = Vec::new();
        let mut count = 0;
        while Some(count) != max_rows
            && let Some((rows, row)) = listing.next().await?
        {
            formats.data_row(rows.row(row).zip(fields.iter().map(|field| field.ty)), &self.times, &mut piece);
            count += 1;
            if piece.len() >= PIECE_BYTES {
                self.send_encoded(&std::mem::take(&mut piece)).await?;
                match self.session.has_committed {
                    true => tokio::task::yield_now().await,
                    false => self.session.interruptible(tokio::task::yield_now().map(Ok)).await?,
                }
            }
        }
        self.socket.write_buffer_mut().extend_from_slice(&piece);
        Ok(count)
    }
}

/// Returns the columns of a statement's result, or `None` if it has no row description.
pub(super) fn columns(outcome: &StatementOutcome) -> Option<Vec<Field>> {
    match outcome {
        StatementOutcome::Rows(answer) | StatementOutcome::Returned(answer, _) => Some(answer.fields.clone()),
        StatementOutcome::Subscribe(subscribe) => subscribe::columns(subscribe),
        StatementOutcome::Done(_)
        | StatementOutcome::CopyIn(_)
        | StatementOutcome::CopyOut(..)
        | StatementOutcome::Cursor(_)
        | StatementOutcome::Deallocate { .. } => None,
    }
}
