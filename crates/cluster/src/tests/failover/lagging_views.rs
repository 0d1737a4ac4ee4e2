//! Restarts replicas of several processes while a view keeps them from saving whole checkpoints.

use deltaflow_ir::NodeId;

use super::*;
use crate::tests::local::STUCK;

/// The nodes that are running, each with whether it has processed any update.
async fn nodes(gateway: &Replicas) -> Vec<(NodeId, bool)> {
    let workers = gateway.stats().await.into_iter().flat_map(|process| process.workers);
    workers.flat_map(|worker| worker.nodes).map(|node| (node.node, node.updates > 0)).collect()
}

impl Cluster {
    /// Kills every worker, and says whether the first two have then both saved the same partial checkpoint.
    async fn crash(&mut self, hosts: &[Host]) -> bool {
        (0..hosts.len()).for_each(|index| self.kill(index));
        // A save outlives its replica.
        until(async || hosts.iter().all(|host| Arc::strong_count(&host.folder) == 1)).await;
        let saved = async |index: usize| hosts[index].folder.latest_partial().await.map(|part| part.checkpoint);
        saved(0).await.is_some() && saved(0).await == saved(1).await
    }

    fn revive_all_on(&mut self, hosts: &[Host]) {
        hosts.iter().enumerate().for_each(|(index, host)| self.revive_on(host.clone(), index));
    }
}

async fn partly_checkpointed(hosts: &[Host], stamp: CommitTime) {
    for host in hosts {
        until(async || host.folder.latest_partial().await.is_some_and(|part| part.checkpoint.time > stamp)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_of_two_processes_restores_a_partial_checkpoint_if_both_have_their_parts() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let hosts = ["first", "second"].map(|name| world.host(name));
    cluster.crash(&hosts).await;
    cluster.topology.send_modify(|topology| topology.processes_per_replica = 2);
    cluster.revive_all_on(&hosts);
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    let stamp = auditor.audit(&mut world).await;
    world.checkpointed("first", stamp).await;
    let mut of_loads = BTreeSet::new();
    until(async || {
        of_loads = nodes(&gateway).await.into_iter().map(|(node, _)| node).collect();
        of_loads.len() > 1
    })
    .await;

    // A crash may come between the two saves, and the replica must be right after that too.
    world.define(STUCK).await;
    for attempt in 0.. {
        partly_checkpointed(&hosts, auditor.audit(&mut world).await).await;
        let have_their_parts = cluster.crash(&hosts).await;
        cluster.revive_all_on(&hosts);
        if have_their_parts {
            break;
        }
        assert!(attempt < 30, "the processes never have the same partial checkpoint");
    }
    let head = world.head().await.time;
    with_timeout(world.view(&gateway, "loads").await.unwrap().reach(head)).await.unwrap();
    let own = async || Vec::from_iter(nodes(&gateway).await.into_iter().filter(|(node, _)| of_loads.contains(node)));
    until(async || own().await.len() == 4 * of_loads.len()).await;
    let replayed = BTreeSet::from_iter(own().await.into_iter().filter(|&(_, has_worked)| has_worked));
    assert!(replayed.len() <= 1, "only the table is replayed");

    partly_checkpointed(&hosts, auditor.audit(&mut world).await).await;
    cluster.crash(&hosts).await;
    let files = std::fs::read_dir(world.checkpoints("second")).unwrap().map(|entry| entry.unwrap().path());
    files
        .filter(|file| file.extension().is_some_and(|it| it == "partial"))
        .for_each(|it| std::fs::remove_file(it).unwrap());
    cluster.revive_all_on(&hosts);
    auditor.audit(&mut world).await;
}
