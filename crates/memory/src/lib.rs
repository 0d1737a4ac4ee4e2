//! The tree of reservations that divides one process's memory.
//!
//! ```text
//! the process        MemoryTree     its resident size, less what can go to disk, plus what has just been granted
//! └ a class          MemoryClass    such as statements or connections, each with a limit and an assured part
//!   └ a holder       MemoryHolder   a limited token, which leaves as much free as it holds
//!     └ a guard      Reservation    which travels with the data, and gives its bytes back when it is dropped
//! ```
//!
//! The limits of the classes add up to more than the budget, so that any one use can have much of it. The root keeps them
//! from all having that at once. It goes by a measurement, since a sum of estimates misses the allocator's slack and whatever
//! nobody thought of counting. See `journal/one-tree-of-reservations.md`.
//!
//! Invariants: a reservation that is refused takes nothing. A class can always have its assured part, so a full process
//! still takes input and can be told to drop what fills it.

mod class;
mod long_rows;
mod reservation;
#[cfg(test)]
mod tests;
mod tree;

pub use class::{MemoryClass, NODE_BYTES};
pub use long_rows::LongRowTurns;
pub use reservation::{MemoryHolder, NoRoom, Reservation};
pub use tree::{LEAST_BUDGET_BYTES, MemoryTree};
