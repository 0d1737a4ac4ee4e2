//! The short run of the fault suite in `testing/faults/`, which `docs/internals/faults.md` describes.

use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};

use deltaflow_faults::{Options, Promise, Shape, run};

#[test]
fn one_process_keeps_its_promises() {
    keeps_its_promises(Options { drives: can_mount(), ..options(Shape::Serve, 1) });
}

#[test]
fn a_cluster_keeps_its_promises() {
    keeps_its_promises(Options { isolate: can_isolate(), drives: can_mount(), ..options(Shape::Cluster, 2) });
}

#[test]
fn a_cluster_with_replicas_of_several_processes_keeps_its_promises() {
    keeps_its_promises(Options { secure: true, ..options(Shape::WideCluster, 3) });
}

/// Under this budget, every view and change of more than 8 KiB is kept, sent and saved as sorted runs.
#[test]
fn a_cluster_with_little_memory_keeps_its_promises() {
    keeps_its_promises(Options { memory: "32MiB".to_owned(), seconds: 45, ..options(Shape::Cluster, 6) });
}

#[test]
fn a_worker_whose_disk_fills_while_state_is_spilled_costs_no_view() {
    if !can_mount() {
        return deltaflow_tests::skipping::skip("filling a disk needs root and loop devices");
    }
    let faults = vec!["full-worker".to_owned()];
    let memory = "16MiB".to_owned();
    keeps_its_promises(Options { faults, memory, drives: true, seconds: 0, ..options(Shape::Cluster, 5) });
}

#[test]
fn replicas_of_one_shard_start_beside_a_node_that_is_hung_full_or_partly_cut_off() {
    keeps_its_promises_beside_an_ill_node(options(Shape::WideCluster, 23));
}

#[test]
fn replicas_of_several_shards_start_beside_a_node_that_is_hung_full_or_partly_cut_off() {
    keeps_its_promises_beside_an_ill_node(options(Shape::Shards, 24));
}

#[test]
fn one_process_recovers_from_damaged_and_missing_files_of_state() {
    keeps_its_promises(with_harm_to_state(options(Shape::Serve, 6)));
}

#[test]
fn a_cluster_recovers_from_damaged_and_missing_files_of_state() {
    keeps_its_promises(with_harm_to_state(options(Shape::Cluster, 7)));
}

#[test]
fn a_cluster_changes_its_shards_stores_and_etcd_nodes_amid_failures() {
    let faults = ["reshard", "replace-store", "move-etcd"].map(String::from).into();
    keeps_its_promises(Options { faults, isolate: can_isolate(), seconds: 60, ..options(Shape::Shards, 14) });
}

#[test]
fn a_cluster_keeps_its_promises_when_nodes_share_a_disk_and_a_clock() {
    let faults = ["forgetful-machine", "wrong-machine-clock"].map(String::from).into();
    keeps_its_promises(Options { faults, seconds: 25, ..options(Shape::Cluster, 22) });
}

#[test]
fn a_cluster_keeps_its_promises_while_each_zone_is_lost() {
    let faults = vec!["lose-zone".into()];
    keeps_its_promises(Options { faults, isolate: can_isolate(), seconds: 0, ..options(Shape::Zones, 25) });
}

#[test]
fn a_sequencer_that_cannot_reach_etcd_does_not_say_that_it_has_caught_up() {
    if !can_isolate() {
        return deltaflow_tests::skipping::skip("cutting a path needs root and network namespaces");
    }
    let faults = vec!["cut-from-etcd".to_owned()];
    keeps_its_promises(Options { faults, isolate: true, seconds: 0, rate: 500, ..options(Shape::Cluster, 41) });
}

#[test]
fn a_gateway_that_has_missed_two_resizes_catches_up() {
    let faults = vec!["missed-resizes".to_owned()];
    keeps_its_promises(Options { faults, seconds: 0, rate: 500, ..options(Shape::Cluster, 42) });
}

#[test]
fn all_the_stores_of_a_lost_zone_are_replaced() {
    let faults = vec!["replace-zone".to_owned()];
    keeps_its_promises(Options { faults, seconds: 0, rate: 500, ..options(Shape::Zones, 43) });
}

#[test]
fn a_subscriber_outlasts_the_absence_of_every_worker() {
    let faults = vec!["no-workers".to_owned()];
    keeps_its_promises(Options { faults, seconds: 0, rate: 500, ..options(Shape::Cluster, 44) });
}

#[test]
fn a_cluster_is_upgraded_and_rolled_back_amid_failures() {
    keeps_its_promises(Options { faults: vec!["upgrade".into()], seconds: 10, ..options(Shape::Shards, 20) });
}

#[test]
fn a_backup_of_one_process_is_restored_into_a_cluster_amid_failures() {
    keeps_its_promises(Options {
        faults: vec!["restore-into-cluster".into()],
        seconds: 5,
        ..options(Shape::Serve, 21)
    });
}

#[test]
fn a_cluster_is_recovered_to_the_moments_at_which_its_nodes_crashed() {
    let faults = vec!["recover-moment".to_owned()];
    keeps_its_promises(Options { faults, seconds: 15, rate: 1_000, ..options(Shape::Cluster, 45) });
}

#[test]
fn one_process_does_not_follow_a_clock_that_jumps_ahead() {
    keeps_its_promises(Options { faults: vec!["clock-jump".to_owned()], seconds: 0, ..options(Shape::Serve, 9) });
}

#[test]
fn a_backfill_ends_right_although_its_workers_crash() {
    let faults = vec!["crash-backfilling".to_owned()];
    keeps_its_promises(Options { faults, seconds: 0, rate: 1_000, ..options(Shape::Cluster, 14) });
}

#[test]
fn hostile_tokens_end_no_process_and_stop_no_other_client() {
    let faults = vec!["hostile-tokens".to_owned()];
    keeps_its_promises(Options { faults, secure: true, seconds: 0, ..options(Shape::Cluster, 13) });
}

#[test]
fn expensive_views_stay_within_memory_and_are_never_wrong() {
    let faults = vec!["expensive-views".to_owned()];
    keeps_its_promises(Options { faults, seconds: 0, rate: 1_000, ..options(Shape::Serve, 6) });
}

#[test]
fn the_suite_notices_when_acknowledged_batches_are_lost() {
    let out = tempfile::tempdir().unwrap();
    let faults = vec!["lose-every-disk".to_owned()];
    let verdict = run(&Options { faults, seconds: 0, out: out.path().into(), ..options(Shape::Serve, 4) }).unwrap();
    assert!(verdict.violations.iter().any(|violation| violation.promise == Promise::RightAnswer), "{verdict}");
}

#[test]
fn the_suite_notices_when_batches_are_acknowledged_unsynced() {
    if !can_mount() {
        return deltaflow_tests::skipping::skip("cutting a disk's power needs root and loop devices");
    }
    let out = tempfile::tempdir().unwrap();
    let faults = vec!["lying-disks".to_owned()];
    let options = Options { faults, drives: true, seconds: 0, out: out.path().into(), ..options(Shape::Serve, 0) };
    assert!(!run(&options).unwrap().violations.is_empty());
}

fn keeps_its_promises(options: Options) {
    let verdict = run(&options).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
}

fn keeps_its_promises_beside_an_ill_node(options: Options) {
    if !can_mount() || !can_isolate() {
        return deltaflow_tests::skipping::skip("these faults need root, loop devices and network namespaces");
    }
    let faults = ["hung-amid-starts", "full-amid-starts", "cut-amid-starts"].map(String::from).into();
    keeps_its_promises(Options { faults, isolate: true, drives: true, ..options });
}

/// The budget is so small that nearly every page is read from a file each time that it is needed.
fn with_harm_to_state(options: Options) -> Options {
    let faults = ["rot-state", "rot-state", "lose-state-file"].map(String::from).into();
    Options { faults, memory: "1MiB".to_owned(), seconds: 30, ..options }
}

fn options(shape: Shape, seed: u16) -> Options {
    Options {
        bin: Some(env!("CARGO_BIN_EXE_deltaflow").into()),
        next_bin: None,
        http: Vec::new(),
        token: None,
        authority: None,
        secure: false,
        shape,
        isolate: false,
        drives: false,
        bucket: None,
        kafka: None,
        faults: Vec::new(),
        seed: seed.into(),
        seconds: 90,
        rate: 5_000,
        memory: "1GiB".to_owned(),
        bystander_ms: 60_000,
        base_port: free_ports(),
        out: env!("CARGO_TARGET_TMPDIR").into(),
    }
}

/// Finds 150 free ports in a row, below those that the kernel hands out. No range is offered twice, since a run that
/// has been given one may not be listening yet.
fn free_ports() -> u16 {
    static NEXT: AtomicU16 = AtomicU16::new(28_100);
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut bases = std::iter::repeat_with(|| NEXT.fetch_add(150, Ordering::Relaxed)).take_while(|&base| base < 32_600);
    bases.find(|&base| (base..base + 150).all(is_free)).unwrap()
}

fn can_isolate() -> bool {
    is_allowed("nft add table inet trial && tc qdisc add dev lo root tbf rate 1mbit burst 16k latency 1s")
}

fn can_mount() -> bool {
    is_allowed("truncate --size 8M image && mkfs.ext4 -q image && mount -o loop image .")
}

/// Being root is not enough in a container, so we try, where it can leave no trace.
fn is_allowed(script: &str) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let trial = Command::new("unshare").args(["--net", "--mount", "sh", "-c", script]).current_dir(&folder).output();
    trial.is_ok_and(|trial| trial.status.success())
}
