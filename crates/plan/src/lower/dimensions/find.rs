//! Finds the dimensions of a star, and takes them out of it from the outside in.
//!
//! A dimension is an input with few rows, each of which matches many rows of the other inputs. The inputs that remain
//! are the star's *core*.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinType, Node, Relation};
use deltaflow_scalar::Expr;

use super::star::{Star, StarInput};
use crate::estimate::Estimate;
use crate::exprs::{as_column, as_equality, columns_of, conjuncts};
use crate::lower::context::Lowering;
use crate::lower::join::Key;
use crate::lower::request::{Needed, everything};
use crate::lower::stream::Stream;

/// The fewest rows of its host for each row of a dimension. A change to a row that fewer refer to is cheap anyway: it
/// costs less than a tick's usual overhead.
const MIN_ROWS_PER_KEY: f64 = 100.0;
/// A host's size is judged by the rows that it gets in this time, since a plan outlives the sizes that it was made for.
const GROWTH_SECONDS: f64 = 3600.0;

/// An input that has been taken out of a star. Its `on` holds the condition by which it is joined again.
pub(super) struct Dimension {
    pub(super) input: StarInput,
    /// The position that the input had in the star.
    pub(super) at: usize,
    /// The expressions over other inputs by which rows are looked up in this one.
    pub(super) foreign_key: Vec<Expr>,
    /// The position of the input that has the whole foreign key, if one does.
    pub(super) host: Option<usize>,
    /// Whether a lookup finds at most one row.
    pub(super) is_unique: bool,
}

/// How the other inputs of a star look up the rows of one input.
struct Lookup {
    /// The equalities, each with the term that states it. Their right sides read the input that is looked up.
    keys: Vec<(Expr, Key)>,
    host: Option<usize>,
    is_unique: bool,
    /// Whether the input and its host are both small, and can become one input.
    can_merge: bool,
}

impl Lowering<'_> {
    /// Takes the dimensions out of `star`. One that is looked up by another's columns comes before that other.
    ///
    /// A small input that is looked up from one other small input becomes part of that input, so `hubs JOIN depots` is
    /// one dimension, which all queries share.
    pub(super) fn take_dimensions(&mut self, star: &mut Star, probes: &[Stream]) -> Vec<Dimension> {
        let mut dimensions: Vec<Dimension> = Vec::new();
        loop {
            let next = star.remaining().rev().find_map(|(at, _)| {
                let lookup = self.lookup_of(star, probes, at)?;
                self.can_take_out(star, probes, &dimensions, at, &lookup).then_some((at, lookup))
            });
            let Some((at, lookup)) = next else { return dimensions };
            let merge_into = lookup.host.filter(|_| lookup.can_merge);
            let dimension = take_out(star, at, lookup);
            match merge_into {
                Some(host) => merge(star.inputs[host].as_mut().expect("a host remains"), dimension.input),
                None => dimensions.push(dimension),
            }
        }
    }

    /// Lowers all of `relation` on trial, to learn its facts. The trial has no effect on the plan.
    pub(super) fn probe(&mut self, relation: &Relation) -> Stream {
        if let Some(known) = self.probes.get(relation) {
            return known.clone();
        }
        let candidates = std::mem::take(&mut self.candidates);
        let barriers = std::mem::take(&mut self.lowered_barriers);
        let workers = std::mem::take(&mut self.assigned_workers);
        let rows = self.surveying(|this| this.lower(relation, everything(relation)));
        self.candidates = candidates;
        self.lowered_barriers = barriers;
        self.assigned_workers = workers;
        self.probes.insert(relation.clone(), rows.clone());
        rows
    }

    /// Whether the input at `at` would be a dimension if nothing were joined through it.
    pub(super) fn is_looked_up(&self, star: &Star, probes: &[Stream], at: usize) -> bool {
        self.lookup_of(star, probes, at).is_some()
    }

    /// Whether the input at `at` can leave the star now, after the dimensions that have been `taken`.
    fn can_take_out(&self, star: &Star, probes: &[Stream], taken: &[Dimension], at: usize, lookup: &Lookup) -> bool {
        // An input that leads on to a dimension may be a table of entities, such as parcels, unless it is small. It is
        // judged later, when the core is lowered as a star of its own.
        let leads_on = taken.iter().flat_map(|it| &it.input.on).any(|term| star.input(at).is_read_by(term));
        if leads_on && !self.facts(&probes[at]).small {
            return false;
        }

        // A join that has been taken out may be put back, so no input may be merged out of its left side.
        if let Some(host) = lookup.host.filter(|_| lookup.can_merge) {
            let joins = taken.iter().filter(|it| it.input.kind != JoinType::Inner);
            if joins.map(|it| it.input.left_from..it.at).any(|left| left.contains(&at) && !left.contains(&host)) {
                return false;
            }
        }
        star.can_do_without(at) && stays_connected(star, at, lookup)
    }

    /// The lookup that makes the input at `at` a dimension, if there is one.
    fn lookup_of(&self, star: &Star, probes: &[Stream], at: usize) -> Option<Lookup> {
        let input = star.input(at);
        let probe = &probes[at];
        let is_small = self.facts(probe).small;
        if self.barriers.contains(&input.relation) || !(is_small || self.may_be_reference_data(probe)) {
            return None;
        }

        // Collect the equalities with the remaining inputs, and keep as few as are needed to find one row.
        let terms = if input.kind == JoinType::Inner { &star.pending.filter } else { &input.on };
        let is_other = |column| !input.has(column) && star.owner(column).is_some();
        let as_key = |term: &Expr| Some((term.clone(), Key::find(term, is_other, |column| input.has(column))?));
        let mut keys: Vec<(Expr, Key)> = terms.iter().filter(|term| !term.can_fail()).filter_map(as_key).collect();
        let finds_one = |keys: &[(Expr, Key)]| {
            self.is_unique_on(probe, &local_columns(input, probe, keys.iter().map(|(_, key)| &key.right)))
        };
        let is_unique = finds_one(&keys);
        for surplus in (0..keys.len()).rev().filter(|_| is_unique) {
            let key = keys.remove(surplus);
            if keys.is_empty() || !finds_one(&keys) {
                keys.insert(surplus, key);
            }
        }
        if keys.is_empty() || !(is_unique || is_small) {
            return None;
        }

        // Find the one input that makes the lookup, if there is only one.
        let readers = columns_of(keys.iter().map(|(_, key)| &key.left));
        let readers: BTreeSet<usize> = readers.into_iter().filter_map(|column| star.owner(column)).collect();
        let host = readers.first().copied().filter(|_| readers.len() == 1);
        let lookup = Lookup { keys, host, is_unique, can_merge: false };
        let Some(host) = host else { return Some(lookup) };
        let facts = self.facts(&probes[host]);
        if facts.small {
            let only_reads_both =
                |term: &Expr| term.columns().into_iter().all(|c| input.has(c) || star.input(host).has(c));
            let can_merge =
                is_unique && star.input(host).kind == JoinType::Inner && input.on.iter().all(only_reads_both);
            let has_large_input = star.remaining().any(|(other, _)| !self.facts(&probes[other]).small);
            return (is_small && has_large_input).then_some(Lookup { can_merge, ..lookup });
        }

        // A table that was measured must have far fewer rows than its host will soon have.
        let Estimate { rows, distinct, .. } = &self.facts(probe).estimate;
        let is_measured = distinct.iter().any(Option::is_some);
        if !is_small && is_measured && rows * MIN_ROWS_PER_KEY > facts.estimate.rate * GROWTH_SECONDS {
            return None;
        }

        // If the host is unique on the key or is partitioned by it, then the key has many values, each with few rows.
        let foreign_key = local_columns(star.input(host), &probes[host], lookup.keys.iter().map(|(_, key)| &key.left));
        let foreign_key = probes[host].node_columns(&foreign_key);
        (!facts.is_unique_on(&foreign_key) && !facts.is_placed_within(&foreign_key)).then_some(lookup)
    }

    /// Whether `rows` come from a table that may be reference data, although it is not declared to be replicated. Rows
    /// that have an event time keep arriving, so their table is not.
    ///
    /// Among hundreds of different queries, such a table's joins stay as they are. Each is then shared by dozens of
    /// queries, which saves more than is risked. See `journal/dimensions-are-joined-last.md`.
    fn may_be_reference_data(&self, rows: &Stream) -> bool {
        !self.context.places_per_query
            && matches!(self.graph.node(rows.node), Node::Table(table) if table.event_time.is_none())
    }
}

/// Those of `exprs` that are columns of the input's `probe`, restated over the probe.
pub(super) fn local_columns<'a>(
    input: &StarInput,
    probe: &Stream,
    exprs: impl IntoIterator<Item = &'a Expr>,
) -> Vec<Expr> {
    // An input into which another was merged has more columns than its probe.
    let own = &input.columns.0[..probe.width()];
    let position = |column| own.iter().position(|&own| own == column);
    exprs.into_iter().filter_map(as_column).filter_map(position).map(|at| probe.column(at)).collect()
}

/// Whether the inputs that equalities connect with the input at `at` are also connected without it.
fn stays_connected(star: &Star, at: usize, lookup: &Lookup) -> bool {
    let input = star.input(at);
    let equalities = star.pending.filter.iter().filter(|term| as_equality(term).is_some());
    let others = equalities.filter(|term| lookup.keys.iter().all(|(key, _)| key != *term));
    let others = others.map(|term| with_foreign_key(term, input, lookup));
    let owners = |term: &Expr| term.columns().into_iter().filter_map(|column| star.owner(column)).collect();
    let links = others.chain(lookup.keys.iter().map(|(term, _)| term.clone()));
    let (through, beside): (Vec<BTreeSet<usize>>, Vec<BTreeSet<usize>>) =
        links.map(|term| owners(&term)).partition(|link: &BTreeSet<usize>| link.contains(&at));

    // Start from one neighbour, and follow the other equalities until no more inputs are reached.
    let neighbours: BTreeSet<usize> = through.into_iter().flatten().filter(|&other| other != at).collect();
    let mut reached: BTreeSet<usize> = neighbours.first().copied().into_iter().collect();
    while let Some(link) = beside.iter().find(|link| !link.is_disjoint(&reached) && !link.is_subset(&reached)) {
        reached.extend(link);
    }
    neighbours.is_subset(&reached)
}

/// Removes the input at `at`, and moves the terms of its lookup from the star's filters into its own condition.
fn take_out(star: &mut Star, at: usize, lookup: Lookup) -> Dimension {
    let mut input = star.inputs[at].take().expect("the input has not been taken out");
    if input.kind == JoinType::Inner {
        input.on = lookup.keys.iter().map(|(term, _)| term.clone()).collect();
        let others = star.pending.filter.iter().filter(|term| !input.on.contains(term));
        star.pending.filter = conjuncts(others.map(|term| with_foreign_key(term, &input, &lookup)));
        star.pending.project = star.pending.project.iter().map(|it| with_foreign_key(it, &input, &lookup)).collect();
    }
    let foreign_key = lookup.keys.into_iter().map(|(_, key)| key.left).collect();
    Dimension { input, at, foreign_key, host: lookup.host, is_unique: lookup.is_unique }
}

/// Makes `expr` read the foreign key in place of the key of `input`. After an inner join the two are equal.
fn with_foreign_key(expr: &Expr, input: &StarInput, lookup: &Lookup) -> Expr {
    let foreign = |column| {
        let mut keys = lookup.keys.iter().filter(|(_, key)| as_column(&key.right) == Some(column));
        keys.find_map(|(_, key)| as_column(&key.left)).filter(|_| input.kind == JoinType::Inner)
    };
    expr.clone().remap(|column| foreign(column).unwrap_or(column))
}

/// Joins `other` into `host`, whose columns are the only others that its condition reads.
fn merge(host: &mut StarInput, other: StarInput) {
    let mut columns = Needed([&host.columns.0[..], &other.columns.0].concat());
    let on = Expr::and(other.on.iter().map(|term| columns.relocate(term)));
    host.relation = host.relation.clone().join(other.relation, other.kind, on);
    columns.0.truncate(host.relation.width());
    host.columns = columns;
}
