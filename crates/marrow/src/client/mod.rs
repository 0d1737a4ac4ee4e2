//! A client of the HTTP API that outlives the failure of any gateway.
//!
//! It knows nothing of Marrow, and uses nothing but what the API promises to anyone.

mod gateways;
mod producer;
mod subscription;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;

use self::gateways::Gateways;
pub(crate) use self::producer::{Producer, Receipt, Upload, arrow_stream};
pub(crate) use self::subscription::{Progress, Subscription};

/// How long a request is tried for.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Cheap to clone. Clones share their connections, and what they learn about the gateways.
#[derive(Clone)]
pub(crate) struct Client {
    http: reqwest::Client,
    gateways: Arc<Gateways>,
    token: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct Answer {
    pub time: u64,
    pub rows: Vec<Vec<serde_json::Value>>,
}

impl Client {
    pub(crate) fn new(addresses: Vec<String>, token: Option<String>) -> Result<Self> {
        Ok(Self { http: connection_pool()?, gateways: Arc::new(Gateways::new(addresses)), token })
    }

    /// A client as if on a device of its own, with its own connection. Such clients spread evenly over the gateways.
    pub(crate) fn apart(&self) -> Result<Self> {
        Ok(Self { http: connection_pool()?, gateways: Arc::new(self.gateways.settle()), token: self.token.clone() })
    }

    pub(crate) fn addresses(&self) -> Vec<String> {
        self.gateways.addresses()
    }

    pub(crate) fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Runs a script. If its answer is lost it runs again, so a `CREATE` may then be refused as a repeat.
    pub(crate) async fn sql(&self, script: &str) -> Result<Answer> {
        let body = Bytes::copy_from_slice(script.as_bytes());
        self.ask(|address| self.request(Method::POST, address, "/v1/sql").body(body.clone())).await
    }

    pub(crate) async fn read(&self, view: &str, as_of: Option<u64>) -> Result<Answer> {
        let path = format!("/v1/views/{view}{}", as_of.map(|time| format!("?as_of={time}")).unwrap_or_default());
        self.ask(|address| self.request(Method::GET, address, &path)).await.with_context(|| format!("reading {view}"))
    }

    pub(crate) async fn is_ready(&self) -> bool {
        let request = self.request(Method::GET, self.gateways.pick(), "/readyz").timeout(Duration::from_secs(1));
        request.send().await.is_ok_and(|response| response.status().is_success())
    }

    async fn ask(&self, request: impl Fn(&str) -> RequestBuilder) -> Result<Answer> {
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
        let request = self.http.request(method, format!("http://{address}{path}"));
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}

/// We speak plain HTTP, and reading the system's certificates would take milliseconds for each of thousands of pools.
fn connection_pool() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build()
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
    anyhow::anyhow!("the engine answered {status}: {}", String::from_utf8_lossy(body))
}
