//! Flattens a tree of joins into a list of inputs, and builds a relation again from those that remain.
//!
//! Unlike a `JoinBlock`, a [`Star`] includes semi, anti and left joins, and its inputs have not been lowered. Filters
//! and projections are moved to the top. That is valid because only the preserved sides of joins are flattened.

use std::collections::HashSet;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_scalar::{Expr, Map, work};

use crate::exprs::{as_equality, conjuncts, inline, inline_map};
use crate::lower::request::Needed;

/// A multi-way join, in which the columns of all inputs have different numbers.
pub(super) struct Star {
    /// The inputs from left to right. An input that has been taken out leaves `None`.
    pub(super) inputs: Vec<Option<StarInput>>,
    /// The filters, among them the conditions of inner joins, and the output columns.
    pub(super) pending: Map,
    /// How many columns have been numbered.
    pub(super) width: usize,
}

/// One input of a [`Star`], and how it is joined.
#[derive(Clone)]
pub(super) struct StarInput {
    pub(super) relation: Relation,
    /// The star's number for each column of `relation`.
    pub(super) columns: Needed,
    /// `Inner`, or the kind of the join of which this input is the right side.
    pub(super) kind: JoinType,
    /// The join's condition. For an inner join it is among the star's filters instead, until the input is taken out.
    pub(super) on: Vec<Expr>,
    /// The position of the first input of the join's left side, which extends up to this input.
    pub(super) left_from: usize,
}

impl Star {
    /// Flattens `relation` down to the `barriers`, with `request` applied to it.
    pub(super) fn of(relation: &Relation, request: &Map, barriers: &HashSet<Relation>) -> Self {
        let mut star = Self { inputs: Vec::new(), pending: Map { filter: Vec::new(), project: Vec::new() }, width: 0 };
        let Map { filter, project } = inline_map(request, &star.flatten(relation, barriers));
        star.pending = Map { filter: conjuncts(star.pending.filter.into_iter().chain(filter)), project };
        star
    }

    /// The inputs that have not been taken out, with their positions.
    pub(super) fn remaining(&self) -> impl DoubleEndedIterator<Item = (usize, &StarInput)> {
        self.inputs.iter().enumerate().filter_map(|(at, input)| Some((at, input.as_ref()?)))
    }

    /// The input at a position that has not been vacated.
    pub(super) fn input(&self, at: usize) -> &StarInput {
        self.inputs[at].as_ref().expect("the input has not been taken out")
    }

    /// The position of the remaining input that supplies `column`.
    pub(super) fn owner(&self, column: usize) -> Option<usize> {
        self.remaining().find(|(_, input)| input.has(column)).map(|(at, _)| at)
    }

    /// Numbers `count` more columns.
    pub(super) fn new_columns(&mut self, count: usize) -> Needed {
        self.width += count;
        Needed((self.width - count..self.width).collect())
    }

    /// A copy of `input` whose columns have new numbers.
    pub(super) fn renumbered(&mut self, input: &StarInput) -> StarInput {
        let columns = self.new_columns(input.relation.width());
        let moved = |column| if input.has(column) { columns.0[input.columns.position(column)] } else { column };
        let on = input.on.iter().map(|term| term.clone().remap(moved)).collect();
        StarInput { columns, on, ..input.clone() }
    }

    /// Whether the joins of the other inputs are still well formed without the input at `at`: no condition of theirs
    /// reads it, and each keeps a left side.
    pub(super) fn can_do_without(&self, at: usize) -> bool {
        let input = self.input(at);
        self.remaining().filter(|&(other, join)| other != at && join.kind != JoinType::Inner).all(|(other, join)| {
            let is_left = |(left, side): (usize, &StarInput)| {
                left != at && (join.left_from..other).contains(&left) && side.kind == JoinType::Inner
            };
            !join.on.iter().any(|term| input.is_read_by(term)) && self.remaining().any(is_left)
        })
    }

    /// Joins the remaining inputs. Returns the relation and the star's number for each of its columns.
    ///
    /// The pending filters are left for the caller to request, except for the join keys that can fail. A request would
    /// not carry those down to their joins.
    pub(super) fn join_remaining(&mut self) -> (Relation, Needed) {
        // Each entry of the stack is the join of some consecutive inputs, with the position of the first of them.
        let mut stack: Vec<(usize, Relation, Needed)> = Vec::new();
        for (at, input) in self.inputs.clone().into_iter().enumerate() {
            let Some(StarInput { relation, columns, kind, on, left_from }) = input else { continue };
            if kind == JoinType::Inner {
                stack.push((at, relation, columns));
                continue;
            }
            let left_side = stack.split_off(stack.partition_point(|(first, ..)| *first < left_from));
            let (left, left_columns) = self.product(left_side);
            let mut columns = Needed([left_columns.0, columns.0].concat());
            let joined = left.join(relation, kind, Expr::and(on.iter().map(|term| columns.relocate(term))));
            columns.0.truncate(joined.width());
            stack.push((left_from, joined, columns));
        }
        self.product(stack)
    }

    /// The inner join of `factors`, under the pending keys between them that can fail.
    fn product(&mut self, factors: Vec<(usize, Relation, Needed)>) -> (Relation, Needed) {
        let mut factors = factors.into_iter().map(|(_, relation, columns)| (relation, columns));
        let first = factors.next().expect("every join keeps a left side");
        factors.fold(first, |(left, left_columns), (right, right_columns)| {
            let within = |expr: &Expr, side: &Needed| {
                !expr.columns().is_empty() && expr.columns().iter().all(|column| side.0.contains(column))
            };
            let joins = |a: &Expr, b: &Expr| within(a, &left_columns) && within(b, &right_columns);
            let is_key = |term: &Expr| as_equality(term).is_some_and(|(a, b, _)| joins(a, b) || joins(b, a));
            let keys: Vec<Expr> = self.pending.filter.extract_if(.., |term| term.can_fail() && is_key(term)).collect();
            let columns = Needed([&left_columns.0[..], &right_columns.0].concat());
            (left.join(right, JoinType::Inner, Expr::and(keys.iter().map(|key| columns.relocate(key)))), columns)
        })
    }

    /// Adds the inputs and filters of `relation`, and returns its columns as expressions over the star's.
    fn flatten(&mut self, relation: &Relation, barriers: &HashSet<Relation>) -> Vec<Expr> {
        let left_from = self.inputs.len();
        match relation.operator() {
            _ if barriers.contains(relation) => self.add_input(relation),
            Operator::Filter { input, predicate } => {
                let columns = self.flatten(input, barriers);
                self.pending.filter.push(inline(predicate, &columns).fold());
                columns
            }
            Operator::Project { input, exprs } => {
                let columns = self.flatten(input, barriers);
                exprs.iter().map(|expr| inline(expr, &columns)).collect()
            }
            Operator::Join { left, right, kind: JoinType::Inner, on } => {
                let columns = [self.flatten(left, barriers), self.flatten(right, barriers)].concat();
                self.pending.filter.push(inline(on, &columns).fold());
                columns
            }
            Operator::Join { left, right, kind, on } if *kind != JoinType::Full => {
                let mut columns = [self.flatten(left, barriers), self.add_input(right)].concat();
                let input = self.inputs.last_mut().and_then(Option::as_mut).expect("it has just been added");
                input.kind = *kind;
                input.on = conjuncts([inline(on, &columns).fold()]);
                input.left_from = left_from;
                columns.truncate(relation.width());
                columns
            }
            _ => self.add_input(relation),
        }
    }

    fn add_input(&mut self, relation: &Relation) -> Vec<Expr> {
        let columns = self.new_columns(relation.width());
        let exprs = columns.0.iter().zip(relation.types()).map(|(&column, &ty)| Expr::Column(column, ty)).collect();
        let left_from = self.inputs.len();
        let input = StarInput { relation: relation.clone(), columns, kind: JoinType::Inner, on: Vec::new(), left_from };
        self.inputs.push(Some(input));
        exprs
    }
}

impl StarInput {
    /// Whether the input supplies the star's `column`.
    pub(super) fn has(&self, column: usize) -> bool {
        work::spend(8 + self.columns.0.len() / 4);
        self.columns.0.contains(&column)
    }

    pub(super) fn is_read_by(&self, expr: &Expr) -> bool {
        expr.columns().into_iter().any(|column| self.has(column))
    }
}
