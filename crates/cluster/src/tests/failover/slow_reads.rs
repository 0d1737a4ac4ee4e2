//! Tests replicas that a slow store has put behind the log, and their readers.

use std::sync::OnceLock;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_ir::Place;
use deltaflow_log::{BlobName, BlobStore};
use tokio::sync::RwLock;

use super::*;

/// A store whose reads wait while its gate is locked.
struct Gated {
    blobs: Arc<dyn BlobStore>,
    gate: Arc<RwLock<()>>,
}

#[async_trait]
impl BlobStore for Gated {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.blobs.put(name, bytes).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        drop(self.gate.read().await);
        self.blobs.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.blobs.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.blobs.delete(names).await
    }
}

/// A store from which a new follower of the log needs longer to reach the head than a leader may stay cut off.
struct SlowToJoin {
    blobs: Arc<dyn BlobStore>,
    first_segment: OnceLock<BlobName>,
}

#[async_trait]
impl BlobStore for SlowToJoin {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.blobs.put(name, bytes).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        // A follower begins with the last snapshot, or with the first definition while there is no snapshot.
        let found = self.blobs.get(name).await;
        if name.to_string().ends_with(".manifest") || name == self.first_segment.get_or_init(|| name.clone()) {
            tokio::time::sleep(Duration::from_secs(17)).await;
        }
        found
    }

    async fn get_shares(&self, name: &BlobName, place: Place) -> Result<Option<Vec<Bytes>>> {
        self.blobs.get_shares(name, place).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.blobs.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.blobs.delete(names).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_worker_rejoins_however_long_it_takes_to_read_the_log() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    world.churn().await;
    cluster.kill(1);
    let mut host = world.host("worker-1");
    host.log.blobs = Arc::new(SlowToJoin { blobs: host.log.blobs, first_segment: OnceLock::new() });
    cluster.revive_on(host, 1);
    cluster.whole().await;
    cluster.kill(0);
    Auditor::open(&world, &cluster.gateway()).await.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_waits_for_the_only_replica_while_that_is_behind() {
    let (mut world, gate) = gated_world().await;
    let replicas = Replicas::local(world.host("replica"), 2);
    read_while_behind(&mut world, &replicas, &gate).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_at_a_gateway_waits_while_both_replicas_are_behind() {
    let (mut world, gate) = gated_world().await;
    let cluster = Cluster::start(&world, 2, 1).await;
    read_while_behind(&mut world, &cluster.gateway(), &gate).await;
}

async fn gated_world() -> (TestWorld, Arc<RwLock<()>>) {
    let mut world = TestWorld::new().await;
    let gate = Arc::default();
    world.log.blobs = Arc::new(Gated { blobs: world.log.blobs, gate: Arc::clone(&gate) });
    (world, gate)
}

async fn read_while_behind(world: &mut TestWorld, replicas: &Replicas, gate: &RwLock<()>) {
    let view = world.view(replicas, "loads").await.unwrap();
    until(async || replicas.is_ready()).await;
    let closed = gate.write().await;
    let stamp = world.churn().await;
    let outage = async {
        replicas.while_ready(std::future::pending::<Result<()>>()).await.unwrap_err();
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(closed);
    };
    let (content, ()) = with_timeout(async { tokio::join!(replicas.while_live(view.read(stamp)), outage) }).await;
    assert_eq!(add(RowCounts::new(), &content.unwrap().rows), world.loads_at(stamp));
}
