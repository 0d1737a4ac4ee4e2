//! Breaks a running DeltaFlow, and checks what its clients saw against what its documents promise.
//!
//! Invariant: it knows the engine only from outside, by its commands, its HTTP API and its folders. It shares no code
//! with it, and takes the right answers from SQLite. `docs/internals/faults.md` lists the promises, the faults and the checks.
//!
//! ```text
//! faults ──▶ system ◀── load ──▶ record ──▶ check
//! ```

mod batch;
mod check;
mod faults;
mod load;
mod record;
mod schema;
mod system;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::builder::PossibleValuesParser;
use fastrand::Rng;

pub use crate::check::{Verdict, check, expected_rows};
use crate::faults::{FAULTS, Nemesis};
use crate::load::{Credentials, Load};
use crate::record::{Event, Recorder};
pub use crate::record::{Promise, Violation};
pub use crate::system::Shape;
use crate::system::{System, TOKEN, disk};

/// How long any step may take before it counts as a failure. It is generous, because this suite does not measure speed.
const TIMEOUT: Duration = Duration::from_secs(120);

/// One run of the suite.
#[derive(clap::Args, Clone)]
pub struct Options {
    /// The `deltaflow` program to start and break
    #[arg(long, value_name = "PATH", required_unless_present = "http")]
    pub bin: Option<PathBuf>,
    /// The program that the fault `upgrade` moves to and back from [default: a copy of --bin that counts as another build]
    #[arg(long, value_name = "PATH", requires = "bin")]
    pub next_bin: Option<PathBuf>,
    /// The gateways of an engine that someone else runs and breaks. The suite's tables there are dropped first
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', conflicts_with_all = ["bin", "shape", "isolate", "drives", "bucket", "faults"])]
    pub http: Vec<String>,
    /// That engine's token
    #[arg(long, conflicts_with = "bin")]
    pub token: Option<String>,
    /// The certificate of whoever signed its own, if it uses TLS
    #[arg(long, value_name = "FILE", conflicts_with = "bin")]
    pub authority: Option<PathBuf>,
    /// Starts the engine with TLS and a token, and keeps issuing and revoking others
    #[arg(long, conflicts_with = "http")]
    pub secure: bool,
    /// The kind of engine to start
    #[arg(long, value_enum, default_value = "cluster")]
    pub shape: Shape,
    /// Adds the faults of the network. Needs root, `ip`, `nft` and `tc`
    #[arg(long)]
    pub isolate: bool,
    /// Gives each node a disk of its own, which can lose power, hang, die or fill. Needs root and loop devices
    #[arg(long)]
    pub drives: bool,
    /// Has a cluster keep its rows under s3://BUCKET, in place of stores. The AWS_* variables say how to reach it
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
    /// Adds a Kafka source and two sinks, with a broker that is run from the jars in this folder. Needs `java`
    #[arg(long, value_name = "DIR", conflicts_with = "http")]
    pub kafka: Option<PathBuf>,
    /// Only these faults [default: all that apply, but for lagging-view, slow-worker, full-worker, expensive-views, rot-state, lose-state-file, lose-every-disk and lying-disks]
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(FAULTS.iter().map(|fault| fault.name)))]
    pub faults: Vec<String>,
    /// Decides the faults, their victims and the rows, though not the timing
    #[arg(long, default_value_t = fastrand::u32(..).into(), hide_default_value = true)]
    pub seed: u64,
    /// For how long to start new faults
    #[arg(long, default_value_t = 120)]
    pub seconds: u64,
    /// Rows of bulk a second, besides about a hundred small batches
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Each worker's budget. By default an engine takes half the machine, which leaves no room for three at once
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub memory: String,
    /// The longest that expensive-views lets a bystander take to write a row and read it in a view
    #[arg(long, value_name = "MS", default_value_t = 1_000)]
    pub bystander_ms: u64,
    /// The first of the 150 ports that a run uses
    #[arg(long, default_value_t = 9_000)]
    pub base_port: u16,
    /// Where to make the run's folder, which is kept if the run fails
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub out: PathBuf,
}

/// Runs the load and the faults, and checks the record. An error means that the suite itself could not go on.
pub fn run(options: &Options) -> Result<Verdict> {
    fs::create_dir_all(&options.out)?;
    let prefix = format!("faults-{}-", options.seed);
    let folder = tempfile::Builder::new().prefix(&prefix).tempdir_in(options.out.canonicalize()?)?.keep();
    let record = folder.join("record.jsonl");
    let evidence =
        format!("seed {} on {:?}: the record and the logs are in {}", options.seed, options.shape, folder.display());
    eprintln!("{evidence}");

    let recorder = Arc::new(Recorder::create(&record)?);
    if let Err(error) = drive(options, &folder, &recorder) {
        recorder.add(Event::Breach(error.downcast().with_context(|| evidence.clone())?));
    }
    let verdict = check(&record)?;
    if verdict.violations.is_empty() {
        fs::remove_dir_all(&folder)?;
    } else {
        fs::write(folder.join("verdict.txt"), format!("{verdict}\n"))?;
        eprintln!("FAILED with {evidence}");
    }
    Ok(verdict)
}

fn drive(options: &Options, folder: &Path, recorder: &Arc<Recorder>) -> Result<()> {
    let mut rng = Rng::with_seed(options.seed);
    let duration = Duration::from_secs(options.seconds);
    let start = |binary| System::start(binary, folder, options);
    let mut system = options.bin.as_deref().map(start).transpose()?;
    let gateways = system.as_ref().map_or(&options.http, |system| &system.gateways).clone();
    let credentials = match &system {
        Some(system) if options.secure => Credentials::new(Some(TOKEN.to_owned()), Some(&system.authority()))?,
        _ => Credentials::new(options.token.clone(), options.authority.as_deref())?,
    };
    let load = Load::start(gateways, credentials, recorder.clone(), rng.fork(), options.rate)?;
    if let Some(broker) = system.as_ref().and_then(|system| system.broker.as_ref()) {
        load.connect(&broker.address)?;
    }
    match &mut system {
        Some(system) => Nemesis::new(system, &load, recorder, rng).run(&options.faults, duration)?,
        None => thread::sleep(duration),
    }
    load.await_progress("at the end")?;
    load.finish()?;
    // The system must outlive the clients. Once its network is gone, their requests would take the default route.
    Ok(system.as_ref().map_or(Ok(()), |system| check_disk_use(system, load.allowed_log_bytes(), recorder))?)
}

/// Checks that no node's copy of the log is out of proportion to the data. A fault may have held back trimming until just
/// now, so the log is given time to shrink.
fn check_disk_use(system: &System, allowed_bytes: u64, recorder: &Recorder) -> Result<(), Violation> {
    let mut used_bytes = 0;
    let is_in_proportion = wait_until(TIMEOUT, || {
        used_bytes = system.nodes.iter().map(|node| disk::log_bytes(&node.data)).max().unwrap_or(0);
        used_bytes <= allowed_bytes
    });
    let what = format!("the log takes {} MiB on one node, and may take {} MiB", used_bytes >> 20, allowed_bytes >> 20);
    recorder.add(Event::Note(what.clone()));
    if is_in_proportion { Ok(()) } else { Err(Violation { promise: Promise::DiskUse, what }) }
}

/// Tells whether the condition came true in time.
fn wait_until(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > limit {
            return false;
        }
        thread::sleep(Duration::from_millis(5));
    }
    true
}

fn stalled(what: &str) -> Violation {
    Violation { promise: Promise::Progress, what: format!("waited {} s for {what}", TIMEOUT.as_secs()) }
}
