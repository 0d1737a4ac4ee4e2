//! Plans views that differ only in the literals that they compare with `=` as one query. See `journal/families.md`.
//!
//! The result of `WHERE hub = 7 GROUP BY kind` is the rows of `GROUP BY hub, kind` whose hub is 7. A thousand such
//! views are instances of one parameterized plan and cost one aggregation. A further instance uses the same nodes.

mod lift;
mod site;
mod thresholds;

use std::collections::{BTreeMap, HashMap};

use deltaflow_ir::{Choice, NodeId, Parameters, QueryTemplate, WindowChoice};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Value, ViewId};
use deltaflow_scalar::{Comparison, Expr};
use itertools::Itertools;

use self::site::{Site, as_site, sites};
pub(crate) use self::thresholds::{choose_thresholds, with_thresholds};
use crate::exprs::intern;

/// A parameterized plan computes the answer for every value, wanted or not, which does not pay for fewer instances.
const MIN_INSTANCES: usize = 3;

/// One query that computes the results of several views, which are called its instances.
pub(crate) struct ParameterizedPlan {
    /// The query. Its first columns are the parameters, which say to which instance a row belongs.
    pub(crate) relation: Relation,
    /// The parameter values of each instance.
    pub(crate) instances: Vec<Vec<Value>>,
    /// Which schedule each sliding window reads, once that has been chosen.
    pub(crate) windows: BTreeMap<NodeId, WindowChoice>,
}

/// Splits a prepared query into its shape and the literals that other instances may have different values for.
pub(crate) fn template_of(relation: &Relation) -> QueryTemplate {
    let (shape, literals) = shape_of(relation);
    QueryTemplate { shape: shape.digest(), literals }
}

/// The query with placeholders for the literals that it compares with `=`, and those literals.
fn shape_of(relation: &Relation) -> (Relation, Vec<Value>) {
    let mut literals = Vec::new();
    let shape = relation.rewrite(|_, mut operator| {
        if let Operator::Filter { predicate, .. } = &mut operator {
            let mut terms = predicate.clone().conjuncts();
            for term in &mut terms {
                if let Some((key, value)) = as_site(term) {
                    literals.push(value.clone());

                    // The placeholder is the literal's number. It cannot be confused with a real literal, as all are
                    // replaced.
                    *term = key.clone().compare(Comparison::Eq, Expr::bigint(literals.len() as i64));
                }
            }
            *predicate = Expr::and(terms);
        }
        operator.into()
    });
    (shape, literals)
}

/// Chooses the parameters for the templates of all views of one shape. Returns `None` if too few of them differ.
///
/// A literal that never varies stays in its filter, and literals that are always equal become one parameter. The
/// literals `[1, 'a', 1]`, `[2, 'a', 2]` and `[3, 'a', 3]` give `[Some(0), None, Some(0)]`.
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
    /// A plan with one instance and no parameters.
    pub(crate) fn alone(relation: Relation) -> Self {
        Self { relation, instances: vec![Vec::new()], windows: BTreeMap::new() }
    }

    /// Rebuilds the plan that `choice` recorded, given one of its views. Returns `None` if the choice was made by a version
    /// of the planner that split the view into a different template.
    pub(crate) fn from_choice(choice: &Choice, id: ViewId, relation: &Relation) -> Option<Self> {
        let relation = &match &choice.thresholds {
            Some(thresholds) => with_thresholds(relation, thresholds)?,
            None => relation.clone(),
        };
        let (shape, literals) = shape_of(relation);
        let (_, recorded) = choice.instances.iter().find(|&&(instance, _)| instance == id)?;
        let is_understood = recorded.literals == literals && recorded.shape == shape.digest();
        let templates = choice.instances.iter().map(|(_, template)| template);
        let plan = is_understood.then(|| Self::new(relation, &choice.parameters, templates))??;
        Some(Self { windows: choice.windows.clone(), ..plan })
    }

    /// Builds the plan from the query of any one instance. Returns `None` if the parameters cannot be lifted out of it.
    pub(crate) fn new<'a>(
        relation: &Relation,
        parameters: &Parameters,
        instances: impl Iterator<Item = &'a QueryTemplate>,
    ) -> Option<Self> {
        let instances: Vec<Vec<Value>> = instances.map(|instance| parameters.values(instance)).collect();
        let lifted = sites(relation).zip(&parameters.0).filter_map(|(site, &parameter)| Some((site, parameter?)));
        let lifted: HashMap<Site, usize> = lifted.collect();
        let relation = if lifted.is_empty() { relation.clone() } else { lift::lift(relation, &lifted, &instances)? };
        Some(Self { relation, instances, windows: BTreeMap::new() })
    }
}
