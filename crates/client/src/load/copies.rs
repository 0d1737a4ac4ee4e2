//! Tells a file that was loaded before from a new file that has the same content.
//!
//! The two have one [name](super::naming), so none of the new file's rows is applied. To notice that, the command leaves
//! two *marks*, which are sequences that no batch uses, for each file that it has finished. One is derived from where the
//! file is and when it was written. The other says that the name has such marks, which those of release 0.2.0 lack.
//! A third mark names the table, so that the engine can forget the file once that table no longer has its rows.
//!
//! Invariant: the second mark is made after the first, so a run that is killed never makes a file look like a copy.

use std::collections::HashMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use super::inputs::LoadInput;
use super::naming::{CONCURRENT_QUESTIONS, FileName, FileNamer};

/// The sequence that says that a name has marks. Batches count from 1.
pub(super) const HAS_MARKS: u64 = 0;
/// The sequence that names a file's table is this plus the table's origin. The log knows this number too.
const TABLE_MARK: u64 = 1 << 60;

/// A file that the command has read to its end.
pub(super) struct FinishedFile<'a> {
    pub input: &'a LoadInput,
    pub name: FileName,
    pub mark: u64,
    /// Whether this run applied any of its rows.
    pub was_applied: bool,
}

/// The sequence that stands for this very file. It is far beyond those of batches.
pub(super) fn mark_of(input: &LoadInput) -> Result<u64> {
    Ok(1 << 62 | xxh3_64(input.identity()?.as_bytes()) >> 2)
}

/// The sequence that says that the file with this `mark` has been loaded with `--again`.
pub(super) fn again_mark(mark: u64) -> u64 {
    mark ^ 1
}

impl FinishedFile<'_> {
    /// The name that holds the file's own mark. The file's number among equal ones changes as others come and go.
    fn shared_name(&self) -> FileName {
        FileName { copy: 1, ..self.name }
    }
}

/// Marks the `files` as loaded, apart from those that were passed over only because an older file had the same content.
/// Returns those, unless the `namer` skips copies, so that they count as loaded too.
pub(super) async fn mark_or_find<'a>(namer: &FileNamer, files: &[FinishedFile<'a>]) -> Result<Vec<&'a LoadInput>> {
    let judges = !namer.skips_copies && namer.label.is_none() && files.iter().any(|file| !file.was_applied);
    let look_up = async |file: &FinishedFile<'_>| -> Result<[bool; 2]> {
        let is_known = judges && namer.is_used(file.shared_name(), None, file.mark).await?;
        let is_copy = judges && !is_known && !file.was_applied && namer.is_used(file.name, None, HAS_MARKS).await?;
        Ok([is_known, is_copy])
    };
    let answers: Vec<[bool; 2]> = stream::iter(files).map(look_up).buffered(CONCURRENT_QUESTIONS).try_collect().await?;

    // If a folder that held the equal files `b` and `c` gains `a`, the third name goes to `c`. Its rows stand in for `a`'s.
    let mut stand_ins = HashMap::<u64, usize>::new();
    for (file, &[is_known, _]) in files.iter().zip(&answers) {
        *stand_ins.entry(file.name.hash).or_default() += usize::from(is_known && file.was_applied);
    }
    let mut copies = Vec::new();
    let mut unmarked = Vec::new();
    for (file, [is_known, is_copy]) in files.iter().zip(answers) {
        let stand_ins = stand_ins.entry(file.name.hash).or_default();
        if is_copy && *stand_ins == 0 {
            copies.push(file.input);
        } else if !is_known || file.was_applied {
            *stand_ins -= usize::from(is_copy);
            unmarked.push(Ok(file));
        }
    }

    let mark = async |file: &FinishedFile<'_>| {
        namer.mark(file.shared_name(), file.mark).await?;
        match namer.label {
            None => namer.mark(file.name, HAS_MARKS).await,
            Some(_) => namer.mark(file.shared_name(), again_mark(file.mark)).await,
        }
    };
    stream::iter(unmarked).try_for_each_concurrent(CONCURRENT_QUESTIONS, mark).await?;
    let name_table = |file: &FinishedFile<'_>| namer.mark(file.shared_name(), TABLE_MARK + namer.table_origin);
    stream::iter(files).map(Ok).try_for_each_concurrent(CONCURRENT_QUESTIONS, name_table).await?;
    Ok(copies)
}
