//! The text by which a client asks for the next page.
//!
//! Invariant: a cursor that has anything but values of the visible columns is encrypted, with a key that belongs to one
//! order of one table or view. So a client can neither read a hidden value from it, nor have another view compare it.
//! Any other cursor has a hash of the order that its values belong to, so that they are never read in another.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use deltaflow_model::{Code, CommitTime, Error, Result, Value};
use serde::{Deserialize, Serialize};

/// What is encrypted is padded to a multiple of this, so that its length says little about the values.
const PADDING_BYTES: usize = 256;
/// The count that stands for an encrypted place. A place that really has this or a larger one is encrypted.
pub(super) const ENCRYPTED: u64 = u32::MAX as u64;
/// No client could have listed more rows than this. Sums of such counts do not overflow.
pub(super) const MAX_LISTED: u64 = 1 << 60;

/// Identifies the terms of an order for which a cursor has values.
pub(super) type OrderHash = [u8; 8];

/// Where a page ended. A client may have made it up, so it is checked like any other input.
#[derive(Clone, Debug)]
pub(crate) struct PageCursor {
    /// The time of the page.
    pub time: CommitTime,
    pub(super) place: SentPlace,
}

/// A [`PagePlace`] as a client has it.
#[derive(Clone, Debug)]
pub(super) enum SentPlace {
    /// A place that has no digest, and the hash of its order.
    Plain(PagePlace, OrderHash),
    Encrypted(Vec<u8>),
}

/// A place between two rows in the order of a read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PagePlace {
    /// Values for the first few terms of the order. No row that sorts before them is wanted.
    pub position: Vec<Value>,
    /// How many rows from the position on have been listed. Unless there is a digest, they all have its values.
    pub listed: u64,
    /// A digest of those rows, if they differ from each other. Their count then says nothing once they have changed.
    pub digest: Option<u128>,
}

/// The key for the cursors of one order of one table or view.
pub(super) struct CursorKey(LessSafeKey);

impl PageCursor {
    pub(crate) fn encode(&self) -> String {
        let (position, listed, rest): (&[Value], u64, &[u8]) = match &self.place {
            SentPlace::Plain(place, order) => (&place.position, place.listed, order),
            SentPlace::Encrypted(bytes) => (&[], ENCRYPTED, bytes),
        };
        let start = postcard::to_stdvec(&(self.time, position, listed)).expect("a cursor is plain data");
        URL_SAFE_NO_PAD.encode([&start, rest].concat())
    }

    pub(crate) fn decode(text: &str) -> Result<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| invalid())?;
        let ((time, position, listed), rest) = postcard::take_from_bytes(&bytes).map_err(|_| invalid())?;
        let place = match listed {
            ENCRYPTED if rest.len() > NONCE_LEN => SentPlace::Encrypted(rest.into()),
            ENCRYPTED.. => return Err(invalid()),
            _ => {
                let order = rest.try_into().map_err(|_| invalid())?;
                SentPlace::Plain(PagePlace { position, listed, digest: None }, order)
            }
        };
        Ok(Self { time, place })
    }
}

impl CursorKey {
    /// Derives the key for the read that `subject` describes, from a `secret` that the gateways share.
    pub(super) fn new(secret: &[u8], subject: &impl Serialize) -> Self {
        let subject = postcard::to_stdvec(&("deltaflow page cursor", subject)).expect("a subject is plain data");
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), &subject);
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key.as_ref()).expect("SHA-256 gives 32 bytes")))
    }

    pub(super) fn encrypt(&self, place: &PagePlace) -> SentPlace {
        let mut nonce = [0; NONCE_LEN];
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has random numbers");
        let mut bytes = postcard::to_stdvec(place).expect("a place is plain data");
        bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES), 0);
        let outcome = self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes);
        outcome.expect("a place is short enough to be encrypted");
        SentPlace::Encrypted([&nonce[..], &bytes].concat())
    }

    /// Fails for a cursor of another read, and for one from before the view or the secret was changed.
    pub(super) fn decrypt(&self, sent: &[u8]) -> Result<PagePlace> {
        let (nonce, rest) = sent.split_first_chunk().ok_or_else(invalid)?;
        let mut bytes = rest.to_vec();
        let plain = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut bytes);
        postcard::from_bytes(plain.map_err(|_| lost())?).map_err(|_| invalid())
    }
}

/// Hashes a description of some terms of an order.
pub(super) fn hash_order(terms: &impl Serialize) -> OrderHash {
    let hash = digest::digest(&digest::SHA256, &postcard::to_stdvec(terms).expect("terms are plain data"));
    *hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes")
}

/// The error for a cursor that no page of this read has given.
pub(super) fn invalid() -> Error {
    Error::new(Code::BadRequest, "the cursor is not valid for this read")
        .with_hint("Pass the \"next\" of the last page, with the same filters and order, or start again without it.")
}

/// The error for a cursor after which no right page can be given.
pub(super) fn lost() -> Error {
    Error::new(Code::HistoryGone, "the place where the last page ended can no longer be found")
        .with_hint("Start again without the cursor.")
}
