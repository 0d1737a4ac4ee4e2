//! Names the places in a checkpoint's data files.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Where the pieces of one thing are stored, such as a run's pages, a view's base or an outbox chunk.
pub type Stored = Vec<Extent>;

/// The range of bytes that one piece takes in a data file.
/// Bytes are written once, so on any node an equal extent holds the same piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The file that holds the piece.
    pub file: FileId,
    /// Where the piece begins.
    pub offset: u64,
    /// The size of the whole piece.
    pub bytes: usize,
    /// How many of those bytes, at their end, are the bodies of pages. Loading a part does not read them.
    pub body_bytes: usize,
}

/// The random number after which a data file is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileId(pub u64);

impl Extent {
    /// The range of the whole piece.
    pub fn whole(self) -> Range<u64> {
        self.offset..self.offset + self.bytes as u64
    }

    /// The range of the piece without the bodies of its pages.
    pub fn envelope(self) -> Range<u64> {
        self.offset..self.offset + (self.bytes - self.body_bytes) as u64
    }
}

impl FileId {
    /// The file's name in its folder.
    pub fn name(self) -> String {
        format!("{:016x}.data", self.0)
    }

    /// The id of the file with this `name`, if that is the name of a data file.
    pub fn from_name(name: &str) -> Option<Self> {
        u64::from_str_radix(name.strip_suffix(".data")?, 16).ok().map(Self)
    }
}
