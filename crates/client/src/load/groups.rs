//! Reads and hashes a file's rows ahead of their sending, and joins its batches into groups that go in one request.
//!
//! A request waits for a tick however few rows it has, and the next must follow it. Since a group is applied as one batch, its
//! members are in flight together, and yet none can be applied without those before it.
//!
//! Invariant: as for a batch, where a group ends depends only on the file's rows, and not on timing.

use std::iter::Peekable;

use anyhow::Result;
use bytes::Bytes;
use deltaflow_codec::decode::MAX_ROWS;
use itertools::Itertools;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::batches::ENOUGH_BYTES;
use super::rows::FileRows;
use super::summary::{KeyHash, MALFORMED, ValueHasher};

/// This many rows go batch by batch. A file or an option that is wrong usually shows among them.
const UNGROUPED_ROWS: usize = 100_000;
/// How many groups may be hashed, or wait, while one is read and two are sent. Hashing takes about as long as sending.
const GROUPS_AHEAD: usize = 2;

/// One batch of a file.
pub(super) struct HashedBatch {
    pub rows: FileRows,
    pub hashes: Vec<u64>,
    /// The key of each row, if some rows may have to be left out.
    pub keys: Vec<Result<KeyHash, String>>,
}

/// Consecutive batches of a file.
pub(super) struct BatchGroup {
    /// The last may be the failure to read on.
    pub batches: Vec<Result<HashedBatch>>,
    /// The body of all their rows, if there are several batches, and no row is malformed or may have to be left out.
    body: Option<Bytes>,
}

/// The groups of a file, in order.
pub(super) struct GroupReader(mpsc::Receiver<JoinHandle<BatchGroup>>);

impl GroupReader {
    /// Reads `batches` on another thread, and hashes the first `width` columns of each group on a further one.
    pub(super) fn start(
        batches: impl Iterator<Item = Result<FileRows>> + Send + 'static,
        hasher: ValueHasher,
        width: usize,
        needs_keys: bool,
    ) -> Self {
        let (queue, groups) = mpsc::channel(GROUPS_AHEAD);
        spawn_blocking(move || {
            let mut batches = batches.take_while_inclusive(Result::is_ok).peekable();
            let mut rows_read = 0;
            while let Some(first) = batches.next() {
                let group = if rows_read < UNGROUPED_ROWS { vec![first] } else { fill(first, &mut batches) };
                rows_read += group.iter().flatten().map(|batch| batch.rows).sum::<usize>();
                let hasher = hasher.clone();
                if queue
                    .blocking_send(spawn_blocking(move || BatchGroup::of(group, &hasher, width, needs_keys)))
                    .is_err()
                {
                    break;
                }
            }
        });
        Self(groups)
    }

    pub(super) async fn next(&mut self) -> Result<Option<BatchGroup>> {
        let Some(hashing) = self.0.recv().await else { return Ok(None) };
        Ok(Some(hashing.await?))
    }
}

/// The `first` batch, and as many of the `following` as a gateway takes with it.
fn fill(
    first: Result<FileRows>,
    following: &mut Peekable<impl Iterator<Item = Result<FileRows>>>,
) -> Vec<Result<FileRows>> {
    let mut rows = 0;
    let mut bytes = 0;
    let mut fits = |batch: &Result<FileRows>| {
        let Ok(FileRows { rows: more, whole: Some(body), .. }) = batch else { return false };
        rows += more;
        bytes += body.len();
        rows <= MAX_ROWS && bytes <= ENOUGH_BYTES
    };
    let has_room = fits(&first);
    let mut group = vec![first];
    if has_room {
        group.extend(following.peeking_take_while(fits));
    }
    group
}

impl BatchGroup {
    /// The content type and the body of all the rows, and their hashes, if they can go together and are at most `max_rows`.
    pub(super) fn together(&self, max_rows: u64) -> Option<(&'static str, Bytes, Vec<u64>)> {
        let body = self.body.clone()?;
        let batches = || self.batches.iter().flatten();
        let hashes = Vec::from_iter(batches().map(|batch| &batch.hashes[..])).concat();
        (1..=max_rows).contains(&(hashes.len() as u64)).then_some((batches().next()?.rows.content_type, body, hashes))
    }

    fn of(batches: Vec<Result<FileRows>>, hasher: &ValueHasher, width: usize, needs_keys: bool) -> Self {
        let hashed = |rows: FileRows| {
            let hashes = hasher.hashes(&rows, &[width])?.concat();
            let keys = if needs_keys { hasher.keys(&rows)? } else { Vec::new() };
            Ok(HashedBatch { rows, hashes, keys })
        };
        let batches = Vec::from_iter(batches.into_iter().map(|rows| hashed(rows?)));
        let sound = batches.iter().flatten().filter(|batch| !batch.hashes.contains(&MALFORMED));
        let sound = Vec::from_iter(sound.map(|batch| &batch.rows));
        let is_joinable = !needs_keys && sound.len() > 1 && sound.len() == batches.len();
        Self { body: is_joinable.then(|| FileRows::joined_body(sound, 0..usize::MAX)), batches }
    }
}
