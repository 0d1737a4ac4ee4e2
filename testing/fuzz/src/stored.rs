//! Fuzzes the stored formats that can be read through a crate's public interface.

use std::fs;

use deltaflow_log::Log;
use deltaflow_model::{Chunk, Packed};
use deltaflow_wire::Format;

const FORMAT: Format = Format::new("anything", 1);

/// Whatever decodes can be unpacked, and packs again to the same rows.
pub(crate) fn packed(payload: &[u8]) {
    if let Ok(packed) = FORMAT.decode::<Packed>(&FORMAT.seal(payload)) {
        let rows = packed.unpack();
        assert_eq!(FORMAT.decode::<Chunk>(&FORMAT.encode(&rows)).unwrap().checksum(), rows.checksum());
    }
}

pub(crate) fn tick_file(content: &[u8]) {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("ticks")).unwrap();
    fs::write(folder.path().join("ticks/000000000000.ticks"), content).unwrap();
    Log::open(folder.path()).ok();
}
