//! Follows the changes of views, and resumes at another gateway when a connection breaks.
//!
//! Invariant: changes are returned only together with the `complete` line that covers them. Changes that arrived after
//! the last such line are dropped with their connection, and requested again from the next gateway.

use std::time::Duration;
use std::{fmt, mem};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{Bytes, BytesMut};
use reqwest::{Method, Response, StatusCode, Url};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use super::hedging::HedgeBudget;
use super::{ApiClient, RETRY_PAUSE, is_transient, percent_encoded, refusal};

/// The longest wait for a line. It is long because a view's initial snapshot can take a while to arrive.
const MAX_SILENCE: Duration = Duration::from_secs(60);

/// A subscription to some views or to a query, which delivers each change exactly once.
pub struct ViewSubscription {
    client: ApiClient,
    /// The options of the request that say what is subscribed to.
    target: String,
    connection: Option<SubscriptionConnection>,
    complete: Option<u64>,
    /// The position of that time, which a gateway accepts only for the same answer.
    position: Option<String>,
    starts_again: bool,
    /// How long a gateway may send no progress. The timeout doubles while resuming fails, since resuming takes time
    /// too.
    timeout: Duration,
    /// Only a subscription to views hedges. One to a query is rightly silent for a second whenever its rows are.
    hedges: Option<HedgeBudget>,
}

/// A newly completed time, and the changes since the previous one.
pub struct CompletedTime {
    /// The commit time up to which all changes have now been delivered, in Unix milliseconds.
    pub complete: u64,
    /// The event time before which no more rows will be accepted, if the gateway declared one.
    pub sealed: Option<u64>,
    /// The changes after the previous completed time, in the order in which they arrived.
    pub changes: Vec<ViewChanges>,
    /// Whether the changes are the whole content, which takes the place of any that came before.
    pub is_opening: bool,
    /// Whether a source of the rows is failing, so that they may be out of date.
    pub is_stale: bool,
    position: Option<String>,
}

/// One view's changes at one time. They are parsed only on request, since most readers want few of them.
pub struct ViewChanges {
    /// The name of the view that changed.
    pub view: String,
    line: Bytes,
}

struct SubscriptionConnection {
    address: String,
    response: Response,
    unread: BytesMut,
    /// The length of the prefix of `unread` that is known to contain no newline.
    searched: usize,
    /// The changes that no `complete` line covers yet.
    undeclared: Vec<ViewChanges>,
    last_progress: Instant,
    /// When this connection last completed a time.
    completed_at: Option<std::time::Instant>,
    /// Whether the connection has timed out, and is kept only until another has opened.
    is_silent: bool,
}

#[derive(Deserialize)]
struct SubscriptionLine {
    view: Option<String>,
    complete: Option<u64>,
    sealed: Option<u64>,
    #[serde(default)]
    stale: bool,
    position: Option<String>,
}

/// Marks the error of a subscription that cannot go on without a gap.
#[derive(Debug)]
struct LostHistory;

impl fmt::Display for LostHistory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the subscription cannot be resumed")
    }
}

impl ViewSubscription {
    /// Creates a subscription to `views`, which is a comma-separated list or `*`. Nothing is sent until the first call
    /// of [`Self::next`].
    pub fn new(client: ApiClient, views: &str) -> Self {
        let target = format!("views={}", percent_encoded(views));
        Self {
            client,
            target,
            connection: None,
            complete: None,
            position: None,
            starts_again: false,
            timeout: MAX_SILENCE,
            hedges: Some(HedgeBudget::default()),
        }
    }

    /// Creates a subscription to a `query`, with values for its `parameters`. Its changes are those of the view `query`.
    pub fn to_query(client: ApiClient, query: &str, parameters: &[serde_json::Value]) -> Self {
        let options = [("query", query.to_owned()), ("parameters", serde_json::Value::from(parameters).to_string())];
        let encoded = Url::parse_with_params("http://any", options).expect("the address is well formed");
        Self { target: encoded.query().unwrap_or_default().into(), hedges: None, ..Self::new(client, "") }
    }

    /// Makes the subscription deliver the whole content again where it would fail because it cannot resume.
    pub fn starting_again(self) -> Self {
        Self { starts_again: true, ..self }
    }

    /// Waits, through any outage, until a later time is complete. Cancelling the call loses no changes.
    pub async fn next(&mut self) -> Result<CompletedTime> {
        loop {
            match self.next_in_history().await {
                Err(error) if self.starts_again && error.is::<LostHistory>() => {
                    self.connection = None;
                    self.complete = None;
                    self.position = None;
                    self.timeout = MAX_SILENCE;
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn next_in_history(&mut self) -> Result<CompletedTime> {
        loop {
            let Some(connection) = self.connection.as_mut().filter(|connection| !connection.is_silent) else {
                self.resume().await?;
                continue;
            };
            let gateways = &self.client.gateways;
            // Resuming takes time, so a connection is left early only once it has got going.
            let hedging = self.hedges.as_mut().zip(connection.completed_at);
            let hedge_after = hedging.as_ref().and_then(|(hedges, _)| gateways.hedge_after(hedges));
            let timeout = hedge_after.unwrap_or(self.timeout);
            if let Some(progress) = connection.progress(self.complete, timeout).await? {
                let now = *connection.completed_at.insert(std::time::Instant::now());
                if let Some((hedges, began)) = hedging {
                    hedges.note_answer(began, now);
                }
                (self.complete, self.timeout) = (Some(progress.complete), gateways.timeout());
                self.position.clone_from(&progress.position);
                return Ok(progress);
            }
            connection.is_silent = connection.last_progress.elapsed() >= timeout;
            if let Some((hedges, _)) = hedging.filter(|_| connection.is_silent && hedge_after.is_some()) {
                hedges.spend();
            }
            gateways.avoid(&connection.address);
            self.connection.take_if(|connection| !connection.is_silent || self.timeout == MAX_SILENCE);
            self.timeout = MAX_SILENCE.min(2 * self.timeout);
        }
    }

    /// Tries to open a new connection. A silent one is kept until then, since its view may only be being rebuilt. Such a
    /// view cannot be resumed, but carries on for those who stay connected.
    async fn resume(&mut self) -> Result<()> {
        match self.connect().await {
            Ok(Some(connection)) => self.connection = Some(connection),
            Ok(None) => {}
            Err(refusal) => {
                let silent = self.connection.as_mut().ok_or(refusal)?;
                silent.is_silent = false;
                silent.completed_at = None;
                self.timeout = MAX_SILENCE;
            }
        }
        Ok(())
    }

    async fn connect(&self) -> Result<Option<SubscriptionConnection>> {
        let address = self.client.gateways.pick();
        let after = self.position.as_ref().map(|position| format!("&after={position}")).unwrap_or_default();
        let request =
            self.client.request(Method::GET, address, &format!("/v1/subscribe?{}&positions=true{after}", self.target));
        match tokio::time::timeout(self.timeout, request.send()).await {
            Ok(Ok(response)) if response.status().is_success() => {
                return Ok(Some(SubscriptionConnection::new(address, response)));
            }
            Ok(Ok(response)) if !is_transient(response.status()) => {
                let status = response.status();
                // A body that is cut off is no answer.
                if let Ok(Ok(body)) = tokio::time::timeout(self.timeout, response.bytes()).await {
                    let error = refusal(status, &body);
                    return Err(if status == StatusCode::GONE {
                        error.context(LostHistory)
                    } else {
                        error.context("subscribing")
                    });
                }
            }
            _ => {}
        }
        self.client.gateways.avoid(address);
        tokio::time::sleep(RETRY_PAUSE).await;
        Ok(None)
    }
}

impl ViewChanges {
    /// Returns the commit time of these changes, in Unix milliseconds.
    pub fn time(&self) -> Result<u64> {
        #[derive(Deserialize)]
        struct Timed {
            time: u64,
        }
        Ok(serde_json::from_slice::<Timed>(&self.line)?.time)
    }

    /// Parses the changed rows. Each comes with the number of copies that were added, which is negative for a removal.
    pub fn rows<'a, R: Deserialize<'a>>(&'a self) -> Result<Vec<(i64, R)>> {
        #[derive(Deserialize)]
        struct ChangedRows<R> {
            changes: Vec<(i64, R)>,
        }
        let rows = serde_json::from_slice(&self.line).map(|rows: ChangedRows<R>| rows.changes);
        rows.with_context(|| format!("reading the changes of {}", self.view))
    }
}

impl SubscriptionLine {
    /// Parses a line. Of a line of changes it reads only the view's name, because dashboards receive gigabytes of
    /// those.
    fn skim(text: &[u8]) -> serde_json::Result<Self> {
        if let Some(rest) = text.strip_prefix(br#"{"view":""#)
            && let Some(end) = memchr::memchr2(b'"', b'\\', rest).filter(|&end| rest[end] == b'"')
        {
            return Ok(Self {
                view: Some(String::from_utf8_lossy(&rest[..end]).into()),
                complete: None,
                sealed: None,
                stale: false,
                position: None,
            });
        }
        serde_json::from_slice(text)
    }
}

impl SubscriptionConnection {
    fn new(address: &str, response: Response) -> Self {
        let address = address.into();
        let unread = BytesMut::new();
        let last_progress = Instant::now();
        Self {
            address,
            response,
            unread,
            searched: 0,
            undeclared: Vec::new(),
            last_progress,
            completed_at: None,
            is_silent: false,
        }
    }

    /// Reads until a time later than `known` is declared complete. Returns `None` if the connection breaks or times
    /// out.
    async fn progress(&mut self, known: Option<u64>, timeout: Duration) -> Result<Option<CompletedTime>> {
        while let Some(text) = self.line(timeout).await {
            match SubscriptionLine::skim(&text).context("reading a line of the subscription")? {
                SubscriptionLine { view: Some(view), .. } => {
                    self.last_progress = Instant::now();
                    self.undeclared.push(ViewChanges { view, line: text });
                }
                SubscriptionLine { complete: Some(complete), sealed, stale, position, .. }
                    if Some(complete) > known =>
                {
                    self.last_progress = Instant::now();
                    let changes = mem::take(&mut self.undeclared);
                    return Ok(Some(CompletedTime {
                        complete,
                        sealed,
                        changes,
                        is_opening: known.is_none(),
                        is_stale: stale,
                        position,
                    }));
                }
                SubscriptionLine { complete: Some(complete), .. } => {
                    ensure!(Some(complete) == known, "{} went back to declaring {complete} complete", self.address);
                }
                _ if text.starts_with(br#"{"columns""#) => {}
                _ => {
                    let line: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
                    let error =
                        anyhow!("the engine ended the subscription: {}", String::from_utf8_lossy(&text).trim_end());
                    match line["error"]["code"].as_str() {
                        // These are failures of the gateway or the connection, rather than of a view.
                        Some("unavailable" | "overloaded") => break,
                        Some("history_gone") => return Err(error.context(LostHistory)),
                        _ => return Err(error),
                    }
                }
            }
        }
        Ok(None)
    }

    async fn line(&mut self, timeout: Duration) -> Option<Bytes> {
        loop {
            if let Some(end) = memchr::memchr(b'\n', &self.unread[self.searched..]) {
                return Some(self.unread.split_to(mem::take(&mut self.searched) + end + 1).freeze());
            }
            self.searched = self.unread.len();
            let chunk = timeout_at(self.last_progress + timeout, self.response.chunk()).await.ok()?.ok()??;
            self.unread.extend_from_slice(&chunk);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    async fn answer(listener: &TcpListener, response: &str) -> TcpStream {
        let mut stream = listener.accept().await.unwrap().0;
        let mut request = BufReader::new(&mut stream).lines();
        while request.next_line().await.is_ok_and(|line| line.is_some_and(|line| !line.is_empty())) {}
        stream.write_all(response.as_bytes()).await.ok();
        stream
    }

    #[tokio::test]
    async fn a_refusal_whose_body_is_cut_off_is_asked_for_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = ApiClient::new(vec![listener.local_addr().unwrap().to_string()], None).unwrap();
        tokio::spawn(async move {
            answer(&listener, "HTTP/1.1 410 Gone\r\nContent-Length: 9\r\n\r\n{").await;
            loop {
                answer(&listener, "HTTP/1.1 200 OK\r\n\r\n{\"complete\":1}\n").await;
            }
        });
        assert_eq!(ViewSubscription::new(client, "v").next().await.unwrap().complete, 1);
    }

    #[tokio::test]
    async fn a_view_that_is_silent_while_it_is_rebuilt_is_followed_on_the_old_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = ApiClient::new(vec![listener.local_addr().unwrap().to_string(); 2], None).unwrap();
        tokio::spawn(async move {
            let mut first = answer(&listener, "HTTP/1.1 200 OK\r\n\r\n{\"complete\":1}\n").await;
            loop {
                answer(&listener, "HTTP/1.1 410 Gone\r\nContent-Length: 0\r\n\r\n").await;
                first.write_all(b"{\"complete\":2}\n").await.ok();
            }
        });
        let mut subscription = ViewSubscription::new(client, "v");
        for time in [1, 2] {
            assert_eq!(subscription.next().await.unwrap().complete, time);
        }
    }
}
