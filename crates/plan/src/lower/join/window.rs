//! Moves a sliding window above a join that is there anyway.
//!
//! A window below a join keeps the join's state small. But a threshold of queries has many lengths of window, and each
//! would be stored and joined again, beside a join of all the rows that others need. See `journal/a-crowd-of-queries.md`.

use deltaflow_ir::{JoinKind, Node};
use deltaflow_scalar::{Expr, Map};

use super::key::Key;
use crate::exprs::{conjuncts, inline_map};
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

impl Lowering<'_> {
    /// The same as [`join`](Self::join), if `left` is a window and others have the join without it built.
    pub(super) fn join_before_window(
        &mut self,
        left: &Stream,
        right: &Stream,
        keys: &[Key],
        kind: JoinKind,
    ) -> Option<Stream> {
        let dated = self.without_window(left).filter(|_| self.context.places_per_query)?;
        // Were this attempt counted as a candidate, windows alone could have the join built.
        let candidates = self.candidates.clone();
        let mut pairs = self.surveying(|this| this.join(dated, right.clone(), keys.to_vec(), kind));
        self.candidates = candidates;
        if pairs.map.can_fail() || !self.is_built(pairs.node) {
            return None;
        }
        self.shares(pairs.node, 0.0);
        pairs.map.project[left.width()..].rotate_left(2);
        Some(self.park(&pairs))
    }

    /// The stream's rows whenever they came, each followed by its lifetime, if that begins at once.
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
