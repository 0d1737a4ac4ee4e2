//! `CREATE SINK ... INTO ARCHIVE`, and the checks that keep an archive possible while what it reads is altered.
//!
//! The sink `totals` comes with three relations. `totals_archive` holds the windows that have been archived, and
//! `totals_progress` says which is next. The plain view `totals` takes each window from the archive or from the live view,
//! by that progress. Both tables change at one stamp, so at every time it has each window once. See `journal/archives.md`.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{
    Archive, ArchivedWindows, Catalog, Connector, ConnectorEndpoint, ConnectorId, Edit, Flow, Item, View, full_name,
    split_name,
};
use deltaflow_model::{
    ADMISSION_WINDOW, Code, CommitTime, Error, EventTime, Field, Locale, Result, Table, TableId, Type,
};
use deltaflow_scalar::postgres::have_same_columns;
use itertools::Itertools;

use super::replace::replace;
use super::table::copied;
use super::view::bind_view;
use super::{check_not_system, invalid, options};
use crate::bind::{Binder, QueryParameters};
use crate::names::quoted;
use crate::parse::{ConnectorOptionValue, with_view_syntax};

/// How long a sealed window must at least stay whole in its view, so that the sink can move to another gateway meanwhile.
const MIN_SLACK: Duration = Duration::from_secs(10);
/// The starts of the years 1 and 10,000, which stand for no bound in a query.
const EARLIEST_MICROS: i64 = -62_135_596_800_000_000;
const LATEST_MICROS: i64 = 253_402_300_800_000_000;

/// The edits that create the archive called `name` of `view`, with its tables and its view.
pub(super) fn create(
    catalog: &Catalog,
    now: CommitTime,
    name: String,
    view: &View,
    options: &[(String, ConnectorOptionValue)],
) -> Result<Vec<Edit>> {
    let windows = windows_of(catalog, view)?;
    let [table, progress, union] =
        ["_archive", "_progress", ""].map(|suffix| full_name(split_name(&view.name).0, &format!("{name}{suffix}")));
    for name in [&table, &progress, &union] {
        check_not_system(name)?;
        if catalog.get(name).is_some() {
            return Err(Error::new(Code::DuplicateTable, format!("relation \"{name}\" already exists"))
                .with_hint("The sink creates a relation of that name. Give the sink another name."));
        }
    }
    let archive = Archive { view: view.name.clone(), table, progress, union, windows, since: CommitTime::END };
    check_slack(catalog, &archive, |table| table.retention)?;

    let mut draft = catalog.clone();
    let mut edits = Vec::new();
    let mut add = |draft: &mut Catalog, edit: Edit| draft.edit(&edit).map(|()| edits.push(edit));
    let table = archive_table(&draft, &archive, view, options)?;
    add(&mut draft, Edit::Create(Item::Table(Arc::new(table))))?;
    let progress = progress_table(&draft, &archive, view);
    add(&mut draft, Edit::Create(Item::Table(Arc::new(progress))))?;
    let first = Archive { since: now, ..archive.clone() }.first_window(catalog);
    let union = union_view(&draft, &name, &archive, (first, archive.windows.deadline(catalog, first)))?;
    add(&mut draft, Edit::Create(Item::View(Arc::new(union))))?;
    let connector = Connector {
        id: ConnectorId(draft.next_id()),
        name,
        resource: archive.table.clone(),
        endpoint: ConnectorEndpoint::default(),
        flow: Flow::Archive(archive),
        paused: false,
    };
    edits.push(Edit::Connect(Arc::new(connector)));
    Ok(edits)
}

/// Checks the archives of the table `old`, whose limits the `draft` has altered at `now`. Returns the edits that write its
/// retentions into their views, as is needed if the table `is_revised`.
pub(super) fn follow_limits(mut draft: Catalog, old: &Table, is_revised: bool, now: CommitTime) -> Result<Vec<Edit>> {
    let table = draft.table(old.id).expect("it has been altered").clone();
    check_former_archives(&draft, old, &table)?;
    let mut edits = Vec::new();
    for (sink, archive) in draft.clone().archives().filter(|(_, archive)| archive.windows.tables.contains(&old.name)) {
        check_slack(&draft, archive, |table| table.retention)?;
        // The view may judge a window that is still open by a superseded retention, which a longer lateness would
        // outlast. It is then written again, with the exact cutoff of that retention.
        let open = archive.windows.first_open(&draft, now);
        let is_recent = |table: &Arc<Table>| {
            table.revision > 1 && archive.windows.first_open(&draft, table.retention_since().min(now)) >= open
        };
        let waits_longer = table.lateness > old.lateness && archive.windows.tables_in(&draft).any(is_recent);
        let superseded = |table: &Table| superseded_retention(&draft, archive, table).filter(|it| it.1 >= open);
        check_slack(&draft, archive, |table| Some(superseded(table)?.0))
            .map_err(|error| error.with_hint("Commit the longer retention first, and then alter the lateness."))?;
        if is_revised || waits_longer {
            let replacements =
                replace(&draft, union_view(&draft, &sink.name, archive, (EventTime(i64::MIN), CommitTime(0)))?)?;
            replacements.iter().try_for_each(|edit| draft.edit(edit))?;
            edits.extend(replacements);
        }
    }
    Ok(edits)
}

/// Fails if a user would give the view of an archive another text, which the next change of retention would undo.
pub(super) fn check_not_union(catalog: &Catalog, old: &View, new: &View) -> Result<()> {
    let Some((sink, _)) = catalog.archives().find(|(_, it)| it.union == old.name && old.sql != new.sql) else {
        return Ok(());
    };
    let message = format!("cannot replace \"{}\" because sink \"{}\" defines it", old.name, sink.name);
    Err(Error::new(Code::DependentObjects, message).with_hint("Create another view that reads it."))
}

/// Fails if the rows of `table` would expire sooner than the view of an archive whose sink has been dropped reckons with.
/// That view would then show a gap, where it should fail.
fn check_former_archives(catalog: &Catalog, old: &Table, table: &Table) -> Result<()> {
    let is_shorter = table.retention.is_some_and(|new| old.retention.is_none_or(|old| new < old));
    let is_misled = |union: &&Arc<View>| {
        // The view's own two tables are its direct dependencies, and the tables of the windows are beneath the live view.
        !union.dependencies.contains(&table.name)
            && catalog.tables_read_by(union).iter().any(|read| read.id == table.id)
            && catalog.archives().all(|(_, archive)| archive.union != union.name)
    };
    let Some(union) = catalog.archive_unions().filter(|_| is_shorter).find(is_misled) else { return Ok(()) };
    let message = format!("cannot alter \"{}\" because view \"{}\" relies on its retention", table.name, union.name);
    Err(Error::new(Code::DependentObjects, message)
        .with_detail("The sink that archived its windows has been dropped, so they would be lost as they expire.")
        .with_hint("Drop the view first. The archive's table can still be read."))
}

/// The retention of `table` that this transaction makes longer, if the deadline in the progress table may know nothing
/// of it. That is so if the sink has not run since that retention was set, so the latest next window that it could then
/// have is returned too.
fn superseded_retention(catalog: &Catalog, archive: &Archive, table: &Table) -> Option<(Duration, EventTime)> {
    let (last, earlier) = table.former_limits.split_last().filter(|(last, _)| last.until == CommitTime::END)?;
    let retention = last.retention.filter(|&former| table.retention.is_none_or(|present| former < present))?;
    let set_at = earlier.iter().rfind(|limits| limits.retention != last.retention)?.until;
    (archive.since < set_at).then(|| (retention, archive.windows.first_open(catalog, set_at)))
}

/// Fails if `view`, which is about to replace the view of its name in `catalog`, has an archive that could not go on.
pub(super) fn check_replacement(catalog: &Catalog, view: &View) -> Result<()> {
    for (sink, archive) in catalog.archives().filter(|(_, archive)| archive.view == view.name) {
        let old = catalog.get(&view.name).expect("it is being replaced");
        if !have_same_columns(old.fields(), &view.fields) || windows_of(catalog, view)? != archive.windows {
            let message = format!("cannot replace \"{}\" because sink \"{}\" archives it", view.name, sink.name);
            return Err(
                Error::new(Code::DependentObjects, message).with_hint("Keep its columns, its windows and its tables.")
            );
        }
    }
    Ok(())
}

/// The windows of a view. Fails unless each of them stops changing once it is sealed, as `EMIT FINAL` requires too.
fn windows_of(catalog: &Catalog, view: &View) -> Result<ArchivedWindows> {
    let refusal = format!("cannot archive \"{}\", since its windows might change after they are sealed", view.name);
    if view.is_final() {
        return Err(invalid(format!("cannot archive \"{}\", which has EMIT FINAL", view.name))
            .with_hint("Leave that out. The archive waits for each window to be sealed by itself."));
    }
    let known = catalog.known_to(view);
    with_view_syntax(&view.sql, true, |syntax| {
        let mut binder = Binder::new(&known, QueryParameters::Given(&[]));
        binder.final_query(&syntax.statement.query).map_err(|error| match error.code {
            Code::InvalidDefinition => Error { message: refusal, ..error },
            _ => error,
        })?;
        binder.final_windows.ok_or_else(|| {
            invalid(format!("cannot archive \"{}\"", view.name))
                .with_hint("Select window_start, of TUMBLE or HOP. Sessions cannot be archived.")
        })
    })
}

/// Fails unless each window stays whole for long enough after it is sealed, if its tables have this `retention`.
fn check_slack(catalog: &Catalog, archive: &Archive, retention: impl Fn(&Table) -> Option<Duration>) -> Result<()> {
    let tables = || archive.windows.tables_in(catalog);
    let lateness: Option<Vec<Duration>> = tables().map(|table| table.lateness).collect();
    let Some(lateness) = lateness.into_iter().flatten().max() else {
        return Err(invalid(format!("the archive of \"{}\" needs its tables to have a lateness", archive.view)));
    };
    let needed = lateness + ADMISSION_WINDOW + archive.windows.size + MIN_SLACK;
    match tables().find(|table| retention(table).is_some_and(|retention| retention < needed)) {
        Some(table) => {
            Err(invalid(format!("the retention of \"{}\" is too short to archive \"{}\"", table.name, archive.view))
                .with_hint(format!(
                    "It must outlast the lateness and a window together, by at least {} seconds.",
                    (ADMISSION_WINDOW + MIN_SLACK).as_secs()
                )))
        }
        None => Ok(()),
    }
}

fn archive_table(
    catalog: &Catalog,
    archive: &Archive,
    view: &View,
    given: &[(String, ConnectorOptionValue)],
) -> Result<Table> {
    let fields = view.fields.iter().cloned().map(copied).try_collect()?;
    let mut table = Table::new(TableId(catalog.next_id()), &archive.table, fields);
    table.event_time = Some(archive.windows.start_column);
    table.fields[archive.windows.start_column].nullable = false;
    let option =
        |(name, value): &(String, ConnectorOptionValue)| match value {
            ConnectorOptionValue::Text(text) if name == "retention" => Ok((name.clone(), text.clone())),
            _ => Err(invalid(format!("unrecognized option \"{name}\""))
                .with_hint("The only option is retention = 'interval'.")),
        };
    options::set(&mut table, &given.iter().map(option).try_collect::<_, Vec<_>, _>()?).map(|()| table)
}

/// The table whose row has the start of the next window, and the time at which that window begins to expire.
fn progress_table(catalog: &Catalog, archive: &Archive, view: &View) -> Table {
    let start = view.fields[archive.windows.start_column].ty;
    let columns = [("view", Type::Text, false), ("next_window", start, false), ("deadline", Type::TimestampTz, true)];
    let fields = columns.map(|(name, ty, nullable)| Field { name: name.into(), ty, nullable });
    Table { key: vec![0], replicated: true, ..Table::new(TableId(catalog.next_id()), &archive.progress, fields.into()) }
}

/// The view of all windows. While the next window has lost rows in the live view, reading it is an error and not a gap.
///
/// The deadline in the progress table is too late if the retention has been shortened since the sink last ran, so the
/// query has the present and the former retentions too. Until the sink has first run, `initial` stands in for the next window and its deadline.
fn union_view(catalog: &Catalog, sink: &str, archive: &Archive, initial: (EventTime, CommitTime)) -> Result<View> {
    let [live, table, progress] = [&archive.view, &archive.table, &archive.progress]
        .map(|name| <[&str; 2]>::from(split_name(name)).map(quoted).join("."));
    let fields = catalog.get(&archive.view).expect("what a sink reads exists").fields();
    let columns = fields.iter().map(|field| quoted(&field.name)).join(", ");
    let start = quoted(&fields[archive.windows.start_column].name);
    let literal = |time: EventTime| {
        format!("TIMESTAMPTZ 'epoch' + INTERVAL '{} microseconds'", time.0.clamp(EARLIEST_MICROS, LATEST_MICROS))
    };
    let outlives = |span: Duration| format!("next_window + INTERVAL '{} microseconds' <= now()", span.as_micros());
    let starts_by = |time| format!("next_window <= {}", literal(time));
    let expiries = |table: &Arc<Table>| {
        // The cutoff of a retention that this transaction supersedes is not known until it commits.
        let superseded = superseded_retention(catalog, archive, table)
            .map(|(span, latest)| format!("{} AND {}", outlives(span), starts_by(latest)));
        [table.retention.map(outlives), table.formerly_expired_through().map(starts_by), superseded]
    };
    let expiries = archive.windows.tables_in(catalog).flat_map(expiries).flatten();
    let has_expired = ["deadline <= now()".into()].into_iter().chain(expiries).join(" OR ");
    let [first, deadline] = [initial.0, initial.1.as_event_time()].map(literal);
    let complaint = format!("sink \"{sink}\" is behind, and has yet to archive the windows from ").replace('\'', "''");
    let prefix = Archive::UNION_PREFIX;
    let sql = format!(
        "{prefix} {progress} \
           UNION ALL SELECT {first}, {deadline} WHERE NOT EXISTS (SELECT FROM {progress})) \
         SELECT * FROM (SELECT {columns} FROM {table} UNION ALL \
           SELECT {columns} FROM {live} WHERE {start} >= (SELECT max(next_window) FROM progress)) AS windows \
         WHERE NOT EXISTS (SELECT FROM progress \
           WHERE CASE WHEN {has_expired} THEN raise_error('{complaint}' || next_window) END)"
    );
    // A window's start may be a `timestamp`, which expires by UTC whatever the session's zone is.
    let catalog = &catalog.clone().in_locale(Locale::default());
    with_view_syntax(&sql, false, |syntax| bind_view(catalog, &archive.union, syntax))
}
