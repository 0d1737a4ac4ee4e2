//! Recognises an as-of join: "the latest inner row as of the outer row's time". General decorrelation would pair every
//! two rows that have the same key.
//!
//! Instead, the rows of both sides go into one window, partitioned by key and ordered by time. Each outer row takes the
//! last inner row before it, so a change affects only the outer rows up to the next inner row.

use deltaflow_ir::{Edge, Fold, Framed, Framing, JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Comparison, Expr};
use itertools::Itertools;

use super::{Correlation, LiftedRows};
use crate::algebra::equality::is_canonical;
use crate::algebra::{LogicalRows, Variable};

impl Correlation<'_> {
    /// Builds an inner or a left join to `... WHERE key = outer.key AND at <= outer.at ORDER BY at DESC LIMIT
    /// 1`, or returns `None` if the inner relation has another shape.
    ///
    /// For example, with inner rows at times 1 and 5 and outer rows at times 3 and 7, the window's order is inner 1,
    /// outer 3, inner 5, outer 7. The outer rows take the inner rows at 1 and 5.
    pub(super) fn join_as_of(&self, outer: &LogicalRows, names: &[Variable], kind: JoinType) -> Option<LogicalRows> {
        // Check the shape: equalities on keys, and one inequality on the time that the inner rows are ordered by.
        let (input, order, picked) = first_row(self.inner)?;
        let LiftedRows { relation, condition, outputs } = self.lift_part(input)?;
        let sides: Vec<_> = condition.into_iter().map(|term| self.compared(term)).collect::<Option<_>>()?;
        let (keys, others): (Vec<_>, Vec<_>) = sides.into_iter().partition(|(_, how, _)| *how == Comparison::Eq);
        let (time, how, outer_time) = others.into_iter().exactly_one().ok()?;
        let (&first, ties) = order.split_first()?;
        let allowed =
            if first.descending { [Comparison::Lt, Comparison::Le] } else { [Comparison::Gt, Comparison::Ge] };
        let compares_as_stored = |side: &Expr| is_canonical(side.ty()) && !matches!(side.ty(), Type::Numeric(_));
        let suits = outputs[first.column] == time && allowed.contains(&how) && compares_as_stored(&time);
        if !suits || outputs.iter().any(|output| self.touches(output)) {
            return None;
        }

        // Give both sides the same columns: the key, the time, a marker for inner rows, the outer columns, and the
        // inner ones.
        let (inner_prefix, outer_prefix): (Vec<Expr>, Vec<Expr>) =
            keys.into_iter().map(|(inner, _, outer)| (inner, outer)).chain([(time, outer_time)]).unzip();
        let mark = inner_prefix.len();
        let width = outer.variables.len();
        let nulls = |exprs: &[Expr]| exprs.iter().map(|expr| Expr::null(expr.ty())).collect_vec();
        let own = outer.relation.columns();
        let can_match = Expr::and(inner_prefix.iter().map(|value| !value.clone().test_null()));
        let inputs = vec![
            outer.project([outer_prefix, vec![Expr::null(Type::Bool)], own.clone(), nulls(&outputs)].concat()),
            relation
                .filter(can_match)
                .project([inner_prefix, vec![Expr::boolean(true)], nulls(&own), outputs].concat()),
        ];

        // Reverse the subquery's order, so that its first row is the last one before the outer row.
        let inner = |column: usize| mark + 1 + width + column;
        let reversed = |key: &SortKey| SortKey {
            column: inner(key.column),
            descending: !key.descending,
            nulls_first: !key.nulls_first,
        };
        let by_time = SortKey { column: mark - 1, descending: !first.descending, nulls_first: true };
        let by_side = SortKey { column: mark, descending: false, nulls_first: how == allowed[0] };
        let last = |column| Framed {
            fold: Fold::Last { column, marker: Some(mark) },
            start: Edge::Unbounded,
            end: Edge::Rows(0),
        };
        let framing = Framing {
            group: (0..mark - 1).collect(),
            order: [by_time, by_side].into_iter().chain(ties.iter().map(reversed)).collect(),
            calls: [mark].into_iter().chain(picked.into_iter().map(inner)).map(last).collect(),
        };
        let framed = Relation::from(Operator::Union { inputs }).framed(framing);
        // Keep only the outer rows, and for an inner join only those that found a match.
        let found = inner(input.width());
        let has_match = (kind == JoinType::Inner).then(|| !framed.column(found).test_null());
        let wanted = Expr::and([framed.column(mark).test_null()].into_iter().chain(has_match));
        let columns = (mark + 1..inner(0)).chain(found + 1..framed.width());
        Some(LogicalRows {
            relation: framed.filter(wanted).select(columns),
            variables: [&outer.variables, names].concat(),
        })
    }
}

/// If `relation` selects columns from the first row of an ordered input, returns that input, its order and the columns.
fn first_row(relation: &Relation) -> Option<(&Relation, &[SortKey], Vec<usize>)> {
    match relation.operator() {
        Operator::Top {
            input,
            window: Window { group, order, ranking: Ranking::RowNumber },
            offset: 0,
            limit: Some(1),
        } => group.is_empty().then(|| (input, &order[..], (0..input.width()).collect())),
        Operator::Project { input, exprs } => {
            let (rows, order, columns) = first_row(input)?;
            let column = |expr: &Expr| if let Expr::Column(at, _) = expr { columns.get(*at).copied() } else { None };
            Some((rows, order, exprs.iter().map(column).collect::<Option<_>>()?))
        }
        _ => None,
    }
}
