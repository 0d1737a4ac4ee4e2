//! Finds the sites in a query at which a literal can become a parameter.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::Value;
use deltaflow_scalar::{Comparison, Expr, Function};

/// A filter's term of the form `key = literal`, given as the filter and the term's position among its conjuncts.
pub(super) type Site = (Relation, usize);

/// All the sites of `relation`, in the order of [`QueryTemplate::literals`](deltaflow_ir::QueryTemplate::literals).
pub(super) fn sites(relation: &Relation) -> impl Iterator<Item = Site> {
    relation.parts().into_iter().flat_map(|part| {
        let terms = match part.operator() {
            Operator::Filter { predicate, .. } => predicate.clone().conjuncts(),
            _ => Vec::new(),
        };
        terms.into_iter().enumerate().filter(|(_, term)| as_site(term).is_some()).map(|(at, _)| (part.clone(), at))
    })
}

/// The two sides of `key = literal`, if the key can be computed for any row.
pub(super) fn as_site(term: &Expr) -> Option<(&Expr, &Value)> {
    let Expr::Call(Function::Compare(Comparison::Eq), sides, _) = term else { return None };
    let ([key, Expr::Literal(value, _)] | [Expr::Literal(value, _), key]) = &sides[..] else { return None };
    (*value != Value::Null && !key.can_fail() && !key.mentions_now()).then_some((key, value))
}
