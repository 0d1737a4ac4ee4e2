//! What every command's process has in common: logging, a small runtime, and stopping loudly.
//!
//! Invariant: a process with a broken part does not live on. A panic in a task would otherwise end only that task, and
//! leave a node that passes its health check while it does nothing.

use std::io::IsTerminal;
use std::process::ExitCode;
use std::time::Duration;
use std::{panic, thread};

use deltaflow_launcher::cores;
use deltaflow_model::Error;
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// These threads only move bytes and wait. More of them would take turns on the cores that the workers need.
const MOST_ASYNC_THREADS: usize = 4;
const NICEST: i32 = 19;
const SMALL_BLOCKING_THREADS: usize = 4;
/// Threads for blocking work take jobs in turn, so with a long wait all those that one burst started would stay for good.
const SPARE_THREAD_LINGERS: Duration = Duration::from_millis(250);
const RUNTIME_THREAD_NAME: &str = "runtime";

#[derive(Clone, Copy, Debug)]
pub enum Size {
    Usual,
    /// One of perhaps a thousand on its machine, so that every thread and every page counts.
    Small {
        /// Whether there are several to a core.
        is_crowded: bool,
    },
}

/// Runs a command to its end, and reports its failure. `DELTAFLOW_LOG` overrides the filter in `logging`.
pub fn run(logging: &str, size: Size, command: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    start_logging(logging);
    exit_on_panic();
    allow_many_connections();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    match size {
        Size::Usual => {
            use_huge_pages(true);
            runtime.worker_threads(cores().div_ceil(4).clamp(2, MOST_ASYNC_THREADS))
        }
        Size::Small { is_crowded } => {
            if is_crowded {
                // A tick wakes them all at once, and neither the log nor a client must queue behind them.
                rustix::process::nice(NICEST).ok();
            }
            runtime.worker_threads(1).max_blocking_threads(SMALL_BLOCKING_THREADS)
        }
    };
    let runtime = runtime
        .thread_keep_alive(SPARE_THREAD_LINGERS)
        .thread_name(RUNTIME_THREAD_NAME)
        .enable_all()
        .build()
        .expect("the system lets a new process start a few threads");
    let outcome = runtime.block_on(command);
    // Whatever was acknowledged is on disk already, so no task is worth waiting for.
    runtime.shutdown_background();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Resolves when the operator asks the process to stop.
pub async fn interrupted() -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// From now on, other users of the machine can't read what this process writes, whoever made the folder that it is in.
pub fn keep_files_private() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// One of our errors in full, for an operator to read.
pub fn explain(Error { message, detail, hint, .. }: Error) -> anyhow::Error {
    anyhow::anyhow!([Some(message), detail, hint].into_iter().flatten().collect::<Vec<_>>().join("\n"))
}

/// The allocator gives every thread huge pages of its own. That pays in a worker, but not where many threads each hold
/// a few bytes in passing. See `journal/cluster-faults.md`.
pub fn use_huge_pages(is_wanted: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!is_wanted).ok();
}

fn start_logging(default: &str) {
    let filter = EnvFilter::try_from_env("DELTAFLOW_LOG").unwrap_or_else(|_| EnvFilter::new(default));
    // The parser logs the text that it reads, which holds the values of inserted rows.
    let filter = filter.add_directive("sqlparser=off".parse().expect("the directive is well formed"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    if std::env::var("DELTAFLOW_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logger.json().init();
    } else {
        logger.with_ansi(std::io::stderr().is_terminal()).init();
    }
}

/// Every producer holds a connection, and the usual limit on open files is about a thousand.
fn allow_many_connections() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Spares the dataflow's own threads: timely panics when it loses a peer, and their replica hears of that and rebuilds.
/// It also spares work for one view, whose panic is caught and stops that view.
fn exit_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        // Several threads in each of a replica's processes do so at once, and their backtraces take seconds to print.
        if panic.location().is_some_and(|location| location.file().contains("timely_communication")) {
            return tracing::debug!("{panic}");
        }
        report(panic);
        if thread::current().name() == Some(RUNTIME_THREAD_NAME) && !deltaflow_model::containment::is_active() {
            std::process::abort();
        }
    }));
}
