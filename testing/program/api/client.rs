//! An engine in this process, and an HTTP client for it or for any other.

use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::Arc;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_log::ScriptedClock;
use deltaflow_model::CommitTime;
use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;

/// 2030-01-01 12:00 UTC, where the clock stands until a test moves it.
pub(crate) const NOON: CommitTime = CommitTime(1_893_499_200_000);
/// The one other site whose pages may call the engine.
pub(crate) const ALLOWED_ORIGIN: &str = "https://shop.example";

pub(crate) struct Engine {
    pub server: Server,
    pub clock: Arc<ScriptedClock>,
    client: Client,
    pub data: TempDir,
}

impl Engine {
    pub(crate) async fn with_token(token: Option<&str>) -> Self {
        Self::start(|options| options.token = token.map(Into::into)).await
    }

    pub(crate) async fn with_memory(memory: &str) -> Self {
        Self::start(|options| options.memory = Some(memory.parse().unwrap())).await
    }

    async fn start(configure: impl FnOnce(&mut ServeOptions)) -> Self {
        let data = TempDir::new().unwrap();
        let mut options = ServeOptions::local(data.path().into(), 2);
        configure(&mut options);
        options.security.allow_origins = vec![ALLOWED_ORIGIN.into()];
        let clock = Arc::new(ScriptedClock::new(NOON));
        let server = Server::start(&options, clock.clone()).unwrap();
        server.ready().await.unwrap();
        Self { client: Client::new(server.http), server, clock, data }
    }

    pub(crate) async fn with(schema: &str) -> Self {
        let engine = Self::with_token(None).await;
        engine.sql(schema).await.expect(200);
        engine
    }
}

impl Deref for Engine {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

#[derive(Clone)]
pub(crate) struct Client {
    http: reqwest::Client,
    pub address: SocketAddr,
    token: Option<String>,
}

impl Client {
    pub(crate) fn new(address: SocketAddr) -> Self {
        Self { http: reqwest::Client::builder().no_proxy().build().unwrap(), address, token: None }
    }

    /// Another client, with connections of its own.
    pub(crate) fn bearing(&self, token: &str) -> Self {
        Self { token: Some(token.into()), ..Self::new(self.address) }
    }

    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("http://{}{path}", self.address));
        self.token.iter().fold(request, RequestBuilder::bearer_auth)
    }

    pub(crate) async fn get(&self, path: &str) -> Reply {
        send(self.request(Method::GET, path)).await
    }

    pub(crate) async fn sql(&self, script: &str) -> Reply {
        send(self.request(Method::POST, "/v1/sql").body(script.to_owned())).await
    }

    pub(crate) async fn rows(&self, query: &str) -> Value {
        self.sql(query).await.expect(200)["rows"].take()
    }

    /// `target` is a table's name, and perhaps `?options`.
    pub(crate) fn batch(&self, target: &str, content_type: &str, body: impl Into<reqwest::Body>) -> RequestBuilder {
        let (table, options) = target.split_once('?').unwrap_or((target, ""));
        let request = self.request(Method::POST, &format!("/v1/tables/{table}/rows?{options}"));
        request.header("Content-Type", content_type).body(body)
    }

    pub(crate) async fn csv(&self, target: &str, body: &str) -> Reply {
        send(self.batch(target, "text/csv", body.to_owned())).await
    }

    pub(crate) fn numbered_csv(&self, target: &str, body: &str, sequence: u64) -> RequestBuilder {
        let request = self.batch(target, "text/csv", body.to_owned());
        request.header("Deltaflow-Producer", "test").header("Deltaflow-Sequence", sequence)
    }

    pub(crate) async fn subscribe(&self, options: &str) -> Lines {
        Lines::open(self.request(Method::GET, &format!("/v1/subscribe?{options}"))).await
    }
}

pub(crate) async fn send(request: RequestBuilder) -> Reply {
    try_send(request).await.unwrap()
}

pub(crate) async fn try_send(request: RequestBuilder) -> reqwest::Result<Reply> {
    let response = request.send().await?;
    Ok(Reply { status: response.status().as_u16(), headers: response.headers().clone(), text: response.text().await? })
}

pub(crate) struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Reply {
    #[track_caller]
    pub(crate) fn expect(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        assert_eq!(self.headers["content-type"], "application/json");
        serde_json::from_str(&self.text).unwrap()
    }

    #[track_caller]
    pub(crate) fn time(&self) -> u64 {
        self.expect(200)["time"].as_u64().unwrap()
    }

    /// Returns the error's object.
    #[track_caller]
    pub(crate) fn fails(&self, status: u16, code: &str) -> Value {
        let error = self.expect(status)["error"].take();
        assert_eq!(error["code"], code, "{error}");
        assert!(error["message"].is_string());
        error
    }
}

/// An open subscription.
pub(crate) struct Lines {
    response: reqwest::Response,
    unread: Vec<u8>,
}

impl Lines {
    pub(crate) async fn open(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 200, "{}", response.text().await.unwrap());
        Self { response, unread: Vec::new() }
    }

    pub(crate) async fn next_text(&mut self) -> Option<String> {
        let mut searched = 0;
        loop {
            if let Some(end) = self.unread[searched..].iter().position(|&byte| byte == b'\n') {
                let line: Vec<u8> = self.unread.drain(..=searched + end).collect();
                return Some(String::from_utf8(line).unwrap().trim_end().into());
            }
            searched = self.unread.len();
            self.unread.extend(self.response.chunk().await.unwrap()?);
        }
    }

    pub(crate) async fn next(&mut self) -> Value {
        serde_json::from_str(&self.next_text().await.expect("the subscription goes on")).unwrap()
    }

    /// The lines of changes, each with its changes sorted, until `time` is declared complete.
    pub(crate) async fn changes_through(&mut self, time: u64) -> Value {
        let mut lines = Vec::new();
        loop {
            let mut line = self.next().await;
            match line["complete"].as_u64() {
                Some(complete) if complete >= time => return json!(lines),
                Some(_) => {}
                None => {
                    line["changes"].as_array_mut().expect("a line of changes").sort_by_key(Value::to_string);
                    lines.push(line);
                }
            }
        }
    }
}
