//! The real servers that a user might bring, each over a temporary folder.

use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::rig::Ports;

const LOOPBACK: &str = "127.0.0.1";
const ACCESS_KEY: &str = "tester";
const SECRET_KEY: &str = "not-a-secret";

pub(crate) struct Server {
    _process: Child,
    /// For S3, this has a folder for each bucket, and a file for each object.
    pub(crate) folder: TempDir,
    url: String,
    _ports: Ports,
}

impl Server {
    /// An S3-compatible server with one empty bucket.
    pub(crate) async fn s3(bucket: &str) -> Self {
        Self::s3_at(LOOPBACK, bucket).await
    }

    pub(crate) async fn s3_at(host: &str, bucket: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let ports = Ports::reserve();
        std::fs::create_dir(folder.path().join(bucket)).unwrap();
        let mut command = Command::new("s3s-fs");
        command.args(["--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY]);
        command.args(["--host", host, "--port", &ports.first.to_string()]).arg(folder.path());
        Self::start(command, host, folder, ports).await
    }

    /// One member, with etcd's default settings.
    pub(crate) async fn etcd() -> Self {
        Self::etcd_at(LOOPBACK).await
    }

    pub(crate) async fn etcd_at(host: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let ports = Ports::reserve();
        let client = url(host, ports.first);
        let peer = url(host, ports.first + 1);
        let mut command = Command::new("etcd");
        command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
        command.args(["--listen-peer-urls", &peer, "--data-dir"]).arg(folder.path());
        Self::start(command, host, folder, ports).await
    }

    pub(crate) fn url(&self) -> String {
        self.url.clone()
    }

    pub(crate) fn aws_variables(&self) -> [(&'static str, String); 5] {
        [
            ("AWS_ENDPOINT", self.url()),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
        ]
    }

    async fn start(mut command: Command, host: &str, folder: TempDir, ports: Ports) -> Self {
        command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
        let mut process = command.spawn().unwrap_or_else(|error| panic!("{command:?}: {error}; ./test installs it"));
        while TcpStream::connect((host, ports.first)).await.is_err() {
            assert_eq!(process.try_wait().unwrap(), None, "{command:?} exited");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Self { _process: process, folder, url: url(host, ports.first), _ports: ports }
    }
}

fn url(host: &str, port: u16) -> String {
    format!("http://{host}:{port}")
}
