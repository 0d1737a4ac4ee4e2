//! What a writer tells a caller whose request it could not apply.

use deltaflow_model::{Code, CommitTime, Error};

/// The request was not applied, and may be sent again.
pub(crate) fn overloaded() -> Error {
    Error::new(Code::Overloaded, "input is arriving faster than the views can take it, so this was not applied")
        .with_hint("Wait a moment, and send it again.")
}

/// The request may or may not have been applied.
pub(crate) fn in_doubt() -> Error {
    Error::new(Code::Unavailable, "this node has lost touch with the log, so this may or may not have been applied")
        .with_hint("Send it again, to any node, with the same producer and sequence.")
}

/// The batch was not applied, and may be decoded again.
pub(crate) fn redefined() -> Error {
    Error::new(Code::Conflict, "the definition, the time or the rows that the batch relies on are out of date")
}

pub(crate) fn sequence_conflict() -> Error {
    Error::new(Code::SequenceConflict, "this producer has already used this sequence for other content")
        .with_hint("Give each batch a sequence of its own.")
}

pub(crate) fn already_applied() -> Error {
    Error::new(
        Code::AlreadyApplied,
        "this producer's batch with this sequence was applied, too long ago to recall when",
    )
}

/// The batch was applied at `time`, but the rest of its answer is not known.
pub(crate) fn answer_forgotten(time: CommitTime) -> Error {
    let message = format!(
        "this producer's batch with this sequence was applied at {}, but which of its rows were refused cannot be recalled",
        time.0
    );
    Error::new(Code::AlreadyApplied, message)
}

pub(crate) fn no_room_for_receipt() -> Error {
    Error::new(
        Code::TooLarge,
        "this was not applied, because the log already remembers as many producers, gaps in their sequences, or scattered refused rows as it has room for",
    )
    .with_hint(
        "Give each sender one lasting producer name, and number its batches consecutively. Leave out the rows that would be refused. \
         Names that are the same up to a slash share at most half of the room. \
         A producer is forgotten after a week without batches, but a loaded file only once its table has been dropped or \
         truncated, or its rows have expired. A larger --memory makes room at once.",
    )
}
