//! Tests a replica that replays the log, but too slowly to gain on it.

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{BlobName, BlobStore};

use super::*;

/// A store that takes as long to read each of the `old` blobs as the test waits for anything.
struct SlowForOld {
    blobs: Arc<dyn BlobStore>,
    old: Arc<parking_lot::Mutex<Vec<BlobName>>>,
    /// Each slow read holds a receiver of this.
    slow_reads: tokio::sync::watch::Sender<()>,
}

#[async_trait]
impl BlobStore for SlowForOld {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        self.blobs.put(name, bytes).await
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        if self.old.lock().contains(name) {
            let _reading = self.slow_reads.subscribe();
            let released = async {
                while self.old.lock().contains(name) {
                    tokio::time::sleep(deltaflow_log::TICK).await;
                }
            };
            tokio::time::timeout(TIMEOUT, released).await.ok();
        }
        self.blobs.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.blobs.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.blobs.delete(names).await
    }
}

/// The worker's own checkpoint is recent enough to be preferred, were it not for the shortcut.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_does_not_gain_starts_again_from_the_other_ones_checkpoint() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    cluster.kill(1);
    auditor.audit(&mut world).await;

    let mut host = world.host("worker-1");
    let old = world.log.blobs.list("segments").await.unwrap();
    assert!(!old.is_empty());
    host.log.blobs = Arc::new(SlowForOld {
        blobs: world.log.blobs.clone(),
        old: Arc::new(old.into()),
        slow_reads: Default::default(),
    });
    cluster.revive_on(host, 1);
    auditor.check_during(&world, cluster.whole()).await;

    cluster.kill(0);
    auditor.audit(&mut world).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_peer_dies_as_it_starts_again_goes_on_from_its_own_checkpoint() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::start(&world, 2, 1).await;
    let gateway = cluster.gateway();
    let mut auditor = Auditor::open(&world, &gateway).await;
    cluster.kill(1);
    auditor.audit(&mut world).await;

    let mut host = world.host("worker-1");
    let old = Arc::new(parking_lot::Mutex::new(world.log.blobs.list("segments").await.unwrap()));
    let slow_reads = tokio::sync::watch::Sender::default();
    host.log.blobs =
        Arc::new(SlowForOld { blobs: world.log.blobs.clone(), old: old.clone(), slow_reads: slow_reads.clone() });
    cluster.revive_on(host, 1);
    let replay_is_given_up = async {
        while slow_reads.is_closed() {
            tokio::time::sleep(deltaflow_log::TICK).await;
        }
        slow_reads.closed().await;
    };
    // A worker that is slow to start takes the other's checkpoint at once, and never replays.
    auditor
        .check_during(&world, async {
            tokio::select! { () = replay_is_given_up => {}, _ = cluster.whole() => {} }
        })
        .await;

    cluster.kill(0);
    old.lock().clear();
    auditor.audit(&mut world).await;
}

/// The first transfer waits for the last member's folder, while the other replica saves later checkpoints.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_replica_whose_transfer_was_slow_fetches_a_later_checkpoint_before_it_opens() {
    for processes in [1, 2] {
        let mut world = TestWorld::new().await;
        let mut cluster = Cluster::start(&world, 2 * processes, processes).await;
        let gateway = cluster.gateway();
        let mut auditor = Auditor::open(&world, &gateway).await;
        let leaders = gateway.stats().await.into_iter().map(|stats| stats.members).filter(|it| !it.is_empty());
        let [kept, mut lost]: [Vec<usize>; 2] = Vec::from_iter(leaders).try_into().unwrap();
        lost.iter().for_each(|&index| cluster.kill(index));

        // These workers save nothing for a while, so their folders keep all that they have fetched.
        world.checkpoint_every = Duration::from_secs(10);
        let host = world.host("slow");
        let folder = host.folder.clone();
        let (release, released) = mpsc::channel::<()>();
        let (note_locked, locked) = tokio::sync::oneshot::channel();
        let locked_folder = folder.clone();
        std::thread::spawn(move || locked_folder.clear(|| note_locked.send(()).is_ok() && released.recv().is_ok()));
        locked.await.unwrap();
        let slow = lost.pop().unwrap();
        cluster.revive_on(host, slow);
        lost.iter().for_each(|&index| cluster.revive_without_checkpoints(&world, index));
        let is_forming = async || gateway.stats().await.iter().filter(|stats| !stats.members.is_empty()).count() == 2;
        until(is_forming).await;
        tokio::time::sleep(world.checkpoint_every / 4).await;
        let stamp = auditor.audit(&mut world).await;
        for index in &kept {
            world.checkpointed(&format!("worker-{index}"), stamp).await;
        }
        drop(release);

        // The first checkpoint with those changes is the other replica's, so they are not replayed.
        let others = world.host(&format!("worker-{}", kept[0])).folder.parts().await;
        let other = others.iter().map(|part| part.checkpoint).max().unwrap().by;
        let mut later = Vec::new();
        until(async || {
            later = Vec::from_iter(folder.parts().await.into_iter().filter(|part| part.checkpoint.time >= stamp));
            !later.is_empty()
        })
        .await;
        assert!(later.iter().any(|part| part.checkpoint.by == other));
        auditor.check_during(&world, cluster.whole()).await;
        kept.iter().for_each(|&index| cluster.kill(index));
        auditor.audit(&mut world).await;
    }
}
