//! Lowers joins of every kind to the physical joins that `pair.rs` and `band.rs` plan.

mod band;
mod block;
mod cases;
mod grouped;
mod in_place;
mod key;
mod matched;
mod order;
mod pair;
mod partial;
mod phases;
mod regroup;
mod window;

pub(super) use self::block::{JoinBlock, JoinPart, JoinStep};
pub(super) use self::key::{Key, take_right_terms};
pub(super) use self::partial::tighten;
pub(crate) use self::regroup::is_unique_on;
pub(super) use self::regroup::regroup_joins;
