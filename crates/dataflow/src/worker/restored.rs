//! The state that one install takes over from a checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_ir::{Graph, NodeId};
use deltaflow_model::CommitTime;
use deltaflow_state::{Snapshot, StateImage};

use crate::operators::{self, StateRole};
use crate::worker_commands::RescalingRoutes;
use crate::{RescalingState, TraceId, WorkerState};

/// What the nodes of an install resume from. Whatever none of them claims goes when the install ends.
#[derive(Default)]
pub(super) struct RestoredState {
    /// This worker's own state.
    pub(super) images: BTreeMap<TraceId, StateImage>,
    /// State from a checkpoint that was taken with another number of workers.
    pub(super) rescaling: Option<RescalingState>,
    /// The nodes that take over some of that.
    pub(super) routes: RescalingRoutes,
}

impl RestoredState {
    pub(super) fn new(state: WorkerState, routes: RescalingRoutes) -> Self {
        Self { images: state.traces.into_iter().collect(), rescaling: state.rescaling, routes }
    }

    /// Whether the checkpoint was taken with another number of workers.
    pub(super) fn is_rescaling(&self) -> bool {
        self.rescaling.is_some()
    }

    /// The `sources` that the checkpoint has pinned for `node`: one set for each worker whose share this worker reads.
    pub(super) fn pinned_sources(
        &self,
        graph: &Graph,
        node: NodeId,
        sources: &BTreeSet<NodeId>,
        pinned_at: CommitTime,
    ) -> Vec<BTreeMap<NodeId, Snapshot>> {
        let former = self.rescaling.iter().flat_map(|rescaling| &rescaling.states).map(|(_, state)| &state.traces);
        let former = former.flatten().map(|(trace, image)| (trace, image));
        let is_pinned = |(trace, _): &(&TraceId, _)| trace.node == node && matches!(trace.role, StateRole::Pinned(_));
        let traces = Vec::from_iter(self.images.iter().chain(former).filter(is_pinned));
        let snapshot = |(&source, &(_, image)): (&NodeId, &(_, &StateImage))| {
            let format = operators::formats(graph, source).remove(&StateRole::Output);
            (source, Snapshot::new(format.expect("a source has an output"), image.clone(), pinned_at))
        };
        traces.chunks(sources.len().max(1)).map(|share| sources.iter().zip(share).map(snapshot).collect()).collect()
    }
}
