//! Pushes a query's conditions down to its tables and views, and replaces each of those by the rows of a probe.
//!
//! Invariant: a narrowed relation has the same rows as the original among those that meet the constraints that it was
//! given. Its other rows may be anything, such as a sum over too few rows, since a condition above rejects them.

use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{Chunk, Field, SortKey, Table, TableId, Value};
use deltaflow_scalar::Expr;

use super::access::choose_probe;
use super::constraint::{ColumnTest, Constraint, is_value, with_implied};
use super::{KeyValues, LookupInput};

/// The most operators that are visited, counting a shared one once for each mention, and a join's sides once for each
/// order that is tried. A query with more runs as a dataflow, whose cost then hardly matters.
const MAX_VISITS: usize = 400;

/// The state of narrowing one query.
pub(super) struct Narrowing<'a> {
    catalog: &'a Catalog,
    inputs: Vec<LookupInput>,
    visits: usize,
}

/// A promise that only the first rows in some order matter, because of a `LIMIT` above.
#[derive(Clone, Default)]
pub(super) struct FirstRows {
    pub(super) order: Vec<SortKey>,
    /// Values for the first few terms of `order`, before which no row matters.
    pub(super) position: Vec<Value>,
    /// The columns that break ties, in ascending order. `None` stands for one that is not a column of these rows.
    pub(super) ties: Vec<Option<usize>>,
    /// Whether the forms of one value tie in the last term of `order`. No index breaks such ties as the query does.
    pub(super) ignores_form: bool,
}

/// A relation that reads only the inputs of a lookup.
struct Narrowed {
    relation: Relation,
    /// For each column, where all the values that it can have are found, if that is known.
    origins: Vec<Option<ColumnOrigin>>,
}

#[derive(Clone)]
struct ColumnOrigin {
    values: KeyValues,
    is_nullable: bool,
}

impl<'a> Narrowing<'a> {
    /// Returns the query over its inputs, and those inputs. `first_rows` describes the query's outermost `LIMIT`.
    pub(super) fn run(
        catalog: &'a Catalog,
        relation: &Relation,
        first_rows: Option<FirstRows>,
    ) -> Option<(Relation, Vec<LookupInput>)> {
        let mut narrowing = Self { catalog, inputs: Vec::new(), visits: 0 };
        let narrowed = match first_rows {
            Some(first_rows) => narrowing.down_to_limit(relation, first_rows)?,
            None => narrowing.narrow(relation, Vec::new(), None)?.relation,
        };
        // The guards of the tables are probed at the same time as the tables.
        let mut inputs = vec![narrowed];
        for guard in catalog.guards_of(relation) {
            inputs.push(narrowing.narrow(&guard.check(relation.types()), Vec::new(), None)?.relation);
        }
        let narrowed = if inputs.len() == 1 { inputs.remove(0) } else { Operator::Union { inputs }.into() };
        Some((narrowed, narrowing.inputs))
    }

    /// Narrows a relation that has only projections above its `LIMIT`.
    fn down_to_limit(&mut self, relation: &Relation, first_rows: FirstRows) -> Option<Relation> {
        let input = relation.operator().inputs()[0];
        let narrowed = match relation.operator() {
            Operator::Top { .. } => {
                let ties = (0..input.width()).map(Some).collect();
                self.narrow(input, Vec::new(), Some(FirstRows { ties, ..first_rows }))?.relation
            }
            _ => self.down_to_limit(input, first_rows)?,
        };
        Some(relation.operator().map_inputs(|_| narrowed.clone()).into())
    }

    fn narrow(&mut self, relation: &Relation, wanted: Vec<Constraint>, first: Option<FirstRows>) -> Option<Narrowed> {
        self.visits += 1;
        if self.visits > MAX_VISITS {
            return None;
        }
        let on_columns = |columns: &[usize]| moved(&wanted, |column| columns.contains(&column).then_some(column));
        let (input, mut origins) = match relation.operator() {
            Operator::Table(_) | Operator::View { .. } => {
                let (probe, nullable) = choose_probe(self.catalog, relation, &wanted, first.as_ref())?;
                return Some(self.add_input(relation, LookupInput::Probe(Box::new(probe)), nullable));
            }
            Operator::Constant { types, rows } => {
                let layouts = Vec::from_iter(types.iter().map(|ty| ty.layout()));
                let rows = Chunk::from_rows(&layouts, rows.iter().map(|row| (row, 1))).consolidate();
                let nullable = rows.columns().iter().map(|column| column.nulls().is_some()).collect();
                return Some(self.add_input(relation, LookupInput::Constant(rows), nullable));
            }
            Operator::Join { left, right, kind, on } => return self.join([left, right], *kind, on, wanted, first),
            Operator::Union { .. } | Operator::Except { .. } | Operator::Intersect { .. } => {
                let mut narrow = |input| Some(self.narrow(input, wanted.clone(), None)?.relation);
                let inputs: Vec<_> =
                    relation.operator().inputs().into_iter().map(&mut narrow).collect::<Option<_>>()?;
                let mut inputs = inputs.into_iter();
                let operator = relation.operator().map_inputs(|_| inputs.next().expect("each input was narrowed"));
                return Some(Narrowed { relation: operator.into(), origins: vec![None; relation.width()] });
            }
            Operator::Recursion { .. } => return None,
            Operator::Filter { input, predicate } => {
                self.narrow(input, with_implied([wanted, Constraint::of(predicate)].concat()), first)?.into_parts()
            }
            Operator::Project { input, exprs } => {
                let source = |column: usize| exprs[column].stored_column();
                let input = self.narrow(input, moved(&wanted, source), first.and_then(|first| first.below(exprs)))?;
                let origin = |expr: &Expr| match expr.stored_column() {
                    Some(column) => input.origins[column].clone(),
                    None => (is_value(expr) && !expr.can_fail()).then(|| ColumnOrigin {
                        values: KeyValues::Listed(vec![expr.clone()]),
                        is_nullable: expr.nullable(&|_| true),
                    }),
                };
                let origins = exprs.iter().map(origin).collect();
                (input.relation, origins)
            }
            Operator::Aggregate { input, keys, .. } => {
                let input = self.narrow(input, moved(&wanted, |column| keys.get(column).copied()), None)?;
                let origins = keys.iter().map(|&key| input.origins[key].clone()).collect();
                (input.relation, origins)
            }
            Operator::Distinct { input } => self.narrow(input, wanted, None)?.into_parts(),
            // These read whole groups, so only a constraint on the group may pass them.
            Operator::Top { input, window, .. } | Operator::Number { input, window } => {
                self.narrow(input, on_columns(&window.group), None)?.into_parts()
            }
            Operator::Frames { input, framing } => self.narrow(input, on_columns(&framing.group), None)?.into_parts(),
            Operator::Series { input, .. } => {
                self.narrow(input, on_columns(&Vec::from_iter(0..input.width())), None)?.into_parts()
            }
        };
        origins.resize(relation.width(), None);
        Some(Narrowed { relation: relation.operator().map_inputs(|_| input.clone()).into(), origins })
    }

    /// Narrows one side of a join, and then the other to the keys that the first can have.
    fn join(
        &mut self,
        sides: [&Relation; 2],
        kind: JoinType,
        on: &Expr,
        wanted: Vec<Constraint>,
        first: Option<FirstRows>,
    ) -> Option<Narrowed> {
        let split = sides[0].width();
        let own = |side: usize, column: usize| match side {
            0 => (column < split).then_some(column),
            _ => column.checked_sub(split),
        };
        // The left rows without a match do not matter if the join drops them, or if a constraint rejects their nulls.
        let rejects_padding = wanted.iter().any(|constraint| constraint.column >= split && constraint.has_values());
        let (needs_match, wanted) = match kind {
            JoinType::Full => return None,
            JoinType::Inner | JoinType::Semi => (true, wanted),
            JoinType::Left if rejects_padding => (true, wanted),
            // An equality with a column of the right side may hold of the nulls that pad a row, so it is left out.
            JoinType::Left | JoinType::Anti => (false, moved(&wanted, |column| own(0, column))),
        };
        let of_pairs = with_implied([wanted.clone(), Constraint::of(on)].concat());
        let constraints = [if needs_match { &of_pairs } else { &wanted }, &of_pairs];

        let known_inputs = self.inputs.len();
        let mut attempt = |leading: usize| {
            self.inputs.truncate(known_inputs);
            let other = 1 - leading;
            let first = first.clone().filter(|_| leading == 0 || kind != JoinType::Semi);
            let first = first.and_then(|first| first.moved(|column| own(leading, column)));
            let led = self.narrow(sides[leading], moved(constraints[leading], |column| own(leading, column)), first)?;

            // A row of the other side matters only if its key is among those of the leading side.
            let key_of_leading = |constraint: &Constraint| {
                let ColumnTest::Equals { other: equal, nulls_match } = constraint.test else { return None };
                let origin = led.origins[own(leading, equal)?].clone().filter(|it| !(nulls_match && it.is_nullable))?;
                Some(Constraint { column: own(other, constraint.column)?, test: ColumnTest::Among(origin.values) })
            };
            let mut on_other = moved(constraints[other], |column| own(other, column));
            on_other.extend(of_pairs.iter().filter_map(key_of_leading));
            let followed = self.narrow(sides[other], with_implied(on_other), None)?;
            Some(if leading == 0 { [led, followed] } else { [followed, led] })
        };
        let [left, right] = attempt(0).or_else(|| needs_match.then(|| attempt(1))?)?;

        let relation = left.relation.join(right.relation, kind, on.clone());
        let pad = |origin: ColumnOrigin| ColumnOrigin { is_nullable: origin.is_nullable || !needs_match, ..origin };
        let origins = left.origins.into_iter().chain(right.origins.into_iter().map(|origin| origin.map(pad)));
        Some(Narrowed { origins: origins.take(relation.width()).collect(), relation })
    }

    /// Adds an input with the columns of `relation`, and returns the table that stands for it.
    fn add_input(&mut self, relation: &Relation, rows: LookupInput, nullable: Vec<bool>) -> Narrowed {
        let input = self.inputs.len();
        self.inputs.push(rows);
        let field = |(&ty, &nullable)| Field { name: String::new(), ty, nullable };
        let table = Table::new(TableId(input as u64), "", relation.types().iter().zip(&nullable).map(field).collect());
        let origin =
            |column| Some(ColumnOrigin { values: KeyValues::Column { input, column }, is_nullable: nullable[column] });
        let origins = (0..relation.width()).map(origin).collect();
        Narrowed { relation: Operator::Table(Arc::new(table)).into(), origins }
    }
}

impl Narrowed {
    fn into_parts(self) -> (Relation, Vec<Option<ColumnOrigin>>) {
        (self.relation, self.origins)
    }
}

impl FirstRows {
    /// The same order for the input of a projection of `exprs`. It ends with the first term that ignores its value's form.
    fn below(mut self, exprs: &[Expr]) -> Option<Self> {
        let Some(last) = self.order.iter().position(|key| exprs[key.column].stored_column().is_none()) else {
            return self.moved(|column| exprs[column].stored_column());
        };
        self.order.truncate(last + 1);
        Self { order: self.order, ignores_form: true, ..Self::default() }
            .moved(|column| exprs[column].in_any_form().stored_column())
    }

    /// The same order with its columns renumbered, unless `to` gives `None` for one of them.
    fn moved(self, to: impl Fn(usize) -> Option<usize>) -> Option<Self> {
        let order = self.order.iter().map(|key| Some(SortKey { column: to(key.column)?, ..*key }));
        let ties = self.ties.iter().map(|&column| to(column?)).collect();
        Some(Self { order: order.collect::<Option<_>>()?, ties, ..self })
    }
}

/// The `constraints` whose columns `to` can renumber.
fn moved(constraints: &[Constraint], to: impl Fn(usize) -> Option<usize>) -> Vec<Constraint> {
    constraints.iter().filter_map(|constraint| constraint.moved(&to)).collect()
}
