//! Reads a header of a record.
//!
//! Invariant: no record makes this panic. The client's own iterator panics at a header whose name is not UTF-8.

use std::ffi::CStr;
use std::{ptr, slice};

use rdkafka::bindings::{rd_kafka_header_get_last, rd_kafka_message_headers};
use rdkafka::message::BorrowedMessage;
use rdkafka::types::RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR as NO_ERROR;

/// The commit time of a change, which each record of a keyed sink has.
pub(super) const TIME_HEADER: &CStr = c"deltaflow-time";

/// Returns the value of the record's last header with this `name`, unless it has none or the value is null.
#[expect(unsafe_code, reason = "the client has no other way to look up a header by name")]
pub(super) fn header<'a>(record: &'a BorrowedMessage<'_>, name: &CStr) -> Option<&'a [u8]> {
    let mut headers = ptr::null_mut();
    let mut value = ptr::null();
    let mut size = 0;
    // SAFETY: The record owns its headers and their values, and nothing changes them while it is borrowed. Each pointer
    // is used only if the call that sets it has succeeded.
    unsafe {
        let is_found = rd_kafka_message_headers(record.ptr(), &mut headers) == NO_ERROR
            && rd_kafka_header_get_last(headers, name.as_ptr(), &mut value, &mut size) == NO_ERROR;
        (is_found && !value.is_null()).then(|| slice::from_raw_parts(value.cast(), size))
    }
}
