//! Chooses the producer's name under which a file is sent.
//!
//! The name is a hash of the table's origin and the file's first batch, and of the partition values in its path if they
//! fill columns. A number is added for each file of one command that begins as an earlier one did, and `--again` adds a
//! label. The engine recognises these names whichever token sends them.
//!
//! Invariant: a file that may have been begun under another name is sent under that one, or refused.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batches::{FileBatch, NDJSON};
use super::copies::{HAS_MARKS, again_mark};
use super::layouts::PartitionValues;
use super::oversized::ParquetRange;
use super::queries::BatchQuery;
use crate::producer::UploadOutcome;
use crate::{ApiClient, BatchProducer, BatchUpload};

/// Each question about a sequence waits for a tick, so several are asked at once.
pub(super) const CONCURRENT_QUESTIONS: usize = 16;
pub(super) const LOADED_OTHERWISE: &str = "this file has been loaded before, wholly or in part, with another token, other \
    options or other columns. Use the same ones to carry on, or add --again to load all of it once more";
/// Only a new label makes it certain that no run is loading such a file, or has loaded it, under another name.
const NEEDS_NEW_LABEL: &str = "a column has over 2 GiB in the first 20,000 rows, so this command cannot find out whether \
    the file has been loaded before. If it has not, load it by itself with --again";
const TOO_MANY_NAMES: &str = "the file has many columns, and this release or an earlier one cannot read one of them, so \
    this command cannot find out whether the file has been loaded before. If it has not, load it by itself with --again";
const EQUALS_ANOTHER: &str = "an older file had the same content. If this one is new, move it out and load it by itself \
    with --again. If it is the older file, moved or written anew, add --skip-copies";
const ONE_IS_NEW: &str = "this file equals one in another partition, and only some of those files have been loaded \
    before. Move out those that are new, and load each by itself with --again";

/// The number of digits after the tilde in a token that `CREATE TOKEN` made.
const SECRET_DIGITS: usize = 48;

/// Names the files of one command, and asks the engine what it knows under those names.
pub(super) struct FileNamer {
    client: ApiClient,
    pub table_origin: u64,
    table_width: usize,
    /// The path that takes questions and marks.
    path: String,
    /// What the names begin with. A role's token may use only producers that begin with its own name.
    owner: String,
    /// The label of `--again`.
    pub label: Option<u64>,
    /// Whether this run made up the label, so that no earlier run has used any of the names.
    pub has_new_label: bool,
    /// Whether a file that has the content of an older one is taken for that file.
    pub skips_copies: bool,
    /// The marks of the files that have taken a number so far, by their hash.
    files_by_hash: HashMap<u64, Vec<u64>>,
    /// The hashes under which a file has been found although it would now have another.
    former_hashes: HashSet<u64>,
}

/// What the path of a file says about it.
pub(super) struct FilePlace {
    /// The [mark](super::copies) of this very file.
    pub mark: u64,
    pub partitions: PartitionValues,
    /// Whether the table has a column for any of the partitions.
    pub fills_columns: bool,
}

/// What a file is known by.
#[derive(Clone, Copy)]
pub(super) struct FileName {
    pub hash: u64,
    /// The file's number among those of its command that have this hash, from 1.
    pub copy: usize,
}

impl FileNamer {
    /// Starts with no label.
    pub(super) fn new(client: ApiClient, table: &str, table_origin: u64, table_width: usize) -> Self {
        let owner = client.token().and_then(|token| token.split_once('~')).filter(|(_, it)| it.len() == SECRET_DIGITS);
        Self {
            owner: owner.map(|(name, _)| format!("{name}/")).unwrap_or_default(),
            client,
            table_origin,
            table_width,
            path: BatchQuery { table: table.into(), ..BatchQuery::default() }.path(),
            label: None,
            has_new_label: false,
            skips_copies: false,
            files_by_hash: HashMap::new(),
            former_hashes: HashSet::new(),
        }
    }

    /// Names the file that begins with the batch `first`. `wanted` is as for [`super::batches::read`].
    pub(super) async fn name(&mut self, first: &FileBatch, wanted: &[String], place: &FilePlace) -> Result<FileName> {
        let name = self.choose(first, wanted, place).await?;
        let mut numbered = self.files_by_hash.remove(&name.hash).unwrap_or_default();
        numbered.push(place.mark);
        // A file that was loaded with `--again` used up no number. If it took one now, it or its equal would be loaded once
        // more. Only the first file and this one have not been asked about yet.
        if numbered.len() > 1 && self.label.is_none() {
            for position in [numbered.len() - 1, 0] {
                if self.is_used(FileName { copy: 1, ..name }, None, again_mark(numbered[position])).await? {
                    numbered.remove(position);
                }
            }
        }
        let copy = numbered.len().max(1);
        self.files_by_hash.insert(name.hash, numbered);
        Ok(FileName { copy, ..name })
    }

    async fn choose(&mut self, first: &FileBatch, wanted: &[String], place: &FilePlace) -> Result<FileName> {
        let &FilePlace { mark, ref partitions, fills_columns } = place;
        let seed = self.table_origin;
        ensure!(first.oversized.is_none() || self.label.is_some(), NEEDS_NEW_LABEL);
        let content = match &first.unreadable_whole {
            Some(whole) if first.oversized.is_some() => block_in_place(|| whole.hash_of_slices(seed))?,
            _ => xxh3_64_with_seed(first.whole_body.as_ref().unwrap_or(&first.body), seed),
        };
        let partitioned = with_partitions(content, partitions);
        let own = if fills_columns { partitioned } else { content };
        // Release 0.2.0 ignored partitions, as this one does while the table lacks their columns. And if it could not read
        // all of a file, it went by the columns that had the very names of the table's.
        let narrow = first.unreadable_whole.as_ref().and_then(|_| first.exactly_named_body(wanted));
        let hashes = [own, content, partitioned].into_iter().chain(narrow.map(|body| xxh3_64_with_seed(&body, seed)));
        let names =
            hashes.unique().map(|hash| FileName { hash, copy: self.files_by_hash.get(&hash).map_or(0, Vec::len) + 1 });
        let names = names.collect_vec();
        let own = names[0];
        let is_certain = self.has_new_label || names.len() == 1 && first.unreadable_whole.is_none();
        if is_certain || self.has_loaded(&[own], first).await? {
            return Ok(own);
        }
        ensure!(first.oversized.is_none(), NEEDS_NEW_LABEL);
        for &former in &names[1..] {
            if self.has_loaded(&[former], first).await? {
                // Under its own name this file would be loaded, so it must not push another file off that file's name.
                let is_anothers = fills_columns
                    && !self.skips_copies
                    && self.is_used(former, None, HAS_MARKS).await?
                    && !self.is_used(FileName { copy: 1, ..former }, None, mark).await?;
                ensure!(!is_anothers, EQUALS_ANOTHER);
                self.former_hashes.insert(former.hash);
                return Ok(former);
            }
            // Equal files share out the numbers in their order, so the one that is left without need not be the new one.
            ensure!(!self.former_hashes.contains(&former.hash) || !fills_columns, ONE_IS_NEW);
        }
        if let Some(whole) = &first.unreadable_whole {
            self.check_other_names(first, whole, partitions, own.hash).await?;
        }
        Ok(own)
    }

    /// Fails if a file may have been loaded under another hash than its `own_hash`.
    ///
    /// If the `whole` of its `first` batch cannot be read at once, its hash depends on which of its columns the table has.
    /// So it can change when a column is added or renamed.
    async fn check_other_names(
        &self,
        first: &FileBatch,
        whole: &ParquetRange,
        partitions: &PartitionValues,
        own_hash: u64,
    ) -> Result<()> {
        let seed = self.table_origin;
        let Some(mut hashes) = block_in_place(|| whole.hashes_of_other_columns(seed, self.table_width))? else {
            bail!(TOO_MANY_NAMES)
        };
        if self.label.is_some() {
            // A file is loaded in slices only under a label. If it cannot be read so, it has not been loaded so either.
            hashes.extend(block_in_place(|| whole.hash_of_slices(seed)).ok());
        }
        let hashes = hashes.into_iter().flat_map(|hash| [hash, with_partitions(hash, partitions)]).dedup();
        let names = hashes.filter(|&hash| hash != own_hash).map(|hash| FileName { hash, copy: 1 });
        ensure!(!self.has_loaded(&names.collect_vec(), first).await?, LOADED_OTHERWISE);
        Ok(())
    }

    /// Whether any batch of the file that begins with `first` has been applied under one of these `names`. The first batch
    /// is not enough to ask about, since every row of that may have been refused.
    async fn has_loaded(&self, names: &[FileName], first: &FileBatch) -> Result<bool> {
        let questions = names.iter().cartesian_product(1..=first.batches_to_ask_about);
        let answers = stream::iter(questions).map(|(&name, sequence)| self.is_used(name, self.label, sequence));
        answers.buffer_unordered(CONCURRENT_QUESTIONS).try_any(std::future::ready).await
    }

    /// The producer of the file that has this `name`, whose last batch had this `sequence`.
    pub(super) fn producer(&self, name: FileName, label: Option<u64>, sequence: u64) -> BatchProducer {
        let label = label.map_or(String::new(), |label| format!("-{label}"));
        let copy = if name.copy > 1 { format!("-copy{}", name.copy) } else { String::new() };
        BatchProducer::at(self.client.clone(), format!("{}load-{:016x}{label}{copy}", self.owner, name.hash), sequence)
    }

    /// Whether a batch or a mark has used this sequence.
    pub(super) async fn is_used(&self, name: FileName, label: Option<u64>, sequence: u64) -> Result<bool> {
        // A batch of no rows uses up no sequence, but conflicts with one that is used.
        self.send_nothing(self.producer(name, label, sequence), self.path.clone()).await
    }

    /// Uses up a sequence of the producer that has no label.
    pub(super) async fn mark(&self, name: FileName, sequence: u64) -> Result<()> {
        self.send_nothing(self.producer(name, None, sequence), format!("{}op=mark", self.path)).await.map(drop)
    }

    /// Returns whether the producer's sequence had been used.
    async fn send_nothing(&self, producer: BatchProducer, path: String) -> Result<bool> {
        match producer.offer_again(&BatchUpload { path, content_type: NDJSON, body: Default::default() }).await? {
            UploadOutcome::Conflict | UploadOutcome::AppliedLongAgo => Ok(true),
            UploadOutcome::Applied(receipt) => Ok(receipt.duplicate),
            UploadOutcome::Refused(problem) => bail!(problem.message),
            UploadOutcome::TooLarge(refusal) => Err(refusal),
        }
    }
}

/// The hash of a file whose content has the hash `content`, and whose rows also hold the values of its `partitions`.
fn with_partitions(content: u64, partitions: &PartitionValues) -> u64 {
    if partitions.is_empty() {
        return content;
    }
    xxh3_64_with_seed(&serde_json::to_vec(partitions).expect("strings have a form in JSON"), content)
}
