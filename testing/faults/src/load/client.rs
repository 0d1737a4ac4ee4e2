//! One client's calls to the gateways. It switches among them at random, and leaves a gateway that fails.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::Value;
use tokio::time::timeout;

use super::{Shared, nap};
use crate::record::Exchange;

pub(crate) struct Client {
    pub(super) shared: Arc<Shared>,
    pub(super) rng: Rng,
    pub(super) gateway: usize,
    /// The client's initial timeout.
    pub(super) min_wait: Duration,
    http: reqwest::Client,
    /// The number of consecutive timeouts. The timeout grows with it, so that an engine that is merely slow gets to
    /// answer.
    timeouts: u32,
}

impl Client {
    pub(super) fn new(shared: Arc<Shared>, mut rng: Rng) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_backend_preconfigured(shared.credentials.tls.clone());
        let http = http.build().expect("both use the same rustls");
        let min_wait = Duration::from_millis(700);
        Self { min_wait, gateway: rng.usize(..shared.gateways.len()), shared, rng, http, timeouts: 0 }
    }

    /// A second client, at the next gateway.
    pub(crate) fn fork(&mut self) -> Self {
        let shared = self.shared.clone();
        let http = self.http.clone();
        let mut other = Self { shared, http, rng: self.rng.fork(), ..*self };
        other.move_on();
        other
    }

    pub(crate) fn move_on(&mut self) {
        self.gateway = (self.gateway + 1) % self.shared.gateways.len();
    }

    pub(super) fn time_limit(&self) -> Duration {
        self.min_wait * 2u32.pow((self.timeouts / 2).min(5))
    }

    pub(super) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.with_token(self.anonymous_request(method, path))
    }

    pub(super) fn anonymous_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, self.url(&self.shared.gateways[self.gateway], path))
    }

    pub(crate) async fn get(&mut self, path: &str) -> Exchange {
        self.call(self.request(Method::GET, path), self.time_limit()).await
    }

    /// Asks another engine than the one under load.
    pub(super) async fn get_from(&mut self, address: &str, path: &str) -> Exchange {
        let exchange = self.call(self.with_token(self.http.get(self.url(address, path))), self.time_limit()).await;
        Exchange { gateway: address.to_owned(), ..exchange }
    }

    pub(crate) async fn sql(&mut self, script: &str) -> Exchange {
        self.call(self.request(Method::POST, "/v1/sql").body(script.to_owned()), self.time_limit()).await
    }

    /// Repeats a script until it is answered, and tells whether that took more than one request.
    pub(crate) async fn insist(&mut self, script: &str) -> (Exchange, bool) {
        let mut in_doubt = false;
        loop {
            let exchange = self.sql(script).await;
            if !exchange.is_in_doubt() {
                return (exchange, in_doubt);
            }
            in_doubt = true;
            nap(50).await;
        }
    }

    /// Reads a view again and again until it is answered.
    pub(crate) async fn insist_on_reading(&mut self, view: &str) -> Exchange {
        loop {
            let exchange = self.get(&format!("/v1/views/{view}")).await;
            if !exchange.is_in_doubt() {
                return exchange;
            }
            nap(50).await;
        }
    }

    pub(super) async fn call(&mut self, request: RequestBuilder, limit: Duration) -> Exchange {
        let mut exchange = self.begin();
        let answer = timeout(limit, async { answer(request.send().await.ok()?).await }).await;
        self.timeouts = if answer.is_ok() { 0 } else { self.timeouts + 1 };
        if let Ok(Some((status, body))) = answer {
            (exchange.status, exchange.body) = (Some(status), body);
        }
        if exchange.is_in_doubt() || self.rng.u8(..10) == 0 {
            self.move_on();
        }
        exchange
    }

    /// Waits for an answer, or for more of one.
    pub(super) async fn in_time<T>(&mut self, answer: impl Future<Output = T>) -> Option<T> {
        self.if_in_time(answer).await.inspect(|_| self.timeouts = 0)
    }

    /// Applies the client's timeout to one step of a request. Success does not reset the timeout, since the request may
    /// still be slow.
    pub(super) async fn if_in_time<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        timeout(self.time_limit(), step).await.inspect_err(|_| self.timeouts += 1).ok()
    }

    fn url(&self, address: &str, path: &str) -> String {
        format!("{}://{address}{path}", if self.shared.credentials.is_encrypted { "https" } else { "http" })
    }

    fn with_token(&self, request: RequestBuilder) -> RequestBuilder {
        self.shared.credentials.token.iter().fold(request, RequestBuilder::bearer_auth)
    }

    pub(super) fn begin(&self) -> Exchange {
        let gateway = self.shared.gateways[self.gateway].clone();
        Exchange { gateway, began_after: self.shared.recorder.last_line(), status: None, body: Value::Null }
    }
}

pub(super) async fn answer(response: Response) -> Option<(u16, Value)> {
    Some((response.status().as_u16(), json_or_text(&response.bytes().await.ok()?)))
}

/// What isn't JSON is kept as a string, for the checks to find.
pub(super) fn json_or_text(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes).into())
}
