//! Sequences of faults that chance would seldom draw, after each of which the cluster must go on without an operator.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::clients::Clients;
use crate::faults::{Fault, Striker};
use crate::machine::{Machine, Role, any, millis, true_time};
use crate::schedule::RECOVERY_LIMIT;

/// How soon input must be taken again, although the fault lasts.
const RESUME_LIMIT: Duration = Duration::from_secs(20);
/// Long enough for every witness to have made a few rounds.
const SETTLE: Duration = Duration::from_secs(4);
/// How far the contract lets commit time be from the true time.
const CLOCK_LIMIT: Duration = Duration::from_secs(5);

/// A sequence of faults.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Mishap {
    GarbledEtcd,
    TwoClocksAhead,
    StoppedClock,
    SecondWitnessRestarts,
    VouchedHostForgets,
    FullStoreRestarts,
    RepeatedTerm,
    HostDiesAsWitnessRestarts,
}

impl Mishap {
    /// Those that `--mishaps` draws from. Another would change what each seed plays.
    pub(crate) const DRAWN: [Self; 6] = [
        Self::GarbledEtcd,
        Self::TwoClocksAhead,
        Self::StoppedClock,
        Self::SecondWitnessRestarts,
        Self::VouchedHostForgets,
        Self::FullStoreRestarts,
    ];
}

struct Mishaps<'a> {
    striker: &'a Arc<Striker>,
    clients: &'a Clients,
    /// The stores that run the witnesses, in any order.
    witnesses: Vec<Arc<Machine>>,
}

/// Lets one of the `choices` befall a cluster that has caught up.
pub(crate) async fn befall(striker: &Arc<Striker>, clients: &Clients, choices: &[Mishap]) {
    let cluster = &clients.cluster;
    let mut witnesses = cluster.those(Role::Store)[..3].to_vec();
    fastrand::shuffle(&mut witnesses);
    let all_caught_up = join_all(cluster.machines.iter().map(|machine| cluster.caught_up(machine)));
    timeout(RECOVERY_LIMIT, all_caught_up).await.expect("a new cluster catches up");
    sleep(SETTLE / 4).await;
    let mishaps = Mishaps { striker, clients, witnesses };
    match choices[usize::from(fastrand::u8(..choices.len() as u8))] {
        Mishap::GarbledEtcd => mishaps.garble_etcd().await,
        Mishap::TwoClocksAhead => mishaps.set_two_clocks_ahead().await,
        Mishap::StoppedClock => mishaps.stop_a_clock_beside_a_dead_witness().await,
        Mishap::SecondWitnessRestarts => mishaps.restart_beside_a_dead_witness().await,
        Mishap::VouchedHostForgets => mishaps.roll_back_a_host_that_is_vouched_for().await,
        Mishap::FullStoreRestarts => mishaps.restart_a_full_store().await,
        Mishap::RepeatedTerm => mishaps.roll_back_into_the_same_term().await,
        Mishap::HostDiesAsWitnessRestarts => mishaps.restart_as_a_host_dies().await,
    }
    cluster.machines.iter().for_each(|machine| cluster.start(machine));
}

impl Mishaps<'_> {
    async fn garble_etcd(&self) {
        self.striker.strike(Fault::Blackout, &self.witnesses[0], millis(..100));
        self.clients.cluster.etcd.flip_a_bit();
        self.striker.relent().await;
        self.input_resumes("a bit flipped in etcd").await;
    }

    /// The record of the ticks shows whether any was ahead of the true time.
    async fn set_two_clocks_ahead(&self) {
        let hosts = self.witnesses[..2].iter().flat_map(|witness| self.clients.cluster.on_host_of(witness));
        hosts.for_each(|node| node.ailments.lock().clock_error_ms = 86_400_000);
        sleep(SETTLE).await;
        self.striker.strike(Fault::PowerLoss, &any(&self.witnesses), millis(..1_000));
        sleep(SETTLE).await;
        self.input_resumes("two clocks were set ahead").await;
        // The run ends in a blackout, after which there are only the wall clocks to go by.
        self.clients.cluster.machines.iter().for_each(|node| node.ailments.lock().clock_error_ms = 0);
    }

    async fn stop_a_clock_beside_a_dead_witness(&self) {
        self.witnesses[0].kill();
        for _ in 0..100 {
            sleep(Duration::from_millis(100)).await;
            self.witnesses[1].ailments.lock().clock_error_ms -= 100;
        }
        let lag = true_time().since(self.clients.head_time().await.expect("two witnesses answer"));
        assert!(lag <= CLOCK_LIMIT, "a clock that stood still held commit time back by {lag:?}");
    }

    async fn restart_beside_a_dead_witness(&self) {
        self.witnesses[0].kill();
        for witness in &self.witnesses[1..] {
            sleep(SETTLE).await;
            self.striker.strike(Fault::Kill, witness, millis(..1_000));
            self.striker.relent().await;
            self.input_resumes("a witness restarted while another was down").await;
        }
    }

    /// The first witness vouches for the second, which then commits ticks with the third alone, and forgets them along with
    /// etcd. The record of the ticks shows whether those were lost.
    async fn roll_back_a_host_that_is_vouched_for(&self) {
        let [voucher, forgetful, knowing] = &self.witnesses[..] else { unreachable!("there are three witnesses") };
        voucher.ailments.lock().deaf_to.entry(knowing.name.clone()).or_default().extend(3 * SETTLE);
        sleep(2 * SETTLE).await;
        self.striker.outvote_host_of(&[forgetful.clone(), voucher.clone(), knowing.clone()]).await;
    }

    /// As above, but the third host's member of etcd has missed the last election. So it begins that term again, together
    /// with the member that is rolled back, and no witness sees the term change.
    async fn roll_back_into_the_same_term(&self) {
        let [voucher, forgetful, knowing] = &self.witnesses[..] else { unreachable!("there are three witnesses") };
        let etcd = &self.clients.cluster.etcd;
        let absent = &etcd.members[knowing.number];
        self.striker.strike(Fault::CutOff, absent, 3 * SETTLE);
        etcd.elect_without(absent);
        voucher.ailments.lock().deaf_to.entry(knowing.name.clone()).or_default().extend(3 * SETTLE);
        sleep(2 * SETTLE).await;
        // Otherwise the offers that it has missed would reach it as soon as it is back.
        for sequencer in self.clients.cluster.those(Role::Sequencer) {
            voucher.ailments.lock().deaf_to.entry(sequencer.name.clone()).or_default().extend(SETTLE);
        }
        let stores = [forgetful.clone(), voucher.clone(), knowing.clone()];
        self.striker.outvote_beside(&stores, std::slice::from_ref(voucher)).await;
        // The record checks any head that is given.
        for _ in 0..3 {
            self.clients.head_time().await.ok();
        }
    }

    /// The host's member of etcd dies too, but it was not the leader.
    async fn restart_as_a_host_dies(&self) {
        sleep(SETTLE).await;
        self.clients.cluster.on_host_of(&self.witnesses[0]).iter().for_each(|node| node.kill());
        for witness in &self.witnesses[1..] {
            self.striker.strike(Fault::Kill, witness, millis(..1_000));
            self.striker.relent().await;
            self.input_resumes("a witness restarted as another's host died").await;
        }
    }

    async fn restart_a_full_store(&self) {
        let full = &self.witnesses[0];
        self.striker.strike(Fault::FullDisk, full, 4 * SETTLE);
        for _ in 0..100 {
            self.input_resumes("a disk filled").await;
        }
        self.striker.strike(Fault::FullDisk, full, 4 * SETTLE);
        self.striker.restart(full);
        sleep(SETTLE).await;
        let refused_twice = || full.ailments.lock().refused_writes.values().map(|times| times - 1).sum::<usize>();
        let before = refused_twice();
        sleep(2 * SETTLE).await;
        let repeats = refused_twice() - before;
        assert!(repeats < 10, "a full store was sent {repeats} blobs that it had refused already");
    }

    async fn input_resumes(&self, after: &str) {
        let resuming = async {
            while self.clients.probe(&self.clients.cluster.any(Role::Gateway)).await.is_err() {
                sleep(millis(1..300)).await;
            }
        };
        assert!(timeout(RESUME_LIMIT, resuming).await.is_ok(), "input stopped after {after}");
    }
}
