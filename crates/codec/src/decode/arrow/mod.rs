//! Reads an Arrow IPC stream.
//!
//! Arrow's own stream reader believes the sizes that a message claims. So we walk the messages ourselves, and hand one
//! to Arrow only once its types are flat and its claims have been paid for from the batch's quota.

mod convert;

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_buffer::Buffer;
use arrow_ipc::reader::{read_dictionary, read_record_batch};
use arrow_ipc::{CompressionType, Message, RecordBatch as BatchHeader};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};
use flatbuffers::VerifierOptions;

use super::builder::BatchBuilder;
use super::limits::MAX_BYTES;
use super::quota::Quota;

/// The marker before each message's length. Streams from before Arrow 0.15 lack it.
const CONTINUATION: [u8; 4] = [0xff; 4];
/// How many times its own size a message header may appear to be, since its parts can refer to the same bytes
/// repeatedly. Ordinary writers share only small tables of offsets.
const HEADER_EXPANSION: usize = 8;
/// The estimated time to set up one buffer, however small the buffer is.
const BUFFER_NANOS: usize = 500;
/// The offset of the byte in an LZ4 frame that gives the size of the frame's blocks.
const LZ4_BLOCK_DESCRIPTOR: usize = 5;

/// Reads a whole Arrow IPC stream, which is a schema followed by dictionaries and record batches, into `builder`.
pub(super) fn read(mut stream: Bytes, builder: &mut BatchBuilder<'_>) -> Result<()> {
    let first = next_metadata(&mut stream)?.ok_or_else(|| malformed("it is empty"))?;
    let mut reader = ArrowReader::new(message(&first)?, builder)?;
    while let Some(metadata) = next_metadata(&mut stream)? {
        let message = message(&metadata)?;
        let body = Buffer::from(take(&mut stream, message.bodyLength())?);
        reader.read(message, &body, builder)?;
    }
    if stream.is_empty() { Ok(()) } else { Err(malformed("it goes on after its end marker")) }
}

/// The state that carries over from one message of a stream to the next.
struct ArrowReader {
    schema: SchemaRef,
    /// The table column that each field of the schema fills, or `None` if the field is ignored.
    columns: Vec<Option<usize>>,
    dictionaries: HashMap<i64, ArrayRef>,
    /// The size of all the dictionaries that have been read.
    dictionary_bytes: usize,
}

impl ArrowReader {
    fn new(first: Message<'_>, builder: &BatchBuilder<'_>) -> Result<Self> {
        let header = first.header_as_schema().ok_or_else(|| malformed("it does not begin with a schema"))?;
        if !header.endianness().equals_to_target_endianness() {
            return Err(malformed("its byte order is not this machine's"));
        }
        let schema = arrow_ipc::convert::try_fb_to_schema(header).map_err(malformed)?;
        if let Some(field) = schema.fields().iter().find(|field| !convert::is_readable(field.data_type())) {
            return Err(convert::mismatch(field.name(), field.data_type(), "any SQL type"));
        }
        let columns = builder.match_names(schema.fields().iter().map(|field| field.name()))?;
        // A period is stored as its count since 1970.
        let is_period = |field: &Field| field.extension_type_name() == Some("pandas.period");
        if let Some((field, _)) =
            schema.fields().iter().zip(&columns).find(|(it, column)| column.is_some() && is_period(it))
        {
            let message = format!("column \"{}\" has periods of pandas; convert them to times or texts", field.name());
            return Err(Error::new(Code::BadRow, message));
        }
        let fields = schema.fields().iter().map(|field| unvalidated_field(field));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        Ok(Self { schema, columns, dictionaries: HashMap::new(), dictionary_bytes: 0 })
    }

    fn read(&mut self, message: Message<'_>, body: &Buffer, builder: &mut BatchBuilder<'_>) -> Result<()> {
        let version = message.version();
        if let Some(dictionary) = message.header_as_dictionary_batch() {
            let header = dictionary.data().ok_or_else(|| malformed("a dictionary has no data"))?;
            self.dictionary_bytes += charge_for_buffers(header, body, &mut builder.quota)?;
            if dictionary.isDelta() {
                // Arrow copies the whole dictionary to add to it.
                builder.quota.spend_nanos(self.dictionary_bytes)?;
            }
            return read_dictionary(body, dictionary, &self.schema, &mut self.dictionaries, &version)
                .map_err(malformed);
        }
        let header = message.header_as_record_batch().ok_or_else(|| malformed("a message is not a record batch"))?;
        charge_for_buffers(header, body, &mut builder.quota)?;
        let batch = read_record_batch(body, header, self.schema.clone(), &self.dictionaries, None, &version);
        let batch = batch.map_err(malformed)?;
        builder.open_rows(batch.num_rows())?;
        let mut wanted = self.columns.iter().zip(batch.columns()).filter_map(|(&column, array)| Some((column?, array)));
        wanted.try_for_each(|(column, array)| convert::append(array, column, builder))
    }
}

/// Replaces string views with binary views in a type. Arrow would check every string view for UTF-8, and a million
/// views may all refer to one long string. We check each view ourselves, after charging it to the quota.
fn unvalidated(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View => DataType::BinaryView,
        DataType::Dictionary(keys, values) => DataType::Dictionary(keys.clone(), Box::new(unvalidated(values))),
        DataType::List(item) => DataType::List(Arc::new(unvalidated_field(item))),
        DataType::LargeList(item) => DataType::LargeList(Arc::new(unvalidated_field(item))),
        other => other.clone(),
    }
}

fn unvalidated_field(field: &Field) -> Field {
    field.clone().with_data_type(unvalidated(field.data_type()))
}

/// Charges a message's buffers to the quota before they are decompressed, and returns their decompressed size in bytes.
fn charge_for_buffers(header: BatchHeader<'_>, body: &[u8], quota: &mut Quota) -> Result<usize> {
    // Refuse counts that would make Arrow allocate or loop without bound.
    let mut lengths = header.nodes().into_iter().flatten().map(|node| node.length()).chain([header.length()]);
    let buffer_count = header.buffers().map_or(0, |buffers| buffers.len());
    let is_within = |most: usize| move |count: i64| (0..=most as i64).contains(&count);
    if !lengths.all(is_within(MAX_BYTES))
        || !header.variadicBufferCounts().into_iter().flatten().all(is_within(buffer_count))
    {
        return Err(malformed("it claims an impossible number of values"));
    }
    let is_lz4 = header.compression().is_some_and(|it| it.codec() == CompressionType::LZ4_FRAME);
    let mut total_bytes = 0;
    for buffer in header.buffers().into_iter().flatten() {
        let stored = body.get(buffer.offset() as usize..).and_then(|rest| rest.get(..buffer.length() as usize));
        let stored = stored.ok_or_else(|| malformed("a buffer lies outside its message"))?;
        // A compressed buffer begins with its length once decompressed, or with -1 if it was left as it is.
        let compressed = header.compression().and(stored.split_first_chunk());
        let compressed =
            compressed.and_then(|(&len, frame)| Some((usize::try_from(i64::from_le_bytes(len)).ok()?, frame)));
        let (expanded_bytes, frame) = compressed.unwrap_or((stored.len(), &[]));
        quota.spend_on_buffer(expanded_bytes)?;
        // Buffers may overlap, so even the bytes that were sent are paid for each time that they are read.
        quota.spend_nanos(BUFFER_NANOS + frame.len() + if is_lz4 { lz4_setup_nanos(frame) } else { 0 })?;
        total_bytes += expanded_bytes;
    }
    Ok(total_bytes)
}

/// Estimates the time to start decoding an LZ4 frame. The decoder clears a whole block, of 64 KiB to 8 MiB, however
/// little the frame holds.
fn lz4_setup_nanos(frame: &[u8]) -> usize {
    const CLEARED_BYTES_PER_NANO: usize = 4;
    let block_bytes = match frame {
        [] => 0,
        [0x04, 0x22, 0x4d, 0x18, ..] if frame.len() > LZ4_BLOCK_DESCRIPTOR => {
            256 << (2 * (frame[LZ4_BLOCK_DESCRIPTOR] >> 4 & 7))
        }
        _ => 8 << 20,
    };
    block_bytes / CLEARED_BYTES_PER_NANO
}

/// Takes the next message's header from the stream. Returns `None` at the end marker, or if the stream ends without
/// one.
fn next_metadata(stream: &mut Bytes) -> Result<Option<Bytes>> {
    if stream.is_empty() {
        return Ok(None);
    }
    let mut len = take(stream, 4)?;
    if len == CONTINUATION[..] {
        len = take(stream, 4)?;
    }
    match bytes::Buf::get_i32_le(&mut len) {
        0 => Ok(None),
        len => take(stream, len.into()).map(Some),
    }
}

fn message(metadata: &[u8]) -> Result<Message<'_>> {
    let limits = VerifierOptions { max_apparent_size: HEADER_EXPANSION * metadata.len(), ..VerifierOptions::default() };
    arrow_ipc::root_as_message_with_opts(&limits, metadata).map_err(|_| malformed("a message's header is damaged"))
}

fn take(stream: &mut Bytes, len: i64) -> Result<Bytes> {
    let len = usize::try_from(len).ok().filter(|&len| len <= stream.len());
    Ok(stream.split_to(len.ok_or_else(|| malformed("it ends in the middle of a message"))?))
}

fn malformed(why: impl Display) -> Error {
    Error::new(Code::BadRequest, format!("the body is not a valid Arrow IPC stream: {why}"))
        .with_hint("Write it with a stream writer, such as pyarrow.ipc.new_stream, and not a file writer.")
}
