//! The vocabulary that every other crate shares: rows, types, tables, the two times and errors.
//!
//! Rows travel as [`Chunk`]s: columns, and a count of copies for each row. Every SQL type is stored in one of two
//! [`Layout`]s whose natural order is the SQL order, so the code that sorts, hashes, merges and packs rows knows
//! nothing of types.

mod binder_version;
mod blanks;
mod chunk;
mod collation;
mod column;
pub mod containment;
pub mod diffs;
mod enum_type;
mod error;
mod grouping;
mod locale;
mod order;
mod packed;
mod prefetch;
mod prefixes;
mod records;
mod resources;
mod resume_point;
mod rule_names;
mod size;
mod strings;
mod table;
mod time;
mod time_limits;
mod types;
mod value;
mod versions;
pub mod work;

pub use binder_version::BinderVersion;
pub use blanks::Blanks;
pub use chunk::{Chunk, Diff, positions_where};
pub use collation::{Alphabet, Collation};
pub use column::{Column, ColumnBuilder};
pub use enum_type::EnumType;
pub use error::{Code, Error, Result};
pub use locale::{DateOrder, Locale};
pub use order::{RowOrder, SortKey};
pub use packed::{Packed, PackedWords, Unpacker, bounds};
pub use prefetch::{prefetch, prefetch_at, prefetch_start};
pub use prefixes::sort_prefixes;
pub use records::KeyedRecords;
pub use resources::{DiskSpace, NodeLiveness, NodeUsage, ProcessResources};
pub use resume_point::ResumePoint;
pub use rule_names::RuleNames;
pub use size::{NARROW_ROW_BYTES, ranges_within, weight};
pub use strings::Strings;
pub use table::{Op, StoredExpr, Table, TableId, ViewId};
pub use time::{ADMISSION_WINDOW, CommitTime, EventTime, is_infinite_time, round_time};
pub use time_limits::{LATENESS_GRACE, TimeLimits};
pub use types::{Element, Field, Layout, Type};
pub use value::{Value, ValueRef, float_to_word, word_to_float};
pub use versions::{VersionVerdict, Versioning};

#[cfg(test)]
mod tests;
