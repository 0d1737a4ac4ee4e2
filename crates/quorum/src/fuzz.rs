//! Entry points for fuzzing the formats of the stores and the witnesses.

use deltaflow_wire::fuzz::messages;

use crate::blobs::StoreProtocol;
use crate::ticks::ledger_file::{FORMAT, replay};
use crate::ticks::protocol::WitnessProtocol;

/// The parsers of the two protocols' messages.
pub const DECODERS: &[fn(&[u8])] = &[messages::<StoreProtocol>, messages::<WitnessProtocol>];

/// Replays `bytes` as a ledger file, and again with each line sealed as a valid entry, as if entries had been lost or
/// repeated.
pub fn ledger_file(bytes: &[u8]) {
    replay(bytes).ok();
    let entries = bytes.split(|&byte| byte == b'\n').map(|payload| FORMAT.seal(payload));
    replay(&Vec::from_iter(entries.flat_map(|sealed| [&(sealed.len() as u32).to_le_bytes(), &*sealed].concat()))).ok();
}
