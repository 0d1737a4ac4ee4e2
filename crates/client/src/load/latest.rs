//! Leaves out the rows that an old row replaces, when a command sends rows to a table with a key once more.
//!
//! A row is *old* if an earlier command may have sent it. The table then has its values already, and to send an earlier row
//! of its key would take that key back until the old row has followed. A command can end at any moment in between.
//!
//! Invariant: no row is sent if an old row of its key comes later in the command. See `journal/a-failed-load-undoes-nothing.md`.

use std::collections::HashMap;

use anyhow::{Result, bail};

use super::inputs::LoadInput;
use super::rows::FileReading;
use super::summary::{KeyHash, ValueHasher};

/// A row's place in a command: the number of its file, and its own number in that file.
pub(super) type PlaceInCommand = (usize, u64);

/// The last old row of each key.
#[derive(Default)]
pub(super) struct LatestOldRows(HashMap<KeyHash, PlaceInCommand>);

impl LatestOldRows {
    /// Reads the first `old_rows` of the `input` that has this number. The files must come in their order. This blocks.
    ///
    /// The key of a malformed row is not known, so it is an error unless the command `skips_bad_rows`.
    pub(super) fn read(
        &mut self,
        (file, input): (usize, &LoadInput),
        old_rows: u64,
        reading: &FileReading,
        hasher: &ValueHasher,
        skips_bad_rows: bool,
    ) -> Result<()> {
        let mut numbers = 0..old_rows;
        let mut batches = reading.rows(input)?;
        while !numbers.is_empty()
            && let Some(rows) = batches.next()
        {
            for (key, row) in hasher.keys(&rows?)?.into_iter().zip(&mut numbers) {
                match key {
                    Ok(key) => _ = self.0.insert(key, (file, row)),
                    Err(_) if skips_bad_rows => {}
                    Err(fault) => bail!(
                        "row {}: {}. Mend the file or add --skip-bad-rows, and run this again",
                        row + 1,
                        fault.replace(char::is_control, " ")
                    ),
                }
            }
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether an old row replaces the one that has this `key` and this `place`.
    pub(super) fn replaces(&self, key: &KeyHash, place: PlaceInCommand) -> bool {
        self.0.get(key).is_some_and(|&latest| place < latest)
    }
}
