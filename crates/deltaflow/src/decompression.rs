//! Holds librdkafka to [`KafkaLimits`] where it has no setting for that, and has it read exactly the records of a batch.
//!
//! It expands a batch of gzip or LZ4 to any size, and any number of zstd batches in one fetch. So `build.rs` links with
//! `--wrap`, which sends the library's calls of a function `f` to `__wrap_f` here, and ours of `__real_f` to the original.
//! A wrapper either gives the library all the records that a batch [declares](RecordBatchHeader), or fails as the original may.
//!
//! The functions are internal to librdkafka 2.16, so `Cargo.toml` pins `rdkafka-sys` to one version. Before changing that,
//! compare these signatures with its `rdgz.h`, `rdkafka_lz4.h`, `rdkafka_zstd.h`, `snappy.h`, `rdbuf.h` and
//! `rdkafka_fetcher.h`, and see that `rdkafka_msgset_reader.c` still computes a batch's checksum before it reads the rest.

#![allow(unsafe_code, reason = "only a foreign function can come between the library and its decompression")]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::io::{self, Read};
use std::{ptr, slice};

use deltaflow_connectors::KafkaLimits;
use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;

use crate::record_batch::{RecordBatchHeader, has_data_after_lz4_end, lz4_expanded_bytes};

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
/// The code for LZ4 in the second byte of a batch's attributes.
const LZ4_CODEC: u8 = 3;

/// What is known of the batch that the library is reading.
#[derive(Clone, Copy)]
enum CurrentBatch {
    /// Nothing is known, as in the formats from before Kafka 0.11, which declare nothing.
    Unchecked,
    Declared(RecordBatchHeader),
    /// It is not compressed, and its records are not as it declares.
    Damaged,
}

thread_local! {
    /// Whether this thread serves a consumer's connection.
    static HAS_FETCHED: Cell<bool> = const { Cell::new(false) };
    static CURRENT_BATCH: Cell<CurrentBatch> = const { Cell::new(CurrentBatch::Unchecked) };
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
    fn __real_rd_kafka_snappy_uncompress(input: *const u8, input_bytes: usize, output: *mut u8) -> c_int;
    fn __real_rd_kafka_snappy_java_uncompress(
        input: *const u8,
        input_bytes: usize,
        output_bytes: *mut usize,
        message: *mut c_char,
        message_bytes: usize,
    ) -> *mut c_void;
    fn __real_rd_slice_crc32(slice: *mut c_void) -> u32;
    fn __real_rd_slice_crc32c(slice: *mut c_void) -> u32;
    fn rd_kafka_snappy_uncompressed_length(input: *const u8, input_bytes: usize, output_bytes: *mut usize) -> bool;
    fn rd_slice_peeker(slice: *const c_void, start: *mut *mut u8) -> usize;
}

/// The library passes no header to its decompression, but it computes each batch's checksum just before.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_slice_crc32c(checked: *mut c_void) -> u32 {
    CURRENT_BATCH.set(CurrentBatch::Unchecked);
    let mut start = ptr::null_mut();
    // SAFETY: this is the library's own argument.
    let bytes = unsafe { rd_slice_peeker(checked, &raw mut start) };
    // SAFETY: so is this.
    let checksum = unsafe { __real_rd_slice_crc32c(checked) };
    // A producer's batch may lie in several buffers, but the answer to a fetch is in one.
    if !HAS_FETCHED.get() || bytes == 0 {
        return checksum;
    }
    // SAFETY: the library has allocated these bytes, and has yet to make records of them.
    let batch = unsafe { slice::from_raw_parts_mut(start, bytes) };
    let Some((header, records)) = batch.split_first_chunk() else { return checksum };
    let header = RecordBatchHeader::parse(header);
    if header.is_compressed_or_control || header.declared_bytes(records) == Some(records.len()) {
        CURRENT_BATCH.set(CurrentBatch::Declared(header));
    } else {
        // Only decompression can fail so that a source refuses the batch, so this sends it there.
        batch[1] |= LZ4_CODEC;
        CURRENT_BATCH.set(CurrentBatch::Damaged);
    }
    checksum
}

/// This is the checksum of the older formats.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_slice_crc32(checked: *mut c_void) -> u32 {
    CURRENT_BATCH.set(CurrentBatch::Unchecked);
    // SAFETY: this is the library's own argument.
    unsafe { __real_rd_slice_crc32(checked) }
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
        gzip_expands_too_far(batch).is_ok_and(|is_too_large| !is_too_large).then_some(batch)
    };
    let Some(member) = member else { return ptr::null_mut() };
    let Ok(member_bytes) = c_int::try_from(member.len()) else { return ptr::null_mut() };
    // SAFETY: this is a buffer and its length, which the library only reads, and only during the call. On success it
    // has allocated the output and written its size.
    unsafe {
        let output = __real_rd_gz_decompress(member.as_ptr(), member_bytes, output_bytes);
        if !output.is_null() {
            let Some(bytes) = keep_declared(output, *output_bytes as usize) else { return ptr::null_mut() };
            *output_bytes = bytes as u64;
        }
        output
    }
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
    let limit = KafkaLimits::current().batch_bytes;
    if matches!(CURRENT_BATCH.get(), CurrentBatch::Damaged)
        || has_data_after_lz4_end(batch)
        || batch.len() > limit / MAX_LZ4_RATIO && lz4_expanded_bytes(batch) > limit
    {
        return BAD_COMPRESSION;
    }
    // SAFETY: these are the library's own arguments.
    let error = unsafe {
        __real_rd_kafka_lz4_decompress(broker, has_proper_checksum, offset, input, input_bytes, output, output_bytes)
    };
    if error != 0 {
        return if error == BAD_MESSAGE { BAD_COMPRESSION } else { error };
    }
    // SAFETY: on success the library has allocated the output and written its size.
    unsafe {
        let Some(bytes) = keep_declared(*output, *output_bytes) else { return BAD_COMPRESSION };
        *output_bytes = bytes;
    }
    0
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
            let Some(bytes) = keep_declared(*output, *output_bytes) else { return BAD_COMPRESSION };
            *output_bytes = bytes;
        }
        error
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_snappy_uncompress(input: *const u8, input_bytes: usize, output: *mut u8) -> c_int {
    let mut bytes = 0;
    // SAFETY: these are the library's own arguments. On success it has filled `output`, whose size the input states.
    unsafe {
        let error = __real_rd_kafka_snappy_uncompress(input, input_bytes, output);
        let is_damaged = error == 0
            && rd_kafka_snappy_uncompressed_length(input, input_bytes, &raw mut bytes)
            && declared_bytes(slice::from_raw_parts(output, bytes)) != Some(bytes);
        if is_damaged { -rustix::io::Errno::IO.raw_os_error() } else { error }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_snappy_java_uncompress(
    input: *const u8,
    input_bytes: usize,
    output_bytes: *mut usize,
    message: *mut c_char,
    message_bytes: usize,
) -> *mut c_void {
    // SAFETY: these are the library's own arguments. On success it has allocated the output and written its size. After
    // a failure it reads the message, which has room for at least its terminator.
    unsafe {
        *message = 0;
        // Some linkers send this function's call for each of its chunks to the wrapper above, and a chunk is not a batch.
        let batch = CURRENT_BATCH.replace(CurrentBatch::Unchecked);
        let output = __real_rd_kafka_snappy_java_uncompress(input, input_bytes, output_bytes, message, message_bytes);
        CURRENT_BATCH.set(batch);
        if !output.is_null() {
            let Some(bytes) = keep_declared(output, *output_bytes) else { return ptr::null_mut() };
            *output_bytes = bytes;
        }
        output
    }
}

/// The library calls this to send a fetch, once it has handled the answer to the last.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_broker_fetch_toppars(broker: *mut c_void, now: i64) -> c_int {
    HAS_FETCHED.set(true);
    FETCHED_ZSTD_BYTES.set(0);
    // SAFETY: these are the library's own arguments.
    unsafe { __real_rd_kafka_broker_fetch_toppars(broker, now) }
}

/// Shortens the expanded records of the current batch to those that it declares. If they are damaged, it frees them and
/// returns `None`.
///
/// # Safety
///
/// `records` must be a buffer of `bytes` bytes that the library has allocated, and that nothing else will free on a failure.
unsafe fn keep_declared(records: *mut c_void, bytes: usize) -> Option<usize> {
    // SAFETY: the caller has promised both.
    unsafe {
        let declared_bytes = declared_bytes(slice::from_raw_parts(records.cast(), bytes));
        if declared_bytes.is_none() {
            rdkafka_sys::rd_kafka_mem_free(ptr::null_mut(), records);
        }
        declared_bytes
    }
}

fn declared_bytes(records: &[u8]) -> Option<usize> {
    match CURRENT_BATCH.get() {
        CurrentBatch::Unchecked => Some(records.len()),
        CurrentBatch::Declared(header) => header.declared_bytes(records),
        CurrentBatch::Damaged => None,
    }
}

/// Whether a batch of gzip is larger than the limit once it is decoded.
fn gzip_expands_too_far(batch: &[u8]) -> io::Result<bool> {
    let limit = KafkaLimits::current().batch_bytes;
    Ok(batch.len() > limit / MAX_GZIP_RATIO
        && io::copy(&mut GzDecoder::new(batch).take(limit as u64 + 1), &mut io::sink())? > limit as u64)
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
