//! The definition of an archive, which is a sink that appends the sealed windows of a view to a table.
//!
//! An archive's position is its *next window*. Every window that starts before that has been archived, and no other has.
//! See `journal/archives.md`.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, Error, EventTime, Result, Table};
use serde::{Deserialize, Serialize};

use crate::kept_windows::first_multiple_after;
use crate::{Catalog, Connector, Flow, Item, View};

/// The settings of an archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// The name of the materialized view whose windows are archived.
    pub view: String,
    /// The name of the table that receives them.
    pub table: String,
    /// The name of the table whose one row tells SQL what the next window is.
    pub progress: String,
    /// The name of the plain view that shows the archived windows together with the others.
    pub union: String,
    /// The windows of `view`.
    pub windows: ArchivedWindows,
    /// The time of the tick that created the archive. It is [`CommitTime::END`] until that has been committed.
    pub since: CommitTime,
}

/// The windows of a view, which start at each multiple of `slide` since the epoch. A window's rows in the view depend
/// only on the rows of `tables` whose event time is in that window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedWindows {
    /// The names of the tables, each of which only grows and has a lateness.
    pub tables: Vec<String>,
    /// The view's column that holds the start of the window.
    pub start_column: usize,
    /// The time from the start of one window to the start of the next.
    pub slide: Duration,
    /// The length of a window.
    pub size: Duration,
}

impl Catalog {
    /// Every archive, with its connector.
    pub fn archives(&self) -> impl Iterator<Item = (&Arc<Connector>, &Archive)> {
        self.connectors().filter_map(|connector| match &connector.flow {
            Flow::Archive(archive) => Some((connector, archive)),
            _ => None,
        })
    }

    /// The [union](Archive::union) of every archive, even of one whose sink has been dropped.
    pub fn archive_unions(&self) -> impl Iterator<Item = &Arc<View>> {
        self.items().filter_map(Item::as_view).filter(|view| view.is_archive_union())
    }

    /// Fails if the table called `name` says which windows an archive has, which only its sink may change.
    pub fn check_not_progress(&self, name: &str) -> Result<()> {
        let is_progress =
            |table: &Arc<Table>| table.replicated && table.fields.get(1).is_some_and(|it| it.name == "next_window");
        let user = match self.archives().find(|(_, archive)| archive.progress == name) {
            Some((sink, _)) => format!("sink \"{}\"", sink.name),
            None if self.get(name).and_then(Item::as_table).is_some_and(is_progress)
                && let Some(union) = self.archive_unions().find(|union| union.dependencies.contains(name)) =>
            {
                format!("view \"{}\"", union.name)
            }
            None => return Ok(()),
        };
        Err(Error::new(
            Code::WrongObjectType,
            format!("table \"{name}\" holds the progress of {user}, and is read-only"),
        ))
    }
}

impl View {
    /// Whether this is the [union](Archive::union) of an archive, or was until the sink was dropped.
    pub fn is_archive_union(&self) -> bool {
        !self.materialized && self.sql.starts_with(Archive::UNION_PREFIX)
    }
}

impl Archive {
    /// How the text of a [union](Self::union) begins, in every release.
    pub const UNION_PREFIX: &str = "WITH progress AS (SELECT next_window, deadline FROM";

    /// The start of the first window that had lost no row to the retention when the archive was created. A retention
    /// that the same transaction sets comes after the archive.
    pub fn first_window(&self, catalog: &Catalog) -> EventTime {
        let expired =
            self.windows.tables_in(catalog).filter_map(|table| table.expired_before_alteration(self.since)).max();
        expired.map_or(EventTime(i64::MIN), |expired| self.windows.first_after(expired))
    }
}

impl ArchivedWindows {
    /// The definitions of the tables.
    pub fn tables_in<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Arc<Table>> {
        let table = |name: &String| catalog.get(name)?.as_table();
        self.tables.iter().map(move |name| table(name).expect("what a connector depends on exists"))
    }

    /// The start of the first window that may still gain rows after the commit time `complete`.
    pub fn first_open(&self, catalog: &Catalog, complete: CommitTime) -> EventTime {
        let sealed = self.tables_in(catalog).map(|table| table.sealed(complete)).min().flatten();
        sealed.map_or(EventTime(i64::MIN), |sealed| self.first_after(sealed.saturating_sub(self.size)))
    }

    /// The first commit time at which the window with this `start` may have lost a row to the retention.
    pub fn deadline(&self, catalog: &Catalog, start: EventTime) -> CommitTime {
        self.tables_in(catalog).map(|table| table.expires_at(start)).fold(CommitTime::END, Ord::min)
    }

    /// The start of the first window that starts after `time`.
    fn first_after(&self, time: EventTime) -> EventTime {
        first_multiple_after(self.slide, time)
    }
}
