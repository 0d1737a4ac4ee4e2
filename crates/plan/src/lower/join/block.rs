//! Flattens a tree of inner joins, filters and projections into one block, so that the written order does not matter.
//!
//! A block numbers the columns of all its inputs consecutively. Each input starts as one part, and parts are joined two
//! at a time until one is left. `order.rs` chooses which two.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_scalar::{Comparison, Expr, Map, work};

use super::band::ConditionalJoin;
use super::key::Key;
use crate::exprs::{as_equality, can_fail, columns_of, conjuncts, inline, inline_map};
use crate::lower::context::Lowering;
use crate::lower::recent::bounds_across_join;
use crate::lower::request::{Needed, columns_read, guards, take_filters};
use crate::lower::stream::Stream;

/// A multi-way join that is being lowered.
pub(in crate::lower) struct JoinBlock {
    /// The inputs and the intermediate results that remain to be joined.
    pub(in crate::lower) parts: Vec<JoinPart>,
    /// The filters that have yet to be applied, and the block's output columns, both over the block's column numbers.
    pub(in crate::lower) pending: Map,
    /// How many columns have been numbered.
    pub(in crate::lower) width: usize,
}

/// One input of a block, or the join of several.
#[derive(Clone)]
pub(in crate::lower) struct JoinPart {
    pub(in crate::lower) rows: Stream,
    /// The block's number for each column of `rows`.
    pub(in crate::lower) columns: Needed,
}

/// The next join to plan: the positions of two parts, and the keys between them. The left part changes faster, or looks
/// up rows of the right one.
pub(in crate::lower) struct JoinStep {
    pub(in crate::lower) left: usize,
    pub(in crate::lower) right: usize,
    pub(in crate::lower) keys: Vec<Key>,
}

/// A block whose inputs have not been lowered yet.
#[derive(Default)]
struct Flattened {
    /// Each input, with the block's number for its first column.
    inputs: Vec<(Relation, usize)>,
    filter: Vec<Expr>,
    width: usize,
}

impl Lowering<'_> {
    pub(in crate::lower) fn lower_inner_joins(&mut self, relation: &Relation, request: Map) -> Stream {
        let mut block = self.block(relation, &request);
        while let Some(step) = self.next_step(&block) {
            self.take_step(&mut block, step);
        }
        self.finish(block)
    }

    /// Whether `relation` is the top of a block with a join in it.
    fn starts_block(&self, relation: &Relation) -> bool {
        !self.barriers.contains(relation)
            && match relation.operator() {
                Operator::Filter { input, .. } | Operator::Project { input, .. } => self.starts_block(input),
                operator => matches!(operator, Operator::Join { kind: JoinType::Inner, .. }),
            }
    }

    /// Lowers the inputs, each with its own filters and with only the columns that are read.
    pub(in crate::lower) fn block(&mut self, relation: &Relation, request: &Map) -> JoinBlock {
        let mut flat = Flattened::default();
        let mut pending = inline_map(request, &self.flatten(relation, &mut flat));
        pending.filter = with_implied(conjuncts(pending.filter.into_iter().chain(flat.filter)));
        let recent = flat.inputs.iter().flat_map(|(input, first)| bounds_across_join(input, *first, &pending.filter));
        pending.filter = conjuncts([Vec::from_iter(recent), pending.filter].concat());
        let mut parts = Vec::new();
        for (input, first) in flat.inputs {
            let own = first..first + input.width();
            let mut filter = take_filters(&mut pending, |column| own.contains(&column));
            filter.extend(guards_of_side(&input, first, &pending.filter));
            let filter = filter.into_iter().map(|term| term.remap(|column| column - first)).collect();
            parts.push(self.part(&input, first, filter, &pending));
        }
        JoinBlock { parts, pending, width: flat.width }
    }

    /// Lowers an input whose columns are numbered from `first`, and keeps only the columns that `pending` reads.
    pub(super) fn part(&mut self, input: &Relation, first: usize, filter: Vec<Expr>, pending: &Map) -> JoinPart {
        let columns = Needed::new(columns_read(pending).range(first..first + input.width()).copied().collect());
        let request = Needed(columns.0.iter().map(|column| column - first).collect()).request(input, filter);
        JoinPart { rows: self.lower(input, request), columns }
    }

    /// Replaces the two parts of `step` with their join.
    pub(in crate::lower) fn take_step(&mut self, block: &mut JoinBlock, step: JoinStep) {
        assert_ne!(step.left, step.right, "a step joins two different parts");
        let left = block.parts[step.left].clone();
        let right = block.parts[step.right].clone();

        // The join enforces the equalities between the two parts, so they are no longer pending.
        block.pending.filter.retain(|term| Key::find(term, |c| left.has(c), |c| right.has(c)).is_none());
        let columns = Needed([left.columns.0, right.columns.0].concat());

        // The join may enforce other terms as well, and then need not output the columns that only those read.
        let is_local = |term: &Expr| term.columns().iter().all(|column| columns.0.contains(column));
        let (local, later): (Vec<&Expr>, Vec<&Expr>) = block.pending.filter.iter().partition(|term| is_local(term));
        let terms = Vec::from_iter(local.into_iter().map(|term| columns.relocate(term)));
        let read = columns_of(later.into_iter().chain(&block.pending.project));
        let read = (0..columns.0.len()).filter(|&at| read.contains(&columns.0[at])).collect();
        let ConditionalJoin { pairs: rows, enforced } =
            self.join_by_condition(left.rows, right.rows, step.keys, &terms, &read);
        block.pending.filter.retain(|term| !(is_local(term) && enforced.contains(&columns.relocate(term))));

        // Apply the filters whose columns are now all present, and drop the columns that nothing else reads.
        let filter = take_filters(&mut block.pending, |column| columns.0.contains(&column));
        let kept: BTreeSet<usize> =
            columns_read(&block.pending).into_iter().filter(|c| columns.0.contains(c)).collect();
        let project = kept.iter().map(|&column| rows.column(columns.position(column))).collect();
        let rows =
            self.apply(rows, Map { filter: filter.iter().map(|term| columns.relocate(term)).collect(), project });

        // The result takes the earlier of the two positions, so that the parts stay in the order that was written.
        block.parts[step.left.min(step.right)] = JoinPart { rows, columns: Needed::new(kept) };
        block.parts.remove(step.left.max(step.right));
    }

    /// Applies the remaining filters and the projection to the block's last part.
    pub(in crate::lower) fn finish(&mut self, mut block: JoinBlock) -> Stream {
        debug_assert_eq!(block.parts.len(), 1, "all parts have been joined");
        let JoinPart { rows, columns } = block.parts.remove(0);
        self.apply(rows, columns.relocate_map(&block.pending))
    }

    /// Adds the inputs and filters of `relation` to `flat`. Returns the relation's columns as expressions over the
    /// block's.
    fn flatten(&self, relation: &Relation, flat: &mut Flattened) -> Vec<Expr> {
        let mut descend = |input: &Relation| {
            if self.starts_block(input) { self.flatten(input, flat) } else { flat.add_input(input) }
        };
        let (columns, filter) = match relation.operator() {
            Operator::Filter { input, predicate } => (descend(input), predicate),
            Operator::Join { left, right, on, .. } => ([descend(left), descend(right)].concat(), on),
            Operator::Project { input, exprs } => {
                let columns = descend(input);
                return exprs.iter().map(|expr| inline(expr, &columns)).collect();
            }
            _ => unreachable!("a block has only filters, projections and inner joins"),
        };
        flat.filter.push(inline(filter, &columns).fold());
        columns
    }
}

/// The [`guards`] for those of `terms` that read only `side`, whose columns are numbered from `first`. There are none
/// unless something else can fail before the join has removed any rows, such as its key.
pub(super) fn guards_of_side(side: &Relation, first: usize, terms: &[Expr]) -> Vec<Expr> {
    let is_own = |column: &usize| (first..first + side.width()).contains(column);
    let fallible = terms.iter().filter(|term| term.can_fail()).cloned();
    let (own, others): (Vec<Expr>, Vec<Expr>) = fallible.partition(|term| term.columns().iter().all(is_own));
    let is_needed = !own.is_empty() && (columns_of(&others).iter().any(is_own) || can_fail(side));
    if is_needed { guards(&own) } else { Vec::new() }
}

/// Adds the equalities with constants that `filter` implies. From `a = b` and `a = 7` it follows that `b = 7`, which
/// can be applied before the join.
fn with_implied(filter: Vec<Expr>) -> Vec<Expr> {
    let mut links = Vec::new();
    let mut constants = BTreeSet::new();
    for equality in filter.iter().filter_map(as_equality) {
        match equality {
            (a @ Expr::Column(..), b @ Expr::Column(..), _) => links.extend([(a, b), (b, a)]),
            (column @ Expr::Column(..), value @ Expr::Literal(..), false) => _ = constants.insert((column, value)),
            _ => {}
        }
    }
    let mut unvisited: Vec<(&Expr, &Expr)> = constants.iter().copied().collect();
    while let Some((column, value)) = unvisited.pop() {
        let neighbours = links.iter().filter(|(from, _)| *from == column).map(|&(_, to)| (to, value));
        unvisited.extend(neighbours.filter(|&implied| constants.insert(implied)));
    }
    let implied = constants.into_iter().map(|(column, value)| column.clone().compare(Comparison::Eq, value.clone()));
    conjuncts(implied.chain(filter.iter().cloned()))
}

impl Flattened {
    fn add_input(&mut self, input: &Relation) -> Vec<Expr> {
        let first = self.width;
        self.inputs.push((input.clone(), first));
        self.width += input.width();
        input.types().iter().zip(first..).map(|(&ty, column)| Expr::Column(column, ty)).collect()
    }
}

impl JoinStep {
    pub(in crate::lower) fn left_key(&self) -> Vec<Expr> {
        self.keys.iter().map(|key| key.left.clone()).collect()
    }
}

impl JoinPart {
    /// The keys among `terms` between this part and `right`. Each side of a key reads its own part's stream.
    pub(in crate::lower) fn keys_to(&self, right: &Self, terms: &[Expr]) -> Vec<Key> {
        let found = terms.iter().filter_map(|term| Key::find(term, |c| self.has(c), |c| right.has(c)));
        found
            .map(|key| Key { left: self.columns.relocate(&key.left), right: right.columns.relocate(&key.right), ..key })
            .collect()
    }

    /// Whether the part supplies the block's `column`.
    pub(in crate::lower) fn has(&self, column: usize) -> bool {
        // Choosing the order of joins asks this for every pair of parts and every term, at every step.
        work::spend(8 + self.columns.0.len() / 4);
        self.columns.0.contains(&column)
    }

    pub(in crate::lower) fn has_all(&self, expr: &Expr) -> bool {
        expr.columns().into_iter().all(|column| self.has(column))
    }
}
