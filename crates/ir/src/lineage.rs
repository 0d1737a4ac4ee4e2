//! Traces the columns of a relation back to the rows of its tables.
//!
//! Invariant: if a row of the relation came of a row of the table, the table's row meets the lineage's conditions, and each
//! column that is traced has the value that its expression gives for that row. The converse need not hold.

use std::collections::HashMap;
use std::sync::Arc;

use deltaflow_model::Table;
use deltaflow_scalar::{Comparison, Expr, Function};

use crate::{JoinType, Operator, Relation};

/// Expressions can double at each step, so one with more parts than this is not traced any further.
const MAX_PARTS: usize = 1000;
/// So can the paths to a table. Beyond this many, there is one lineage for each table, which traces nothing.
const MAX_PATHS: usize = 64;

/// What is known of how a relation's rows come of the rows of one table, by one path through its operators.
#[derive(Clone, Debug, PartialEq)]
pub struct Lineage {
    /// The table, as the relation reads it.
    pub table: Arc<Table>,
    /// For each of the relation's columns, an expression over the table's row, if that row alone decides it.
    pub columns: Vec<Option<Expr>>,
    /// Conditions over the table's row, without which it does not reach the relation.
    pub conditions: Vec<Expr>,
    /// Whether the path is one branch of a union, so that other rows may have the same values for another reason.
    pub is_branch: bool,
    /// Whether an outer join on the path may put nulls in the place of the table's row.
    pub is_padded: bool,
}

impl Lineage {
    /// Restates `expr`, which reads the relation's row, over the table's row.
    pub fn restate(&self, expr: &Expr) -> Option<Expr> {
        let is_traced = expr.columns().into_iter().all(|column| self.columns[column].is_some());
        let restated = (is_traced && !expr.mentions_now())
            .then(|| expr.clone().substitute(|column, _| self.columns[column].clone().expect("it is traced")))?;
        let mut parts = 0;
        restated.visit(&mut |_| parts += 1);
        (parts <= MAX_PARTS).then_some(restated)
    }

    /// The same path, for rows that have `before` other columns before the present ones, and `width` in all.
    fn placed(mut self, before: usize, width: usize) -> Self {
        self.columns.splice(0..0, vec![None; before]);
        self.columns.resize(width, None);
        self
    }

    /// The same path, for rows that have none of the present columns.
    fn hidden(self, width: usize) -> Self {
        Self { columns: vec![None; width], ..self }
    }

    /// The same path, for the rows that meet `predicate`. A column that equals one which is traced is traced too.
    fn filtered(mut self, predicate: &Expr) -> Self {
        for term in predicate.clone().conjuncts() {
            if let Some(condition) = self.restate(&term) {
                self.conditions.push(condition);
            } else if let Expr::Call(Function::Compare(Comparison::Eq), sides, _) = &term {
                for (side, other) in [(&sides[0], &sides[1]), (&sides[1], &sides[0])] {
                    if let Expr::Column(column, ty) = *side
                        && self.columns[column].is_none()
                        && other.ty() == ty
                        && !other.columns().is_empty()
                    {
                        self.columns[column] = self.restate(other);
                    }
                }
            }
        }
        self
    }
}

impl Relation {
    /// A lineage for each path to a table. Materialized views are not looked into.
    pub fn lineages(&self) -> Vec<Lineage> {
        let mut known: HashMap<&Self, Vec<Lineage>> = HashMap::new();
        for part in self.parts() {
            let mut lineages = of_part(part, |input| known[input].clone().into_iter());
            if lineages.len() > MAX_PATHS {
                lineages.sort_by_key(|lineage| lineage.table.id);
                lineages.dedup_by_key(|lineage| lineage.table.id);
                lineages = lineages.into_iter().map(|it| Lineage { conditions: Vec::new(), ..it }).collect();
                lineages = lineages.into_iter().map(|it| it.hidden(part.width())).collect();
            }
            known.insert(part, lineages);
        }
        known.remove(self).expect("a relation is one of its parts")
    }
}

fn of_part(part: &Relation, of: impl Fn(&Relation) -> std::vec::IntoIter<Lineage>) -> Vec<Lineage> {
    let width = part.width();
    let hidden = |input| of(input).map(|it| it.hidden(width));
    match part.operator() {
        Operator::Table(table) => {
            let columns = part.columns().into_iter().map(Some).collect();
            vec![Lineage { table: table.clone(), columns, conditions: Vec::new(), is_branch: false, is_padded: false }]
        }
        Operator::View { .. } | Operator::Constant { .. } => Vec::new(),
        Operator::Filter { input, predicate } => of(input).map(|it| it.filtered(predicate)).collect(),
        Operator::Project { input, exprs } => {
            of(input).map(|it| Lineage { columns: exprs.iter().map(|expr| it.restate(expr)).collect(), ..it }).collect()
        }
        Operator::Join { left, right, kind: JoinType::Semi | JoinType::Anti, .. }
        | Operator::Except { left, right, .. }
        | Operator::Intersect { left, right, .. } => of(left).chain(hidden(right)).collect(),
        Operator::Join { left, right, kind, on } => {
            let matched = |it: Lineage, must_match: bool| if must_match { it.filtered(on) } else { it };
            let padded = |it: Lineage, is_padded: bool| Lineage { is_padded: it.is_padded || is_padded, ..it };
            let of_left = of(left).map(|it| matched(it.placed(0, width), *kind == JoinType::Inner));
            let of_right = of(right).map(|it| matched(it.placed(left.width(), width), *kind != JoinType::Full));
            let of_left = of_left.map(|it| padded(it, *kind == JoinType::Full));
            of_left.chain(of_right.map(|it| padded(it, *kind != JoinType::Inner))).collect()
        }
        Operator::Aggregate { input, keys, .. } => {
            let of_keys =
                |it: Lineage| Lineage { columns: keys.iter().map(|&key| it.columns[key].clone()).collect(), ..it };
            of(input).map(|it| of_keys(it).placed(0, width)).collect()
        }
        Operator::Distinct { input }
        | Operator::Top { input, .. }
        | Operator::Number { input, .. }
        | Operator::Frames { input, .. }
        | Operator::Series { input, .. } => of(input).map(|it| it.placed(0, width)).collect(),
        Operator::Union { inputs } => inputs.iter().flat_map(&of).map(|it| Lineage { is_branch: true, ..it }).collect(),
        Operator::Recursion { seed, edges, .. } => hidden(seed).chain(hidden(edges)).collect(),
    }
}
