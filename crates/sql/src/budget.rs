//! How much [work] a text may take to parse, and a statement to bind and plan.
//!
//! Both budgets are in proportion to the text, so a long `INSERT` is accepted, and a short query that expands is not.
//! `journal/bounding-the-cost-of-sql.md` has the measurements behind the figures.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, View};
use deltaflow_model::{Result, ViewId};
use deltaflow_scalar::{meter, work};

use crate::errors::too_complex;

/// The budget for parsing that every script has, however short it is.
const PARSING_BASE_UNITS: usize = 25_000_000;
/// A script may also have each of its tokens read this many times. Ordinary text is read once or twice.
const PARSING_PASSES: usize = 5;
/// The budget for binding and planning that every statement has, however short it is. The costliest query of TPC-DS
/// takes a fifth of this, and a statement that spends it all takes up to about half a second and 75 MB.
const BINDING_BASE_UNITS: usize = 60_000_000;
/// The further budget for each byte of a statement's text, of its parameters, and of the plain views that it reads.
const BINDING_UNITS_PER_BYTE: usize = 600;
/// The part of that budget which a statement has under any meter. It is enough to copy each value a few times.
const UNMETERED_UNITS_PER_TOKEN: usize = 1_200;
const UNMETERED_UNITS_PER_BYTE: usize = 16;
/// The further budget for planning a query of the system catalog.
const SYSTEM_CATALOG_UNITS: usize = 120_000_000;
/// A value of the system catalog pays for as much work as one that the statement spells out.
const UNITS_PER_SYSTEM_VALUE: usize = UNMETERED_UNITS_PER_TOKEN;

/// Runs `parse` within the budget for a script whose tokens cost `pass_units` to read once.
pub(crate) fn for_parsing<T>(pass_units: usize, parse: impl FnOnce() -> Result<T>) -> Result<T> {
    work::within(PARSING_BASE_UNITS + PARSING_PASSES * pass_units, parse)
        .unwrap_or_else(|| Err(too_complex("Parsing it would take too much time or memory.")))
}

/// Runs `bind` within the budget for binding and planning a statement of so many `tokens` and `text_bytes`.
///
/// A unit may be a byte of memory, and a gateway reserves only a few bytes for each byte of a long value. So if the
/// statement runs under a [`meter`], as a limited role's does, such values add little more than the meter allows.
pub(crate) fn for_binding<T>(tokens: usize, text_bytes: usize, bind: impl FnOnce() -> Result<T>) -> Result<T> {
    let unmetered = UNMETERED_UNITS_PER_TOKEN * tokens + UNMETERED_UNITS_PER_BYTE * text_bytes;
    let most = meter::room_bytes().map_or(usize::MAX, |room_bytes| unmetered.saturating_add(room_bytes));
    work::within(BINDING_BASE_UNITS + most.min(BINDING_UNITS_PER_BYTE * text_bytes), bind)
        .unwrap_or_else(|| Err(too_complex("Planning it and computing its constants would take too long.")))
}

/// Extends the budget for so many `values` of the system catalog, of which each pass over the statement makes a copy.
pub(crate) fn add_system_values(values: usize) {
    work::grant((UNITS_PER_SYSTEM_VALUE * values).min(meter::room_bytes().unwrap_or(usize::MAX)));
}

/// Extends the budget for the system catalog, whose views and functions become part of a statement that reads it.
pub(crate) fn add_system_catalog() {
    work::grant(SYSTEM_CATALOG_UNITS);
}

/// Extends the budget for binding by the text of `view` and of the plain views under it, which become part of the
/// statement. `counted` has the views whose text has been added already.
pub(crate) fn add_view(catalog: &Catalog, view: &View, counted: &mut BTreeSet<ViewId>) {
    let mut unvisited = vec![view];
    while let Some(view) = unvisited.pop() {
        if counted.insert(view.id) {
            work::grant(BINDING_UNITS_PER_BYTE * view.sql.len());
            let read = view.dependencies.iter().filter_map(|name| catalog.get(name)?.as_view());
            unvisited.extend(read.filter(|other| !other.materialized).map(|other| &**other));
        }
    }
}
