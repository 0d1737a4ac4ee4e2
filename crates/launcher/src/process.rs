//! Watches and signals a node's process, which outlives the command that started it.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

const POLL_EVERY: Duration = Duration::from_millis(10);
/// The kernel's `PF_EXITING`, among a thread's flags.
const EXITING_FLAG: u64 = 0x4;

/// Identifies a process by its id and its start time. The system reuses ids, so the id alone could name an unrelated
/// process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchedProcess {
    /// The system's id for the process.
    pub pid: u32,
    /// When the process started, in clock ticks since the machine booted.
    started: u64,
}

/// The fields of `/proc/PID/stat` that the launcher uses.
struct Stat {
    has_exited: bool,
    /// Whether the first thread has begun to exit, which in a node happens only when the whole process does.
    has_begun_to_exit: bool,
    is_paused: bool,
    started: u64,
}

impl LaunchedProcess {
    pub(crate) fn with_id(pid: u32) -> Self {
        Self { pid, started: stat(pid).map_or(0, |stat| stat.started) }
    }

    /// Whether the process is running or paused. One that has exited is not alive, even if it has not been reaped.
    pub fn is_alive(self) -> bool {
        stat(self.pid).is_some_and(|stat| stat.started == self.started && !stat.has_exited)
    }

    /// If the process has been killed or has begun to exit, blocks until it is gone. Returns false if it is still
    /// exiting at `deadline`.
    ///
    /// Giving back gigabytes of memory takes a process seconds, during which it [is alive](Self::is_alive).
    pub(crate) fn wait_while_exiting(self, deadline: Instant) -> bool {
        if !has_pending_kill(self.pid) && !stat(self.pid).is_some_and(|stat| stat.has_begun_to_exit) {
            return true;
        }
        while self.is_alive() && Instant::now() < deadline {
            std::thread::sleep(POLL_EVERY);
        }
        !self.is_alive()
    }

    /// A path to the program that the process runs. If its file has been replaced or deleted, the path lasts only as long
    /// as the process does.
    pub(crate) fn program(self) -> PathBuf {
        let link = PathBuf::from(format!("/proc/{}/exe", self.pid));
        fs::read_link(&link).ok().filter(|file| file.exists()).unwrap_or(link)
    }

    pub(crate) fn is_paused(self) -> bool {
        stat(self.pid).is_some_and(|stat| stat.is_paused)
    }

    /// Kills the process, and returns once it is gone.
    pub async fn kill(self) {
        self.signal(Signal::KILL);
        while self.is_alive() {
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// Sends `signal` to the process, unless it has exited.
    pub fn signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid.cast_signed()).filter(|_| self.is_alive()) {
            kill_process(pid, signal).ok();
        }
    }
}

fn stat(pid: u32) -> Option<Stat> {
    parse_stat(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)
}

fn parse_stat(text: &str) -> Option<Stat> {
    // The second field is the program's name in brackets, which may hold anything. proc(5) numbers fields from one.
    let fields: Vec<_> = text.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3).copied();
    let state = field(3)?;
    let threads = field(20)?;
    // A process's ports and files are released only when the last thread has gone. The first thread counts until the
    // process is reaped, and the count is zero if that happens while the file is being read.
    let has_exited = threads == "0" || (matches!(state, "Z" | "X") && threads == "1");
    let has_begun_to_exit = field(9)?.parse::<u64>().ok()? & EXITING_FLAG != 0;
    Some(Stat { has_exited, has_begun_to_exit, is_paused: state == "T", started: field(22)?.parse().ok()? })
}

/// Whether `SIGKILL` has been sent to the process. It shows from the moment that it is sent, even if no thread has run since.
fn has_pending_kill(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.is_some_and(|signals| signals & (1 << (Signal::KILL.as_raw() - 1)) != 0)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_process_that_is_being_reaped_has_exited() {
        let has_exited = |state: char, threads: usize| {
            let text = format!("10005 (x) {state} 0 -1 -1 0 -1 4227148 24 0 0 0 0 0 0 0 20 0 {threads} 0 1823181 0 0");
            parse_stat(&text).unwrap().has_exited
        };
        assert!(has_exited('X', 0) && has_exited('Z', 0) && has_exited('X', 1) && has_exited('Z', 1));
        assert!(!has_exited('Z', 2) && !has_exited('S', 1));
    }

    #[test]
    fn a_killed_process_is_waited_for_and_a_running_one_is_not() {
        // Once `dd` has written a byte it has filled its large buffer, which makes it slow to exit.
        let mut child = Command::new("dd").args(["if=/dev/zero", "bs=256M"]).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let process = LaunchedProcess::with_id(child.id());
        let deadline = Instant::now() + Duration::from_secs(120);
        assert!(process.wait_while_exiting(deadline));
        assert!(process.is_alive());

        process.signal(Signal::KILL);
        assert!(process.wait_while_exiting(deadline));
        assert!(!process.is_alive());
        child.wait().unwrap();
    }
}
