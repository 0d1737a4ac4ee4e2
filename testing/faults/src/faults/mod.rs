//! The faults, and what must hold during and after each.
//!
//! Invariant: they stay within what `docs/internals/faults.md` says is survived. Above all, a second disk is harmed only once
//! the node that had the first says that it has caught up.

mod backfills;
mod backups;
mod brokers;
mod clients;
mod deck;
mod definitions;
mod degraded;
mod disks;
mod drives;
mod expensive;
mod illness;
mod intruders;
mod laggard;
mod networks;
mod operators;
mod processes;
mod recoveries;
mod reshaping;
mod zones;

use std::collections::HashSet;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use fastrand::Rng;
use itertools::Itertools;
use rustix::process::Signal;

pub(crate) use self::deck::FAULTS;
use self::deck::{Fault, Needs};
use crate::load::Load;
use crate::record::{Event, Promise, Recorder, Violation};
use crate::system::{Node, Shape, System, disk};

/// Injects the faults, and keeps track of which nodes it has harmed.
pub(crate) struct Nemesis<'a> {
    system: &'a mut System,
    load: &'a Load,
    recorder: &'a Recorder,
    rng: Rng,
    began: Instant,
    kind: &'static str,
    /// The nodes that we killed, or gave a reason to exit.
    may_be_dead: HashSet<usize>,
    /// The node whose files we damaged. It may refuse to start until an operator empties its folder.
    damaged: Option<usize>,
}

impl<'a> Nemesis<'a> {
    pub(crate) fn new(system: &'a mut System, load: &'a Load, recorder: &'a Recorder, rng: Rng) -> Self {
        Self {
            system,
            load,
            recorder,
            rng,
            began: Instant::now(),
            kind: "",
            may_be_dead: HashSet::new(),
            damaged: None,
        }
    }

    /// Injects faults in shuffled order, so that every kind occurs, until the time is over.
    pub(crate) fn run(&mut self, only: &[String], duration: Duration) -> Result<()> {
        let copies = |fault: &Fault| {
            if only.is_empty() { fault.weight } else { only.iter().filter(|name| *name == fault.name).count() }
        };
        let possible = FAULTS.iter().filter(|fault| self.can_meet(fault.needs, duration));
        let mut deck = possible.flat_map(|fault| std::iter::repeat_n(fault, copies(fault))).collect_vec();
        anyhow::ensure!(!deck.is_empty(), "none of those faults can be done to these processes");
        // Each fault gets dice of its own, so that a seed deals the same faults however the timing falls.
        let mut dealer = self.rng.fork();
        self.load.await_progress("at the start")?;
        loop {
            dealer.shuffle(&mut deck);
            for fault in &deck {
                (self.kind, self.rng) = (fault.name, dealer.fork());
                (fault.inject)(self)?;
                self.recover()?;
                if self.began.elapsed() > duration {
                    return self.forget_all_but_the_log();
                }
            }
        }
    }

    /// A view in memory would hide that its rows are gone from the disks, so the last answers must come from those.
    fn forget_all_but_the_log(&mut self) -> Result<()> {
        self.kind = "empty-all-workers";
        self.kill(&self.everyone());
        disks::empty_all_workers(self)?;
        self.recover()
    }

    fn can_meet(&self, needs: Needs, duration: Duration) -> bool {
        match needs {
            Needs::Nothing => true,
            Needs::Drives => self.has_drives(),
            Needs::DrivesInCluster => self.has_drives() && self.is_cluster(),
            Needs::Kafka => self.system.broker.is_some(),
            Needs::Tokens => self.system.is_secure,
            Needs::OneProcess => !self.is_cluster(),
            Needs::Cluster => self.is_cluster(),
            Needs::NoDrives => self.is_cluster() && !self.has_drives(),
            Needs::StoresWithoutDrives => self.is_cluster() && !self.has_drives() && self.system.bucket.is_none(),
            Needs::LongRun => self.is_cluster() && duration.as_secs() >= 300,
            Needs::Zones => self.system.shape == Shape::Zones,
            Needs::Isolation => self.is_cluster() && self.system.is_isolated,
        }
    }

    fn recover(&mut self) -> Result<()> {
        self.restart_the_dead()?;
        self.load.await_progress(&format!("after {}", self.kind))?;
        self.load.await_every_gateway(&format!("after {}", self.kind))?;
        self.damaged = None;
        Ok(())
    }

    /// Restarts the dead nodes as a service manager would, and waits until every node reports that it has caught up.
    fn restart_the_dead(&mut self) -> Result<()> {
        for attempt in 0..4 {
            self.account_for_deaths();
            if let Some(node) = self.damaged.filter(|&node| attempt > 1 && !self.node(node).is_alive()) {
                self.note(format!("{} won't start, so it gets an empty disk", self.node(node).name));
                disk::empty(&self.node(node).data)?;
            }
            if self.system.bring_up()? {
                self.may_be_dead.clear();
                return Ok(());
            }
        }
        let dead = self.system.nodes.iter().filter(|node| !node.is_alive());
        let words = dead.map(|node| format!("{}: {}", node.name, node.last_words())).join("\n");
        bail!(Violation { promise: Promise::Progress, what: format!("it won't start after {}\n{words}", self.kind) })
    }

    fn account_for_deaths(&mut self) {
        for (index, node) in self.system.nodes.iter().enumerate() {
            if node.is_alive() || self.may_be_dead.remove(&index) || self.damaged == Some(index) {
                continue;
            }
            // An etcd member is allowed to exit on learning that its disk is out of date.
            if node.role == "etcd" {
                self.note(format!("{} exited by itself", node.name));
            } else {
                let what = format!("{} died by itself around {}: {}", node.name, self.kind, node.last_words());
                self.recorder.add(Event::Breach(Violation { promise: Promise::NoCrash, what }));
            }
        }
    }

    fn is_cluster(&self) -> bool {
        self.system.shape != Shape::Serve
    }

    fn has_drives(&self) -> bool {
        !self.system.drives.is_empty()
    }

    fn node(&self, node: usize) -> &Node {
        &self.system.nodes[node]
    }

    fn everyone(&self) -> Vec<usize> {
        (0..self.system.nodes.len()).collect()
    }

    fn workers(&self) -> Vec<usize> {
        self.system.with_role(if self.is_cluster() { "worker" } else { "serve" })
    }

    /// Picks a node with one of these roles, or the lone server.
    fn pick(&mut self, roles: &[&str]) -> usize {
        let role = roles[self.rng.usize(..roles.len())];
        self.rng.choice(self.system.with_role(role)).unwrap_or(0)
    }

    fn one_of_each_role(&mut self) -> Vec<usize> {
        let roles = ANY_ROLE.iter().unique_by(|role| self.system.with_role(role)).collect_vec();
        roles.into_iter().map(|role| self.pick(&[role])).collect()
    }

    /// Picks a node, and records that the fault begins on it.
    fn victim(&mut self, roles: &[&str]) -> usize {
        let node = self.pick(roles);
        self.announce(&[node]);
        node
    }

    fn announce(&self, nodes: &[usize]) {
        let nodes = nodes.iter().map(|&node| self.node(node).name.clone()).collect_vec();
        eprintln!("{:6.1} s  {} {}", self.began.elapsed().as_secs_f64(), self.kind, nodes.join(" "));
        self.recorder.add(Event::Fault { kind: self.kind.to_owned(), nodes });
    }

    fn note(&self, text: String) {
        self.recorder.add(Event::Note(text));
    }

    fn kill(&mut self, nodes: &[usize]) {
        self.excuse(nodes);
        nodes.iter().for_each(|&node| self.node(node).signal(Signal::KILL));
        nodes.iter().for_each(|&node| self.node(node).kill());
    }

    fn cut_power(&mut self, nodes: &[usize]) -> Result<()> {
        self.excuse(nodes);
        nodes.iter().for_each(|&node| self.node(node).signal(Signal::KILL));
        nodes.iter().try_for_each(|&node| self.system.drives[node].cut_power())?;
        self.kill(nodes);
        nodes.iter().try_for_each(|&node| self.system.drives[node].restore_power())
    }

    /// Crashes the nodes by killing them or, if they have their own drives, equally often by cutting their power.
    fn crash(&mut self, nodes: &[usize]) -> Result<()> {
        if self.has_drives() && self.rng.bool() {
            self.cut_power(nodes)?;
            self.note("that crash is a power cut".into());
        } else {
            self.kill(nodes);
        }
        Ok(())
    }

    /// Records that these nodes are allowed to exit, unless they are dead already.
    fn excuse(&mut self, nodes: &[usize]) {
        let living = nodes.iter().filter(|&&node| self.system.nodes[node].is_alive());
        self.may_be_dead.extend(living);
    }

    fn sleep(&mut self, millis: Range<u64>) {
        thread::sleep(Duration::from_millis(self.rng.u64(millis)));
    }

    /// Leaves a fault of one node in place for a moment, and then until a cluster shows that it carries on.
    fn endure(&mut self) -> Result<()> {
        self.sleep(0..1_200);
        if self.is_cluster() {
            self.load.await_progress(&format!("during {}", self.kind))?;
        }
        Ok(())
    }
}

const ANY_ROLE: &[&str] = &["gateway", "etcd", "store", "sequencer", "worker"];
/// The roles that `shim.c` reaches.
const OUR_ROLES: &[&str] = &["gateway", "store", "sequencer", "worker"];

/// Runs two closures concurrently.
fn meanwhile<A: Send, B>(aside: impl FnOnce() -> A + Send, here: impl FnOnce() -> B) -> (A, B) {
    thread::scope(|scope| {
        let aside = scope.spawn(aside);
        let here = here();
        (aside.join().expect("a client doesn't panic"), here)
    })
}
