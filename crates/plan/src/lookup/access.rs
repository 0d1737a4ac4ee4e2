//! Chooses the index through which one table or view is read, and the part of it to read.

use std::cmp::Reverse;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{IndexShape, Operator, Relation};
use deltaflow_model::{Field, SortKey, Type, Value};
use deltaflow_scalar::{Comparison, Expr};

use super::constraint::{ColumnTest, Constraint};
use super::narrow::FirstRows;
use super::{BoundForm, BoundPlan, KeyValues, LookupSource, ProbePlan};
use crate::indexes::{stored_fields, table_indexes, view_indexes};

/// A table or a view, and what is wanted of it.
struct AccessRequest<'a> {
    source: LookupSource,
    /// The columns that clients see. A view may have more, which only its order needs.
    fields: &'a [Field],
    types: Vec<Type>,
    /// The columns on which no two rows agree, or none if there are no such columns.
    primary_key: &'a [usize],
    /// For a table, the columns that decide where it keeps a row.
    placement: Option<Vec<usize>>,
    wanted: &'a [Constraint],
    first: Option<&'a FirstRows>,
}

/// How to read an index in the order of a `LIMIT`.
struct IndexOrder {
    is_backwards: bool,
    /// The values of the position that the reading may start from.
    position: Vec<Expr>,
    /// See [`ProbePlan::agreed_terms`].
    agreed_terms: Option<usize>,
}

/// The best probe of `leaf`, which is a table or a view, and whether each of the leaf's columns may be null.
pub(super) fn choose_probe(
    catalog: &Catalog,
    leaf: &Relation,
    wanted: &[Constraint],
    first: Option<&FirstRows>,
) -> Option<(ProbePlan, Vec<bool>)> {
    let stored;
    let (request, shapes) = match leaf.operator() {
        // A plain view may know the table from before it gained columns, whereas its indexes have them all.
        Operator::Table(known) => {
            let table = catalog.table(known.id)?;
            let retention_since = table.revised_at();
            let source = LookupSource::Table { id: table.id, is_replicated: table.replicated, retention_since };
            stored = stored_fields(table);
            let fields = &*stored;
            let types = fields.iter().map(|field| field.ty).collect();
            let placement = Some(table.placement());
            let request = AccessRequest { source, fields, types, primary_key: &table.key, placement, wanted, first };
            (request, table_indexes(catalog, table))
        }
        Operator::View { id, types } => {
            let view = catalog.view(*id)?;
            let source = LookupSource::View(*id);
            let fields = &view.fields;
            let types = types.clone();
            let request = AccessRequest { source, fields, types, primary_key: &[], placement: None, wanted, first };
            (request, view_indexes(catalog, view))
        }
        _ => unreachable!("only tables and views have indexes"),
    };
    let probes = shapes.into_iter().filter_map(|shape| request.through(shape));
    let best = probes.min_by_key(|probe| Reverse(request.merit(probe)))?;
    Some((best, (0..leaf.width()).map(|column| request.is_nullable(column)).collect()))
}

impl AccessRequest<'_> {
    /// The probe of the index with this `shape`, unless it would have to read the whole index.
    fn through(&self, shape: IndexShape) -> Option<ProbePlan> {
        let mut terms = shape.terms(self.types.len());
        // A primary key has one row, so its arrangement keeps no order beyond the key.
        if shape == IndexShape::keyed(self.primary_key) {
            terms.truncate(shape.key.len());
        }

        // Take values for as many leading terms as have any. An index that is not in order needs its whole key.
        let prefix = Vec::from_iter(terms.iter().map_while(|term| self.values_of(term.column)));
        if prefix.len() < shape.key.len() && !shape.is_sorted(self.fields) {
            return None;
        }
        let (fixed, rest) = terms.split_at(prefix.len());
        let position = |column: &usize| fixed.iter().position(|term| term.column == *column);
        let placed_by = self.placement.as_ref().and_then(|columns| columns.iter().map(position).collect());

        // The next term may have a range, and the terms from there on may be in the order of a `LIMIT`.
        let [mut start, mut end] = rest.first().map_or([None, None], |&term| self.range_of(term));
        let has_one_prefix = prefix.iter().all(|values| matches!(values, KeyValues::Listed(list) if list.len() == 1));
        let first = self.first.filter(|_| has_one_prefix && !rest.is_empty());
        let in_order = first.and_then(|first| self.in_order(first, fixed, rest));
        let agreed_terms = in_order.as_ref().and_then(|order| order.agreed_terms);
        let reads_backwards = in_order.map(|IndexOrder { is_backwards, position, .. }| {
            if !position.is_empty() {
                *(if is_backwards { &mut end } else { &mut start }) =
                    Some(BoundPlan { values: position, is_inclusive: true, form: BoundForm::Given });
            }
            is_backwards
        });
        let is_bounded = !prefix.is_empty() || start.is_some() || end.is_some() || reads_backwards.is_some();
        let layouts = self.types.iter().map(|ty| ty.layout()).collect();
        let source = self.source;
        is_bounded.then_some(ProbePlan {
            source,
            shape,
            layouts,
            types: self.types.clone(),
            prefix,
            start,
            end,
            reads_backwards,
            agreed_terms,
            placed_by,
        })
    }

    /// Ranks probes by how few rows they are likely to read. No statistics are used, so that a plan stays valid.
    fn merit(&self, probe: &ProbePlan) -> impl Ord + use<> {
        let is_one_row = probe.shape.key == self.primary_key && probe.prefix.len() == self.primary_key.len();
        let is_range = probe.start.is_some() || probe.end.is_some();
        let bounds = usize::from(probe.start.is_some()) + usize::from(probe.end.is_some());
        let is_narrow = !probe.prefix.is_empty() || is_range;
        let order = probe.reads_backwards.map(|_| probe.agreed_terms.unwrap_or(usize::MAX));
        (is_one_row && is_narrow, probe.prefix.len(), is_range, order, bounds)
    }

    /// The shortest list of values that `column` is constrained to, or else the values of an earlier input.
    fn values_of(&self, column: usize) -> Option<KeyValues> {
        let lists =
            self.tests_of(column).filter_map(|test| if let ColumnTest::Among(it) = test { Some(it) } else { None });
        lists.min_by_key(|values| if let KeyValues::Listed(list) = values { list.len() } else { usize::MAX }).cloned()
    }

    /// The start and the end of the range that the column of `term` is constrained to, in the order of that term.
    fn range_of(&self, term: SortKey) -> [Option<BoundPlan>; 2] {
        let mut ends = [None, None];
        for test in self.tests_of(term.column) {
            let ColumnTest::Bounded(comparison, value) = test else { continue };
            let is_upper = matches!(comparison, Comparison::Lt | Comparison::Le);
            let is_inclusive = matches!(comparison, Comparison::Le | Comparison::Ge);
            let form = if is_upper == is_inclusive { BoundForm::Greatest } else { BoundForm::Least };
            ends[usize::from(is_upper != term.descending)] =
                Some(BoundPlan { values: vec![value.clone()], is_inclusive, form });
        }
        ends
    }

    /// How to read the index, if its terms `rest`, which follow the `fixed` ones, give the order of `first`.
    fn in_order(&self, first: &FirstRows, fixed: &[SortKey], rest: &[SortKey]) -> Option<IndexOrder> {
        let mut backwards = None;
        let mut position = Vec::new();
        // Whether `term` gives the order of `key`. The first such term decides the direction of the reading.
        let mut gives = |term: &SortKey, key: &SortKey| {
            let is_reversed = term.descending != key.descending;
            let nulls_agree = (term.nulls_first != key.nulls_first) == is_reversed || !self.is_nullable(key.column);
            term.column == key.column && nulls_agree && *backwards.get_or_insert(is_reversed) == is_reversed
        };
        let mut terms = rest.iter();
        let mut settled = Vec::from_iter(fixed.iter().map(|term| term.column));
        let mut is_position_usable = true;
        for (at, key) in first.order.iter().enumerate() {
            if settled.contains(&key.column) {
                // The position's later values say nothing if its value here differs from the fixed one.
                is_position_usable &= first.position.get(at).is_none_or(|value| self.is_fixed_at(key.column, value));
                continue;
            }
            // Only a primary key runs out of terms, and then no rows tie.
            let Some(term) = terms.next() else { break };
            if !gives(term, key) {
                return None;
            }
            settled.push(key.column);
            let value = first.position.get(at).filter(|_| is_position_usable);
            position.extend(value.map(|value| Expr::Literal(value.clone(), self.types[key.column])));
        }

        // Follow the columns that break ties for as long as the index has them in the same order.
        let mut agreed_terms = first.ignores_form.then_some(settled.len());
        for column in &first.ties {
            if column.is_some_and(|column| settled.contains(&column)) {
                continue;
            }
            let Some(term) = terms.next() else { break };
            if !column.is_some_and(|column| gives(term, &SortKey::ascending(column))) {
                agreed_terms = Some(settled.len());
                break;
            }
            settled.push(term.column);
        }
        let is_backwards = backwards.unwrap_or(false);
        (agreed_terms != Some(fixed.len())).then_some(IndexOrder { is_backwards, position, agreed_terms })
    }

    fn is_fixed_at(&self, column: usize, value: &Value) -> bool {
        let Some(KeyValues::Listed(list)) = self.values_of(column) else { return false };
        matches!(&list[..], [Expr::Literal(fixed, _)] if fixed == value)
    }

    fn tests_of(&self, column: usize) -> impl Iterator<Item = &ColumnTest> {
        self.wanted.iter().filter(move |constraint| constraint.column == column).map(|constraint| &constraint.test)
    }

    fn is_nullable(&self, column: usize) -> bool {
        self.fields.get(column).is_none_or(|field| field.nullable)
    }
}
