//! The reader's side of a piece of state, however it is kept.

use std::sync::Arc;

use deltaflow_model::CommitTime;

use super::in_place::InPlaceReader;
use super::postponed::PostponedReader;
use crate::format::StateFormat;
use crate::snapshot::Snapshot;
use crate::stream::NumberedReader;
use crate::table::KeyGroup;
use crate::trace::RunReader;

/// The right to read an arrangement from some time on. What that takes is kept until the reader advances or is dropped.
pub struct ArrangementReader(LayoutReader);

enum LayoutReader {
    Runs(Box<RunReader>),
    Stream(Box<(RunReader, NumberedReader)>),
    Table(InPlaceReader),
    Postponed(PostponedReader),
}

impl ArrangementReader {
    pub(super) fn of_runs(reader: RunReader) -> Self {
        Self(LayoutReader::Runs(Box::new(reader)))
    }

    pub(super) fn of_stream(plain: RunReader, numbered: NumberedReader) -> Self {
        Self(LayoutReader::Stream(Box::new((plain, numbered))))
    }

    pub(super) fn of_table(reader: InPlaceReader) -> Self {
        Self(LayoutReader::Table(reader))
    }

    pub(super) fn of_postponed(reader: PostponedReader) -> Self {
        Self(LayoutReader::Postponed(reader))
    }

    /// Declares that the reader takes the writer's changes in any order, which lets the writer postpone sorting them.
    pub fn accept_unsorted(&self) {
        if let LayoutReader::Postponed(reader) = &self.0 {
            reader.accept_unsorted();
        }
    }

    /// The columns, key and order of the rows.
    pub fn format(&self) -> &Arc<StateFormat> {
        match &self.0 {
            LayoutReader::Runs(runs) => runs.format(),
            LayoutReader::Stream(parts) => parts.0.format(),
            LayoutReader::Table(table) => &table.format,
            LayoutReader::Postponed(reader) => reader.format(),
        }
    }

    /// The group that has the arrangement's keys, if any has.
    pub fn group(&self) -> Option<KeyGroup> {
        match &self.0 {
            LayoutReader::Stream(parts) => Some(parts.1.group()),
            LayoutReader::Table(table) => table.group(),
            LayoutReader::Runs(_) | LayoutReader::Postponed(_) => None,
        }
    }

    /// The rows as of the time before `time`, which the writer must have completed.
    pub fn before(&self, time: CommitTime) -> Snapshot {
        match &self.0 {
            LayoutReader::Runs(runs) => runs.before(time),
            LayoutReader::Stream(parts) => parts.1.before(time, parts.0.before(time)),
            LayoutReader::Table(table) => table.before(time),
            LayoutReader::Postponed(reader) => reader.before(time),
        }
    }

    /// Keeps a reader that lags from slowing the others, without giving up any time. In a key table it never does.
    pub fn detach(&mut self) {
        match &mut self.0 {
            LayoutReader::Runs(runs) => runs.detach(),
            LayoutReader::Stream(parts) => {
                parts.0.detach();
                parts.1.detach();
            }
            LayoutReader::Table(table) => table.detach(),
            LayoutReader::Postponed(reader) => reader.detach(),
        }
    }

    /// Gives up the right to read before any time earlier than `time`.
    pub fn advance_to(&mut self, time: CommitTime) {
        match &mut self.0 {
            LayoutReader::Runs(runs) => runs.advance_to(time),
            LayoutReader::Stream(parts) => {
                parts.0.advance_to(time);
                parts.1.advance_to(time);
            }
            LayoutReader::Table(table) => table.advance_to(time),
            LayoutReader::Postponed(reader) => reader.advance_to(time),
        }
    }
}
