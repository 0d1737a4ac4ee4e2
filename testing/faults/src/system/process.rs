//! One node's process, and the signals that it can be sent.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, ExitStatus};

use anyhow::Result;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde::Deserialize;

use crate::{TIMEOUT, wait_until};

#[derive(Deserialize, Clone)]
pub(crate) struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub address: String,
    pub netns: Option<String>,
}

impl Node {
    pub(super) fn server(pid: u32, data: PathBuf) -> Self {
        let name = "serve".into();
        let role = "serve".into();
        let address = "127.0.0.1".into();
        Self { name, role, pid: Some(pid), data, address, netns: None }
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
        prlimit(self.pid(), Resource::Fsize, Rlimit { current: Some(0), maximum: None })?;
        Ok(())
    }

    /// The most memory that the process has had resident, or zero if it is dead.
    pub(crate) fn peak_resident_bytes(&self) -> u64 {
        let status =
            self.pid.and_then(|pid| fs::read_to_string(format!("/proc/{pid}/status")).ok()).unwrap_or_default();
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

    fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.pid? as i32)
    }

    fn thread_states(&self) -> Vec<char> {
        let threads = self.pid.and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        let state = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
        };
        threads.into_iter().flatten().flatten().filter_map(state).collect()
    }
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
