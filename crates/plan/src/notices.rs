//! Finds the parts of a new view in which one change costs far more than it changes the answer, so that `CREATE` can
//! warn of them. `docs/reference/sql.md` lists the same cases.

use std::collections::{BTreeSet, HashMap, HashSet};

use deltaflow_ir::{Edge, Fold, Framed, Graph, Node, NodeId, Operator, Relation, Statistics};

use crate::Planner;
use crate::cost::with_views_as_tables;
use crate::facts::Facts;
use crate::prepare::prepare_view;

/// The most rows that a top-k may keep without a notice. A change reads them all, which at this size takes about as
/// long as a statement does anyway.
pub(crate) const MAX_CHEAP_LIMIT: u64 = 10_000;

/// A warning about the cost of a view, which does not keep the view from being created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CostNotice {
    /// What will be costly.
    pub problem: &'static str,
    /// What to write instead.
    pub hint: &'static str,
}

const SHIFTING_RANKS: CostNotice = CostNotice {
    problem: "a change computes the rank or running total of every later row of its partition again",
    hint: "For a median or a quantile, use percentile_cont or percentile_disc. For the first places, compare the rank with a constant.",
};
const LARGE_OFFSET: CostNotice = CostNotice {
    problem: "a change reads all the rows up to the end of its OFFSET and LIMIT",
    hint: "For a value in the middle, use percentile_disc. For a page, filter by the last key of the page before.",
};
const EVERY_TICK: CostNotice = CostNotice {
    problem: "every row is computed again at every tick, because its value depends on now()",
    hint: "Aggregate or sort by the time and subtract from now() afterwards, or round the clock with date_trunc, or count whole minutes with floor(extract(epoch FROM now() - t) / 60).",
};
const EVERY_PAIR: CostNotice = CostNotice {
    problem: "a change to one side of a join, or to a total, meets every row of the other side",
    hint: "Join on an equality or a range, or aggregate or limit the rows before they meet the total.",
};

/// Returns the notices for a materialized view, whose query must have passed [`check_cost`](crate::check_cost).
pub fn cost_notices(relation: &Relation) -> BTreeSet<CostNotice> {
    let (graph, plans) = Planner::default().plan_unshared(prepare_view(&with_views_as_tables(relation), None));
    let nodes = graph.reachable(plans.iter().map(|plan| plan.rows.node));
    let is_grouping =
        |part: &&Relation| matches!(part.operator(), Operator::Aggregate { keys, .. } if !keys.is_empty());
    let has_group_by = relation.parts().iter().any(is_grouping);
    let mut facts: HashMap<NodeId, Facts> = HashMap::new();
    let mut ungrouped = HashSet::new();
    for &id in &nodes {
        let own = Facts::of(id, &graph, &Statistics::new(), |input| &facts[&input]);
        // A node has a row for each row of a large table unless a grouping, or a limit of all rows, lies in between.
        let node = graph.node(id);
        let has_every_row = match &node.as_stored() {
            Node::Table(_) => true,
            // The planner may count equal rows before a join, and nearly all of them may differ.
            Node::Sum { input, keys: 1.., .. } if !has_group_by => ungrouped.contains(&input.node),
            Node::Sum { .. } | Node::Distinct { .. } | Node::List { .. } | Node::Percentiles { .. } => false,
            Node::Top { top, .. } if top.group.len() + 1 >= graph.layouts(id).len() => false,
            _ => node.inputs().iter().any(|input| ungrouped.contains(input)),
        };
        ungrouped.extend((has_every_row && !own.small).then_some(id));
        facts.insert(id, own);
    }

    // The result of a node is reduced if some reader, however indirect, drops or combines its rows.
    let mut reduced = HashSet::new();
    let mut notices = BTreeSet::new();
    for &id in nodes.iter().rev() {
        let node = graph.node(id);
        let is_large = ungrouped.contains(&id);
        let is_running = |call: &Framed| {
            let shifts = matches!(call.fold, Fold::Place | Fold::DensePlace | Fold::Sum(_));
            shifts && call.start == Edge::Unbounded && call.end != Edge::Unbounded
        };
        notices.extend(match &node.as_stored() {
            Node::Window { framing, .. }
                if is_large
                    && reduced.contains(&id)
                    && framing.calls.iter().any(is_running)
                    && !has_only_first_rows(&graph, node.inputs()[0], framing.group.len()) =>
            {
                Some(SHIFTING_RANKS)
            }
            Node::Top { top, .. } if top.limit > MAX_CHEAP_LIMIT => Some(LARGE_OFFSET),
            Node::Clock { grain_ms: 1, is_for_rare_rows: false, .. } if is_large => Some(EVERY_TICK),
            Node::Join { left, right, .. }
                if is_large && graph.arranged_by(*left).is_some_and(|key| key.is_empty()) =>
            {
                let is_fixed =
                    |side: &NodeId| facts[side].small && facts[side].only_expires && facts[side].expiry.is_none();
                let has_pairs = matches!(node, Node::Join { kind, .. } if kind.has_right_columns());
                (has_pairs && !is_fixed(left) && !is_fixed(right)).then_some(EVERY_PAIR)
            }
            _ => None,
        });
        let reduces = match node {
            Node::Map { map, .. } => !map.filter.is_empty(),
            _ => matches!(
                node.as_stored(),
                Node::Sum { .. } | Node::Distinct { .. } | Node::Top { .. } | Node::Percentiles { .. }
            ),
        };
        if reduces || reduced.contains(&id) {
            reduced.extend(node.inputs());
        }
    }
    notices
}

/// Whether the rows of the node `id` come from a top-k that is grouped by at most so many `keys`.
fn has_only_first_rows(graph: &Graph, id: NodeId, keys: usize) -> bool {
    match graph.node(id).as_stored() {
        Node::Map { input, .. } => has_only_first_rows(graph, input, keys),
        node => matches!(node, Node::Top { top, .. } if top.group.len() <= keys),
    }
}
