//! Reads request bodies, within the gateway's budget.
//!
//! A body that we refuse is still read, and thrown away. Most clients write all of it before they look for an answer,
//! and would otherwise see only a broken connection, which tells them to resend.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::http::header;
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};
use futures::StreamExt;

use super::gzip::GzipBody;
use crate::Gateway;
use crate::access::Principal;
use crate::arriving_bodies::ArrivingBody;
use crate::budget::Allowance;
use crate::operations::SessionActivity;

/// How long a client may stall in the middle of a body, and so hold its allowance, before the request fails.
const MAX_SILENCE: Duration = Duration::from_secs(30);
/// The most memory that is reserved for a body because of its announced length alone.
const MAX_BYTES_ON_TRUST: usize = 256 << 10;
/// The most bytes of a refused body that are read and thrown away.
const MAX_DISCARDED_BYTES: usize = 256 << 20;

/// A body, with its charges to the gateway's budget for all input and to the smaller one for bodies.
pub(super) struct ChargedBody {
    pub(super) body: Bytes,
    pub(super) allowance: Allowance,
    pub(super) body_allowance: Allowance,
}

/// Reads a body of at most `limit_bytes`. It is charged as its bytes arrive, so that merely announcing a large body takes
/// none of the budget. One in gzip is decompressed, and is limited and charged by what it gives. It fails if the request is cancelled meanwhile.
pub(super) async fn read(
    gateway: &Gateway,
    caller: &Principal,
    request: Request,
    limit_bytes: usize,
) -> Result<ChargedBody> {
    let announced_bytes = usize::try_from(request.body().size_hint().lower()).unwrap_or(usize::MAX);
    if announced_bytes > limit_bytes {
        discard(request).await;
        return Err(too_large(limit_bytes));
    }
    let mut gzip = match GzipBody::of(request.headers()) {
        Ok(gzip) => gzip,
        Err(refusal) => {
            discard(request).await;
            return Err(refusal);
        }
    };
    let body = ArrivingBody::new(gateway, caller, announced_bytes.min(MAX_BYTES_ON_TRUST));
    let mut sent_bytes = 0;
    let mut body_bytes = 0;
    let session = request.extensions().get::<Arc<SessionActivity>>().expect("each request has a session").clone();
    let mut stream = request.into_body().into_data_stream();
    let mut allowance = gateway.allowance(caller);
    loop {
        let frame = tokio::select! {
            biased;
            cancellation = session.cancellation() => {
                // The answer does not wait for the rest, which the client may be slow to send.
                tokio::spawn(drain(stream));
                return Err(cancellation);
            }
            frame = next_frame(&mut stream) => frame?,
        };
        let has_ended = frame.is_none();
        let mut frame = frame.unwrap_or_default();
        sent_bytes += frame.len();
        let append = async {
            let mut must_finish = has_ended && gzip.is_some();
            while !frame.is_empty() || std::mem::take(&mut must_finish) {
                let plain = match &mut gzip {
                    Some(gzip) => gzip.step(&mut frame).await?,
                    None => std::mem::take(&mut frame),
                };
                body_bytes += plain.len();
                if body_bytes.max(sent_bytes) > limit_bytes {
                    return Err(too_large(limit_bytes));
                }
                // What has been moved to disk still counts as input, which bounds the space that it takes there.
                allowance.grow(plain.len())?;
                body.append(&plain, body_bytes).await?;
            }
            Ok(())
        };
        if let Err(refusal) = append.await {
            // The room is given back at once, or bodies that arrive together might all be refused.
            drop((allowance, body));
            if !has_ended {
                drain(stream).await;
            }
            return Err(refusal);
        } else if has_ended {
            let (body, body_allowance) = body.finish(body_bytes).await?;
            return Ok(ChargedBody { body: body.into(), allowance, body_allowance });
        }
    }
}

/// Reads and throws away the body of a request that has been refused.
pub(super) async fn discard(request: Request) {
    // A client that sent `Expect` has not sent its body yet, and reading would ask it to.
    if !request.headers().contains_key(header::EXPECT) {
        drain(request.into_body().into_data_stream()).await;
    }
}

async fn drain(mut stream: BodyDataStream) {
    let mut discarded_bytes = 0;
    while discarded_bytes < MAX_DISCARDED_BYTES
        && let Ok(Some(frame)) = next_frame(&mut stream).await
    {
        discarded_bytes += frame.len();
    }
}

async fn next_frame(stream: &mut BodyDataStream) -> Result<Option<Bytes>> {
    match tokio::time::timeout(MAX_SILENCE, stream.next()).await {
        Ok(None) => Ok(None),
        Ok(Some(Ok(frame))) => Ok(Some(frame)),
        Ok(Some(Err(_))) | Err(_) => Err(Error::new(Code::Unavailable, "the body stopped arriving before its end")),
    }
}

fn too_large(limit_bytes: usize) -> Error {
    Error::new(Code::TooLarge, format!("the body is larger than {} MiB", limit_bytes >> 20))
        .with_hint("Send it in several parts.")
}
