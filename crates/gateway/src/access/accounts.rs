//! Counts the connections, memory and threads that each token uses on a gateway, so that no one token can take them
//! all.
//!
//! The server's own token and administrators' tokens have no limits, since they could drop every table anyway.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicUsize;

use deltaflow_catalog::{Access, AccessToken, Verifier};
use deltaflow_memory::MemoryHolder;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use super::rates::{LeakyBucket, PageRates};
use super::secret;
use super::signed::SignedTokenUses;

/// How many of one token's statements may be parsed or bound at once.
const PERMITS: usize = 2;

/// How many of one token's inputs may be decoded at once. It is a quarter of what the gateway decodes at once.
const DECODING_PERMITS: usize = 2;

/// How many of one token's reads may pass over a view at once. It too is a quarter of the gateway's.
const SCANNING_PERMITS: usize = 2;

/// The account of each token. Accounts are keyed by the token's digest, so that a new token with an old name does not
/// inherit the old token's usage.
#[derive(Default)]
pub(super) struct Accounts(Mutex<HashMap<[u8; 32], Arc<Account>>>);

/// What one token is using on this gateway.
pub(super) struct Account {
    name: Arc<str>,
    pub(super) connections: Arc<AtomicUsize>,
    pub(super) decoding_permits: Arc<Semaphore>,
    pub(super) scanning_permits: Arc<Semaphore>,
    pub(super) sql_bytes: Arc<AtomicUsize>,
    pub(super) memory: MemoryHolder,
    pub(super) permits: Arc<Semaphore>,
    /// The buckets for requests and for rows.
    pub(super) rates: Mutex<[LeakyBucket; 2]>,
    pub(super) page_rates: Mutex<PageRates>,
}

impl Accounts {
    pub(super) fn of(&self, token: &AccessToken) -> Arc<Account> {
        let open = || {
            let name = token.name.clone();
            let permits = Arc::new(Semaphore::new(PERMITS));
            let decoding_permits = Arc::new(Semaphore::new(DECODING_PERMITS));
            Arc::new(Account {
                scanning_permits: Arc::new(Semaphore::new(SCANNING_PERMITS)),
                name,
                connections: Arc::default(),
                decoding_permits,
                sql_bytes: Arc::default(),
                memory: MemoryHolder::default(),
                permits,
                rates: Mutex::default(),
                page_rates: Mutex::default(),
            })
        };
        self.0.lock().entry(token.verifier.digest).or_insert_with(open).clone()
    }

    /// Forgets the accounts of tokens that no longer exist.
    pub(super) fn close_revoked(&self, access: &Access) {
        let digest_of = |name: &str| access.tokens().get(name).map(|token| &token.verifier.digest);
        self.0.lock().retain(|digest, account| digest_of(&account.name) == Some(digest));
    }
}

/// The state that a gateway needs, besides the catalog, to authenticate clients and enforce their limits.
pub(crate) struct Authenticator {
    /// The verifier of the server's own token, if the server has one.
    pub owner: Option<Verifier>,
    /// Stands in for the secret that the gateways share, while there is no administrator's token to take that from.
    pub(super) own_secret: [u8; 32],
    /// Whether the gateway has read the log to its head at least once.
    pub(super) knows_tokens: AtomicBool,
    pub(super) accounts: Accounts,
    pub(super) signed_token_uses: SignedTokenUses,
    /// Signalled when roles or tokens change, so that tasks waiting for a revocation need not wake at every tick.
    pub(super) changes: watch::Sender<()>,
}

impl Authenticator {
    pub(crate) fn new(token: Option<&str>) -> Self {
        let owner = token.map(|token| secret::verifier(secret::OWNER, token));
        let mut own_secret = [0; 32];
        aws_lc_rs::rand::fill(&mut own_secret).expect("the system has random numbers");
        Self {
            owner,
            own_secret,
            knows_tokens: AtomicBool::new(false),
            accounts: Accounts::default(),
            signed_token_uses: SignedTokenUses::default(),
            changes: watch::Sender::new(()),
        }
    }
}
