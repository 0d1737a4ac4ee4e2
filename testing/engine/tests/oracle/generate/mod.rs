//! A random script for a seed.

mod aggregates;
mod joins;
mod lookups;
mod ordered;
mod queries;
mod recursion;
mod restated;
mod rewrites;
mod scalars;
mod tables;
mod thresholds;
mod ties;
mod values;
mod windows;

use std::time::Duration;

use deltaflow_model::CommitTime;
use deltaflow_tests::dice::Dice;
use itertools::Itertools;
use queries::{Query, Source, Writer};
use tables::Table;
pub(crate) use values::{Kind, START};

use crate::script::{Comparison, LOOKUP_PREFIX, Step};

pub(crate) fn script(seed: u64) -> Vec<Step> {
    let dice = Dice::new(seed);
    let is_star = seed % 8 == 6;
    let (large_tables, views, ticks) = match seed % 40 {
        // So many rows that an operator takes one tick's changes in parts.
        3 => (vec![60_000], 8, 3),
        // Tables of several pages.
        7 | 15 | 23 | 31 | 39 => (vec![4000, dice.pick(&[1500, 4000])], 8, 12),
        // Groups large enough for long runs of ties.
        seed if seed % 4 == 1 => (vec![dice.pick(&[60, 150]); 2], 10, 12),
        _ if is_star => (vec![40, 16], 16, 10),
        _ => (Vec::new(), dice.within(4..=9), dice.within(10..=16)),
    };
    let mut author = Author::new(&dice, seed, is_star);
    let small_tables = dice.several(2..=4, || dice.pick(&[6, 10, 16])).into_iter().skip(large_tables.len());
    large_tables.into_iter().chain(small_tables).for_each(|size| author.create_table(size, false));
    (0..3).filter(|_| is_star).for_each(|_| author.create_table(6, true));
    (0..views).for_each(|_| author.create_view());
    // Lookups have dice of their own, so that they do not change the rest of a seed's script.
    let lookup_dice = Dice::new(seed ^ (1 << 40));
    let tie_dice = Dice::new(seed ^ (1 << 41));
    for _ in 0..ticks {
        author.tick();
        author.look_up(&lookup_dice);
        author.break_ties(&tie_dice);
        match dice.roll(20) {
            0..5 => (0..2).for_each(|_| author.create_view()),
            5..8 => author.create_siblings(),
            8..10 => author.drop_view(),
            10..12 => author.ask(),
            12 => author.create_table(10, false),
            13..16 if seed % 4 != 3 => author.create_views_together(),
            _ => {}
        }
    }
    // Long enough for every window to close.
    author.steps.push(Step::Tick(author.now.saturating_add(Duration::from_secs(60)), Vec::new()));
    author.steps
}

/// A script whose queries all have the shapes that the planner rewrites.
pub(crate) fn script_of_rewrites(seed: u64) -> Vec<Step> {
    script_of_templates(seed, |writer| writer.rewritable())
}

/// A script whose queries all have shapes that the binder restates, or subqueries that fail for rows which they exclude.
pub(crate) fn script_of_restatements(seed: u64) -> Vec<Step> {
    script_of_templates(seed, |writer| writer.restated())
}

fn script_of_templates(seed: u64, query: fn(&Writer<'_>) -> Query) -> Vec<Step> {
    use Kind::*;
    let dice = Dice::new(seed);
    let mut author = Author::new(&dice, seed, false);
    let kind = [Int, Time, Float, Number, Text, Date, Money, Huge, Span, Bool][seed as usize % 10];
    for name in ["t0", "t1", "t2"] {
        let kinds = vec![Int, Int, Int, kind, kind, Time];
        let table = Table::beginning_with(&dice, kinds, name.into(), dice.pick(&[16, 40]), false);
        author.steps.push(Step::CreateTable(table.definition.clone()));
        author.tables.push(table);
    }
    for _ in 0..6 {
        for _ in 0..6 {
            let mut writer = author.writer();
            writer.sources.truncate(author.tables.len());
            let query = query(&writer);
            author.add_view(query, Comparison::Rows, true);
        }
        author.create_siblings();
        author.tick();
    }
    author.steps
}

struct Author<'a> {
    dice: &'a Dice,
    /// The dice for subscriptions, so that those do not change the rest of a seed's script.
    live_dice: Dice,
    now: CommitTime,
    tables: Vec<Table>,
    views: Vec<View>,
    names: usize,
    /// Whether some tables are dimensions, and queries join several of them.
    is_star: bool,
    steps: Vec<Step>,
}

#[derive(Clone)]
struct View {
    name: String,
    query: Query,
    comparison: Comparison,
    /// Subscriptions to the same query. Each tick opens the next of them, and they all end when the view is dropped.
    subscriptions: Vec<Step>,
    opened: usize,
}

impl<'a> Author<'a> {
    fn new(dice: &'a Dice, seed: u64, is_star: bool) -> Self {
        let live_dice = Dice::new(seed.rotate_left(32) + 1);
        Self {
            dice,
            live_dice,
            now: START,
            tables: Vec::new(),
            views: Vec::new(),
            names: 0,
            is_star,
            steps: Vec::new(),
        }
    }

    fn create_table(&mut self, size: usize, is_dimension: bool) {
        let table = Table::random(self.dice, format!("t{}", self.tables.len()), size, is_dimension);
        self.steps.push(Step::CreateTable(table.definition.clone()));
        self.tables.push(table);
    }

    fn tick(&mut self) {
        let to_next_second = 1000 - self.now.0 % 1000;
        self.now.0 +=
            self.dice.pick(&[1, 500, to_next_second, to_next_second, to_next_second + 1000, to_next_second + 4000]);
        let tables = self.dice.several(0..=2 * self.tables.len() as i64 + 1, || self.dice.roll(self.tables.len()));
        let batches = tables.into_iter().map(|table| self.tables[table].batch(self.dice, self.now)).collect();
        for view in self.views.iter_mut().filter(|view| view.opened < view.subscriptions.len()) {
            self.steps.push(view.subscriptions[view.opened].clone());
            view.opened += 1;
        }
        self.steps.push(Step::Tick(self.now, batches));
    }

    fn create_view(&mut self) {
        let (query, comparison) = self.writer().top_level();
        let materialized = comparison != Comparison::Rows || self.dice.percent(85);
        self.add_view(query, comparison, materialized);
        if self.dice.percent(30) {
            self.add_siblings(self.views.len() - 1);
        }
    }

    /// Views that differ by a threshold, in one change of the catalog.
    fn create_views_together(&mut self) {
        let queries = self.writer().differing_by_threshold();
        for (index, query) in queries.iter().enumerate() {
            self.add_view(query.clone(), Comparison::Rows, true);
            if let Some(Step::CreateView { is_with_next, .. }) = self.steps.last_mut() {
                *is_with_next = index + 1 < queries.len();
            }
        }
    }

    fn create_siblings(&mut self) {
        if let Some(view) = self.dice.among(0..self.views.len()) {
            self.add_siblings(view);
        }
    }

    /// Views that differ from this one only in a literal or two, or in nothing.
    fn add_siblings(&mut self, view: usize) {
        let View { query, comparison, .. } = self.views[view].clone();
        for sibling in query.siblings(self.dice) {
            self.add_view(sibling, comparison, true);
        }
    }

    fn add_view(&mut self, query: Query, comparison: Comparison, materialized: bool) {
        let name = self.fresh_name();
        self.steps.push(Step::CreateView {
            statement: query.oracle_query(name.clone(), comparison),
            materialized,
            is_with_next: false,
        });
        let is_subscribed = self.live_dice.percent(20);
        let subscriptions =
            if is_subscribed { query.subscriptions(&self.live_dice, &name, comparison) } else { Vec::new() };
        self.views.push(View { name, query, comparison, subscriptions, opened: 0 });
    }

    fn drop_view(&mut self) {
        let is_read = |name: &str| self.views.iter().any(|view| view.query.sql.contains(&format!("{name} ")));
        if let Some(index) = self.dice.among(self.views.iter().positions(|view| !is_read(&view.name))) {
            let view = self.views.remove(index);
            let subscriptions = view.subscriptions[..view.opened].iter().filter_map(Step::oracle_query);
            self.steps.extend(subscriptions.map(|statement| Step::DropView(statement.name.clone())));
            self.steps.push(Step::DropView(view.name));
        }
    }

    /// A one-off query, which may be one that a view is answering too.
    fn ask(&mut self) {
        let (query, comparison) = match (self.dice.roll(5), self.dice.among(&self.views)) {
            (0..2, Some(view)) => (view.query.clone(), view.comparison),
            (2, _) => (self.writer().ranked(), Comparison::Rows),
            _ => self.writer().top_level(),
        };
        let name = self.fresh_name();
        self.steps.push(Step::Ask(query.oracle_query(name, comparison)));
    }

    /// Perhaps an index, and then some queries that may be lookups.
    fn look_up(&mut self, dice: &Dice) {
        let is_materialized = |name: &str| {
            let creates = |step: &Step| matches!(step, Step::CreateView { statement, materialized: true, .. } if statement.name == name);
            name.starts_with('t') || self.steps.iter().any(creates)
        };
        let writer = self.writer_with(dice);
        let indexed = dice.among(writer.sources.iter().filter(|source| is_materialized(&source.name)));
        let index = indexed.filter(|_| dice.percent(60)).map(|source| Step::CreateIndex(writer.index(source)));
        let queries = dice.several(2..=4, || Writer { depth: dice.roll(2), ..self.writer_with(dice) }.keyed_read());
        self.steps.extend(index);
        for query in queries {
            let name = format!("{LOOKUP_PREFIX}{}", self.steps.len());
            self.steps.push(Step::LookUp(query.oracle_query(name, Comparison::Rows)));
        }
    }

    /// Perhaps a query whose ranking has ties, as a view, a one-off query, a lookup or a live query.
    fn break_ties(&mut self, dice: &Dice) {
        let mut writer = self.writer_with(dice);
        writer.sources.retain(|source| source.name.starts_with('t') && source.size <= 200);
        if writer.sources.is_empty() {
            return;
        }
        let query = writer.with_ties();
        let name = format!("tied{}", self.steps.len());
        let statement = query.oracle_query(name.clone(), Comparison::Rows);
        match dice.roll(8) {
            0 | 1 => self.steps.push(Step::CreateView { statement, materialized: true, is_with_next: false }),
            2 | 3 => self.steps.push(Step::Ask(statement)),
            4 => self.steps.extend(query.subscriptions(dice, &name, Comparison::Rows).into_iter().take(1)),
            _ => self.steps.push(Step::LookUp(query.oracle_query(format!("{LOOKUP_PREFIX}_{name}"), Comparison::Rows))),
        }
    }

    fn writer(&self) -> Writer<'_> {
        self.writer_with(self.dice)
    }

    fn writer_with<'b>(&self, dice: &'b Dice) -> Writer<'b> {
        let tables = self.tables.iter().map(|Table { definition, kinds, size, .. }| Source {
            name: definition.name.clone(),
            kinds: kinds.clone(),
            size: *size,
            unique_first: definition.key_width == 1,
        });
        let views = self.views.iter().filter(|view| view.comparison == Comparison::Rows && dice.percent(35));
        let sources = tables.chain(views.map(|view| view.query.as_source(view.name.clone())));
        Writer { is_star: self.is_star, ..Writer::new(dice, sources.collect()) }
    }

    fn fresh_name(&mut self) -> String {
        self.names += 1;
        format!("v{}", self.names)
    }
}
