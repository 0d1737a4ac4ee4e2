//! Finds the left rows of a left join that may get past a `LIMIT` above it, so that only those count as
//! [partners](super::partners) of its right side.
//!
//! Invariant: each left row makes at least one row, so one that enough others come before cannot reach the answer.

use deltaflow_ir::{JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::SortKey;
use deltaflow_scalar::Expr;

use super::partners::fails;
use crate::exprs::{can_fail, columns_of, inline};
use crate::ties::{MAX_TERMS, terms};

/// A top-k, as the rows beneath it see it.
#[derive(Clone)]
pub(super) struct LimitAbove {
    /// The values that rows are grouped and ordered by.
    keys: Vec<Expr>,
    /// A window over those `keys`.
    window: Window,
    /// How many of the first rows are needed.
    count: u64,
}

impl LimitAbove {
    /// The limit that `operator` puts on its input, if any.
    pub(super) fn of(operator: &Operator) -> Option<Self> {
        let Operator::Top { input, window, offset, limit: Some(limit) } = operator else { return None };
        let columns = window.group.iter().copied().chain(window.order.iter().map(|key| key.column));
        let order = window.order.iter().zip(window.group.len()..).map(|(key, column)| SortKey { column, ..*key });
        // Other columns may break a tie, so all the tied rows are candidates.
        let ranking = if window.ranking == Ranking::RowNumber { Ranking::Rank } else { window.ranking };
        (!window.order.is_empty()).then(|| Self {
            keys: columns.map(|column| input.column(column)).collect(),
            window: Window { group: (0..window.group.len()).collect(), order: order.collect(), ranking },
            count: limit.saturating_add(*offset),
        })
    }

    /// The same limit for the input of a projection of these `columns`.
    pub(super) fn below(self, columns: &[Expr]) -> Option<Self> {
        let keys = Vec::from_iter(self.keys.iter().map(|key| inline(key, columns)));
        let is_plain = |key: &Expr| terms(key) <= MAX_TERMS && !key.mentions_now();
        keys.iter().all(is_plain).then_some(Self { keys, ..self })
    }

    /// Whether the `left` side of a join decides the order by itself.
    pub(super) fn reads_only(&self, left: &Relation) -> bool {
        columns_of(&self.keys).last() < Some(&left.width())
    }

    /// Those of the `rows` that may get past the limit, if they can be found without failing.
    pub(super) fn candidates(&self, rows: &Relation) -> Option<Relation> {
        match rows.operator() {
            Operator::Project { input, exprs } => {
                Some(self.clone().below(exprs)?.candidates(input)?.project(exprs.clone()))
            }
            Operator::Join { left, right, kind: JoinType::Left, on } if self.reads_only(left) => {
                Some(self.candidates(left)?.join(right.clone(), JoinType::Left, on.clone()))
            }
            _ if can_fail(rows) => None,
            _ => {
                // A row whose key fails might have come first, so it is a candidate and displaces none.
                let fallible = self.keys.iter().filter(|key| key.can_fail());
                let is_unsure = fallible.map(fails).reduce(|this, that| Expr::or([this, that]));
                let sure =
                    is_unsure.iter().fold(rows.clone(), |rows, is_unsure| rows.filter((!is_unsure.clone()).fold()));
                let input = sure.project(self.keys.iter().cloned().map(Expr::or_null).chain(rows.columns()).collect());
                let first = Operator::Top { input, window: self.window.clone(), offset: 0, limit: Some(self.count) };
                let first = Relation::from(first).select(self.keys.len()..self.keys.len() + rows.width());
                Some(match is_unsure {
                    Some(is_unsure) => Operator::Union { inputs: vec![first, rows.clone().filter(is_unsure)] }.into(),
                    None => first,
                })
            }
        }
    }
}
