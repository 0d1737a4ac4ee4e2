//! One run: clients work while faults are injected, the faults stop, and then every response is checked.
//!
//! Each seed has its own few kinds of fault, at its own pace. With all kinds at once the cluster would mostly be down,
//! and the rare states that need a run of luck would never be reached.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::faults::{Fault, Striker};
use crate::machine::{Role, any, millis, one_in};
use crate::mishaps::Mishap;
use crate::operator::Operator;
use crate::system::elapsed;
use crate::{check, mishaps, zones};

/// How long recovery may take. It is longer than any fault lasts, and than any client waits before it resends.
pub(crate) const RECOVERY_LIMIT: Duration = Duration::from_secs(400);
/// For a batch to be acknowledged, while one node is out.
pub(crate) const FAILOVER_LIMIT: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) faults: u64,
    pub(crate) bad_disks: u64,
    pub(crate) layout_changes: u64,
    pub(crate) ticks: u64,
    pub(crate) seconds: u64,
    /// A hash of the run, which differs if any random choice differed.
    fingerprint: u64,
}

/// Runs one schedule. If the cluster `is_reshaped`, an operator changes its layout while the faults overlap. If
/// nodes `share_hosts`, the faults strike all the nodes of a host at once. If it `has_zones`, those are what is lost
/// or changed. If there are `mishaps`, one of them is its only fault.
pub(crate) async fn run(
    scratch: PathBuf,
    is_reshaped: bool,
    share_hosts: bool,
    has_zones: bool,
    mishaps: &[Mishap],
) -> Summary {
    // The log is compacted every 10 s, but nothing is deleted for 80 s. Few runs can afford to see that.
    let is_long = one_in(40);
    let length = if is_long { millis(100_000..200_000) } else { millis(2_000..any(&[6_000, 6_000, 25_000])) };
    let cluster = Cluster::new(&scratch, is_reshaped, has_zones);
    let striker = Striker::new(cluster.clone());
    cluster.machines.iter().for_each(|machine| cluster.start(machine));
    let clients = Clients::new(cluster.clone(), length);
    let work = tokio::spawn(clients.clone().work());
    let operator = Operator { cluster: cluster.clone(), striker: striker.clone() };
    let changes = is_reshaped.then(|| tokio::spawn(operator.work(clients.until)));

    if !mishaps.is_empty() {
        mishaps::befall(&striker, &clients, mishaps).await
    } else if has_zones && !is_reshaped {
        zones::lose_in_turn(&striker, &clients).await
    } else if !is_reshaped && !share_hosts && one_in(5) {
        strike_singly(&striker, &clients).await
    } else {
        strike_freely(&striker, &clients, length, share_hosts).await
    }
    let recover = async {
        striker.relent().await;
        work.await.unwrap();
    };
    timeout(RECOVERY_LIMIT, recover).await.expect("every request is answered once the faults stop");
    if let Some(changes) = changes {
        timeout(RECOVERY_LIMIT, changes).await.expect("a change of the layout ends once the faults stop").unwrap();
    }
    timeout(RECOVERY_LIMIT, check::placement_settles(&cluster)).await.expect("the workers settle into two replicas");
    timeout(RECOVERY_LIMIT, outlast_blackout(&striker, &clients)).await.expect("the cluster resumes by itself");
    if is_long {
        timeout(RECOVERY_LIMIT, check::garbage_goes(&cluster)).await.expect("garbage is deleted in the end");
    }
    check::record(&clients.take_record(), &cluster.history).await;

    let (faults, bad_disks) = striker.counts();
    let ticks = cluster.history.len();
    let layout_changes = cluster.configured.lock().version;
    Summary { faults, bad_disks, layout_changes, ticks, seconds: elapsed().as_secs(), fingerprint: fastrand::u64(..) }
}

/// Faults overlap, so all that is asked is that nothing is lost and nobody is told a falsehood.
async fn strike_freely(striker: &Arc<Striker>, clients: &Clients, length: Duration, share_hosts: bool) {
    let all = if one_in(5) { Fault::OF_DISKS.to_vec() } else { [&Fault::OF_ONE_NODE[..], &Fault::WORSE].concat() };
    let mut kinds: Vec<Fault> = (0..fastrand::usize(2..9)).map(|_| any(&all)).collect();
    if share_hosts {
        kinds.truncate(2);
        kinds.extend((0..3).map(|_| any(&Fault::OF_HOSTS)));
    }
    let longest_gap_ms = length.as_millis() as u64 / any(&[5, 20, 60]);
    clients.cluster.history.0.lock().ambushes = any(&[0.0, 0.1, 0.3]);
    if share_hosts && fastrand::bool() {
        sleep(millis(300..1_000)).await;
        striker.outvote_a_host().await;
    }
    while Instant::now() < clients.until {
        sleep(millis(..=longest_gap_ms)).await;
        let fault = any(&kinds);
        let longest_ms = if one_in(30) { length.as_millis() as u64 * 2 / 3 } else { any(&[30, 1_000, 4_000]) };
        striker.strike(fault, &striker.victim(fault), millis(..longest_ms));
    }
}

/// One node at a time, and meanwhile a gateway that is well must keep acknowledging.
async fn strike_singly(striker: &Arc<Striker>, clients: &Clients) {
    let cluster = &clients.cluster;
    while Instant::now() < clients.until {
        join_all(cluster.machines.iter().map(|machine| cluster.caught_up(machine))).await;
        let fault = any(&Fault::OF_ONE_NODE);
        let span = millis(..6_000);
        let victim = striker.victim(fault);
        let gateway = cluster.those(Role::Gateway).into_iter().find(|gateway| gateway.name != victim.name).unwrap();
        clients.probe(&gateway).await.expect("a whole cluster takes input");
        striker.strike(fault, &victim, span);
        let healed = Instant::now() + span;
        while Instant::now() < healed {
            let outcome = timeout(FAILOVER_LIMIT, clients.probe(&gateway)).await;
            assert!(matches!(outcome, Ok(Ok(()))), "{fault:?} on {} alone stopped input: {outcome:?}", victim.name);
            assert!(
                check::a_replica_does_without(cluster, std::slice::from_ref(&victim)),
                "{fault:?} on {} alone left no replica",
                victim.name
            );
            sleep(millis(..300)).await;
        }
        striker.relent().await;
        sleep(millis(200..500)).await;
    }
}

/// Only what is on the disks is left, and all that was confirmed must be among it.
async fn outlast_blackout(striker: &Arc<Striker>, clients: &Clients) {
    let cluster = &clients.cluster;
    striker.strike(Fault::Blackout, &cluster.machines[0], millis(..100));
    striker.relent().await;
    let of_the_log = cluster.machines.iter().filter(|machine| machine.role != Role::Worker);
    join_all(of_the_log.map(|machine| cluster.caught_up(machine))).await;
    let gateway = cluster.any(Role::Gateway);
    while clients.probe(&gateway).await.is_err() {
        sleep(millis(..300)).await;
    }
    clients.load_base().await;
    check::nothing_is_lost(cluster).await;
}
