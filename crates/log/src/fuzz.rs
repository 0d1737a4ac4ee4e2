//! The fuzzer's way in to the log's formats.

use deltaflow_wire::fuzz::{messages, payload};

use crate::archive::Manifest;
use crate::entry::Entry;
use crate::link::Notices;
use crate::segment::Segment;
use crate::sequencer::ledger::Memory;
use crate::share::Share;

pub const DECODERS: &[fn(&[u8])] = &[
    payload::<Segment>,
    payload::<Share>,
    payload::<Entry>,
    payload::<Manifest>,
    payload::<Memory>,
    messages::<Notices>,
];
