//! Makes tokens, and recognises them. A token is its name, a tilde, and 192 random bits in hexadecimal.
//!
//! With so many bits there is nothing to guess, so one round of SHA-256 guards a token as well as thousands would, and
//! each request can afford to check it. SCRAM's 4,096 rounds are for the drivers that insist on them.

use aws_lc_rs::digest::SHA256;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use deltaflow_catalog::{AccessToken, Verifier};
use deltaflow_model::CommitTime;
use itertools::Itertools;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use subtle::ConstantTimeEq;

/// The user whose password is the server's own token.
pub(crate) const OWNER: &str = "deltaflow";
const SECRET_BYTES: usize = 24;

/// Makes a new token. Returns what the catalog stores for it, and the secret text to show once.
pub(crate) fn mint(name: &str, role: &str, expires_at: Option<CommitTime>) -> (AccessToken, String) {
    let mut secret = [0; SECRET_BYTES];
    aws_lc_rs::rand::fill(&mut secret).expect("the system has random numbers");
    let text = format!("{name}~{:02x}", secret.iter().format(""));
    (AccessToken { name: name.into(), role: role.into(), verifier: verifier(name, &text), expires_at }, text)
}

pub(super) fn verifier(name: &str, token: &str) -> Verifier {
    let salted = gen_salted_password(token, &salt(name), SCRAM_ITERATIONS).expect("the default count is a valid one");
    let ScramSecret::Verifier { stored_key, server_key, .. } =
        ScramSecret::verifier_from_salted_password(Vec::new(), salted, SCRAM_ITERATIONS)
    else {
        unreachable!("a verifier was asked for");
    };
    let key = |key: Vec<u8>| key.try_into().expect("SHA-256 gives 32 bytes");
    let public_key = key(signing_key(token.as_bytes()).public_key().as_ref().to_vec());
    Verifier { digest: digest(token.as_bytes()), stored_key: key(stored_key), server_key: key(server_key), public_key }
}

/// Derives the key with which a token signs. The prefix keeps its seed apart from the digest that the catalog stores.
pub(super) fn signing_key(token: &[u8]) -> Ed25519KeyPair {
    let seed = digest(&[b"deltaflow signing key ", token].concat());
    Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed")
}

/// Returns the SCRAM secret for a user. With no `verifier`, no password matches, and the client cannot tell that from a
/// wrong password.
pub(crate) fn scram(name: &str, verifier: Option<&Verifier>) -> ScramSecret {
    let [stored_key, server_key] = verifier.map_or([[0; 32]; 2], |it| [it.stored_key, it.server_key]).map(Vec::from);
    ScramSecret::Verifier { salt: salt(name), iterations: SCRAM_ITERATIONS, stored_key, server_key }
}

/// Returns `text` without the secret of any token that is written in it, as happens when one is mistaken for its name.
pub(crate) fn redacted(text: &str) -> String {
    let without_secret = |(place, piece): (usize, &str)| match piece.split_at_checked(2 * SECRET_BYTES) {
        Some((secret, rest)) if place > 0 && secret.bytes().all(|digit| digit.is_ascii_hexdigit()) => {
            format!("...{rest}")
        }
        _ => piece.into(),
    };
    text.split('~').enumerate().map(without_secret).join("~")
}

pub(crate) fn name(token: &[u8]) -> Option<&str> {
    Some(str::from_utf8(token).ok()?.split_once('~')?.0)
}

pub(super) fn digest(bytes: &[u8]) -> [u8; 32] {
    aws_lc_rs::digest::digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub(super) fn matches(verifier: &Verifier, digest: &[u8; 32]) -> bool {
    verifier.digest.ct_eq(digest).into()
}

/// Derives the salt from the name, so that a client sees the same salt whether or not such a token exists.
fn salt(name: &str) -> Vec<u8> {
    digest(format!("deltaflow token {name}").as_bytes())[..16].to_vec()
}
