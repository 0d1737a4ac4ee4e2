//! SQL text, all the way from parsing to a plan that is stored and evaluated, against a catalog with a column of every type.

use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Graph, Node, Sharding};
use deltaflow_model::{Chunk, Code, CommitTime, Op, Result, Table, Value};
use deltaflow_plan::{ExplainOptions, Planner, choose_plans, explain};
use deltaflow_sql::{Parsed, SelectSource, Statement, WriteStatement, parse};
use deltaflow_tagged::UnknownFields;

use crate::cost::SMALL_INPUT_BYTES;

pub(crate) const SCHEMA: &str = include_str!("schema.sql");
const NOW: CommitTime = CommitTime(1_800_000_000_000);
/// The stack of every thread of the server.
const STACK_BYTES: usize = 2 << 20;
/// Each statement has a budget of its own, as if it had been sent alone. So a script is only followed for this long.
const SCRIPT_TIME: Duration = Duration::from_millis(100);

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    parse(SCHEMA).unwrap().iter().for_each(|statement| run(statement, &mut catalog).unwrap());
    catalog
});

pub(crate) fn script(bytes: &[u8]) {
    let run_all = || {
        let mut catalog = CATALOG.clone();
        let statements = parse(&String::from_utf8_lossy(bytes)).unwrap_or_default();
        let start = Instant::now();
        for statement in statements.iter().take_while(|_| start.elapsed() < SCRIPT_TIME) {
            if run(statement, &mut catalog).is_err_and(|error| error.code == Code::TooComplex) {
                break;
            }
        }
    };
    thread::scope(|scope| drop(thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run_all).unwrap()));
}

/// A number, a space, and a script in which each fragment between backticks is repeated that many times.
///
/// In a fragment, `#` stands for the number of the copy, from 1, and `~~` for the one before. After the fragments `#` is
/// the number of the last. So ``2 SELECT `f#(`0`)` `` is `SELECT f1(f2(0))`. The count is halved until the text is small.
pub(crate) fn repeats(bytes: &[u8]) {
    let input = String::from_utf8_lossy(bytes);
    let Some((count, template)) = input.split_once(' ') else { return script(b"") };
    let mut count = usize::from(count.parse::<u16>().unwrap_or(300));
    loop {
        match expand(template, count) {
            Some(text) => return script(text.as_bytes()),
            None if count == 0 => return,
            None => count /= 2,
        }
    }
}

fn expand(template: &str, count: usize) -> Option<String> {
    let mut text = String::new();
    for (position, fragment) in template.split('`').enumerate() {
        let first = if position % 2 == 1 { 1 } else { count };
        for number in (first..=count).take_while(|_| !fragment.is_empty()) {
            text += &fragment.replace('#', &number.to_string()).replace("~~", &number.saturating_sub(1).to_string());
            if text.len() > SMALL_INPUT_BYTES {
                return None;
            }
        }
    }
    Some(text)
}

pub(crate) fn each_table(decode: impl Fn(&Table, Op)) {
    for (table, op) in CATALOG.tables().zip([Op::Upsert, Op::Delete]) {
        decode(table, op);
    }
}

fn run(statement: &Parsed, catalog: &mut Catalog) -> Result<()> {
    let parameters = Vec::from_iter(
        statement.describe(&Default::default(), catalog, &[])?.parameters.into_iter().map(|ty| (Value::Null, ty)),
    );
    match statement.bind(catalog, &parameters, NOW)? {
        Statement::Define { edits, .. } => {
            edits.iter().try_for_each(|edit| catalog.edit(edit))?;
            choose_plans(catalog, &Default::default());
            let stored: Catalog =
                deltaflow_tagged::decode(&deltaflow_tagged::encode(catalog), UnknownFields::Refuse).unwrap();
            install(planner(&stored).graph());
        }
        Statement::Select { source: SelectSource::Query { relation, .. }, .. }
        | Statement::Write(WriteStatement { source: SelectSource::Query { relation, .. }, .. }) => {
            let (graph, mut plan) = planner(catalog).query(&relation, Some(NOW), Default::default())?;
            install(&deltaflow_plan::shard_graph(Sharding { leaves: 2, root_shards: 1 }, graph, [&mut plan]));
        }
        Statement::Explain { relation, verbose, .. } => {
            let sharding = if verbose { Sharding { leaves: 2, root_shards: 1 } } else { Sharding::WHOLE };
            explain(catalog, &relation, &ExplainOptions { sharding, verbose, ..ExplainOptions::default() })?;
        }
        _ => {}
    }
    Ok(())
}

fn planner(catalog: &Catalog) -> Planner {
    let mut planner = Planner::default();
    planner.follow(catalog);
    planner
}

/// Does the recursive things that a worker does with a plan: receives it, and evaluates its expressions for a row.
fn install(graph: &Graph) {
    let graph: Graph = postcard::from_bytes(&postcard::to_stdvec(graph).unwrap()).unwrap();
    for (_, node) in graph.iter() {
        if let Node::Map { input, map } = node {
            let layouts = graph.layouts(*input);
            map.prepare().apply(&Chunk::from_rows(layouts, [(&vec![Value::Null; layouts.len()], 1)]));
        }
    }
}
