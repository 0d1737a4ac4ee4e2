//! The form in which a checkpoint saves state.
//!
//! The checkpoint owns the folder, the manifest and the envelopes. It hands [images](image::StateImage) to a
//! [saver](save::PieceSaver), puts what that returns in its manifest, and later has that [load] them.

pub(crate) mod extent;
pub(crate) mod finder;
pub(crate) mod image;
pub(crate) mod leases;
pub(crate) mod ledger;
pub(crate) mod load;
pub(crate) mod page_block;
pub(crate) mod save;
