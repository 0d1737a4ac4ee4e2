//! Holds what operators remember, and says how it is laid out in memory and in a checkpoint's files.
//!
//! ```text
//!  operator ── apply ──▶ Arrangement ──▶ ArrangementReader ── before(time) ──▶ Snapshot ──▶ lookup, scan
//!                             ▲                                                    │
//!                             └──────── StateImage ◀── a checkpoint's files ◀──────┘
//! ```
//!
//! An arrangement is a differential trace whose batches are lists of [`Run`]s. A run holds bit-packed rows, sorted by a
//! rank of their key, and is read many keys at a time. `journal/arrangements.md` gives the reasons.
//!
//! Invariant: nothing here knows an operator, a worker or a plan. Each module uses only those before it in this order:
//! `format` and `memory`, `run`, `snapshot`, `trace`, and then `arrangement`. `saved` needs only `run`.

mod arrangement;
mod cache_limit;
mod format;
mod key_memo;
mod memory;
mod run;
mod saved;
mod size;
mod slab;
mod snapshot;
mod stream;
mod table;
mod tick_gaps;
mod trace;

pub use arrangement::Arrangement;
pub use arrangement::cache::TouchedRows;
pub use arrangement::reader::ArrangementReader;
pub use arrangement::revise::{HeldRows, KeyRevision};
pub use cache_limit::CacheLimit;
pub use format::rank::KeyRank;
pub use format::{Groups, Picks, Sorted, StateFormat, StateKind};
pub use key_memo::{KeyMemo, Memo};
pub use memory::disk::{Lease, PageFile, Spilled};
pub use memory::{BufferCharge, Charge, MemoryBudget, RowSetAccounts};
pub use run::Run;
pub use run::cursor::MergeCursor;
pub use run::directory::{Membership, RunDirectory, StripeVersion};
pub use run::lane::WalkDirection;
pub use run::mark::RowMark;
pub use run::page::Page;
pub use saved::extent::{Extent, FileId, Stored};
pub use saved::finder::{DirectoryLoader, PageIndexes, SavedStripe};
pub use saved::image::{StateImage, StatePiece, StoredState};
pub use saved::leases::Leases;
pub use saved::ledger::PieceLedger;
pub use saved::load::cut_short;
pub use saved::page_block::{BlockContents, PageBlock, PageHeaders};
pub use saved::save::{DataFiles, FileClass, PIECE_BYTES, PieceSaver};
pub use size::StateSize;
pub use snapshot::gaps::KnownGaps;
pub use snapshot::neighbours::{NeighbourRequest, Neighbourhoods};
pub use snapshot::ranges::RowCut;
pub use snapshot::walk::{RowWalk, WalkedRow};
pub use snapshot::{Found, Snapshot};
pub use stream::writer::StreamWriter;
pub use table::{KeyGroup, KeyId, TableSizes};
pub use tick_gaps::TickGaps;
pub use trace::merge_thread::{MERGES_AT_ONCE, merge_thread_busy};

/// About how many rows an operator handles before the worker may turn to another: enough to amortize the fixed cost of
/// a chunk, and few enough to stay in cache. It is a [weight](deltaflow_model::weight), so for wide rows it is 2 MiB.
pub const PIECE_WEIGHT: usize = 8192;
