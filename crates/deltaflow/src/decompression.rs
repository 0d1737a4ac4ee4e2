//! Holds librdkafka to [`KafkaLimits`] where it has no setting for that, and keeps it from reading only part of a batch.
//!
//! It expands a batch of gzip or LZ4 to any size, and any number of zstd batches in one fetch. So `build.rs` links with
//! `--wrap`, which sends the library's calls of a function `f` to `__wrap_f` here, and ours of `__real_f` to the original.
//! A wrapper either calls the original with the same records, or fails as the original may.
//!
//! The functions are internal to librdkafka 2.16, so `Cargo.toml` pins `rdkafka-sys` to one version. Before changing that,
//! compare these signatures with its `rdgz.h`, `rdkafka_lz4.h`, `rdkafka_zstd.h` and `rdkafka_fetcher.h`.

#![allow(unsafe_code, reason = "only a foreign function can come between the library and its decompression")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io::{self, Read};
use std::{ptr, slice};

use deltaflow_connectors::KafkaLimits;
use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;
use lz4_flex::frame::FrameDecoder;

/// `RD_KAFKA_RESP_ERR__BAD_COMPRESSION`, for which a source refuses the batch.
const BAD_COMPRESSION: c_int = -198;
/// `RD_KAFKA_RESP_ERR__BAD_MSG`, which the library gives if anything follows a batch's frame of LZ4.
const BAD_MESSAGE: c_int = -199;
/// `RD_KAFKA_RESP_ERR__TIMED_OUT`, which our consumers ignore. As after any error in a batch, the library drops the rest
/// of what it has fetched from that partition, and fetches it again.
const TIMED_OUT: c_int = -185;
/// How many times each format can expand its input. A batch that is too small to pass the limit is not measured.
const MAX_GZIP_RATIO: usize = 1032;
const MAX_LZ4_RATIO: usize = 255;
/// The bytes with which each member of a gzip stream begins. They may also occur within a member.
const GZIP_MAGIC: [u8; 3] = [0x1f, 0x8b, 8];

thread_local! {
    /// What the zstd batches of this thread's last fetch have expanded to. Each connection has a thread of its own.
    static FETCHED_ZSTD_BYTES: Cell<usize> = const { Cell::new(0) };
}

unsafe extern "C" {
    fn __real_rd_gz_decompress(input: *const u8, input_bytes: c_int, output_bytes: *mut u64) -> *mut c_void;
    fn __real_rd_kafka_lz4_decompress(
        broker: *mut c_void,
        has_proper_checksum: c_int,
        offset: i64,
        input: *mut u8,
        input_bytes: usize,
        output: *mut *mut c_void,
        output_bytes: *mut usize,
    ) -> c_int;
    fn __real_rd_kafka_zstd_decompress(
        broker: *mut c_void,
        input: *mut u8,
        input_bytes: usize,
        output: *mut *mut c_void,
        output_bytes: *mut usize,
    ) -> c_int;
    fn __real_rd_kafka_broker_fetch_toppars(broker: *mut c_void, now: i64) -> c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_gz_decompress(
    input: *const u8,
    input_bytes: c_int,
    output_bytes: *mut u64,
) -> *mut c_void {
    // SAFETY: the library passes a buffer and its length.
    let batch = unsafe { slice::from_raw_parts(input, input_bytes as usize) };
    let joined;
    let member = if batch.windows(GZIP_MAGIC.len()).skip(1).any(|bytes| bytes == GZIP_MAGIC) {
        joined = join_gzip_members(batch);
        joined.as_deref()
    } else {
        // The library takes some headers that our decoder does not, so a batch that cannot be measured is refused.
        expands_too_far(batch, MAX_GZIP_RATIO, GzDecoder::new).is_ok_and(|is_too_large| !is_too_large).then_some(batch)
    };
    let Some(member) = member else { return ptr::null_mut() };
    let Ok(member_bytes) = c_int::try_from(member.len()) else { return ptr::null_mut() };
    // SAFETY: this is a buffer and its length, which the library only reads, and only during the call.
    unsafe { __real_rd_gz_decompress(member.as_ptr(), member_bytes, output_bytes) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_lz4_decompress(
    broker: *mut c_void,
    has_proper_checksum: c_int,
    offset: i64,
    input: *mut u8,
    input_bytes: usize,
    output: *mut *mut c_void,
    output_bytes: *mut usize,
) -> c_int {
    // SAFETY: the library passes a buffer and its length.
    let batch = unsafe { slice::from_raw_parts(input, input_bytes) };
    // The library repairs the checksum of the oldest format, which our decoder refuses.
    if has_data_after_lz4_end(batch) || expands_too_far(batch, MAX_LZ4_RATIO, Lz4Decoder::new).unwrap_or(false) {
        return BAD_COMPRESSION;
    }
    // SAFETY: these are the library's own arguments.
    let error = unsafe {
        __real_rd_kafka_lz4_decompress(broker, has_proper_checksum, offset, input, input_bytes, output, output_bytes)
    };
    if error == BAD_MESSAGE { BAD_COMPRESSION } else { error }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_zstd_decompress(
    broker: *mut c_void,
    input: *mut u8,
    input_bytes: usize,
    output: *mut *mut c_void,
    output_bytes: *mut usize,
) -> c_int {
    if FETCHED_ZSTD_BYTES.get() > KafkaLimits::current().fetch_bytes {
        return TIMED_OUT;
    }
    // SAFETY: these are the library's own arguments, and on success it has written the size.
    unsafe {
        let error = __real_rd_kafka_zstd_decompress(broker, input, input_bytes, output, output_bytes);
        if error == 0 {
            FETCHED_ZSTD_BYTES.set(FETCHED_ZSTD_BYTES.get() + *output_bytes);
        }
        error
    }
}

/// The library calls this to send a fetch, once it has handled the answer to the last.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_broker_fetch_toppars(broker: *mut c_void, now: i64) -> c_int {
    FETCHED_ZSTD_BYTES.set(0);
    // SAFETY: these are the library's own arguments.
    unsafe { __real_rd_kafka_broker_fetch_toppars(broker, now) }
}

/// Whether `batch` is larger than the limit once it is decoded.
fn expands_too_far<'a, R: Read>(
    batch: &'a [u8],
    max_ratio: usize,
    decoder: impl FnOnce(&'a [u8]) -> R,
) -> io::Result<bool> {
    let limit = KafkaLimits::current().batch_bytes;
    Ok(batch.len() > limit / max_ratio
        && io::copy(&mut decoder(batch).take(limit as u64 + 1), &mut io::sink())? > limit as u64)
}

/// Decodes all that the library would, whereas a [`FrameDecoder`] reports the end of the data at each empty block.
struct Lz4Decoder<'a>(FrameDecoder<&'a [u8]>);

impl<'a> Lz4Decoder<'a> {
    fn new(frame: &'a [u8]) -> Self {
        Self(FrameDecoder::new(frame))
    }
}

impl Read for Lz4Decoder<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let unread_bytes = self.0.get_ref().len();
            let bytes = self.0.read(buffer)?;
            if bytes > 0 || self.0.get_ref().len() == unread_bytes {
                return Ok(bytes);
            }
        }
    }
}

/// Whether a frame of LZ4 has data after an empty, uncompressed block. A broker takes that block for the frame's end, so
/// it has not checked what the library would read beyond it. It does read past a compressed one within a record.
fn has_data_after_lz4_end(frame: &[u8]) -> bool {
    const UNCOMPRESSED: u32 = 1 << 31;
    let Some(&flags) = frame.get(4) else { return false };
    let bytes_if = |flag: u8, bytes: usize| if flags & flag == 0 { 0 } else { bytes };
    // The header may have the content's size and a dictionary's id, and each block may have a checksum.
    let mut at = 7 + bytes_if(0x08, 8) + bytes_if(0x01, 4);
    let mut follows_empty_block = false;
    while let Some(header) = frame.get(at..).and_then(<[u8]>::first_chunk) {
        let header = u32::from_le_bytes(*header);
        match header {
            0 => break,
            UNCOMPRESSED => follows_empty_block = true,
            // A compressed block of one byte has only a token, and no data.
            1 => {}
            _ if follows_empty_block => return true,
            _ => {}
        }
        at += 4 + (header & !UNCOMPRESSED) as usize + bytes_if(0x10, 4);
    }
    false
}

/// Compresses the members of a gzip stream again as one, since a broker accepts several and the library reads only the
/// first. Returns `None` if they are damaged, empty or larger than the limit. Like a broker, it ignores other bytes
/// that follow them.
fn join_gzip_members(mut rest: &[u8]) -> Option<Vec<u8>> {
    let limit = KafkaLimits::current().batch_bytes as u64;
    let mut joined = GzEncoder::new(Vec::new(), Compression::fast());
    let mut bytes = 0;
    while bytes <= limit && rest.starts_with(&GZIP_MAGIC) {
        bytes += io::copy(&mut GzDecoder::new(&mut rest).take(limit + 1 - bytes), &mut joined).ok()?;
    }
    // The library ends the process if a batch expands to nothing.
    joined.finish().ok().filter(|_| (1..=limit).contains(&bytes))
}
