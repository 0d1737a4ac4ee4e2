//! Moves a sliding window above a join that other queries have built anyway.
//!
//! A window below a join keeps the join's state small. But hundreds of queries have many different window lengths, and
//! each length would be stored and joined separately, beside the join of all rows that other queries need. See
//! `journal/a-crowd-of-queries.md`.

use deltaflow_ir::{JoinKind, Node};
use deltaflow_scalar::{Expr, Map};

use super::key::Key;
use crate::exprs::{conjuncts, inline_map};
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

impl Lowering<'_> {
    /// Plans [`join`](Self::join) with the window applied afterwards. Returns `None` unless `left` is a sliding window,
    /// and the join without the window is already built.
    pub(super) fn join_before_window(
        &mut self,
        left: &Stream,
        right: &Stream,
        keys: &[Key],
        kind: JoinKind,
    ) -> Option<Stream> {
        let dated = self.without_window(left).filter(|_| self.context.places_per_query)?;

        // This trial must not add sharing candidates, or windowed queries alone could get the unwindowed join built.
        let candidates = self.candidates.clone();
        let mut pairs = self.surveying(|this| this.join(dated, right.clone(), keys.to_vec(), kind));
        self.candidates = candidates;
        if pairs.map.can_fail() || !self.is_built(pairs.node) {
            return None;
        }
        self.shares(pairs.node, 0.0);

        // Move the two lifetime columns from the end of the left side to the end of the row.
        pairs.map.project[left.width()..].rotate_left(2);
        Some(self.temporal_filter(&pairs))
    }

    /// If `rows` reads a sliding window, the same stream without the window, and with each row's lifetime appended.
    fn without_window(&self, rows: &Stream) -> Option<Stream> {
        let &Node::Temporal { input } = self.graph.node(rows.node) else { return None };
        let Node::Map { input, map: dating } = self.graph.node(input) else { return None };
        let [columns @ .., from, until] = &dating.project[..] else { return None };
        let Map { filter, project } = inline_map(&rows.map, columns);
        let project: Vec<Expr> = project.into_iter().chain([from.clone(), until.clone()]).collect();
        let map = Map { filter: conjuncts(filter.into_iter().chain(dating.filter.clone())), project };
        (from.as_word() == Some(i64::MIN) && !dating.can_fail()).then_some(Stream { node: *input, map })
    }
}
