//! Makes key tables and streams members of [key groups](KeyGroup).

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime};

use super::Arrangement;
use super::in_place::InPlaceWriter;
use crate::format::StateFormat;
use crate::saved::image::StateImage;
use crate::stream::NumberedPart;
use crate::table::{KeyGroup, KeyId};

impl Arrangement {
    /// Creates a member of `group` that holds an `image`, which was taken at `time`. The format must be unique, which makes a
    /// key table, or that of a stream that [may be numbered](StateFormat::may_be_numbered). What does not fit in memory is kept
    /// in runs.
    ///
    /// A stream's image has the ids of its keys, so it should be restored before any other member.
    pub fn member(format: StateFormat, group: &KeyGroup, time: CommitTime, image: StateImage) -> Self {
        let mut runs = image.into_runs();
        if format.is_unique() {
            let format = Arc::new(format);
            let writer = InPlaceWriter::restore(&format, group, time, runs);
            return Self { format, writer, postponed: None, numbered: None };
        }
        assert!(format.may_be_numbered(), "a member of a group is a key table or a stream");
        let numbered = NumberedPart::split_image(&mut runs);
        let plain = Self::restore(format, &group.context().0, time, runs.into());
        Self { numbered: Some(Rc::new(NumberedPart::restore(&plain, group, time, numbered))), ..plain }
    }

    /// The group of which the arrangement is a member, if any.
    pub fn group(&self) -> Option<KeyGroup> {
        self.numbered.as_ref().map(|part| part.keys.group()).or_else(|| Some(self.table()?.group()))
    }

    /// Whether the arrangement holds any key of its group, and so cannot [join](Self::join) another.
    pub fn holds_keys(&self) -> bool {
        let as_stream = self.numbered.as_ref().is_some_and(|part| part.keys.read(|_, held| held.len() > 0));
        as_stream || self.table().is_some_and(|table| table.holds_keys())
    }

    /// Moves a member that holds no key to another `group`, whose keys have the same layouts.
    pub fn join(&self, group: &KeyGroup) {
        self.numbered.iter().for_each(|part| part.keys.join(group));
        self.table().inspect(|table| table.join(group));
    }

    /// Says whether a stream is to number its rows from now on. That pays only if something else uses their ids.
    pub fn number_rows(&self, is_wanted: bool) {
        self.numbered.iter().for_each(|part| part.is_wanted.set(is_wanted));
    }

    /// The ids of the keys of `rows`, which are in the arrangement's format, if its group knows them without a probe. Rows have
    /// the same id exactly if they have the same key.
    pub fn known_ids(&self, rows: &Chunk) -> Option<Arc<[KeyId]>> {
        self.group()?.known_ids(&rows.project(self.format.key.iter().copied()))
    }

    /// Gathers some ascending `positions` of `rows`, so that their ids stay [known](Self::known_ids).
    pub fn select(&self, rows: &Chunk, positions: &[u32]) -> Chunk {
        self.group().map_or_else(|| rows.gather(positions), |group| group.select(rows, &self.format.key, positions))
    }

    /// A stream's plain part, and its numbered part if it may have one.
    pub(crate) fn parts(&self) -> (Self, Option<&Rc<NumberedPart>>) {
        (Self { numbered: None, ..self.clone() }, self.numbered.as_ref())
    }
}
