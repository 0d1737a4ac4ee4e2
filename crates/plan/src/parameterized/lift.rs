//! Turns a query with literals into one that has a column for each, and so answers for all their values at once.
//!
//! Invariant: for any instance, the rows of a lifted part whose parameters have that instance's values are exactly the
//! rows that the part has in that instance's own query.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use deltaflow_ir::{Aggregate, AggregateFunction, Framing, JoinType, Operator, Relation, Window};
use deltaflow_model::Value;
use deltaflow_scalar::{Comparison, Expr};

use super::site::{Site, as_site};
use crate::exprs::{as_equality, same};

/// The part's own columns, followed by one for each of `parameters`.
#[derive(Clone)]
struct Lifted {
    relation: Relation,
    parameters: Vec<usize>,
    /// Whether a row of the original may have become one for each of many values, most of which no instance has.
    is_multiplied: bool,
}

struct Lifter<'a> {
    sites: &'a HashMap<Site, usize>,
    instances: &'a [Vec<Value>],
}

/// The parameters come first in the result. `None` if some operator would need its input once for each instance.
pub(super) fn lift(root: &Relation, sites: &HashMap<Site, usize>, instances: &[Vec<Value>]) -> Option<Relation> {
    let lifter = Lifter { sites, instances };
    let mut lifted: HashMap<&Relation, Lifted> = HashMap::new();
    for part in root.parts() {
        let operator = part.operator().map_inputs(|input| lifted[input].clone());
        lifted.insert(part, lifter.lift(part, operator)?);
    }
    let whole = &lifted[root];
    Some(whole.relation.clone().select(whole.parameter_columns().chain(0..root.width())))
}

impl Lifter<'_> {
    fn lift(&self, part: &Relation, operator: Operator<Lifted>) -> Option<Lifted> {
        let inputs = operator.inputs();
        if let Operator::Filter { input, predicate } = &operator {
            return Some(self.filter(part, input, predicate));
        }
        if inputs.iter().all(|input| input.parameters.is_empty()) {
            return Some(Lifted { relation: part.clone(), parameters: Vec::new(), is_multiplied: false });
        }
        let first = inputs[0].clone();
        let input = first.relation.clone();
        let extra = first.parameter_columns();
        let regrouped =
            |window: &Window| Window { group: extra.clone().chain(window.group.clone()).collect(), ..window.clone() };
        let relation = match &operator {
            Operator::Project { exprs, .. } => {
                let exprs = exprs.iter().cloned().chain(extra.map(|column| input.column(column))).collect();
                return Some(Lifted { relation: input.project(exprs), ..first });
            }
            Operator::Join { left, right, kind, on } => return self.join(left, right, *kind, on),
            Operator::Aggregate { keys, aggregates, .. } if keys.is_empty() => {
                return Some(self.total(&first, aggregates));
            }
            Operator::Aggregate { keys, aggregates, .. } => {
                let grouped = input.aggregate(extra.chain(keys.iter().copied()).collect(), aggregates.clone());
                rotate(grouped, first.parameters.len())
            }
            Operator::Top { window, offset, limit, .. } => {
                Operator::Top { input, window: regrouped(window), offset: *offset, limit: *limit }.into()
            }
            Operator::Number { window, .. } => {
                first.ending_in_parameters(Operator::Number { input, window: regrouped(window) })
            }
            Operator::Frames { framing, .. } => {
                let framing = Framing { group: extra.chain(framing.group.clone()).collect(), ..framing.clone() };
                first.ending_in_parameters(Operator::Frames { input, framing })
            }
            &Operator::Series { count, .. } => first.ending_in_parameters(Operator::Series { input, count }),
            Operator::Recursion { .. } => return None,
            // The rest take rows as wholes, so it is enough that all their inputs have the same parameters.
            _ if inputs.iter().any(|input| input.parameters != first.parameters) => return None,
            _ => operator.map_inputs(|input| input.relation.clone()).into(),
        };
        Some(Lifted { relation, is_multiplied: true, ..first })
    }

    fn filter(&self, part: &Relation, input: &Lifted, predicate: &Expr) -> Lifted {
        let mut columns = input.definitions(0);
        let mut terms = predicate.clone().conjuncts();
        for (at, term) in terms.iter_mut().enumerate() {
            if let (Some(&parameter), Some((key, _))) = (self.sites.get(&(part.clone(), at)), as_site(term)) {
                *term = match columns.get(&parameter) {
                    Some(known) => key.clone().compare(Comparison::Eq, known.clone()),
                    None => !columns.entry(parameter).or_insert(key.clone()).clone().test_null(),
                };
            }
        }
        if columns.is_empty() {
            return Lifted { relation: part.clone(), ..input.clone() };
        }
        let own = part.columns();
        Lifted::assemble(input.relation.clone().filter(Expr::and(terms)), own, columns, input.is_multiplied)
    }

    fn join(&self, left: &Lifted, right: &Lifted, kind: JoinType, on: &Expr) -> Option<Lifted> {
        let covers = |this: &Lifted, that: &Lifted| that.parameters.iter().all(|p| this.parameters.contains(p));
        if kind != JoinType::Inner && !covers(left, right) || kind == JoinType::Full && !covers(right, left) {
            return None;
        }
        // Matching by more than keys reads the left side apart from its parameters, so its errors would be everyone's.
        let is_keyed = on.clone().conjuncts().iter().all(|term| as_equality(term).is_some());
        if kind != JoinType::Inner && !is_keyed && !covers(right, left) && can_fail(&left.relation) {
            return None;
        }
        // Each row of the other side would otherwise be paired with every value, and not just with the instances'.
        let [left, right] = [(left, right), (right, left)].map(|(this, that)| {
            if this.is_multiplied && !covers(that, this) && kind == JoinType::Inner {
                self.only_instances(this)
            } else {
                this.clone()
            }
        });
        let split = left.relation.width();
        let moved = |column| if column < left.width() { column } else { column + left.parameters.len() };
        let mut columns = left.definitions(0);
        let mut terms = vec![on.clone().remap(moved)];
        for (parameter, theirs) in right.definitions(split) {
            let ours = columns.entry(parameter).or_insert(theirs.clone());
            if *ours != theirs {
                terms.push(same(ours.clone(), theirs.clone()));
            }
            if kind == JoinType::Full {
                *ours = Expr::Coalesce(vec![ours.clone(), theirs]);
            }
        }
        let joined = left.relation.clone().join(right.relation.clone(), kind, Expr::and(terms));
        let own = (0..left.width()).chain(split..joined.width().min(split + right.width()));
        let own = own.map(|column| joined.column(column)).collect();
        Some(Lifted::assemble(joined, own, columns, left.is_multiplied || right.is_multiplied))
    }

    /// An aggregate with no keys has a row even for a instance that no input row mentions.
    fn total(&self, input: &Lifted, aggregates: &[Aggregate]) -> Lifted {
        let count = input.parameters.len();
        let totals = input.relation.clone().aggregate(input.parameter_columns().collect(), aggregates.to_vec());
        let instances = self.instances(input);
        let on = (0..count).map(|at| same(instances.column(at), totals.column(at).remap(|at| count + at)));
        let joined = instances.clone().join(totals.clone(), JoinType::Left, Expr::and(on));
        let results = aggregates.iter().zip(2 * count..).map(|(aggregate, column)| match aggregate.function {
            AggregateFunction::Count => Expr::Coalesce(vec![joined.column(column), Expr::bigint(0)]),
            _ => joined.column(column),
        });
        let relation = joined.clone().project(results.chain(instances.columns()).collect());
        Lifted { relation, parameters: input.parameters.clone(), is_multiplied: false }
    }

    fn only_instances(&self, input: &Lifted) -> Lifted {
        let relation = &input.relation;
        let instances = self.instances(input);
        let is_theirs =
            |(at, column)| same(relation.column(column), instances.column(at).remap(|at| relation.width() + at));
        let on = Expr::and(input.parameter_columns().enumerate().map(is_theirs));
        Lifted { relation: relation.clone().join(instances, JoinType::Semi, on), is_multiplied: false, ..input.clone() }
    }

    /// The values that the instances have for the parameters of `part`, each once.
    fn instances(&self, part: &Lifted) -> Relation {
        let values =
            |instance: &Vec<Value>| part.parameters.iter().map(|&parameter| instance[parameter].clone()).collect();
        let rows: BTreeSet<Vec<Value>> = self.instances.iter().map(values).collect();
        let types = part.relation.types()[part.parameter_columns()].to_vec();
        Operator::Constant { types, rows: rows.into_iter().collect() }.into()
    }
}

impl Lifted {
    fn assemble(input: Relation, own: Vec<Expr>, parameters: BTreeMap<usize, Expr>, is_multiplied: bool) -> Self {
        let (parameters, extra): (Vec<usize>, Vec<Expr>) = parameters.into_iter().unzip();
        Self { relation: input.project([own, extra].concat()), parameters, is_multiplied }
    }

    /// `extension` adds columns to this relation, and they belong before the parameters.
    fn ending_in_parameters(&self, extension: Operator) -> Relation {
        let extended = Relation::from(extension);
        let added = self.relation.width()..extended.width();
        extended.select((0..self.width()).chain(added).chain(self.parameter_columns()))
    }

    /// Of the original part.
    fn width(&self) -> usize {
        self.relation.width() - self.parameters.len()
    }

    fn parameter_columns(&self) -> std::ops::Range<usize> {
        self.width()..self.relation.width()
    }

    /// The column for each parameter, as read by an operator to which this part's first column is `first`.
    fn definitions(&self, first: usize) -> BTreeMap<usize, Expr> {
        let columns = self.parameter_columns().map(|column| self.relation.column(column).remap(|at| first + at));
        self.parameters.iter().copied().zip(columns).collect()
    }
}

/// Moves the first `count` columns to the end.
fn rotate(relation: Relation, count: usize) -> Relation {
    let width = relation.width();
    relation.select((count..width).chain(0..count))
}

fn can_fail(relation: &Relation) -> bool {
    relation.parts().into_iter().any(|part| part.operator().clone().exprs_mut().into_iter().any(|expr| expr.can_fail()))
}
