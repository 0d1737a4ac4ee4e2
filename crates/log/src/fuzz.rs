//! The fuzzer's way in to the log's formats.

use deltaflow_wire::fuzz::{messages, payload};

use crate::archive::Manifest;
use crate::entry::Entry;
use crate::link::Notices;
use crate::segment::Segment;
use crate::sequencer::ledger::Memory;

pub const DECODERS: &[fn(&[u8])] =
    &[payload::<Segment>, payload::<Entry>, payload::<Manifest>, payload::<Memory>, messages::<Notices>];
