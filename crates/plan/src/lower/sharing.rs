//! Chooses between narrow state, which holds only what one query needs, and whole state, which other queries can share.
//!
//! A narrow copy costs some fraction of the whole one. The whole one is built once those fractions add up to one over
//! all the queries that could use it. From then on it costs no more than the copies, and is free for later queries. For
//! example, if each query needs 40% of an arrangement, the third query has the whole arrangement built.
//!
//! A *survey* finds a query's sharing candidates, by lowering the query as if everything were shared. See
//! `journal/sharing-and-narrowing.md`.

use deltaflow_ir::NodeId;

use super::context::Lowering;
use super::demand::{Sharing, WHOLE};
use super::stream::Stream;
use crate::exprs::{columns_of, selectivity};

impl Lowering<'_> {
    /// Whether to use the node `whole`, rather than a narrow copy that costs `fraction` of it. Also records the node as
    /// a sharing candidate.
    pub(super) fn shares(&mut self, whole: NodeId, fraction: f64) -> bool {
        let cost = (fraction * f64::from(WHOLE)) as u32;
        let candidate = self.candidates.entry(whole).or_default();
        *candidate = cost.max(*candidate);
        cost >= WHOLE || self.context.is_survey || self.is_built(whole)
    }

    /// Whether the node `whole` will exist regardless of this query.
    pub(super) fn is_built(&self, whole: NodeId) -> bool {
        match self.context.sharing {
            Sharing::By(demand) => demand.0.get(&whole).is_some_and(|&total| total >= WHOLE),
            Sharing::These(nodes) => nodes.contains(&whole),
            Sharing::Existing(graph) => graph.contains(whole),
        }
    }

    /// Whether any query could use the node `whole`.
    pub(super) fn is_in_demand(&self, whole: NodeId) -> bool {
        self.is_built(whole) || matches!(self.context.sharing, Sharing::By(demand) if demand.0.contains_key(&whole))
    }

    /// Runs `lower` as a survey, that is, as if every whole node were shared.
    pub(super) fn surveying<T>(&mut self, lower: impl FnOnce(&mut Self) -> T) -> T {
        let was_survey = std::mem::replace(&mut self.context.is_survey, true);
        let lowered = lower(self);
        self.context.is_survey = was_survey;
        lowered
    }

    /// The cost of storing the stream, as a fraction of the cost of storing its node. Half the cost of a row is taken
    /// to be fixed, and half to be proportional to its number of columns.
    pub(super) fn fraction(&self, stream: &Stream) -> f64 {
        let width = self.graph.layouts(stream.node).len().max(1);
        let columns = columns_of(&stream.map.project).len() as f64 / width as f64;
        selectivity(&stream.map.filter) * (1.0 + columns) / 2.0
    }
}
