//! What the names in the text of a default or a constraint meant when it was written.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EnumType, Locale, Table};

/// A rule keeps this, so that its text means the same when it is bound again. A default can name only types.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleNames {
    /// The name that the table had.
    pub table: String,
    /// How many columns the table had.
    pub width: Option<usize>,
    /// The name that each column had which has been renamed since, by its position.
    pub renamed: BTreeMap<usize, String>,
    /// Each enum type that the text names, by the parts of its name there.
    pub types: BTreeMap<Vec<String>, &'static EnumType>,
    /// The time zone, the date order and the default collation that the text was written in.
    pub locale: Locale,
}

impl RuleNames {
    /// The names that a constraint which is written now has for `table`.
    pub fn of(table: &Table) -> Self {
        Self { table: table.name.clone(), width: Some(table.fields.len()), ..Self::default() }
    }

    /// The `table` as the rule's text knows it.
    pub fn restore(&self, table: &Table) -> Table {
        let mut known = table.clone();
        if let Some(width) = self.width {
            known.name.clone_from(&self.table);
            self.renamed.iter().for_each(|(&column, name)| known.fields[column].name.clone_from(name));
            known.fields.truncate(width);
        }
        known
    }
}
