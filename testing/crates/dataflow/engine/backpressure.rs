//! A view whose work never ends, beside one that has little to do.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{Command, EngineReport, Install, MemoryBudget, Opening};
use deltaflow_ir::{Graph, Losers, Node, NodeId, Ranking, Route, RoutedInput, Selection, Top, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, Field, Op, SortKey, Table, TableId, Type, Value, ViewId};

use crate::recompute::Rows;
use crate::replica::Replica;

const BUDGET_BYTES: usize = 64 << 20;
const BYSTANDER: ViewId = ViewId(0);
const EXPENSIVE: ViewId = ViewId(1);

/// The engine has a table of numbers, a view of that table, and a view of the greatest of the series that count up to
/// each number. Making a series is far cheaper than sorting it, and one worker sorts what all of them make.
fn start(processes: usize, threads: usize, folder: &tempfile::TempDir) -> Replica {
    let field = Field { name: String::new(), ty: Type::Int8, nullable: false };
    let table = Table { append_only: true, ..Table::new(TableId(0), "", vec![field]) };
    let mut graph = Graph::default();
    let numbers = graph.add(Node::Table(table));
    let series = graph.add(Node::Series { input: numbers, count: 0 });
    let order = vec![SortKey { column: 1, descending: true, nulls_first: true }];
    let top = Top {
        group: Vec::new(),
        order,
        limit: 1,
        ranking: Ranking::RowNumber,
        losers: Losers::Forgotten,
        expiry: None,
    };
    let greatest = graph.add(Node::Top { input: RoutedInput { node: series, route: Route::Hash(Vec::new()) }, top });

    let view = |id, node: NodeId| {
        (id, ViewPlan { rows: Selection { node, instance: vec![] }, errors: vec![] }, Opening::Content)
    };
    let mut replica =
        Replica::start(processes, threads, &MemoryBudget::new(BUDGET_BYTES, folder.path().into()), Vec::new());
    replica.send(Command::Tick { time: CommitTime(1), batches: Vec::new() });
    let views = vec![view(BYSTANDER, numbers), view(EXPENSIVE, greatest)];
    replica.send(Install { graph, tables: vec![numbers], views, ..Install::default() }.into());
    replica.await_views(CommitTime(1), &mut BTreeMap::from([(BYSTANDER, Rows::new()), (EXPENSIVE, Rows::new())]));
    replica
}

fn insert(replica: &mut Replica, time: u64, numbers: impl Iterator<Item = i64>) {
    let numbers = Vec::from_iter(numbers);
    let rows = Chunk::new(vec![numbers.clone().into()], vec![1; numbers.len()]);
    replica.send(Command::Tick { time: CommitTime(time), batches: vec![(TableId(0), Op::Upsert, rows)] });
}

#[test]
fn an_endless_view_queues_little_and_delays_no_other() {
    for (processes, threads) in [(1, 1), (1, 3), (2, 2)] {
        let folder = tempfile::tempdir().unwrap();
        let mut replica = start(processes, threads, &folder);
        insert(&mut replica, 2, (1..20).map(|number| number << 50));
        let mut contents = BTreeMap::from([(BYSTANDER, Rows::new())]);
        replica.await_views(CommitTime(2), &mut contents);

        // Statistics are published about once a second.
        let began = Instant::now();
        for time in (3..).take_while(|_| began.elapsed() < Duration::from_secs(3)) {
            insert(&mut replica, time, std::iter::empty());
            replica.await_views(CommitTime(time), &mut contents);
            let queued = replica.longest_queue_bytes();
            assert!(queued < BUDGET_BYTES / 4, "{queued} bytes are queued with {processes} x {threads} workers");
        }
    }
}

#[test]
fn a_view_that_falls_behind_by_more_than_memory_holds_catches_up_rightly() {
    const LONG: i64 = 20_000_000;
    let folder = tempfile::tempdir().unwrap();
    let mut replica = start(1, 2, &folder);
    insert(&mut replica, 2, [LONG].into_iter());
    // These make no series, but take 32 MB while they wait, where the two workers' queues have 8.
    (3..23).for_each(|time| insert(&mut replica, time, (0..100_000).map(|row| -row)));
    insert(&mut replica, 23, [LONG + 1].into_iter());

    let mut greatest = Vec::new();
    while greatest.len() < 2 {
        let EngineReport::Completed { time, views } = replica.next_report() else { continue };
        for (_, changes) in views.into_iter().filter(|(view, _)| *view == EXPENSIVE) {
            let changes = changes.into_changes();
            let added = changes.rows.filter(|row| changes.rows.diffs()[row] > 0);
            greatest.extend(added.column(1).iter().map(|value| (time.0, value.to_value())));
        }
    }
    assert_eq!(greatest, [(2, Value::Word(LONG)), (23, Value::Word(LONG + 1))]);
}
