//! What is special about the table of a view with `EMIT FINAL`, which outlives the view's windows.
//!
//! Invariant: a window that had expired by the time that the table is at is never deleted, unless a view that has replaced
//! its own reaches further back.

use deltaflow_model::{EventTime, Type, ValueRef};
use deltaflow_scalar::text;

use super::table::SinkTable;
use crate::final_windows::WindowScope;
use crate::postgres::{identifier, literal};

/// The start of the year 1, which stands for no bound.
const EARLIEST: EventTime = EventTime(-62_135_596_800_000_000);

impl SinkTable {
    /// The condition for the rows of the table, called `stored`, that are in this `scope`. Without one, all are.
    pub(super) fn condition_of(&self, scope: Option<&WindowScope>) -> String {
        let Some(WindowScope { coverage, former, oldest }) = scope.filter(|it| it.coverage.first > EARLIEST) else {
            return "true".into();
        };
        let field = self.view.fields.iter().find(|field| field.name == coverage.column);
        let ty: Type = field.expect("the scope is of this view").ty;
        let from = |value: String, first: EventTime| {
            format!("({value})::{ty} >= {}", literal(&text::to_string(ValueRef::Word(first.0), ty)))
        };
        let column = format!("stored.{}", identifier(&coverage.column));
        let formerly_first = coverage.first.saturating_add(former.offset);
        if former.column == coverage.column {
            return from(column, formerly_first.min(oldest.saturating_add(coverage.offset)));
        }
        // The table lacks the former view's column if it has been made again.
        let former_column = format!("to_jsonb(stored.*) ->> {}", literal(&former.column));
        format!(
            "({} OR {})",
            from(column, coverage.first.saturating_add(coverage.offset)),
            from(former_column, formerly_first)
        )
    }
}
