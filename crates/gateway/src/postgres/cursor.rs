//! Cursors, which are portals that `DECLARE` creates and `FETCH` reads.
//!
//! Invariant: a cursor's query is answered when the cursor is declared, so all its rows are as of one time.

use std::sync::Arc;

use deltaflow_model::{Code, Error, Field, Result};
use deltaflow_sql::{CursorCommand, CursorDeclaration};
use futures::FutureExt;

use super::connection::Connection;
use super::extended::{find, keep};
use super::portal::{Portal, PortalLifetime, RowCursor, Stage};
use super::rows::Formats;
use super::socket::Stop;
use crate::read::Answer;
use crate::session::StatementCall;

/// `MOVE` lets other work run after this many rows, which take well under a millisecond.
const SKIPPED_ROWS_PER_TURN: usize = 16 << 10;

impl Connection {
    /// Keeps the `answer` to a cursor's query.
    pub(super) fn declare(&mut self, cursor: &CursorDeclaration, answer: Answer) -> Result<()> {
        if !cursor.is_held && !self.session.is_in_block() {
            return Err(Error::new(Code::BadRequest, "DECLARE CURSOR can only be used in transaction blocks"));
        }
        let lifetime = if cursor.is_held { PortalLifetime::SessionIfCommitted } else { PortalLifetime::Transaction };
        if self.portals.contains_key(&cursor.name) {
            return Err(Error::new(Code::DuplicateObject, format!("cursor \"{}\" already exists", cursor.name)));
        }
        let columns = Some(answer.fields.clone().into());
        let formats = Formats::All { is_binary: cursor.is_binary };
        let rows = RowCursor::new(answer, formats.clone(), "SELECT", &mut self.session)?;
        let room = self.gateway.keep(&self.session.caller, rows.heap_bytes())?;
        let savepoints_made = self.session.savepoints_made;
        let grants = std::mem::take(&mut self.session.read_grants);
        let portal = Portal { columns, formats, stage: Stage::Listing(rows), room, lifetime, savepoints_made, grants };
        keep(&mut self.portals, Some(cursor.name.clone()), portal)
    }

    /// If `call` is a `FETCH` of a cursor that exists, returns the cursor's columns and formats.
    pub(super) fn fetched(&self, call: &StatementCall) -> Option<(Arc<[Field]>, Formats)> {
        let portal = self.portals.get(call.parsed.fetched_cursor()?)?;
        Some((portal.columns.clone()?, portal.formats.clone()))
    }

    /// Carries out `FETCH`, `MOVE` or `CLOSE`. Rows are sent in `formats`.
    pub(super) async fn use_cursor(&mut self, command: CursorCommand, formats: &Formats) -> Result<(), Stop> {
        let tag = match command {
            CursorCommand::Close(None) => {
                self.portals.retain(|name, _| name.is_empty());
                "CLOSE CURSOR ALL".into()
            }
            CursorCommand::Close(Some(name)) => {
                find(&mut self.portals, "cursor", Some(&name))?;
                self.portals.remove(&name);
                "CLOSE CURSOR".into()
            }
            CursorCommand::Fetch { name, count, skips } => {
                let portal = find(&mut self.portals, "cursor", Some(&name))?;
                self.gateway.check_grants(&self.session.caller, &portal.grants)?;
                let mut stage = std::mem::replace(&mut portal.stage, Stage::Done);
                let Stage::Listing(RowCursor::Rows { answer, listing, .. }) = &mut stage else {
                    portal.stage = stage;
                    return Err(Error::new(Code::BadRequest, format!("portal \"{name}\" has no rows to fetch")).into());
                };
                let mut taken = 0;
                while skips && Some(taken) != count && listing.next().await?.is_some() {
                    taken += 1;
                    if taken % SKIPPED_ROWS_PER_TURN == 0 {
                        self.session.interruptible(tokio::task::yield_now().map(Ok)).await?;
                    }
                }
                if !skips {
                    taken = self.list_rows(listing, &answer.fields, formats, count).await?;
                }
                find(&mut self.portals, "cursor", Some(&name))?.stage = stage;
                format!("{} {taken}", if skips { "MOVE" } else { "FETCH" })
            }
        };
        self.complete(tag).await
    }

    /// Closes the cursors that were opened after the savepoint to which the transaction has just been rolled back.
    pub(super) fn undo_cursors(&mut self) {
        let Some(savepoint) = self.session.last_savepoint() else { return };
        self.portals.retain(|_, it| it.savepoints_made <= savepoint || !matches!(it.stage, Stage::Listing(_)));
    }

    /// Closes the portals of a transaction that has ended, but for the cursors `WITH HOLD` if it `has_committed`.
    pub(super) fn end_portals(&mut self, has_committed: bool) {
        self.portals.retain(|name, portal| {
            if has_committed && portal.lifetime == PortalLifetime::SessionIfCommitted {
                portal.lifetime = PortalLifetime::Session;
            }
            name.is_empty() || portal.lifetime == PortalLifetime::Session
        });
    }
}
