use deltaflow_ir::Node;
use deltaflow_model::DiskSpace;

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
        work: Default::default(),
        rows: 0,
        bytes: (state_mib * MIB / 4) as usize,
        key_table_bytes: 0,
        spilled_bytes: (state_mib * MIB / 4 * 3) as usize,
        waiting_bytes: (waiting_mib * MIB) as usize,
        compaction_lag: Duration::ZERO,
        is_backfilling: false,
        lacks_room: false,
        absorbed: 0,
    };
    let nodes = nodes.iter().enumerate().map(stats).collect();
    let disk = Some(DiskSpace { total_bytes: 1 << 40, free_bytes: free_disk_mib * MIB });
    Usage::new(nodes, memory(4, 50, 1), disk)
}

fn memory(budget_mib: u64, resident_mib: u64, unspillable_mib: u64) -> MemoryUse {
    MemoryUse {
        budget_bytes: budget_mib * MIB,
        resident_bytes: resident_mib * MIB,
        unspillable_bytes: unspillable_mib * MIB,
    }
}

/// The second at which each view is stopped, if it is stopped as soon as it is blamed and the `usage` never changes. View
/// 1 has node 1, and so on, and node 0 is a table.
fn stopped(usage: &Usage, seconds: u64, is_replaying: bool) -> Vec<(u64, u64)> {
    let nodes = Vec::from_iter((0..usage.nodes.len()).map(node));
    let mut footprints = Vec::from_iter((0..).map(ViewId).zip(nodes.chunks(1)).skip(1));
    let mut last_resort = LastResort::default();
    let mut stopped = Vec::new();
    for second in 0..seconds {
        let usages = std::slice::from_ref(usage);
        let troubles =
            last_resort.review(Duration::from_secs(second), usages, &footprints, &HashSet::new(), is_replaying);
        let blamed = footprints.extract_if(.., |(view, _)| troubles.iter().any(|(blamed, _)| blamed == view));
        stopped.extend(blamed.map(|(view, _)| (view.0, second)));
    }
    stopped
}

/// Which of three views is blamed. They all share node 0, and the last also has node 1.
fn blamed(usage: &Usage) -> Option<(u64, Cause)> {
    let both = [node(0), node(1)];
    let footprints = [(ViewId(1), &both[..1]), (ViewId(2), &both[..1]), (ViewId(3), &both[..])];
    let troubles = LastResort::default().review(HOUR, std::slice::from_ref(usage), &footprints, &HashSet::new(), false);
    troubles.first().map(|(view, trouble)| (view.0, trouble.cause))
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
    let full = Usage::new(usage(0, &[(100, 0), (200, 0)]).nodes, memory(4, 350, 300), None);
    assert_eq!(blamed(&full), Some((3, Cause::Memory)));
}

#[test]
fn views_that_fill_the_disk_together_are_stopped_in_turn_but_not_if_something_else_has_filled_it() {
    let on_disk = |total_mib, free_mib| {
        let disk = Some(DiskSpace { total_bytes: total_mib * MIB, free_bytes: free_mib * MIB });
        stopped(&Usage::new(usage(0, &[(1, 0), (160, 0), (180, 0), (170, 0)]).nodes, memory(4, 50, 1), disk), 20, false)
    };
    assert_eq!(on_disk(600, 80), [(2, 0), (3, 4)]);
    assert_eq!(on_disk(800, 280), []);
    assert_eq!(on_disk(6000, 0), []);
}

#[test]
fn a_process_is_short_of_memory_only_if_it_is_over_its_budget_and_state_has_a_part_in_that() {
    let at = |resident_mib, unspillable_mib| shortage(memory(1024, resident_mib, unspillable_mib));
    assert_eq!([at(1000, 900), at(1072, 400), at(1500, 100)], [None; 3]);
    assert_eq!([at(1030, 600), at(1080, 200)], [Some(Shortage::Short); 2]);
    assert_eq!(at(1080, 600), Some(Shortage::Critical));
    assert_eq!(shortage(memory(16, 400, 200)), None, "a tiny budget only forces spilling");
}

#[test]
fn views_are_stopped_for_memory_once_holding_back_input_has_not_helped_unless_the_tables_hold_more() {
    let with = |table_mib, unspillable_mib| {
        let nodes = usage(0, &[(table_mib, 0), (100, 0), (120, 0), (110, 0), (90, 0)]).nodes;
        Usage::new(nodes, memory(256, 275, unspillable_mib), None)
    };
    assert_eq!(stopped(&with(1, 60), 12, false), [(2, 5), (3, 11)]);
    assert_eq!(stopped(&with(1, 60), 12, true), []);
    assert_eq!(stopped(&with(1, 150), 12, true), [(2, 0), (3, 4)]);
    assert_eq!(stopped(&with(500, 150), 12, false), []);
}

#[test]
fn a_replica_that_reads_no_more_ticks_does_not_count_as_replaying_however_far_behind_it_is() {
    let mut last_resort = LastResort::default();
    let head = CommitTime(1_000_000);
    let positions = [100, 200, 200, 200, 300, head.0].map(CommitTime);
    assert_eq!(positions.map(|it| last_resort.is_replaying(it, head)), [true, true, false, false, true, false]);
}

#[test]
fn queries_are_stopped_before_a_costlier_view_if_that_frees_enough() {
    let blamed = |query_mib| {
        let nodes = usage(0, &[(200, 0), (200, 0), (query_mib, 0), (query_mib, 0), (query_mib, 0)]).nodes;
        let usage = Usage::new(nodes, memory(256, 275, 150), None);
        // The last query also uses a node of the view, and stopping it would not free that.
        let nodes = [vec![node(0), node(1)], vec![node(2)], vec![node(3)], vec![node(0), node(4)]];
        let footprints = Vec::from_iter((1..).map(ViewId).zip(nodes.iter().map(Vec::as_slice)));
        let queries = HashSet::from([2, 3, 4].map(ViewId));
        let troubles = LastResort::default().review(HOUR, &[usage], &footprints, &queries, false);
        Vec::from_iter(troubles.iter().filter(|(view, _)| *view != Trouble::WHOLE_REPLICA).map(|(view, _)| view.0))
    };
    assert_eq!(blamed(40), [4, 3]);
    assert_eq!(blamed(4), [1]);
}

#[test]
fn a_late_view_is_stopped_only_when_its_input_outgrows_the_disk_or_the_log() {
    let is_stopped = |free_mib, waiting_mib, log_mib| {
        let usage = usage(free_mib, &[(0, 50_000), (0, waiting_mib)]);
        lag_trouble(&usage, &[node(1)], HOUR, log_mib * MIB, MAX_HELD_LOG_BYTES).is_some()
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
