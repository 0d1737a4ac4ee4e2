//! Decides from the engine's records where each file goes on.
//!
//! Each batch carries a [`FileNote`], which the engine keeps if and only if it applies the batch. A file goes on after the
//! rows of a note if it begins with just those. If it has some of them otherwise, nothing of it is loaded.
//!
//! Invariant: a batch takes the sequence after that of the note on which it builds. So of all the runs that build on one
//! note, only one succeeds. See `journal/knowing-a-file.md`.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::summary::{RowsSummary, SAMPLE_ROWS};

/// A note has the latest of its file's places, up to this many, so that it stays within the engine's limit.
const MAX_PLACES: usize = 10;
/// Files from different places may share fewer rows than this by chance.
const MIN_SHARED_ROWS: usize = 2;
/// This much of a file is more than its header, and less than a batch.
pub(super) const HEAD_BYTES: u64 = 16 << 10;

/// A producer of this command, as the engine lists it.
#[derive(Deserialize)]
pub(super) struct ListedLoad {
    name: String,
    /// The first and the last of each range of sequences that it has used.
    sequences: Vec<(i64, i64)>,
    time: u64,
    accepted: u64,
    note: Option<String>,
}

/// Where a file came from, and how far it has got.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FileNote {
    /// The end of the file's path, for messages.
    pub title: String,
    /// The label of `--again`.
    pub label: Option<u64>,
    pub places: Vec<FilePlace>,
    /// The rows that have been sent, including those that were refused.
    pub sent: RowsSummary,
    /// How many rows the batches before this one stored.
    pub stored: u64,
    pub is_finished: bool,
    #[serde(default)]
    pub origin: FileOrigin,
    /// How many of the file's first rows are [old](super::latest).
    #[serde(default)]
    pub old_rows: u64,
    /// Whether the user has said which files were loaded without a note.
    #[serde(default)]
    pub follows_answer: bool,
}

/// Hashes of the circumstances in which a file's rows were read.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FileOrigin {
    /// The machine and the token. Another machine has other files under the same paths.
    pub sender: u64,
    /// The file's first [`HEAD_BYTES`], if it has so many.
    pub head: Option<u64>,
    /// All the bytes of a stream, which has no place.
    pub stream: Option<u64>,
    /// The columns that its folders fill.
    pub partition_names: u64,
    /// The values that they give to those.
    pub partition_values: u64,
}

/// A file as it was seen in one place. A note lists these numbers in their order, without their names.
#[derive(Clone, Copy, PartialEq, Deserialize)]
pub(super) struct FilePlace {
    /// A hash of where the file is.
    pub location: u64,
    /// A hash of its bytes.
    pub version: u64,
    /// The time at which those were written.
    pub written: u64,
    #[serde(default)]
    pub length_bytes: u64,
    /// This is higher than for any other file that has been seen there before.
    #[serde(default)]
    pub turn: u64,
}

impl Serialize for FilePlace {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        [self.location, self.version, self.written, self.length_bytes, self.turn].serialize(serializer)
    }
}

/// The point from which a file is sent.
#[derive(Clone)]
pub(super) struct FileRecord {
    /// The name of the file's producer, without an owner.
    pub name: String,
    /// The sequence of its last batch, or zero.
    pub sequence: u64,
    /// The note of that batch, except that `stored` counts the batch too. With no batch, `sent` has only a number of rows.
    pub note: FileNote,
}

/// What one reading of a whole file has found.
#[derive(Default)]
pub(super) struct FileSurvey {
    /// A stream has no place.
    pub place: Option<FilePlace>,
    pub rows: u64,
    /// Those of the records' [traces](RowsSummary::traces) that the file has, and those of their
    /// [versions](FilePlace::version) that it begins with.
    pub traces: HashSet<u64>,
    pub origin: FileOrigin,
    /// The hash of the first row.
    pub first_row: Option<u64>,
}

/// The records of one table.
#[derive(Default)]
pub(super) struct FileRecords {
    /// The records that count for this command, oldest first.
    records: Vec<FileRecord>,
    /// The names of all the records, and of those that this command has begun.
    names: HashSet<String>,
    /// The latest record at each place.
    by_place: HashMap<u64, usize>,
    /// The highest turn at each place, whatever the label.
    turns: HashMap<u64, u64>,
    /// The numbers of first bytes whose hashes the records have.
    pub lengths: BTreeSet<u64>,
    /// The record that the table's last batch belongs to, until this command takes up another file.
    last_written: Option<usize>,
    by_trace: HashMap<u64, Vec<usize>>,
    /// The records that files of this command have turned out to be.
    claimed: HashSet<usize>,
    /// Whether a file that begins with the rows of an older one is taken for that file.
    pub skips_copies: bool,
    /// Whether the table has a key, so that loading a row again does not repeat it.
    pub replaces_rows: bool,
    /// Whether a release before 0.4.0, which made no notes, may have loaded files, and the user has yet to say which.
    pub lacks_notes: bool,
    has_had_loads: bool,
    label: Option<u64>,
}

impl FileNote {
    fn traces(&self) -> impl Iterator<Item = u64> {
        self.sent.traces().chain(self.versions())
    }

    fn versions(&self) -> impl Iterator<Item = u64> {
        self.places.iter().map(|place| place.version).chain(self.origin.stream)
    }

    /// Notes that the file has been seen at `place`.
    pub(super) fn visit(&mut self, place: FilePlace) {
        if !self.places.contains(&place) {
            self.places.retain(|known| known.location != place.location);
            self.places.insert(0, place);
            self.places.truncate(MAX_PLACES);
        }
    }
}

impl FileRecords {
    /// Reads the notes of the `loads`. Under a `label`, only those that have it count.
    pub(super) fn new(loads: &[ListedLoad], label: Option<u64>) -> Self {
        let read = |load: &ListedLoad| {
            let mut note: FileNote = serde_json::from_str(load.note.as_ref()?).ok()?;
            note.stored += load.accepted;
            Some((load.time, FileRecord { name: load.name.clone(), sequence: load.sequences.last()?.1 as u64, note }))
        };
        // Each token that has sent a part of a file has a producer of that name.
        let all = loads.iter().filter_map(read).sorted_by_key(|(time, record)| (*time, record.sequence));
        let latest = all.rev().map(|(_, record)| record).unique_by(|record| record.name.clone()).collect_vec();
        let places = || latest.iter().flat_map(|record| &record.note.places);
        let turns = places().map(|place| (place.location, place.turn)).into_grouping_map().max();
        let lengths = places().map(|place| place.length_bytes).chain([HEAD_BYTES]).collect();
        let names: HashSet<String> = loads.iter().map(|load| load.name.clone()).collect();
        // Release 0.4.0 gave such a load a record of this name, once it had met its file.
        let lacks_note = |load: &ListedLoad| {
            load.note.is_none() && !names.contains(&name_from(load.name.trim_end_matches("-parts")))
        };
        let lacks_notes = loads.iter().any(lacks_note) && !latest.iter().any(|record| record.note.follows_answer);
        let last_name = latest.first().map(|record| record.name.clone());
        let mut records =
            latest.into_iter().filter(|record| label.is_none() || record.note.label == label).collect_vec();
        records.reverse();
        let notes = || records.iter().map(|record| &record.note).enumerate();
        let visits =
            notes().flat_map(|(at, note)| note.places.iter().map(move |place| (place.turn, at, place.location)));
        Self {
            turns,
            lengths,
            last_written: records.iter().rposition(|record| Some(&record.name) == last_name.as_ref()),
            names,
            lacks_notes,
            has_had_loads: !loads.is_empty(),
            by_place: visits.sorted().map(|(_, at, location)| (location, at)).collect(),
            by_trace: notes().flat_map(|(at, note)| note.traces().map(move |trace| (trace, at))).into_group_map(),
            records,
            label,
            ..Self::default()
        }
    }

    /// The numbers of columns by which the records have summed up their rows.
    pub(super) fn widths(&self) -> Vec<usize> {
        self.records.iter().map(|record| record.note.sent.width).unique().collect()
    }

    /// The survey of a file whose bytes are the same as when all of it was sent. Its rows are not read again, since the
    /// table or the options may no longer suit them.
    pub(super) fn untouched(&self, place: FilePlace) -> Option<FileSurvey> {
        let note = &self.records[*self.by_place.get(&place.location)?].note;
        let traces = [note.sent.digest].into();
        let survey =
            || FileSurvey { place: Some(place), rows: note.sent.rows, traces, origin: note.origin, first_row: None };
        (note.is_finished
            && note.places.iter().any(|known| (known.location, known.version) == (place.location, place.version)))
        .then(survey)
    }

    /// Gives the place of a `file` its turn: the one that it has had there, or else the next.
    pub(super) fn number(&self, file: &mut FileSurvey) {
        let mut known = self.own(file).into_iter().flat_map(|at| &self.records[at].note.places);
        if let Some(place) = &mut file.place {
            let next = self.turns.get(&place.location).map_or(0, |turn| turn + 1);
            place.turn = known.find(|known| known.location == place.location).map_or(next, |known| known.turn);
        }
    }

    pub(super) fn has_trace(&self, trace: u64) -> bool {
        self.by_trace.contains_key(&trace)
    }

    /// Whether a `file` begins with the rows that were last loaded from its place.
    pub(super) fn knows(&self, file: &FileSurvey) -> bool {
        self.own(file).is_some()
    }

    /// Sets aside the record that a file is by both its place and its rows. This must be done for all the files of a command
    /// before any is [looked up](Self::find).
    pub(super) fn claim(&mut self, file: &FileSurvey) {
        self.claimed.extend(self.own(file));
    }

    /// For each of a folder's `files`, whether rows of a later file stay as they are, so that its own old rows could replace
    /// them. That file follows it and is passed over, or was loaded after it and has gone.
    pub(super) fn overtaken(&self, files: &[&FileSurvey]) -> Vec<bool> {
        let is_at_place = |file: &FileSurvey, at: usize| {
            self.records[at].note.places.iter().any(|known| file.place.is_some_and(|it| it.location == known.location))
        };
        let found = files.iter().flat_map(|&file| self.sharing_with(file).filter(move |&at| is_at_place(file, at)));
        let found: HashSet<usize> = found.collect();
        let last_gone = (0..self.records.len()).rfind(|at| !found.contains(at));
        let may_start_over = !self.skips_copies && self.label.is_none();
        let mut is_followed = false;
        let judge = |file: &&FileSurvey| {
            let grown_from = self.grown_from(file);
            let is_overtaken = is_followed || grown_from.is_some_and(|at| Some(at) < last_gone);
            is_followed |= self.own(file).is_some() && (grown_from.is_none() || is_overtaken || !may_start_over);
            is_overtaken
        };
        let mut overtaken = files.iter().rev().map(judge).collect_vec();
        overtaken.reverse();
        overtaken
    }

    /// The record from which a file goes on, or `None` if it is new. Fails if it is not clear which of its rows are new.
    pub(super) fn find(&mut self, file: &FileSurvey) -> Result<Option<FileRecord>> {
        let own = self.own(file);
        let others = self.sharing_with(file).filter(|_| own.is_none());
        let related = others.chain(self.latest_at(file)).sorted().dedup().collect_vec();
        let note = |at: usize| &self.records[at].note;
        let beginnings = || related.iter().copied().filter(|&at| file.begins_with(note(at)));
        let unclaimed = beginnings().filter(|at| !self.claimed.contains(at)).max_by_key(|&at| note(at).sent.rows);

        if let Some(at) = own.or(unclaimed) {
            let note = note(at);
            let has_grown = file.rows > note.sent.rows;
            let is_untouched = file.place.is_some_and(|place| note.places.contains(&place));
            // Another file may have replaced the rows that a new export would pass over.
            if self.replaces_rows
                && !note.is_finished
                && self.last_written != Some(at)
                && !self.skips_copies
                && !file.has_bytes_of(note)
            {
                return Ok(None);
            }
            let is_certain = !note.is_finished || own.is_some() && (has_grown && !self.replaces_rows || is_untouched);
            if is_certain || self.skips_copies || self.label.is_some() {
                self.claimed.insert(at);
                return Ok(Some(self.records[at].clone()));
            }
            ensure!(
                has_grown && self.replaces_rows,
                "nothing was loaded, because it {} the {} rows that were loaded from {}. If they are new rows, load it by \
                 itself with --again. If it is that file, moved or written anew, add --skip-copies",
                if has_grown { "begins with" } else { "has just" },
                note.sent.rows,
                note.title
            );
        }
        // Two equal files of one command are two files.
        if self.replaces_rows || beginnings().any(|at| note(at).sent.rows == file.rows) {
            return Ok(None);
        }
        let is_in_doubt = |&at: &usize| {
            Some(at) == self.latest_at(file) && file.may_be_edit_of(note(at))
                || self.label.is_none() && file.resembles(note(at))
                || !self.claimed.contains(&at) && file.has_bytes_of(note(at))
        };
        if let Some(note) = related.iter().copied().rfind(is_in_doubt).map(note) {
            bail!(
                "nothing was loaded, because it may repeat some of the first {} rows of {}, which were sent before. Those \
                 rows have been edited or copied since, or are read differently now, as with another --null or folder. To \
                 go on, restore them, or put just the new rows in a file of their own. To load every row, load the file by \
                 itself with --again",
                note.sent.rows,
                note.title
            );
        }
        Ok(None)
    }

    /// Whether going on from `record` would send a `file` from its start, with rows that it has sent before.
    pub(super) fn sends_again(&self, file: &FileSurvey, record: &FileRecord) -> bool {
        let has_rows_of = |at: usize| self.records[at].note.traces().any(|trace| file.traces.contains(&trace));
        let has_old_rows = self.latest_at(file).is_some_and(has_rows_of) || self.grown_from(file).is_some();
        self.replaces_rows && record.note.sent.rows == 0 && has_old_rows
    }

    /// How many first rows of a `file` that is sent from its start are [old](super::latest). Unless it has just grown, that is
    /// not known, and so all count as old if any may be. One that has taken another's place may have that one's keys, which
    /// matters if it `follows_old_rows`.
    pub(super) fn old_rows(&self, file: &FileSurvey, follows_old_rows: bool) -> u64 {
        let is_repeated = self.label.is_some() && self.has_had_loads;
        match self.grown_from(file) {
            _ if !self.replaces_rows => 0,
            Some(at) if !is_repeated => self.records[at].note.sent.rows,
            _ if is_repeated || self.sharing_with(file).next().is_some() => file.rows,
            _ if follows_old_rows && self.latest_at(file).is_some() => file.rows,
            _ => 0,
        }
    }

    /// Begins the record of a new file. Two commands that do so at once for one `source` choose the same name.
    pub(super) fn begin(&mut self, source: &str, width: usize) -> FileRecord {
        self.last_written = None;
        let mut names = (0_u64..).map(|number| name_from(&format!("{source} {number}")));
        let name = names.find(|name| self.names.insert(name.clone())).expect("the numbers never end");
        FileRecord {
            name,
            sequence: 0,
            note: FileNote { label: self.label, sent: RowsSummary::new(width), ..FileNote::default() },
        }
    }

    /// The records of which a `file` has a trace, some of them several times.
    fn sharing_with(&self, file: &FileSurvey) -> impl Iterator<Item = usize> {
        file.traces.iter().flat_map(|trace| &self.by_trace[trace]).copied()
    }

    /// The record of the finished file that a `file` was before it grew, here or in a place that no file has claimed.
    fn grown_from(&self, file: &FileSurvey) -> Option<usize> {
        let note = |at: usize| &self.records[at].note;
        let moved =
            || self.sharing_with(file).filter(|at| !self.claimed.contains(at) && file.begins_with(note(*at))).max();
        self.own(file).or_else(moved).filter(|&at| note(at).is_finished && file.rows > note(at).sent.rows)
    }

    fn latest_at(&self, file: &FileSurvey) -> Option<usize> {
        self.by_place.get(&file.place?.location).copied()
    }

    fn own(&self, file: &FileSurvey) -> Option<usize> {
        self.latest_at(file).filter(|&at| file.begins_with(&self.records[at].note))
    }
}

impl FileSurvey {
    fn begins_with(&self, note: &FileNote) -> bool {
        self.traces.contains(&note.sent.digest)
    }

    /// Whether this may be the file of a `note` that was made at the same place, and not one that has replaced it.
    fn may_be_edit_of(&self, note: &FileNote) -> bool {
        let is_same_disk =
            self.origin.sender == note.origin.sender || self.origin.head.is_some_and(|it| Some(it) == note.origin.head);
        !note.is_finished && is_same_disk || note.sent.known_rows().any(|row| self.traces.contains(&row))
    }

    /// Whether this begins with all the bytes that the file of a `note` had, however they are read now. Two partitions of one
    /// kind may well have equal files.
    fn has_bytes_of(&self, note: &FileNote) -> bool {
        let is_other_partition = self.origin.partition_names == note.origin.partition_names
            && self.origin.partition_values != note.origin.partition_values;
        !is_other_partition && note.versions().any(|version| self.traces.contains(&version))
    }

    /// Whether this has more in common with the file of a `note` than chance explains. Rows that repeat within that file
    /// prove nothing.
    fn resembles(&self, note: &FileNote) -> bool {
        let singles = || note.sent.sample.iter().filter(|&(_, &is_single)| is_single);
        let shared = singles().filter(|(row, _)| self.traces.contains(row)).count();
        let are_distinct = singles().count() == SAMPLE_ROWS;
        shared >= MIN_SHARED_ROWS && 2 * shared > singles().count()
            || are_distinct && note.sent.ends().any(|pair| self.traces.contains(&pair))
            || note.sent.opening.is_some_and(|opening| self.traces.contains(&opening))
    }
}

/// The name of a producer that the engine remembers for as long as its table may have its rows.
fn name_from(source: &str) -> String {
    format!("load-{:016x}-file", xxh3_64(source.as_bytes()))
}
