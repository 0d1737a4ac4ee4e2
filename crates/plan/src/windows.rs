//! Lets the sliding windows over the same rows share one schedule, whatever their lengths.
//!
//! A temporal filter stores each row until its lifetime begins or ends. The longest of several windows thus holds every
//! row that the others are waiting for, in the same order. They become [`Node::SharedTemporal`]s, which read its
//! schedule and store nothing. See `journal/shared-expressions-and-thresholds.md`.
//!
//! Invariant: once a view has recorded a choice for a window, later views make the same one, so that the nodes above
//! the window stay shared.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use deltaflow_ir::{Graph, Node, NodeId, WindowChoice};
use deltaflow_scalar::{Expr, Map};

use crate::clock::split_offset;

/// Commit times are whole milliseconds, so only windows whose lengths differ by whole milliseconds keep in step.
const MICROS_PER_TICK: i64 = 1000;

/// A temporal filter in which one end of each row's lifetime is open, and the other is some time after an instant.
struct SlidingWindow<'a> {
    /// The node whose rows `dating` reads.
    source: NodeId,
    /// The map that appends the lifetime to the rows.
    dating: &'a Map,
    /// The position among the projections of the end that is not open.
    end: usize,
    instant: &'a Expr,
    length_micros: i64,
}

/// The sliding windows at or below `root`, each with its own schedule, apart from the `foreign` nodes of other views.
pub(crate) fn windows_of(graph: &Graph, root: NodeId, foreign: &BTreeSet<NodeId>) -> BTreeMap<NodeId, WindowChoice> {
    let choice = |id| {
        let window = SlidingWindow::of(graph, id)?;
        let family = window.dated(window.length_micros.rem_euclid(MICROS_PER_TICK)).id();
        Some((id, WindowChoice { family, schedule_micros: window.length_micros }))
    };
    graph.reachable([root]).into_iter().filter(|id| !foreign.contains(id)).filter_map(choice).collect()
}

/// Gives each of the `new` windows the schedule of the longest in its family, unless it is among the `older` ones.
pub(crate) fn choose_schedules<'a>(
    older: impl Iterator<Item = (&'a NodeId, &'a WindowChoice)>,
    new: Vec<(&NodeId, &mut WindowChoice)>,
) {
    let older: HashMap<&NodeId, &WindowChoice> = older.collect();
    let mut longest: HashMap<NodeId, i64> = HashMap::new();
    for window in older.values().copied().chain(new.iter().map(|(_, window)| &**window)) {
        let length = longest.entry(window.family).or_insert(i64::MIN);
        *length = window.schedule_micros.max(*length);
    }
    for (id, window) in new {
        window.schedule_micros = older.get(id).map_or(longest[&window.family], |old| old.schedule_micros);
    }
}

/// Replaces each window below `root` that is to read another's schedule, and returns the new root. The `foreign`
/// nodes belong to other views, whose plans must not change.
pub(crate) fn share_schedules(
    graph: &mut Graph,
    root: NodeId,
    choices: &BTreeMap<NodeId, WindowChoice>,
    foreign: &BTreeSet<NodeId>,
) -> NodeId {
    if choices.is_empty() {
        return root;
    }
    let mut replaced: HashMap<NodeId, NodeId> = HashMap::new();
    for id in graph.reachable([root]) {
        let node = graph.node(id).with_inputs(|input| replaced[&input]);
        let longer = SlidingWindow::of(graph, id).filter(|_| !foreign.contains(&id)).and_then(|window| {
            let choice = choices.get(&id)?;
            let sooner_micros =
                choice.schedule_micros.checked_sub(window.length_micros).filter(|&micros| micros > 0)?;
            let dated = window.dated(choice.schedule_micros).with_inputs(|input| replaced[&input]);
            Some((dated, (sooner_micros / MICROS_PER_TICK).unsigned_abs()))
        });
        let node = match (node, longer) {
            (Node::Temporal { input }, Some((dated, sooner_ms))) => {
                let dated = graph.add(dated);
                Node::SharedTemporal { input, longer: graph.add(Node::Temporal { input: dated }), sooner_ms }
            }
            (node, _) => node,
        };
        replaced.insert(id, graph.add(node));
    }
    replaced[&root]
}

impl<'a> SlidingWindow<'a> {
    fn of(graph: &'a Graph, id: NodeId) -> Option<Self> {
        let Node::Temporal { input } = graph.node(id) else { return None };
        let Node::Map { input: source, map: dating } = graph.node(*input) else { return None };
        let [.., from, until] = &dating.project[..] else { return None };
        let end = match (from.as_word(), until.as_word()) {
            _ if dating.can_fail() => return None,
            (None, Some(i64::MAX)) => dating.project.len() - 2,
            (Some(i64::MIN), None) => dating.project.len() - 1,
            _ => return None,
        };
        let (instant, length_micros) = split_offset(&dating.project[end]);
        Some(Self { source: *source, dating, end, instant, length_micros })
    }

    /// The input that the window would have if it had this length.
    fn dated(&self, length_micros: i64) -> Node {
        let mut map = self.dating.clone();
        map.project[self.end] = match length_micros {
            0 => self.instant.clone(),
            _ => self.instant.clone().shift(Expr::bigint(length_micros)),
        };
        Node::Map { input: self.source, map }
    }
}
