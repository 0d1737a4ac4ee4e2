//! Follows the [drift](deltaflow_scalar::drift) of dates and timestamps through a query and the views that it reads.
//!
//! One bound serves for all the columns of a relation. It reaches the limit only after some 180 additions of a century,
//! or 60 of a value that is not constant, so an ordinary query gains no check.

use std::collections::{BTreeMap, HashMap};

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::ViewId;
use deltaflow_scalar::Expr;
use deltaflow_scalar::drift::{drift_days, has_dates};

/// Adds a check of the range wherever a chain of additions has become long enough to need one.
pub(crate) fn limit_drift(catalog: &Catalog, relation: &Relation) -> Relation {
    if !relation.parts().into_iter().flat_map(|part| part.operator().exprs()).any(Expr::can_drift) {
        return relation.clone();
    }
    let mut of_views = BTreeMap::new();
    for (id, query) in catalog.all_views_under(relation) {
        of_views.insert(id, drift_of(query, &of_views, &mut HashMap::new()));
    }
    let mut checked = HashMap::new();
    drift_of(relation, &of_views, &mut checked);
    if checked.is_empty() {
        return relation.clone();
    }
    relation.rewrite(|part, mut operator| {
        for (expr, replacement) in operator.exprs_mut().into_iter().zip(checked.remove(part).unwrap_or_default()) {
            *expr = replacement;
        }
        operator.into()
    })
}

/// The greatest drift of the relation's columns, in days, once the parts that need checks have them. The new expressions
/// of those parts are put in `checked`.
fn drift_of(relation: &Relation, of_views: &BTreeMap<ViewId, i64>, checked: &mut HashMap<Relation, Vec<Expr>>) -> i64 {
    let mut drifts: HashMap<&Relation, i64> = HashMap::new();
    for part in relation.parts() {
        let before = match part.operator() {
            Operator::View { id, .. } => of_views.get(id).copied().unwrap_or(0),
            Operator::Constant { types, rows } if types.iter().copied().any(has_dates) => {
                let values = rows.iter().flat_map(|row| row.iter().zip(types));
                values.map(|(value, &ty)| drift_days(value.as_ref(), ty)).fold(0, i64::max)
            }
            other => other.inputs().into_iter().map(|input| drifts[input]).fold(0, i64::max),
        };
        let original = part.operator().exprs();
        if !original.iter().any(|expr| expr.any(&|part| has_dates(part.ty()))) {
            drifts.insert(part, before);
            continue;
        }
        let mut exprs = Vec::from_iter(original.iter().copied().cloned());
        let after = exprs.iter_mut().map(|expr| expr.limit_drift(before)).fold(before, i64::max);
        if !exprs.iter().eq(original) {
            checked.insert(part.clone(), exprs);
        }
        drifts.insert(part, after);
    }
    drifts[relation]
}
