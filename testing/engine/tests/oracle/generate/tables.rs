//! Random tables, and random batches for them.

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::dice::Dice;
use deltaflow_tests::rig::Batch;
use itertools::Itertools;

use super::values::Kind;
use crate::script::{Row, TableDefinition};

pub(super) struct Table {
    pub(super) definition: TableDefinition,
    pub(super) kinds: Vec<Kind>,
    /// About the most rows that it will hold.
    pub(super) size: usize,
    nullable: Vec<bool>,
    /// How many values each column has. A column with few, in a large table, is a hot key.
    varieties: Vec<usize>,
    append_only: bool,
    /// Rows to delete, replace or send again.
    sent: Vec<Row>,
    deleted: usize,
}

impl Table {
    /// A random table. If it `is_dimension`, it has a key of one column and no event time, and is often replicated.
    pub(super) fn random(dice: &Dice, name: String, size: usize, is_dimension: bool) -> Self {
        let mut kinds = vec![dice.pick(&[Kind::Int, Kind::Int, Kind::Text]), Kind::Int];
        kinds.extend(dice.several(1..=3, || Kind::random(dice)));
        Self::beginning_with(dice, kinds, name, size, is_dimension)
    }

    /// Like [`Self::random`], with these `kinds` for its first columns, of which there are at least three.
    pub(super) fn beginning_with(
        dice: &Dice,
        mut kinds: Vec<Kind>,
        name: String,
        size: usize,
        is_dimension: bool,
    ) -> Self {
        // Rows that leave only by expiring let the planner keep less, so such tables get more than their share.
        let is_events = !is_dimension && dice.percent(35);
        let timed = is_events || !is_dimension && dice.percent(50);
        kinds.extend(timed.then_some(Kind::Time));
        let (key_width, append_only) = if is_events {
            (0, true)
        } else if is_dimension {
            (1, false)
        } else {
            (dice.pick(&[0, 0, 1, 1, 1, 2]), dice.percent(30))
        };
        let event_time = timed.then_some(kinds.len() - 1);
        let retention = event_time.filter(|_| dice.percent(70)).map(|column| (column, dice.pick(&[3, 6, 10, 20])));
        let nullable = (0..kinds.len())
            .map(|column| column >= key_width && Some(column) != event_time && dice.percent(65))
            .collect_vec();
        let variety =
            |column| if column == 0 && key_width > 0 { size } else { dice.pick(&[3, 3, 5, size / 10 + 4, size]) };

        let column = |(index, kind): (usize, &Kind)| {
            format!("c{index} {}{}", kind.column_type(dice), if nullable[index] { "" } else { " NOT NULL" })
        };
        let key = (key_width > 0)
            .then(|| format!("PRIMARY KEY ({})", (0..key_width).map(|column| format!("c{column}")).join(", ")));
        let options = [
            Some(format!("append_only = {append_only}")),
            event_time.map(|column| format!("event_time = 'c{column}'")),
            retention.map(|(_, seconds)| format!("retention = '{seconds} seconds'")),
            dice.percent(35).then(|| format!("partition_by = 'c{}'", dice.pick(&[0, 0, 1, 2]))),
            dice.percent(if is_dimension { 60 } else { 20 }).then(|| "replicated = true".into()),
        ];
        let definition = TableDefinition {
            name,
            columns: kinds.iter().enumerate().map(column).chain(key).join(", "),
            options: options.into_iter().flatten().join(", "),
            key_width,
            indexed: Vec::new(),
            retention,
        };
        Self {
            definition,
            varieties: (0..kinds.len()).map(variety).collect(),
            kinds,
            size,
            nullable,
            append_only,
            sent: Vec::new(),
            deleted: 0,
        }
    }

    pub(super) fn batch(&mut self, dice: &Dice, now: CommitTime) -> Batch {
        let op = if self.append_only || self.sent.len() < self.size / 2 || dice.percent(70) {
            Op::Upsert
        } else {
            Op::Delete
        };
        let most = dice.pick(&[2, self.size / 3, self.size / 2, self.size]) as i64;
        let mut rows = match op {
            Op::Delete if dice.percent(6) => self.sent.clone(),
            _ if self.sent.is_empty() => {
                dice.several(self.size as i64 / 2..=self.size as i64, || self.row(dice, op, now))
            }
            _ => dice.several(1..=most, || self.row(dice, op, now)),
        };
        let key_width = self.definition.key_width;
        match op {
            Op::Upsert if key_width != 1 && self.held() > self.size => rows.truncate(1),
            Op::Delete if key_width > 0 => rows.iter_mut().for_each(|row| row[key_width..].fill(None)),
            _ => {}
        }
        self.deleted += if op == Op::Delete { rows.len() } else { 0 };
        self.sent.extend(rows.iter().filter(|_| op == Op::Upsert).cloned());
        Batch { table: self.definition.name.clone(), op, rows }
    }

    /// A guess, since some deletes miss and some rows expire.
    fn held(&self) -> usize {
        self.sent.len().saturating_sub(self.deleted / 2) / if self.definition.retention.is_some() { 2 } else { 1 }
    }

    /// A new row, or an old one, perhaps with one value changed.
    fn row(&self, dice: &Dice, op: Op, now: CommitTime) -> Row {
        let value = |column: usize| {
            (!(self.nullable[column] && dice.percent(18)))
                .then(|| self.kinds[column].value(dice, self.varieties[column], now))
        };
        if self.sent.is_empty() || dice.percent(if op == Op::Delete { 10 } else { 70 }) {
            return (0..self.kinds.len()).map(value).collect();
        }
        let mut row = dice.pick(&self.sent);
        if op == Op::Upsert && dice.percent(70) {
            let column = dice.roll(row.len());
            row[column] = value(column);
        }
        row
    }
}
