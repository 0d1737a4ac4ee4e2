//! `GET /v1/subscribe`: an endless stream of changes and complete times, as lines of JSON or as server-sent events.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use deltaflow_catalog::{Catalog, Privilege, View};
use deltaflow_codec::json::{self, Bigints, RowWriter};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Result, ResumePoint};
use futures::StreamExt;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::extract::Options;
use super::failure::{ErrorEnvelope, HttpFailure};
use super::{answer, live};
use crate::Gateway;
use crate::access::{Principal, Rights, SignedClaims, SignedToken};
use crate::follow::{CompleteLine, LineEncoding, SharedAs, ViewFollower};
use crate::live::{LiveRequest, QueryText};

const EVENT_STREAM: &str = "text/event-stream";
const LAST_EVENT_ID: &str = "Last-Event-ID";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SubscribeOptions {
    views: Option<String>,
    query: Option<String>,
    /// The values of the query's parameters, as a JSON array.
    parameters: Option<String>,
    /// A signed token. The guard has checked it, and only its result is used here.
    #[serde(rename = "token")]
    _token: Option<IgnoredAny>,
    after: Option<String>,
    #[serde(default)]
    positions: bool,
    #[serde(default)]
    bigint: Bigints,
}

pub(super) async fn open(
    gateway: State<Gateway>,
    caller: Option<Extension<Principal>>,
    signed: Option<Extension<Arc<SignedToken>>>,
    options: Options<SubscribeOptions>,
    headers: HeaderMap,
) -> Result<Response, HttpFailure> {
    let Query(options) = options?;
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let events = accepts_events(&headers);
    // A browser that reconnects by itself sends the id of the last `complete` event, and the same address as before.
    let after = options.after.as_deref().map(str::parse::<ResumePoint>).transpose()?;
    let after = header(LAST_EVENT_ID).and_then(|id| id.parse().ok()).or(after);
    // A browser gives up for good after a 410, which the bare time of a live query may get needlessly.
    let positions = options.positions || events && options.views.is_none();
    let lines = JsonLines { events, bigints: options.bigint, positions };

    let signed = signed.map(|Extension(signed)| signed);
    let conceal = if signed.is_some() { live::concealed } else { std::convert::identity };
    let follower = match (&signed, caller, options.views, options.query, options.parameters) {
        (Some(signed), _, None, None, None) => {
            let SignedClaims { query, parameters, .. } = &signed.claims;
            let follower =
                follow_query(&gateway, &signed.principal(), query, parameters, Some(&signed.claims), after, lines)
                    .await;
            follower.map_err(|error| HttpFailure::of_statement(conceal(error)))?
        }
        (None, Some(caller), None, Some(query), parameters) => {
            let parameters: Vec<_> = live::from_json(parameters.as_deref().unwrap_or("[]").as_bytes(), "parameters")?;
            let follower = follow_query(&gateway, &caller, &query, &parameters, None, after, lines).await;
            follower.map_err(HttpFailure::of_statement)?
        }
        (None, Some(caller), Some(views), None, None) => {
            let (head, rights) = gateway.head_for(&caller).await?;
            let is_all = views == "*";
            let views = select(&rights.visible(&head.catalog), &views, &rights)?;
            (
                ViewFollower::open(&gateway, &caller, &head, views, is_all, after, Arc::new(lines.in_log(&head)))
                    .await?,
                Bytes::new(),
            )
        }
        _ => {
            let error = Error::new(Code::BadRequest, "a subscription needs exactly one of views, query and token");
            return Err(error.with_hint("Use views=a,b or query=SELECT...&parameters=[...] or token=....").into());
        }
    };
    let (follower, opening) = follower;
    // The signed token is held to the end, since it counts its subscriptions.
    let pieces = futures::stream::unfold(Some((follower, signed)), move |state| async move {
        let (mut follower, signed) = state?;
        Some(match follower.next().await {
            Ok(piece) => (piece, Some((follower, signed))),
            Err(error) => (lines.error(&conceal(error)), None),
        })
    });
    let pieces = futures::stream::iter([opening]).chain(pieces).map(Ok::<_, Infallible>);
    let headers = [
        (header::CONTENT_TYPE, if events { EVENT_STREAM } else { "application/x-ndjson" }),
        (header::CACHE_CONTROL, "no-store"),
        // Without this header, a proxy might hold lines back until it has filled a buffer.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(pieces)).into_response())
}

fn accepts_events(headers: &HeaderMap) -> bool {
    headers.get(header::ACCEPT).and_then(|accept| accept.to_str().ok()).is_some_and(|it| it.contains(EVENT_STREAM))
}

/// Whether these are the headers of a browser's `EventSource` that has lost its connection.
pub(super) fn is_reconnecting(headers: &HeaderMap) -> bool {
    accepts_events(headers) && headers.contains_key(LAST_EVENT_ID)
}

/// A stream that ends at once, after which an `EventSource` reconnects. Any status but 200 would close it for good.
pub(super) fn come_back() -> Response {
    ([(header::CONTENT_TYPE, EVENT_STREAM), (header::CACHE_CONTROL, "no-store")], ": try again\n\n").into_response()
}

/// Subscribes to a query, and also returns the line that describes its columns.
async fn follow_query(
    gateway: &Gateway,
    caller: &Principal,
    sql: &str,
    parameters: &[Box<RawValue>],
    claims: Option<&SignedClaims>,
    after: Option<ResumePoint>,
    lines: JsonLines,
) -> Result<(ViewFollower, Bytes)> {
    let head = gateway.writer.head().await?;
    let text = QueryText { sql: sql.into(), ..QueryText::default() };
    let query = gateway.bind_live(caller, &head, &text).await?;
    let expires_at = claims.map(SignedClaims::expires_at);
    let signed_at = claims.map(SignedClaims::signed_at);
    let request = LiveRequest { values: live::values(parameters, &query)?, text, query, expires_at, signed_at };
    let follower =
        ViewFollower::open_query(gateway, caller, &head, request, after, Arc::new(lines.in_log(&head))).await?;
    let mut opening = Vec::new();
    let columns = serde_json::json!({ "columns": answer::columns(&follower.views()[0].fields) });
    lines.line(&mut opening, |out| json::any(&columns, out));
    Ok((follower, opening.into()))
}

/// Resolves the `views` option, which is a list of names or `*`.
fn select(catalog: &Catalog, names: &str, rights: &Rights) -> Result<Vec<Arc<View>>> {
    match names {
        "" => Err(Error::new(Code::BadRequest, "no views are named").with_hint("Use views=a,b or views=*.")),
        "*" => {
            let is_followed = |view: &&Arc<View>| catalog.suspension(view.id).is_none() && !view.is_shadow();
            Ok(catalog.materialized_views().filter(is_followed).cloned().collect())
        }
        _ => {
            let mut seen = BTreeSet::new();
            let names = names.split(',').filter(|&name| seen.insert(name));
            names
                .map(|name| rights.check(Privilege::Select, name).and(catalog.require_materialized_view(name).cloned()))
                .collect()
        }
    }
}

/// Encodes a subscription as NDJSON or, if `events` is set, as server-sent events.
#[derive(Clone, Copy)]
struct JsonLines {
    events: bool,
    bigints: Bigints,
    /// Whether each complete time comes with its position.
    positions: bool,
}

impl JsonLines {
    /// A restored log takes no bare time, so it gives positions unasked, and a browser resumes by those.
    fn in_log(self, head: &Position) -> Self {
        Self { positions: self.positions || head.is_restored(), ..self }
    }

    fn begin_line(self, out: &mut Vec<u8>) {
        out.extend_from_slice(if self.events { b"data: " } else { b"" });
    }

    fn end_line(self, out: &mut Vec<u8>) {
        out.extend_from_slice(if self.events { b"\n\n" } else { b"\n" });
    }

    fn line(self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        self.begin_line(out);
        write(out);
        self.end_line(out);
    }

    fn error(self, error: &Error) -> Bytes {
        let mut out = Vec::new();
        self.line(&mut out, |out| json::any(&ErrorEnvelope { error: error.into() }, out));
        out.into()
    }
}

impl LineEncoding for JsonLines {
    fn key(&self) -> Option<SharedAs> {
        Some(match (self.events, self.bigints) {
            (false, Bigints::Number) => SharedAs::Lines,
            (false, Bigints::String) => SharedAs::LinesWithStrings,
            (true, Bigints::Number) => SharedAs::Events,
            (true, Bigints::String) => SharedAs::EventsWithStrings,
        })
    }

    fn conflates_nulls(&self) -> bool {
        true
    }

    fn begin(&self, view: &View, time: CommitTime, out: &mut Vec<u8>) {
        self.begin_line(out);
        out.extend_from_slice(br#"{"view":"#);
        json::any(&view.name, out);
        out.extend_from_slice(br#","time":"#);
        json::any(&time, out);
        out.extend_from_slice(br#","changes":["#);
    }

    fn rows(&self, view: &View, _: CommitTime, rows: &Chunk, is_first: bool, out: &mut Vec<u8>) {
        RowWriter { fields: &view.fields, bigints: self.bigints }.changes(rows, is_first, out);
    }

    fn end(&self, _: &View, _: CommitTime, errors: &[(Diff, Error)], out: &mut Vec<u8>) {
        out.push(b']');
        if !errors.is_empty() {
            out.extend_from_slice(br#","errors":"#);
            json::any(&errors.iter().map(|(diff, error)| (diff, &error.message)).collect::<Vec<_>>(), out);
        }
        out.push(b'}');
        self.end_line(out);
    }

    fn complete(
        &self,
        CompleteLine { position, sealed, suspended, is_stale, skipped }: CompleteLine,
        out: &mut Vec<u8>,
    ) {
        #[derive(Serialize)]
        struct Complete {
            complete: CommitTime,
            sealed: Option<i64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            position: Option<String>,
            #[serde(skip_serializing_if = "Vec::is_empty")]
            suspended: Vec<String>,
            #[serde(skip_serializing_if = "std::ops::Not::not")]
            stale: bool,
            #[serde(skip_serializing_if = "BTreeMap::is_empty")]
            skipped: BTreeMap<String, Diff>,
        }
        let id = ResumePoint { answer: position.answer.filter(|_| self.positions), ..position };
        if self.events {
            writeln!(out, "id: {id}").expect("a vector takes any bytes");
        }
        let position = self.positions.then(|| id.to_string());
        self.line(out, |out| {
            json::any(&Complete { stale: is_stale, complete: id.time, sealed, position, suspended, skipped }, out)
        });
    }
}
