//! One node's process, and the signals that it can be sent.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, ExitStatus};

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde::Deserialize;

use crate::{TIMEOUT, wait_until};

#[derive(Deserialize, Clone)]
pub(crate) struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<u32>,
    /// When the process started, in clock ticks since the machine booted. Once the process is gone, the system may give
    /// its id to any other process or thread, which only this tells apart from it.
    started: Option<u64>,
    pub data: PathBuf,
    pub address: String,
    pub netns: Option<String>,
}

impl Node {
    pub(super) fn server(pid: u32, data: PathBuf) -> Self {
        let name = "serve".into();
        let role = "serve".into();
        let address = "127.0.0.1".into();
        Self { name, role, pid: Some(pid), started: start_time(pid), data, address, netns: None }
    }

    /// A process is dead, and has let go of its ports and locks, once it is a zombie with no other threads.
    pub(crate) fn is_alive(&self) -> bool {
        self.thread_states().iter().any(|state| !"ZX".contains(*state))
    }

    pub(crate) fn kill(&self) {
        self.signal(Signal::KILL);
        wait_until(TIMEOUT, || !self.is_alive());
    }

    pub(crate) fn pause(&self) {
        self.signal(Signal::STOP);
        wait_until(TIMEOUT, || self.thread_states().iter().all(|state| "TZX".contains(*state)));
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid().filter(|_| self.is_alive()) {
            // It can only fail if the process has just died by itself, which is noticed elsewhere.
            kill_process(pid, signal).ok();
        }
    }

    /// Makes every write to a file fail. This reaches etcd, which makes its system calls without the C library.
    pub(crate) fn forbid_writes(&self) -> Result<()> {
        let pid = self.pid().with_context(|| format!("{} is not running", self.name))?;
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(0), maximum: None })?;
        Ok(())
    }

    /// The most memory that the process has had resident, or zero if it is dead.
    pub(crate) fn peak_resident_bytes(&self) -> u64 {
        let status =
            self.pid().and_then(|pid| fs::read_to_string(format!("/proc/{pid}/status")).ok()).unwrap_or_default();
        let kibibytes =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok());
        kibibytes.unwrap_or(0) << 10
    }

    /// The last lines of its log.
    pub(crate) fn last_words(&self) -> String {
        let log = self.log();
        String::from_utf8_lossy(&log[log.len().saturating_sub(700)..]).into_owned()
    }

    /// How often it has panicked, in all its lives.
    pub(crate) fn panics(&self) -> usize {
        self.mentions(" panicked at ")
    }

    /// How often its log has these words.
    pub(crate) fn mentions(&self, words: &str) -> usize {
        String::from_utf8_lossy(&self.log()).matches(words).count()
    }

    fn log(&self) -> Vec<u8> {
        fs::read(self.data.with_extension("log")).unwrap_or_default()
    }

    /// The process's id, for as long as the process has it.
    fn pid(&self) -> Option<Pid> {
        let pid = self.pid.filter(|&pid| start_time(pid).is_some_and(|started| Some(started) == self.started))?;
        Pid::from_raw(pid as i32)
    }

    fn thread_states(&self) -> Vec<char> {
        let threads = self.pid().and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        let state = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
        };
        threads.into_iter().flatten().flatten().filter_map(state).collect()
    }
}

/// The 22nd field of `/proc/PID/stat`. The second is the program's name in brackets, which may hold anything.
fn start_time(pid: u32) -> Option<u64> {
    fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.split(' ').nth(22 - 3)?.parse().ok()
}

/// A process that ends with its handle.
pub(crate) struct Stray(pub(super) Child);

impl Stray {
    pub(crate) fn ending(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("it is our own child")
    }
}

impl Drop for Stray {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).expect("it is our own child");
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_process_that_has_the_id_of_a_dead_node_is_left_alone() {
        let mut stranger = Command::new("cat").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let living = Node::server(stranger.id(), PathBuf::new());
        let dead = Node { started: living.started.map(|started| started - 1), ..living.clone() };
        dead.kill();
        dead.pause();
        assert!(dead.forbid_writes().is_err());
        assert!(!dead.is_alive() && living.is_alive());
        stranger.stdin.as_mut().unwrap().write_all(b"x").unwrap();
        stranger.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

        living.kill();
        assert!(!living.is_alive());
        assert!(!stranger.wait().unwrap().success());
    }
}
