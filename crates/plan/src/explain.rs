//! Draws a plan for people: each node above its inputs, and beside it the other views that use it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_ir::QueryTemplate;
use deltaflow_ir::{
    Edge, Fold, Framed, Framing, Graph, JoinKind, Losers, Node, NodeId, Ranking, Relation, Route, Selection, Sharding,
    ViewPlan,
};
use deltaflow_model::{Code, Error, Result, SortKey, Value, ViewId};
use deltaflow_scalar::Map;
use itertools::Itertools;

use crate::parameterized::template_of;
use crate::prepare::prepare;
use crate::{Planner, choose_plans, shard_graph};

/// More views than this are counted rather than named.
const MAX_NAMES: usize = 3;

struct Drawing<'a> {
    graph: &'a Graph,
    /// The other views that read each node.
    users: BTreeMap<NodeId, Vec<&'a str>>,
    /// How many times this plan mentions each node. One that is mentioned again is drawn once, with a label.
    mentions: BTreeMap<NodeId, usize>,
    labels: Vec<NodeId>,
    shows_ids: bool,
    text: String,
}

/// The plan that `relation` has or would have as a materialized view under a `cut`, and what it shares with which
/// views. With `verbose`, each node shows its id, by which the metrics know it.
pub fn explain(catalog: &Catalog, relation: &Relation, sharding: Sharding, verbose: bool) -> Result<String> {
    let (mut draft, mut planner) = (catalog.clone(), Planner::default());
    let id = find_or_create(&mut draft, relation)?;
    choose_plans(&mut draft);
    planner.follow(&draft);
    let mut plan = planner.plan(id).cloned().ok_or_else(|| Error::new(Code::ViewSuspended, "the view is suspended"))?;
    let others = catalog.materialized_views().filter(|view| view.id != id);
    let mut others = others.filter_map(|view| Some((view.name.as_str(), planner.plan(view.id)?.clone()))).collect_vec();
    let graph =
        shard_graph(sharding, planner.graph().clone(), others.iter_mut().map(|(_, plan)| plan).chain([&mut plan]));
    Ok(draw(&graph, &plan, others.iter().map(|(name, plan)| (*name, plan)), verbose))
}

fn find_or_create(draft: &mut Catalog, relation: &Relation) -> Result<ViewId> {
    let template = template_of(&prepare(relation, None));
    let is_it = |(id, other): &&(ViewId, QueryTemplate)| *other == template && draft.view(*id).is_some();
    if let Some((id, _)) = draft.choices().flat_map(|choice| &choice.instances).find(is_it) {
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
    };
    let id = view.id;
    draft.edit(&Edit::Create(Item::View(Arc::new(view))))?;
    Ok(id)
}

fn draw<'a>(
    graph: &'a Graph,
    plan: &ViewPlan,
    others: impl Iterator<Item = (&'a str, &'a ViewPlan)>,
    shows_ids: bool,
) -> String {
    let mut drawing = Drawing {
        graph,
        users: BTreeMap::new(),
        mentions: BTreeMap::new(),
        labels: Vec::new(),
        shows_ids,
        text: String::new(),
    };
    for (name, other) in others {
        graph.reachable(other.nodes()).into_iter().for_each(|node| drawing.users.entry(node).or_default().push(name));
    }
    let inputs = graph.reachable(plan.nodes()).into_iter().flat_map(|node| graph.node(node).inputs());
    inputs.chain(plan.nodes()).for_each(|node| *drawing.mentions.entry(node).or_default() += 1);

    drawing.selection("Rows", &plan.rows);
    plan.errors.iter().for_each(|errors| drawing.selection("Errors", errors));
    drawing.text
}

impl Drawing<'_> {
    fn selection(&mut self, title: &str, selection: &Selection) {
        self.text += title;
        if !selection.instance.is_empty() {
            self.text += &format!(" that begin with ({})", selection.instance.iter().map(value).join(", "));
        }
        self.text.push('\n');
        self.node(selection.node, 1, 0);
    }

    /// Users only grow on the way down, so they are listed where there are more than `users_above`.
    fn node(&mut self, id: NodeId, depth: usize, users_above: usize) {
        let node = self.graph.node(id);
        self.text += &"  ".repeat(depth);
        if let Some(label) = self.labels.iter().position(|&drawn| drawn == id) {
            self.text += &format!("[{}]\n", label + 1);
            return;
        }
        if self.mentions[&id] > 1 && !node.inputs().is_empty() {
            self.labels.push(id);
            self.text += &format!("[{}] ", self.labels.len());
        }
        if self.shows_ids {
            self.text += &format!("{id} ");
        }
        self.text += &describe(node).to_string();
        let users = self.users.get(&id).map_or(&[][..], Vec::as_slice);
        if users.len() > users_above && !matches!(node, Node::Table(_)) {
            self.text += &format!("  -- shared with {}", names(users));
        }
        self.text.push('\n');
        let users = users.len();
        node.inputs().into_iter().for_each(|input| self.node(input, depth + 1, users));
    }
}

/// Describes a node in one line, without its inputs.
pub fn describe(node: &Node) -> impl fmt::Display {
    fmt::from_fn(move |f| match node {
        Node::Table(table) => write!(f, "Table {}", table.name),
        Node::Constant { rows, .. } if rows.len() == 1 => {
            write!(f, "Constant ({})", rows[0].iter().map(value).join(", "))
        }
        Node::Constant { rows, .. } => write!(f, "Constant, {} rows", rows.len()),
        Node::Map { map, .. } => write!(f, "Map {}", mapping(map)),
        Node::Failures { map, blame, .. } if blame.is_empty() => write!(f, "Failures of {}", mapping(map)),
        Node::Failures { map, blame, .. } => write!(f, "Failures by {} of {}", columns(blame), mapping(map)),
        Node::Repeat { .. } => f.write_str("Repeat"),
        Node::Broadcast { .. } => f.write_str("Broadcast"),
        Node::OnWorker { .. } => f.write_str("On the query's own worker"),
        Node::Union(_) => f.write_str("Union"),
        Node::Temporal { .. } => f.write_str("Temporal"),
        Node::Clock { grain_ms: 1, .. } => f.write_str("Clock, revisiting every row at every tick"),
        Node::Clock { grain_ms, .. } => write!(f, "Clock, revisiting every row every {} s", *grain_ms as f64 / 1e3),
        Node::Arrange { input, key } => write!(f, "Arrange by {}{}", columns(key), route(&input.route)),
        Node::Join { kind: JoinKind::Inner, .. } => f.write_str("Join"),
        Node::Join { kind, .. } => write!(f, "{kind:?} join"),
        Node::Distinct { input } => write!(f, "Distinct{}", route(&input.route)),
        Node::List { input } => write!(f, "List{}", route(&input.route)),
        Node::Sum { input, keys } => {
            write!(f, "Sum by {}{}", columns(&(0..*keys).collect_vec()), route(&input.route))
        }
        Node::Top { input, top } => {
            write!(f, "Top {} {}{}", top.limit, window(&top.group, &top.order, top.ranking), route(&input.route))?;
            match top.losers {
                Losers::Forgotten => f.write_str(", forgetting losers"),
                Losers::Outlasting(expiry) => write!(f, ", keeping losers that outlast by #{}", expiry.column),
                Losers::Kept => Ok(()),
            }
        }
        Node::Window { input, framing: Framing { group, order, calls } } => {
            let (calls, window) = (calls.iter().map(framed).join(", "), window(group, order, Ranking::RowNumber));
            write!(f, "Window ({calls}) {window}{}", route(&input.route))
        }
        Node::Series { count, .. } => write!(f, "Series up to #{count}"),
        Node::Recursion { input, recursion } => {
            let (kind, key) = (if recursion.all { "" } else { " distinct" }, recursion.key.iter().join(", "));
            write!(f, "Recursion{kind} by ({key}) to {}{}", mapping(&recursion.step), route(&input.route))
        }
        Node::Number { input, group, order, ranking } => {
            write!(f, "Number {}{}", window(group, order, *ranking), route(&input.route))
        }
    })
}

fn mapping(map: &Map) -> String {
    let mut text = format!("({})", map.project.iter().join(", "));
    if !map.filter.is_empty() {
        text += &format!(" where {}", map.filter.iter().join(" and "));
    }
    text
}

fn window(group: &[usize], order: &[SortKey], ranking: Ranking) -> String {
    let term = |key: &SortKey| match (key.descending, key.nulls_first) {
        (false, false) => format!("#{}", key.column),
        (false, true) => format!("#{} nulls first", key.column),
        (true, true) => format!("#{} desc", key.column),
        (true, false) => format!("#{} desc nulls last", key.column),
    };
    let ties = match ranking {
        Ranking::RowNumber => "",
        Ranking::Rank => " by rank",
        Ranking::DenseRank => " by dense rank",
    };
    format!("per {} in order ({}){ties}", columns(group), order.iter().map(term).join(", "))
}

fn framed(Framed { fold, start, end }: &Framed) -> String {
    let fold = match fold {
        Fold::Sum(column) => format!("sum of #{column}"),
        Fold::Least(column) => format!("least #{column}"),
        Fold::Greatest(column) => format!("greatest #{column}"),
        Fold::Nth { column, index } => format!("#{column} in row {}", u64::from(*index) + 1),
        Fold::Last { column, marker: None } => format!("last #{column}"),
        Fold::Last { column, marker: Some(marker) } => format!("last #{column} with #{marker}"),
        Fold::Place => "place after".to_owned(),
        Fold::DensePlace => "dense place after".to_owned(),
    };
    let edge = |edge: &Edge| match edge {
        Edge::Unbounded => String::new(),
        Edge::Rows(rows) => rows.to_string(),
        Edge::Ties(ties) => format!("{ties} ties"),
        Edge::Value { bound, .. } => format!("#{bound}"),
    };
    format!("{fold} [{}..{}]", edge(start), edge(end))
}

fn route(route: &Route) -> String {
    match route {
        Route::Stay => String::new(),
        Route::Hash(by) if by.is_empty() => ", sent to one worker".to_owned(),
        Route::Hash(by) => format!(", sent by {}", columns(by)),
        Route::Assigned { .. } => ", sent to the query's own worker".to_owned(),
        Route::Scatter(by) => format!(", sent to one of a few workers by {}", columns(by)),
        Route::Cover(by) => format!(", sent to each of a few workers by {}", columns(by)),
        Route::All => ", sent to all workers".to_owned(),
        Route::Across { to, route: within } => format!("{} among the {to:?}", self::route(within)).to_lowercase(),
    }
}

fn columns(columns: &[usize]) -> String {
    format!("({})", columns.iter().map(|column| format!("#{column}")).join(", "))
}

/// A node's values have no type, so they are shown as they are stored.
fn value(value: &Value) -> String {
    match value {
        Value::Word(word) => word.to_string(),
        Value::Bytes(bytes) => format!("'{}'", String::from_utf8_lossy(bytes).escape_debug()),
        Value::Null => "null".to_owned(),
    }
}

fn names(names: &[&str]) -> String {
    match names.len().saturating_sub(MAX_NAMES) {
        0 => names.join(", "),
        more => format!("{} and {more} more", names[..MAX_NAMES].join(", ")),
    }
}
