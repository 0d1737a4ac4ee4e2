//! Joins of every kind, built from the one physical join in `pair.rs`.

mod block;
mod key;
mod order;
mod pair;
mod partial;
mod window;

pub(super) use self::block::{JoinBlock, JoinPart, JoinStep};
pub(super) use self::key::{Key, take_right_terms};
pub(super) use self::partial::tighten;
