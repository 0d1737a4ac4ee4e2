//! Runs every stateful operator under random changes, and compares each view at each time with a plain recomputation.
//!
//! The oracle test does the same from SQL. This one has no planner in between, so it can aim at what the operators
//! find hard: hot keys that span pages, ties, and replicas of several processes.

mod backpressure;
mod first_content;
mod recompute;
mod replica;

use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_dataflow::{Command, EngineReport, Install, MemoryBudget, Opening};
use deltaflow_ir::{
    Expiry, Graph, JoinKind, Losers, Node, NodeId, Ranking, Route, RoutedInput, Selection, Top, ViewPlan,
};
use deltaflow_model::{Chunk, CommitTime, Field, Op, SortKey, Table, TableId, Type, Value, ViewId};
use deltaflow_scalar::{Expr, Map};
use fastrand::Rng;

use self::recompute::{Rows, Tables, recompute};
use self::replica::Replica;

/// Each table has a group, a small number, an event time and a later time.
const EVENT_TIME: usize = 2;
const RETENTION: Duration = Duration::from_millis(900);

fn table(id: u64, key: &[usize], append_only: bool) -> Table {
    let field = |ty| Field { name: String::new(), ty, nullable: true };
    Table {
        key: key.into(),
        append_only,
        event_time: Some(EVENT_TIME),
        retention: Some(RETENTION),
        ..Table::new(TableId(id), "", [Type::Text, Type::Int8, Type::TimestampTz, Type::TimestampTz].map(field).into())
    }
}

/// Returns the graph, its tables, and the nodes to watch.
fn plan(tables: &[Table; 3]) -> (Graph, Vec<NodeId>, Vec<NodeId>) {
    let mut graph = Graph::default();
    let [events, keyed, multiset] = tables.clone().map(|table| graph.add(Node::Table(table)));
    let by = |node, columns: &[usize]| RoutedInput { node, route: Route::Hash(columns.into()) };
    let mut views = vec![events, keyed, multiset];

    let timely = graph.add(Node::Temporal { input: multiset });
    let by_event_time = Expiry { column: EVENT_TIME, retention: RETENTION };
    let expiry = Some(by_event_time);
    let arranged = graph.add(Node::Arrange { input: by(events, &[0]), key: vec![0], expiry, is_ordered: false });
    let sums = graph.add(Node::Sum { input: by(timely, &[0]), keys: 1, widened: 0 });
    views.extend([timely, sums, graph.add(Node::Distinct { input: by(timely, &[0, 1]) })]);
    for is_start in [false, true] {
        let mut dated = |length_ms: i64| {
            let end = Expr::Column(EVENT_TIME, Type::TimestampTz).shift(Expr::bigint(1000 * length_ms));
            let [from, until] = if is_start { [end, Expr::bigint(i64::MAX)] } else { [Expr::bigint(i64::MIN), end] };
            let project = vec![Expr::Column(0, Type::Text), Expr::Column(1, Type::Int8), from, until];
            graph.add(Node::Map { input: multiset, map: Map { filter: Vec::new(), project } })
        };
        let [input, longest] = [299, 300].map(&mut dated);
        let shortest = dated(50);
        let longer = graph.add(Node::Temporal { input: longest });
        views.push(graph.add(Node::SharedTemporal { input, longer, sooner_ms: 1 }));
        views.push(graph.add(Node::SharedTemporal { input: shortest, longer, sooner_ms: 250 }));
    }
    for kind in [JoinKind::Inner, JoinKind::Semi, JoinKind::Anti, JoinKind::Left] {
        views.extend([keyed, sums].map(|right| graph.add(Node::Join { left: arranged, right, kind })));
    }
    // Both sides of this join expire, and the rows of one are also replaced and deleted.
    let left = graph.add(Node::Arrange { input: by(events, &[0, 1]), key: vec![0, 1], expiry, is_ordered: false });
    let right = graph.add(Node::Arrange { input: by(keyed, &[0, 1]), key: vec![0, 1], expiry, is_ordered: false });
    views.push(graph.add(Node::Join { left, right, kind: JoinKind::Inner }));
    let outlasting = Losers::Outlasting(by_event_time);
    let kinds = [
        (multiset, 1, true, Losers::Kept),
        (events, 1, true, outlasting),
        (events, EVENT_TIME, false, outlasting),
        (events, EVENT_TIME, true, Losers::Forgotten),
    ];
    for (input, column, descending, losers) in kinds {
        for (ranking, limit) in
            [(Ranking::RowNumber, 1), (Ranking::RowNumber, 4), (Ranking::Rank, 3), (Ranking::DenseRank, 2)]
        {
            let group = vec![0];
            let order = vec![SortKey { column, descending, nulls_first: true }];
            let top = |losers| Top { group: group.clone(), order: order.clone(), limit, ranking, losers, expiry };
            let among_winners = if losers == outlasting { Losers::Kept } else { losers };
            let own = if ranking == Ranking::RowNumber { losers } else { among_winners };
            let local = graph.add(Node::Top { input: RoutedInput { node: input, route: Route::Stay }, top: top(own) });
            let global = graph.add(Node::Top { input: by(local, &[0]), top: top(among_winners) });
            views.push(graph.add(Node::Top { input: by(input, &[0]), top: top(own) }));
            let input = RoutedInput { node: global, route: Route::Stay };
            views.push(graph.add(Node::Number { input, group, order, ranking }));
        }
    }
    (graph, vec![events, keyed, multiset], views)
}

fn random_batch(random: &mut Rng, table: &Table, held: &Rows, now: CommitTime) -> (Op, Vec<Vec<Value>>) {
    let count = random.choice([0, 3, 40, 700]).unwrap();
    if !table.append_only && (random.u32(..3) < 1) {
        let doomed = random.choose_multiple(held.keys(), count);
        return (Op::Delete, doomed.iter().chain(doomed.iter().take(5)).map(|&row| row.clone()).collect());
    }
    let mut row = || {
        let group = if random.bool() { 0 } else { random.usize(0..200) };
        let number = if random.u32(..500) < 1 { Value::Null } else { random.i64(0..60).into() };
        let event_time = (now.0 as i64 / 20 + random.i64(-50..10)) * 20_000;
        let later = event_time + random.i64(-1..4) * 200_500;
        vec![
            format!("group {group:0width$}", width = group % 20).as_str().into(),
            number,
            event_time.into(),
            later.into(),
        ]
    };
    (Op::Upsert, (0..count).map(|_| row()).collect())
}

/// Views are added halfway, and the replica is twice replaced by one restored from a checkpoint. Every seventh tick comes
/// after an outage.
fn check(seed: u64, processes: usize, threads: usize, outage_ms: u64) {
    let mut random = Rng::with_seed(seed);
    let folder = tempfile::tempdir().unwrap();
    let memory = MemoryBudget::new(if seed.is_multiple_of(2) { 1 << 20 } else { usize::MAX }, folder.path().into());
    // With a partition key, the events are kept by that key in slabs, and otherwise as a schedule.
    let events = Table { partition_by: if seed % 3 == 1 { Vec::new() } else { vec![0] }, ..table(0, &[], true) };
    let definitions = [events, table(1, &[0], false), table(2, &[], false)];
    let (graph, tables, nodes) = plan(&definitions);
    let install = |views: &[ViewId], opening| {
        let plan = |view: ViewId| ViewPlan {
            rows: Selection { node: nodes[view.0 as usize], instance: vec![] },
            errors: vec![],
        };
        let views = views.iter().map(|&view| (view, plan(view), opening)).collect();
        Install { graph: graph.clone(), tables: tables.clone(), views, ..Install::default() }.into()
    };

    let mut now = CommitTime(1_000_000);
    let mut held = Tables::default();
    let mut contents = BTreeMap::<ViewId, Rows>::new();
    let mut replica = Replica::start(processes, threads, &memory, Vec::new());
    for tick in 0..40 {
        now = CommitTime(now.0 + random.u64(1..100) + if tick % 7 == 6 { outage_ms } else { 0 });
        let mut batches = Vec::new();
        for table in definitions.iter().cycle().take(if tick == 0 { 0 } else { 6 }) {
            let (op, rows) = random_batch(&mut random, table, held.rows(table.id), now);
            held.apply(table, op, &rows, now);
            batches.push((table.id, op, Chunk::from_rows(&table.layouts(), rows.iter().map(|row| (row, 1)))));
        }
        replica.send(Command::Tick { time: now, batches });
        if tick % 10 == 0 {
            let all = (0..nodes.len() as u64).map(ViewId);
            let (new, dropped): (Vec<_>, Vec<_>) =
                all.filter(|_| random.u32(..3) < 2).partition(|view| !contents.contains_key(view));
            replica.await_views(now, &mut contents);
            contents.retain(|view, _| !dropped[..dropped.len() / 2].contains(view));
            replica.send(Command::Drop { tables: vec![], views: dropped[..dropped.len() / 2].into() });
            replica.send(install(&new, Opening::Content));
            let mut opened = new.into_iter().map(|view| (view, Rows::new())).collect();
            replica.await_views(now, &mut opened);
            contents.extend(opened);
        } else {
            replica.await_views(now, &mut contents);
        }
        for (view, rows) in &contents {
            let node = nodes[view.0 as usize];
            let expected = recompute(&graph, node, &held, now);
            assert!(*rows == expected, "seed {seed}, tick {tick}: {:?} is wrong", graph.node(node));
        }
        if tick % 15 == 14 {
            let views: Vec<_> = contents.keys().copied().collect();
            replica = Replica::start(processes, threads, &memory, replica.checkpoint(views.clone()));
            replica.send(Command::Tick { time: now, batches: Vec::new() });
            replica.send(install(&views, Opening::Changes));
        }
    }
}

#[test]
fn one_worker_is_right_at_every_time() {
    check(1, 1, 1, 0);
}

#[test]
fn several_workers_are_right_at_every_time() {
    check(2, 1, 4, 0);
}

#[test]
fn several_processes_are_right_at_every_time() {
    check(3, 3, 2, 0);
}

#[test]
fn workers_that_each_take_their_own_steps_through_an_outage_are_right_after_it() {
    check(4, 1, 4, 60_000);
}

#[test]
fn a_replica_that_loses_a_process_fails_rather_than_completing() {
    let mut replica = Replica::start(2, 1, &MemoryBudget::unbounded(), Vec::new());
    let (graph, tables, _) = plan(&[table(0, &[], true), table(1, &[0], false), table(2, &[], false)]);
    replica.send(Command::Tick { time: CommitTime(1), batches: Vec::new() });
    replica.send(Install { graph, tables, ..Install::default() }.into());
    replica.lose_last_process();
    replica.send(Command::Tick { time: CommitTime(2), batches: Vec::new() });
    loop {
        match replica.next_report() {
            EngineReport::Failed(_) => break,
            EngineReport::Applied(time) => assert_eq!(time, CommitTime(1)),
            _ => panic!("nothing else was asked for"),
        }
    }
}

#[test]
fn an_operator_that_panics_fails_the_views_that_need_it_and_no_others() {
    let mut graph = Graph::default();
    let definition = table(0, &[], false);
    let rows = graph.add(Node::Table(definition.clone()));
    // No planner would count up to a column that doesn't exist.
    let faulty = graph.add(Node::Series { input: rows, count: 99 });
    let reader = graph.add(Node::Distinct { input: RoutedInput { node: faulty, route: Route::Hash([0].into()) } });
    let install = |views: &[(u64, NodeId)]| {
        let plan = |node| ViewPlan { rows: Selection { node, instance: vec![] }, errors: vec![] };
        let views = views.iter().map(|&(id, node)| (ViewId(id), plan(node), Opening::Content)).collect();
        Install { graph: graph.clone(), tables: vec![rows], views, ..Install::default() }.into()
    };
    let mut replica = Replica::start(2, 2, &MemoryBudget::unbounded(), Vec::new());
    replica.send(Command::Tick { time: CommitTime(1), batches: Vec::new() });
    replica.send(install(&[(0, rows), (1, faulty), (2, reader)]));
    let row = ["a".into(), Value::Word(1), Value::Word(0), Value::Word(0)];
    let batch = Chunk::from_rows(graph.layouts(rows), [(row, 1)]);
    replica.send(Command::Tick { time: CommitTime(2), batches: vec![(definition.id, Op::Upsert, batch)] });
    replica.send(install(&[(3, reader)]));
    replica.send(Command::Tick { time: CommitTime(3), batches: Vec::new() });

    let mut failed = BTreeMap::new();
    let mut complete = CommitTime(0);
    while failed.len() < 3 || complete < CommitTime(3) {
        match replica.next_report() {
            EngineReport::Failed(reason) => panic!("{reason}"),
            EngineReport::ViewsFailed(views) => failed.extend(views),
            EngineReport::Completed { time, views } if time > CommitTime(1) => {
                assert!(views.iter().all(|(view, _)| *view == ViewId(0)));
                complete = time;
            }
            _ => {}
        }
    }
    assert!(failed.keys().map(|view| view.0).eq(1..=3));
    assert!(failed[&ViewId(2)].contains("an internal check failed"), "{failed:?}");
}
