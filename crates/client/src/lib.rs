//! A client of the HTTP API that outlives the failure of any gateway.
//!
//! It uses nothing but what the API promises to anyone.

mod gateways;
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
pub use self::producer::{Producer, Receipt, Refused, Upload, arrow_stream};
pub use self::subscription::{Changes, Progress, Subscription};
use self::trust::Trust;

/// How long a request is tried for.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
/// With one gateway, at first.
const FETCH_PATIENCE: Duration = Duration::from_secs(20);
const GREETING_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Cheap to clone. Clones share their connections, and what they learn about the gateways.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    gateways: Arc<Gateways>,
    token: Option<String>,
    trust: Trust,
}

#[derive(Deserialize)]
pub struct Answer {
    pub time: u64,
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<serde_json::Value>>,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
}

/// A table or a view.
#[derive(Deserialize)]
struct Definition {
    id: u64,
    name: String,
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    message: String,
    hint: Option<String>,
    #[serde(default)]
    rows: Vec<Refused>,
}

/// The engine that a command talks to.
#[derive(Clone, Debug, clap::Args)]
pub struct Target {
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

impl Target {
    /// Later failures are waited out in silence, so a wrong address had better be reported now.
    pub async fn connect(self) -> Result<Client> {
        let addresses = self.http.iter().map(|given| given.trim_end_matches('/').into());
        let (client, mut is_there) =
            (Client::trusting(addresses.collect(), self.token, self.authority.as_deref())?, false);
        for address in &client.addresses() {
            let greeting = client.request(Method::GET, address, "/healthz").timeout(GREETING_PATIENCE);
            is_there = is_there || greeting.send().await.is_ok();
        }
        ensure!(
            is_there,
            "nothing answers at {}. Start an engine, or give its address with --http, and if it speaks TLS, its --authority",
            self.http.join(" or ")
        );
        Ok(client)
    }
}

impl Client {
    pub fn new(addresses: Vec<String>, token: Option<String>) -> Result<Self> {
        Self::trusting(addresses, token, None)
    }

    /// It speaks TLS if it is given an `authority`, or if any address begins with `https://`.
    pub fn trusting(addresses: Vec<String>, token: Option<String>, authority: Option<&Path>) -> Result<Self> {
        let trust = Trust::new(&addresses, authority)?;
        Ok(Self { http: trust.connection_pool()?, gateways: Arc::new(Gateways::new(addresses)), token, trust })
    }

    /// A client as if on a device of its own, with its own connection. Such clients spread evenly over the gateways.
    pub fn apart(&self) -> Result<Self> {
        Ok(Self { http: self.trust.connection_pool()?, gateways: Arc::new(self.gateways.settle()), ..self.clone() })
    }

    pub fn addresses(&self) -> Vec<String> {
        self.gateways.addresses()
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    pub fn authority(&self) -> Option<&Path> {
        self.trust.authority()
    }

    /// Runs a script. If its answer is lost it runs again, so a `CREATE` may be refused as a repeat, or an `UPDATE` apply twice.
    pub async fn sql(&self, script: &str) -> Result<Answer> {
        let body = Bytes::copy_from_slice(script.as_bytes());
        self.ask(|address| self.request(Method::POST, address, "/v1/sql").body(body.clone())).await
    }

    pub async fn read(&self, view: &str, as_of: Option<u64>) -> Result<Answer> {
        let path = format!("/v1/views/{view}{}", as_of.map(|time| format!("?as_of={time}")).unwrap_or_default());
        self.ask(|address| self.request(Method::GET, address, &path)).await.with_context(|| format!("reading {view}"))
    }

    pub async fn is_ready(&self) -> bool {
        let request = self.request(Method::GET, self.gateways.pick(), "/readyz").timeout(Duration::from_secs(1));
        request.send().await.is_ok_and(|response| response.status().is_success())
    }

    /// What is at `path`, unless the engine says that it is gone.
    pub async fn fetch(&self, path: &str) -> Result<Option<Bytes>> {
        match self.insist(FETCH_PATIENCE, |address| self.request(Method::GET, address, path)).await? {
            (StatusCode::OK, body) => Ok(Some(body)),
            (StatusCode::GONE, _) => Ok(None),
            (status, body) => Err(refusal(status, &body)),
        }
    }

    async fn definition(&self, name: &str) -> Result<Definition> {
        #[derive(Deserialize)]
        struct Catalog {
            items: Vec<Definition>,
        }
        let catalog: Catalog = self.ask(|address| self.request(Method::GET, address, "/v1/catalog")).await?;
        catalog.items.into_iter().find(|item| item.name == name).with_context(|| format!("\"{name}\" does not exist"))
    }

    async fn ask<T: DeserializeOwned>(&self, request: impl Fn(&str) -> RequestBuilder) -> Result<T> {
        match self.insist(GIVE_UP_AFTER, request).await? {
            (StatusCode::OK, body) => Ok(serde_json::from_slice(&body)?),
            (status, body) => Err(refusal(status, &body)),
        }
    }

    /// Tries gateway after gateway until one gives a definite answer. `patience` doubles each time that it runs out.
    async fn insist(
        &self,
        mut patience: Duration,
        request: impl Fn(&str) -> RequestBuilder,
    ) -> Result<(StatusCode, Bytes)> {
        let (began, mut pause) = (Instant::now(), RETRY_PAUSE);
        loop {
            let address = self.gateways.pick();
            let failure = match exchange(request(address).timeout(patience)).await {
                Ok((status, body)) if is_passing(status) => refusal(status, &body),
                Ok(answer) => return Ok(answer),
                Err(error) => {
                    patience *= if error.is_timeout() { 2 } else { 1 };
                    error.into()
                }
            };
            if began.elapsed() > GIVE_UP_AFTER {
                bail!("no gateway gave a definite answer in {GIVE_UP_AFTER:?}; the last was {address}: {failure:#}");
            }
            self.gateways.shun(address);
            tokio::time::sleep(pause).await;
            pause = LONGEST_RETRY_PAUSE.min(pause * 3 / 2);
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

/// Whether the same request may fare better later, or elsewhere.
fn is_passing(status: StatusCode) -> bool {
    matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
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
    struct Envelope {
        error: Problem,
    }
    serde_json::from_slice(body).ok().map(|Envelope { error }| error)
}

/// Since the Unix epoch.
pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
