//! The ordinary operator that a derived node stands for, as it serves the keys that have many rows.

use std::cell::RefCell;
use std::rc::Rc;

use deltaflow_ir::{Derivation, Graph, NodeId};
use deltaflow_model::{Chunk, Column, CommitTime};
use deltaflow_state::{Arrangement, Groups, Snapshot, StateFormat};

use super::light::LightKeys;
use crate::operators::{self, ByRole, ContentScan, PhysicalOperator, Pieces, Preparation, StateRole, Workspace, one};

/// What it takes to make storing operators.
pub(super) struct StoringPlan {
    graph: Graph,
    node: NodeId,
    light: Rc<LightKeys>,
    workspace: Workspace,
}

/// The heavy keys, and the operator that holds their rows. It takes [narrowed](LightKeys::narrowed) rows.
pub(super) struct HeavyKeys {
    operator: Box<dyn PhysicalOperator>,
    prepare: Preparation,
    light: Rc<LightKeys>,
    /// A copy of each key for each of its rows.
    counts: Arrangement,
    /// The counts as they were when the current time began.
    counts_before: Option<Snapshot>,
    /// Whether the operator has had a part of the current time.
    has_begun: bool,
}

impl StoringPlan {
    pub(super) fn new(derivation: &Derivation, light: &Rc<LightKeys>, workspace: &Workspace) -> Self {
        let (graph, node) = derivation.storing_node();
        Self { graph, node, light: Rc::clone(light), workspace: workspace.clone() }
    }

    /// The output for some `keys` of a `source`, however many rows they have. An operator of its own computes it, whose
    /// state can spill and is dropped afterwards.
    pub(super) fn output(self: &Rc<Self>, source: Snapshot, keys: Rc<Groups>) -> Pieces {
        const STEP: CommitTime = CommitTime(1);
        let start = CommitTime::default();
        let empty = |(role, format)| (role, Arrangement::new(format, self.workspace.budget(), start));
        let state = Rc::new(ByRole::from_iter(operators::formats(&self.graph, self.node).into_iter().map(empty)));
        let (operator, prepare) = self.operator(&state, start);
        let operator = RefCell::new(operator);

        // Give the operator all the rows, and let its merges keep up.
        let written = Rc::clone(&state);
        let rows = self.light.rows_of(source, keys).filter(|rows| !rows.is_empty()).chain([self.light.no_rows()]);
        let steps = rows.flat_map(move |rows| match rows.is_empty() {
            false => operator.borrow_mut().stage(STEP, vec![vec![prepare(rows)]]).chain([Chunk::empty(&[])]),
            true => operator.borrow_mut().step(STEP, vec![vec![prepare(rows)]]).chain([Chunk::empty(&[])]),
        });
        let filling = steps.flat_map(move |_| {
            let written = Rc::clone(&written);
            std::iter::successors(Some(()), move |()| written.values().any(Arrangement::help_to_merge).then_some(()))
        });

        let plan = Rc::clone(self);
        let content = std::iter::once_with(move || {
            let scan = ContentScan {
                now: STEP,
                state: &|_| state[&StateRole::Output].latest(),
                ranks: &|_| Some(i64::MIN..=i64::MAX),
                has_constants: false,
                workspace: &plan.workspace,
                progress: &Rc::default(),
            };
            operators::content(&plan.graph, plan.node, &scan)
        });
        Box::new(filling.map(|()| Chunk::empty(&[])).chain(content.flatten()))
    }

    /// An operator with this `state`, and the transformation that makes its input from narrowed rows.
    fn operator(&self, state: &ByRole<Arrangement>, now: CommitTime) -> (Box<dyn PhysicalOperator>, Preparation) {
        let operator = operators::build(&self.graph, self.node, now, self.workspace.clone(), |_| state);
        let prepare = operator.preparation();
        let light = Rc::clone(&self.light);
        (operator, Box::new(move |rows| prepare(light.mapped(&rows))))
    }
}

impl HeavyKeys {
    pub(super) fn new(plan: &StoringPlan, state: &ByRole<Arrangement>, now: CommitTime) -> Self {
        let (operator, prepare) = plan.operator(state, now);
        let counts = state[&StateRole::HeavyKeys].clone();
        Self { operator, prepare, light: Rc::clone(&plan.light), counts, counts_before: None, has_begun: false }
    }

    /// Says for each of the `changes`, which are in this `format`, whether its key was heavy when the current time
    /// began. Returns `None` if none was.
    pub(super) fn mark(&mut self, format: &StateFormat, changes: &Chunk) -> Option<Vec<bool>> {
        let counts = self.counts_before.get_or_insert_with(|| self.counts.latest());
        if counts.stored_updates() == 0 {
            return None;
        }
        // Each key is followed by the position of its change.
        let positions = Column::from_words(changes.positions().map(i64::from));
        let keys = changes.project(format.key.iter().copied());
        let keys = self.counts.format().group_by_key(keys.with_columns([keys.columns(), &[positions]].concat()));
        let positions = keys.rows.column(format.key.len()).words();
        let mut marks = None;
        for (key, _) in counts.count(&keys).into_iter().enumerate().filter(|&(_, rows)| rows > 0) {
            let marks = marks.get_or_insert_with(|| vec![false; changes.len()]);
            positions[keys.rows_of(key)].iter().for_each(|&row| marks[row as usize] = true);
        }
        marks
    }

    /// Takes in a part of the changes at `time`. A key that was not heavy becomes so, and must be given all its rows.
    pub(super) fn stage(&mut self, time: CommitTime, changes: &Chunk) -> Pieces {
        if changes.is_empty() {
            return one(Chunk::empty(&[]));
        }
        self.has_begun = true;
        let input = self.counted(time, changes);
        Box::new(self.operator.stage(time, input).chain([Chunk::empty(&[])]))
    }

    /// Takes in the last part of the changes at `time`.
    pub(super) fn finish(&mut self, time: CommitTime, changes: &Chunk) -> Pieces {
        self.counts_before = None;
        if !std::mem::take(&mut self.has_begun) && changes.is_empty() {
            return Box::new(std::iter::empty());
        }
        let input = self.counted(time, changes);
        self.operator.step(time, input)
    }

    /// Adds `changes` to the counts, and returns them as the operator's input.
    fn counted(&mut self, time: CommitTime, changes: &Chunk) -> Vec<Vec<Chunk>> {
        self.operator.advance_to(time);
        self.counts.apply(time, &self.light.keys_of(changes).consolidate());
        vec![vec![(self.prepare)(changes.clone())]]
    }
}
