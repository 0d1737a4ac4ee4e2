//! What is special about the table of a view with `EMIT FINAL`, which outlives the view's windows.
//!
//! Invariant: a window is deleted only in order to write it again. See `journal/bugs/bug-sink-deletes-final-windows.md`.

use std::collections::BTreeSet;

use deltaflow_cluster::RowSet;
use deltaflow_model::{Result, ValueRef};
use deltaflow_scalar::text;
use deltaflow_sql::FinalWindows;
use itertools::Itertools;

use super::table::SinkTable;
use crate::postgres::{identifier, literal, offload};

impl SinkTable {
    /// The condition for the rows of the table that stand for the view's `content`. It leaves out the final windows that
    /// the view no longer has.
    pub(super) async fn scope_of(&self, content: &RowSet) -> Result<String> {
        let Some(FinalWindows { column, .. }) = self.windows else { return Ok("true".into()) };
        let field = &self.view.fields[column];
        let ty = field.ty;
        let stream = content.stream_leading(column + 1);
        let list = move || {
            let mut bounds = BTreeSet::new();
            stream.for_each(|rows| bounds.extend(rows.column(column).words().iter().copied()));
            bounds.into_iter().map(|bound| format!("\"{}\"", text::to_string(ValueRef::Word(bound), ty))).join(",")
        };
        let bounds = literal(&format!("{{{}}}", offload(list).await?));
        Ok(format!("{} IN (SELECT unnest({bounds}::text[])::{})", identifier(&field.name), self.types[column]))
    }
}
