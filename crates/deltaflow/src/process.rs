//! What every command's process has in common: logging, a small async runtime, and aborting on a panic.
//!
//! Invariant: a process with a failed part exits. A panic in a task would otherwise end only that task, and leave a
//! node that passes its health check while it does nothing.

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;
use std::{panic, thread};

use deltaflow_launcher::cores;
use deltaflow_model::Error;
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// The async threads only move bytes and wait. More of them would compete for the cores that the workers need.
const MAX_ASYNC_THREADS: usize = 4;
/// The most threads for PostgreSQL connections. One answers 10,000 to 15,000 lookups a second beside a busy engine.
const MAX_POSTGRES_THREADS: usize = 12;
const NICEST: i32 = 19;
const SMALL_BLOCKING_THREADS: usize = 4;
/// How long an idle thread for blocking work is kept. These threads take jobs in rotation, so with a long timeout all
/// the threads that one burst started would stay alive.
const SPARE_THREAD_LINGERS: Duration = Duration::from_millis(250);
const RUNTIME_THREAD_NAME: &str = "runtime";

/// The size of this process, if it was started by [`run`].
static SIZE: OnceLock<ProcessSize> = OnceLock::new();

/// How many threads and how much memory a process should set aside for its runtime.
#[derive(Clone, Copy, Debug)]
pub enum ProcessSize {
    /// A process that has its machine to itself, or shares it with a few others.
    Usual,
    /// One of perhaps a thousand processes on its machine, which must use as few threads and pages as it can.
    Small {
        /// Whether the machine runs several such processes for each core.
        is_crowded: bool,
    },
}

/// Runs a command to its end, and reports its failure. `DELTAFLOW_LOG` overrides the filter in `logging`.
pub fn run(logging: &str, size: ProcessSize, command: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    start_logging(logging);
    exit_on_panic();
    allow_many_connections();
    let mut runtime = Builder::new_multi_thread();
    match SIZE.get_or_init(|| size) {
        ProcessSize::Usual => {
            use_huge_pages(true);
            runtime.worker_threads(cores().div_ceil(4).clamp(2, MAX_ASYNC_THREADS))
        }
        ProcessSize::Small { is_crowded } => {
            if *is_crowded {
                // A tick wakes all workers at once. Their priority is lowered so that the log and clients do not wait
                // behind them.
                rustix::process::nice(NICEST).ok();
            }
            runtime.worker_threads(1).max_blocking_threads(SMALL_BLOCKING_THREADS)
        }
    };
    let runtime = start_runtime(&mut runtime);
    let outcome = runtime.block_on(command);
    deltaflow_cluster::CrashRecord::note_exit();
    // Whatever was acknowledged is on disk already, so no task is worth waiting for.
    runtime.shutdown_background();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // An error may quote a row, whose text must not send commands to the terminal.
            eprintln!("error: {}", format!("{error:#}").replace(|it: char| it.is_control() && it != '\n', " "));
            ExitCode::FAILURE
        }
    }
}

/// Returns a function that gives the runtime for PostgreSQL connections, unless this process is too small to have one.
///
/// Applications send lookups by the ten thousand. On the threads that acknowledge batches and deliver changes, those
/// would have little room, and would make every view late once they had used it. See `journal/lookups.md`.
pub fn postgres_runtime() -> Option<fn() -> Handle> {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        start_runtime(Builder::new_multi_thread().worker_threads(cores().div_ceil(2).min(MAX_POSTGRES_THREADS)))
    });
    matches!(SIZE.get(), Some(ProcessSize::Usual)).then_some(|| RUNTIME.handle().clone())
}

fn start_runtime(builder: &mut Builder) -> Runtime {
    let builder = builder.thread_keep_alive(SPARE_THREAD_LINGERS).thread_name(RUNTIME_THREAD_NAME).enable_all();
    builder.build().expect("the system lets a process start a few threads")
}

/// Resolves when the operator asks the process to stop.
pub async fn interrupted() -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Sets the umask so that other users of the machine cannot read the files that this process creates from now on.
pub fn keep_files_private() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// Converts an engine error into one that shows an operator its message, detail and hint.
pub fn explain(Error { message, detail, hint, .. }: Error) -> anyhow::Error {
    anyhow::anyhow!([Some(message), detail, hint].into_iter().flatten().collect::<Vec<_>>().join("\n"))
}

/// Turns transparent huge pages on or off for this process.
///
/// The allocator gives every thread huge pages of its own. That speeds up a worker, but wastes memory where many
/// threads each hold a few bytes briefly. See `journal/cluster-faults.md`.
pub fn use_huge_pages(is_wanted: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!is_wanted).ok();
}

/// Turns huge pages off if the process has a small memory budget. They add 50 to 100 MiB that no eviction gives back.
pub fn fit_pages_to(budget_bytes: usize) {
    /// The tenth by which a budget of this size may be passed has room for that waste, and for a burst besides.
    const MIN_BUDGET_BYTES: usize = 2 << 30;
    if budget_bytes < MIN_BUDGET_BYTES {
        use_huge_pages(false);
    }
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

/// Makes a panic on an async thread abort the process.
///
/// Dataflow threads are exempt, because timely panics when it loses a peer, and the replica then rebuilds. Work for a
/// single view is exempt too, because its panic is caught and stops only that view.
fn exit_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        // Losing a peer makes several threads in each process panic at once, and their backtraces take seconds to
        // print.
        if panic.location().is_some_and(|location| location.file().contains("timely_communication")) {
            return tracing::debug!("{panic}");
        }
        report(panic);
        if thread::current().name() == Some(RUNTIME_THREAD_NAME) && !deltaflow_model::containment::is_active() {
            std::process::abort();
        }
    }));
}
