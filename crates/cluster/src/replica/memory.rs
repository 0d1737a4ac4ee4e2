//! Finds the view or query to stop when the arrangements are about to outgrow the machine.

use std::collections::HashMap;

use deltaflow_ir::NodeId;
use deltaflow_model::ViewId;

/// Returns the view that holds more state than everything else together, if there is one, and how many bytes it holds.
///
/// The bytes of a node are divided equally among the views that use it. If no view stands out, then the machine is too
/// small, and stopping a view would not help.
pub(super) fn dominant_view(
    bytes: &HashMap<NodeId, usize>,
    footprints: &[(ViewId, Vec<NodeId>)],
) -> Option<(ViewId, usize)> {
    let mut readers = HashMap::<NodeId, usize>::new();
    footprints.iter().flat_map(|(_, nodes)| nodes).for_each(|&node| *readers.entry(node).or_default() += 1);
    let share = |node: &NodeId| bytes.get(node).map_or(0, |bytes| bytes / readers[node]);
    let shares = footprints.iter().map(|(view, nodes)| (*view, nodes.iter().map(share).sum::<usize>()));
    shares.max_by_key(|&(_, held)| held).filter(|&(_, held)| 2 * held > bytes.values().sum())
}

#[cfg(test)]
mod tests {
    use deltaflow_ir::Node;

    use super::*;

    #[test]
    fn only_a_view_that_holds_most_of_the_memory_by_itself_is_dominant() {
        let [shared, own] =
            [1, 2].map(|rows| Node::Constant { layouts: Vec::new(), rows: vec![Vec::new(); rows] }.id());
        let footprints = [(ViewId(1), vec![shared]), (ViewId(2), vec![shared]), (ViewId(3), vec![shared, own])];
        assert_eq!(dominant_view(&[(shared, 300), (own, 900)].into(), &footprints), Some((ViewId(3), 1000)));
        assert_eq!(dominant_view(&[(shared, 1200), (own, 30)].into(), &footprints), None);
    }
}
