//! A join takes an array apart without repeating all of it for each element. Bytes are counted, so nothing is timed.

use deltaflow_ir::{Graph, Node, NodeId};
use deltaflow_model::{Chunk, Column, Type, ValueRef};
use deltaflow_scalar::text;
use itertools::Itertools;

use crate::database::Database;

#[test]
fn an_element_of_a_long_array_costs_a_join_little_more_than_one_of_a_short_array() {
    for join in [
        "lists JOIN ones ON id = ANY (ids)",
        "lists LEFT JOIN ones ON id = ANY (ids)",
        "ones LEFT JOIN lists ON id = ANY (ids)",
        "lists a JOIN lists b ON a.ids && b.ids",
    ] {
        let database = Database::with(&format!(
            "CREATE TABLE lists (ids bigint[]); CREATE TABLE ones (id bigint);
             CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM {join}"
        ));
        let [short, long] = [512, 2048].map(|length| repeated_bytes(database.planner.graph(), length) / length);
        assert!(short > 0 && long < 2 * short, "{join} takes {short} and then {long} bytes for an element");
    }
}

/// The bytes that the series in `graph` give for one row of `lists`, whose array has this `length`.
fn repeated_bytes(graph: &Graph, length: usize) -> usize {
    let ty = Type::Int8.array().unwrap();
    let array = text::parse(&format!("{{{}}}", (0..length).join(",")), ty, &mut Vec::new()).unwrap().to_value();
    let lists = Chunk::from_rows(&[ty.layout()], [([array], 1)]);
    let series = graph.iter().filter(|(_, node)| matches!(node, Node::Series { .. }));
    // Rows may share a value's memory, but each reads it, so each counts.
    let bytes = |value: ValueRef<'_>| if let ValueRef::Bytes(bytes) = value { bytes.len() } else { 0 };
    let total = |rows: Chunk| rows.columns().iter().flat_map(Column::iter).map(bytes).sum::<usize>();
    series.map(|(id, _)| total(output(graph, id, &lists))).sum()
}

fn output(graph: &Graph, id: NodeId, lists: &Chunk) -> Chunk {
    match graph.node(id) {
        Node::Table(_) => lists.clone(),
        Node::Map { input, map } => map.prepare().apply(&output(graph, *input, lists)).rows,
        Node::Series { input, count } => {
            let input = output(graph, *input, lists);
            let counts = input.positions().zip(input.column(*count).words());
            let (rows, numbers): (Vec<u32>, Vec<i64>) =
                counts.flat_map(|(row, &count)| (1..=count).map(move |number| (row, number))).unzip();
            let columns = [input.gather_columns(&rows), vec![Column::from(numbers)]].concat();
            Chunk::new(columns, vec![1; rows.len()])
        }
        // The others only store, move or deduplicate the one row.
        other => output(graph, other.inputs().into_iter().exactly_one().expect("it has one input"), lists),
    }
}
