//! Moves a temporal filter above a join whose rows are stored anyway, so that the filter's output needs no copy.
//!
//! A filter that rows never leave, such as `due < now()`, comes to pass most of them, and a copy of its output grows
//! with the table. See `journal/no-copy-under-the-same-key.md`.
//!
//! A sliding window below a join keeps the join's state small, and usually stays there. But hundreds of queries have
//! many different window lengths, and each length would be stored and joined separately, beside the join of all rows
//! that other queries need. See `journal/a-crowd-of-queries.md`.

use deltaflow_ir::{JoinKind, Node};
use deltaflow_scalar::{Expr, Map};

use super::key::Key;
use crate::exprs::{conjuncts, inline_map};
use crate::lower::context::Lowering;
use crate::lower::stream::Stream;

impl Lowering<'_> {
    /// Plans [`join`](Self::join) with the temporal filter of `left` applied afterwards. Returns `None` if there is no
    /// such filter, or if it is better left where it is.
    pub(super) fn join_before_window(
        &mut self,
        left: &Stream,
        right: &Stream,
        keys: &[Key],
        kind: JoinKind,
    ) -> Option<Stream> {
        let dated = self.without_window(left)?;
        let [from, until] = [0, 1].map(|end| dated.map.project[left.width() + end].as_word());
        let (left_key, right_key): (Vec<Expr>, Vec<Expr>) =
            keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip();

        // The filter will store the join's output, which must then be about as large and as fast as its left side.
        let is_slower = self.facts(right).estimate.rate <= self.facts(&dated).estimate.rate;
        let follows_left = !kind.has_right_columns() || is_slower && self.is_unique_on(right, &right_key);
        let ends_copy = until == Some(i64::MAX) && follows_left;
        let is_one_of_many = from == Some(i64::MIN) && self.context.places_per_query;
        if !(ends_copy || is_one_of_many) || left.map.can_fail() || left_key.iter().any(Expr::can_fail) {
            return None;
        }

        // Join the unfiltered rows on trial. That will do if the join exists, or if it needs no new copy of the left
        // side and a change to the right side meets just one row.
        let candidates = self.candidates.clone();
        let mut pairs = self.join(dated.clone(), right.clone(), keys.to_vec(), kind);
        let is_stored = match *self.graph.node(pairs.node) {
            Node::Join { left: stored, .. } => stored == dated.node || self.is_built(stored),
            _ => false,
        };
        let is_free = self.is_built(pairs.node) || ends_copy && is_stored && self.is_unique_on(&dated, &left_key);
        if !is_free || pairs.map.can_fail() {
            // Otherwise queries with temporal filters could get the unfiltered join built by themselves.
            self.candidates = candidates;
            return None;
        }
        if ends_copy {
            // The query no longer reads this filter, so it must not count towards building it for others.
            self.candidates.remove(&left.node);
        }

        // Move the two lifetime columns from the end of the left side to the end of the row.
        pairs.map.project[left.width()..].rotate_left(2);
        Some(self.temporal_filter(&pairs))
    }

    /// If `rows` reads a temporal filter, the same stream without that filter, and with each row's lifetime appended.
    fn without_window(&self, rows: &Stream) -> Option<Stream> {
        let &Node::Temporal { input } = self.graph.node(rows.node) else { return None };
        let Node::Map { input, map: dating } = self.graph.node(input) else { return None };
        let [columns @ .., from, until] = &dating.project[..] else { return None };
        let Map { filter, project } = inline_map(&rows.map, columns);
        let project: Vec<Expr> = project.into_iter().chain([from.clone(), until.clone()]).collect();
        let map = Map { filter: conjuncts(filter.into_iter().chain(dating.filter.clone())), project };
        (!dating.can_fail()).then_some(Stream { node: *input, map })
    }
}
