//! The fuzzer's way in to the formats of checkpoints and of what workers say.

use deltaflow_wire::fuzz::{messages, payload};

use crate::checkpoint::manifest::{Manifest, Piece};
use crate::placement::Control;

pub const DECODERS: &[fn(&[u8])] = &[payload::<Manifest>, payload::<Piece>, messages::<Control>];
