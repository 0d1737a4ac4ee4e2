//! The fuzzer's way in to the stores' and the witnesses' formats.

use deltaflow_wire::fuzz::messages;

use crate::blobs::StoreProtocol;
use crate::ticks::ledger_file::{FORMAT, replay};
use crate::ticks::protocol::WitnessProtocol;

pub const DECODERS: &[fn(&[u8])] = &[messages::<StoreProtocol>, messages::<WitnessProtocol>];

/// As it stands, and again with each line made into a whole entry, as if some had been lost or repeated.
pub fn ledger_file(bytes: &[u8]) {
    replay(bytes).ok();
    let entries = bytes.split(|&byte| byte == b'\n').map(|payload| FORMAT.seal(payload));
    replay(&Vec::from_iter(entries.flat_map(|sealed| [&(sealed.len() as u32).to_le_bytes(), &*sealed].concat()))).ok();
}
