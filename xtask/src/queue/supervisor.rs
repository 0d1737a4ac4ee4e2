//! Runs one job in a process of its own, `xtask supervise`, which measures it and ends whatever it leaves running.
//!
//! Invariant: every process of the job stays a descendant of the supervisor, which adopts orphans such as the nodes of a
//! cluster. So all of them are counted, and none outlives the job or the queue.

use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, getpid, getppid, kill_process, set_child_subreaper, wait};

use super::costs::Cost;

const POLL_EVERY: Duration = Duration::from_millis(20);
/// A sample of a cluster's memory reads some hundreds of files.
const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// A process that waits for a frozen disk cannot be killed, and is left behind after this long.
const KILL_TIMEOUT: Duration = Duration::from_secs(30);
/// The unit of the times in `/proc`, which Linux fixes for all programs.
const TICKS_PER_S: f64 = 100.0;

/// A way to give a job a network with no route out, in which every port is free.
#[derive(Clone, Copy)]
pub(super) enum PrivateNetwork {
    /// The job may also make namespaces and mounts, and they vanish with it.
    AsRoot,
    /// A user namespace lends the right to set up the network, and the job gives that up before it starts.
    AsUser,
}

impl PrivateNetwork {
    /// Being root is not enough in a container, and some systems forbid user namespaces, so this tries.
    pub(super) fn probe() -> Option<Self> {
        let network = if rustix::process::geteuid().is_root() { Self::AsRoot } else { Self::AsUser };
        let (program, arguments) = network.wrapper().split_first()?;
        let trial = Command::new(program).args(arguments).arg("true").output();
        trial.is_ok_and(|trial| trial.status.success()).then_some(network)
    }

    /// A command that runs its further arguments in a new network.
    pub(super) fn wrapper(self) -> &'static [&'static str] {
        const ROOT: &str = r#"ip link set lo up && mount -t sysfs sysfs /sys && mkdir -p /run/netns &&
            mount -t tmpfs tmpfs /run/netns && exec "$@""#;
        const USER: &str = r#"ip link set lo up && exec setpriv --inh-caps=-all --ambient-caps=-all "$@""#;
        match self {
            Self::AsRoot => &["unshare", "--net", "--mount", "sh", "-c", ROOT, "sh"],
            Self::AsUser => &["unshare", "--net", "--map-current-user", "--keep-caps", "sh", "-c", USER, "sh"],
        }
    }
}

/// The command that supervises `job`. It prints the job's [`Cost`], and all that the job prints goes to its errors.
pub(super) fn command(job: &Command, wrappers: &[&str], timeout: Duration) -> Command {
    // A build may have replaced our file since we started, but this link still leads to it.
    let mut command = Command::new("/proc/self/exe");
    command.args(["supervise", &timeout.as_secs().to_string()]);
    command.args(wrappers).arg(job.get_program()).args(job.get_args());
    for (name, value) in job.get_envs() {
        match value {
            Some(value) => command.env(name, value),
            None => command.env_remove(name),
        };
    }
    if let Some(folder) = job.get_current_dir() {
        command.current_dir(folder);
    }
    // Ctrl-C then ends only the queue, and each supervisor cleans up when it notices that.
    command.process_group(0).stdin(Stdio::null());
    command
}

/// Whether the program succeeds in time. This is the whole work of the supervisor's process.
pub(crate) fn supervise(timeout_s: &str, program: &str, arguments: &[String]) -> bool {
    let timeout = Duration::from_secs(timeout_s.parse().expect("the timeout is a number of seconds"));
    let queue = getppid();
    set_child_subreaper(Some(getpid())).expect("Linux lets a process adopt orphans");
    let began = Instant::now();
    let log = io::stderr().as_fd().try_clone_to_owned().expect("the log is open");
    let child = Command::new(program).args(arguments).stdout(log).spawn();
    let Ok(job) = child.map(|child| Pid::from_child(&child)).inspect_err(|error| eprintln!("{program}: {error}"))
    else {
        return false;
    };

    let mut peak_kib = 0.0_f64;
    let mut next_sample = began;
    let status = loop {
        let status = reap().find(|&(pid, _)| pid == job).map(|(_, status)| status);
        if status.is_some() || began.elapsed() > timeout || getppid() != queue {
            break status;
        }
        if Instant::now() >= next_sample {
            peak_kib = peak_kib.max(memory_kib(getpid()));
            next_sample = Instant::now() + SAMPLE_EVERY;
        }
        thread::sleep(POLL_EVERY);
    };
    let wall_s = began.elapsed().as_secs_f64();
    end_descendants();

    match status.map(WaitStatus::terminating_signal) {
        None => eprintln!("\nThe job was stopped after {wall_s:.0} s."),
        Some(Some(signal)) => eprintln!("\nThe job was ended by signal {signal}."),
        Some(None) => {}
    }
    // Linux adds the time and the writes of each process to those of the parent that has waited for it.
    let io = fs::read_to_string("/proc/self/io").unwrap_or_default();
    let written_mib = (field(&io, "write_bytes:") - field(&io, "cancelled_write_bytes:")).max(0.0) / 1024.0 / 1024.0;
    println!("{}", Cost { wall_s, cpu_s: children_cpu_s(), memory_mib: peak_kib / 1024.0, written_mib });
    status.and_then(WaitStatus::exit_status) == Some(0)
}

/// The children that have ended.
fn reap() -> impl Iterator<Item = (Pid, WaitStatus)> {
    std::iter::from_fn(|| wait(WaitOptions::NOHANG).ok().flatten())
}

/// Kills only our own children, whose ids cannot be reused until we have waited for them. Theirs then become ours.
fn end_descendants() {
    let began = Instant::now();
    while !children(getpid()).is_empty() && began.elapsed() < KILL_TIMEOUT {
        for child in children(getpid()) {
            kill_process(child, Signal::KILL).ok();
        }
        thread::sleep(POLL_EVERY);
        reap().for_each(drop);
    }
}

fn children(process: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", process.as_raw_nonzero())).into_iter().flatten().flatten();
    let lists = String::from_iter(threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()));
    lists.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)).collect()
}

/// The anonymous memory of a process and of its descendants.
fn memory_kib(process: Pid) -> f64 {
    let status = fs::read_to_string(format!("/proc/{}/status", process.as_raw_nonzero())).unwrap_or_default();
    field(&status, "RssAnon:") + children(process).into_iter().map(memory_kib).sum::<f64>()
}

/// The number on the line that begins with `name`, or zero.
fn field(text: &str, name: &str) -> f64 {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok()).unwrap_or(0.0)
}

/// Adds `cutime` and `cstime`, which are the 14th and 15th fields after the name in parentheses.
fn children_cpu_s() -> f64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS_PER_S
}
