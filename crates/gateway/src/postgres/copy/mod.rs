//! `COPY ... FROM STDIN` and `COPY ... TO STDOUT`, which are an `INSERT` and a `SELECT` whose rows travel as lines,
//! or in binary.

mod binary;
mod read;
mod write;

use std::sync::Arc;

use deltaflow_codec::decode::{MAX_BYTES, QUICK_TEXT_BYTES};
use deltaflow_model::{Code, Error, Type, ValueRef};
use deltaflow_sql::{CopyIn, Spelling};
use futures::{FutureExt, SinkExt};
use pgwire::messages::copy::{CopyDone, CopyInResponse, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};

pub(super) use self::write::copy_row;
use super::connection::Connection;
use super::rows::{Formats, PIECE_BYTES, message};
use super::socket::{Stop, receive_checked};
use crate::listing::RowListing;
use crate::read::Answer;
use crate::session::{MAX_RETIMINGS, MAX_SCRIPT_BYTES};
use crate::transaction_memory::too_large;

impl Connection {
    /// Receives the rows of a `COPY FROM`, adds them to the transaction, and returns their number. After an error, the
    /// client's remaining data is ignored. If the statement `is_last` in its request, that is finished. With the
    /// extended protocol, only the message that follows the data tells so.
    pub(super) async fn copy_in(&mut self, copy: CopyIn, is_last: bool, is_extended: bool) -> Result<usize, Stop> {
        let width = copy.columns.len();
        let is_binary = copy.spelling.is_binary;
        let response = CopyInResponse::new(is_binary.into(), width as i16, vec![is_binary.into(); width]);
        self.socket.send(Backend::CopyInResponse(response)).await?;
        let mut lines = Vec::new();
        let mut allowance = self.gateway.allowance(&self.session.caller);
        let mut room = self.session.statement_allowance();
        loop {
            match receive_checked(&mut self.socket, MAX_SCRIPT_BYTES, &self.gateway, &self.session.caller)
                .await
                .map_err(Stop::Broken)?
                .map(|(message, _)| message)
            {
                Some(Frontend::CopyData(piece)) if lines.len() + piece.data.len() > MAX_BYTES => {
                    Err(too_large(MAX_BYTES))?
                }
                Some(Frontend::CopyData(piece)) => {
                    room.grow(piece.data.len())?;
                    allowance.grow(piece.data.len())?;
                    lines.extend_from_slice(&piece.data);
                }
                Some(Frontend::CopyDone(_)) => break,
                // A client of the extended protocol sends these before it knows that the statement is a `COPY`.
                Some(Frontend::Sync(_) | Frontend::Flush(_)) => {}
                Some(Frontend::CopyFail(failure)) => {
                    Err(Error::new(Code::Cancelled, format!("COPY from stdin failed: {}", failure.message)))?;
                }
                _ => Err(std::io::Error::other("the client broke off a COPY"))?,
            }
        }
        let is_last = is_last || is_extended && self.is_sync_next().await?;
        let table = copy.table.clone();
        let sent_bytes = lines.len();
        let sent = Arc::new((lines, copy));
        let mut now = self.session.now();
        // A `COPY` that is a transaction by itself is decoded again if its default times turn late before it commits.
        let is_alone = is_last && self.session.has_nothing_to_commit();
        let mut retimings_left = if is_alone && table.has_default_event_time() { MAX_RETIMINGS } else { 0 };
        let mut room = Some(room);
        loop {
            let sent = sent.clone();
            let times = self.times.clone();
            let decode = move |quota| read::rows(&sent.0, &sent.1, now, &times, quota);
            let rows = self.gateway.decode(&self.session.caller, sent_bytes, QUICK_TEXT_BYTES, decode).await?;
            // From here on the rows count instead of their lines.
            drop(room.take());
            self.session.insert(table.clone(), rows.clone()).await?;
            let outcome = if is_last { self.session.finish().await } else { Ok(()) };
            let then = std::mem::replace(&mut now, self.gateway.writer.latest().time);
            let is_late = outcome.as_ref().is_err_and(|error| error.code == Code::TooLate);
            if !(is_late && retimings_left > 0 && self.session.knows(&table) && table.has_turned_late(&rows, then, now))
            {
                return Ok(outcome.map(|()| rows.len())?);
            }
            retimings_left -= 1;
        }
    }

    /// Sends the rows of `answer` as the data of a `COPY TO`.
    pub(super) async fn copy_out(&mut self, answer: Answer, spelling: &Spelling) -> Result<(), Stop> {
        let _room = self.session.room_to_send(&answer)?;
        let fields = &answer.fields;
        self.queue(copy_out_response(fields.len(), spelling.is_binary)).await?;
        let mut piece = Vec::new();
        let mut count = 0;
        if spelling.header {
            copy_row(
                fields.iter().map(|field| (ValueRef::Bytes(field.name.as_bytes()), Type::Text)),
                spelling,
                &self.times,
                &mut piece,
            );
        }
        let mut listing = RowListing::new(&answer.rows);
        // Clients expect the binary format's header in the same message as what follows it.
        let header = |count| if count == 0 { binary::HEADER } else { &[] };
        while let Some((rows, row)) = listing.next().await? {
            let values = rows.row(row).zip(fields.iter().map(|field| field.ty));
            if spelling.is_binary {
                message(MESSAGE_TYPE_BYTE_COPY_DATA, &mut piece, |out| {
                    out.extend_from_slice(header(count));
                    Formats::All { is_binary: true }.write_values(values, &self.times, out);
                });
            } else {
                copy_row(values, spelling, &self.times, &mut piece);
            }
            count += 1;
            if piece.len() >= PIECE_BYTES {
                self.send_encoded(&std::mem::take(&mut piece)).await?;
                self.session.interruptible(tokio::task::yield_now().map(Ok)).await?;
            }
        }
        if spelling.is_binary {
            message(MESSAGE_TYPE_BYTE_COPY_DATA, &mut piece, |out| {
                out.extend(header(count).iter().chain(&binary::TRAILER))
            });
        }
        self.socket.write_buffer_mut().extend_from_slice(&piece);
        self.queue(Backend::CopyDone(CopyDone::new())).await?;
        self.complete(format!("COPY {count}")).await
    }
}

pub(super) fn copy_out_response(width: usize, is_binary: bool) -> Backend {
    Backend::CopyOutResponse(CopyOutResponse::new(is_binary.into(), width as i16, vec![is_binary.into(); width]))
}
