//! The fuzzer's way in to the formats of checkpoints and of what workers say.

use deltaflow_wire::fuzz::{messages, payload};

use crate::checkpoint::manifest::{CheckpointManifest, CheckpointPiece};
use crate::placement::WorkerProtocol;

pub const DECODERS: &[fn(&[u8])] =
    &[payload::<CheckpointManifest>, payload::<CheckpointPiece>, messages::<WorkerProtocol>];
