//! A client of the HTTP API that fails over when a gateway fails.
//!
//! The client uses only the public API. [`ApiClient`] runs SQL and reads views, [`BatchProducer`] sends rows exactly
//! once, and [`ViewSubscription`] follows the changes of views.

mod gateways;
mod hedging;
mod import;
pub mod load;
mod producer;
mod subscription;
mod trust;
pub mod verify;
pub mod watch;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use self::gateways::Gateways;
pub use self::import::{BulkImport, ImportRefusal, PartReceipt};
pub use self::producer::{BatchProducer, BatchReceipt, BatchUpload, Refused, arrow_stream};
pub use self::subscription::{CompletedTime, ViewChanges, ViewSubscription};
use self::trust::Trust;

/// How long a request is retried before it fails, unless the client is told otherwise.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
/// The timeout of the first attempt to fetch a file.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const MAX_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A client of one engine. Clones are cheap, and share their connections and their record of failed gateways.
#[derive(Clone)]
pub struct ApiClient {
    http: reqwest::Client,
    gateways: Arc<Gateways>,
    token: Option<String>,
    trust: Trust,
    give_up_after: Duration,
}

/// The result of a query, or of a read of a view.
#[derive(Deserialize)]
pub struct QueryAnswer<V = serde_json::Value> {
    /// The commit time as of which the rows are right, in Unix milliseconds.
    pub time: u64,
    /// The result's columns, in the order of the values in each row.
    pub columns: Vec<AnswerColumn>,
    /// The rows, with each value as the API writes it in JSON.
    pub rows: Vec<Vec<V>>,
    /// The warnings, such as that a source of the rows is failing. Each has a `message` and a `hint`.
    #[serde(default)]
    pub notices: Vec<serde_json::Value>,
}

/// A column of a [`QueryAnswer`].
#[derive(Deserialize)]
pub struct AnswerColumn {
    /// The name that the query gives the column.
    pub name: String,
}

/// The body of an error response.
#[derive(Deserialize)]
struct Problem {
    code: String,
    message: String,
    hint: Option<String>,
    #[serde(default)]
    rows: Vec<Refused>,
}

/// The command-line flags that say how to reach an engine.
#[derive(Clone, Debug, clap::Args)]
pub struct ConnectOptions {
    /// The engine's address. Given several gateways, it carries on when one fails.
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', default_value = "127.0.0.1:7070")]
    http: Vec<String>,
    /// The engine's token, if it has one.
    #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Speaks TLS, and trusts this certificate. To trust those that the system does, begin the address with https://.
    #[arg(long, value_name = "FILE", env = "DELTAFLOW_AUTHORITY")]
    authority: Option<PathBuf>,
}

impl ConnectOptions {
    /// Returns a client once any of the gateways has answered a health check.
    ///
    /// The client retries later failures silently, so this is where a wrong address is reported.
    pub async fn connect(self) -> Result<ApiClient> {
        let addresses = self.http.iter().map(|given| given.trim_end_matches('/').into());
        let client = ApiClient::trusting(addresses.collect(), self.token, self.authority.as_deref())?;
        let mut is_there = false;
        for address in &client.addresses() {
            let health_check = client.request(Method::GET, address, "/healthz").timeout(HEALTH_CHECK_TIMEOUT);
            is_there = is_there || health_check.send().await.is_ok();
        }
        ensure!(
            is_there,
            "nothing answers at {}. Start an engine, or give its address with --http, and if it speaks TLS, its --authority",
            self.http.join(" or ")
        );
        Ok(client)
    }
}

impl ApiClient {
    /// Creates a client of the gateways at `addresses`, which must not be empty. No connection is made yet.
    pub fn new(addresses: Vec<String>, token: Option<String>) -> Result<Self> {
        Self::trusting(addresses, token, None)
    }

    /// Creates a client that trusts the certificates in the file `authority`.
    ///
    /// The client uses TLS if it is given an `authority`, or if any address begins with `https://`.
    pub fn trusting(addresses: Vec<String>, token: Option<String>, authority: Option<&Path>) -> Result<Self> {
        let trust = Trust::new(&addresses, authority)?;
        let gateways = Arc::new(Gateways::new(addresses));
        Ok(Self { http: trust.connection_pool()?, gateways, token, trust, give_up_after: GIVE_UP_AFTER })
    }

    /// Returns a client that retries each request for this long before it fails.
    pub fn giving_up_after(&self, give_up_after: Duration) -> Self {
        Self { give_up_after, ..self.clone() }
    }

    /// Returns a client with a connection of its own, as a separate device would have. Such clients are spread evenly
    /// over the gateways.
    pub fn apart(&self) -> Result<Self> {
        Ok(Self { http: self.trust.connection_pool()?, gateways: Arc::new(self.gateways.pinned()), ..self.clone() })
    }

    /// Returns the address of each gateway.
    pub fn addresses(&self) -> Vec<String> {
        self.gateways.addresses()
    }

    /// Returns the token that is sent with each request, if there is one.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Returns the file of trusted certificates, if one was given.
    pub fn authority(&self) -> Option<&Path> {
        self.trust.authority()
    }

    /// Runs a SQL script. If the response is lost the script is sent again, so a `CREATE` may be refused as a repeat,
    /// or an `UPDATE` may apply twice.
    pub async fn sql(&self, script: &str) -> Result<QueryAnswer> {
        let body = Bytes::copy_from_slice(script.as_bytes());
        self.ask(|address| self.request(Method::POST, address, "/v1/sql").body(body.clone())).await
    }

    /// Reads a view at the commit time `as_of`, or at a current time if that is `None`.
    pub async fn read(&self, view: &str, as_of: Option<u64>) -> Result<QueryAnswer> {
        self.read_as(view, as_of).await
    }

    async fn read_as<V: DeserializeOwned>(&self, view: &str, as_of: Option<u64>) -> Result<QueryAnswer<V>> {
        let options = as_of.map(|time| format!("?as_of={time}")).unwrap_or_default();
        let path = format!("/v1/views/{}{options}", percent_encoded(view));
        self.ask(|address| self.request(Method::GET, address, &path)).await.with_context(|| format!("reading {view}"))
    }

    /// Asks one gateway whether it can take input and answer queries.
    pub async fn is_ready(&self) -> bool {
        let request = self.request(Method::GET, self.gateways.pick(), "/readyz").timeout(Duration::from_secs(1));
        request.send().await.is_ok_and(|response| response.status().is_success())
    }

    /// Returns the body at `path`, or `None` if the engine answers 410 Gone.
    pub async fn fetch(&self, path: &str) -> Result<Option<Bytes>> {
        match self.send_with_retries(FETCH_TIMEOUT, |address| self.request(Method::GET, address, path)).await? {
            (StatusCode::OK, body) => Ok(Some(body)),
            (StatusCode::GONE, _) => Ok(None),
            (status, body) => Err(refusal(status, &body)),
        }
    }

    async fn ask<T: DeserializeOwned>(&self, request: impl Fn(&str) -> RequestBuilder) -> Result<T> {
        match self.send_with_retries(GIVE_UP_AFTER, request).await? {
            (StatusCode::OK, body) => Ok(serde_json::from_slice(&body)?),
            (status, body) => Err(refusal(status, &body)),
        }
    }

    /// Tries one gateway after another until one gives a definite answer. `timeout` doubles each time that it runs out.
    async fn send_with_retries(
        &self,
        mut timeout: Duration,
        request: impl Fn(&str) -> RequestBuilder,
    ) -> Result<(StatusCode, Bytes)> {
        let began = Instant::now();
        let mut pause = RETRY_PAUSE;
        loop {
            let address = self.gateways.pick();
            let failure = match exchange(request(address).timeout(timeout)).await {
                Ok((status, body)) if is_transient(status) => refusal(status, &body),
                Ok(answer) => return Ok(answer),
                Err(error) => {
                    timeout *= if error.is_timeout() { 2 } else { 1 };
                    error.into()
                }
            };
            let limit = self.give_up_after;
            if began.elapsed() > limit {
                bail!("no gateway gave a definite answer in {limit:?}; the last was {address}: {failure:#}");
            }
            self.gateways.avoid(address);
            tokio::time::sleep(pause).await;
            pause = MAX_RETRY_PAUSE.min(pause * 3 / 2);
        }
    }

    fn request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        let request = self.http.request(method, self.trust.url(address, path));
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}

async fn exchange(request: RequestBuilder) -> reqwest::Result<(StatusCode, Bytes)> {
    let response = request.send().await?;
    Ok((response.status(), response.bytes().await?))
}

/// Encodes a name for the path or the query of a URL.
fn percent_encoded(name: &str) -> String {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_.".contains(&byte);
    name.bytes().map(|byte| if is_plain(byte) { char::from(byte).into() } else { format!("%{byte:02X}") }).collect()
}

/// Returns whether the same request may succeed later, or at another gateway. Only a proxy answers 502 or 504.
fn is_transient(status: StatusCode) -> bool {
    matches!(status.as_u16(), 429 | 502..=504)
}

fn refusal(status: StatusCode, body: &[u8]) -> anyhow::Error {
    let words = match problem(body) {
        Some(Problem { message, hint: Some(hint), .. }) => format!("{message}. {hint}"),
        Some(Problem { message, .. }) => message,
        None => String::from_utf8_lossy(body).into_owned(),
    };
    anyhow::anyhow!("the engine answered {status}: {words}")
}

fn problem(body: &[u8]) -> Option<Problem> {
    #[derive(Deserialize)]
    struct ProblemEnvelope {
        error: Problem,
    }
    serde_json::from_slice(body).ok().map(|ProblemEnvelope { error }| error)
}

/// Returns the wall-clock time in Unix milliseconds.
pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
