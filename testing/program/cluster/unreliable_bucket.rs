//! A proxy on loopback in front of the real S3 server, which delays and fails requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::servers::Server;

const REFUSAL: &str = "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>";

/// One request in ten gets status 503, one in twenty loses its connection, and each is delayed by up to 100 ms.
pub(crate) struct UnreliableBucket {
    pub server: Server,
    url: String,
    refuses_all: Arc<AtomicBool>,
    _proxy: JoinSet<()>,
}

impl UnreliableBucket {
    pub(crate) async fn start(bucket: &str) -> Self {
        let server = Server::s3(bucket).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let target = server.url().replace("http://", "");
        let refuses_all = Arc::<AtomicBool>::default();
        let refuses = refuses_all.clone();
        let mut proxy = JoinSet::new();
        proxy.spawn(async move {
            let requests = Arc::<AtomicU64>::default();
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay(client, target.clone(), requests.clone(), refuses.clone()));
            }
        });
        Self { server, url, refuses_all, _proxy: proxy }
    }

    pub(crate) fn aws_variables(&self) -> [(&'static str, String); 5] {
        self.server
            .aws_variables()
            .map(|(name, value)| (name, if name == "AWS_ENDPOINT" { self.url.clone() } else { value }))
    }

    pub(crate) fn refuse_all(&self, refuses: bool) {
        self.refuses_all.store(refuses, Ordering::SeqCst);
    }
}

async fn relay(
    mut client: TcpStream,
    target: String,
    requests: Arc<AtomicU64>,
    refuses_all: Arc<AtomicBool>,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    let mut sent = vec![0; 1 << 16];
    let mut answered = vec![0; 1 << 16];
    loop {
        tokio::select! {
            length = client.read(&mut sent) => {
                let bytes = &sent[..length?];
                if bytes.is_empty() {
                    return Ok(());
                }
                if ["GET /", "PUT /", "POST /", "DELETE /"].iter().any(|verb| bytes.starts_with(verb.as_bytes())) {
                    let mut random = fastrand::Rng::with_seed(requests.fetch_add(1, Ordering::Relaxed));
                    tokio::time::sleep(Duration::from_millis(random.u64(..100))).await;
                    let fate = random.u8(..20);
                    if fate < 2 || refuses_all.load(Ordering::SeqCst) {
                        let head = format!("HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: {}", REFUSAL.len());
                        client.write_all(format!("{head}\r\n\r\n{REFUSAL}").as_bytes()).await?;
                        return client.read_to_end(&mut Vec::new()).await.map(drop);
                    } else if fate == 2 {
                        return Ok(());
                    }
                }
                server.write_all(bytes).await?;
            }
            length = server.read(&mut answered) => match length? {
                0 => return Ok(()),
                length => client.write_all(&answered[..length]).await?,
            }
        }
    }
}
