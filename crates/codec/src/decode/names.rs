//! Decides which column each field of an input fills.
//!
//! Invariant: a field that differs from a column only by case or underscores is never passed over while that column
//! goes unfilled. It fills the column, or the input is refused.

use std::cell::OnceCell;

use deltaflow_model::{Code, Error, Result, Table};
use foldhash::HashMap;

use super::builder::excerpt;

/// What is left of a name without its case, spaces, hyphens, and underscores other than leading ones. So `depotId` and
/// `DEPOT_ID` become `depotid`, but `_id`, which many systems add to a record, stays apart from `id`.
pub fn folded_name(name: &str) -> String {
    let name = name.trim_ascii();
    let leading = name.len() - name.trim_start_matches('_').len();
    let kept = name.char_indices().filter(|&(at, letter)| at < leading || !matches!(letter, '_' | '-' | ' '));
    kept.flat_map(|(_, letter)| letter.to_lowercase()).collect()
}

/// Matches names with the columns of one table.
pub(super) struct ColumnMatcher<'a> {
    table: &'a Table,
    /// The columns that have each [folded name](folded_name). Input whose names are all exact never needs them.
    by_folded_name: OnceCell<HashMap<String, Vec<usize>>>,
}

impl<'a> ColumnMatcher<'a> {
    pub(super) fn new(table: &'a Table) -> Self {
        Self { table, by_folded_name: OnceCell::new() }
    }

    /// Returns the column that each of `names` fills. Up to `max_extra` of them may fill none.
    ///
    /// For example, with a column `depot_id`, the names `[depotId, depot_id]` give `[None, Some(0)]`, since an exact name
    /// wins. `[depotId]` gives `[Some(0)]`, and `[depotId, DEPOT_ID]` fails.
    pub(super) fn columns(
        &self,
        names: impl IntoIterator<Item = impl AsRef<str>>,
        max_extra: usize,
    ) -> Result<Vec<Option<usize>>> {
        let fields = &self.table.fields;
        let mut columns = Vec::new();
        let mut is_named_exactly = vec![false; fields.len()];
        let mut extra_names = 0;
        let mut count_extra = |name: &str| {
            extra_names += 1;
            if extra_names <= max_extra { Ok(()) } else { Err(self.unknown(name)) }
        };
        // The exact names are matched first. The others that may fill a column wait, with their positions and candidates.
        let mut inexact = Vec::new();
        for name in names {
            let name = name.as_ref();
            let column = fields.iter().position(|field| field.name == name).filter(|&at| self.table.is_visible(at));
            match column {
                Some(column) if std::mem::replace(&mut is_named_exactly[column], true) => {
                    return Err(Error::new(
                        Code::DuplicateColumn,
                        format!("column \"{name}\" is given more than once"),
                    ));
                }
                Some(_) => {}
                None => match self.candidates(name).filter(|_| inexact.len() <= fields.len() + max_extra) {
                    Some(candidates) => inexact.push((columns.len(), excerpt(name).to_owned(), candidates)),
                    None => count_extra(name)?,
                },
            }
            columns.push(column);
        }

        let mut filled_by = HashMap::default();
        for (position, name, candidates) in &inexact {
            match **candidates {
                _ if candidates.iter().all(|&column| is_named_exactly[column]) => count_extra(name)?,
                [column] => {
                    if let Some(rival) = filled_by.insert(column, name) {
                        let column = &fields[column].name;
                        let message =
                            format!("column \"{column}\" is given more than once: as \"{rival}\" and as \"{name}\"");
                        return Err(Error::new(Code::DuplicateColumn, message));
                    }
                    columns[*position] = Some(column);
                }
                _ => {
                    let [first, second] = [0, 1].map(|at| &fields[candidates[at]].name);
                    let message =
                        format!("\"{name}\" may be column \"{first}\" or \"{second}\"; name one of them exactly");
                    return Err(Error::new(Code::AmbiguousColumn, message));
                }
            }
        }
        Ok(columns)
    }

    fn candidates(&self, name: &str) -> Option<&[usize]> {
        let by_folded_name = self.by_folded_name.get_or_init(|| {
            let mut columns = HashMap::<_, Vec<usize>>::default();
            for column in self.table.visible_columns() {
                columns.entry(folded_name(&self.table.fields[column].name)).or_default().push(column);
            }
            columns
        });
        by_folded_name.get(&folded_name(name)).map(Vec::as_slice)
    }

    fn unknown(&self, name: &str) -> Error {
        let name = excerpt(name);
        let names: Vec<&str> = self.table.visible_columns().map(|at| self.table.fields[at].name.as_str()).collect();
        let cause =
            if name.contains([';', '\t', '|']) { "The fields of CSV must be separated by its delimiter. " } else { "" };
        Error::new(Code::UndefinedColumn, format!("table \"{}\" has no column \"{name}\"", self.table.name))
            .with_hint(format!("{cause}Its columns are {}.", names.join(", ")))
    }
}
