//! Replaces a query's literals with parameter columns, so that the query answers for all their values at once.
//!
//! The rewrite goes from the leaves up. A filter on `hub = 7` becomes a filter on `hub IS NOT NULL` that appends `hub`
//! as a parameter column. Each operator above carries that column along, and adds it to its grouping or join key.
//!
//! Invariant: for any instance, the rows of a lifted part whose parameters have that instance's values are exactly the
//! rows that the part has in the instance's own query.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use deltaflow_ir::{Aggregate, AggregateFunction, Framing, JoinType, Operator, Relation, Window};
use deltaflow_model::Value;
use deltaflow_scalar::{Comparison, Expr};

use super::site::{Site, as_site};
use crate::exprs::{as_equality, can_fail, same};

/// The rewritten form of one part of the query.
#[derive(Clone)]
struct Lifted {
    /// The part's own columns, followed by one column for each of `parameters`.
    relation: Relation,
    /// The numbers of the parameters that the part depends on, in ascending order.
    parameters: Vec<usize>,
    /// Whether one row of the original may have become a row for each of many values, most of which no instance has.
    is_multiplied: bool,
}

struct Lifter<'a> {
    /// The parameter that replaces the literal at each site.
    sites: &'a HashMap<Site, usize>,
    /// The parameter values of each instance.
    instances: &'a [Vec<Value>],
}

/// Rewrites `root` so that its first columns are the parameters. Returns `None` if some operator would need a copy of
/// its input for each instance.
pub(super) fn lift(root: &Relation, sites: &HashMap<Site, usize>, instances: &[Vec<Value>]) -> Option<Relation> {
    let lifter = Lifter { sites, instances };
    let mut lifted: HashMap<&Relation, Lifted> = HashMap::new();
    for part in root.parts() {
        let operator = part.operator().map_inputs(|input| lifted[input].clone());
        lifted.insert(part, lifter.lift(part, operator)?);
    }
    let whole = &lifted[root];
    debug_assert_eq!(whole.width(), root.width(), "lifting adds only parameter columns");
    Some(whole.relation.clone().select(whole.parameter_columns().chain(0..root.width())))
}

impl Lifter<'_> {
    /// Rewrites one `part`, given its `operator` over the inputs that are already rewritten.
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
            // The remaining operators compare whole rows, so it is enough that all their inputs have the same
            // parameters.
            _ if inputs.iter().any(|input| input.parameters != first.parameters) => return None,
            _ => operator.map_inputs(|input| input.relation.clone()).into(),
        };
        Some(Lifted { relation, is_multiplied: true, ..first })
    }

    /// The first site of a parameter defines its column. A later site becomes a comparison with that column.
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

    /// Joins two lifted inputs, and matches them on the parameters that both have as well.
    fn join(&self, left: &Lifted, right: &Lifted, kind: JoinType, on: &Expr) -> Option<Lifted> {
        let covers = |this: &Lifted, that: &Lifted| that.parameters.iter().all(|p| this.parameters.contains(p));
        if kind != JoinType::Inner && !covers(left, right) || kind == JoinType::Full && !covers(right, left) {
            return None;
        }

        // A condition beyond equalities is evaluated without the left side's parameters, so an error on the left side
        // would be blamed on every instance.
        let is_keyed = on.clone().conjuncts().iter().all(|term| as_equality(term).is_some());
        if kind != JoinType::Inner && !is_keyed && !covers(right, left) && can_fail(&left.relation) {
            return None;
        }

        // Without this restriction, each row of the other side would pair with every value, and not just the
        // instances'.
        let [left, right] = [(left, right), (right, left)].map(|(this, that)| {
            if this.is_multiplied && !covers(that, this) && kind == JoinType::Inner {
                self.only_instances(this)
            } else {
                this.clone()
            }
        });

        // Extend the condition with an equality for each parameter that both sides have.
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

    /// Lifts an aggregate without keys. It needs a row even for an instance without input rows, so the instances'
    /// values are left-joined with the totals.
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

    /// Keeps only the rows whose parameter values belong to some instance.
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
    /// Projects `input` to the part's `own` columns followed by the definitions of its `parameters`.
    fn assemble(input: Relation, own: Vec<Expr>, parameters: BTreeMap<usize, Expr>, is_multiplied: bool) -> Self {
        let (parameters, extra): (Vec<usize>, Vec<Expr>) = parameters.into_iter().unzip();
        Self { relation: input.project([own, extra].concat()), parameters, is_multiplied }
    }

    /// Applies `extension`, which appends columns to this relation, and moves the parameters back to the end.
    fn ending_in_parameters(&self, extension: Operator) -> Relation {
        let extended = Relation::from(extension);
        let added = self.relation.width()..extended.width();
        extended.select((0..self.width()).chain(added).chain(self.parameter_columns()))
    }

    /// The number of columns of the original part.
    fn width(&self) -> usize {
        self.relation.width() - self.parameters.len()
    }

    fn parameter_columns(&self) -> std::ops::Range<usize> {
        self.width()..self.relation.width()
    }

    /// The column of each parameter, for an operator that numbers this part's columns from `first`.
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
