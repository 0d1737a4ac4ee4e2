//! The hostile clients, which have a stolen token or none.

use std::sync::Arc;
use std::time::Duration;

use reqwest::{Method, Response};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Config, NoTls};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::attacks::Attack;
use super::{Client, nap};
use crate::record::Exchange;

/// A small input must be answered within a second of CPU time. This leaves room for a busy machine.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);

impl Client {
    /// Posts the attack to every gateway in turn, with `token`, and returns the answers.
    pub(crate) async fn attack_each_gateway(&mut self, token: &str, path: &str, attack: &Attack) -> Vec<Exchange> {
        let mut answers = Vec::new();
        while answers.len() < self.shared.gateways.len() {
            self.gateway = answers.len();
            let method = if attack.body.is_empty() { Method::GET } else { Method::POST };
            let request = self.anonymous_request(method, path).bearer_auth(token);
            let request = request.header("Content-Type", attack.content_type).body(attack.body.clone());
            match self.call(request, ANSWER_WITHIN).await {
                // The ordinary load may have filled the gateway's room for input, and then the attack was not tried.
                Exchange { status: Some(429), .. } => nap(100).await,
                answer => answers.push(answer),
            }
        }
        answers
    }

    /// Opens `count` subscriptions to `view` at one gateway, and reads the beginning of each and no more.
    pub(crate) async fn subscribe_slowly(&self, token: &str, view: &str, count: usize) -> Vec<Response> {
        let mut subscriptions = Vec::new();
        while subscriptions.len() < count {
            let request =
                self.anonymous_request(Method::GET, &format!("/v1/subscribe?views={view}")).bearer_auth(token);
            if let Ok(mut response) = request.send().await.and_then(Response::error_for_status)
                && let Ok(Some(_)) = response.chunk().await
            {
                subscriptions.push(response);
            } else {
                nap(100).await;
            }
        }
        subscriptions
    }

    /// Logs in `count` times at one gateway by PostgreSQL's protocol, and sends on each connection most of a message of
    /// 16 MiB. Returns the connections that were let in.
    pub(crate) async fn send_unfinished_messages(&self, token: &str, count: usize) -> Vec<TlsStream<TcpStream>> {
        const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
        let (host, port) = self.shared.gateways[self.gateway].rsplit_once(':').expect("an address has a port");
        let port = port.parse::<u16>().expect("a port is a number") + 1;
        let name = ServerName::try_from(host.to_owned()).expect("a gateway has a host");
        let connector = TlsConnector::from(Arc::new(self.shared.credentials.tls.clone()));
        let mut config = Config::new();
        let (user, _) = token.split_once('~').expect("a token begins with its name");
        config.user(user).password(token).ssl_mode(SslMode::Disable);
        let message = [&b"Q"[..], &(16_u32 << 20).to_be_bytes(), &vec![b' '; 15 << 20]].concat();
        let mut connections = Vec::new();
        for _ in 0..count {
            let send = async {
                let mut stream = TcpStream::connect((host, port)).await?;
                stream.write_all(&SSL_REQUEST).await?;
                stream.read_u8().await?;
                let mut stream = connector.connect(name.clone(), stream).await?;
                drop(config.connect_raw(&mut stream, NoTls).await?);
                // The gateway may close the connection at any point of the message.
                stream.write_all(&message).await.ok();
                anyhow::Ok(stream)
            };
            connections.extend(send.await.ok());
        }
        connections
    }

    /// Makes `count` connections to one gateway, and sends on each a header that never ends. Returns those still open.
    pub(crate) async fn send_endless_headers(&self, count: usize) -> Vec<TlsStream<TcpStream>> {
        let address = &self.shared.gateways[self.gateway];
        let (host, _) = address.rsplit_once(':').expect("an address has a port");
        let name = ServerName::try_from(host.to_owned()).expect("a gateway has a host");
        let connector = TlsConnector::from(Arc::new(self.shared.credentials.tls.clone()));
        let mut connections = Vec::new();
        // The shorter header is just within the limit, so that its connection is kept.
        for letters in [390_000, 60_000].into_iter().cycle().take(count) {
            let send = async {
                let mut stream = connector.connect(name.clone(), TcpStream::connect(address).await?).await?;
                stream.write_all(format!("GET / HTTP/1.1\r\nX: {}", "x".repeat(letters)).as_bytes()).await?;
                stream.flush().await.map(|()| stream)
            };
            connections.extend(send.await.ok());
        }
        connections
    }
}
