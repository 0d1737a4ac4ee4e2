//! Describes one node of a plan in one line, without its inputs.

use deltaflow_ir::{
    BandEdge, Edge, Expiry, Fold, Framed, Framing, Graph, JoinKind, Losers, Node, NodeId, Ranking, Route, Tier, Top,
};
use deltaflow_model::{SortKey, Table, Value};
use deltaflow_scalar::{Expr, Map};
use itertools::Itertools;

use super::columns::ColumnNames;

/// The labels of a graph's nodes, as `EXPLAIN` and the console show them.
pub struct NodeLabels<'a> {
    graph: &'a Graph,
    columns: ColumnNames,
}

impl<'a> NodeLabels<'a> {
    /// Prepares to label the `roots` and every node that they read.
    pub fn new(graph: &'a Graph, roots: impl IntoIterator<Item = NodeId>) -> Self {
        Self { graph, columns: ColumnNames::of(graph, roots) }
    }

    /// The label of a node, such as `Sum by (hub) into (count), partitioned by (hub)`.
    ///
    /// Panics unless the node is one of the roots or is read by one.
    pub fn label(&self, id: NodeId) -> String {
        let node = self.graph.node(id);
        let input = InputNames(node.inputs().first().map(|&input| self.columns.shown(input)).unwrap_or_default());
        let operator = self.operator(node, &input, self.columns.shown(id));
        let route = node.route().map(|route| input.route(route)).unwrap_or_default();
        let state = match node {
            Node::Top { .. } if self.graph.sweeps(id) => ", storing only the rows nearest the top".to_owned(),
            Node::Top { top, .. } => input.retained(top),
            Node::Arrange { expiry, .. } | Node::Window { expiry, .. } => input.expiring(*expiry),
            _ if self.graph.sweeps(id) => ", storing only the changes that are due soonest".to_owned(),
            Node::SharedTemporal { .. } => ", using the schedule of a longer one".to_owned(),
            _ => String::new(),
        };
        operator + &route + &state
    }

    /// What `node` computes, given the names of the columns of its `input` and its `output`.
    fn operator(&self, node: &Node, input: &InputNames, output: Vec<String>) -> String {
        let from_end = |distance: usize| &input.0[input.0.len() - distance];
        let added = || output[input.0.len()..].join(", ");
        match node {
            Node::Table(table) => format!("Table {}", table.name),
            Node::Constant { rows, .. } if rows.len() == 1 => {
                let values = rows[0].iter().zip(&output).map(|(value, name)| format!("{} AS {name}", stored(value)));
                format!("Constant ({})", values.format(", "))
            }
            Node::Constant { rows, .. } => format!("Constant ({}), {} rows", output.join(", "), rows.len()),
            Node::Map { map, .. } => format!("Map {}", input.mapping(map, Some(&output))),
            Node::Failures { map, blame, .. } if blame.is_empty() => {
                format!("Failures of {}", input.mapping(map, None))
            }
            Node::Failures { map, blame, .. } => {
                format!("Failures by {} of {}", input.list(blame), input.mapping(map, None))
            }
            Node::Repeat { .. } => format!("Repeat {} times", from_end(1)),
            Node::Broadcast { .. } => "Broadcast".to_owned(),
            Node::OnWorker { .. } => "On the query's assigned worker".to_owned(),
            // A union matches its inputs' columns by position, so it lists its own names if an input has others.
            Node::Union(inputs) if inputs.iter().all(|&input| self.columns.shown(input) == output) => {
                "Union".to_owned()
            }
            Node::Union(_) => format!("Union into ({})", output.join(", ")),
            Node::Temporal { .. } | Node::SharedTemporal { .. } => {
                format!("Temporal filter {} <= now() < {}", from_end(2), from_end(1))
            }
            Node::Clock { is_for_rare_rows: true, .. } => {
                format!("Clock into ({}), for rows with extreme values", added())
            }
            Node::Clock { grain_ms: 1, .. } => format!("Clock into ({}), updating every row at every tick", added()),
            Node::Clock { grain_ms, .. } => {
                format!("Clock into ({}), updating every row every {} s", added(), *grain_ms as f64 / 1e3)
            }
            Node::Arrange { key, .. } => format!("Arrange by {}", input.list(key)),
            Node::Join { kind: JoinKind::Inner, .. } => "Join".to_owned(),
            Node::Join { kind, .. } => format!("{kind:?} join"),
            Node::Matched { key, .. } => {
                format!("Semi join on {}, storing only the rows without a match", input.list(key))
            }
            Node::BandJoin { points, intervals, band } => {
                let keys = self.graph.arranged_by(*points).unwrap_or_default().len();
                let bounds = &self.columns.shown(*intervals)[keys + 1..];
                let terms = [(band.lower, ">", &bounds[0]), (band.upper, "<", &bounds[1])].into_iter();
                let terms = terms.filter(|(edge, ..)| *edge != BandEdge::Unbounded).map(|(edge, sign, bound)| {
                    format!("{} {sign}{} {bound}", input.0[keys], if edge == BandEdge::Inclusive { "=" } else { "" })
                });
                format!("Band join on {}", terms.format(" AND "))
            }
            Node::Percentiles { percentiles, .. } => {
                let (keys, picks) = output.split_at(input.0.len() - 1);
                format!("Percentiles by ({}) into ({})", keys.join(", "), picks[..percentiles.len()].join(", "))
            }
            Node::Distinct { .. } => "Distinct".to_owned(),
            Node::List { .. } => format!("List {} into ({})", from_end(1), output[output.len() - 1]),
            Node::Sum { keys, .. } => {
                format!("Sum by ({}) into ({})", output[..*keys].join(", "), output[*keys..].join(", "))
            }
            Node::Top { top, .. } => format!("Top {} {}", top.limit, input.window(&top.group, &top.order, top.ranking)),
            Node::Window { framing: Framing { group, order, calls }, .. } => {
                let calls = calls.iter().zip(&output[input.0.len()..]);
                let calls = calls.map(|(call, name)| format!("{} AS {name}", input.call(call))).join(", ");
                format!("Window ({calls}) {}", input.window(group, order, Ranking::RowNumber))
            }
            Node::Series { count, .. } => format!("Series up to {} into ({})", input.0[*count], added()),
            Node::Recursion { recursion, .. } => {
                let kind = if recursion.all { "" } else { " distinct" };
                let key = recursion.key.iter().map(|expr| expr.display(&input.0)).join(", ");
                format!("Recursion{kind} by ({key}) to {}", input.mapping(&recursion.step, None))
            }
            Node::Number { group, order, ranking, .. } => {
                format!("Number {} into ({})", input.window(group, order, *ranking), added())
            }
            Node::Derive { source, derivation } => {
                let mapped = InputNames(output[..derivation.map.project.len()].to_vec());
                format!(
                    "{} of {}, derived from the rows of each {}",
                    self.operator(&node.as_stored(), &mapped, output.clone()),
                    input.mapping(&derivation.map, Some(&mapped.0)),
                    input.list(&self.graph.arranged_by(*source).unwrap_or_default())
                )
            }
        }
    }
}

/// How the rows of `table` are kept.
pub(super) fn storage(table: &Table) -> String {
    let names = InputNames(table.fields.iter().map(|field| field.name.clone()).collect());
    let expiry = Expiry::of_table(table);
    match (table.stream_key(), expiry) {
        _ if !table.key.is_empty() => format!(", stored by {}", names.list(&table.key)),
        (Some(key), _) => format!(", stored by {}{}", names.list(key), names.expiring(expiry)),
        (None, Some(expiry)) if table.only_grows() => format!(", stored in order of {}", names.0[expiry.column]),
        (None, _) => format!(", stored by all its columns{}", names.expiring(expiry)),
    }
}

/// The names of the columns that a node reads.
struct InputNames(Vec<String>);

impl InputNames {
    fn list(&self, columns: &[usize]) -> String {
        format!("({})", columns.iter().map(|&column| &self.0[column]).format(", "))
    }

    /// A projection and its filter. With the names of the `output`, a column that gets a new name is followed by it.
    fn mapping(&self, map: &Map, output: Option<&[String]>) -> String {
        let item = |(position, expr): (usize, &Expr)| {
            let value = expr.display(&self.0).to_string();
            match output.map(|names| &names[position]) {
                Some(name) if *name != value => format!("{value} AS {name}"),
                _ => value,
            }
        };
        let mut text = format!("({})", map.project.iter().enumerate().map(item).format(", "));
        if !map.filter.is_empty() {
            text += &format!(" where {}", map.filter.iter().map(|term| term.display(&self.0)).format(" and "));
        }
        text
    }

    /// The groups that rows are ranked in, their order, and how ties are ranked.
    fn window(&self, group: &[usize], order: &[SortKey], ranking: Ranking) -> String {
        let term = |key: &SortKey| {
            let direction = match (key.descending, key.nulls_first) {
                (false, false) => "",
                (false, true) => " nulls first",
                (true, true) => " desc",
                (true, false) => " desc nulls last",
            };
            format!("{}{direction}", self.0[key.column])
        };
        let ties = match ranking {
            Ranking::RowNumber => "",
            Ranking::Rank => " by rank",
            Ranking::DenseRank => " by dense rank",
        };
        format!("per {} ordered by ({}){ties}", self.list(group), order.iter().map(term).join(", "))
    }

    /// A window function, followed by its frame as distances from the current row. An empty end is unbounded.
    fn call(&self, Framed { fold, start, end }: &Framed) -> String {
        let function = match *fold {
            Fold::Sum(column) => format!("sum({})", self.0[column]),
            Fold::Least(column) => format!("min({})", self.0[column]),
            Fold::Greatest(column) => format!("max({})", self.0[column]),
            Fold::Nth { column, index } => format!("nth_value({}, {})", self.0[column], u64::from(index) + 1),
            Fold::Last { column, marker: None } => format!("last_value({})", self.0[column]),
            Fold::Last { column, marker: Some(marker) } => {
                format!("last_value({} where {} IS NOT NULL)", self.0[column], self.0[marker])
            }
            Fold::Place => "1 + count of rows".to_owned(),
            Fold::DensePlace => "1 + count of peer groups".to_owned(),
        };
        let edge = |edge: &Edge| match *edge {
            Edge::Unbounded => String::new(),
            Edge::Rows(rows) => format!("{rows} rows"),
            Edge::Ties(groups) => format!("{groups} groups"),
            Edge::Value { bound, .. } => self.0[bound].clone(),
        };
        format!("{function} over [{}..{}]", edge(start), edge(end))
    }

    /// How rows are exchanged on their way to the node. It is empty if they stay on their worker.
    fn route(&self, route: &Route) -> String {
        match route {
            Route::Stay => String::new(),
            Route::Hash(by) if by.is_empty() => ", gathered on one worker".to_owned(),
            Route::Hash(by) => format!(", partitioned by {}", self.list(by)),
            Route::Assigned { worker, by } if *worker == worker.with_neighbours() && !by.is_empty() => {
                format!(", partitioned by {} on a third of the workers", self.list(by))
            }
            Route::Assigned { .. } => ", gathered on the query's assigned worker".to_owned(),
            Route::Scatter(by) => format!(", partitioned by {} with salting", self.list(by)),
            Route::Cover(by) => format!(", partitioned by {} with a copy for each salt", self.list(by)),
            Route::All => ", broadcast".to_owned(),
            Route::Across { to, route } => {
                let shards = match to {
                    Tier::Every => "all shards",
                    Tier::Leaves => "the leaf shards",
                    Tier::Roots => "the root shards",
                };
                format!("{} among {shards}", self.route(route))
            }
        }
    }

    /// The column by which an operator's state expires of its own accord, if there is one.
    fn expiring(&self, expiry: Option<Expiry>) -> String {
        expiry.map(|expiry| format!(", expiring by {}", self.0[expiry.column])).unwrap_or_default()
    }

    /// Which rows a top-k operator keeps in its state, and for how long.
    fn retained(&self, top: &Top) -> String {
        match top.losers {
            Losers::Forgotten => format!(", storing only the top rows{}", self.expiring(top.expiry)),
            Losers::Outlasting(expiry) => {
                format!(", storing only rows that can reach the top before {} expires", self.0[expiry.column])
            }
            Losers::Kept => self.expiring(top.expiry),
        }
    }
}

/// Shows a value as it is stored, because the values in a plan have no SQL type.
pub(super) fn stored(value: &Value) -> String {
    match value {
        Value::Word(word) => word.to_string(),
        Value::Bytes(bytes) => format!("'{}'", String::from_utf8_lossy(bytes).escape_debug()),
        Value::Null => "null".to_owned(),
    }
}
