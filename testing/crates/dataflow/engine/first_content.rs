//! A new view whose first content never ends, and has no operator with state to take its rows in.

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use deltaflow_dataflow::{Command, CrashRecord, Engine, EngineReport, Install, Opening, Shape};
use deltaflow_ir::{Graph, Node, Selection, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, Field, Op, Table, TableId, Type, ViewId};
use deltaflow_scalar::{Comparison, Expr, Map};

/// This timeout exists only so that a test that would hang fails instead.
const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn the_rows_that_a_first_content_makes_count_as_its_work() {
    let (engine, _) = start(Shape::alone(1));
    let began = Instant::now();
    while !engine.stats().iter().flat_map(|worker| &worker.nodes).any(|node| node.absorbed > 100_000) {
        assert!(began.elapsed() < TIMEOUT, "no work was counted");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_view_fails_if_processes_keep_dying_in_its_first_content() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("crashes");
    let began = Instant::now();
    // Five starts are enough, unless some of the deaths fall between two steps.
    loop {
        assert!(began.elapsed() < TIMEOUT, "the view never failed");
        let crash_record = Some(CrashRecord::open(&path, CommitTime(2)).unwrap());
        let (engine, reports) = start(Shape { crash_record, ..Shape::alone(1) });
        while !engine.stats().iter().any(|worker| worker.uptime > Duration::from_secs(1)) {
            thread::sleep(Duration::from_millis(20));
        }
        // A death leaves the record as it is at that moment, where an orderly stop clears it.
        let record = fs::read(&path).unwrap();
        drop(engine);
        fs::write(&path, record).unwrap();
        if let Some(EngineReport::ViewsFailed(views)) =
            reports.try_iter().find(|it| matches!(it, EngineReport::ViewsFailed(_)))
        {
            return assert!(views[0].1.contains("died several times"), "{views:?}");
        }
    }
}

/// Starts an engine whose table holds one huge number, and then a view that filters the series up to that number.
fn start(shape: Shape) -> (Engine, mpsc::Receiver<EngineReport>) {
    let field = Field { name: String::new(), ty: Type::Int8, nullable: false };
    let mut graph = Graph::default();
    let bounds = graph.add(Node::Table(Table::new(TableId(0), "", vec![field])));
    let series = graph.add(Node::Series { input: bounds, count: 0 });
    let number = Expr::Column(1, Type::Int8);
    let map = Map { filter: vec![number.clone().compare(Comparison::Lt, Expr::bigint(0))], project: vec![number] };
    let rows = Selection { node: graph.add(Node::Map { input: series, map }), instance: Vec::new() };

    let (sender, reports) = mpsc::channel();
    let mut engine = Engine::start(shape, Vec::new(), move |report| drop(sender.send(report)));
    engine.send(Command::Tick { time: CommitTime(1), batches: Vec::new() });
    engine.send(Install { graph: graph.clone(), tables: vec![bounds], ..Install::default() }.into());
    let bound = Chunk::new(vec![vec![1 << 60].into()], vec![1]);
    engine.send(Command::Tick { time: CommitTime(2), batches: vec![(TableId(0), Op::Upsert, bound)] });
    let views = vec![(ViewId(0), ViewPlan { rows, errors: Vec::new() }, Opening::Content)];
    engine.send(Install { graph, views, ..Install::default() }.into());
    engine.send(Command::Tick { time: CommitTime(3), batches: Vec::new() });
    (engine, reports)
}
