//! Plans views that differ only in what they compare with `=` as one query. See `journal/families.md`.
//!
//! `WHERE hub = 7 GROUP BY kind` is the rows of `GROUP BY hub, kind` that have 7 for their hub. A thousand such views
//! cost one aggregation, and the next one costs nothing, as it comes to the very same nodes.

mod lift;
mod site;

use std::collections::HashMap;

use deltaflow_ir::{Choice, Parameters, QueryTemplate};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Value, ViewId};
use deltaflow_scalar::{Comparison, Expr};
use itertools::Itertools;

use self::site::{Site, as_site, sites};
use crate::exprs::intern;

/// A parameterized works out the answer for every value, wanted or not, which doesn't pay for fewer instances than this.
const MIN_INSTANCES: usize = 3;

/// One query that answers for several.
pub(crate) struct ParameterizedPlan {
    /// Its first columns say whose row it is.
    pub(crate) relation: Relation,
    /// The values of those columns for each instance.
    pub(crate) instances: Vec<Vec<Value>>,
}

pub(crate) fn template_of(relation: &Relation) -> QueryTemplate {
    let mut literals = Vec::new();
    let shape = relation.rewrite(|_, mut operator| {
        if let Operator::Filter { predicate, .. } = &mut operator {
            let mut terms = predicate.clone().conjuncts();
            for term in &mut terms {
                if let Some((key, value)) = as_site(term) {
                    literals.push(value.clone());
                    // Any literal left in this position would have been taken too, so a number is a safe blank.
                    *term = key.clone().compare(Comparison::Eq, Expr::bigint(literals.len() as i64));
                }
            }
            *predicate = Expr::and(terms);
        }
        operator.into()
    });
    QueryTemplate { shape: shape.digest(), literals }
}

/// For all the views of one shape, if there are enough of them. A literal that never varies stays a filter, and
/// those that always vary together are one parameter.
pub(crate) fn choose_parameters(everyone: &[&QueryTemplate]) -> Option<Parameters> {
    if everyone.iter().map(|template| &template.literals).unique().count() < MIN_INSTANCES {
        return None;
    }
    let mut parameters = Vec::new();
    let parameter = |at: usize| {
        let values: Vec<&Value> = everyone.iter().map(|template| &template.literals[at]).collect();
        (!values.iter().all_equal()).then(|| intern(&mut parameters, values))
    };
    Some(Parameters((0..everyone[0].literals.len()).map(parameter).collect()))
}

impl ParameterizedPlan {
    pub(crate) fn alone(relation: Relation) -> Self {
        Self { relation, instances: vec![Vec::new()] }
    }

    /// Rebuilds the plan that `choice` recorded, given one of its views. Returns `None` if the choice was made by a version
    /// of the planner that split the view into a different template.
    pub(crate) fn from_choice(choice: &Choice, id: ViewId, relation: &Relation) -> Option<Self> {
        let is_understood = choice.instances.contains(&(id, template_of(relation)));
        let templates = choice.instances.iter().map(|(_, template)| template);
        is_understood.then(|| Self::new(relation, &choice.parameters, templates))?
    }

    /// `relation` is any instance's. `None` if the parameters cannot be lifted out of it.
    pub(crate) fn new<'a>(
        relation: &Relation,
        parameters: &Parameters,
        instances: impl Iterator<Item = &'a QueryTemplate>,
    ) -> Option<Self> {
        let instances: Vec<Vec<Value>> = instances.map(|instance| parameters.values(instance)).collect();
        let lifted = sites(relation).zip(&parameters.0).filter_map(|(site, &parameter)| Some((site, parameter?)));
        let lifted: HashMap<Site, usize> = lifted.collect();
        let relation = if lifted.is_empty() { relation.clone() } else { lift::lift(relation, &lifted, &instances)? };
        Some(Self { relation, instances })
    }
}
