//! Entry points for fuzzing the checkpoint formats and the worker protocol.

use deltaflow_wire::fuzz::{messages, payload};

use crate::checkpoint::manifest::{CheckpointManifest, CheckpointPiece};
use crate::protocol::WorkerProtocol;

/// Functions that each decode arbitrary bytes in one format, and must not panic.
pub const DECODERS: &[fn(&[u8])] =
    &[payload::<CheckpointManifest>, payload::<CheckpointPiece>, messages::<WorkerProtocol>];
