//! Joins dimensions last, above a partial aggregation or top-k, so that a change to a dimension row costs only the
//! groups that it moves. The technique is known as eager aggregation. See `journal/dimensions-are-joined-last.md`.
//!
//! ```text
//! sum by region (latest JOIN manifests JOIN routes)   becomes
//! sum by region (sum by route (latest JOIN manifests) JOIN routes)
//! ```
//!
//! `star.rs` flattens the joins, `find.rs` picks out the dimensions, and `partial.rs` splits the reader's work. This
//! file decides for each dimension whether it is *deferred* until after the core has been reduced, or stays in place.
//! One that stays is cut down to the columns that the query reads.
//!
//! Invariant: no stored join holds a column of a dimension that no query reads. Only in a shared chain (`chain.rs`)
//! does it hold one that this query does not.

mod chain;
mod find;
mod partial;
mod star;

use std::collections::BTreeSet;

use deltaflow_ir::{JoinType, Node, Relation, Window};
use deltaflow_model::{SortKey, Table};
use deltaflow_scalar::{Expr, Map};
use itertools::izip;

use self::find::{Dimension, local_columns};
use self::partial::{CoreOutput, Reduction};
pub(super) use self::partial::{Reader, has_high_cardinality};
use self::star::{Star, StarInput};
use super::aggregate::{Measure, MeasureKind};
use super::context::Lowering;
use super::join::JoinPart;
use super::request::{Needed, columns_read, take_filters};
use super::stream::Stream;
use crate::exprs::{SELECTIVE, as_equality, columns_of, conjuncts, inline_map, selectivity};
use crate::facts::is_reference;

/// In a star with more dimensions than this, those that the query does not read are not deferred. Each foreign key
/// multiplies the number of groups, and with three keys of a thousand values hardly two rows share a group.
const MAX_FOREIGN_KEYS: usize = 2;

/// A column with this many measured values, each of them in at most [`ROWS_PER_IDENTIFIER`] rows, is taken to gain
/// values as its table gains rows. With fewer values, a table that has only begun to fill would be misjudged.
const MIN_IDENTIFIER_VALUES: f64 = 100_000.0;
/// The most rows that share a value of a column that identifies entities. A parcel has about a dozen scans.
const ROWS_PER_IDENTIFIER: f64 = 20.0;

/// A star, and the dimensions that have been taken out of it, from the outermost in.
struct SplitStar {
    core: Star,
    dimensions: Vec<Dimension>,
    /// Each input of the whole star, lowered on trial.
    probes: Vec<Stream>,
    /// The result of [`Lowering::disjoint_measures`].
    disjoint_measures: Vec<usize>,
}

impl Lowering<'_> {
    /// Lowers `relation` for `reader`, with or without dimensions. For [`Reader::Groups`] it returns the groups. For
    /// [`Reader::Top`] it may leave out rows that cannot rank high enough.
    pub(super) fn lower_for_reader(&mut self, relation: &Relation, request: Map, reader: Reader<'_>) -> Stream {
        if let Some(rows) = self.lower_with_dimensions(relation, &request, reader) {
            return rows;
        }
        let Reader::Groups(measures) = reader else { return self.lower(relation, request) };
        let rows = self.lower_for_grouping(relation, request, measures);
        self.reduce(&rows, measures)
    }

    /// Does what [`Self::lower_for_reader`] does, or returns `None` if there is no dimension to treat specially.
    pub(super) fn lower_with_dimensions(
        &mut self,
        relation: &Relation,
        request: &Map,
        reader: Reader<'_>,
    ) -> Option<Stream> {
        // Moving a dimension's join above a condition that can fail would let more rows reach that condition.
        let mut core = Star::of(relation, request, &self.barriers);
        if core.inputs.len() < 2 || core.remaining().any(|(_, input)| input.on.iter().any(Expr::can_fail)) {
            return None;
        }
        let probes: Vec<Stream> = core.remaining().map(|(_, input)| self.probe(&input.relation)).collect();
        let dimensions = self.take_dimensions(&mut core, &probes);
        if dimensions.is_empty() {
            return None;
        }
        let mut star = SplitStar { core, dimensions, probes, disjoint_measures: Vec::new() };

        // Decide which dimensions to defer. A left join that finds one row at most, which nothing reads, is left out.
        let found = star.dimensions.len();
        star.drop_unread_left_joins();
        star.disjoint_measures = self.disjoint_measures(&star, reader);
        let has_few_groups = self.has_few_groups(&star, reader);
        if self.context.places_per_query && !has_few_groups {
            // Among hundreds of different queries, a join of all rows is shared by dozens of them.
            return None;
        }
        let has_few_groups = has_few_groups && !self.ranks_best_after_joins(&star, reader);
        let has_dropped = star.dimensions.len() < found;
        let chain = self.as_chain(&star).filter(|_| !has_few_groups || star.has_mixed_argument(reader));
        let has_narrowed = self.put_back_dimensions(&mut star, reader, has_few_groups);
        if !star.dimensions.is_empty() {
            let summed = if has_few_groups { star.disjoint_measures.clone() } else { Vec::new() };
            let copies = star.dimensions.len();
            let rows = chain.filter(|_| summed.is_empty()).and_then(|chain| self.read_shared_chain(&chain, copies));
            let rows =
                rows.unwrap_or_else(|| self.defer_dimensions(star, if has_few_groups { reader } else { Reader::Rows }));
            let Reader::Groups(measures) = reader else { return Some(rows) };
            let mut measures = measures.to_vec();
            summed.into_iter().for_each(|at| measures[at].distinct = None);
            return Some(self.reduce(&rows, &measures));
        }
        // Narrowing matters only if the dimension's join is stored for another join.
        (has_dropped || has_narrowed && star.core.remaining().count() > 2).then(|| {
            let (joined, columns) = star.core.join_remaining();
            self.lower_for_reader(&joined, columns.relocate_map(&star.core.pending), reader)
        })
    }

    /// The positions of the reader's `DISTINCT` sums and counts that can be computed for each group of the core, and
    /// then added up. That needs each value to lie in just one of the groups that the reader combines.
    ///
    /// A parcel's manifest names one route. So the distinct parcels of a region are the sum of those of its routes.
    fn disjoint_measures(&self, star: &SplitStar, reader: Reader<'_>) -> Vec<usize> {
        let Reader::Groups(measures) = reader else { return Vec::new() };
        let multiplies = |it: &Dimension| !it.is_unique && matches!(it.input.kind, JoinType::Inner | JoinType::Left);
        if star.dimensions.iter().any(multiplies) || measures.iter().any(Measure::needs_every_row) {
            return Vec::new();
        }

        // Find the measures whose argument identifies a row of some input.
        let project = &star.core.pending.project;
        let (groups, arguments) = project.split_at(project.len() - measures.len());
        let columns = star.core_columns();
        let core = CoreOutput::new(&columns, star.core.width);
        let is_candidate = |&at: &usize| {
            let is_distinct_sum = measures[at].distinct.is_some() && measures[at].kind == MeasureKind::Sum;
            is_distinct_sum && core.can_compute(&arguments[at]) && !arguments[at].columns().is_empty()
        };
        let candidates =
            (0..measures.len()).filter(is_candidate).map(|at| (at, self.identified_by(star, &arguments[at])));
        let (positions, identified): (Vec<usize>, Vec<_>) = candidates.filter(|(_, inputs)| !inputs.is_empty()).unzip();

        // Each key of the core must follow from those rows, or else be a key of the reader too.
        let conditions: Vec<Expr> = star.dimensions.iter().flat_map(|it| it.input.on.clone()).collect();
        let keys = star.keys(conditions, reader, &positions);
        let is_disjoint = |inputs: &BTreeSet<usize>| {
            keys.iter().all(|key| groups.contains(key) || star.owners(key).is_subset(inputs))
        };
        if identified.iter().all(is_disjoint) { positions } else { Vec::new() }
    }

    /// The positions of the core's inputs in which each non-null value of `expr` has only one row.
    fn identified_by(&self, star: &SplitStar, expr: &Expr) -> BTreeSet<usize> {
        // The argument of an aggregate with a `FILTER` is a column for some rows, and null for the others.
        let value = match expr {
            Expr::Case(branches, otherwise) if branches.len() == 1 && **otherwise == Expr::null(expr.ty()) => {
                &branches[0].1
            }
            _ => expr,
        };
        let equalities = star.core.pending.filter.iter().filter_map(as_equality);
        let equals = equalities.flat_map(|(a, b, _)| [(a, b), (b, a)]).filter(|(this, _)| *this == value);
        let equals: Vec<&Expr> = equals.map(|(_, that)| that).chain([value]).collect();
        let is_identified = |&(at, input): &(usize, &StarInput)| {
            let probe = &star.probes[at];
            input.kind == JoinType::Inner
                && self.is_unique_on(probe, &local_columns(input, probe, equals.iter().copied()))
        };
        star.core.remaining().filter(is_identified).map(|(at, _)| at).collect()
    }

    /// Whether the reader would reduce the core to far fewer groups than it has rows, if the dimensions were deferred.
    fn has_few_groups(&self, star: &SplitStar, reader: Reader<'_>) -> bool {
        let keys = star.reader_keys(reader);
        let is_foreign = |key: &&Expr| star.dimensions.iter().any(|dimension| dimension.foreign_key.contains(key));
        let keys: Vec<&Expr> = keys.iter().filter(|key| !is_foreign(key)).collect();
        let tells_rows_apart = |(at, input): (usize, &StarInput)| {
            let probe = &star.probes[at];
            let columns = probe.node_columns(&local_columns(input, probe, keys.iter().copied()));
            let facts = self.facts(probe);
            let is_identifier = |&column: &usize| {
                let values = facts.estimate.distinct[column].unwrap_or(0.0);
                values >= MIN_IDENTIFIER_VALUES && values * ROWS_PER_IDENTIFIER >= facts.estimate.rows
            };
            let identifies =
                facts.is_unique_on(&columns) || facts.is_placed_within(&columns) || columns.iter().any(is_identifier);
            !facts.small && !columns.is_empty() && identifies
        };
        let can_reduce = match reader {
            Reader::Rows => false,
            Reader::Groups(measures) => !measures.iter().any(Measure::needs_every_row),
            Reader::Copies | Reader::Top(..) => true,
        };
        can_reduce && !keys.iter().copied().any(has_high_cardinality) && !star.core.remaining().any(tells_rows_apart)
    }

    /// Returns to the core the dimensions that are not worth deferring. Returns whether any of them was narrowed.
    ///
    /// If one stays, the core's keyed tables are also joined with the keys of their deferred dimensions. This changes
    /// no result, but all queries of a star then have the same core, whichever of its dimensions each of them reads.
    fn put_back_dimensions(&mut self, star: &mut SplitStar, reader: Reader<'_>, has_few_groups: bool) -> bool {
        let is_read = |dimension: &Dimension| dimension.input.kind != JoinType::Inner || star.is_read(dimension);
        let read = star.dimensions.iter().filter(|dimension| is_read(dimension));
        let is_worth_deferring =
            has_few_groups || read.clone().all(|dimension| self.is_cheap_to_defer(star, dimension));
        let keys = has_few_groups.then(|| star.reader_keys(reader));
        let is_best_in_place = |it: &Dimension| self.is_best_in_place(star, it, reader, keys.as_deref());
        let stays = |it: &Dimension| !is_worth_deferring || !is_read(it) && is_best_in_place(it);
        let stays: Vec<bool> = star.dimensions.iter().map(stays).collect();
        let does_any_stay = stays.contains(&true);
        let early_filters: Vec<_> =
            star.dimensions.iter().map(|it| star.early_filter(it, reader, keys.is_some())).collect();

        let mut has_narrowed = false;
        for (dimension, stays, early_filter) in izip!(std::mem::take(&mut star.dimensions), stays, early_filters) {
            let is_inner = dimension.input.kind == JoinType::Inner;
            if stays && is_inner {
                self.put_back_narrowed(&mut star.core, dimension.input, dimension.at);
                has_narrowed = true;
            } else if stays {
                star.core.inputs[dimension.at] = Some(dimension.input);
            } else {
                let is_keyed = |host: usize| !self.facts(&star.probes[host]).keys.is_empty();
                let makes_cores_alike =
                    does_any_stay && is_inner && dimension.is_unique && star.host_of(&dimension).is_some_and(is_keyed);
                if makes_cores_alike || early_filter.is_some() {
                    let mut copy = star.core.renumbered(&dimension.input);
                    copy.relation = early_filter.into_iter().fold(copy.relation, Relation::filter);
                    self.put_back_narrowed(&mut star.core, copy, dimension.at);
                }
                star.dimensions.push(dimension);
            }
        }
        has_narrowed
    }

    /// Whether to leave in the core a dimension that is not read, and so only removes the rows that have no match.
    /// Changes to its other columns then cost nothing, but inserting or deleting a row costs the rows that refer to it.
    ///
    /// `keys` are those by which the reader groups the core, if it makes few groups.
    fn is_best_in_place(
        &self,
        star: &SplitStar,
        dimension: &Dimension,
        reader: Reader<'_>,
        keys: Option<&[Expr]>,
    ) -> bool {
        let Some(host) = star.host_of(dimension) else { return false };
        let is_simple = star.dimensions.len() <= MAX_FOREIGN_KEYS;
        let Some(keys) = keys else { return !(is_simple && self.is_cheap_to_defer(star, dimension)) };
        let adds_no_groups = dimension.foreign_key.iter().all(|part| keys.contains(part));
        // A top-k for each foreign key reads the k winners of every key that changes. With many keys that is k rows for
        // nearly every change, where a top-k of few groups rejects most changes by one comparison.
        // Likewise, the extremes of many small groups are often retracted, and each must then be searched for again.
        let rereads_winners = match reader {
            Reader::Top(_, limit) => limit > 1,
            Reader::Groups(measures) => {
                measures.iter().any(Measure::is_extreme) && !self.facts(&star.probes[host]).only_expires
            }
            Reader::Rows | Reader::Copies => false,
        };
        let is_cheap = self.filtered_rate(star) <= self.cost_in_place(star, host) || self.saves_copy(star, dimension);
        let adds_little_work = !rereads_winners && is_cheap;

        // A host that may be a dimension itself could not be deferred later if this one stayed attached to it.
        !(is_simple && (adds_no_groups || adds_little_work) || self.is_looked_up(&star.core, &star.probes, host))
    }

    /// Whether to defer a `dimension` because of the state that it saves. In place it would make two copies of most rows
    /// of its host: one by the foreign key, and another by the key that the host is already arranged by.
    ///
    /// Deferring it makes at most one, if the core joins its inputs one to one, as it does a parcel's manifest and its
    /// latest scan. The dimension must be small, or the core's rows would have to move to it. Reference data that
    /// has not been measured is taken to be. See `journal/no-copy-under-the-same-key.md`.
    fn saves_copy(&self, star: &SplitStar, dimension: &Dimension) -> bool {
        self.copies_host_twice(star, dimension).is_some_and(|passing| passing >= SELECTIVE)
    }

    /// If all the conditions of [`Self::saves_copy`] hold but that on the number of rows, the fraction of the host that is copied.
    fn copies_host_twice(&self, star: &SplitStar, dimension: &Dimension) -> Option<f64> {
        let probe = &star.probes[dimension.at];
        let is_unmeasured =
            |table: &Table| is_reference(table) && self.context.statistics.get(&table.id).is_none_or(|it| it.rows == 0);
        let is_small =
            self.facts(probe).small || matches!(self.graph.node(probe.node), Node::Table(it) if is_unmeasured(it));
        let host = star.host_of(dimension).filter(|_| is_small)?;
        let filter = &star.core.pending.filter;
        let of_host = filter.iter().filter(|term| star.owners(term) == BTreeSet::from([host]));
        let passing = selectivity(&Vec::from_iter(of_host.cloned()));
        let terms = filter.iter().chain(star.core.remaining().flat_map(|(_, input)| &input.on));
        let equated = Vec::from_iter(terms.filter_map(as_equality).flat_map(|(a, b, _)| [a, b]));
        let is_found_once = |(at, input): (usize, &StarInput)| {
            self.is_unique_on(&star.probes[at], &local_columns(input, &star.probes[at], equated.iter().copied()))
        };
        let is_one_to_one = star.core.remaining().count() > 1 && star.core.remaining().all(is_found_once);
        (is_one_to_one && self.graph.arranged_by(star.probes[host].node).is_some()).then_some(passing)
    }

    /// Whether a top-k should rank the rows only after the deferred dimensions have been joined. Ranking them for each
    /// foreign key is too costly (see [`Self::is_best_in_place`]), but so is a dimension that stays and copies its host.
    fn ranks_best_after_joins(&self, star: &SplitStar, reader: Reader<'_>) -> bool {
        let is_best_deferred =
            |it: &Dimension| !star.is_read(it) && self.saves_copy(star, it) && self.is_cheap_to_defer(star, it);
        matches!(reader, Reader::Top(_, 2..)) && star.dimensions.iter().all(is_best_deferred)
    }

    /// Whether storing each row of the core by the dimension's foreign key costs no more than storing the rows of its
    /// host would. That is so if the host is the fastest input, or if the core has a selective filter.
    fn is_cheap_to_defer(&self, star: &SplitStar, dimension: &Dimension) -> bool {
        let rate = self.filtered_rate(star);
        let mut hosts = dimension.foreign_key.iter().flat_map(|part| star.owners(part));
        let is_small =
            self.facts(&star.probes[dimension.at]).small || self.copies_host_twice(star, dimension).is_some();
        is_small && hosts.all(|host| rate <= self.cost_in_place(star, host))
    }

    /// The rows a second that are stored if a dimension is joined with its `host` first: each once for that join, and
    /// once for the next.
    fn cost_in_place(&self, star: &SplitStar, host: usize) -> f64 {
        2.0 * self.rate_of(star, host)
    }

    fn rate_of(&self, star: &SplitStar, at: usize) -> f64 {
        self.estimate(&star.probes[at]).rate
    }

    /// The rate at which the core's rows change: that of its fastest input, less what the inputs' own filters remove.
    fn filtered_rate(&self, star: &SplitStar) -> f64 {
        let mut filter = take_filters(&mut star.core.pending.clone(), |column| star.core.owner(column).is_some());
        filter.retain(|term| star.owners(term).len() == 1);
        let inner = star.core.remaining().filter(|(_, input)| input.kind == JoinType::Inner);
        inner.map(|(at, _)| self.rate_of(star, at)).fold(0.0, f64::max) * selectivity(&filter)
    }

    /// Returns an inner-joined dimension to its position, with only the columns that are read. It becomes a barrier, so
    /// that no join uses the whole table in its place, and so that it is not taken out again.
    fn put_back_narrowed(&mut self, core: &mut Star, mut input: StarInput, at: usize) {
        core.pending.filter = conjuncts(core.pending.filter.drain(..).chain(input.on.drain(..)));
        let mut read = columns_read(&core.pending);
        read.extend(columns_of(core.remaining().flat_map(|(_, other)| &other.on)));
        let kept: Vec<usize> = input.columns.0.iter().copied().filter(|column| read.contains(column)).collect();
        input.relation = input.relation.select(kept.iter().map(|&column| input.columns.position(column)));
        input.columns = Needed(kept);
        self.barriers.insert(input.relation.clone());
        core.inputs[at] = Some(input);
    }

    /// Lowers and reduces the core, and then joins the dimensions one by one.
    fn defer_dimensions(&mut self, star: SplitStar, reader: Reader<'_>) -> Stream {
        let SplitStar { mut core, mut dimensions, disjoint_measures, .. } = star;
        let (joined, columns) = core.join_remaining();
        let mut pending = core.pending;
        let filter = take_filters(&mut pending, |column| columns.0.contains(&column));

        // Restate the rest of the query over the core's keys and values.
        let mut output = CoreOutput::new(&columns.0, core.width);
        let conditions = dimensions.iter_mut().rev().flat_map(|dimension| &mut dimension.input.on);
        conditions.chain(&mut pending.filter).for_each(|term| output.extract_keys(term));
        let reduction = output.split(&mut pending.project, reader, &disjoint_measures);
        let request = columns.relocate_map(&Map { filter, project: [&output.keys[..], &output.values].concat() });

        // Reduce the core. It may have dimensions of its own, which are then deferred in the same way.
        let keys = output.keys.len();
        let mut rows = match reduction {
            Reduction::Projection => {
                let of_core = if matches!(reader, Reader::Rows) { Reader::Rows } else { Reader::Copies };
                let rows = self.lower_for_reader(&joined, request, of_core);
                // Most rows repeat an earlier one, and then need not be stored for any of the joins.
                let rows = if reader.ignores_duplicates() && disjoint_measures.is_empty() {
                    self.distinct(rows)
                } else {
                    rows
                };
                self.narrowed(&rows)
            }
            Reduction::Groups(measures) => self.lower_for_reader(&joined, request, Reader::Groups(&measures)),
            Reduction::Top(order, ranking, limit) => {
                let order = order.into_iter().map(|key| SortKey { column: keys + key.column, ..key }).collect();
                let window = Window { group: (0..keys).collect(), order, ranking };
                let rows = self.lower_for_reader(&joined, request, Reader::Top(&window, limit));
                self.top(&rows, &window, limit)
            }
        };

        // After each join but the last, keep only what is still to be read.
        let mut columns = Needed(output.columns());
        loop {
            let input = dimensions.remove(next_to_join(&dimensions, &pending.filter)).input;
            let later = columns_of(dimensions.iter().flat_map(|dimension| &dimension.input.on));
            let right = self.lower_dimension(&input, &mut pending, &later);
            let both = Needed([columns.0, right.columns.0].concat());
            let terms = input.on.iter().map(|term| both.relocate(term)).collect();
            if dimensions.is_empty() {
                return self.join_streams(rows, right.rows, input.kind, terms, &both.relocate_map(&pending));
            }
            let filter = take_filters(&mut pending, |column| both.0.contains(&column));
            let read = &columns_read(&pending) | &later;
            let types = [rows.types(), right.rows.types()].concat();
            let kept = both.0.iter().zip(types).filter(|(column, _)| read.contains(column));
            let request = Map { filter, project: kept.map(|(&column, ty)| Expr::Column(column, ty)).collect() };
            let joined = self.join_streams(rows, right.rows, input.kind, terms, &both.relocate_map(&request));
            rows = self.narrowed(&joined);
            columns = Needed(both.0.into_iter().filter(|column| read.contains(column)).collect());
        }
    }

    /// Lowers a deferred dimension, with the pending filters that it may have. It keeps the columns that its own
    /// condition or `pending` reads, and those among `later`.
    fn lower_dimension(&mut self, input: &StarInput, pending: &mut Map, later: &BTreeSet<usize>) -> JoinPart {
        let filter = take_filters(pending, |column| input.kind == JoinType::Inner && input.has(column));
        let filter = filter.iter().map(|term| input.columns.relocate(term)).collect();
        let read = &(&columns_read(pending) | later) | &columns_of(&input.on);
        let columns = Needed::new(read.into_iter().filter(|&column| input.has(column)).collect());
        let needed = Needed(columns.0.iter().map(|&column| input.columns.position(column)).collect());
        JoinPart { rows: self.lower(&input.relation, needed.request(&input.relation, filter)), columns }
    }

    /// An equivalent stream over a node that has only the stream's own rows and columns. A join then stores just those,
    /// and does not share its operator with queries that need other rows. Expressions that can fail are still deferred.
    fn narrowed(&mut self, rows: &Stream) -> Stream {
        if !rows.map.can_fail() {
            return self.settle(rows);
        }
        let (stored, later) = rows.split_before_failures();
        let stored = self.settle(&stored);
        Stream { node: stored.node, map: inline_map(&later, &stored.map.project) }
    }
}

/// The position of the dimension to join next. Among those that need no column of another, it is the one whose own
/// terms of `filter` remove the most rows.
fn next_to_join(dimensions: &[Dimension], filter: &[Expr]) -> usize {
    let is_ready = |&at: &usize| {
        let is_needed = |later: &Dimension| dimensions[at].input.on.iter().any(|term| later.input.is_read_by(term));
        !dimensions[at + 1..].iter().any(is_needed)
    };
    let passing = |at: usize| {
        let is_own = |term: &&Expr| term.columns().into_iter().all(|column| dimensions[at].input.has(column));
        selectivity(&filter.iter().filter(is_own).cloned().collect::<Vec<_>>())
    };
    let ready = (0..dimensions.len()).rev().filter(is_ready);
    ready.min_by(|&a, &b| passing(a).total_cmp(&passing(b))).expect("the innermost dimension reads only the core")
}

impl SplitStar {
    /// Whether the query reads any column of `dimension`, other than in the dimension's own condition.
    fn is_read(&self, dimension: &Dimension) -> bool {
        let Map { filter, project } = &self.core.pending;
        let others = self.dimensions.iter().filter(|other| other.at != dimension.at).flat_map(|other| &other.input.on);
        filter.iter().chain(project).chain(others).any(|expr| dimension.input.is_read_by(expr))
    }

    /// The condition, over the columns of a deferred `dimension`, that the core's rows should meet before they are
    /// ranked, if there is one. `has_few_groups` says whether they will be ranked.
    ///
    /// A top-k for each combination of several keys costs many times as much as a lookup, and removes few rows. A
    /// selective filter on a dimension then pays, although a row that begins or ceases to pass it costs all its matches.
    fn early_filter(&self, dimension: &Dimension, reader: Reader<'_>, has_few_groups: bool) -> Option<Expr> {
        let Reader::Top(_, 2..) = reader else { return None };
        let input = &dimension.input;
        let conditions = self.dimensions.iter().flat_map(|it| it.input.on.clone()).collect();
        let has_other_keys = self.keys(conditions, reader, &[]).iter().any(|key| !dimension.foreign_key.contains(key));
        let is_lookup = input.kind == JoinType::Inner && dimension.is_unique && self.host_of(dimension).is_some();
        let mut terms = take_filters(&mut self.core.pending.clone(), |column| input.has(column));
        terms.retain(|term| !term.mentions_now());
        (has_few_groups && has_other_keys && is_lookup && selectivity(&terms) < SELECTIVE)
            .then(|| Expr::and(terms.iter().map(|term| input.columns.relocate(term))))
    }

    /// The position of the dimension's host, if that is an input of the core.
    fn host_of(&self, dimension: &Dimension) -> Option<usize> {
        dimension.host.filter(|&host| self.core.inputs[host].is_some())
    }

    fn drop_unread_left_joins(&mut self) {
        let is_idle =
            |star: &Self, it: &Dimension| it.input.kind == JoinType::Left && it.is_unique && !star.is_read(it);
        while let Some(idle) = self.dimensions.iter().position(|dimension| is_idle(self, dimension)) {
            self.dimensions.remove(idle);
        }
    }

    /// The keys by which `reader` would group the core, apart from those that only the dimensions' conditions read.
    fn reader_keys(&self, reader: Reader<'_>) -> Vec<Expr> {
        self.keys(Vec::new(), reader, &self.disjoint_measures)
    }

    /// The keys that `reader`, the pending filters and the `conditions` need. See [`CoreOutput::split`] for `disjoint`.
    fn keys(&self, mut conditions: Vec<Expr>, reader: Reader<'_>, disjoint: &[usize]) -> Vec<Expr> {
        let columns = self.core_columns();
        let mut pending = self.core.pending.clone();
        take_filters(&mut pending, |column| columns.contains(&column));
        let mut output = CoreOutput::new(&columns, self.core.width);
        conditions.iter_mut().chain(&mut pending.filter).for_each(|term| output.extract_keys(term));
        output.split(&mut pending.project, reader, disjoint);
        output.keys
    }

    fn core_columns(&self) -> Vec<usize> {
        self.core.remaining().flat_map(|(_, input)| input.columns.0.clone()).collect()
    }

    /// The positions of the core's inputs that `expr` reads.
    fn owners(&self, expr: &Expr) -> BTreeSet<usize> {
        expr.columns().into_iter().filter_map(|column| self.core.owner(column)).collect()
    }
}
