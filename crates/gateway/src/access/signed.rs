//! Signed tokens, with which a web page may subscribe to one query, with fixed parameter values, for a short time.
//!
//! A signed token is a JSON Web Token, signed with an Ed25519 key that is derived from the secret of an ordinary token.
//! The catalog has only the public key, so any gateway can check a signature, and nobody who reads the log or a backup
//! can make one. See `journal/signed-tokens.md`.
//!
//! Invariant: a signed token never yields a [`Principal`] to any handler but that of subscriptions, and never gives more
//! than its signer may do at that moment.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use deltaflow_catalog::AccessToken;
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, Result};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{Principal, secret};
use crate::Gateway;

/// The longest that a signed token may be valid for. One cannot be revoked by itself.
pub(crate) const MAX_SIGNED_LIFETIME: Duration = Duration::from_hours(1);
/// How far the clock of a backend that signs for itself may be ahead of the commit time.
const CLOCK_TOLERANCE: Duration = Duration::from_mins(1);
/// How many subscriptions one signed token may have at each gateway, so that one page cannot use all of its signer's
/// connections. It allows for a few tabs, and for connections that have broken unnoticed.
const MAX_SUBSCRIPTIONS: usize = 8;
const ALGORITHM: &str = "EdDSA";

/// What a signed token permits.
#[derive(Serialize, Deserialize)]
pub(crate) struct SignedClaims {
    pub(crate) query: String,
    #[serde(default)]
    pub(crate) parameters: Vec<Box<RawValue>>,
    /// When the token expires, in seconds since the Unix epoch.
    pub(crate) exp: u64,
    /// When the token was signed, in seconds since the Unix epoch. A backend that signs for itself may leave it out.
    #[serde(default)]
    pub(crate) iat: serde_json::Value,
}

#[derive(Serialize, Deserialize)]
struct SignedHeader {
    alg: String,
    /// The name of the token that has signed.
    kid: String,
}

/// A signed token that has been checked. It counts as one of the token's subscriptions until it is dropped.
pub(crate) struct SignedToken {
    pub(crate) signer: Arc<AccessToken>,
    pub(crate) claims: SignedClaims,
    pub(super) digest: [u8; 32],
    uses: SignedTokenUses,
}

/// The number of subscriptions of each signed token that has any, by its digest. Clones share the counts.
#[derive(Clone, Default)]
pub(super) struct SignedTokenUses(Arc<Mutex<HashMap<[u8; 32], usize>>>);

impl SignedClaims {
    /// Makes the signed token, given the `secret` text of the token `signer`.
    pub(crate) fn sign(&self, signer: &AccessToken, secret: &[u8]) -> String {
        let header = SignedHeader { alg: ALGORITHM.into(), kid: signer.name.to_string() };
        let message = format!("{}.{}", encode(&header), encode(self));
        let signature = secret::signing_key(secret).sign(message.as_bytes());
        format!("{message}.{}", URL_SAFE_NO_PAD.encode(signature))
    }

    /// The latest time at which the token may have been signed. A whole number of seconds may have been rounded down.
    pub(crate) fn signed_at(&self) -> CommitTime {
        let seconds = self.iat.as_f64().map(|seconds| if self.iat.is_f64() { seconds } else { seconds + 1.0 });
        seconds.map_or(CommitTime::END, |seconds| CommitTime((seconds * 1000.0).round() as u64))
    }

    pub(crate) fn expires_at(&self) -> CommitTime {
        CommitTime(self.exp.saturating_mul(1000))
    }
}

impl SignedToken {
    pub(crate) fn principal(&self) -> Principal {
        Principal::Holder(self.signer.clone())
    }
}

impl Drop for SignedToken {
    fn drop(&mut self) {
        if let Entry::Occupied(mut uses) = self.uses.0.lock().entry(self.digest) {
            *uses.get_mut() -= 1;
            if *uses.get() == 0 {
                uses.remove();
            }
        }
    }
}

impl Gateway {
    /// Checks the signature and the expiry of a signed token. Its claims are not read before its signature is checked.
    pub(crate) async fn check_signed(&self, text: &str) -> Result<SignedToken> {
        let (message, signature) = text.rsplit_once('.').ok_or_else(invalid)?;
        let (header, claims) = message.split_once('.').ok_or_else(invalid)?;
        let header = decode::<SignedHeader>(header).filter(|header| header.alg == ALGORITHM).ok_or_else(invalid)?;
        let signature = URL_SAFE_NO_PAD.decode(signature).map_err(|_| invalid())?;
        let find = |position: &Position| {
            let token = position.catalog.access().tokens().get(header.kid.as_str())?;
            let key = UnparsedPublicKey::new(&ED25519, &token.verifier.public_key);
            key.verify(message.as_bytes(), &signature).ok().map(|()| token.clone())
        };
        let head = self.writer.head().await?;
        let signer = find(&head).ok_or_else(invalid)?;

        let claims: SignedClaims = decode(claims).ok_or_else(invalid)?;
        if claims.expires_at() <= head.time {
            return Err(signed_token_expired());
        }
        if claims.expires_at().since(head.time) > MAX_SIGNED_LIFETIME + CLOCK_TOLERANCE {
            return Err(Error::new(Code::Unauthorized, "a signed token may be valid for at most an hour"));
        }

        let digest = secret::digest(message.as_bytes());
        let uses = self.authenticator.signed_token_uses.clone();
        match uses.0.lock().entry(digest).or_default() {
            &mut MAX_SUBSCRIPTIONS => {
                let message = format!("a signed token may have at most {MAX_SUBSCRIPTIONS} subscriptions at once");
                return Err(Error::new(Code::Overloaded, message).with_hint("Close one, or get another token."));
            }
            count => *count += 1,
        }
        Ok(SignedToken { signer, claims, digest, uses })
    }
}

/// The error that refuses an expired signed token, and that ends its subscriptions.
pub(crate) fn signed_token_expired() -> Error {
    Error::new(Code::Unauthorized, "the signed token has expired")
        .with_hint("Get a new one, and resume after the last time that was complete.")
}

fn invalid() -> Error {
    Error::new(Code::Unauthorized, "the signed token is malformed or wrong, or its signer has been revoked")
}

fn encode(part: &impl Serialize) -> String {
    URL_SAFE_NO_PAD.encode(serde_json::to_vec(part).expect("it is plain data"))
}

fn decode<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&URL_SAFE_NO_PAD.decode(part).ok()?).ok()
}
