//! Lowers joins of every kind to the one physical join that `pair.rs` plans.

mod block;
mod key;
mod order;
mod pair;
mod partial;
mod regroup;
mod window;

pub(super) use self::block::{JoinBlock, JoinPart, JoinStep};
pub(super) use self::key::{Key, take_right_terms};
pub(super) use self::partial::tighten;
pub(super) use self::regroup::regroup_joins;
