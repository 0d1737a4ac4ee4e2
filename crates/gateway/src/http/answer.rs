//! Writes `{"time": T, "columns": [...], "rows": [...]}`, in pieces, so that a large answer is never held whole.

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use deltaflow_codec::json::{self, Bigints, RowWriter};
use deltaflow_model::{Field, Result};
use futures::{StreamExt, stream};
use serde_json::json;

use crate::budget::Allowance;
use crate::follow::ReaderRoom;
use crate::listing::RowListing;
use crate::read::{Answer, outward};

const PIECE_BYTES: usize = 128 << 10;

/// An answer of which some pieces may have been written.
struct AnswerPieces {
    fields: Vec<Field>,
    bigints: Bigints,
    listing: RowListing,
    has_rows: bool,
    _room: (Option<Allowance>, ReaderRoom),
}

/// Makes the response for an answer, with these `extra` members. The `room` is held until the answer's
/// rows have been sent.
///
/// If the rows cannot be read after the first piece, the connection is broken off, so the client cannot mistake what it
/// has for the whole answer.
pub(super) async fn respond(
    answer: Answer,
    extra: impl IntoIterator<Item = (&'static str, serde_json::Value)>,
    bigints: Bigints,
    room: (Option<Allowance>, ReaderRoom),
) -> Result<Response> {
    let opening = opening(&answer, extra);
    let listing = RowListing::new(&answer.rows);
    let pieces = AnswerPieces { fields: answer.fields, bigints, listing, has_rows: false, _room: room };
    let body = match pieces.write(opening).await? {
        (whole, None) => Body::from(whole),
        (first, rest) => {
            let rest = stream::try_unfold(rest, async |rest| {
                // Writing to a fast client never blocks, so yield before each piece to let other tasks run.
                tokio::task::yield_now().await;
                let Some(rest) = rest else { return Ok(None) };
                rest.write(Vec::new()).await.map(Some)
            });
            Body::from_stream(stream::iter([Ok(first)]).chain(rest))
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

impl AnswerPieces {
    /// Fills `piece`, and returns it with the rest of the answer unless it is the last.
    async fn write(mut self, mut piece: Vec<u8>) -> Result<(Vec<u8>, Option<Self>)> {
        while let Some((rows, row)) = self.listing.next().await? {
            if std::mem::replace(&mut self.has_rows, true) {
                piece.push(b',');
            }
            RowWriter { fields: &self.fields, bigints: self.bigints }.row(rows, row, &mut piece);
            if piece.len() >= PIECE_BYTES {
                return Ok((piece, Some(self)));
            }
        }
        piece.extend_from_slice(b"]}\n");
        Ok((piece, None))
    }
}

/// The name and the type of each column, as clients are told them.
pub(super) fn columns(fields: &[Field]) -> Vec<serde_json::Value> {
    fields.iter().map(|field| json!({"name": field.name, "type": outward(field.ty).to_string()})).collect()
}

fn opening(
    Answer { time, fields, .. }: &Answer,
    extra: impl IntoIterator<Item = (&'static str, serde_json::Value)>,
) -> Vec<u8> {
    let mut out = format!(r#"{{"time":{time},"columns":"#).into_bytes();
    json::any(&columns(fields), &mut out);
    for (name, value) in extra {
        out.extend_from_slice(format!(r#","{name}":"#).as_bytes());
        json::any(&value, &mut out);
    }
    out.extend_from_slice(br#","rows":["#);
    out
}
