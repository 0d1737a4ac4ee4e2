//! Plans views that differ only in what they compare with `=` as one query. See `journal/families.md`.
//!
//! `WHERE hub = 7 GROUP BY kind` is the rows of `GROUP BY hub, kind` that have 7 for their hub. A thousand such views
//! cost one aggregation, and the next one costs nothing, as it comes to the very same nodes.

mod lift;

use std::collections::HashMap;

use deltaflow_model::Value;
use deltaflow_scalar::{Comparison, Expr, Function};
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

impl Family {
    pub(crate) fn alone(relation: Relation) -> Self {
        Self { relation, members: vec![Vec::new()] }
    }

    /// The family of `members`, whose `relatives` exist already. All have one shape, and `relation` is a member's.
    pub(crate) fn of(relation: &Relation, members: &[&Template], relatives: &[&Template]) -> Option<Self> {
        let everyone = [members, relatives].concat();
        let mut distinct: Vec<&[Value]> = everyone.iter().map(|template| &template.literals[..]).collect();
        distinct.sort();
        distinct.dedup();
        if distinct.len() < FEWEST_MEMBERS {
            return None;
        }
        // A literal that never varies stays a filter, and those that always vary together are one parameter.
        let (mut parameters, mut sites): (Vec<Vec<&Value>>, HashMap<Site, usize>) = Default::default();
        for (at, site) in self::sites(relation).enumerate() {
            let values: Vec<&Value> = everyone.iter().map(|template| &template.literals[at]).collect();
            if values.iter().any(|value| *value != values[0]) {
                sites.insert(site, intern(&mut parameters, values));
            }
        }
        let values_of = |member: usize| parameters.iter().map(|values| values[member].clone()).collect();
        let members: Vec<Vec<Value>> = (0..members.len()).map(values_of).collect();
        Some(Self { relation: lift::lift(relation, &sites, &members)?, members })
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
