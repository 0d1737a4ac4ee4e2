//! Turns SQL text and a catalog into statements, by PostgreSQL's rules for names, types and errors.
//!
//! [`parse()`] needs no catalog. Each statement of a script is then bound, with [`Parsed::bind`], against the catalog
//! that the one before it left.
//!
//! Invariant: whatever the text, the result is an error or a well-typed, uncorrelated relation of bounded height.

mod algebra;
mod bind;
mod budget;
mod copy;
mod define;
mod dispatch;
mod errors;
mod live_query;
mod names;
mod operator_command;
mod parse;
mod settings;
mod show;
mod source;
mod spans;
mod statement;
mod system;
mod types;
mod write;

pub use algebra::skipping_errors;
pub use copy::{CopyIn, Quotes, Spelling};
pub use define::{Rebinding, bind_stored_text, follow_new_columns, rebind, review_limits};
pub use dispatch::CatalogUse;
pub use live_query::{bind_live_query, widths_read};
pub use operator_command::{AuditKind, OperatorCommand, SESSION_IDS};
pub use parse::{Parsed, parse, parse_within};
pub use settings::{MAX_STALENESS, Settings, parse_staleness};
pub use statement::{
    Control, CursorCommand, CursorDeclaration, Description, Invocation, Issue, Resuming, SelectSource, Statement,
    Subscribed,
};
pub use write::{Verb, WriteEffect, WriteStatement};
