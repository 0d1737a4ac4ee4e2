//! Keeps the names of columns meaning what they meant, for a text that is bound again.
//!
//! Invariant: a text sees the columns that it saw when it was written, under those names and in that order, however its
//! tables and views have been altered or replaced since. See `journal/a-definition-keeps-its-meaning.md`.

use std::collections::{HashMap, HashSet};

use deltaflow_model::{Field, Type};
use serde::{Deserialize, Serialize};

use crate::{Item, NameResolution};

/// A column of a view, as the text of another view knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownColumn {
    /// The name that the column had when the text was written.
    pub written: String,
    /// Its present name, or `None` if the view has lost it. The reader's answer does not depend on such a column.
    pub present: Option<String>,
    /// The type that it last had.
    pub ty: Type,
}

impl NameResolution {
    /// The present columns of `item`, with the names that the text has for those in [`Self::columns`].
    pub fn written_fields(&self, item: &Item) -> Vec<Field> {
        let mut fields = item.fields().to_vec();
        for field in fields.iter_mut().filter(|_| !self.columns.is_empty()) {
            if let Some(written) = self.columns.get(&(item.name().into(), field.name.clone())) {
                field.name.clone_from(written);
            }
        }
        fields
    }

    /// The columns of `view` that the text knows, each with its present position unless the view has lost it.
    pub fn known_columns(&self, view: &Item) -> Vec<(KnownColumn, Option<usize>)> {
        let fields = view.fields();
        let found = |written: String, at: usize| {
            (KnownColumn { written, present: Some(fields[at].name.clone()), ty: fields[at].ty }, Some(at))
        };
        let Some(known) = self.view_columns.get(view.name()) else {
            return self.written_fields(view).into_iter().zip(0..).map(|(field, at)| found(field.name, at)).collect();
        };
        let positions: HashMap<&String, usize> = fields.iter().map(|field| &field.name).zip(0..).collect();
        let taken: HashSet<&String> = known.iter().flat_map(|column| &column.present).collect();
        let locate = |column: &KnownColumn| {
            // A replacement may give a renamed column its first name back.
            let by_first_name = || positions.get(&column.written).filter(|_| !taken.contains(&column.written));
            match column.present.as_ref().and_then(|name| positions.get(name).or_else(by_first_name)) {
                Some(&at) => found(column.written.clone(), at),
                None => (KnownColumn { present: None, ..column.clone() }, None),
            }
        };
        known.iter().map(locate).collect()
    }

    /// Follows a column of `relation` to its new name.
    pub(crate) fn rename_column(&mut self, relation: &str, from: &str, to: &str) {
        if let Some(known) = self.view_columns.get_mut(relation) {
            let names = known.iter_mut().flat_map(|column| &mut column.present);
            names.filter(|name| *name == from).for_each(|name| *name = to.into());
        } else {
            let written = self.columns.remove(&(relation.into(), from.into())).unwrap_or_else(|| from.into());
            self.columns.insert((relation.into(), to.into()), written);
        }
    }
}
