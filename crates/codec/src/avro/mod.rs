//! Reads Avro's binary encoding into JSON, and writes rows in it.
//!
//! A source turns each Avro record into the JSON that it stands for, and then decodes that like any other record. So
//! columns are matched, values are checked and change events are read in one way for both encodings.
//!
//! Invariant: no schema and no record makes this panic, recurse without bound, or produce more than the caller allows.

mod read;
mod schema;
mod write;

pub(crate) use self::read::MICRO_DURATION_PREFIX;
pub use self::schema::{AvroSchema, sends_text_as_bytes};
pub use self::write::AvroRowWriter;

#[cfg(test)]
mod tests;
