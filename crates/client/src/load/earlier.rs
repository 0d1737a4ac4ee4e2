//! Recognises the files that releases up to 0.3.0 loaded, so that each gets a [record](super::records).
//!
//! Those releases made no notes. A file's producer was `load-HASH[-LABEL][-copyN]`, with a hash of its first batch, and each
//! batch's sequence was its position. Of a batch that went in parts, the first part to be applied had that sequence, and the
//! others had a second producer. Release 0.3.0 also used up a *mark*, from the path and the time of each finished file.
//!
//! Invariant: only sequences that have been used are offered again, so nothing here applies a row.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use itertools::Itertools;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use super::batches::{FileBatch, MAX_BATCH_ROWS};
use super::inputs::LoadInput;
use super::layouts::PartitionValues;
use super::parts;
use super::records::{FileRecords, ListedLoad, name_from};
use super::sender::FileSender;
use crate::BatchUpload;
use crate::producer::UploadOutcome;

/// Batches have sequences below this.
const FIRST_MARK: i64 = 1 << 60;
/// The marks of files have sequences from this on.
const FIRST_FILE_MARK: i64 = 1 << 62;

/// The loads of earlier releases that have no record yet.
#[derive(Default)]
pub(super) struct EarlierLoads {
    /// By hash, the name of each load and the sequence of its last batch.
    open: HashMap<u64, BTreeMap<String, u64>>,
    /// The last sequence of the producer of each load's parts.
    last_parts: HashMap<String, u64>,
    /// The hash of the file that has each mark.
    marks: HashMap<i64, u64>,
    /// The hashes that have marks.
    marked: HashSet<u64>,
    /// The hashes that a file has been recognised by although they leave out its partitions.
    taken_without_partitions: HashSet<u64>,
}

/// The name for a file's record, and how many of its rows an earlier release sent.
pub(super) type Adoption = (String, u64);

impl EarlierLoads {
    /// Picks them out of all the `loads`. Under a `label`, only those that have it count.
    pub(super) fn new(loads: &[ListedLoad], records: &FileRecords, label: Option<u64>) -> Self {
        let mut earlier = Self::default();
        for ListedLoad { name, sequences, .. } in loads.iter().filter(|load| load.note.is_none()) {
            let mut words = name.split('-').skip(1);
            let Some(hash) = words.next().and_then(|hash| u64::from_str_radix(hash, 16).ok()) else { continue };
            if label.is_some() && words.next().and_then(|word| word.parse().ok()) != label {
                continue;
            }
            let ends = || sequences.iter().flat_map(|&(first, last)| [first, last]);
            for mark in ends().filter(|&sequence| sequence >= FIRST_FILE_MARK) {
                earlier.marks.insert(mark, hash);
                earlier.marked.insert(hash);
            }
            let Some(last) = ends().filter(|sequence| (1..FIRST_MARK).contains(sequence)).max() else { continue };
            let known = match name.strip_suffix("-parts") {
                Some(name) => earlier.last_parts.entry(name.into()).or_default(),
                None if records.has_name(&name_from(name)) => continue,
                None => earlier.open.entry(hash).or_default().entry(name.clone()).or_default(),
            };
            *known = (last as u64).max(*known);
        }
        earlier
    }

    pub(super) fn has_marks(&self) -> bool {
        !self.marks.is_empty()
    }

    /// The name for the record of `input`, if its mark shows that all of it has been loaded.
    pub(super) fn adopt_marked(&mut self, input: &LoadInput, sender: &FileSender) -> Result<Option<String>> {
        let Some(identity) = input.identity()? else { return Ok(None) };
        let mark = FIRST_FILE_MARK | (xxh3_64(identity.as_bytes()) >> 2) as i64;
        let Some(&hash) = self.marks.get(&mark) else { return Ok(None) };
        let Some(batch) = sender.reading.batches(input)?.next().transpose()? else { return Ok(None) };
        let partitions = input.written_partitions()?;
        let is_marked = |&content: &u64| [content, with_partitions(content, &partitions)].contains(&hash);
        // Some tools give every file the same time, so another may have had this mark.
        if content_hashes(&batch, sender).is_ok_and(|contents| !contents.iter().any(is_marked)) {
            return Ok(None);
        }
        let name = self.furthest(hash).map_or_else(|| format!("{hash} {mark}"), |(name, _)| name);
        Ok(Some(self.close(hash, &name)))
    }

    /// Recognises `input` by its first batch. Fails if it begins as a file that was loaded, but may not be that file.
    pub(super) async fn adopt(
        &mut self,
        input: &LoadInput,
        sender: &FileSender,
        skips_copies: bool,
    ) -> Result<Option<Adoption>> {
        if self.open.is_empty() && self.taken_without_partitions.is_empty() {
            return Ok(None);
        }
        let mut batches = block_in_place(|| sender.reading.batches(input))?;
        let Some(mut batch) = block_in_place(|| batches.next()).transpose()? else { return Ok(None) };
        let contents = block_in_place(|| content_hashes(&batch, sender))?;
        let partitions = input.written_partitions()?;
        let partitioned = contents.iter().map(|&content| with_partitions(content, &partitions));
        let found = partitioned.chain(contents.iter().copied()).find_map(|hash| Some((hash, self.furthest(hash)?)));
        let grown =
            if found.is_none() { self.find_shorter(&mut batch, &partitions, sender.table_origin) } else { None };
        let has_grown = grown.is_some();
        let Some((hash, (name, last))) = found.or(grown) else {
            ensure!(
                !contents.iter().any(|hash| self.taken_without_partitions.contains(hash)),
                "nothing was loaded, because it equals a file in another partition, and an earlier release loaded only one \
                 of them. Move out the one that is new, and load it by itself with --again"
            );
            return Ok(None);
        };
        ensure!(
            skips_copies || !has_grown && !self.marked.contains(&hash),
            "nothing was loaded, because it begins as a file that an earlier release loaded. If its rows are new, load it by \
             itself with --again. If it is that file, moved or written anew, add --skip-copies"
        );

        let changed = "nothing was loaded, because an earlier release loaded a file that began alike, but had other rows, \
            other options or other columns. Put the new rows in a file of their own. To load every row, load the file by \
            itself with --again";
        // Those releases also sent the lines that have only separators.
        let mut rows_before = 0;
        for _ in 1..last {
            rows_before += batch.rows_among(batch.rows);
            batch = block_in_place(|| batches.next()).context(changed)??;
        }
        let rows = self.rows_sent_of(&batch, &name, last, sender).await?.context(changed)?;
        if contents.contains(&hash) && !sender.query.defaults.is_empty() {
            self.taken_without_partitions.insert(hash);
        }
        Ok(Some((self.close(hash, &name), (rows_before + batch.rows_among(rows)) as u64)))
    }

    /// Finds the load of a text that had only some of the rows of this `first` batch, and cuts the batch down to those.
    fn find_shorter(
        &self,
        first: &mut FileBatch,
        partitions: &PartitionValues,
        seed: u64,
    ) -> Option<(u64, (String, u64))> {
        let mut hasher = Xxh3::with_seed(seed);
        let mut hashed_bytes = 0;
        for (rows, &row_end) in first.ends.iter().enumerate().skip(1) {
            // The text may have ended before, within or after the end of its last line.
            let earliest = row_end.saturating_sub(2).max(hashed_bytes);
            for end in earliest..=first.body.len().min(row_end + 1) {
                hasher.update(&first.body[std::mem::replace(&mut hashed_bytes, end)..end]);
                for hash in [with_partitions(hasher.digest(), partitions), hasher.digest()] {
                    if let Some(load @ (_, 1)) = self.furthest(hash) {
                        first.body.truncate(end);
                        first.rows = rows;
                        return Some((hash, load));
                    }
                }
            }
        }
        None
    }

    /// How many rows of `batch` the load of this `name` sent as its `last` batch, or `None` if it sent others.
    async fn rows_sent_of(
        &self,
        batch: &FileBatch,
        name: &str,
        last: u64,
        sender: &FileSender,
    ) -> Result<Option<usize>> {
        let was_sent = async |name: &str, sequence, body: Bytes| -> Result<bool> {
            for path in sender.query.former_paths(&body) {
                let upload = BatchUpload { path, content_type: batch.content_type, body: body.clone() };
                if let UploadOutcome::Applied(_) = sender.producer(name, sequence).offer_again(&upload).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let before_parts = last * MAX_BATCH_ROWS as u64;
        let last_part = self.last_parts.get(name).copied().filter(|&part| part > before_parts);
        if last_part.is_none() && batch.oversized.is_none() {
            for body in [batch.body.clone()].into_iter().chain(batch.former_bodies(&sender.reading.columns)) {
                if was_sent(name, last, body).await? {
                    return Ok(Some(batch.rows));
                }
            }
        }
        let mut rows_sent = 0;
        for (sequence, part) in (before_parts + 1..).zip(parts::as_sent_earlier(batch)?) {
            let (rows, body) = part?;
            rows_sent += rows;
            let is_last = match last_part {
                Some(last_part) => sequence == last_part && was_sent(&format!("{name}-parts"), sequence, body).await?,
                None => was_sent(name, last, body).await?,
            };
            if is_last {
                return Ok(Some(rows_sent));
            }
        }
        Ok(None)
    }

    fn furthest(&self, hash: u64) -> Option<(String, u64)> {
        self.open.get(&hash)?.iter().max_by_key(|&(_, last)| last).map(|(name, &last)| (name.clone(), last))
    }

    /// Takes a load, and returns the name for its record.
    fn close(&mut self, hash: u64, name: &str) -> String {
        if let Some(mut loads) = self.open.remove(&hash) {
            loads.remove(name);
            self.open.extend((!loads.is_empty()).then_some((hash, loads)));
        }
        name_from(name)
    }
}

/// Every hash that a release may have made of a file's `first` batch. Some went by just the columns that the table had.
fn content_hashes(first: &FileBatch, sender: &FileSender) -> Result<Vec<u64>> {
    let seed = sender.table_origin;
    let columns = &sender.reading.columns;
    let bodies = first.whole_body.iter().chain([&first.body]).cloned().chain(first.former_bodies(columns));
    let mut hashes = bodies.map(|body| xxh3_64_with_seed(&body, seed)).collect_vec();
    if let Some(whole) = &first.unreadable_whole {
        let Some(others) = whole.hashes_of_other_columns(seed, columns.len())? else {
            bail!(
                "nothing was loaded, because it has too many columns to find out whether an earlier release loaded it. If \
                 none did, load it by itself with --again"
            )
        };
        hashes.extend(others.into_iter().chain(whole.hash_of_slices(seed).ok()));
    }
    Ok(hashes)
}

fn with_partitions(content: u64, partitions: &PartitionValues) -> u64 {
    if partitions.is_empty() {
        return content;
    }
    xxh3_64_with_seed(&serde_json::to_vec(partitions).expect("strings have a form in JSON"), content)
}
