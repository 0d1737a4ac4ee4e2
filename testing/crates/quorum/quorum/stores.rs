//! Three real stores on real folders, which are stopped, emptied and damaged.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use deltaflow_catalog::{CatalogChange, Edit, Item};
use deltaflow_log::local::Folder;
use deltaflow_log::{BlobName, BlobStore, Log, Sequencer, SystemClock, TickStore, Writer};
use deltaflow_model::{Code, Error, Field, Result, Table, TableId, Type};
use deltaflow_quorum::etcd::Etcd;
use deltaflow_quorum::{ClusterLayout, CurrentLayout, Store, Stores, Witness, Witnesses};
use deltaflow_wire::ClusterId;
use tempfile::TempDir;
use tokio::sync::watch;

use crate::support::{Running, eventually, reserve_addresses};

struct Rig {
    folder: TempDir,
    addresses: [String; 3],
    running: [Option<(Arc<Store>, Running)>; 3],
    client: Stores,
    fates: [watch::Sender<Fate>; 3],
    /// While it is set, no store can read its disk.
    reads_fail: Arc<AtomicBool>,
    ticks: Arc<dyn TickStore>,
}

/// What becomes of a write.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Fate {
    #[default]
    Succeeds,
    Waits,
    Fails,
    FailsOnce,
    LacksRoom,
}

pub(crate) struct Disk {
    pub(crate) folder: Folder,
    pub(crate) fate: watch::Sender<Fate>,
    pub(crate) reads_fail: Arc<AtomicBool>,
}

#[async_trait::async_trait]
impl BlobStore for Disk {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        let fate = *self.fate.subscribe().wait_for(|fate| *fate != Fate::Waits).await.unwrap();
        if fate == Fate::FailsOnce {
            self.fate.send_replace(Fate::Succeeds);
        }
        let code = if fate == Fate::LacksRoom { Code::DiskFull } else { Code::Unavailable };
        let fails = fate != Fate::Succeeds;
        if fails { Err(Error::new(code, "the disk is full")) } else { self.folder.put(name, bytes).await }
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        if self.reads_fail.load(Ordering::SeqCst) {
            return Err(Error::new(Code::Unavailable, "too many open files"));
        }
        self.folder.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        self.folder.list(folder).await
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        self.fate.subscribe().wait_for(|fate| *fate != Fate::Waits).await.unwrap();
        self.folder.delete(names).await
    }

    async fn needs_room_of(&self, _: u64) -> bool {
        *self.fate.borrow() == Fate::LacksRoom
    }
}

impl Rig {
    async fn new() -> Self {
        let addresses = reserve_addresses();
        let layout = ClusterLayout { stores: addresses.to_vec(), ..ClusterLayout::default() };
        let client = Stores::connect(&CurrentLayout::new(layout, ClusterId::named("test")));
        let running = Default::default();
        let fates = Default::default();
        let reads_fail = Default::default();
        let folder = TempDir::new().unwrap();
        let ticks = Log::open(&folder.path().join("log")).unwrap().ticks;
        let mut rig = Self { folder, addresses, running, client, fates, reads_fail, ticks };
        for number in 0..3 {
            rig.start(number).await;
        }
        for number in 0..3 {
            rig.repair(number).await;
        }
        rig
    }

    async fn start(&mut self, number: usize) {
        let folder = Folder::open(&self.folder.path().join(number.to_string())).unwrap();
        let disk = Arc::new(Disk { folder, fate: self.fates[number].clone(), reads_fail: self.reads_fail.clone() });
        let store = Store::open(disk, number, self.client.clone(), self.ticks.clone()).await.unwrap();
        let running = Running::on(&self.addresses[number], |listener, cluster| store.clone().run(listener, cluster));
        self.running[number] = Some((store, running));
    }

    fn stop(&mut self, number: usize) {
        self.running[number] = None;
    }

    fn wipe(&mut self, number: usize) {
        self.stop(number);
        fs::remove_dir_all(self.folder.path().join(number.to_string())).unwrap();
    }

    async fn repair(&self, number: usize) {
        eventually(|| self.store(number).repair()).await;
    }

    fn store(&self, number: usize) -> &Arc<Store> {
        &self.running[number].as_ref().unwrap().0
    }

    /// Has a tick admit one segment, and returns its name once all three stores hold it and its writer has died. A
    /// living writer may still be trying to write the third copy, and would hand it to a store that was wiped meanwhile.
    async fn log_a_segment(&self) -> BlobName {
        let layout = ClusterLayout { stores: self.addresses.to_vec(), ..ClusterLayout::default() };
        let ticks = self.ticks.clone();
        let write = async move {
            let blobs = Arc::new(Stores::connect(&CurrentLayout::new(layout, ClusterId::named("test"))));
            let log = Log { blobs, ticks };
            let sequencer = Sequencer::start(log.clone(), Arc::new(SystemClock), 0);
            let writer = Writer::start(log, sequencer.link());
            let field = Field { name: "id".into(), ty: Type::Int8, nullable: false };
            let edits = vec![Edit::Create(Item::Table(Arc::new(Table::new(TableId(0), "scans", vec![field]))))];
            let version = writer.head().await.unwrap().catalog.version();
            writer.change_catalog(CatalogChange { version, edits }).await.unwrap().unwrap();
        };
        let own_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio::task::spawn_blocking(move || own_runtime().block_on(write)).await.unwrap();
        for number in 0..3 {
            self.repair(number).await;
        }
        self.client.list("segments").await.unwrap().remove(0)
    }

    async fn put(&self, text: &'static str) -> BlobName {
        let name = BlobName::new("segments/test", "txt", text.as_bytes());
        eventually(|| self.client.put(&name, Bytes::from(text))).await;
        name
    }

    async fn get(&self, name: &BlobName) -> Option<Bytes> {
        eventually(|| self.client.get(name)).await
    }

    fn copy(&self, number: usize, name: &BlobName) -> std::path::PathBuf {
        self.folder.path().join(number.to_string()).join(name.as_str())
    }
}

#[tokio::test]
async fn a_write_needs_two_stores_and_a_read_needs_one() {
    let mut rig = Rig::new().await;
    rig.stop(0);
    let name = rig.put("scans").await;
    rig.stop(1);
    assert_eq!(rig.get(&name).await.unwrap(), "scans");
    assert_eq!(rig.client.put(&name, "scans".into()).await.unwrap_err().code, Code::Unavailable);
}

#[tokio::test]
async fn an_emptied_store_is_not_believed_until_it_has_caught_up() {
    let mut rig = Rig::new().await;
    rig.stop(2);
    let name = rig.put("scans").await;
    rig.stop(1);
    rig.wipe(0);
    rig.start(0).await;
    rig.start(2).await;
    assert_eq!(rig.client.get(&name).await.unwrap_err().code, Code::Unavailable);

    rig.start(1).await;
    for number in 0..3 {
        rig.repair(number).await;
        assert_eq!(fs::read(rig.copy(number, &name)).unwrap(), b"scans");
    }
}

#[tokio::test]
async fn a_damaged_copy_is_never_returned_and_is_mended() {
    let mut rig = Rig::new().await;
    rig.stop(2);
    let name = rig.put("scans").await;
    rig.stop(1);
    fs::write(rig.copy(0, &name), "scams").unwrap();
    eventually(async || match rig.client.get(&name).await {
        Ok(bytes) => panic!("read {bytes:?} from a damaged copy"),
        Err(error) => error.detail.filter(|detail| detail.contains("is damaged")).ok_or("store 0 did not answer"),
    })
    .await;

    rig.start(1).await;
    rig.start(2).await;
    rig.repair(0).await;
    assert_eq!(fs::read(rig.copy(0, &name)).unwrap(), b"scans");
}

#[tokio::test]
async fn damage_done_while_a_store_was_down_is_mended_before_it_has_caught_up() {
    let mut rig = Rig::new().await;
    let name = rig.put("scans").await;
    for number in 0..3 {
        rig.repair(number).await;
    }
    for number in 0..3 {
        rig.stop(number);
        fs::write(rig.copy(number, &name), "scams").unwrap();
        rig.start(number).await;
        rig.repair(number).await;
        assert_eq!(fs::read(rig.copy(number, &name)).unwrap(), b"scans");
    }
}

#[tokio::test]
async fn a_new_segment_is_read_from_memory_until_it_is_deleted() {
    let mut rig = Rig::new().await;
    rig.stop(2);
    let names = [BlobName::new("segments/test", "rows", b"scans")];
    eventually(|| rig.client.put(&names[0], "scans".into())).await;
    (0..2).for_each(|number| fs::remove_file(rig.copy(number, &names[0])).unwrap());
    assert_eq!(rig.get(&names[0]).await.unwrap(), "scans");
    eventually(async || {
        rig.client.delete(&names).await.unwrap();
        rig.get(&names[0]).await.map_or(Ok(()), Err)
    })
    .await;
}

#[tokio::test]
async fn a_blob_that_comes_back_can_be_found_and_deleted_again() {
    let mut rig = Rig::new().await;
    rig.stop(2);
    let names = [rig.put("scans").await];
    rig.stop(1);
    rig.client.delete(&names).await.unwrap();
    rig.start(1).await;
    rig.start(2).await;
    rig.repair(0).await;
    rig.repair(2).await;
    assert_eq!(rig.client.list("segments").await.unwrap(), names);

    eventually(async || {
        rig.client.delete(&names).await.unwrap();
        rig.get(&names[0]).await.map_or(Ok(()), Err)
    })
    .await;
}

/// Found by the simulation.
#[tokio::test]
async fn a_copy_that_was_lost_before_the_next_was_made_does_not_count() {
    let mut rig = Rig::new().await;
    rig.fates[1].send_replace(Fate::Waits);
    rig.fates[2].send_replace(Fate::Fails);
    let client = rig.client.clone();
    let name = BlobName::new("segments/test", "txt", b"scan");
    let copy = rig.copy(0, &name);
    let writing = tokio::spawn(async move { client.put(&name, Bytes::from("scan")).await });
    eventually(|| async { fs::metadata(&copy) }).await;
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;

    rig.wipe(0);
    rig.start(0).await;
    rig.repair(0).await;
    rig.fates[1].send_replace(Fate::Succeeds);
    assert!(writing.await.unwrap().is_err() || copy.exists());
}

#[tokio::test]
async fn a_full_store_is_reported_as_full_although_another_is_down() {
    let mut rig = Rig::new().await;
    rig.stop(0);
    rig.fates[1].send_replace(Fate::LacksRoom);
    let bytes = Bytes::from("rows");
    let error = rig.client.put(&BlobName::new("tables/1", "parquet", &bytes), bytes).await.unwrap_err();
    assert_eq!(error.code, Code::DiskFull);
}

/// Found by the simulation, where it was the link to the store's former life that failed.
#[tokio::test]
async fn a_store_that_fails_once_while_another_is_down_does_not_fail_the_write() {
    let mut rig = Rig::new().await;
    rig.stop(0);
    rig.fates[1].send_replace(Fate::FailsOnce);
    let name = BlobName::new("segments/test", "txt", b"scan");
    rig.client.put(&name, Bytes::from("scan")).await.unwrap();
}

#[tokio::test]
async fn a_passing_read_error_on_every_store_loses_nothing_when_they_are_then_replaced_in_turn() {
    let mut rig = Rig::new().await;
    let name = rig.put("scans").await;
    for number in 0..3 {
        rig.repair(number).await;
    }
    rig.reads_fail.store(true, Ordering::SeqCst);
    assert_eq!(rig.client.get(&name).await.unwrap_err().code, Code::Unavailable);
    rig.reads_fail.store(false, Ordering::SeqCst);

    for number in 0..3 {
        rig.wipe(number);
        rig.start(number).await;
        rig.repair(number).await;
        assert_eq!(fs::read(rig.copy(number, &name)).unwrap(), b"scans");
    }
}

#[tokio::test]
async fn a_store_has_not_caught_up_while_it_cannot_read_its_disk() {
    let mut rig = Rig::new().await;
    rig.put("scans").await;
    rig.repair(0).await;
    rig.stop(0);
    rig.reads_fail.store(true, Ordering::SeqCst);
    rig.start(0).await;
    eventually(async || {
        let refusal = rig.store(0).repair().await.unwrap_err();
        if refusal.message.contains("cannot read") { Ok(()) } else { Err(refusal) }
    })
    .await;
    rig.reads_fail.store(false, Ordering::SeqCst);
    rig.repair(0).await;
}

#[tokio::test]
async fn no_store_has_caught_up_while_the_log_needs_a_blob_that_none_of_them_lists() {
    let mut rig = Rig::new().await;
    let segment = rig.log_a_segment().await;
    let bytes = fs::read(rig.copy(0, &segment)).unwrap();
    (0..3).for_each(|number| rig.wipe(number));
    for number in 0..3 {
        rig.start(number).await;
    }
    for number in 0..3 {
        eventually(async || {
            let refusal = rig.store(number).repair().await.unwrap_err();
            if refusal.message.contains(&format!("no store has {segment}")) { Ok(()) } else { Err(refusal) }
        })
        .await;
    }

    // The file turns up on one disk, under a running store that doesn't list it.
    fs::create_dir_all(rig.copy(1, &segment).parent().unwrap()).unwrap();
    fs::write(rig.copy(1, &segment), &bytes).unwrap();
    for number in 0..3 {
        rig.repair(number).await;
        assert_eq!(fs::read(rig.copy(number, &segment)).unwrap(), bytes);
    }
}

#[tokio::test]
async fn a_store_that_is_catching_up_says_how_far_it_has_got() {
    let mut rig = Rig::new().await;
    rig.wipe(0);
    rig.put("scans").await;
    rig.put("routes").await;
    rig.fates[0].send_replace(Fate::Waits);
    rig.start(0).await;
    eventually(async || match rig.store(0).describe_progress() {
        progress if progress == "it has copied 0 of 2 files from the other stores" => Ok(()),
        progress => Err(progress),
    })
    .await;
}

#[tokio::test]
async fn a_store_that_answers_at_the_addresses_of_others_is_counted_once() {
    let rig = Rig::new().await;
    let layout = ClusterLayout { stores: rig.addresses.to_vec(), ..ClusterLayout::default() };
    let only_store = rig.addresses[0].clone();
    let misled = CurrentLayout::new(layout, ClusterId::named("test")).resolving(move |_| only_store.clone());
    let name = BlobName::new("segments/test", "txt", b"once");
    assert!(Stores::connect(&misled).put(&name, Bytes::from("once")).await.is_err());
}

#[tokio::test]
async fn a_deletion_does_not_wait_for_a_stalled_disk() {
    let rig = Rig::new().await;
    let name = rig.put("garbage").await;
    rig.fates[1].send_replace(Fate::Waits);
    // Each would wait for 30 s, until its call timed out.
    let deletions = async {
        for _ in 0..4 {
            rig.client.delete(std::slice::from_ref(&name)).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(90), deletions).await.unwrap();
}

#[tokio::test]
async fn a_writer_keeps_only_so_many_blobs_for_a_stalled_disk() {
    let rig = Rig::new().await;
    rig.fates[1].send_replace(Fate::Waits);
    let blobs = Vec::from_iter((0..16).map(|number| Bytes::from(vec![number; 4 << 20])));
    for bytes in &blobs {
        let name = BlobName::new("segments/test", "txt", bytes);
        eventually(|| rig.client.put(&name, bytes.clone())).await;
    }
    tokio::time::sleep(Duration::from_millis(100)).await;
    let kept = blobs.iter().filter(|bytes| !bytes.is_unique()).count();
    assert!(kept <= 9, "the writer still holds {kept} blobs");
}

#[tokio::test]
async fn a_store_deletes_nothing_until_its_witness_has_compared_its_history() {
    let rig = Rig::new().await;
    let layout = ClusterLayout { witnesses: reserve_addresses(), ..ClusterLayout::default() };
    let address = layout.witnesses[0].clone();
    let peers = Witnesses::connect(&CurrentLayout::new(layout, ClusterId::named("test")));
    let etcd = Etcd::new(&[format!("http://{address}")], "test");
    let witness =
        Witness::open(&rig.folder.path().join("witness"), address, peers, etcd, Arc::new(SystemClock)).unwrap();
    (0..3).for_each(|number| rig.store(number).share_disk_with(witness.clone()));

    let name = rig.put("the last copy").await;
    rig.client.delete(std::slice::from_ref(&name)).await.unwrap();
    assert!(eventually(|| rig.client.get(&name)).await.is_some());
}

#[tokio::test]
async fn the_stores_ask_for_room_only_when_one_lacks_it_and_a_write_could_fail() {
    let mut rig = Rig::new().await;
    rig.fates[0].send_replace(Fate::LacksRoom);
    let answers = async |rig: &Rig, expected| {
        let ask = || async {
            let is_expected = rig.client.needs_room_of(1).await == expected;
            if is_expected { Ok(()) } else { Err(Error::new(Code::Unavailable, "not yet")) }
        };
        eventually(ask).await;
    };
    answers(&rig, false).await;
    rig.fates[1].send_replace(Fate::LacksRoom);
    answers(&rig, true).await;
    rig.stop(1);
    answers(&rig, true).await;
    rig.stop(0);
    answers(&rig, false).await;
}
