//! `ALTER TABLE ... SET (...)` and `RESET (...)`, which alter a table's lateness, earliness and retention.
//!
//! The table keeps its former limits, so what was sealed stays sealed, and no expired row returns. What is refused here is an alteration that would
//! break a promise of something that reads the table. See `journal/altering-lateness-and-retention.md`.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_ir::Operator;
use deltaflow_model::{Code, CommitTime, Error, Result, Table};
use itertools::Itertools;
use sqlparser::ast::SqlOption;

use super::{archive, invalid, options, replace};
use crate::errors::unsupported;
use crate::spans;

const ALTERABLE: [&str; 4] = ["earliness", "event_time", "lateness", "retention"];

/// The edits that give the table `old` the options in `set`, and take away those in `reset`.
pub(super) fn alter_limits(
    catalog: &Catalog,
    old: &Table,
    set: &[SqlOption],
    reset: &[String],
    now: CommitTime,
) -> Result<Vec<Edit>> {
    let table = altered(old, &set.iter().map(options::name_and_text).try_collect::<_, Vec<_>, _>()?, reset)?;
    if table == *old {
        return Ok(Vec::new());
    }
    check_writers(catalog, old, &table)?;
    check_final_views(catalog, old, &table)?;
    check_sealed_holds(catalog, old, &table, now)?;

    let edit = superseding(catalog, old, table.clone(), now);
    let is_revised = matches!(edit, Edit::Revise(_));
    let edits =
        if table.retention == old.retention { vec![edit] } else { replace::with_final_views(catalog, edit, old)? };
    let mut draft = catalog.clone();
    edits.iter().try_for_each(|edit| draft.edit(edit))?;
    Ok([edits, archive::follow_limits(draft, old, is_revised, now)?].concat())
}

/// The edits that correct the [outdated limits](Table::has_outdated_limits) in `catalog`, and a sentence for the operator
/// about each retention that becomes longer. The views must be bound again once the edits are committed.
///
/// Only the length of a retention was stored, so `'90 days'` cannot be told from `'3 months'`. Both get the longer meaning,
/// since a row that stays too long can still be removed.
pub fn review_limits(catalog: &Catalog, now: CommitTime) -> (Vec<Edit>, Vec<String>) {
    let mut warnings = Vec::new();
    let review = |old: &Arc<Table>| {
        let mut table = Table::clone(old);
        if let Some(months @ 1..) = old.retention_in_short_months() {
            let days = spans::most_days(months);
            table.retention = Some(Duration::from_hours(24 * days));
            warnings.push(format!(
                "the retention of table \"{}\" is now {days} days and not {}, in case it was given in months or years",
                old.name,
                30 * months
            ));
        }
        superseding(catalog, old, table, now)
    };
    (catalog.tables().filter(|table| table.has_outdated_limits()).map(review).collect(), warnings)
}

/// The edit that puts `table`, which has other limits, in the place of `old`.
fn superseding(catalog: &Catalog, old: &Table, mut table: Table, now: CommitTime) -> Edit {
    table.has_reviewed_limits = true;
    // A transaction that alters the limits twice supersedes only those that were committed.
    if old.limits_since() < CommitTime::END {
        table.former_limits.push(old.limits());
    }

    // A row as old as those that have expired can be held only once those have left the log. Removing them reads the
    // whole table, so it is not done while a lateness refuses such a row anyway. Nor is it where final windows rely on them.
    let expired = old.expired_through(now);
    let would_hold = table.retention.map(|retention| now.as_event_time().saturating_sub(retention)) < expired;
    let is_archived = catalog.archives().any(|(_, archive)| archive.windows.tables.contains(&old.name));
    let clears =
        would_hold && old.oldest_accepted(now) < expired && !is_archived && final_view_of(catalog, old).is_none();
    table.former_limits.last_mut().expect("the limits are superseded").is_cleared |= clears;

    let is_revised = clears || (table.event_time, table.retention) != (old.event_time, old.retention);
    table.revision += u32::from(is_revised);
    (if is_revised { Edit::Revise } else { Edit::SetRules })(Arc::new(table))
}

fn altered(old: &Table, set: &[(String, String)], reset: &[String]) -> Result<Table> {
    if let Some(name) = set.iter().map(|(name, _)| name).chain(reset).find(|name| !ALTERABLE.contains(&name.as_str())) {
        return Err(unsupported(format_args!("altering the option \"{name}\""))
            .with_hint(format!("Those that can be altered are {}.", ALTERABLE.join(", "))));
    }
    let mut table = old.clone();
    for name in reset {
        match &**name {
            "lateness" => table.lateness = None,
            "earliness" => table.earliness = None,
            "retention" => table.retention = None,
            _ => table.event_time = None,
        }
    }
    options::set(&mut table, set)?;
    if old.event_time.is_some() && table.event_time != old.event_time {
        return Err(unsupported("changing the event_time of a table that has one"));
    } else if table.fields != old.fields {
        return Err(
            invalid("the event_time column must be NOT NULL").with_hint("First use ALTER COLUMN ... SET NOT NULL.")
        );
    }
    table.has_gained_event_time |= table.event_time != old.event_time;
    Ok(table)
}

fn is_shorter(retention: Option<Duration>, than: Option<Duration>) -> bool {
    retention.unwrap_or(Duration::MAX) < than.unwrap_or(Duration::MAX)
}

/// Fails if a connector that has nowhere to put a refused row would have one, or if a replicated table would lack rows
/// that it should have.
fn check_writers(catalog: &Catalog, old: &Table, table: &Table) -> Result<()> {
    if !is_shorter(table.retention, old.retention) || *table != (Table { retention: table.retention, ..old.clone() }) {
        catalog.check_not_replicated(&table.name)?;
    }
    if table.lateness.is_some() || table.earliness.is_some() { check_may_refuse_rows(catalog, table) } else { Ok(()) }
}

/// Fails if `table` holds a sink's rows or a source's refused records, and so must not have a rule that refuses rows.
pub(super) fn check_may_refuse_rows(catalog: &Catalog, table: &Table) -> Result<()> {
    match catalog.connectors().find(|it| it.refused() == Some(&table.name) || it.filled_table() == Some(&table.name)) {
        Some(it) => {
            Err(invalid(format!("table \"{}\" must take every row of the {} \"{}\"", table.name, it.kind(), it.name)))
        }
        None => Ok(()),
    }
}

/// Fails if a view with `EMIT FINAL`, whose plan has the limits that it was created with, could show a window that changes.
fn check_final_views(catalog: &Catalog, old: &Table, table: &Table) -> Result<()> {
    let takes_later_rows = table.lateness.is_none() || table.lateness > old.lateness;
    // The log holds rows back for a sink only once their table has a retention.
    let is_first_or_longer = old.retention.is_none() != table.retention.is_none() || table.retention > old.retention;
    match final_view_of(catalog, old).filter(|_| takes_later_rows || is_first_or_longer) {
        Some(view) => {
            let message = format!("cannot alter \"{}\" because view \"{}\" relies on its limits", old.name, view.name);
            Err(Error::new(Code::DependentObjects, message)
                .with_detail("With EMIT FINAL, a longer lateness, or a first or longer retention, could change a window that is shown.")
                .with_hint("Drop the view, alter the table, and create the view again."))
        }
        None => Ok(()),
    }
}

/// A plain or materialized view with `EMIT FINAL` that reads `table`, if there is one.
pub(super) fn final_view_of<'a>(catalog: &'a Catalog, table: &Table) -> Option<&'a Arc<View>> {
    catalog.items().filter_map(Item::as_view).find(|view| is_final_view_of(view, table))
}

pub(super) fn is_final_view_of(view: &View, table: &Table) -> bool {
    view.is_final()
        && view
            .relation
            .parts()
            .iter()
            .any(|part| matches!(part.operator(), Operator::Table(read) if read.id == table.id))
}

/// Fails if a table's first lateness would move back the sealed time that a view has from its other tables.
fn check_sealed_holds(catalog: &Catalog, old: &Table, table: &Table, now: CommitTime) -> Result<()> {
    let Some(lateness) = table.lateness else { return Ok(()) };
    if old.oldest_accepted(now).is_some() {
        return Ok(());
    }
    let cutoff = now.as_event_time().saturating_sub(lateness);
    for view in catalog.materialized_views() {
        let tables = catalog.tables_read_by(view);
        let sealing = tables.iter().filter_map(|other| Some((other.oldest_accepted(now)?, &other.name))).min();
        if let Some((_, other)) = sealing.filter(|&(sealed, _)| sealed > cutoff)
            && tables.iter().any(|read| read.id == old.id)
        {
            return Err(invalid(format!("that lateness would move back the sealed time of view \"{}\"", view.name))
                .with_detail(format!("The view also reads \"{other}\", which accepts only more recent rows."))
                .with_hint("Start with that table's lateness, and then raise it. Or drop the view first."));
        }
    }
    Ok(())
}
