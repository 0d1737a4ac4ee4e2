//! The text by which a client asks for the next page.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use deltaflow_model::{Code, CommitTime, Error, Result, Value};
use serde::{Deserialize, Serialize};

/// Where a page ended. A client may have made it up, so it is checked like any other input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PageCursor {
    /// The time of the page.
    pub time: CommitTime,
    /// The values of the page's last row in the first few terms of the order.
    pub(super) position: Vec<Value>,
    /// How many rows with those values have been listed, on that page and on earlier ones.
    pub(super) ties_listed: u32,
    pub(super) ties: PageTies,
}

/// How the next page tells the rows at a cursor's position that have been listed from those that have not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum PageTies {
    /// They look alike, so it is enough to count them off.
    Alike,
    /// All of them have been listed.
    AllListed,
    /// They are counted off, which is right only while the first of them still have this checksum.
    Checked(u64),
}

impl PageCursor {
    pub(crate) fn encode(&self) -> String {
        URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("a cursor is plain data"))
    }

    pub(crate) fn decode(text: &str) -> Result<Self> {
        let mut bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| invalid())?;
        // A cursor of release 0.1.0 lacks its last field. Any other leaves this byte unread.
        bytes.push(0);
        postcard::from_bytes(&bytes).map_err(|_| invalid())
    }
}

/// The error for a cursor that no page of this read has given.
pub(super) fn invalid() -> Error {
    Error::new(Code::BadRequest, "the cursor is not valid for this read")
        .with_hint("Pass the \"next\" of the last page, with the same filters and order, or start again without it.")
}

/// The error for a cursor whose count of rows no longer says where the last page ended.
pub(super) fn lost_its_place() -> Error {
    Error::new(Code::HistoryGone, "rows have changed, and the cursor no longer shows where the last page ended")
        .with_hint("Start again. Order by short columns that the read includes, so that changes make no difference.")
}
