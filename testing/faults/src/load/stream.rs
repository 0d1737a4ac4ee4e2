//! One subscription, by any of the three protocols, as the lines that NDJSON would carry.

use std::pin::Pin;

use futures::StreamExt;
use futures::stream::Peekable;
use reqwest::{Method, Response, Url};
use serde_json::{Value, json};
use tokio_postgres::CopyOutStream;

use super::Client;
use super::client::{answer, json_or_text};
use super::postgres::{self, Session};
use crate::record::{Exchange, Millis, Protocol};
use crate::schema::{VIEWS, View};

pub(crate) struct Stream {
    source: Source,
    /// The start of a line whose end has yet to come.
    unread: Vec<u8>,
}

enum Source {
    Ndjson(Response),
    Events(Response),
    Postgres { rows: Pin<Box<Peekable<CopyOutStream>>>, _session: Session },
}

impl Stream {
    /// The PostgreSQL protocol needs two views or more, since only then are its rows JSON.
    pub(crate) async fn open(
        client: &mut Client,
        protocol: Protocol,
        views: &[String],
        after: Option<Millis>,
    ) -> (Exchange, Option<Self>) {
        let exchange = client.begin();
        let views = views.join(",");
        let opened = match protocol {
            Protocol::Postgres => open_by_postgres(client, &views, after).await,
            Protocol::Ndjson | Protocol::Events => open_by_http(client, protocol, &views, after).await,
        };
        match opened {
            Ok(source) => (exchange.answered(200, Value::Null), Some(Self { source, unread: Vec::new() })),
            Err(Some((status, body))) => (exchange.answered(status, body), None),
            Err(None) => (exchange, None),
        }
    }

    /// `None` once it has ended or gone silent.
    pub(crate) async fn next_lines(&mut self, client: &mut Client) -> Option<Vec<Value>> {
        let chunk = match &mut self.source {
            Source::Ndjson(response) | Source::Events(response) => client.in_time(response.chunk()).await?.ok()??,
            Source::Postgres { rows, .. } => match client.in_time(rows.next()).await?? {
                Ok(chunk) => chunk,
                Err(error) => return Some(vec![postgres::as_http(&error)?.1]),
            },
        };
        self.unread.extend(chunk);
        let whole = self.unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let lines = self.unread[..whole].split_inclusive(|&byte| byte == b'\n');
        let lines = match self.source {
            Source::Ndjson(_) => lines.map(json_or_text).collect(),
            Source::Events(_) => lines.filter_map(|line| line.strip_prefix(b"data:")).map(json_or_text).collect(),
            Source::Postgres { .. } => lines.map(copied_row).collect(),
        };
        self.unread.drain(..whole);
        Some(lines)
    }
}

/// The status and the body, if there was an answer at all.
type Refusal = Option<(u16, Value)>;

async fn open_by_http(
    client: &mut Client,
    protocol: Protocol,
    views: &str,
    after: Option<Millis>,
) -> Result<Source, Refusal> {
    let target = View::parameters_of(views).map_or(format!("views={views}"), |values| {
        let options = [("query", VIEWS[View::index_of(views)].sql), ("parameters", values)];
        let encoded = Url::parse_with_params("http://any", options).expect("the address is well formed");
        encoded.query().unwrap_or_default().to_owned()
    });
    let get = |option: &str| client.request(Method::GET, &format!("/v1/subscribe?{target}{option}"));
    let is_events = protocol == Protocol::Events;
    let request = match after {
        Some(time) if is_events => get("").header("Last-Event-ID", time),
        Some(time) => get(&format!("&after={time}")),
        None => get(""),
    };
    let request = if is_events { request.header("Accept", "text/event-stream") } else { request };
    let response = client.if_in_time(request.send()).await.and_then(Result::ok).ok_or(None)?;
    if response.status() != 200 {
        return Err(client.if_in_time(answer(response)).await.flatten());
    }
    Ok(if is_events { Source::Events(response) } else { Source::Ndjson(response) })
}

async fn open_by_postgres(client: &mut Client, views: &str, after: Option<Millis>) -> Result<Source, Refusal> {
    let session = Session::open(client).await.ok_or(None)?;
    let resumption = after.map(|time| format!("AFTER {time}")).unwrap_or_default();
    let statement = format!("COPY (SUBSCRIBE {views} {resumption}) TO STDOUT");
    let copy = client.if_in_time(session.statements.copy_out(&statement)).await.ok_or(None)?;
    let mut rows = Box::pin(copy.map_err(|error| postgres::as_http(&error))?.peekable());
    // A refusal may come in place of the first row.
    match client.if_in_time(rows.as_mut().peek()).await.flatten().ok_or(None)? {
        Ok(_) => Ok(Source::Postgres { rows, _session: session }),
        Err(error) => Err(postgres::as_http(error)),
    }
}

fn copied_row(line: &[u8]) -> Value {
    let text = String::from_utf8_lossy(line).replace(r"\\", r"\");
    let number = |field: &str| field.parse::<i64>().ok();
    match text.trim_end().split('\t').collect::<Vec<_>>()[..] {
        [time, "t", sealed, ..] => json!({"complete": number(time), "sealed": number(sealed)}),
        [time, "f", _, diff, r"\N", view, row] => {
            json!({"view": view, "time": number(time), "changes": [[number(diff), json_or_text(row.as_bytes())]]})
        }
        [time, "f", _, diff, error, view, _] => {
            json!({"view": view, "time": number(time), "errors": [[number(diff), error]]})
        }
        _ => text.into(),
    }
}
