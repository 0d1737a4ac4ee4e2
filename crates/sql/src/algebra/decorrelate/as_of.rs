//! Recognises "the latest row as of the outer row's time", which over a domain would pair every two rows of a key.
//!
//! Both sides' rows go into one window, by key and in order of time. Each outer row then takes the last inner row
//! before it, so a change costs only the outer rows up to the next inner one.

use deltaflow_ir::{Edge, Fold, Framed, Framing, JoinType, Operator, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Comparison, Expr};
use itertools::Itertools;

use super::{Correlation, LiftedRows};
use crate::algebra::equality::is_canonical;
use crate::algebra::{LogicalRows, Variable};

impl Correlation<'_> {
    /// An inner or a left join to `... WHERE key = outer.key AND at <= outer.at ORDER BY at DESC LIMIT 1`.
    pub(super) fn join_as_of(&self, outer: &LogicalRows, names: &[Variable], kind: JoinType) -> Option<LogicalRows> {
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

        // Each row has its key, its time, a mark if it is an inner row, the outer columns, and the inner ones.
        let (inner_front, outer_front): (Vec<Expr>, Vec<Expr>) =
            keys.into_iter().map(|(inner, _, outer)| (inner, outer)).chain([(time, outer_time)]).unzip();
        let mark = inner_front.len();
        let width = outer.variables.len();
        let nulls = |exprs: &[Expr]| exprs.iter().map(|expr| Expr::null(expr.ty())).collect_vec();
        let own = outer.relation.columns();
        let can_match = Expr::and(inner_front.iter().map(|value| !value.clone().test_null()));
        let inputs = vec![
            outer.project([outer_front, vec![Expr::null(Type::Bool)], own.clone(), nulls(&outputs)].concat()),
            relation.filter(can_match).project([inner_front, vec![Expr::boolean(true)], nulls(&own), outputs].concat()),
        ];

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

/// If `relation` is some columns of the first of some rows: those rows, their order, and the columns.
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
