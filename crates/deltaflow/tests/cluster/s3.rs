//! A real S3-compatible server: `s3s-fs`, over a temporary folder.

use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::rig::Ports;

const ACCESS_KEY: &str = "tester";
const SECRET_KEY: &str = "not-a-secret";

pub(crate) struct S3Server {
    address: String,
    _process: Child,
    _folder: TempDir,
    _ports: Ports,
}

impl S3Server {
    pub(crate) async fn start(bucket: &str) -> Self {
        let (folder, ports) = (TempDir::new().unwrap(), Ports::reserve());
        std::fs::create_dir(folder.path().join(bucket)).unwrap();
        let address = format!("127.0.0.1:{}", ports.first);
        let mut command = Command::new("s3s-fs");
        command.args(["--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY]);
        command.args(["--host", "127.0.0.1", "--port", &ports.first.to_string()]);
        command.arg(folder.path()).stdout(Stdio::null()).kill_on_drop(true);
        let mut process = command.spawn().expect("`s3s-fs` is on the PATH, where ./test puts it");
        while TcpStream::connect(&address).await.is_err() {
            assert_eq!(process.try_wait().unwrap(), None, "the S3 server exited");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Self { address, _process: process, _folder: folder, _ports: ports }
    }

    pub(crate) fn variables(&self) -> [(&'static str, String); 5] {
        [
            ("AWS_ENDPOINT", format!("http://{}", self.address)),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
        ]
    }
}
