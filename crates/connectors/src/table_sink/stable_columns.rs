//! Finds the columns in which a query never loses a combination of values, other than by the passing of time.
//!
//! If a sink's key is made of such columns, the view still has every key that it has had. So the sink has missed nothing that the
//! view's present rows do not replace, and need not take the view through the log again.

use std::collections::{BTreeSet, HashMap};

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::Table;
use deltaflow_scalar::Expr;

/// Columns such that a row leaves `relation` only if another with the same values in them stays. Returns `None` if a row may
/// just leave. Only the tables that `may_change` do.
pub(super) fn stable_columns(relation: &Relation, may_change: impl Fn(&Table) -> bool) -> Option<BTreeSet<usize>> {
    let mut changing = BTreeSet::new();
    let mut known: HashMap<&Relation, Option<BTreeSet<usize>>> = HashMap::new();
    for part in relation.parts() {
        let is_changing = |input: &Relation| changing.contains(&input.digest());
        let changes = match part.operator() {
            Operator::Table(table) => may_change(table),
            other => other.inputs().into_iter().any(is_changing),
        };
        let stable = match changes {
            true => of_part(part, |input| known[input].clone(), is_changing),
            false => Some((0..part.width()).collect()),
        };
        changing.extend(changes.then(|| part.digest()));
        known.insert(part, stable);
    }
    known.remove(relation).flatten()
}

fn of_part(
    part: &Relation,
    of: impl Fn(&Relation) -> Option<BTreeSet<usize>>,
    is_changing: impl Fn(&Relation) -> bool,
) -> Option<BTreeSet<usize>> {
    let deciding = |stable: BTreeSet<usize>, test: &Expr| test.columns().is_subset(&stable).then_some(stable);
    match part.operator() {
        Operator::Table(table) => table.only_grows().then(|| (0..part.width()).collect()),
        Operator::Filter { input, predicate } => deciding(of(input)?, predicate),
        Operator::Project { input, exprs } => {
            let stable = of(input)?;
            Some((0..exprs.len()).filter(|&column| exprs[column].columns().is_subset(&stable)).collect())
        }
        Operator::Join { left, right, kind: JoinType::Inner, on } => {
            let of_right = of(right)?.into_iter().map(|column| left.width() + column);
            deciding(of(left)?.into_iter().chain(of_right).collect(), on)
        }
        Operator::Join { left, kind: JoinType::Left, .. } => of(left),
        Operator::Join { left, right, kind: JoinType::Semi | JoinType::Anti, on } if !is_changing(right) => {
            let stable = of(left)?;
            on.columns().iter().all(|column| *column >= left.width() || stable.contains(column)).then_some(stable)
        }
        Operator::Aggregate { input, keys, .. } => {
            let stable = of(input)?;
            Some((0..keys.len()).filter(|&at| stable.contains(&keys[at])).collect())
        }
        Operator::Top { input, window, offset: 0, .. } => {
            Some(of(input)?.into_iter().filter(|column| window.group.contains(column)).collect())
        }
        Operator::Distinct { input } | Operator::Number { input, .. } | Operator::Frames { input, .. } => of(input),
        Operator::Union { inputs } => inputs.iter().map(of).reduce(|all, next| Some(&all? & &next?))?,
        _ => None,
    }
}
