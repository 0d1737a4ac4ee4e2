//! The real sequencers and writers, each on a machine of its own, and whatever strikes them.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use fastrand::Rng;
use futures::FutureExt;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::network::{Machine, Sequencers};
use crate::tests::memory::Memory;
use crate::tests::{RuntimeClock, START};
use crate::{Clock, Link, Sequencer, Writer};

const SEQUENCERS: usize = 3;
const GATEWAYS: usize = 2;
pub(super) const CELLS: usize = 2;

pub(super) struct Cluster {
    pub stores: Memory,
    pub clock: Arc<RuntimeClock>,
    /// Sequencers' first, then gateways', then cells'.
    machines: Vec<Machine>,
    links: Sequencers,
    sequencers: Mutex<[Option<Sequencer>; SEQUENCERS]>,
    gateways: Mutex<[Option<(Writer, CancellationToken)>; GATEWAYS]>,
}

impl Cluster {
    pub(super) fn start(random: &mut Rng) -> Arc<Self> {
        let stores = Memory::default();
        let cluster = Self {
            machines: (0..SEQUENCERS + GATEWAYS + CELLS).map(|_| Machine::new(stores.clone(), random.fork())).collect(),
            stores,
            clock: RuntimeClock::from(START),
            links: Arc::new(Mutex::new(vec![None; SEQUENCERS])),
            sequencers: Mutex::default(),
            gateways: Mutex::default(),
        };
        cluster.revive(random);
        Arc::new(cluster)
    }

    /// Makes a call to some gateway, which gets no answer if that dies meanwhile.
    pub(super) async fn call<T>(&self, random: &mut Rng, call: impl AsyncFnOnce(&Writer) -> Result<T>) -> Result<T> {
        let no_answer = || Error::new(Code::Unavailable, "the gateway is dead");
        let (writer, life) = self.gateways.lock().unwrap()[random.usize(..GATEWAYS)].clone().ok_or_else(no_answer)?;
        tokio::select! {
            biased;
            () = life.cancelled() => Err(no_answer()),
            outcome = call(&writer) => outcome,
        }
    }

    pub(super) fn cell(&self, index: usize) -> (&Machine, Link) {
        let machine = &self.machines[SEQUENCERS + GATEWAYS + index];
        (machine, machine.link(&self.links))
    }

    /// Strikes at random for a while, and then mends everything.
    pub(super) async fn strike(&self, random: &mut Rng, until: Instant) {
        let ambushes = [0.0, 0.1, 0.3][random.usize(..3)];
        self.machines.iter().for_each(|machine| machine.set_ambushes(ambushes));
        while Instant::now() < until {
            let machine = random.usize(..self.machines.len());
            match random.u8(..20) {
                0..4 => self.kill(machine),
                4 => (0..SEQUENCERS + GATEWAYS).for_each(|machine| self.kill(machine)),
                5..8 => self.machines[machine].stall(Duration::from_millis(random.u64(..6_000))),
                8 => self.machines[machine].stall(Duration::from_secs(random.u64(..120))),
                9..12 => self.machines[machine].set_trouble([0.0, 0.02, 0.2][random.usize(..3)]),
                12 => self.stores.undelete(),
                _ => self.revive(random),
            }
            sleep(Duration::from_millis(random.u64(..6_000))).await;
        }
        for machine in &self.machines {
            machine.set_trouble(0.0);
            machine.set_ambushes(0.0);
            machine.stall(Duration::ZERO);
        }
        self.revive(random);
    }

    pub(super) fn assert_no_sequencer_failed(&self) {
        for sequencer in self.sequencers.lock().unwrap().iter().flatten() {
            assert_eq!(sequencer.failed().now_or_never(), None);
        }
    }

    fn kill(&self, machine: usize) {
        self.assert_no_sequencer_failed();
        if machine < SEQUENCERS {
            self.sequencers.lock().unwrap()[machine] = None;
        } else if let Some((_, life)) =
            self.gateways.lock().unwrap().get_mut(machine - SEQUENCERS).and_then(Option::take)
        {
            life.cancel();
        }
    }

    /// Starts whatever is dead. No two sequencers agree on the time.
    fn revive(&self, random: &mut Rng) {
        for (rank, slot) in self.sequencers.lock().unwrap().iter_mut().enumerate().filter(|(_, slot)| slot.is_none()) {
            let clock = RuntimeClock::from(
                self.clock.now().unwrap().saturating_sub(Duration::from_millis(random.u64(..2_000))),
            );
            let sequencer = slot.insert(Sequencer::start(self.machines[rank].log(), clock, rank as u32));
            self.links.lock().unwrap()[rank] = Some(sequencer.link());
        }
        for (slot, machine) in self.gateways.lock().unwrap().iter_mut().zip(&self.machines[SEQUENCERS..]) {
            slot.get_or_insert_with(|| {
                (Writer::start(machine.log(), machine.link(&self.links)), CancellationToken::new())
            });
        }
    }
}
