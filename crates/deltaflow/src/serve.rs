//! `deltaflow serve`: the log, its sequencer, one replica and a gateway in one process, durable in one folder.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use clap::builder::NonEmptyStringValueParser;
use deltaflow_cluster::{Host, LOCAL_NODE, Replicas, memory_budget};
use deltaflow_gateway::{Gateway, GatewayPlace, Listener, Neighbours, NodeProbe, Tls};
use deltaflow_launcher::{BackupConfig, CertificateWatch, Certificates, FRESHNESS_MS, Security, USUAL_VALIDITY};
use deltaflow_log::{Clock, Log, Sequencer, SteadyClock, SystemClock, TickPolicy, USUAL_FRESHNESS, Writer, local};
use deltaflow_model::NodeLiveness;
use tokio_util::task::AbortOnDropHandle;

use crate::usage::NodeMeter;
use crate::{backup, process, token};

/// The most workers that are started by default. Each worker has a fixed cost for every tick, even an empty one.
const MAX_DEFAULT_WORKERS: usize = 12;
const READY_POLL: Duration = Duration::from_millis(10);

/// The arguments of `deltaflow serve`.
#[derive(Clone, Debug, clap::Args)]
pub struct ServeOptions {
    /// The folder that holds everything. It is made if it is missing.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Where to serve the HTTP API. Port 0 picks a free one.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7070")]
    pub http: SocketAddr,
    /// Where to serve the PostgreSQL protocol. Port 0 picks a free one.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7432")]
    pub pg: SocketAddr,
    /// The secret that clients must present. Without one, whoever can connect may do anything.
    #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true, value_parser = NonEmptyStringValueParser::new())]
    pub token: Option<String>,
    /// A file that holds the token.
    #[arg(long, env = "DELTAFLOW_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
    pub token_file: Option<PathBuf>,
    /// How many threads maintain the views. With 0 no view is maintained, so that whatever kills the server can be dropped
    /// or purged.
    #[arg(long, value_name = "N", default_value_t = default_workers())]
    pub workers: usize,
    /// How much memory to use, such as 4GiB. State that doesn't fit goes to disk [default: half the machine's].
    #[arg(long, value_name = "SIZE", value_parser = deltaflow_launcher::parse_memory)]
    pub memory: Option<ByteSize>,
    /// How soon 99 rows in 100 should be in the views. A shorter time takes more CPU [default: 250].
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(FRESHNESS_MS))]
    pub freshness_ms: Option<u64>,
    /// Starts from a backup, and not empty: the latest in a folder or under s3://BUCKET/PREFIX, or with @TIME, that of a stamp or a time.
    /// Given a surviving store's folder or a log's bucket instead, it salvages all that is whole there.
    #[arg(long, value_name = "PLACE")]
    pub restore: Option<String>,
    /// Keeps the backup's tokens, although some may have been revoked since. Otherwise a restore revokes them all.
    #[arg(long, requires = "restore")]
    pub keep_tokens: bool,
    /// The settings of the continuous backup.
    #[command(flatten)]
    pub backup: BackupConfig,
    /// The settings for TLS.
    #[command(flatten)]
    pub security: Security,
}

/// A running engine. Dropping it stops every part at once, as a crash would.
pub struct Server {
    /// The address on which the HTTP API is served.
    pub http: SocketAddr,
    /// The address on which the PostgreSQL protocol is served.
    pub pg: SocketAddr,
    _serving: AbortOnDropHandle<Infallible>,
    gateway: Gateway,
    replicas: Replicas,
    sequencer: Sequencer,
    log: Log,
    writer: Writer,
}

/// Serves until the operator interrupts, or a part fails.
pub async fn run(mut options: ServeOptions) -> anyhow::Result<()> {
    options.token = token::given_or_read(options.token, options.token_file.as_deref())?;
    process::keep_files_private();
    backup::check_holds_no_backups(&options.data)?;
    check_is_no_nodes_folder(&options.data)?;
    options.backup.check(options.restore.as_deref())?;
    let serve = async {
        if let Some(backup) = &options.restore {
            let log = Log::open(&options.data).map_err(process::explain)?;
            let is_restored = crate::restore::restore(&log, backup, &SystemClock, options.keep_tokens).await?.is_some();
            let data = options.data.display();
            anyhow::ensure!(is_restored, "{data} holds a log already. Leave out --restore, or choose an empty folder");
            crate::restore::restore_audit_log(backup, &options.data).await;
        }
        async { Log::open(&options.data)?.check_no_later_snapshot().await }.await.map_err(process::explain)?;
        let steady = Arc::new(SteadyClock::resume(&options.data).await.map_err(process::explain)?);
        let clock = local::CopyingClock::after_outage(&options.data, steady.clone()).await;
        let clock = Arc::new(clock.map_err(process::explain)?);
        let server = Server::start(&options, clock.clone())?;
        let serving = async {
            if options.workers == 0 {
                tracing::warn!(http = %server.http, pg = %server.pg, "running with no workers: no view will answer");
            } else {
                server.ready().await?;
                tracing::info!(http = %server.http, pg = %server.pg, workers = options.workers, "ready");
            }
            Err(server.failed().await)
        };
        tokio::select! {
            outcome = serving => outcome,
            never = clock.keep_copies(&options.data, &server.log) => match never {},
            never = deltaflow_log::local::keep_purging_copies(&options.data, &server.writer) => match never {},
            never = steady.keep_recording(&options.data) => match never {},
        }
    };
    tokio::select! {
        outcome = serve => outcome,
        outcome = process::interrupted() => outcome,
    }
}

/// Fails if a cluster's node has claimed `folder`, unless it holds the log of a server as well.
fn check_is_no_nodes_folder(folder: &std::path::Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        !folder.join("owner").is_file() || folder.join("lock").is_file(),
        "{} holds the data of a cluster's node. Choose another folder",
        folder.display()
    );
    Ok(())
}

impl ServeOptions {
    /// Serves from `data` on free ports of this machine, with no token.
    pub fn local(data: PathBuf, workers: usize) -> Self {
        let any_port = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        Self {
            data,
            http: any_port,
            pg: any_port,
            token: None,
            token_file: None,
            workers,
            memory: None,
            freshness_ms: None,
            restore: None,
            keep_tokens: false,
            backup: BackupConfig::default(),
            security: Security::default(),
        }
    }

    fn listen(&self, address: SocketAddr, meter: &NodeMeter) -> anyhow::Result<Listener> {
        self.security.check_gateway(&address.ip().to_string(), self.token.as_deref())?;
        let host = if address.ip().is_unspecified() { "localhost".into() } else { address.ip().to_string() };
        let tls = self.security.certificates().map(|certificates| {
            if !certificates.for_clients(&host).exists() {
                certificates.create_authority().and_then(|()| certificates.certify_host(&host, USUAL_VALIDITY))?;
            }
            watched_tls(&certificates, &host, meter)
        });
        let listener =
            Listener::bind(address, tls.transpose()?).with_context(|| format!("cannot listen on {address}"))?;
        Ok(listener.trusting_other_users(self.security.insecure))
    }
}

impl Server {
    /// Starts the engine, and returns once clients can connect, which may be well before recovery has finished. It must
    /// be called within a tokio runtime.
    pub fn start(options: &ServeOptions, clock: Arc<dyn Clock>) -> anyhow::Result<Self> {
        let log = Log::open(&options.data).map_err(process::explain)?;
        let alone = NoNeighbours::new(&options.data);
        let http = options.listen(options.http, &alone.0)?.allowing_origins(&options.security.allow_origins);
        let pg = options.listen(options.pg, &alone.0)?.served_by(process::postgres_runtime());

        let budget_bytes = memory_bytes(options.memory);
        process::fit_pages_to(budget_bytes);
        let memory = memory_budget(&options.data, budget_bytes);
        // After a restart no gateway has made room for the large input that is replayed. The sequencer reads all of it
        // before the replica can load any state, and its compaction may read it again long after the replica has.
        let sequencers_log = log.clone().reporting_reads({
            let memory = Arc::clone(&memory);
            move |bytes| {
                if memory.is_large_input(bytes) {
                    memory.expect_input(bytes);
                }
            }
        });
        let policy = TickPolicy::Freshness(options.freshness_ms.map_or(USUAL_FRESHNESS, Duration::from_millis));
        let backup = backup::continuous(&options.backup)?;
        let sequencer = Sequencer::with_backup(policy, budget_bytes, sequencers_log, clock, 0, backup.clone());
        let host = Host::within(log.clone(), sequencer.link(), &options.data, memory);
        let replicas = Replicas::local(host, options.workers);
        let writer = Writer::start(log.clone(), sequencer.link());
        let gateway =
            Gateway::new(writer.clone(), replicas.clone(), options.token.as_deref(), alone.place(&options.data))
                .with_backup(backup);
        Ok(Self {
            http: http.address()?,
            pg: pg.address()?,
            _serving: AbortOnDropHandle::new(tokio::spawn(gateway.clone().serve(http, pg))),
            gateway,
            replicas,
            sequencer,
            log,
            writer,
        })
    }

    /// Waits until the engine can answer queries, as it can on a full disk too. Fails if a part of the engine fails first.
    pub async fn ready(&self) -> anyhow::Result<()> {
        let ready = async {
            while self.gateway.can_read().await.is_err() {
                tokio::time::sleep(READY_POLL).await;
            }
        };
        tokio::select! {
            () = ready => Ok(()),
            failure = self.failed() => Err(failure),
        }
    }

    /// Waits until a part of the engine has stopped permanently, and returns the reason.
    pub async fn failed(&self) -> anyhow::Error {
        tokio::select! {
            error = self.sequencer.failed() => process::explain(error).context("the log has failed"),
            error = self.replicas.failed() => process::explain(error).context("the workers have failed"),
        }
    }
}

/// The surroundings of a gateway whose process is the whole engine.
pub struct NoNeighbours(NodeMeter);

impl NoNeighbours {
    /// Describes a process that keeps everything in `data`.
    pub fn new(data: &Path) -> Self {
        Self(NodeMeter::new(data.into()))
    }

    /// The place of the process's only gateway.
    pub fn place(self, data: &Path) -> GatewayPlace<'_> {
        GatewayPlace { name: LOCAL_NODE.into(), number: 0, data, neighbours: Box::new(self) }
    }
}

#[async_trait::async_trait]
impl Neighbours for NoNeighbours {
    fn gateways(&self) -> Vec<String> {
        Vec::new()
    }

    async fn check_nodes(&self) -> Vec<(String, Result<(), String>)> {
        Vec::new()
    }

    async fn probe_nodes(&self) -> Vec<NodeProbe> {
        let liveness = NodeLiveness::Up(self.0.measure());
        vec![NodeProbe { name: LOCAL_NODE.into(), role: "server".into(), host: "localhost".into(), liveness }]
    }

    async fn ask_other_gateways(&self, _request: &str) -> Vec<(String, Option<String>)> {
        Vec::new()
    }
}

/// Loads the certificate that a gateway at `host` presents to its clients, and loads it again whenever its file changes,
/// for as long as `meter` exists.
pub(crate) fn watched_tls(certificates: &Certificates<'_>, host: &str, meter: &NodeMeter) -> anyhow::Result<Tls> {
    let tls = load_tls(certificates, host)?;
    let files = {
        let host = host.to_owned();
        move |folder: &Certificates<'_>| vec![folder.for_clients(&host)]
    };
    let check = {
        let host = host.to_owned();
        move |folder: &Certificates<'_>| folder.check_for_clients(&host)
    };
    let host = host.to_owned();
    let shared = tls.clone();
    let reload = move |folder: &Certificates<'_>| load_tls(folder, &host).map(|new| shared.replace_by(&new));
    meter.hold(CertificateWatch::start(certificates, files, check, reload)?);
    Ok(tls)
}

fn load_tls(certificates: &Certificates<'_>, host: &str) -> anyhow::Result<Tls> {
    let file = certificates.for_clients(host);
    let tls = std::fs::read(&file).map_err(Into::into).and_then(|pem| Tls::from_pem(&pem));
    tls.map_err(|why| anyhow::anyhow!("cannot find a certificate and its key in {}: {why}", file.display()))
}

/// Returns the default number of workers: half the cores, which leaves the rest to the gateway and the log.
pub fn default_workers() -> usize {
    (deltaflow_launcher::cores() / 2).clamp(1, MAX_DEFAULT_WORKERS)
}

/// Returns the memory budget for the views' state: what the operator `asked` for, or else the default.
pub fn memory_bytes(asked: Option<ByteSize>) -> usize {
    asked.unwrap_or_else(deltaflow_launcher::usual_memory).0.try_into().unwrap_or(usize::MAX)
}
