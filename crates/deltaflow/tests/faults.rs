//! The short run of the fault suite in `faults/`, which `docs/faults.md` describes.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use deltaflow_faults::{Options, Promise, Shape, run};

#[test]
fn one_process_keeps_its_promises() {
    keeps_its_promises(options(Shape::Serve, 1));
}

#[test]
fn a_cluster_keeps_its_promises() {
    keeps_its_promises(Options { isolate: can_isolate(), ..options(Shape::Cluster, 2) });
}

#[test]
fn a_cluster_with_cells_of_several_processes_keeps_its_promises() {
    keeps_its_promises(options(Shape::WideCluster, 3));
}

#[test]
fn the_suite_notices_when_acknowledged_batches_are_lost() {
    let out = tempfile::tempdir().unwrap();
    let faults = vec!["lose-every-disk".to_owned()];
    let verdict = run(&Options { faults, seconds: 0, out: out.path().into(), ..options(Shape::Serve, 4) }).unwrap();
    assert!(verdict.violations.iter().any(|violation| violation.promise == Promise::RightAnswer), "{verdict}");
}

fn keeps_its_promises(options: Options) {
    let verdict = run(&options).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}");
}

fn options(shape: Shape, seed: u16) -> Options {
    Options {
        bin: Some(env!("CARGO_BIN_EXE_deltaflow").into()),
        http: Vec::new(),
        token: None,
        shape,
        isolate: false,
        faults: Vec::new(),
        seed: seed.into(),
        seconds: 90,
        rate: 5_000,
        memory: "1GiB".to_owned(),
        base_port: free_ports(seed),
        out: env!("CARGO_TARGET_TMPDIR").into(),
    }
}

/// Fifty in a row, below those that the kernel hands out. Each test looks in places of its own.
fn free_ports(test: u16) -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    (30_500 + 50 * test..32_700).step_by(250).find(|&base| (base..base + 50).all(is_free)).unwrap()
}

/// Being root is not enough in a container.
fn can_isolate() -> bool {
    let is_root = fs::metadata("/proc/self").is_ok_and(|process| process.uid() == 0);
    let trial = ["--net", "--mount", "nft", "add table inet trial"];
    is_root && Command::new("unshare").args(trial).status().is_ok_and(|status| status.success())
}
