//! Gives each replicated column of text the collation here that is nearest to its own.
//!
//! Invariant: a column gets its collation when the source creates it, and never another, since views may have been bound to it.

use deltaflow_model::{Collation, Table};
use itertools::Itertools;
use serde::Deserialize;

use super::publication::PublishedTable;

/// The part `$3` of the query that describes a table: the [`ColumnLocale`] of each column that has a collation. The columns
/// that name a locale differ between PostgreSQL's versions, and so are read through JSON.
pub(super) const LOCALES_QUERY: &str = "
    SELECT coalesce(jsonb_object_agg(attname, CASE attcollation
        WHEN 100 THEN (
            SELECT jsonb_build_object(
                'order', coalesce(it ->> 'datlocale', it ->> 'daticulocale', it ->> 'datcollate'),
                'letters', coalesce(it ->> 'datlocale', it ->> 'daticulocale', it ->> 'datctype'))
            FROM pg_database, to_jsonb(pg_database) AS it WHERE datname = current_database())
        ELSE (
            SELECT jsonb_build_object(
                'order', coalesce(it ->> 'colllocale', it ->> 'colliculocale', it ->> 'collcollate', ''),
                'letters', coalesce(it ->> 'colllocale', it ->> 'colliculocale', it ->> 'collctype', ''))
            FROM pg_collation, to_jsonb(pg_collation) AS it WHERE pg_collation.oid = attcollation)
        END), '{}')
    FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped AND attcollation <> 0";

/// The names of the locales that a column follows in PostgreSQL, such as `C` or `de_DE.UTF-8`.
#[derive(Deserialize, PartialEq, Eq)]
pub(super) struct ColumnLocale {
    /// The locale by which it is sorted.
    order: String,
    /// The locale that gives its characters their cases and classes.
    letters: String,
}

impl PublishedTable {
    /// The collation for the `column` of this name, unless that is the default.
    pub(super) fn collation_of(&self, column: &str) -> Option<Collation> {
        self.locales.get(column).is_some_and(|locale| matches!(&*locale.letters, "C" | "POSIX")).then_some(Collation::C)
    }

    /// Gives their collations to the columns that have been added to `table` since it had `old_width`.
    pub(super) fn collate_new_columns(&self, table: &mut Table, old_width: usize) {
        let added = table.fields.iter().enumerate().skip(old_width);
        table.collations.extend(added.filter_map(|(column, field)| Some((column, self.collation_of(&field.name)?))));
    }

    /// Tells the operator of the columns that PostgreSQL sorts as a language does, which no collation here does.
    pub(super) fn warn_of_languages(&self) {
        let is_by_language = |order: &str| !matches!(order.split('.').next(), Some("C" | "POSIX" | "PG_UNICODE_FAST"));
        let locales = self.definition.columns.iter().filter_map(|it| self.locales.get_key_value(&it.name));
        let mut columns = locales.filter(|(_, locale)| is_by_language(&locale.order)).peekable();
        if columns.peek().is_some() {
            tracing::warn!(
                "in table {}.{}, PostgreSQL sorts {} by a language's rules, and here text sorts by its code points",
                self.definition.schema,
                self.definition.name,
                columns.map(|(name, locale)| format!("\"{name}\" ({})", locale.order)).join(", ")
            );
        }
    }
}
