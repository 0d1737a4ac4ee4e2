//! Follows views as if no connection ever broke.
//!
//! Invariant: changes are handed out only with the `complete` line that covers them. What came after the last such line
//! is dropped with its connection, and asked for again from the next gateway.

use std::mem;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use reqwest::{Method, Response};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use super::{Client, RETRY_PAUSE, is_passing, refusal};

/// The opening content may be long in coming.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

pub struct Subscription {
    client: Client,
    views: String,
    connection: Option<Connection>,
    complete: Option<u64>,
    /// How long a gateway may have no news. It grows while resuming fails, since resuming takes time too.
    patience: Duration,
}

/// A newly completed time, and the changes since the one before.
pub struct Progress {
    pub complete: u64,
    pub sealed: Option<u64>,
    pub changes: Vec<Changes>,
}

/// One view's changes at one time. They stay text until asked for, since most readers want few of them.
pub struct Changes {
    pub view: String,
    line: Bytes,
}

struct Connection {
    address: String,
    response: Response,
    unread: BytesMut,
    /// This much of `unread` is known to hold no end of line.
    searched: usize,
    undeclared: Vec<Changes>,
    last_news: Instant,
}

#[derive(Deserialize)]
struct Line {
    view: Option<String>,
    complete: Option<u64>,
    sealed: Option<u64>,
}

impl Subscription {
    /// `views` is a list with commas, or `*`. Nothing is sent until the first call of [`Self::next`].
    pub fn new(client: Client, views: &str) -> Self {
        Self { client, views: views.into(), connection: None, complete: None, patience: LONGEST_SILENCE }
    }

    /// Waits, through any outage, for a later time to be complete. Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Result<Progress> {
        loop {
            let Some(connection) = &mut self.connection else {
                self.connection = self.connect().await?;
                continue;
            };
            if let Some(progress) = connection.progress(self.complete, self.patience).await? {
                (self.complete, self.patience) = (Some(progress.complete), self.client.gateways.patience());
                return Ok(progress);
            }
            self.client.gateways.shun(&connection.address);
            self.connection = None;
            self.patience = LONGEST_SILENCE.min(2 * self.patience);
        }
    }

    async fn connect(&self) -> Result<Option<Connection>> {
        let address = self.client.gateways.pick();
        let after = self.complete.map(|time| format!("&after={time}")).unwrap_or_default();
        let request = self.client.request(Method::GET, address, &format!("/v1/subscribe?views={}{after}", self.views));
        match tokio::time::timeout(self.patience, request.send()).await {
            Ok(Ok(response)) if response.status().is_success() => Ok(Some(Connection::new(address, response))),
            Ok(Ok(response)) if !is_passing(response.status()) => {
                Err(refusal(response.status(), &response.bytes().await?).context("subscribing"))
            }
            _ => {
                self.client.gateways.shun(address);
                tokio::time::sleep(RETRY_PAUSE).await;
                Ok(None)
            }
        }
    }
}

impl Changes {
    pub fn time(&self) -> Result<u64> {
        #[derive(Deserialize)]
        struct Timed {
            time: u64,
        }
        Ok(serde_json::from_slice::<Timed>(&self.line)?.time)
    }

    /// Each row, with how many copies of it came, or went if negative.
    pub fn rows<'a, Row: Deserialize<'a>>(&'a self) -> Result<Vec<(i64, Row)>> {
        #[derive(Deserialize)]
        struct Rows<Row> {
            changes: Vec<(i64, Row)>,
        }
        let rows = serde_json::from_slice(&self.line).map(|rows: Rows<Row>| rows.changes);
        rows.with_context(|| format!("reading the changes of {}", self.view))
    }
}

impl Line {
    /// A line that begins with a plain name of a view is read no further. Dashboards are sent gigabytes of those.
    fn skim(text: &[u8]) -> serde_json::Result<Self> {
        if let Some(rest) = text.strip_prefix(br#"{"view":""#)
            && let Some(end) = memchr::memchr2(b'"', b'\\', rest).filter(|&end| rest[end] == b'"')
        {
            return Ok(Self { view: Some(String::from_utf8_lossy(&rest[..end]).into()), complete: None, sealed: None });
        }
        serde_json::from_slice(text)
    }
}

impl Connection {
    fn new(address: &str, response: Response) -> Self {
        let (address, unread, last_news) = (address.into(), BytesMut::new(), Instant::now());
        Self { address, response, unread, searched: 0, undeclared: Vec::new(), last_news }
    }

    /// Reads up to a declaration later than `known`. Gives nothing if the connection breaks or has no news for too long.
    async fn progress(&mut self, known: Option<u64>, patience: Duration) -> Result<Option<Progress>> {
        while let Some(text) = self.line(patience).await {
            match Line::skim(&text).context("reading a line of the subscription")? {
                Line { view: Some(view), .. } => {
                    self.last_news = Instant::now();
                    self.undeclared.push(Changes { view, line: text });
                }
                Line { complete: Some(complete), sealed, .. } if Some(complete) > known => {
                    self.last_news = Instant::now();
                    return Ok(Some(Progress { complete, sealed, changes: mem::take(&mut self.undeclared) }));
                }
                Line { complete: Some(complete), .. } => {
                    ensure!(Some(complete) == known, "{} went back to declaring {complete} complete", self.address);
                }
                _ if is_worth_resuming(&text) => break,
                _ => bail!("the engine ended the subscription: {}", String::from_utf8_lossy(&text).trim_end()),
            }
        }
        Ok(None)
    }

    async fn line(&mut self, patience: Duration) -> Option<Bytes> {
        loop {
            if let Some(end) = memchr::memchr(b'\n', &self.unread[self.searched..]) {
                return Some(self.unread.split_to(mem::take(&mut self.searched) + end + 1).freeze());
            }
            self.searched = self.unread.len();
            let chunk = timeout_at(self.last_news + patience, self.response.chunk()).await.ok()?.ok()??;
            self.unread.extend_from_slice(&chunk);
        }
    }
}

/// Whether an error line blames the gateway or the connection, and not a view.
fn is_worth_resuming(line: &[u8]) -> bool {
    let line: serde_json::Value = serde_json::from_slice(line).unwrap_or_default();
    matches!(line["error"]["code"].as_str(), Some("unavailable" | "overloaded"))
}
