//! Real stores whose layout changes. Each has a layout of its own, so that a test decides who has heard of a change.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_log::local::Folder;
use deltaflow_log::{BlobName, BlobStore, Log};
use deltaflow_quorum::{ClusterLayout, CurrentLayout, Store, Stores, TicksWithLayout, Witnesses};
use deltaflow_wire::ClusterId;
use tempfile::TempDir;
use tokio::sync::watch;

use crate::stores::{Disk, Fate};
use crate::support::{Running, eventually, reserve_addresses};

const STORES: usize = 6;

/// Six stores, of which the first layout names three.
struct GrowingRig {
    folder: TempDir,
    addresses: [String; STORES],
    layouts: [CurrentLayout; STORES],
    running: [Option<(Arc<Store>, Running)>; STORES],
    fates: [watch::Sender<Fate>; STORES],
    /// A client that is told of no change, except by the stores.
    client: Stores,
}

impl GrowingRig {
    async fn new() -> Self {
        let addresses: [String; STORES] = reserve_addresses();
        let first = ClusterLayout { stores: addresses[..3].to_vec(), ..ClusterLayout::default() };
        let layout = || CurrentLayout::new(first.clone(), ClusterId::named("test"));
        let mut rig = Self {
            folder: TempDir::new().unwrap(),
            layouts: std::array::from_fn(|_| layout()),
            running: Default::default(),
            fates: Default::default(),
            client: Stores::connect(&layout()),
            addresses,
        };
        for number in 0..STORES {
            rig.start(number).await;
        }
        for number in 0..STORES {
            eventually(|| rig.store(number).repair()).await;
        }
        rig
    }

    async fn start(&mut self, number: usize) {
        let disk = Disk { folder: self.disk(number), fate: self.fates[number].clone(), reads_fail: Arc::default() };
        let ticks = Log::open(&self.folder.path().join(format!("{number}/log"))).unwrap().ticks;
        let store = Store::open(Arc::new(disk), number, Stores::connect(&self.layouts[number]), ticks).await.unwrap();
        let running = Running::on(&self.addresses[number], |listener, cluster| store.clone().run(listener, cluster));
        self.running[number] = Some((store, running));
    }

    fn disk(&self, number: usize) -> Folder {
        Folder::open(&self.folder.path().join(format!("{number}/blobs"))).unwrap()
    }

    fn store(&self, number: usize) -> &Arc<Store> {
        &self.running[number].as_ref().unwrap().0
    }

    /// Tells every store of a layout that names this many of them.
    fn change(&self, stores: usize, retiring_store: Option<usize>) {
        let stores = self.addresses[..stores].to_vec();
        let next = ClusterLayout { version: 1, stores, retiring_store, ..ClusterLayout::default() };
        self.layouts.iter().for_each(|layout| layout.adopt(&next));
    }

    fn fail_writes(&self, stores: impl IntoIterator<Item = usize>) {
        stores.into_iter().for_each(|store| _ = self.fates[store].send_replace(Fate::Fails));
    }

    async fn put(&self, number: usize) -> BlobName {
        let bytes = Bytes::from(number.to_string());
        let name = BlobName::new(&format!("tables/{number}"), "test", &bytes);
        self.client.put(&name, bytes).await.unwrap();
        name
    }

    /// Writes so many blobs that every assignment to three stores is likely to occur.
    async fn put_many(&self) -> Vec<BlobName> {
        futures::future::join_all((0..60).map(|number| self.put(number))).await
    }
}

#[tokio::test]
async fn a_writer_that_has_missed_a_change_does_not_count_a_retiring_store() {
    let rig = GrowingRig::new().await;
    rig.change(4, Some(0));
    eventually(|| rig.store(0).repair()).await;

    // Store 0 may now be let go at any moment, so a write to it and to store 2 would leave one copy.
    rig.fail_writes([1]);
    let name = rig.put(0).await;
    assert!(rig.disk(3).get(&name).await.unwrap().is_some());
}

#[tokio::test]
async fn a_retiring_store_is_needed_until_every_other_has_its_share() {
    let rig = GrowingRig::new().await;
    let name = rig.put(0).await;
    rig.fail_writes([3]);
    rig.change(4, Some(0));
    let is_needed = async || match rig.store(0).repair().await {
        Err(error) if error.message.contains("store 3 may still need its copies") => Ok(()),
        outcome => Err(outcome.expect_err("store 3 lacks the blob")),
    };
    eventually(is_needed).await;

    rig.fates[3].send_replace(Fate::Succeeds);
    eventually(|| rig.store(0).repair()).await;
    assert!(rig.disk(3).get(&name).await.unwrap().is_some());
}

#[tokio::test]
async fn blobs_that_their_new_stores_lack_can_be_read_and_outlast_a_lost_disk() {
    let mut rig = GrowingRig::new().await;
    rig.fail_writes(2..STORES);
    let names = rig.put_many().await;
    rig.change(STORES, None);
    let reader = Stores::connect(&rig.layouts[0]);
    for name in &names {
        assert!(reader.get(name).await.unwrap().is_some());
    }

    rig.running[1] = None;
    fs::remove_dir_all(rig.folder.path().join("1/blobs")).unwrap();
    rig.start(1).await;
    eventually(|| rig.store(1).repair()).await;
    assert_eq!(rig.disk(1).list("").await.unwrap().len(), names.len(), "only store 0 has the others");
}

#[tokio::test]
async fn once_stores_have_gained_zones_each_zone_has_every_blob() {
    let rig = GrowingRig::new().await;
    let names = rig.put_many().await;
    let zones = "aaaabc";
    let store_zones = zones.chars().map(String::from).enumerate().collect();
    let zoned = ClusterLayout { version: 1, stores: rig.addresses.to_vec(), store_zones, ..ClusterLayout::default() };
    rig.layouts.iter().for_each(|layout| layout.adopt(&zoned));
    for alone_in_its_zone in [4, 5] {
        eventually(|| rig.store(alone_in_its_zone).repair()).await;
        assert_eq!(rig.disk(alone_in_its_zone).list("tables").await.unwrap().len(), names.len());
    }
}

#[tokio::test]
async fn the_stores_of_a_lost_zone_can_be_given_up_one_by_one_or_together() {
    let mut rig = GrowingRig::new().await;
    rig.running[2] = None;
    rig.running[3] = None;
    let layout = |version, zones: &str, retired: &[usize]| ClusterLayout {
        version,
        stores: rig.addresses[..zones.len()].to_vec(),
        store_zones: zones
            .chars()
            .map(String::from)
            .enumerate()
            .filter(|(store, _)| !retired.contains(store))
            .collect(),
        retired_stores: retired.iter().copied().collect(),
        ..ClusterLayout::default()
    };
    let propose = async |current, next| {
        let current = CurrentLayout::new(current, ClusterId::named("test"));
        TicksWithLayout::new((), &current)
            .propose(&next, &Witnesses::connect(&current), &Stores::connect(&current))
            .await
    };
    eventually(|| propose(layout(0, "abcc", &[]), layout(1, "abccc", &[2]))).await;
    eventually(|| propose(layout(0, "abcc", &[]), layout(2, "abcccc", &[2, 3]))).await;

    // Neither a new store nor those of two zones may be silent, and two zones' are not given up at once.
    propose(layout(0, "abc", &[]), layout(1, "abcc", &[2])).await.unwrap_err();
    propose(layout(0, "abca", &[]), layout(1, "abcab", &[])).await.unwrap_err();
    propose(layout(0, "abca", &[]), layout(2, "abcaca", &[2, 3])).await.unwrap_err();
}
