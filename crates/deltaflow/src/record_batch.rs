//! Checks the framing of a Kafka record batch, which neither a broker nor librdkafka does in full.
//!
//! The library takes each record's length and offset on trust, and reads on past the batch's last record. So a batch that a
//! broker has accepted could give it records with the offsets of later ones, or a record that it waits at for ever.
//!
//! Invariant: a batch that follows the format passes whole, even if compaction has removed some or all of its records.

/// The bytes from a batch's attributes, where its checksum begins, to its first record.
const HEADER_BYTES: usize = 40;
/// The flag in the header of a block of LZ4 that is not compressed.
const UNCOMPRESSED: u32 = 1 << 31;

/// What a batch declares about its records.
#[derive(Clone, Copy)]
pub(crate) struct RecordBatchHeader {
    /// Whether the records are compressed, or are a broker's own markers.
    pub is_compressed_or_control: bool,
    /// The batch's last offset, relative to its first.
    last_offset: i64,
    count: i64,
}

impl RecordBatchHeader {
    pub(crate) fn parse(header: &[u8; HEADER_BYTES]) -> Self {
        let int = |at: usize| i32::from_be_bytes(std::array::from_fn(|byte| header[at + byte])).into();
        Self { is_compressed_or_control: header[1] & 0x27 != 0, last_offset: int(2), count: int(36) }
    }

    /// How many bytes of `records` belong to the batch, which ends with the record that has its last offset. Returns
    /// `None` if a record is malformed or missing, or if its offset goes back or lies beyond the batch.
    pub(crate) fn declared_bytes(self, records: &[u8]) -> Option<usize> {
        let mut rest = records;
        let mut next_offset = 0;
        let mut count = 0;
        while !rest.is_empty() && (count == 0 || next_offset <= self.last_offset) {
            // A record has its length, attributes, time, offset, key and value. Its headers, which follow, are not checked.
            let mut record = field(&mut rest)?.get(1..)?;
            varint(&mut record)?;
            next_offset = varint(&mut record).filter(|offset| (next_offset..=self.last_offset).contains(offset))? + 1;
            field(&mut record)?;
            field(&mut record)?;
            count += 1;
        }
        (count >= self.count).then_some(records.len() - rest.len())
    }
}

/// Whether a frame of LZ4 has data after an empty, uncompressed block. A broker takes that block for the frame's end, so
/// it has not checked what the library would read beyond it. It does read past a compressed one within a record.
pub(crate) fn has_data_after_lz4_end(frame: &[u8]) -> bool {
    // A compressed block of one byte has only a token, and no data.
    let headers = lz4_blocks(frame).map(|(header, _)| header);
    headers.skip_while(|&header| header != UNCOMPRESSED).any(|header| header != UNCOMPRESSED && header != 1)
}

/// The most that a frame of LZ4 expands to, which is exact if it is valid. This only adds up lengths, since a decoder may
/// give up at something that the library's takes, such as a match at a distance of zero.
pub(crate) fn lz4_expanded_bytes(frame: &[u8]) -> usize {
    let mut bytes = 0;
    for (header, mut block) in lz4_blocks(frame) {
        if header & UNCOMPRESSED != 0 {
            bytes += block.len();
            continue;
        }
        // A token has the lengths of the literals that follow it and of a match, which the last token lacks.
        while let Some(&token) = block.split_off_first() {
            let literal_bytes = lz4_length(token >> 4, &mut block);
            bytes += literal_bytes;
            let Some(after_distance) = block.get(literal_bytes + 2..) else { break };
            block = after_distance;
            bytes += 4 + lz4_length(token & 15, &mut block);
        }
    }
    bytes
}

/// The header and the data of each block of a frame.
fn lz4_blocks(frame: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    let flags = frame.get(4).copied().unwrap_or(0);
    let bytes_if = move |flag: u8, bytes: usize| if flags & flag == 0 { 0 } else { bytes };
    // The frame's header may have the content's size and a dictionary's id, and each block may have a checksum.
    let mut at = 7 + bytes_if(0x08, 8) + bytes_if(0x01, 4);
    std::iter::from_fn(move || {
        let (header, rest) = frame.get(at..)?.split_first_chunk()?;
        let header = u32::from_le_bytes(*header);
        let block = &rest[..rest.len().min((header & !UNCOMPRESSED) as usize)];
        at += 4 + block.len() + bytes_if(0x10, 4);
        (header != 0).then_some((header, block))
    })
}

/// Reads the rest of a length whose first four bits are in a token.
fn lz4_length(in_token: u8, block: &mut &[u8]) -> usize {
    let mut length = usize::from(in_token);
    let mut goes_on = in_token == 15;
    while goes_on && let Some(&byte) = block.split_off_first() {
        length += usize::from(byte);
        goes_on = byte == u8::MAX;
    }
    length
}

/// Reads a length and that many bytes. A length of -1 stands for null.
fn field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    match varint(bytes)? {
        -1 => Some(&[]),
        length => bytes.split_off(..usize::try_from(length).ok()?),
    }
}

/// Reads a signed number as the library does, with 64 bits even where a broker keeps only 32.
fn varint(bytes: &mut &[u8]) -> Option<i64> {
    let mut bits = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let &byte = bytes.split_off_first()?;
        bits |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((bits >> 1) as i64 ^ -((bits & 1) as i64));
        }
    }
    None
}
