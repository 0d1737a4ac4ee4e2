//! The faults, and what must hold during and after each.
//!
//! Invariant: they stay within what `docs/faults.md` says is survived. Above all, a second disk is harmed only once
//! the node that had the first says that it has caught up.

mod clients;
mod disks;
mod drives;
mod networks;
mod processes;

use std::collections::HashSet;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use fastrand::Rng;
use itertools::Itertools;
use rustix::process::Signal;

use crate::load::Load;
use crate::record::{Event, Promise, Recorder, Violation};
use crate::system::{Node, Shape, System, disk};

pub(crate) struct Fault {
    pub name: &'static str,
    needs: Needs,
    /// How many of it are in a deck. The slow ones are few.
    weight: usize,
    inject: fn(&mut Nemesis) -> Result<()>,
}

#[derive(Clone, Copy)]
enum Needs {
    Nothing,
    Drives,
    DrivesInCluster,
    Cluster,
    Isolation,
    /// A cluster, and five minutes.
    LongRun,
}

const fn fault(name: &'static str, needs: Needs, weight: usize, inject: fn(&mut Nemesis) -> Result<()>) -> Fault {
    Fault { name, needs, weight, inject }
}

pub(crate) const FAULTS: &[Fault] = &[
    fault("kill", Needs::Nothing, 5, processes::kill),
    fault("terminate", Needs::Nothing, 2, processes::terminate),
    fault("pause", Needs::Nothing, 4, processes::pause),
    fault("long-pause", Needs::Nothing, 1, processes::pause_for_long),
    fault("stutter", Needs::Nothing, 2, processes::stutter),
    fault("crash-recovering", Needs::Nothing, 4, processes::crash_while_recovering),
    fault("crash-checkpointing", Needs::Nothing, 1, processes::crash_while_checkpointing),
    fault("crash-folding", Needs::Nothing, 1, processes::crash_while_folding),
    fault("crash-defining", Needs::Nothing, 2, processes::crash_while_defining),
    fault("kill-role", Needs::Cluster, 4, processes::kill_role),
    fault("kill-all", Needs::Cluster, 2, processes::kill_all),
    fault("long-outage", Needs::LongRun, 1, processes::long_outage),
    fault("long-absence", Needs::LongRun, 1, processes::long_absence),
    fault("storm", Needs::Cluster, 3, processes::storm),
    fault("wrong-clock", Needs::Nothing, 3, processes::wrong_clock),
    fault("cut", Needs::Isolation, 4, networks::cut),
    fault("cut-one-way", Needs::Isolation, 3, networks::cut_one_way),
    fault("cut-minority", Needs::Isolation, 2, networks::cut_minority),
    fault("cut-at-random", Needs::Isolation, 3, networks::cut_at_random),
    fault("flap", Needs::Isolation, 2, networks::flap),
    fault("lose-packets", Needs::Isolation, 2, networks::lose_packets),
    fault("congestion", Needs::Isolation, 2, networks::congest),
    fault("empty-disk", Needs::Nothing, 4, disks::empty),
    fault("empty-each-in-turn", Needs::Cluster, 1, disks::empty_each_in_turn),
    fault("empty-all-workers", Needs::Cluster, 2, disks::empty_all_workers),
    fault("old-disk", Needs::Cluster, 4, disks::old),
    fault("forgetful-majority", Needs::Cluster, 2, disks::forgetful_majority),
    fault("kill-all-lose-disk", Needs::Cluster, 2, disks::kill_all_and_lose_one),
    fault("flip-bits", Needs::Nothing, 3, disks::flip_bits),
    fault("truncate", Needs::Nothing, 3, disks::truncate),
    fault("damage-each-in-turn", Needs::Cluster, 1, disks::damage_each_in_turn),
    fault("rot", Needs::Cluster, 1, disks::rot),
    fault("slow-disk", Needs::Nothing, 2, disks::slow),
    fault("stalled-syncs", Needs::Nothing, 2, disks::stall_syncs),
    fault("failed-sync", Needs::Nothing, 2, disks::fail_syncs),
    fault("failed-write", Needs::Nothing, 2, disks::fail_writes),
    fault("full-disk", Needs::Drives, 1, drives::fill),
    fault("hung-disk", Needs::Drives, 2, drives::hang),
    fault("dead-disk", Needs::Drives, 2, drives::unplug),
    fault("power-loss", Needs::Drives, 3, drives::lose_power),
    fault("blackout", Needs::Drives, 3, drives::black_out),
    fault("blackout-after-crash", Needs::Drives, 2, drives::black_out_after_crash),
    fault("blackout-after-repair", Needs::DrivesInCluster, 2, drives::black_out_after_repair),
    fault("overload", Needs::Nothing, 1, clients::overload),
    fault("stuck-subscriber", Needs::Nothing, 1, clients::stop_reading),
    fault("exploding-view", Needs::Nothing, 1, clients::explode),
    fault("exploding-query", Needs::Nothing, 1, clients::explode_once),
    // Nothing survives these. They are here to show that the checks can fail.
    fault("lose-every-disk", Needs::Nothing, 0, disks::roll_back_all),
    fault("lying-disks", Needs::Drives, 0, drives::lie),
];

/// Does the harm.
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

    /// Deals faults from shuffled decks, so that every kind comes up, until the time is over.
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
            Needs::Cluster => self.is_cluster(),
            Needs::LongRun => self.is_cluster() && duration.as_secs() >= 300,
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

    /// Does as a service manager would, and waits until every node says that it has caught up.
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

    /// A kill or, where there are drives, as likely a power cut.
    fn crash(&mut self, nodes: &[usize]) -> Result<()> {
        if self.has_drives() && self.rng.bool() {
            self.cut_power(nodes)?;
            self.note("that crash is a power cut".into());
        } else {
            self.kill(nodes);
        }
        Ok(())
    }

    /// Takes the blame for the deaths of these nodes, unless they are dead already.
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
