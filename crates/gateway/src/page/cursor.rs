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
}

impl PageCursor {
    pub(crate) fn encode(&self) -> String {
        URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("a cursor is plain data"))
    }

    pub(crate) fn decode(text: &str) -> Result<Self> {
        URL_SAFE_NO_PAD.decode(text).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or_else(invalid)
    }
}

/// The error for a cursor that no page of this read has given.
pub(super) fn invalid() -> Error {
    Error::new(Code::BadRequest, "the cursor is not valid for this read")
        .with_hint("Pass the \"next\" of the last page, with the same filters and order, or start again without it.")
}
