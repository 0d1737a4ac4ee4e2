//! The fuzzer's way in to the log's formats.

use deltaflow_wire::fuzz::{messages, payload};

use crate::compaction::Manifest;
use crate::entry::TickEntry;
use crate::ledger::DedupState;
use crate::link::Notices;
use crate::segment::Segment;
use crate::share::Share;

pub const DECODERS: &[fn(&[u8])] = &[
    payload::<Segment>,
    payload::<Share>,
    payload::<TickEntry>,
    payload::<Manifest>,
    payload::<DedupState>,
    messages::<Notices>,
];
