//! Carries out one lookup. It does no I/O: it says which probe to make next, and is handed the rows.

use std::sync::Arc;

use deltaflow_ir::{Probe, ProbeBound, ProbeLimit};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Column, CommitTime, Diff, Result, SortKey, Value};
use deltaflow_plan::{BoundForm, BoundPlan, KeyValues, LookupInput, LookupPlan, ProbePlan};
use deltaflow_scalar::stored_forms::{ceiling, stem};
use deltaflow_scalar::{Expr, meter, work};

use crate::operators::evaluate_once;

/// If a query's conditions leave too few of the first rows for its `LIMIT`, this many times as many are read.
const LIMIT_GROWTH: usize = 8;

/// One execution of a [`LookupPlan`].
#[derive(Clone)]
pub struct LookupRun {
    /// The value of `now()`, followed by the values of the statement's parameters.
    parameters: Arc<[Value]>,
    /// The rows of the plan's first few inputs.
    inputs: Vec<Chunk>,
    /// How many rows are read where the plan reads only the first ones.
    first_rows: usize,
    /// Whether such a read has left rows out.
    is_cut_short: bool,
}

/// What a lookup needs next.
pub enum LookupStep {
    /// Make this probe for the plan's input at this position, and pass its rows to [`LookupRun::supply`].
    Probe(usize, Probe),
    /// The lookup is over, with these rows or with the error that a row has caused.
    Done(Result<Chunk>),
    /// The step exceeds its budget. It may be taken again with a larger one.
    OverBudget,
    /// An operator has failed for this reason, as it does when a count overflows.
    Failed(String),
}

/// What one step of a lookup may use.
#[derive(Clone, Copy)]
pub struct LookupBudget {
    /// The [weight](deltaflow_model::weight) of the rows that may be read, and of those that one operator may produce.
    pub weight: usize,
    /// The bytes that expressions may allocate.
    pub value_bytes: usize,
    /// The [work] that expressions may do.
    pub work_units: usize,
}

impl LookupBudget {
    /// What takes about a millisecond at most, and so may be done on an async thread.
    pub const QUICK: Self = Self { weight: 1024, value_bytes: 1 << 20, work_units: 500_000 };
    /// What takes some tens of milliseconds and of megabytes at most. A query that needs more runs as a dataflow, which
    /// works in bounded pieces on all the workers.
    pub const FULL: Self = Self { weight: 1 << 16, value_bytes: 32 << 20, work_units: 20_000_000 };
}

impl LookupRun {
    /// Begins a lookup with these values for `$1`, `$2` and so on. `now` is the time at which all its probes will be
    /// made, and matters only if the plan [reads it](LookupPlan::reads_time).
    pub fn new(plan: &LookupPlan, parameters: impl IntoIterator<Item = Value>, now: CommitTime) -> Self {
        let parameters = [now.as_event_time().0.into()].into_iter().chain(parameters).collect();
        let first_rows = plan.limit.map_or(0, |(limit, offset)| limit.saturating_add(offset));
        Self {
            parameters,
            inputs: Vec::new(),
            first_rows: first_rows.try_into().unwrap_or(usize::MAX),
            is_cut_short: false,
        }
    }

    /// The weight of the rows that have been read.
    pub fn weight(&self) -> usize {
        self.inputs.iter().map(Chunk::weight).sum()
    }

    /// Works out the next step of `plan`, which must be the plan that the lookup began with.
    pub fn step(&mut self, plan: &LookupPlan, budget: LookupBudget) -> LookupStep {
        // Values are wrong once the meter is spent, so the step works on a copy, which counts only if it succeeds.
        let mut next = self.clone();
        let step = || next.step_within(plan, budget.weight);
        let step = || work::try_within(budget.work_units, || meter::within(budget.value_bytes, step));
        match contain(step).map(|step| step.flatten().flatten()) {
            Ok(Some(step)) => {
                *self = next;
                step
            }
            Ok(None) => LookupStep::OverBudget,
            Err(reason) => LookupStep::Failed(reason),
        }
    }

    /// Takes the rows that each shard and worker has found for the last probe, whose plan is `probed`.
    pub fn supply(&mut self, probed: &ProbePlan, parts: &[Chunk]) {
        // A table may have gained columns since the plan was made, and they come last.
        let own_columns = |part: &Chunk| part.project(0..probed.layouts.len());
        let mut rows = match parts {
            [] => Chunk::empty(&probed.layouts),
            parts => Chunk::concat(&Vec::from_iter(parts.iter().map(own_columns))),
        };
        // Each part has its own first rows, and only so many of all of them are sure to be the first of the whole.
        let count = self.rows_to_read(probed);
        if let Some(is_backwards) = probed.reads_backwards.filter(|_| rows.len() >= count) {
            let turned = |term: SortKey| if is_backwards { term.reversed() } else { term };
            let order = Vec::from_iter(probed.shape.terms(rows.width()).into_iter().map(turned));
            rows = rows.sort(&order).slice(0..count);
            // A row that ties with the last one may lose to a row that was not read.
            if let Some(terms) = probed.agreed_terms {
                // The forms of one value may tie in the last of those terms.
                let last = order[terms - 1].column;
                let value = |row: usize, column: usize| match rows.column(column).get(row) {
                    value if column == last => stem(value, probed.types[column]),
                    value => value,
                };
                let differs = |row: usize, term: &SortKey| value(row, term.column) != value(count - 1, term.column);
                rows = rows.filter(|row| order[..terms].iter().any(|term| differs(row, term)));
            }
            self.is_cut_short = true;
        }
        self.inputs.push(rows);
    }

    /// How many rows a probe for the first ones reads. One more shows whether the last of those ties with others.
    fn rows_to_read(&self, probed: &ProbePlan) -> usize {
        self.first_rows.saturating_add(usize::from(probed.agreed_terms.is_some()))
    }

    fn step_within(&mut self, plan: &LookupPlan, max_weight: usize) -> Option<LookupStep> {
        loop {
            match plan.inputs.get(self.inputs.len()) {
                Some(LookupInput::Constant(rows)) => self.inputs.push(rows.clone()),
                Some(LookupInput::Probe(probed)) => match self.probe(probed, max_weight)? {
                    probe if probe.prefixes.is_empty() => self.supply(probed, &[]),
                    probe => return Some(LookupStep::Probe(self.inputs.len(), probe)),
                },
                None => {
                    let answer = evaluate_once(&plan.graph, plan.root, &self.inputs, &self.parameters, max_weight)?;
                    let count = |rows: &Chunk| rows.diffs().iter().sum::<Diff>() as u64;
                    let is_short =
                        answer.as_ref().is_ok_and(|rows| plan.limit.is_some_and(|(limit, _)| count(rows) < limit));
                    if !(is_short && self.is_cut_short) {
                        return Some(LookupStep::Done(answer));
                    }
                    self.first_rows = self.first_rows.saturating_mul(LIMIT_GROWTH);
                    self.is_cut_short = false;
                    self.inputs.clear();
                }
            }
        }
    }

    /// Makes a probe from its plan. Returns `None` if it has too many prefixes, or if computing a value fails, since
    /// whether that fails the query depends on its rows.
    fn probe(&self, probed: &ProbePlan, max_weight: usize) -> Option<Probe> {
        let bound = |bound: &Option<BoundPlan>| match bound {
            Some(BoundPlan { values: exprs, is_inclusive, form }) => {
                let mut values = self.values(exprs)?;
                match form {
                    BoundForm::Given => {}
                    BoundForm::Least => values[0] = stem(values[0].as_ref(), exprs[0].ty()).to_value(),
                    BoundForm::Greatest => values[0] = ceiling(values[0].as_ref(), exprs[0].ty()),
                }
                Some(Some(ProbeBound { values, is_inclusive: *is_inclusive }))
            }
            None => Some(None),
        };
        Some(Probe {
            prefixes: self.prefixes(probed, max_weight)?,
            start: bound(&probed.start)?,
            end: bound(&probed.end)?,
            limit: probed
                .reads_backwards
                .map(|is_backwards| ProbeLimit { rows: self.rows_to_read(probed), is_backwards }),
            placed_by: probed.placed_by.clone(),
        })
    }

    /// Every combination of the values that a probe wants for its first terms, other than nulls.
    ///
    /// With `a IN (1, 2)`, and `b` and `c` from an input with the rows `(x, y)` and `(z, w)`, there are two factors of
    /// two rows each. Their product is `(1, x, y)`, `(1, z, w)`, `(2, x, y)` and `(2, z, w)`.
    fn prefixes(&self, probed: &ProbePlan, max_rows: usize) -> Option<Chunk> {
        let terms = probed.shape.terms(probed.layouts.len());
        let mut columns: Vec<Option<Column>> = vec![None; probed.prefix.len()];
        let mut len = 1usize;
        for (at, values) in probed.prefix.iter().enumerate() {
            let (positions, factor) = match *values {
                _ if columns[at].is_some() => continue,
                KeyValues::Listed(ref exprs) => {
                    let layout = probed.layouts[terms[at].column];
                    (vec![at], Chunk::from_rows(&[layout], self.values(exprs)?.into_iter().map(|value| ([value], 1))))
                }
                KeyValues::Column { input, .. } => {
                    let of_input = |(at, values): (usize, &KeyValues)| match *values {
                        KeyValues::Column { input: other, column } if other == input => Some((at, column)),
                        _ => None,
                    };
                    let (positions, read): (Vec<_>, Vec<_>) =
                        probed.prefix.iter().enumerate().filter_map(of_input).unzip();
                    (positions, self.inputs[input].project(read))
                }
            };
            let factor = distinct_without_nulls(factor);
            let product = len.checked_mul(factor.len()).filter(|&product| product <= max_rows)?;
            if factor.len() != 1 {
                let repeats = Vec::from_iter((0..product).map(|row| (row / factor.len()) as u32));
                columns.iter_mut().flatten().for_each(|column| *column = column.gather(&repeats));
            }
            let cycles = Vec::from_iter((0..product).map(|row| (row % factor.len()) as u32));
            positions
                .into_iter()
                .zip(factor.gather_columns(&cycles))
                .for_each(|(at, column)| columns[at] = Some(column));
            len = product;
        }
        Some(Chunk::new(columns.into_iter().flatten().collect(), vec![1; len]))
    }

    fn values(&self, exprs: &[Expr]) -> Option<Vec<Value>> {
        let value = |expr: &Expr| match expr.clone().with_parameters(&self.parameters) {
            Expr::Literal(value, _) => Some(value),
            computed => computed.evaluate_constant().ok(),
        };
        exprs.iter().map(value).collect()
    }
}

fn distinct_without_nulls(rows: Chunk) -> Chunk {
    let nulls = Vec::from_iter(rows.columns().iter().filter_map(Column::nulls));
    if rows.len() <= 1 && nulls.is_empty() {
        return rows;
    }
    let (mut firsts, _) = rows.group(0..rows.width());
    firsts.retain(|&row| nulls.iter().all(|nulls| !nulls[row as usize]));
    rows.gather(&firsts)
}
