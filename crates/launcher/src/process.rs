//! A process that outlives the command that started it.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// The system hands out a dead process's id again, so the id alone could lead us to signal a stranger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// In clock ticks since the machine booted.
    started: u64,
}

/// What we need of `/proc/PID/stat`.
struct Stat {
    has_exited: bool,
    is_paused: bool,
    started: u64,
}

impl Process {
    pub(crate) fn with_id(pid: u32) -> Self {
        Self { pid, started: stat(pid).map_or(0, |stat| stat.started) }
    }

    /// A paused process is alive. One that has exited is not, even if nobody has waited for it.
    pub fn is_alive(self) -> bool {
        stat(self.pid).is_some_and(|stat| stat.started == self.started && !stat.has_exited)
    }

    pub(crate) fn is_paused(self) -> bool {
        stat(self.pid).is_some_and(|stat| stat.is_paused)
    }

    /// Returns once it has gone.
    pub async fn kill(self) {
        self.signal(Signal::KILL);
        while self.is_alive() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Does nothing to a process that has gone.
    pub fn signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid.cast_signed()).filter(|_| self.is_alive()) {
            kill_process(pid, signal).ok();
        }
    }
}

fn stat(pid: u32) -> Option<Stat> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is the program's name in brackets, which may hold anything. The manual counts from one.
    let fields: Vec<_> = text.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3).copied();
    let (state, threads) = (field(3)?, field(20)?);
    // Its ports and files are released only when the last thread has gone.
    let has_exited = matches!(state, "Z" | "X") && threads == "1";
    Some(Stat { has_exited, is_paused: state == "T", started: field(22)?.parse().ok()? })
}
