//! Exposes the log's decoders to the fuzzer.

use deltaflow_wire::fuzz::{messages, payload};

use crate::compaction::Manifest;
use crate::entry::TickEntry;
use crate::ledger::DedupState;
use crate::link::Notices;
use crate::segment::Segment;
use crate::share::Share;

/// One function for each of the log's formats, which decodes arbitrary bytes and must not panic.
pub const DECODERS: &[fn(&[u8])] = &[
    payload::<Segment>,
    payload::<Share>,
    payload::<TickEntry>,
    payload::<Manifest>,
    payload::<DedupState>,
    messages::<Notices>,
];
