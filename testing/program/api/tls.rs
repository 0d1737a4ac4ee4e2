//! TLS as curl, psql and our own commands speak it, and the refusal to go beyond loopback without it.

use std::sync::Arc;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_launcher::Security;
use deltaflow_log::SystemClock;
use tempfile::TempDir;
use tokio::process::Command;

#[tokio::test]
async fn clients_are_served_over_tls_and_not_without() {
    let folder = TempDir::new().unwrap();
    let security = Security { tls: Some(folder.path().join("tls")), ..Security::default() };
    let options =
        ServeOptions { token: Some("sesame".into()), security, ..ServeOptions::local(folder.path().join("data"), 1) };
    let server = Server::start(&options, Arc::new(SystemClock)).unwrap();
    server.ready().await.unwrap();
    let shell = async |script: &str| {
        let mut shell = Command::new("bash");
        shell.args(["-c", &format!("set -e; exec 2>&1; {script}")]).current_dir(&folder);
        shell.env("DELTAFLOW", env!("CARGO_BIN_EXE_deltaflow")).env("HTTP", server.http.to_string());
        shell.env("PG", format!("host=localhost port={} user=deltaflow password=sesame", server.pg.port()));
        let output = shell.env("NO_PROXY", "*").env("no_proxy", "*").output().await.unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };

    let secure = r#"
        pg() { psql "$PG sslmode=verify-full sslrootcert=tls/authority.pem channel_binding=require" -XAtqc "$1"; }
        pg 'CREATE TABLE t (n int); CREATE ROLE loader; GRANT INSERT ON t TO loader'
        printf 'n\n1\n2\n' > t.csv
        DELTAFLOW_TOKEN=$(pg 'CREATE TOKEN truck FOR ROLE loader' | cut -d'|' -f2) \
            $DELTAFLOW load t t.csv --http $HTTP --authority tls/authority.pem
        curl -sS --cacert tls/authority.pem -H 'Authorization: Bearer sesame' https://$HTTP/v1/sql -d 'SELECT sum(n) FROM t'"#;
    let (succeeded, printed) = shell(secure).await;
    assert!(succeeded && printed.starts_with("2 rows loaded") && printed.contains("[[3]]"), "{printed}");

    assert!(shell(r#"psql "$PG sslmode=disable" -Xc 'SELECT 1'"#).await.1.contains("only over TLS"));
    assert!(!shell("curl -sSf http://$HTTP/healthz").await.0);
    assert!(!shell("curl -sSf https://$HTTP/healthz").await.0, "the system doesn't know this authority");
}

#[tokio::test]
async fn going_beyond_loopback_takes_tls_and_a_token() {
    let folder = TempDir::new().unwrap();
    for (tls, token) in [(false, None), (true, None), (true, Some("short")), (false, Some("as long as it need be"))] {
        let options = ServeOptions {
            http: "0.0.0.0:0".parse().unwrap(),
            token: token.map(Into::into),
            security: Security { tls: tls.then(|| folder.path().join("tls")), ..Security::default() },
            ..ServeOptions::local(folder.path().join("data"), 1)
        };
        let refusal = Server::start(&options, Arc::new(SystemClock)).err().unwrap();
        assert!(refusal.to_string().contains("--insecure"), "{refusal}");
    }
}
