//! What a sink must know of a view with `EMIT FINAL`, in order to keep the windows that the view takes away.

use std::time::Duration;

use deltaflow_catalog::{Catalog, View};
use deltaflow_ir::{Operator, Relation, Window};
use deltaflow_model::{CommitTime, Result, Value};
use deltaflow_scalar::{Comparison, Expr};

use super::invalid;
use crate::bind::{Binder, QueryParameters};
use crate::parse::with_view_syntax;

/// The windows of a view with `EMIT FINAL`.
#[derive(Clone, Copy, Debug)]
pub struct FinalWindows {
    /// A column that holds a bound of the window. All the rows with one value in it expire at the same time.
    pub column: usize,
    /// For how long the view has a window, or `None` if for ever. A session that outlasts its gap stays for less.
    pub stay: Option<Duration>,
}

impl FinalWindows {
    /// Whether every window that the view had at the time `from` has expired by `to`.
    pub fn have_turned_over(&self, from: CommitTime, to: CommitTime) -> bool {
        self.stay.is_some_and(|stay| to.saturating_sub(stay) > from)
    }
}

/// Describes the windows of `view`. Returns `None` if it has no `EMIT FINAL`, or if its windows have no column and never
/// expire. Fails if they expire and have no column, since a sink could then not tell its rows apart.
pub fn final_windows(catalog: &Catalog, view: &View) -> Result<Option<FinalWindows>> {
    if !view.is_final() {
        return Ok(None);
    }
    let (column, stay) = with_bound(catalog, view, |binder| (binder.window_column, binder.window_stay))?;
    if column.is_none() && stay.is_some() {
        let message = format!(
            "a sink keeps the final windows of \"{}\" after they expire, so the view must select window_start",
            view.name
        );
        return Err(invalid(message));
    }
    Ok(column.map(|column| FinalWindows { column, stay }))
}

/// If `view` has final sessions that expire, returns a query of those sealed after the time `from` and up to `to`. Its one
/// row, if there are any, has the time at which the first of them leaves the view.
///
/// A session that has left is found too, for as long as its table has its last row, which is at least the
/// [stay](FinalWindows::stay) after `from`. Its time is then not the true one, but has passed all the same, since the oldest
/// row that is left is within a gap of an expired one.
pub fn first_session_to_leave(
    catalog: &Catalog,
    view: &View,
    from: CommitTime,
    to: CommitTime,
) -> Result<Option<Relation>> {
    let Some(times) = with_bound(catalog, view, |binder| binder.session_times)? else { return Ok(None) };
    let sealed = |comparison, time: CommitTime| {
        times.column(0).compare(comparison, Expr::Literal(Value::Word(time.as_event_time().0), times.types()[0]))
    };
    let is_sealed_between = Expr::and([sealed(Comparison::Gt, from), sealed(Comparison::Le, to)]);
    let input = times.filter(is_sealed_between).select([1]);
    Ok(Some(Operator::Top { input, window: Window::extreme(Vec::new(), 0, false), offset: 0, limit: Some(1) }.into()))
}

/// Binds the text of a view with `EMIT FINAL`, and returns what `read` takes from the binder.
fn with_bound<T: Send>(catalog: &Catalog, view: &View, read: fn(Binder<'_>) -> T) -> Result<T> {
    let known = catalog.known_to(view);
    with_view_syntax(&view.sql, true, |syntax| {
        let mut binder = Binder::new(&known, QueryParameters::Given(&[]));
        binder.final_query(&syntax.statement.query)?;
        Ok(read(binder))
    })
}
