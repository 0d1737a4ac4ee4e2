//! Decides, from a sharded graph alone, which tasks run and what each reads, keeps and sends.
//!
//! A pipeline is what the scheduler runs as one task. Each has one node. Stateless tasks run within their writers' turns
//! whenever they can, which `wiring` decides for each piece. Installing only carries out what is decided here.
//!
//! Invariant: pipelines are never stored or sent. State goes by its node's id, so they may change without a new
//! [`STATE_VERSION`](crate::STATE_VERSION).

use deltaflow_ir::{Graph, Node, NodeId, Route, Tier};
use deltaflow_state::StateFormat;

use crate::operators::{self, ByRole, StateRole};

/// One task of a worker.
#[derive(Debug)]
pub(crate) struct Pipeline<'a> {
    /// The node that the task computes.
    pub(crate) id: NodeId,
    /// Its operator and inputs.
    pub(crate) node: &'a Node,
    /// The shards that run the task.
    pub(crate) tier: Tier,
    pub(crate) input: PipelineInput<'a>,
    /// The state that the task keeps.
    pub(crate) state: ByRole<StateFormat>,
    /// The role of the state that is a key table, if any is.
    pub(crate) key_table: Option<StateRole>,
    pub(crate) output: Sortedness,
}

/// How rows reach a pipeline.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PipelineInput<'a> {
    /// The shards that run the node `from` prepare its rows, and send them by this `route`.
    Imported { from: NodeId, route: &'a Route },
    /// The node's inputs run in the same shard.
    Local {
        /// How their rows, once prepared, move between workers. Without a route they are taken as they are.
        route: Option<&'a Route>,
        /// The port at which the node gets an empty chunk at every tick, if it must step without input.
        clock_port: Option<usize>,
    },
}

/// What a reader may assume of each chunk that a pipeline sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sortedness {
    /// Nothing. Whatever changes rows in place, as a key table or a sum does, sends them in the order of its input.
    Unsorted,
    /// While the node's output has a reader that needs it, each chunk is consolidated and in the order of that arrangement.
    AsArranged,
}

/// The pipelines that compute `nodes`, which are in `graph`. Both come after their inputs.
pub(crate) fn compile<'a>(graph: &'a Graph, nodes: &[NodeId]) -> Vec<Pipeline<'a>> {
    nodes.iter().map(|&id| pipeline(graph, id)).collect()
}

fn pipeline(graph: &Graph, id: NodeId) -> Pipeline<'_> {
    let node = graph.node(id);
    if let Node::BandJoin { .. } = node {
        let is_sorted = |input| sortedness(graph, input) == Sortedness::AsArranged;
        assert!(node.inputs().into_iter().all(is_sorted), "{id} reads rows that are not sorted");
    }
    let input = match graph.shard_exchange(id) {
        Some((from, route)) => PipelineInput::Imported { from, route },
        None => PipelineInput::Local {
            route: if let Node::Broadcast { .. } = node { Some(&Route::All) } else { node.route() },
            clock_port: match node {
                Node::Temporal { .. } | Node::SharedTemporal { .. } | Node::Clock { .. } => Some(1),
                Node::Top { .. } if graph.sweeps(id) => Some(1),
                Node::Matched { .. } => Some(2),
                // A constant never changes, but its views complete tick by tick like any others.
                Node::Constant { .. } => Some(0),
                _ => None,
            },
        },
    };
    Pipeline {
        id,
        node,
        tier: graph.tier(id),
        input,
        key_table: operators::has_key_table(node).then_some(StateRole::Output),
        state: operators::formats(graph, id),
        output: sortedness(graph, id),
    }
}

fn sortedness(graph: &Graph, id: NodeId) -> Sortedness {
    match graph.node(id) {
        Node::Arrange { .. } => Sortedness::AsArranged,
        _ => Sortedness::Unsorted,
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_ir::{Band, BandEdge, JoinKind, RoutedInput};
    use deltaflow_model::{Field, Table, TableId, Type};

    use super::*;

    fn keyed_table(graph: &mut Graph) -> NodeId {
        let fields = vec![Field { name: String::new(), ty: Type::Int8, nullable: false }];
        graph.add(Node::Table(Table { key: vec![0], ..Table::new(TableId(1), "", fields) }))
    }

    #[test]
    fn an_index_sends_sorted_chunks_and_a_keyed_table_and_a_join_do_not() {
        let mut graph = Graph::default();
        let table = keyed_table(&mut graph);
        let input = RoutedInput { node: table, route: Route::Stay };
        let index = graph.add(Node::Arrange { input, key: vec![0], expiry: None, is_ordered: false });
        let join = graph.add(Node::Join { left: table, right: index, kind: JoinKind::Inner });
        let outputs = Vec::from_iter(compile(&graph, &[index, table, join]).iter().map(|pipeline| pipeline.output));
        assert_eq!(outputs, [Sortedness::AsArranged, Sortedness::Unsorted, Sortedness::Unsorted]);
    }

    #[test]
    #[should_panic(expected = "reads rows that are not sorted")]
    fn a_band_join_of_unsorted_rows_is_not_compiled() {
        let mut graph = Graph::default();
        let table = keyed_table(&mut graph);
        let band = Band { lower: BandEdge::Unbounded, upper: BandEdge::Unbounded };
        let join = graph.add(Node::BandJoin { points: table, intervals: table, band });
        compile(&graph, &[join]);
    }
}
