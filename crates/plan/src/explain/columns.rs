//! Names the columns of every node of a plan. A node itself knows its columns only by position.
//!
//! Names start at the tables and follow the columns through each operator:
//!
//! ```text
//! Table scans                         parcel, hub, at
//! Table hubs                          hub, city
//! Join                                parcel, scans.hub, at, hubs.hub, city
//! Map (city, date_trunc('hour', at))  city, hour_at
//! Sum by (city, hour_at)              city, hour_at, count
//! ```
//!
//! Invariant: no two columns of a node have the same name, and a node's names depend only on the node and its inputs.
//! A shared node therefore reads the same in the plan of every view that uses it.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use deltaflow_ir::{Band, Fold, Framed, Graph, KeyFunction, Node, NodeId, PercentileRounding, Ranking};
use deltaflow_model::Value;
use deltaflow_scalar::{Expr, Function};

/// A computed column is named after its operation and its argument, unless that would take more bytes than this.
/// Without a limit, names would grow at every operator. Two words such as `coalesce_delivered_at` fit.
const MAX_COMPUTED_NAME_BYTES: usize = 24;

/// The names of the columns of some nodes.
pub(super) struct ColumnNames(HashMap<NodeId, Vec<ColumnName>>);

#[derive(Clone)]
struct ColumnName {
    name: Rc<str>,
    /// The table that the column comes from. A computed column has none.
    table: Option<Rc<str>>,
    /// Whether the name is shown after its table's. A name stays qualified in all later operators.
    is_qualified: bool,
    /// Whether the column is a constant, whose name gives way to a more telling one in a union.
    is_constant: bool,
}

impl ColumnNames {
    /// Names the columns of the `roots` and of every node that they read.
    pub(super) fn of(graph: &Graph, roots: impl IntoIterator<Item = NodeId>) -> Self {
        let mut names = Self(HashMap::new());
        for id in graph.reachable(roots) {
            let columns = made_distinct(names.derive(graph, graph.node(id)));
            debug_assert_eq!(columns.len(), graph.layouts(id).len(), "every column of {id} needs a name");
            names.0.insert(id, columns);
        }
        names
    }

    /// The names of a node's columns, as a plan shows them.
    pub(super) fn shown(&self, id: NodeId) -> Vec<String> {
        self.0[&id].iter().map(ColumnName::shown).collect()
    }

    /// The names of a node's columns, of which some may be alike. The node's inputs must have been named.
    fn derive(&self, graph: &Graph, node: &Node) -> Vec<ColumnName> {
        let inputs: Vec<&[ColumnName]> = node.inputs().iter().map(|input| &self.0[input][..]).collect();
        let input = inputs.first().copied().unwrap_or_default();
        let followed_by = |name: &str| [input, &[ColumnName::computed(name)]].concat();
        let error = || ["error_code", "error_message"].map(ColumnName::computed);
        match node {
            Node::Table(table) => {
                let origin = ColumnName { table: Some(table.name.as_str().into()), ..ColumnName::computed("") };
                table
                    .fields
                    .iter()
                    .map(|field| ColumnName { name: field.name.as_str().into(), ..origin.clone() })
                    .collect()
            }
            Node::Constant { layouts, .. } => {
                (1..=layouts.len()).map(|number| ColumnName::constant(&format!("column{number}"))).collect()
            }
            Node::Map { map, .. } => map.project.iter().map(|expr| name_of(expr, input)).collect(),
            Node::Failures { blame, .. } => blame.iter().map(|&column| input[column].clone()).chain(error()).collect(),
            Node::Repeat { .. } => input[..input.len() - 1].to_vec(),
            Node::Temporal { .. } | Node::SharedTemporal { .. } => input[..input.len() - 2].to_vec(),
            Node::Clock { .. } => followed_by("now"),
            Node::Series { .. } => followed_by("ordinal"),
            Node::Number { ranking: Ranking::RowNumber, .. } => followed_by("row_number"),
            Node::Number { ranking: Ranking::Rank, .. } => followed_by("rank"),
            Node::Number { ranking: Ranking::DenseRank, .. } => followed_by("dense_rank"),
            Node::Join { kind, .. } if kind.has_right_columns() => inputs.concat(),
            Node::Union(_) => {
                let named = |column: usize| inputs.iter().map(|input| &input[column]).find(|name| !name.is_constant);
                (0..input.len()).map(|column| named(column).unwrap_or(&input[column]).clone()).collect()
            }
            Node::Sum { keys, .. } => {
                let (keys, summed) = input.split_at(*keys);
                let sums = summed.iter().map(|column| column.after("sum"));
                keys.iter().cloned().chain([ColumnName::computed("count")]).chain(sums).collect()
            }
            Node::BandJoin { intervals, .. } => {
                let keys = graph.arranged_by(*intervals).unwrap_or_default().len();
                let kept = Band::output_columns(keys, inputs[1].len()).map(|column| inputs[1][column].clone());
                input.iter().cloned().chain(kept).collect()
            }
            Node::Percentiles { percentiles, .. } => {
                let (value, keys) = input.split_last().expect("percentiles are of a column");
                let picks = Vec::from_iter(percentiles.iter().map(|percentile| {
                    let order = if percentile.descending { "_desc" } else { "" };
                    let rounding = match percentile.rounding {
                        PercentileRounding::Discrete => "",
                        PercentileRounding::Earlier => "_earlier",
                        PercentileRounding::Later => "_later",
                    };
                    value.after(&format!("p{}{order}{rounding}", (100.0 * percentile.fraction()) as f32))
                }));
                let counts = [ColumnName::computed("count"), value.after("count")];
                [keys, &picks, &counts, &Vec::from_iter(picks.iter().map(|pick| pick.after("below")))].concat()
            }
            Node::List { .. } => {
                let (listed, keys) = input.split_last().expect("a list is made of a column");
                [keys, &[listed.after("list")]].concat()
            }
            Node::Window { framing, .. } => {
                input.iter().cloned().chain(framing.calls.iter().map(|call| name_of_call(call, input))).collect()
            }
            Node::Derive { derivation, .. } => {
                let mapped = Vec::from_iter(derivation.map.project.iter().map(|expr| name_of(expr, input)));
                let calls =
                    if let KeyFunction::Window(framing) = &derivation.function { &framing.calls[..] } else { &[] };
                mapped.iter().cloned().chain(calls.iter().map(|call| name_of_call(call, &mapped))).collect()
            }
            Node::Recursion { recursion, .. } => [&input[..recursion.step.project.len()], &error()].concat(),
            Node::Broadcast { .. }
            | Node::OnWorker { .. }
            | Node::Arrange { .. }
            | Node::Join { .. }
            | Node::Matched { .. }
            | Node::Distinct { .. }
            | Node::Top { .. } => input.to_vec(),
        }
    }
}

impl ColumnName {
    fn computed(name: &str) -> Self {
        Self { name: name.into(), table: None, is_qualified: false, is_constant: false }
    }

    fn constant(name: &str) -> Self {
        Self { is_constant: true, ..Self::computed(name) }
    }

    /// The name for the result of an `operation` on this column, such as `sum_price`.
    fn after(&self, operation: &str) -> Self {
        let name = format!("{operation}_{}", self.name);
        Self::computed(if name.len() <= MAX_COMPUTED_NAME_BYTES { &name } else { operation })
    }

    fn shown(&self) -> String {
        match &self.table {
            Some(table) if self.is_qualified => format!("{}.{}", quoted(table), quoted(&self.name)),
            _ => quoted(&self.name).into(),
        }
    }
}

/// The name for the value of `expr`, which reads the columns `input`.
fn name_of(expr: &Expr, input: &[ColumnName]) -> ColumnName {
    match expr {
        Expr::Column(column, _) => input[*column].clone(),
        // These stand for the open ends of the period in which a row is valid.
        Expr::Literal(Value::Word(i64::MIN | i64::MAX), _) => ColumnName::constant("unbounded"),
        Expr::Literal(..) => ColumnName::constant("constant"),
        // To a reader, a column is still the same column after a cast or after its nulls have been given a default.
        Expr::Call(Function::Cast | Function::Canonical, arguments, _) => name_of(&arguments[0], input),
        Expr::Coalesce(choices) if matches!(choices[..], [_, Expr::Literal(..)]) => name_of(&choices[0], input),
        // The value of a `CASE` comes from its results, so those are more telling than its conditions.
        Expr::Case(branches, _) if let Some(column) = branches.iter().find_map(|(_, result)| first_column(result)) => {
            input[column].after("case")
        }
        _ => match first_column(expr) {
            Some(column) => input[column].after(&expr.operation_name()),
            None => ColumnName::constant(&expr.operation_name()),
        },
    }
}

/// The leftmost column that `expr` reads.
fn first_column(expr: &Expr) -> Option<usize> {
    if let Expr::Column(column, _) = expr { Some(*column) } else { expr.children().find_map(first_column) }
}

/// The name for the value of a window function.
fn name_of_call(call: &Framed, input: &[ColumnName]) -> ColumnName {
    match call.fold {
        Fold::Sum(column) => input[column].after("sum"),
        Fold::Least(column) => input[column].after("min"),
        Fold::Greatest(column) => input[column].after("max"),
        Fold::Nth { column, .. } => input[column].after("nth"),
        Fold::Last { column, .. } => input[column].after("last"),
        Fold::Place => ColumnName::computed("rank"),
        Fold::DensePlace => ColumnName::computed("dense_rank"),
    }
}

/// Changes the names that are alike. For example, `id` of `a`, `id` of `b` and a second `id` of `b` become `a.id`,
/// `b.id` and `b.id_2`.
fn made_distinct(mut columns: Vec<ColumnName>) -> Vec<ColumnName> {
    // Qualify each name that columns of different tables have.
    let mut tables: HashMap<Rc<str>, HashSet<Option<Rc<str>>>> = HashMap::new();
    for column in &columns {
        tables.entry(column.name.clone()).or_default().insert(column.table.clone());
    }
    for column in &mut columns {
        column.is_qualified |= tables[&column.name].len() > 1;
    }

    // Number the repeats that remain, as in a self-join. A number is skipped if it would give another column's name.
    let mut taken: HashSet<String> = columns.iter().map(ColumnName::shown).collect();
    let mut last_numbers: HashMap<String, usize> = HashMap::new();
    for column in &mut columns {
        let number = last_numbers.entry(column.shown()).or_default();
        *number += 1;
        if *number > 1 {
            let numbered = |number| ColumnName { name: format!("{}_{number}", column.name).into(), ..column.clone() };
            while !taken.insert(numbered(*number).shown()) {
                *number += 1;
            }
            *column = numbered(*number);
        }
    }
    columns
}

/// Puts a name in double quotes unless it is a plain identifier. Line breaks are escaped, so a node stays on one line.
fn quoted(name: &str) -> Cow<'_, str> {
    let is_plain = |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit() || letter == '_';
    if name.chars().all(is_plain) && name.starts_with(|first: char| !first.is_ascii_digit()) {
        name.into()
    } else {
        format!("\"{}\"", name.escape_debug()).into()
    }
}
