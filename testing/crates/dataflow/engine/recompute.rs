//! Computes the rows of a plan node from scratch, in the most obvious way, as the reference for the operators.

use std::collections::BTreeMap;

use deltaflow_ir::{Graph, JoinKind, Node, NodeId, Ranking, Route};
use deltaflow_model::{CommitTime, Diff, Op, SortKey, Table, TableId, Value};
use deltaflow_scalar::Expr;

pub(crate) type Rows = BTreeMap<Vec<Value>, Diff>;

#[derive(Default)]
pub(crate) struct Tables(BTreeMap<TableId, Rows>);

impl Tables {
    pub(crate) fn rows(&mut self, table: TableId) -> &Rows {
        self.0.entry(table).or_default()
    }

    pub(crate) fn apply(&mut self, table: &Table, op: Op, rows: &[Vec<Value>], now: CommitTime) {
        let held = self.0.entry(table.id).or_default();
        for row in rows {
            if !table.key.is_empty() {
                held.retain(|other, _| other[0] != row[0]);
            }
            let copies = held.entry(row.clone()).or_default();
            *copies = if op == Op::Upsert { *copies + 1 } else { 0.max(*copies - 1) };
        }
        let oldest = now.as_event_time().saturating_sub(table.retention.unwrap());
        held.retain(|row, copies| *copies > 0 && word(&row[crate::EVENT_TIME]) > oldest.0);
    }
}

/// Every key and group begins with the first column, and every order is one column.
pub(crate) fn recompute(graph: &Graph, id: NodeId, tables: &Tables, now: CommitTime) -> Rows {
    let of = |input: NodeId| recompute(graph, input, tables, now);
    match graph.node(id) {
        Node::Table(table) => tables.0.get(&table.id).cloned().unwrap_or_default(),
        Node::Map { input, map } => sum(of(*input).into_iter().map(|(row, copies)| {
            let literal = |column: usize, ty| Expr::Literal(row[column].clone(), ty);
            let value = |expr: &Expr| expr.clone().substitute(literal).evaluate_constant().unwrap();
            (map.project.iter().map(value).collect(), copies)
        })),
        Node::Temporal { input } | Node::SharedTemporal { input, .. } => {
            let is_visible = |row: &[Value]| (word(&row[2])..word(&row[3])).contains(&now.as_event_time().0);
            sum(of(*input).into_iter().filter(|(row, _)| is_visible(row)).map(|(row, n)| (row[..2].to_vec(), n)))
        }
        Node::Arrange { input, .. } => of(input.node),
        Node::Distinct { input } => of(input.node).into_keys().map(|row| (row, 1)).collect(),
        Node::Sum { input, .. } => sum(groups(of(input.node)).into_iter().map(|(key, rows)| {
            let total: i64 = rows.iter().map(|row| word(&row[1])).sum();
            (vec![key, (rows.len() as i64).into(), total.into()], 1)
        })),
        Node::Join { left, right, kind } => {
            let nulls = vec![Value::Null; graph.layouts(*right).len()];
            let key = graph.arranged_by(*left).unwrap();
            let right = groups(of(*right));
            sum(of(*left).into_iter().flat_map(|(row, copies)| match (kind, right.get(&row[0])) {
                (JoinKind::Inner | JoinKind::Left, Some(others)) => {
                    let matches = others.iter().filter(|other| key.iter().all(|&column| other[column] == row[column]));
                    matches.map(|other| ([&row[..], other].concat(), copies)).collect()
                }
                (JoinKind::Semi, Some(_)) | (JoinKind::Anti, None) => vec![(row, copies)],
                (JoinKind::Left, None) => vec![([row, nulls.clone()].concat(), copies)],
                _ => Vec::new(),
            }))
        }
        // Which rows each worker keeps makes no difference to the stage that follows.
        Node::Top { input, .. } if input.route == Route::Stay => of(input.node),
        Node::Top { input, top } => {
            let placed = place(of(input.node), top.order[0], top.ranking);
            sum(placed.into_iter().filter(|(_, place)| *place <= top.limit as i64).map(|(row, _)| (row, 1)))
        }
        Node::Number { input, order, ranking, .. } => {
            let placed = place(of(input.node), order[0], *ranking);
            sum(placed.into_iter().map(|(row, place)| ([row, vec![place.into()]].concat(), 1)))
        }
        other => panic!("{other:?} is left to the oracle test"),
    }
}

fn place(rows: Rows, key: SortKey, ranking: Ranking) -> Vec<(Vec<Value>, i64)> {
    let mut placed = Vec::new();
    for mut rows in groups(rows).into_values() {
        rows.sort_by(|left, right| {
            let rising = left[key.column].cmp(&right[key.column]);
            if key.descending { rising.reverse() } else { rising }
        });
        let mut before = 0;
        for (ties, dense) in rows.chunk_by(|left, right| left[key.column] == right[key.column]).zip(1..) {
            placed.extend(ties.iter().zip(before + 1..).map(|(row, number)| match ranking {
                Ranking::RowNumber => (row.clone(), number),
                Ranking::Rank => (row.clone(), before + 1),
                Ranking::DenseRank => (row.clone(), dense),
            }));
            before += ties.len() as i64;
        }
    }
    placed
}

/// Each copy of each row, by its first column.
fn groups(rows: Rows) -> BTreeMap<Value, Vec<Vec<Value>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (row, copies) in rows {
        groups.entry(row[0].clone()).or_default().extend(vec![row; copies as usize]);
    }
    groups
}

fn sum(rows: impl Iterator<Item = (Vec<Value>, Diff)>) -> Rows {
    let mut sums = Rows::new();
    rows.for_each(|(row, copies)| *sums.entry(row).or_default() += copies);
    sums
}

fn word(value: &Value) -> i64 {
    if let Value::Word(word) = value { *word } else { 0 }
}
