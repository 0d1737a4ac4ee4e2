//! Plans views that differ only in what they compare with `=` as one query. See `journal/families.md`.
//!
//! `WHERE hub = 7 GROUP BY kind` is the rows of `GROUP BY hub, kind` that have 7 for their hub. A thousand such views
//! cost one aggregation, and the next one costs nothing, as it comes to the very same nodes.

mod lift;

use std::collections::{BTreeMap, HashMap};

use deltaflow_model::Value;
use deltaflow_scalar::{Comparison, Expr, Function};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::exprs::intern;
use crate::{Operator, Relation};

/// A family works out the answer for every value, wanted or not, which doesn't pay for fewer members than this.
const FEWEST_MEMBERS: usize = 3;

/// A query, taken apart into its shape and the literals that a relative might have other values for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Template {
    pub(crate) shape: u128,
    literals: Vec<Value>,
}

/// For each literal of a shape, the parameter that takes its place, if one does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parameters(Vec<Option<usize>>);

/// One query that answers for several.
pub(crate) struct Family {
    /// Its first columns say whose row it is.
    pub(crate) relation: Relation,
    /// The values of those columns for each member.
    pub(crate) members: Vec<Vec<Value>>,
}

/// A term of a filter that compares with a literal: the filter, and the term's position among its conjuncts.
type Site = (Relation, usize);

impl Template {
    pub(crate) fn of(relation: &Relation) -> Self {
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
        Self { shape: shape.digest(), literals }
    }
}

impl Parameters {
    /// For all the views of one shape, if there are enough of them. A literal that never varies stays a filter, and
    /// those that always vary together are one parameter.
    pub(crate) fn of(everyone: &[&Template]) -> Option<Self> {
        if everyone.iter().map(|template| &template.literals).unique().count() < FEWEST_MEMBERS {
            return None;
        }
        let mut parameters = Vec::new();
        let parameter = |at: usize| {
            let values: Vec<&Value> = everyone.iter().map(|template| &template.literals[at]).collect();
            (!values.iter().all_equal()).then(|| intern(&mut parameters, values))
        };
        Some(Self((0..everyone[0].literals.len()).map(parameter).collect()))
    }

    fn values(&self, member: &Template) -> Vec<Value> {
        let bound = self.0.iter().zip(&member.literals).filter_map(|(&parameter, value)| Some((parameter?, value)));
        bound.collect::<BTreeMap<_, _>>().into_values().cloned().collect()
    }
}

impl Family {
    pub(crate) fn alone(relation: Relation) -> Self {
        Self { relation, members: vec![Vec::new()] }
    }

    /// `relation` is any member's. `None` if the parameters cannot be lifted out of it.
    pub(crate) fn new<'a>(
        relation: &Relation,
        parameters: &Parameters,
        members: impl Iterator<Item = &'a Template>,
    ) -> Option<Self> {
        let members: Vec<Vec<Value>> = members.map(|member| parameters.values(member)).collect();
        let lifted = sites(relation).zip(&parameters.0).filter_map(|(site, &parameter)| Some((site, parameter?)));
        let lifted: HashMap<Site, usize> = lifted.collect();
        let relation = if lifted.is_empty() { relation.clone() } else { lift::lift(relation, &lifted, &members)? };
        Some(Self { relation, members })
    }
}

/// In the order of [`Template::literals`].
fn sites(relation: &Relation) -> impl Iterator<Item = Site> {
    relation.parts().into_iter().flat_map(|part| {
        let terms = match part.operator() {
            Operator::Filter { predicate, .. } => predicate.clone().conjuncts(),
            _ => Vec::new(),
        };
        terms.into_iter().enumerate().filter(|(_, term)| as_site(term).is_some()).map(|(at, _)| (part.clone(), at))
    })
}

/// The two sides of `key = literal`, if the key can be computed for any row.
fn as_site(term: &Expr) -> Option<(&Expr, &Value)> {
    let Expr::Call(Function::Compare(Comparison::Eq), sides, _) = term else { return None };
    let ([key, Expr::Literal(value, _)] | [Expr::Literal(value, _), key]) = &sides[..] else { return None };
    (*value != Value::Null && !key.can_fail() && !key.mentions_now()).then_some((key, value))
}
