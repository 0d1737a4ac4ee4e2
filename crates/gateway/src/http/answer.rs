//! Writes `{"time": T, "columns": [...], "rows": [...]}`, in pieces, so that a large answer is never held twice.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use deltaflow_codec::json::{self, Bigints, RowWriter};
use futures::StreamExt;
use serde_json::json;

use crate::budget::Allowance;
use crate::read::{Answer, outward};

const PIECE_BYTES: usize = 128 << 10;

/// Makes the response for an answer. The allowance `room` is held until the answer's rows have been sent.
pub(super) fn respond(answer: Answer, bigints: Bigints, room: Option<Allowance>) -> Response {
    let mut pieces = pieces(answer, bigints, room).peekable();
    let first = pieces.next().unwrap_or_default();
    let body = if pieces.peek().is_none() {
        Body::from(first)
    } else {
        // Writing to a fast client never blocks, so yield after each piece to let other tasks run.
        Body::from_stream(futures::stream::iter([first].into_iter().chain(pieces)).then(async |piece| {
            tokio::task::yield_now().await;
            Ok::<_, Infallible>(piece)
        }))
    };
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

fn pieces(answer: Answer, bigints: Bigints, room: Option<Allowance>) -> impl Iterator<Item = Vec<u8>> {
    let mut listing = answer.listing().enumerate();
    let mut begun = Some(opening(&answer));
    std::iter::from_fn(move || {
        let _room = &room;
        let mut piece = begun.take()?;
        for (position, row) in listing.by_ref() {
            if position > 0 {
                piece.push(b',');
            }
            RowWriter { fields: &answer.fields, bigints }.row(&answer.rows, row, &mut piece);
            if piece.len() >= PIECE_BYTES {
                begun = Some(Vec::new());
                return Some(piece);
            }
        }
        piece.extend_from_slice(b"]}\n");
        Some(piece)
    })
}

fn opening(Answer { time, fields, .. }: &Answer) -> Vec<u8> {
    let columns: Vec<_> =
        fields.iter().map(|field| json!({"name": field.name, "type": outward(field.ty).to_string()})).collect();
    let mut out = format!(r#"{{"time":{time},"columns":"#).into_bytes();
    json::any(&columns, &mut out);
    out.extend_from_slice(br#","rows":["#);
    out
}
