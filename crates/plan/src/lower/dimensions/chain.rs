//! Lets queries that join every row of one table with the same dimensions share those joins.
//!
//! A charge that is computed from a booking, its customer and its tariff cannot be summed before the joins. Each query of it
//! would store every booking once for each dimension, and a new tariff would be joined with them all once for each query.
//! A shared *chain* of joins has no filter, and has the columns that any of the queries reads. It is exact because each
//! dimension is a lookup whose condition cannot fail, and all the rest of a query is applied afterwards.
//!
//! The chain's nodes depend on its columns, so queries agree on those first. Each column is a sharing candidate that stands
//! for no node, and so is the chain with a given set of them. See `journal/derive-and-do-not-copy.md`.

use std::collections::BTreeSet;

use deltaflow_ir::{JoinType, Node, NodeId};
use deltaflow_model::Type;
use deltaflow_scalar::{Expr, Map};
use itertools::Itertools;

use super::SplitStar;
use super::find::Dimension;
use super::partial::{CoreOutput, Reader};
use super::star::StarInput;
use crate::exprs::{columns_of, conjuncts, selectivity};
use crate::lower::context::Lowering;
use crate::lower::request::{Needed, columns_read};
use crate::lower::stream::Stream;

/// What a copy with one query's columns is taken to cost, as a fraction of a copy with those of all the queries.
const NARROW_FRACTION: f64 = 0.75;

/// A table and its dimensions, in an order that does not depend on the query.
pub(super) struct JoinChain {
    /// Each input, with all its rows and columns.
    links: Vec<(StarInput, Stream)>,
    /// The star's number for each column of each link.
    columns: Needed,
    /// A digest of the links and their conditions.
    id: NodeId,
    /// The rest of the query.
    pending: Map,
}

impl Lowering<'_> {
    /// The `star` as a chain, if it is one table that looks rows up in other tables.
    pub(super) fn as_chain(&self, star: &SplitStar) -> Option<JoinChain> {
        let (at, core) = star.core.remaining().exactly_one().ok()?;
        // The star's own probe of an input lacks whatever has since been merged into that input.
        let link = |input: &StarInput| Some((input.clone(), self.probes.get(&input.relation)?.clone()));
        let mut links = vec![link(core)?];

        // A dimension whose key comes from several tables, as a tariff's does, has many matches for a row, and so goes last.
        let place = |it: &&Dimension| (it.host != Some(at), star.probes[it.at].node);
        let mut waiting = Vec::from_iter(star.dimensions.iter().sorted_by_key(place));
        while !waiting.is_empty() {
            let is_joined = |column: usize| links.iter().any(|(input, _)| input.has(column));
            let is_ready =
                |input: &StarInput| columns_of(&input.on).into_iter().all(|it| input.has(it) || is_joined(it));
            let next = waiting.remove(waiting.iter().position(|it| it.is_unique && is_ready(&it.input))?);
            links.push(link(&next.input)?);
        }
        let is_plain = |(input, rows): &(StarInput, Stream)| {
            let is_table = matches!(self.graph.node(rows.node), Node::Table(_)) && !rows.map.can_fail();
            let is_sure = !input.on.iter().any(|term| term.can_fail() || term.mentions_now());
            is_table && is_sure && matches!(input.kind, JoinType::Inner | JoinType::Left)
        };
        let pending = star.core.pending.clone();
        (links.iter().all(is_plain) && !pending.filter.iter().any(Expr::mentions_now))
            .then(|| JoinChain::new(links, pending))
    }

    /// The query's rows from the shared `chain`, if enough queries want it. By itself this one would make so many `copies`.
    pub(super) fn read_shared_chain(&mut self, chain: &JoinChain, copies: usize) -> Option<Stream> {
        if copies < 2 {
            return None;
        }
        self.depends_on_demand = true;
        let mut kept = columns_read(&chain.pending);
        kept.iter().for_each(|&column| _ = self.shares(chain.candidate(&[column], false), 0.0));
        kept.extend(
            chain.columns.0.iter().copied().filter(|&column| self.is_in_demand(chain.candidate(&[column], false))),
        );

        let ordered = Vec::from_iter(chain.columns.0.iter().copied().filter(|column| kept.contains(column)));
        let whole = chain.candidate(&ordered, true);
        let fraction =
            NARROW_FRACTION * selectivity(&chain.pending.filter) * copies as f64 / (chain.links.len() - 1) as f64;
        if !(self.shares(whole, fraction) && self.is_built(whole)) {
            return None;
        }
        self.used_candidates.extend(kept.iter().map(|&column| chain.candidate(&[column], false)).chain([whole]));
        let (rows, columns) = self.join_chain(chain, &kept);
        Some(self.apply(rows, columns.relocate_map(&chain.pending)))
    }

    /// Joins the links of `chain`. Returns the rows, and the order in which they have the `kept` columns.
    fn join_chain(&mut self, chain: &JoinChain, kept: &BTreeSet<usize>) -> (Stream, Needed) {
        let read_from = |link: usize| kept | &columns_of(chain.links[link..].iter().flat_map(|(input, _)| &input.on));
        let select = |rows: &Stream, columns: &Needed, read: &BTreeSet<usize>| {
            let selected = Vec::from_iter(columns.0.iter().copied().filter(|column| read.contains(column)));
            (rows.select(selected.iter().map(|&column| columns.position(column))), Needed(selected))
        };
        let (mut rows, mut columns) = select(&chain.links[0].1, &chain.links[0].0.columns, &read_from(0));
        for (link, (input, right)) in chain.links.iter().enumerate().skip(1) {
            let (right, right_columns) = select(right, &input.columns, &read_from(link));
            let both = Needed([columns.0, right_columns.0].concat());
            let terms = input.on.iter().map(|term| both.relocate(term)).collect();
            let left = self.settle(&rows);
            let pairs = Stream::of(left.node, &[left.types(), right.types()].concat()).map;
            let joined = self.join_streams(left, right, input.kind, terms, &pairs);
            (rows, columns) = select(&joined, &both, &read_from(link + 1));
        }
        (rows, columns)
    }
}

impl SplitStar {
    /// Whether `reader` aggregates something that is computed from a dimension and from a quantity in the core. That
    /// quantity then becomes a key of the core, which leaves few rows that are equal.
    pub(super) fn has_mixed_argument(&self, reader: Reader<'_>) -> bool {
        let Reader::Groups(measures) = reader else { return false };
        let columns = self.core_columns();
        let mut core = CoreOutput::new(&columns, self.core.width);
        let arguments = self.core.pending.project.iter().rev().take(measures.len());
        let mixed = arguments.filter(|argument| self.dimensions.iter().any(|it| it.input.is_read_by(argument)));
        mixed.for_each(|argument| core.extract_keys(&mut argument.clone()));
        let is_foreign = |key: &Expr| self.dimensions.iter().any(|dimension| dimension.foreign_key.contains(key));
        core.keys.iter().any(|key| matches!(key, Expr::Column(_, Type::Int4 | Type::Int8)) && !is_foreign(key))
    }
}

impl JoinChain {
    fn new(links: Vec<(StarInput, Stream)>, pending: Map) -> Self {
        let columns = Needed(links.iter().flat_map(|(input, _)| input.columns.0.clone()).collect());
        let conditions = links.iter().flat_map(|(input, _)| {
            let on = conjuncts(input.on.iter().map(|term| columns.relocate(term)));
            on.into_iter().chain([Expr::boolean(input.kind == JoinType::Left)])
        });
        let input = Node::Union(links.iter().map(|(_, rows)| rows.node).collect()).id();
        let id = Node::Map { input, map: Map { filter: conditions.collect(), project: Vec::new() } }.id();
        Self { links, columns, id, pending }
    }

    /// The sharing candidate for some `columns`, which is the same in every query with this chain. `is_whole` tells the
    /// chain that has just those from a wish for one of them.
    fn candidate(&self, columns: &[usize], is_whole: bool) -> NodeId {
        let positions = columns.iter().map(|&column| Expr::bigint(self.columns.position(column) as i64));
        Node::Map { input: self.id, map: Map { filter: vec![Expr::boolean(is_whole)], project: positions.collect() } }
            .id()
    }
}
