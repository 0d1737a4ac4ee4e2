//! Which windows a view with `EMIT FINAL` has at each time, for the sinks that must get every one of them.
//!
//! A window is known by its start. Windows leave a view in the order of their starts, whatever their kind. See
//! `journal/final-windows-reach-every-sink.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Operator, Relation, Window};
use deltaflow_model::{ADMISSION_WINDOW, Code, CommitTime, Error, EventTime, Result, Table, Type};
use deltaflow_scalar::{Comparison, Expr};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Connector, Flow, View};

/// What the binder has learned of the windows of a view with `EMIT FINAL`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalWindows {
    /// The view's column that holds the start of the window.
    pub start_column: Option<usize>,
    /// The view's column that holds the end of the window.
    pub end_column: Option<usize>,
    /// The time from the start of one window to the start of the next, unless they are sessions.
    pub slide: Duration,
    /// The length of a window, or the least length of a session.
    pub size: Duration,
    /// The gap that ends a session, or zero for other windows.
    pub gap: Duration,
    /// The longest that a window waits after its end before the view has it.
    pub wait: Duration,
}

/// The windows of a view with `EMIT FINAL`, together with the limits of its tables.
#[derive(Clone, Debug)]
pub struct KeptWindows {
    /// The tables that the windows are made of.
    pub tables: Vec<Arc<Table>>,
    /// The column that tells the windows apart, if the view has one.
    pub bound: Option<WindowBound>,
    /// The longest that a window waits after its end before the view has it.
    pub wait: Duration,
    slide: Duration,
    size: Duration,
    gap: Duration,
}

/// A view's column that holds the start or the end of each row's window.
#[derive(Clone, Copy, Debug)]
pub struct WindowBound {
    /// The column's position.
    pub column: usize,
    /// How much later than the window's start its value is.
    pub offset: Duration,
}

impl Catalog {
    /// The views with `EMIT FINAL` that `connector` sends to another system.
    pub fn final_views_of<'a>(&'a self, connector: &'a Connector) -> impl Iterator<Item = &'a Arc<View>> {
        let is_external = matches!(connector.flow, Flow::KafkaSink(_) | Flow::PostgresSink(_));
        let names = is_external.then(|| connector.relations()).into_iter().flatten();
        names.filter_map(|name| self.get(name)?.as_view()).filter(|view| view.is_final())
    }
}

impl KeptWindows {
    /// The windows of `view`, or `None` if it has no `EMIT FINAL`.
    pub fn of(catalog: &Catalog, view: &View) -> Result<Option<Self>> {
        if !view.is_final() {
            return Ok(None);
        }
        let Some(windows) = &view.windows else {
            return Err(Error::new(Code::Unavailable, format!("view \"{}\" has yet to be bound again", view.name)));
        };
        let is_fixed = windows.gap.is_zero();
        let start = windows.start_column.map(|column| WindowBound { column, offset: Duration::ZERO });
        let end = windows.end_column.filter(|_| is_fixed).map(|column| WindowBound { column, offset: windows.size });
        Ok(Some(Self {
            tables: catalog.tables_read_by(view).into_iter().cloned().collect(),
            bound: start.or(end),
            wait: windows.wait,
            slide: if is_fixed { windows.slide } else { Duration::from_micros(1) },
            size: windows.size,
            gap: windows.gap,
        }))
    }

    /// Like [`Self::of`], for a sink that keeps the windows which expire. Returns `None` also if they have no
    /// [bound](Self::bound) and never expire. Fails if they do expire, since the sink could not tell its rows apart.
    pub fn with_bound(catalog: &Catalog, view: &View) -> Result<Option<Self>> {
        match Self::of(catalog, view)? {
            Some(Self { bound: None, tables, .. }) if tables.iter().any(|table| table.retention.is_some()) => {
                let message = format!(
                    "a sink keeps the final windows of \"{}\" after they expire, so the view must select window_start",
                    view.name
                );
                Err(Error::new(Code::InvalidDefinition, message))
            }
            windows => Ok(windows.filter(|windows| windows.bound.is_some())),
        }
    }

    /// The start of the first window that has not left the view by `time`.
    pub fn first_kept(&self, time: CommitTime) -> EventTime {
        self.first_whole(|table| table.expired_through(time))
    }

    /// The start of the first window that has all its rows, if each table has `lost` those up to an event time.
    pub fn first_whole(&self, lost: impl Fn(&Table) -> Option<EventTime>) -> EventTime {
        let expired = self.tables.iter().filter_map(|table| lost(table)).max();
        expired.map_or(EventTime(i64::MIN), |expired| self.first_after(expired.saturating_add(self.gap)))
    }

    /// No window with this start or a later one has entered the view by `time`.
    pub fn first_unsealed(&self, time: CommitTime) -> EventTime {
        self.first_after(time.as_event_time().saturating_sub(self.wait + self.size))
    }

    /// Whether the windows are sessions, whose bounds only their rows tell.
    pub fn are_sessions(&self) -> bool {
        !self.gap.is_zero()
    }

    /// The start of the first window that may enter the view after `time`, whatever the rows are. A session may be
    /// sealed just before it leaves.
    pub fn first_open(&self, time: CommitTime) -> EventTime {
        let of_least_size = self.first_unsealed(time);
        if self.are_sessions() { of_least_size.min(self.first_kept(time)) } else { of_least_size }
    }

    /// The earliest time at which a window with this `start`, or a later one, enters the view.
    pub fn first_seal(&self, start: EventTime) -> CommitTime {
        start.saturating_add(self.size + self.wait).reached_at()
    }

    /// The time at which the window with this `start` leaves the view.
    pub fn departure(&self, start: EventTime) -> EventTime {
        let retention = self.tables.iter().filter_map(|table| table.retention).min();
        start.saturating_sub(self.gap).saturating_add(retention.unwrap_or(Duration::MAX))
    }

    /// The event times of the rows that decide the windows with these `starts`.
    pub fn rows_of(&self, starts: &Range<EventTime>) -> Range<EventTime> {
        let last_end = starts.end.saturating_sub(self.slide).saturating_add(self.size);
        starts.start.saturating_sub(self.gap)..if self.gap.is_zero() { last_end } else { EventTime(i64::MAX) }
    }

    /// Queries for the first sessions of `view` that have a row at `time` or later, whatever the view makes of them.
    ///
    /// Each gives up to two rows, of a start and a boolean. No such session that will ever be final starts before the
    /// start that comes with true, and none at all before both.
    pub fn first_sessions_reaching(&self, view: &View, time: EventTime) -> Result<Vec<Relation>> {
        // A session with a row this long after its start leaves the view before it is sealed, whatever the lateness was.
        let longest = self.departure(EventTime(0)).saturating_sub(self.gap + ADMISSION_WINDOW);
        let longest = Expr::parse(&format!("{} microseconds", longest.0.min(1 << 57)), Type::Interval)?;
        let is_frames = |part: &&Relation| matches!(part.operator(), Operator::Frames { .. });
        let mut queries = Vec::new();
        for rows in view.relation.parts() {
            // Two of these operators find sessions. The second orders the rows by their time, and appends the start.
            if let Operator::Frames { framing, .. } = rows.operator()
                && rows.parts().into_iter().filter(is_frames).count() == 2
            {
                let row_time = rows.column(framing.order[0].column);
                let start = rows.column(rows.width() - 1);
                let reaches = row_time.clone().compare(Comparison::Ge, Expr::Literal(time.0.into(), row_time.ty()));
                let may_be_final =
                    row_time.compare(Comparison::Lt, Expr::call("+", vec![start.clone(), longest.clone()])?);
                let input = rows.clone().filter(reaches).project(vec![start, may_be_final]);
                let window = Window::extreme(vec![1], 0, false);
                queries.push(Operator::Top { input, window, offset: 0, limit: Some(1) }.into());
            }
        }
        assert!(!queries.is_empty(), "a view of sessions has the operators that find them");
        Ok(queries)
    }

    fn first_after(&self, time: EventTime) -> EventTime {
        first_multiple_after(self.slide, time)
    }
}

/// The start of the first window that starts after `time`, if one starts at each multiple of `slide`.
pub(crate) fn first_multiple_after(slide: Duration, time: EventTime) -> EventTime {
    let slide_micros = EventTime(0).saturating_add(slide).0;
    EventTime((time.0.div_euclid(slide_micros) + 1).saturating_mul(slide_micros))
}
