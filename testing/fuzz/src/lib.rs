//! Feeds arbitrary bytes to every parser that faces a client, a peer or a disk.
//!
//! Invariant: no input makes a target panic, or costs more than [`cost`] allows. `cargo xtask fuzz TARGET` searches
//! for one that does. `testing/fuzz/corpus/TARGET` holds a few inputs to start from and each one that ever did, which
//! `cargo test` replays.
//!
//! A fuzzer can't forge a checksum, so the targets for our own formats begin behind it.

pub mod cost;
mod server;
mod sql;
mod stored;
mod values;

use deltaflow_codec::fuzz as codec;

/// A fuzz target, which panics if the input exposes a bug.
pub type Target = fn(&[u8]);

/// Every target, by the name of its folder in the corpus.
pub const TARGETS: [(&str, Target); 16] = [
    ("ndjson", |body| sql::each_table(|table, op| codec::ndjson(body, table, op))),
    ("csv", |body| sql::each_table(|table, op| codec::csv(body, table, op))),
    ("arrow", |body| sql::each_table(|table, op| codec::arrow(body, table, op))),
    ("sql", sql::script),
    ("sql-repeats", sql::repeats),
    ("text-values", values::text),
    ("binary-values", values::binary),
    ("http", server::http),
    ("postgres", server::postgres),
    ("frames", deltaflow_wire::fuzz::frames),
    ("packed", stored::packed),
    ("tick-file", stored::tick_file),
    ("ledger-file", deltaflow_quorum::fuzz::ledger_file),
    ("log-formats", |bytes| one_of(deltaflow_log::fuzz::DECODERS, bytes)),
    ("quorum-formats", |bytes| one_of(deltaflow_quorum::fuzz::DECODERS, bytes)),
    ("cluster-formats", |bytes| one_of(deltaflow_cluster::fuzz::DECODERS, bytes)),
];

/// Runs one of `targets`, which the input's first byte selects.
fn one_of(targets: &[Target], bytes: &[u8]) {
    if let Some((&choice, rest)) = bytes.split_first() {
        targets[usize::from(choice) % targets.len()](rest);
    }
}
