//! Puts the machines in three zones, and takes away one zone at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::check;
use crate::clients::Clients;
use crate::faults::{Fault, Striker};
use crate::machine::{Machine, Role, any, millis};
use crate::schedule::{FAILOVER_LIMIT, RECOVERY_LIMIT};

const ZONES: [&str; 3] = ["a", "b", "c"];

/// Draws a zone for each of `count` nodes. The first three differ, and the rest may be as uneven as chance has it.
pub(crate) fn draw(count: usize) -> Vec<&'static str> {
    let mut first = ZONES;
    fastrand::shuffle(&mut first);
    first.into_iter().chain(std::iter::repeat_with(|| any(&ZONES))).take(count).collect()
}

/// Draws the zone of each machine, by its name, in any way that a configuration's check would pass.
pub(crate) fn of_machines(machines: &[Arc<Machine>], processes_per_replica: usize) -> BTreeMap<String, &'static str> {
    let mut all = BTreeMap::new();
    for peers in machines.chunk_by(|one, next| one.role == next.role) {
        let mut zones = draw(peers.len());
        if peers[0].role == Role::Worker {
            (0..2 * processes_per_replica).for_each(|worker| zones[worker] = zones[worker % 2]);
            fastrand::shuffle(&mut zones);
        }
        all.extend(peers.iter().map(|machine| machine.name.clone()).zip(zones));
    }
    all
}

/// One zone at a time is lost. Meanwhile no batch may fail at a gateway outside it, and a replica must be left.
pub(crate) async fn lose_in_turn(striker: &Arc<Striker>, clients: &Clients) {
    let cluster = &clients.cluster;
    for zone in draw(ZONES.len()) {
        let all_caught_up = join_all(cluster.machines.iter().map(|machine| cluster.caught_up(machine)));
        timeout(RECOVERY_LIMIT, all_caught_up).await.expect("a zone that is back catches up");
        let (lost, left): (Vec<_>, Vec<_>) =
            cluster.machines.iter().cloned().partition(|it| cluster.zones[&it.name] == zone);
        let gateway = left.iter().find(|machine| machine.role == Role::Gateway).unwrap();
        clients.probe(gateway).await.expect("a whole cluster takes input");

        let fault = any(&[Fault::Kill, Fault::PowerLoss, Fault::Stall, Fault::CutOff, Fault::EmptyDisk]);
        let span = millis(..4_000);
        striker.strike_together(fault, &lost, span);
        let healed = Instant::now() + span;
        while Instant::now() < healed {
            let outcome = timeout(FAILOVER_LIMIT, clients.probe(gateway)).await;
            assert!(matches!(outcome, Ok(Ok(()))), "{fault:?} in zone {zone} stopped input: {outcome:?}");
            assert!(check::a_replica_does_without(cluster, &lost), "{fault:?} in zone {zone} left no replica");
            sleep(millis(..300)).await;
        }
        striker.relent().await;
        sleep(millis(200..500)).await;
    }
}
