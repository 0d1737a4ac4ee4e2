use deltaflow_dataflow::NodeStats;
use deltaflow_ir::Node;

use super::*;

const MIB: u64 = 1 << 20;
const HOUR: Duration = Duration::from_secs(3600);

fn node(number: usize) -> NodeId {
    Node::Constant { layouts: Vec::new(), rows: vec![Vec::new(); number] }.id()
}

/// A process with a budget of 4 MiB, whose nodes 0, 1 and so on each have this many MiB of state and of waiting input.
fn usage(free_disk_mib: u64, nodes: &[(u64, u64)]) -> Usage {
    let stats = |(number, &(state_mib, waiting_mib))| NodeStats {
        node: node(number),
        busy: Duration::ZERO,
        updates: 0,
        rows: 0,
        bytes: 0,
        spilled_bytes: (state_mib * MIB) as usize,
        waiting_bytes: (waiting_mib * MIB) as usize,
        compaction_lag: Duration::ZERO,
        absorbed: 0,
    };
    let nodes = nodes.iter().enumerate().map(stats).collect();
    Usage { nodes, used_bytes: MIB, budget_bytes: 4 * MIB, free_disk_bytes: Some(free_disk_mib * MIB) }
}

/// Which of three views is blamed. They all share node 0, and the last also has node 1.
fn blamed(usage: &Usage) -> Option<(u64, Cause)> {
    let both = [node(0), node(1)];
    let footprints = [(ViewId(1), &both[..1]), (ViewId(2), &both[..1]), (ViewId(3), &both[..])];
    state_trouble(usage, &footprints).map(|(view, trouble)| (view.0, trouble.cause))
}

#[test]
fn only_a_view_that_holds_most_of_the_state_and_more_than_is_left_is_blamed_for_the_disk() {
    assert_eq!(blamed(&usage(900, &[(300, 0), (900, 0)])), Some((3, Cause::Disk)));
    assert_eq!(blamed(&usage(1100, &[(300, 0), (900, 0)])), None);
    assert_eq!(blamed(&usage(0, &[(1200, 0), (30, 0)])), None);
}

#[test]
fn a_small_view_is_not_blamed_for_a_full_disk_until_it_fills_memory() {
    assert_eq!(blamed(&usage(0, &[(1, 0), (40, 0)])), None);
    assert_eq!(blamed(&Usage { used_bytes: 300 * MIB, ..usage(0, &[(100, 0), (200, 0)]) }), Some((3, Cause::Memory)));
}

#[test]
fn a_late_view_is_stopped_only_when_its_input_outgrows_the_disk_or_the_log() {
    let is_stopped = |free_mib, waiting_mib, log_mib| {
        let usage = usage(free_mib, &[(0, 50_000), (0, waiting_mib)]);
        lag_trouble(&usage, &[node(1)], HOUR, log_mib * MIB).is_some()
    };
    assert!(!is_stopped(10_000, 4000, 4000));
    assert!(is_stopped(7000, 4000, 4000));
    assert!(!is_stopped(0, 100, 100));
    assert!(is_stopped(1_000_000, 0, 20_000));
}

#[test]
fn the_volume_of_the_log_counts_rows_and_ticks_and_outlasts_what_is_forgotten() {
    let mut volume = LogVolume::default();
    (0..2000).for_each(|tick| volume.note_tick(CommitTime(50 * tick), 1000));
    volume.forget_before(CommitTime(30_000));
    assert_eq!(volume.marks.len(), 70);
    assert_eq!(volume.between(CommitTime(30_000), CommitTime(80_000)), 1000 * (TICK_BYTES + 1000));
    assert_eq!(volume.between(CommitTime(80_000), CommitTime(30_000)), 0);
}
