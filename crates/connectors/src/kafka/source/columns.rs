//! Compares the columns of each change event with those of the events before it.
//!
//! A database sends no event for the rows that `ALTER TABLE` changes, so the next event's schema is the only sign of it.
//!
//! Invariant: an event is reported if it shows that a column of the table here may differ in rows that no event will mend.

use std::sync::Arc;

use deltaflow_codec::decode::folded_name;
use deltaflow_model::Table;
use serde::{Deserialize, Serialize};

pub(super) const ADDED_WITH_VALUES: &str = "has been added upstream with values for the existing rows";

/// What an event says of one column upstream. Texts are kept as hashes, since every commit stores them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EventColumn {
    pub name: String,
    /// Its type in the event's schema, and its type in the database, if the event gives them.
    pub types: [Option<u32>; 2],
    /// The length to which the database pads its values, if the event gives one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub padded_to: Option<u32>,
    /// The most characters that the database keeps of its values, if the event shows that they are texts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_at: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<u32>,
    /// Its position in the event's schema, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<usize>,
    pub is_key: bool,
    /// Whether it has a default or cannot be null, so that adding it gives every row a value.
    #[serde(skip)]
    pub fills_rows: bool,
}

/// The columns of one event.
#[derive(Clone)]
pub(super) struct EventColumns {
    /// Consecutive events share this.
    pub declared: Arc<[EventColumn]>,
    /// Whether each column has a value before the change, and after it.
    pub has_values: Vec<[bool; 2]>,
    /// The positions of the columns in which an update has replaced a value with another.
    pub replaced: Vec<usize>,
    /// Whether the event is from PostgreSQL's stream, where a column moves only when an earlier one is dropped.
    pub has_fixed_order: bool,
}

impl EventColumns {
    /// What is wrong if the event gives its row another key in `table`. Only for its own key does Debezium send a delete.
    pub(super) fn moved_key(&self, table: &Table) -> Option<String> {
        let is_key_here =
            |name: &str| table.key.iter().any(|&at| folded_name(&table.fields[at].name) == folded_name(name));
        let moved = self
            .replaced
            .iter()
            .filter_map(|&at| self.declared.get(at))
            .find(|it| !it.is_key && is_key_here(&it.name))?;
        Some(format!("column \"{}\" has been updated, and is in the primary key here but not upstream", moved.name))
    }
}

/// When an event's change was made upstream.
#[derive(Clone, Copy)]
pub(super) struct UpstreamTime {
    pub committed_ms: Option<u64>,
    /// Its position in PostgreSQL's log. `ALTER TABLE` locks out all writers, so this orders the schemas of one commit.
    pub lsn: Option<u64>,
    pub may_precede_snapshot: bool,
}

/// The columns that the events of one upstream table have had so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KnownColumns {
    columns: Vec<EventColumn>,
    /// For each that the table here lacked at the last event, whether it has had a value.
    left_out: Vec<Option<bool>>,
    /// When the event that last changed them was committed upstream. An earlier event may still be repeated.
    changed_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    changed_lsn: Option<u64>,
    /// The columns that have been added since the last snapshot, until an update shows a row in which they were null.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<String>,
}

impl KnownColumns {
    /// Takes the columns of an `event`, and returns what is wrong with `table` from then on. An event that
    /// `begins_snapshot` is followed by every row, which mends all but a column that is gone.
    pub(super) fn compare(
        &mut self,
        event: &EventColumns,
        time: UpstreamTime,
        begins_snapshot: bool,
        table: &Table,
    ) -> Option<String> {
        let names = Vec::from_iter(table.fields.iter().map(|field| folded_name(&field.name)));
        let is_stored = |column: &EventColumn| names.contains(&folded_name(&column.name));
        let is_gone = |old: &&EventColumn| is_stored(old) && position(&event.declared, old).is_none();
        let gone = self.columns.iter().find(is_gone).map(|old| (old, "has been dropped or renamed upstream"));
        let renamed = self.renamed_columns(&event.declared).find(|column| is_stored(column) && !begins_snapshot);
        let gone =
            gone.or(renamed.map(|new| (new, "has taken the place of another column upstream, as by a renaming")));
        let is_compared = !begins_snapshot && !self.columns.is_empty();
        let mut columns = event.declared.to_vec();
        if is_compared && self.may_be_later_than(time) {
            // A shorter length may be the former one. If it is not, a later event shows it again.
            for column in &mut columns {
                column.cut_at =
                    column.cut_at.max(position(&self.columns, column).and_then(|at| self.columns[at].cut_at));
            }
        }
        let mut stored = columns.iter().zip(&event.has_values).filter(|(column, _)| is_stored(column));
        let changed = stored.find_map(|(new, &[had_value, _])| Some((new, self.change_to(new, had_value)?)));

        let key = Vec::from_iter(event.declared.iter().filter(|column| column.is_key));
        let is_key_here = |column: &EventColumn| table.key.iter().any(|&at| names[at] == folded_name(&column.name));
        let is_wider = key.iter().filter(|column| is_key_here(column)).count() == table.key.len();
        let has_joined =
            |column| is_compared && position(&self.columns, column).is_none_or(|at| !self.columns[at].is_key);
        let unkeyed = key.iter().find(|column| !is_key_here(column) && (is_wider || has_joined(column)));
        let unkeyed = unkeyed.map(|&column| (column, "is in the key upstream, and not in the primary key here"));

        let displaced = self.displaced_columns(event).filter(|_| event.has_fixed_order);
        let replaced =
            self.moved_columns(&event.declared).into_iter().chain(displaced).find(|column| is_stored(column));
        let changed = changed.or(replaced.map(|column| (column, "has been replaced with another column upstream")));
        let fault = gone.or(changed.filter(|_| is_compared)).or(unkeyed);
        let fault = fault.map(|(column, what)| format!("column \"{}\" {what}", column.name));

        let has_had_values = |column: &EventColumn| {
            let known = position(&self.columns, column).filter(|_| is_compared);
            column.fills_rows || known.is_some_and(|at| self.left_out[at] != Some(false))
        };
        self.left_out = event.declared.iter().map(|it| (!is_stored(it)).then(|| has_had_values(it))).collect();
        let added = event.declared.iter().filter(|it| position(&self.columns, it).is_none());
        self.added.extend(added.map(|it| it.name.clone()));
        if !is_compared {
            self.added.clear();
        }
        // This is not stored, so it must not count as a change after a restart.
        columns.iter_mut().for_each(|column| column.fills_rows = false);
        if !is_compared {
            // Nothing is known of the columns before these, so an older event that follows has to be compared.
            (self.changed_ms, self.changed_lsn) = (0, None);
        } else if self.columns != columns {
            (self.changed_ms, self.changed_lsn) = (time.committed_ms.unwrap_or(0), time.lsn);
        }
        self.columns = columns;
        fault
    }

    /// Whether an event of this `time` precedes the one that last changed them.
    pub(super) fn are_later_than(&self, time: UpstreamTime) -> bool {
        let has_lower_lsn = time.lsn.zip(self.changed_lsn).is_some_and(|(lsn, changed)| lsn < changed);
        time.committed_ms.is_some_and(|ms| ms < self.changed_ms || ms == self.changed_ms && has_lower_lsn)
    }

    /// Whether nothing shows that such an event follows that one.
    pub(super) fn may_be_later_than(&self, time: UpstreamTime) -> bool {
        time.may_precede_snapshot
            || time.committed_ms == Some(self.changed_ms) && time.lsn.and(self.changed_lsn).is_none()
    }

    /// Notes the values that are left out of an `event`, which may have other columns if it is an earlier one.
    pub(super) fn note_values(&mut self, event: &EventColumns) {
        for (at, (left_out, column)) in self.left_out.iter_mut().zip(&self.columns).enumerate() {
            if *left_out == Some(false) {
                let is_in_place = event.declared.get(at).is_some_and(|it| it.name == column.name);
                let at = if is_in_place { Some(at) } else { position(&event.declared, column) };
                *left_out = Some(at.is_some_and(|at| event.has_values[at].contains(&true)));
            }
        }
    }

    /// Notes the added columns that were null before an `event`, whose columns are those that were last compared.
    pub(super) fn note_nulls(&mut self, event: &EventColumns) {
        // Under the default replica identity, an update has no `before`.
        let had_value = || event.declared.iter().zip(&event.has_values).filter(|(_, has)| has[0]).map(|(it, _)| it);
        self.added.retain(|name| had_value().any(|it| it.name == *name) || had_value().next().is_none());
    }

    /// The columns of `declared` that have moved behind one which they preceded, while another is gone. That one has been
    /// given the name of one of them.
    fn moved_columns<'a>(&self, declared: &'a [EventColumn]) -> Vec<&'a EventColumn> {
        let mut kept = Vec::from_iter(
            self.columns.iter().filter_map(|old| Some((old.place?, &declared[position(declared, old)?]))),
        );
        if kept.len() == self.columns.len() {
            return Vec::new();
        }
        kept.sort_by_key(|&(place, _)| place);
        let is_swapped =
            |pair: &&[(usize, &EventColumn)]| pair[1].1.place.is_some_and(|next| pair[0].1.place > Some(next));
        kept.windows(2).filter(is_swapped).map(|pair| pair[0].1).collect()
    }

    /// The new columns of `declared` that have the place and the type of one that is gone. A column that was added would
    /// come after all the others.
    fn renamed_columns<'a>(&'a self, declared: &'a [EventColumn]) -> impl Iterator<Item = &'a EventColumn> {
        let kept = declared.iter().filter(|new| position(&self.columns, new).is_some());
        let last_kept = kept.filter_map(|new| new.place).max();
        let is_gone =
            move |old: &&EventColumn| old.place.is_some() && old.place < last_kept && position(declared, old).is_none();
        let gone = self.columns.iter().filter(is_gone);
        gone.filter_map(|old| declared.iter().find(|new| new.place == old.place && new.types == old.types))
            .filter(|new| position(&self.columns, new).is_none())
    }

    /// The columns of an `event` whose places neither the dropping nor the revealing of earlier columns explains.
    fn displaced_columns<'a>(&'a self, event: &'a EventColumns) -> impl Iterator<Item = &'a EventColumn> {
        let declared = &event.declared;
        let gone = self.columns.iter().filter(|old| position(declared, old).is_none());
        let gone = Vec::from_iter(gone.filter_map(|old| old.place));
        let revealed = if gone.is_empty() { self.revealed_places(event) } else { Vec::new() };
        self.columns.iter().filter_map(move |old| {
            let new = &declared[position(declared, old)?];
            let former = old.place?;
            let least = former.saturating_sub(gone.iter().filter(|&&place| place < former).count());
            let most = former + revealed.iter().filter(|&&place| Some(place) < new.place).count();
            (!(least..=most).contains(&new.place?)).then_some(new)
        })
    }

    /// The places of the columns that earlier events left out, as they do a generated one. Such a column was not just added,
    /// since it had a value without a default. Nor is it the column of that place under a new name, since its type differs.
    fn revealed_places(&self, event: &EventColumns) -> Vec<usize> {
        let is_revealed = |&(new, &[had_value, _]): &(&EventColumn, &[bool; 2])| {
            let has_other_type = |old: &EventColumn| old.place == new.place && old.types[0] != new.types[0];
            had_value
                && !new.fills_rows
                && position(&self.columns, new).is_none()
                && self.columns.iter().any(has_other_type)
        };
        event.declared.iter().zip(&event.has_values).filter(is_revealed).filter_map(|(new, _)| new.place).collect()
    }

    fn change_to(&self, new: &EventColumn, had_value: bool) -> Option<&'static str> {
        let Some(at) = position(&self.columns, new) else {
            return (new.fills_rows || had_value).then_some(ADDED_WITH_VALUES);
        };
        let old = &self.columns[at];
        let facets = |column: &EventColumn| column.types.into_iter().chain([column.padded_to]);
        let is_cut = old.cut_at.zip(new.cut_at).is_some_and(|(old, new)| new < old);
        if is_cut || facets(old).zip(facets(new)).any(|(old, new)| old.zip(new).is_some_and(|(old, new)| old != new)) {
            Some("has been given another type upstream, which may have changed the existing rows")
        } else if !new.labels.is_empty()
            && old.labels != new.labels
            && old.labels.iter().any(|it| !new.labels.contains(it))
        {
            Some("has had a label renamed upstream")
        } else {
            (self.left_out[at] == Some(true)).then_some("was added here after events had given it values")
        }
    }
}

fn position(columns: &[EventColumn], wanted: &EventColumn) -> Option<usize> {
    columns.iter().position(|column| column.name == wanted.name).or_else(|| {
        let name = folded_name(&wanted.name);
        columns.iter().position(|column| folded_name(&column.name) == name)
    })
}
