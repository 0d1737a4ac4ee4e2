//! Chooses between state that is cut to one query's needs and state that is whole, so that others can use it.
//!
//! A narrow copy costs some fraction of the whole one. The whole one is built once those fractions, over all the
//! queries that could use it, add up to one: by then it is no dearer, and it is free to every query that follows.
//! Queries say what they could use in a survey, which lowers each as if all were shared. See
//! `journal/sharing-and-narrowing.md`.

use deltaflow_ir::NodeId;

use super::context::Lowering;
use super::demand::{Sharing, WHOLE};
use super::stream::Stream;
use crate::exprs::{columns_of, selectivity};

impl Lowering<'_> {
    /// Whether to use `whole`, rather than a narrow copy that costs `fraction` of it.
    pub(super) fn shares(&mut self, whole: NodeId, fraction: f64) -> bool {
        let cost = (fraction * f64::from(WHOLE)) as u32;
        let candidate = self.candidates.entry(whole).or_default();
        *candidate = cost.max(*candidate);
        cost >= WHOLE || self.context.is_survey || self.is_built(whole)
    }

    /// Whether `whole` will be there, whatever this query does.
    pub(super) fn is_built(&self, whole: NodeId) -> bool {
        match self.context.sharing {
            Sharing::By(demand) => demand.0.get(&whole).is_some_and(|&total| total >= WHOLE),
            Sharing::These(nodes) => nodes.contains(&whole),
            Sharing::Existing(graph) => graph.contains(whole),
        }
    }

    /// Does some lowering as if all were shared.
    pub(super) fn surveying<T>(&mut self, lower: impl FnOnce(&mut Self) -> T) -> T {
        let was_survey = std::mem::replace(&mut self.context.is_survey, true);
        let lowered = lower(self);
        self.context.is_survey = was_survey;
        lowered
    }

    /// What it costs to store the stream, as a fraction of what its node costs. Half the cost of a row is for its
    /// columns, and half for being a row at all.
    pub(super) fn fraction(&self, stream: &Stream) -> f64 {
        let width = self.graph.layouts(stream.node).len().max(1);
        let columns = columns_of(&stream.map.project).len() as f64 / width as f64;
        selectivity(&stream.map.filter) * (1.0 + columns) / 2.0
    }
}
