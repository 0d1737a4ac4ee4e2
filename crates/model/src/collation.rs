//! The collations that a text can have.
//!
//! Invariant: all of them sort by code points and find only the same bytes equal, so no storage or index depends on one.
//! They differ only in which characters have a case and belong to a class. See `journal/unicode-case-and-classes.md`.

use serde::{Deserialize, Serialize};

/// A collation that `COLLATE` can name, other than the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Collation {
    /// `"C"`.
    C,
    /// `"POSIX"`, which acts as `"C"` does.
    Posix,
    /// `ucs_basic`, which acts as `"C"` does.
    UcsBasic,
    /// `pg_c_utf8`, which acts as the default does.
    CUtf8,
}

/// The characters that have a case, and that count as letters, spaces or punctuation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Alphabet {
    /// Only those of ASCII. Releases before 0.5.0 had no other.
    #[default]
    Ascii,
    /// All that Unicode gives such properties.
    Unicode,
}

impl Collation {
    /// Every collation.
    pub const ALL: [Self; 4] = [Self::C, Self::Posix, Self::UcsBasic, Self::CUtf8];

    /// The name in SQL, without quotes.
    pub fn name(self) -> &'static str {
        match self {
            Self::C => "C",
            Self::Posix => "POSIX",
            Self::UcsBasic => "ucs_basic",
            Self::CUtf8 => "pg_c_utf8",
        }
    }

    /// The OID that PostgreSQL gives the collation.
    pub fn oid(self) -> i64 {
        match self {
            Self::C => 950,
            Self::Posix => 951,
            Self::UcsBasic => 962,
            Self::CUtf8 => 811,
        }
    }

    /// The characters whose case and class it knows.
    pub fn alphabet(self) -> Alphabet {
        if self == Self::CUtf8 { Alphabet::Unicode } else { Alphabet::Ascii }
    }
}
