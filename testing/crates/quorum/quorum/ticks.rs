//! Three real etcd members and three witnesses, which are stopped and given old and empty disks.

mod support;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_log::{Appended, ScriptedClock, TickIndex, TickStore};
use deltaflow_model::{Code, CommitTime};
use deltaflow_quorum::etcd::{Etcd, Member, MemberAddress, check_installed};
use deltaflow_quorum::{ClusterLayout, CurrentLayout, Stores, Ticks, TicksWithLayout, Witness, Witnesses, clock_error};
use deltaflow_wire::ClusterId;
use futures::future::join_all;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::watch;

use crate::support::{Running, eventually, reserve_addresses};

struct Rig {
    members: Vec<MemberAddress>,
    processes: [Option<Child>; 3],
    witness_addresses: [String; 3],
    running: [Option<(Arc<Witness>, Running)>; 3],
    etcd: Etcd,
    witnesses: Witnesses,
    ticks: Arc<dyn TickStore>,
    folder: TempDir,
    /// The quota of the members that are started from now on, in place of etcd's own.
    quota_bytes: Option<u64>,
}

impl Rig {
    async fn new() -> Self {
        Self::with(|ticks, _| Arc::new(ticks)).await
    }

    /// A rig whose ticks are stored as a cluster's are, with a layout and a link to the tick before.
    async fn chained() -> Self {
        Self::with(|ticks, layout| Arc::new(TicksWithLayout::new(ticks, layout))).await
    }

    async fn with(wrap: fn(Ticks, &CurrentLayout) -> Arc<dyn TickStore>) -> Self {
        check_installed().unwrap();
        let members = [(); 3].map(|()| reserve_addresses()).map(|[client, peer]| MemberAddress { client, peer });
        let etcd = Etcd::new(&members.each_ref().map(|member| format!("http://{}", member.client)), "test");
        let witness_addresses = reserve_addresses();
        let layout = ClusterLayout { witnesses: witness_addresses.clone(), ..ClusterLayout::default() };
        let layout = CurrentLayout::new(layout, ClusterId::named("test"));
        let witnesses = Witnesses::connect(&layout);
        let ticks = wrap(Ticks::new(etcd.clone(), witnesses.clone()), &layout);
        let processes = Default::default();
        let running = Default::default();
        let folder = TempDir::new().unwrap();
        let mut rig = Self {
            members: members.into(),
            processes,
            witness_addresses,
            running,
            etcd,
            witnesses,
            ticks,
            folder,
            quota_bytes: None,
        };
        (0..3).for_each(|number| rig.start_witness(number));
        rig.start_members(&[0, 1, 2]).await;
        rig
    }

    fn path(&self, kind: &str, number: usize) -> PathBuf {
        self.folder.path().join(format!("{kind}-{number}"))
    }

    /// Starts the given servers all at once, and waits until they have caught up.
    async fn start_members(&mut self, numbers: &[usize]) {
        self.start_members_with(numbers, false).await;
    }

    async fn start_members_with(&mut self, numbers: &[usize], refound: bool) {
        let prepare = async |&number: &usize| {
            let members = self.members.clone();
            let folder = self.path("etcd", number);
            let interface = members[number].client.parse::<std::net::SocketAddr>().unwrap().ip();
            Member { members, number, interface, folder, cluster_name: "test".into(), tls: None }
                .prepare(&self.witnesses, refound)
                .await
        };
        let commands = join_all(numbers.iter().map(prepare)).await;
        for (&number, command) in numbers.iter().zip(commands) {
            let mut command = tokio::process::Command::from(command.unwrap());
            command.args(self.quota_bytes.map(|bytes| format!("--quota-backend-bytes={bytes}")));
            self.processes[number] = Some(command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap());
        }
        for &number in numbers {
            eventually(|| self.members[number].check()).await;
        }
    }

    async fn stop_member(&mut self, number: usize) {
        self.processes[number].take().unwrap().kill().await.unwrap();
    }

    fn start_witness(&mut self, number: usize) {
        let witness = Witness::open(
            &self.path("witness", number),
            self.witness_addresses[number].clone(),
            self.witnesses.clone(),
            self.etcd.clone(),
            Arc::new(deltaflow_log::SystemClock),
        );
        let witness = witness.unwrap();
        let run = |listener, cluster| witness.clone().run(listener, cluster);
        self.running[number] = Some((witness.clone(), Running::on(&self.witness_addresses[number], run)));
    }

    fn witness(&self, number: usize) -> &Witness {
        &self.running[number].as_ref().unwrap().0
    }

    /// A witness's ledger, once it has caught up.
    async fn ledger(&self, number: usize) -> Vec<u8> {
        eventually(|| self.witness(number).catch_up()).await;
        fs::read(self.path("witness", number).join("ledger")).unwrap()
    }

    /// Stops every witness, and starts the first few with these ledgers.
    fn restart_with(&mut self, ledgers: &[&[u8]]) {
        self.running = Default::default();
        for (number, ledger) in ledgers.iter().enumerate() {
            fs::write(self.path("witness", number).join("ledger"), ledger).unwrap();
            self.start_witness(number);
        }
    }

    /// Stops every witness, and has etcd forget everything.
    async fn refound(&mut self) {
        self.running = Default::default();
        for number in 0..3 {
            self.stop_member(number).await;
            fs::remove_dir_all(self.path("etcd", number)).unwrap();
        }
        self.start_members_with(&[0, 1, 2], true).await;
    }

    async fn append(&self, index: TickIndex, text: &str) -> Appended {
        eventually(async || match self.ticks.append(index, Bytes::from(text.to_owned())).await.unwrap() {
            Appended::InDoubt => Err("in doubt"),
            settled => Ok(settled),
        })
        .await
    }

    async fn append_all(&self, indexes: std::ops::Range<TickIndex>) {
        for index in indexes {
            assert_eq!(self.append(index, &format!("tick {index}")).await, Appended::Won);
        }
    }

    async fn assert_holds(&self, indexes: std::ops::Range<TickIndex>) {
        assert_eq!(eventually(|| self.ticks.head()).await, indexes.end);
        for index in indexes {
            assert_eq!(self.ticks.read(index).await.unwrap()[0], format!("tick {index}"));
        }
    }
}

/// Returns the address of a relay to `server`, which delivers no answer that contains `text` until it is `released`.
async fn relay_holding_back(text: &'static str, server: &str, released: watch::Receiver<bool>) -> String {
    let [address] = reserve_addresses();
    let listener = TcpListener::bind(&address).await.unwrap();
    let server = server.to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(server) = TcpStream::connect(&server).await else { continue };
            let (mut requests, mut to_client) = client.into_split();
            let (mut answers, mut to_server) = server.into_split();
            let mut released = released.clone();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_server).await });
            tokio::spawn(async move {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(count @ 1..) = answers.read(&mut bytes).await {
                    let is_held = String::from_utf8_lossy(&bytes[..count]).contains(text);
                    released.wait_for(|&is_released| is_released || !is_held).await.ok();
                    to_client.write_all(&bytes[..count]).await.ok();
                }
            });
        }
    });
    address
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn replace_folder(folder: &Path, with: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::rename(with, folder).unwrap();
}

#[tokio::test]
async fn one_tick_wins_each_index_even_after_it_is_trimmed() {
    let rig = Rig::new().await;
    for index in 0..20 {
        let rivals = ["ours", "theirs"];
        let outcomes = join_all(rivals.map(|text| rig.append(index, text))).await;
        let standing = &rig.ticks.read(index).await.unwrap()[0];
        assert_eq!(outcomes, rivals.map(|text| if standing == text { Appended::Won } else { Appended::Lost }));
    }
    eventually(|| rig.ticks.trim(10)).await;
    assert_eq!(rig.ticks.read(9).await.unwrap_err().code, Code::HistoryGone);
    assert_eq!(rig.append(9, "late").await, Appended::Lost);
    assert_eq!(eventually(|| rig.ticks.head()).await, 20);
}

#[tokio::test]
async fn each_member_in_turn_comes_back_empty_and_then_all_restart() {
    let mut rig = Rig::new().await;
    for number in 0..3 {
        rig.stop_member(number).await;
        fs::remove_dir_all(rig.path("etcd", number)).unwrap();
        rig.append_all(number as u64 * 10..number as u64 * 10 + 10).await;
        rig.start_members(&[number]).await;
    }
    for number in 0..3 {
        rig.stop_member(number).await;
    }
    rig.start_members(&[0, 1, 2]).await;
    rig.append_all(30..40).await;
    rig.assert_holds(0..40).await;
}

#[tokio::test]
async fn etcd_can_be_founded_anew_when_all_its_disks_are_lost() {
    let mut rig = Rig::new().await;
    rig.append_all(0..10).await;
    for number in 0..3 {
        rig.stop_member(number).await;
        fs::remove_dir_all(rig.path("etcd", number)).unwrap();
    }
    rig.start_members_with(&[0, 1, 2], true).await;
    rig.append_all(10..20).await;
    rig.assert_holds(0..20).await;
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_peer_cannot_shorten_the_log() {
    let mut rig = Rig::new().await;
    rig.append_all(0..10).await;
    for number in 0..3 {
        rig.stop_member(number).await;
    }
    let old_disk = rig.folder.path().join("old-disk");
    copy_folder(&rig.path("etcd", 0), &old_disk);

    // Member 1 lags behind these ticks. Then member 2 stays down, and member 0 forgets them.
    rig.start_members(&[0, 2]).await;
    rig.append_all(10..30).await;
    rig.stop_member(0).await;
    rig.stop_member(2).await;
    replace_folder(&rig.path("etcd", 0), &old_disk);
    rig.start_members(&[0, 1]).await;

    // A stale sequencer now wins index 10 in etcd, to no avail.
    assert_eq!(rig.append(10, "rival").await, Appended::Lost);
    rig.assert_holds(0..30).await;
    rig.append_all(30..40).await;
    rig.assert_holds(0..40).await;
}

#[tokio::test]
async fn an_emptied_witness_and_a_lagging_one_cannot_shorten_the_log() {
    let mut rig = Rig::new().await;
    rig.append_all(0..10).await;
    rig.running[1] = None;
    rig.append_all(10..30).await;
    rig.running = Default::default();
    fs::remove_dir_all(rig.path("witness", 0)).unwrap();
    rig.start_witness(0);
    rig.start_witness(1);
    assert_eq!(rig.ticks.head().await.unwrap_err().code, Code::Unavailable);
    eventually(|| rig.witnesses.declare_lost(&rig.witness_addresses[2])).await;
    rig.assert_holds(0..30).await;
    rig.append_all(30..40).await;
}

#[tokio::test]
async fn a_witness_and_a_member_that_forget_together_cannot_shorten_the_log() {
    let mut rig = Rig::chained().await;
    rig.append_all(0..10).await;
    let old_ledger = rig.ledger(0).await;
    rig.running[1] = None;
    rig.append_all(10..30).await;

    rig.refound().await;
    rig.restart_with(&[&old_ledger, &old_ledger]);
    let reason = rig.witness(0).catch_up().await.unwrap_err();
    assert!(reason.message.contains("it waits for the witness at"), "{reason}");
    assert_eq!(rig.ticks.head().await.unwrap_err().code, Code::Unavailable);
    rig.start_witness(2);
    rig.assert_holds(0..30).await;
    rig.append_all(30..40).await;
}

#[tokio::test]
async fn a_witness_that_has_forgotten_a_tick_does_not_side_with_its_rival() {
    let mut rig = Rig::chained().await;
    rig.append_all(0..10).await;
    let old_ledger = rig.ledger(0).await;
    rig.append_all(10..11).await;
    let with_tick = rig.ledger(2).await;
    rig.refound().await;
    rig.restart_with(&[&old_ledger, &old_ledger, &old_ledger]);
    assert_eq!(rig.append(10, "rival").await, Appended::Won);
    let with_rival = rig.ledger(1).await;

    for peers in [[&with_rival, &with_tick], [&with_tick, &with_rival]] {
        rig.restart_with(&[&old_ledger, peers[0], peers[1]]);
        rig.assert_holds(0..11).await;
    }
    rig.append_all(11..20).await;
}

#[tokio::test]
async fn a_reader_does_not_count_a_witness_that_forgets_the_tick_before_another_holds_it() {
    let mut rig = Rig::chained().await;
    rig.append_all(0..10).await;
    let old_ledger = rig.ledger(0).await;
    rig.append_all(10..11).await;
    let with_tick = rig.ledger(0).await;
    rig.refound().await;

    // Only witness 0 has been reached by the offer of tick 10, and it tells a reader so.
    let long_enough = || tokio::time::sleep(std::time::Duration::from_millis(400));
    rig.restart_with(&[&with_tick]);
    let ticks = rig.ticks.clone();
    let reading = tokio::spawn(async move { ticks.read(10).await.unwrap() });
    long_enough().await;

    // It returns with an old disk and catches up. Only then does the offer reach witness 1, which is soon cut off.
    rig.restart_with(&[&old_ledger, &old_ledger, &old_ledger]);
    let caught_up = rig.ledger(0).await;
    rig.running = Default::default();
    fs::write(rig.path("witness", 1).join("ledger"), &with_tick).unwrap();
    rig.start_witness(1);
    long_enough().await;

    rig.restart_with(&[&caught_up, &old_ledger, &old_ledger]);
    assert_eq!(rig.append(10, "rival").await, Appended::Won);
    assert_eq!(reading.await.unwrap()[0], "rival");
}

#[tokio::test]
async fn a_reader_does_not_count_a_late_answer_of_a_witness_that_has_forgotten_the_tick() {
    let mut rig = Rig::chained().await;
    rig.append_all(0..10).await;
    let old_ledger = rig.ledger(0).await;
    rig.append_all(10..11).await;
    let with_tick = rig.ledger(0).await;
    rig.refound().await;
    rig.restart_with(&[&old_ledger, &old_ledger, &old_ledger]);
    let caught_up = rig.ledger(0).await;

    // Only witness 0 has been reached by the offer of tick 10. It tells a reader so, but its answer is delayed.
    let long_enough = || tokio::time::sleep(std::time::Duration::from_millis(250));
    rig.restart_with(&[&with_tick]);
    let (release, released) = watch::channel(false);
    let delayed = rig.witness_addresses[0].clone();
    let relay = relay_holding_back("tick 10", &delayed, released).await;
    // The reader's layout is the later one, or it would adopt that of the witnesses and begin its read again.
    let layout = ClusterLayout { version: 9, witnesses: rig.witness_addresses.clone(), ..ClusterLayout::default() };
    let layout = CurrentLayout::new(layout, ClusterId::named("test"))
        .resolving(move |address| if address == delayed { relay.clone() } else { address.into() });
    let ticks = Ticks::new(rig.etcd.clone(), Witnesses::connect(&layout));
    let reading = tokio::spawn(async move { ticks.read(10).await.unwrap() });
    long_enough().await;

    // It forgets the tick. Only then does the offer reach witness 1, whose answer comes first, and which is soon cut off.
    rig.running = Default::default();
    fs::write(rig.path("witness", 1).join("ledger"), &with_tick).unwrap();
    rig.start_witness(1);
    long_enough().await;
    release.send_replace(true);
    long_enough().await;

    rig.restart_with(&[&caught_up, &old_ledger, &old_ledger]);
    assert_eq!(rig.append(10, "rival").await, Appended::Won);
    assert!(String::from_utf8_lossy(&reading.await.unwrap()[0]).contains("rival"));
}

#[tokio::test]
async fn the_witnesses_stop_if_only_etcd_shows_that_they_have_lost_ticks() {
    let mut rig = Rig::chained().await;
    rig.append_all(0..3).await;
    let old_ledger = rig.ledger(0).await;
    rig.append_all(3..9).await;
    eventually(|| rig.ticks.trim(6)).await;
    rig.restart_with(&[&old_ledger, &old_ledger, &old_ledger]);

    // This sequencer has read none of the lost ticks.
    let layout = ClusterLayout { witnesses: rig.witness_addresses.clone(), ..ClusterLayout::default() };
    let layout = CurrentLayout::new(layout, ClusterId::named("test"));
    let ticks = TicksWithLayout::new(Ticks::new(rig.etcd.clone(), Witnesses::connect(&layout)), &layout);
    eventually(async || {
        let append = tokio::time::timeout(std::time::Duration::from_secs(5), ticks.append(3, "other".into()));
        assert!(!matches!(append.await, Ok(Ok(Appended::Won))), "the log went on without the ticks");
        let is_marked = |number| rig.path("witness", number).join("lost-history").exists();
        (0..3).any(is_marked).then_some(()).ok_or("no witness has stopped")
    })
    .await;
}

#[tokio::test]
async fn two_empty_witnesses_do_not_begin_a_new_log() {
    let mut rig = Rig::chained().await;
    rig.append_all(0..10).await;
    rig.ledger(2).await;
    rig.refound().await;
    rig.restart_with(&[&[], &[]]);
    assert!(rig.witnesses.know_no_ticks().await.is_err());
    eventually(|| rig.witnesses.declare_lost(&rig.witness_addresses[2])).await;
    assert_eq!(rig.ticks.head().await.unwrap_err().code, Code::Unavailable);

    rig.start_witness(2);
    rig.assert_holds(0..10).await;
}

#[tokio::test]
async fn a_witness_with_another_history_stops_and_keeps_it() {
    // The other history either branches off, or is a new log that has no index in common with the first any more.
    for is_new_log in [false, true] {
        let mut rig = Rig::chained().await;
        rig.append_all(0..10).await;
        let old_ledger = rig.ledger(0).await;
        rig.append_all(10..20).await;
        let survivor = rig.ledger(2).await;

        rig.refound().await;
        let ledger: &[u8] = if is_new_log { &[] } else { &old_ledger };
        rig.restart_with(&[ledger; 3]);
        for index in if is_new_log { 0 } else { 10 }..40 {
            assert_eq!(rig.append(index, "other").await, Appended::Won);
        }
        if is_new_log {
            eventually(|| rig.ticks.trim(30)).await;
            // A witness that has missed the trim learns of it with the next tick.
            assert_eq!(rig.append(40, "other").await, Appended::Won);
        }
        let others = [rig.ledger(0).await, rig.ledger(1).await];
        rig.restart_with(&[&others[0], &others[1], &survivor]);
        let failure = tokio::time::timeout(std::time::Duration::from_secs(120), rig.witness(2).failed()).await;
        assert_eq!(failure.expect("the witness stops").code, Code::Damaged);
        assert!(!rig.witness(2).is_in_step());

        rig.refound().await;
        rig.restart_with(&[&[], &[]]);
        rig.start_witness(2);
        rig.assert_holds(0..20).await;
    }
}

#[tokio::test]
async fn a_witness_that_has_missed_a_trim_catches_up_although_no_tick_follows() {
    let mut rig = Rig::new().await;
    rig.append_all(0..10).await;
    eventually(|| rig.witness(0).catch_up()).await;
    rig.running[0] = None;
    eventually(|| rig.ticks.trim(5)).await;
    rig.start_witness(0);
    eventually(|| rig.witness(0).catch_up()).await;
    rig.running[1] = None;
    rig.assert_holds(5..10).await;
}

#[tokio::test]
async fn a_damaged_ledger_is_mended_from_the_other_witnesses() {
    let mut rig = Rig::new().await;
    rig.append_all(0..30).await;
    eventually(|| rig.running[0].as_ref().unwrap().0.catch_up()).await;
    rig.running[0] = None;
    let ledger = rig.path("witness", 0).join("ledger");
    let mut bytes = fs::read(&ledger).unwrap();
    bytes[200] ^= 1;
    fs::write(&ledger, bytes).unwrap();

    for number in 0..3 {
        rig.stop_member(number).await;
    }
    rig.start_witness(0);
    eventually(|| rig.running[0].as_ref().unwrap().0.catch_up()).await;
    eventually(|| rig.running[1].as_ref().unwrap().0.catch_up()).await;
    rig.running[2] = None;
    rig.assert_holds(0..30).await;
}

#[tokio::test]
async fn witnesses_that_are_out_of_touch_do_not_count_as_having_caught_up() {
    let mut rig = Rig::new().await;
    rig.append_all(0..3).await;
    rig.running[0] = None;
    eventually(|| rig.witnesses.catch_up()).await;
    rig.running[1] = None;
    assert_eq!(rig.witnesses.catch_up().await.unwrap_err().code, Code::Unavailable);
}

#[tokio::test]
async fn a_witness_that_starts_from_an_old_layout_stops_waiting_for_the_witnesses_that_have_left() {
    let rig = Rig::new().await;
    let old_addresses: [String; 3] = reserve_addresses();
    let old = ClusterLayout { witnesses: old_addresses.clone(), ..ClusterLayout::default() };
    let layouts = [(); 3].map(|()| CurrentLayout::new(old.clone(), ClusterId::named("test")));
    let start = |number: usize| {
        let address = &old_addresses[number];
        let peers = Witnesses::connect(&layouts[number]);
        let clock = Arc::new(deltaflow_log::SystemClock);
        let witness = Witness::open(&rig.path("old", number), address.clone(), peers, rig.etcd.clone(), clock).unwrap();
        (Running::on(address, |listener, cluster| witness.clone().run(listener, cluster)), witness)
    };
    let [_first, _second, (_running, stays)] = [0, 1, 2].map(start);
    eventually(|| stays.catch_up()).await;
    // This leaves it time to ask the other two for the next tick.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;

    let [first, second, _] = rig.witness_addresses.clone();
    layouts[2].adopt(&ClusterLayout { version: 1, witnesses: [first, second, old_addresses[2].clone()], ..old });
    rig.append_all(0..1).await;
    eventually(|| stays.catch_up()).await;
}

#[tokio::test]
async fn a_witness_does_not_catch_up_from_a_peer_that_has_been_replaced() {
    let rig = Rig::new().await;
    let [stale, replaced, knowing, successor]: [String; 4] = reserve_addresses();
    let old = ClusterLayout { witnesses: [&stale, &replaced, &knowing].map(String::clone), ..ClusterLayout::default() };
    let new = ClusterLayout { version: 1, witnesses: [&stale, &successor, &knowing].map(String::clone), ..old.clone() };
    let open = |number: usize, address: &String, layout: &ClusterLayout| {
        let peers = Witnesses::connect(&CurrentLayout::new(layout.clone(), ClusterId::named("test")));
        let clock = Arc::new(deltaflow_log::SystemClock);
        Witness::open(&rig.path("other", number), address.clone(), peers, rig.etcd.clone(), clock).unwrap()
    };
    let _running = [(1, &replaced, &old), (2, &knowing, &new)].map(|(number, address, layout)| {
        Running::on(address, |listener, cluster| open(number, address, layout).run(listener, cluster))
    });
    let witness = open(0, &stale, &old);
    eventually(async || match witness.catch_up().await.unwrap_err() {
        reason if reason.message.contains(&successor) => Ok(()),
        reason => Err(reason),
    })
    .await;
}

#[tokio::test]
async fn the_log_goes_on_if_a_witness_dies_while_another_is_being_replaced() {
    let mut rig = Rig::new().await;
    let stores = ["a:1", "b:1", "c:1"].map(String::from).to_vec();
    let first = ClusterLayout { stores, witnesses: rig.witness_addresses.clone(), ..ClusterLayout::default() };
    let [address] = reserve_addresses();
    let mut second = ClusterLayout { version: 1, ..first.clone() };
    second.witnesses[0] = address.clone();

    let layout = CurrentLayout::new(first, ClusterId::named("test"));
    let witnesses = Witnesses::connect(&layout);
    let clock = Arc::new(deltaflow_log::SystemClock);
    let successor = Witness::open(&rig.path("witness", 3), address.clone(), witnesses.clone(), rig.etcd.clone(), clock);
    let _running = Running::on(&address, |listener, cluster| successor.unwrap().run(listener, cluster));
    let ticks = Arc::new(TicksWithLayout::new(Ticks::new(rig.etcd.clone(), witnesses.clone()), &layout));
    rig.ticks = ticks.clone();
    rig.append_all(0..10).await;
    rig.assert_holds(0..10).await;
    let stores = Stores::connect(&layout);
    eventually(|| ticks.propose(&second, &witnesses, &stores)).await;
    rig.append_all(10..11).await;

    // The tick that began the change must be read without the dead witness, and the next ends the change.
    rig.running[2] = None;
    tokio::time::timeout(std::time::Duration::from_secs(120), rig.ticks.read(10)).await.expect("it stands").unwrap();
    rig.append_all(11..20).await;
    rig.running[0] = None;
    rig.append_all(20..30).await;
    rig.assert_holds(0..30).await;
}

#[tokio::test]
async fn only_the_witness_whose_clock_is_outvoted_is_reported() {
    let mut rig = Rig::new().await;
    rig.running[1] = None;
    let address = rig.witness_addresses[1].clone();
    let stopped = Arc::new(ScriptedClock::new(CommitTime(7)));
    let witness =
        Witness::open(&rig.path("witness", 1), address.clone(), rig.witnesses.clone(), rig.etcd.clone(), stopped);
    let _running = Running::on(&address, |listener, cluster| witness.unwrap().run(listener, cluster));
    eventually(async || clock_error(&rig.witnesses, &address).await.ok_or("not reported")).await;
    assert_eq!(clock_error(&rig.witnesses, &rig.witness_addresses[0]).await, None);
}

#[tokio::test]
async fn the_log_goes_on_whatever_has_become_of_the_head_in_etcd() {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let mut rig = Rig::chained().await;
    rig.append_all(0..1).await;
    for (index, head) in (1..).zip(["500", "2x"]) {
        let ledger = rig.ledger(0).await;
        let body = serde_json::json!({"key": BASE64_STANDARD.encode("/deltaflow/test/head"), "value": BASE64_STANDARD.encode(head)});
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let put = || {
            http.post(format!("http://{}/v3/kv/put", rig.members[0].client)).header("host", "etcd.invalid").json(&body)
        };
        eventually(async || put().send().await?.error_for_status()).await;
        rig.restart_with(&[&ledger, &ledger, &ledger]);
        rig.append_all(index..index + 1).await;
    }
    rig.assert_holds(0..3).await;
}

fn large_tick(index: TickIndex) -> String {
    format!("{index:50000}")
}

/// Appends large ticks to a small etcd until it raises its alarm, and gives their number.
async fn filled_to_quota() -> (Rig, TickIndex) {
    let mut rig = Rig::new().await;
    rig.quota_bytes = Some(16 << 20);
    rig.refound().await;
    (0..3).for_each(|number| rig.start_witness(number));
    let is_full = async || {
        let status = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let status = status.post(format!("http://{}/v3/maintenance/status", rig.members[0].client));
        status.header("host", "etcd.invalid").send().await.unwrap().text().await.unwrap().contains("NOSPACE")
    };
    let mut filled = 0;
    loop {
        match rig.ticks.append(filled, large_tick(filled).into()).await.unwrap() {
            Appended::InDoubt if is_full().await => break,
            Appended::InDoubt => {}
            _ => filled += 1,
        }
    }
    (rig, filled)
}

#[tokio::test]
async fn the_log_goes_on_after_etcd_has_reached_its_quota_and_the_witnesses_keep_every_tick() {
    let (rig, filled) = filled_to_quota().await;
    // The log trims nothing, so these ticks fill etcd once more.
    let appending = async {
        for index in filled..2 * filled {
            assert_eq!(rig.append(index, &large_tick(index)).await, Appended::Won);
        }
    };
    tokio::select! {
        () = rig.etcd.keep_small(&rig.witnesses) => unreachable!("it never returns"),
        () = appending => {}
    }
    assert_eq!(rig.append(1, "a stale sequencer's").await, Appended::Lost);
    assert_eq!(rig.ticks.read(0).await.unwrap()[0], large_tick(0));
}

#[tokio::test]
async fn a_paused_member_does_not_keep_etcd_at_its_quota() {
    let (rig, filled) = filled_to_quota().await;
    let pause = format!("kill -STOP {}", rig.processes[2].as_ref().unwrap().id().unwrap());
    assert!(Command::new("sh").args(["-c", &pause]).status().unwrap().success());
    let tick = large_tick(filled);
    // This takes about three seconds, and a member has a minute to rewrite its database.
    let appending = tokio::time::timeout(std::time::Duration::from_secs(55), rig.append(filled, &tick));
    tokio::select! {
        () = rig.etcd.keep_small(&rig.witnesses) => unreachable!("it never returns"),
        appended = appending => assert_eq!(appended, Ok(Appended::Won)),
    }
}

#[tokio::test]
async fn a_recorded_time_is_resumed_only_if_it_is_not_ahead_of_the_clock() {
    let folder = TempDir::new().unwrap();
    let [address] = reserve_addresses();
    let peers = Witnesses::connect(&CurrentLayout::new(ClusterLayout::default(), ClusterId::named("test")));
    let etcd = Etcd::new(&[format!("http://{address}")], "test");
    let day = |number: u64| CommitTime(number * 86_400_000);
    let witness = Witness::open(folder.path(), address, peers, etcd, Arc::new(ScriptedClock::new(day(2)))).unwrap();
    witness.resume_time(day(3));
    assert_eq!(witness.kept_time(), None);
    witness.resume_time(day(1));
    assert!((day(1)..day(2)).contains(&witness.kept_time().unwrap()));
}
