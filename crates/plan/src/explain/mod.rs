//! `EXPLAIN`: prints a plan as a tree, with each node above its inputs and beside it the other views that share it.
//!
//! [`columns`] names the columns of each node, and [`label`] describes a node in those names.

mod columns;
mod label;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_ir::{Graph, Node, NodeId, QueryTemplate, Relation, Selection, Sharding, Statistics, ViewPlan};
use deltaflow_model::{Code, Error, Result, ViewId};
use itertools::Itertools;

pub use self::label::NodeLabels;
use self::label::stored;
pub use self::usage::OperatorUsage;
use crate::parameterized::template_of;
use crate::prepare::prepare_view;
use crate::{Planner, choose_plans, shard_graph};

/// How many of the views that share a node are named. Any more are only counted, to keep the line short.
const MAX_NAMES: usize = 3;

/// The state of printing one plan.
struct Drawing<'a> {
    graph: &'a Graph,
    /// The other views that read each node.
    users: BTreeMap<NodeId, Vec<&'a str>>,
    /// How many times this plan refers to each node. A node with several references is printed once, with a number.
    mentions: BTreeMap<NodeId, usize>,
    /// The nodes that have been given a number, in the order of their numbers.
    numbered: Vec<NodeId>,
    labels: NodeLabels<'a>,
    options: &'a ExplainOptions,
    text: String,
}

/// How to plan and print a query.
#[derive(Default)]
pub struct ExplainOptions {
    /// The cluster's shards.
    pub sharding: Sharding,
    /// The figures from which a new view would be planned.
    pub measured: Statistics,
    /// Whether each node shows its id, by which the metrics know it.
    pub verbose: bool,
    /// For `EXPLAIN ANALYZE`, what each running node uses.
    pub usage: Option<BTreeMap<NodeId, OperatorUsage>>,
}

/// Prints the plan that `relation` has, or would have, as a materialized view, and which other views share its nodes.
pub fn explain(catalog: &Catalog, relation: &Relation, options: &ExplainOptions) -> Result<String> {
    // The query is planned as a view in a copy of the catalog, so that it shares what such a view would share.
    let mut draft = catalog.clone();
    let mut planner = Planner::default();
    let id = find_or_create(&mut draft, relation)?;
    if options.usage.is_some() && catalog.view(id).is_none() {
        return Err(Error::new(Code::NotSupported, "EXPLAIN ANALYZE needs a materialized view that is running")
            .with_hint("Create the view first, or leave out ANALYZE."));
    }
    choose_plans(&mut draft, &options.measured);
    planner.follow(&draft);
    let mut plan = planner.plan(id).cloned().ok_or_else(|| Error::new(Code::ViewSuspended, "the view is suspended"))?;
    let others = catalog.materialized_views().filter(|view| view.id != id);
    let mut others = others.filter_map(|view| Some((view.name.as_str(), planner.plan(view.id)?.clone()))).collect_vec();
    let graph = shard_graph(
        options.sharding,
        planner.graph().clone(),
        others.iter_mut().map(|(_, plan)| plan).chain([&mut plan]),
    );
    Ok(draw(&graph, &plan, others.iter().map(|(name, plan)| (*name, plan)), options))
}

/// Finds the materialized view that computes `relation`, or else creates one in `draft`.
fn find_or_create(draft: &mut Catalog, relation: &Relation) -> Result<ViewId> {
    let template = template_of(&prepare_view(relation, None));
    let is_same_query = |(id, other): &&(ViewId, QueryTemplate)| *other == template && draft.view(*id).is_some();
    if let Some((id, _)) = draft.choices().flat_map(|choice| &choice.instances).find(is_same_query) {
        return Ok(*id);
    }
    let view = View {
        id: ViewId(draft.next_id()),
        name: String::new(),
        materialized: true,
        sql: String::new(),
        relation: relation.clone(),
        fields: Vec::new(),
        order: Vec::new(),
        dependencies: relation.views().filter_map(|read| Some(draft.view(read)?.name.clone())).collect(),
        table_widths: BTreeMap::new(),
        resolution: Default::default(),
        emits_final: false,
        windows: None,
        bound_by: deltaflow_model::BinderVersion::CURRENT,
        doubt: None,
    };
    let id = view.id;
    draft.edit(&Edit::Create(Item::View(Arc::new(view))))?;
    Ok(id)
}

fn draw<'a>(
    graph: &'a Graph,
    plan: &ViewPlan,
    others: impl Iterator<Item = (&'a str, &'a ViewPlan)>,
    options: &'a ExplainOptions,
) -> String {
    let mut drawing = Drawing {
        graph,
        users: BTreeMap::new(),
        mentions: BTreeMap::new(),
        numbered: Vec::new(),
        labels: NodeLabels::new(graph, plan.nodes()),
        options,
        text: String::new(),
    };
    for (name, other) in others {
        graph.reachable(other.nodes()).into_iter().for_each(|node| drawing.users.entry(node).or_default().push(name));
    }
    let inputs = graph.reachable(plan.nodes()).into_iter().flat_map(|node| graph.node(node).inputs());
    inputs.chain(plan.nodes()).for_each(|node| *drawing.mentions.entry(node).or_default() += 1);

    drawing.selection("Rows", &plan.rows);
    plan.errors.iter().for_each(|errors| drawing.selection("Errors", errors));
    if let Some(usage) = &options.usage {
        let nodes = graph.reachable(plan.nodes());
        let own =
            nodes.iter().filter(|&&node| !drawing.users.contains_key(&node) && !graph.node(node).inputs().is_empty());
        let own: OperatorUsage = own.filter_map(|node| usage.get(node)).copied().sum();
        let all: OperatorUsage = nodes.iter().filter_map(|node| usage.get(node)).copied().sum();
        drawing.text += &format!("This view alone: {own}\nWith its tables and what it shares: {all}\n");
    }
    drawing.text
}

impl Drawing<'_> {
    fn selection(&mut self, title: &str, selection: &Selection) {
        self.text += title;
        if !selection.instance.is_empty() {
            self.text += &format!(" that begin with ({})", selection.instance.iter().map(stored).join(", "));
        }
        self.text.push('\n');
        self.node(selection.node, 1, 0);
    }

    /// Prints a node and its inputs. A node is shared by all the views that share its parent, so the views are listed
    /// only where there are more of them than the parent's `users_above`.
    fn node(&mut self, id: NodeId, depth: usize, users_above: usize) {
        let node = self.graph.node(id);
        self.text += &"  ".repeat(depth);
        if let Some(index) = self.numbered.iter().position(|&drawn| drawn == id) {
            self.text += &format!("[{}]\n", index + 1);
            return;
        }
        if self.mentions[&id] > 1 && !node.inputs().is_empty() {
            self.numbered.push(id);
            self.text += &format!("[{}] ", self.numbered.len());
        }
        if self.options.verbose {
            self.text += &format!("{id} ");
        }
        self.text += &self.labels.label(id);
        if let (Node::Table(table), true) = (node, self.options.verbose) {
            self.text += &label::storage(table);
        }
        if let Some(usage) = &self.options.usage {
            self.text += &format!("  ({})", usage.get(&id).copied().unwrap_or_default());
        }
        let users = self.users.get(&id).map_or(&[][..], Vec::as_slice);
        if users.len() > users_above && !matches!(node, Node::Table(_)) {
            self.text += &format!("  -- shared with {}", names(users));
        }
        self.text.push('\n');
        let users = users.len();
        node.inputs().into_iter().for_each(|input| self.node(input, depth + 1, users));
    }
}

/// Lists the first few of these views, and counts the rest.
fn names(names: &[&str]) -> String {
    match names.len().saturating_sub(MAX_NAMES) {
        0 => names.join(", "),
        more => format!("{} and {more} more", names[..MAX_NAMES].join(", ")),
    }
}
