//! Reads an Arrow IPC stream.
//!
//! Arrow's own stream reader believes the sizes that a message claims. So we walk the messages ourselves, and hand one
//! to Arrow only once its types are flat and its claims are within a batch's limits.

mod convert;

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_buffer::Buffer;
use arrow_ipc::reader::{read_dictionary, read_record_batch};
use arrow_ipc::{Message, RecordBatch as BatchHeader};
use arrow_schema::SchemaRef;
use bytes::Bytes;
use deltaflow_model::{Code, Error, Result};

use super::{MOST_BYTES, Sheet, too_large};

/// Stands before a message's length, except in streams from before Arrow 0.15.
const CONTINUATION: [u8; 4] = [0xff; 4];

pub(super) fn read(mut stream: Bytes, sheet: &mut Sheet<'_>) -> Result<()> {
    let first = next_metadata(&mut stream)?.ok_or_else(|| malformed("it is empty"))?;
    let mut reader = Reader::new(message(&first)?, sheet)?;
    while let Some(metadata) = next_metadata(&mut stream)? {
        let message = message(&metadata)?;
        let body = Buffer::from(take(&mut stream, message.bodyLength())?);
        reader.read(message, &body, sheet)?;
    }
    if stream.is_empty() { Ok(()) } else { Err(malformed("it goes on after its end marker")) }
}

struct Reader {
    schema: SchemaRef,
    /// The table's column for each of the schema's.
    columns: Vec<Option<usize>>,
    dictionaries: HashMap<i64, ArrayRef>,
    expanded_bytes: usize,
}

impl Reader {
    fn new(first: Message<'_>, sheet: &Sheet<'_>) -> Result<Self> {
        let header = first.header_as_schema().ok_or_else(|| malformed("it does not begin with a schema"))?;
        if !header.endianness().equals_to_target_endianness() {
            return Err(malformed("its byte order is not this machine's"));
        }
        let schema = arrow_ipc::convert::try_fb_to_schema(header).map_err(malformed)?;
        if let Some(field) = schema.fields().iter().find(|field| !convert::is_readable(field.data_type())) {
            return Err(convert::mismatch(field.name(), field.data_type(), "any SQL type"));
        }
        let columns = sheet.match_names(schema.fields().iter().map(|field| field.name()))?;
        Ok(Self { schema: Arc::new(schema), columns, dictionaries: HashMap::new(), expanded_bytes: 0 })
    }

    fn read(&mut self, message: Message<'_>, body: &Buffer, sheet: &mut Sheet<'_>) -> Result<()> {
        let version = message.version();
        if let Some(dictionary) = message.header_as_dictionary_batch() {
            self.vet(dictionary.data().ok_or_else(|| malformed("a dictionary has no data"))?, body)?;
            return read_dictionary(body, dictionary, &self.schema, &mut self.dictionaries, &version)
                .map_err(malformed);
        }
        let header = message.header_as_record_batch().ok_or_else(|| malformed("a message is not a record batch"))?;
        self.vet(header, body)?;
        let batch = read_record_batch(body, header, self.schema.clone(), &self.dictionaries, None, &version);
        let batch = batch.map_err(malformed)?;
        sheet.open_rows(batch.num_rows())?;
        let mut wanted = self.columns.iter().zip(batch.columns()).filter_map(|(&column, array)| Some((column?, array)));
        wanted.try_for_each(|(column, array)| convert::append(array, column, sheet))
    }

    /// Counts what the buffers will hold once they are decompressed, before they are.
    fn vet(&mut self, header: BatchHeader<'_>, body: &[u8]) -> Result<()> {
        let is_count = |count: i64| (0..=MOST_BYTES as i64).contains(&count);
        let lengths = header.nodes().into_iter().flatten().map(|node| node.length());
        if !lengths.chain(header.variadicBufferCounts().into_iter().flatten()).chain([header.length()]).all(is_count) {
            return Err(malformed("it claims an impossible number of values"));
        }
        for buffer in header.buffers().into_iter().flatten() {
            let stored = body.get(buffer.offset() as usize..).and_then(|rest| rest.get(..buffer.length() as usize));
            let stored = stored.ok_or_else(|| malformed("a buffer lies outside its message"))?;
            let claimed = header.compression().and(stored.first_chunk()).map(|&len| i64::from_le_bytes(len));
            let expanded = claimed.and_then(|len| usize::try_from(len).ok()).unwrap_or(stored.len());
            self.expanded_bytes = self.expanded_bytes.saturating_add(expanded);
        }
        if self.expanded_bytes > MOST_BYTES { Err(too_large()) } else { Ok(()) }
    }
}

/// A stream may end with a marker, or just end.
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
    arrow_ipc::root_as_message(metadata).map_err(|_| malformed("a message's header is damaged"))
}

fn take(stream: &mut Bytes, len: i64) -> Result<Bytes> {
    let len = usize::try_from(len).ok().filter(|&len| len <= stream.len());
    Ok(stream.split_to(len.ok_or_else(|| malformed("it ends in the middle of a message"))?))
}

fn malformed(why: impl Display) -> Error {
    Error::new(Code::BadRequest, format!("the body is not a valid Arrow IPC stream: {why}"))
        .with_hint("Write it with a stream writer, such as pyarrow.ipc.new_stream, and not a file writer.")
}
