//! Access control: roles, their grants, and the tokens that authenticate as them.
//!
//! Invariant: every token's role exists, and every grant names a table or a materialized view that exists.
//!
//! Invariant: a token's secret is never stored, only a verifier for it. See `journal/tokens-and-roles.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, CommitTime, Error, Result};
use serde::{Deserialize, Serialize};

use crate::Catalog;

/// The built-in role that may do anything.
pub const ADMIN: &str = "admin";
/// The built-in role that may read the engine's metrics, but no rows.
pub const MONITOR: &str = "monitor";

/// All the roles and tokens of a catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    roles: BTreeMap<String, Arc<Role>>,
    /// Tokens have an `Arc` of their own, so that changing a grant does not copy thousands of them.
    pub(crate) tokens: Arc<BTreeMap<Arc<str>, Arc<AccessToken>>>,
    /// Whether there was a token before some edit. Releases before 0.4.0 did not record that.
    had_tokens: bool,
}

/// The rights that the tokens of one role have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// The role's privileges, by the name of a table or a materialized view.
    pub grants: BTreeMap<String, BTreeSet<Privilege>>,
    /// The resources that each of the role's tokens may use.
    pub limits: Limits,
}

/// The resource limits that apply to each token of a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Whether the token may send SQL, which can be arbitrarily costly. Sending batches, reading views and subscribing
    /// do not need this right.
    pub login: bool,
    /// The maximum number of open connections at each gateway.
    pub connections: u32,
    /// The maximum memory of one ad-hoc or live query on each node. It also bounds a token's SQL work at a gateway.
    pub query_bytes: u64,
    /// The maximum number of different queries that the role's tokens together are subscribed to, in the whole cluster.
    pub live_queries: u32,
    /// The maximum number of materialized views that the role may own. With none, it may not create any.
    #[serde(default)]
    pub views: u32,
    /// The maximum rate of HTTP requests and SQL statements at each gateway.
    #[serde(default)]
    pub requests_per_second: Option<u64>,
    /// The maximum rate at which rows are written at each gateway.
    #[serde(default)]
    pub rows_per_second: Option<u64>,
    /// The longest that a statement or a read may take. A session can lower this, but not raise it.
    #[serde(default)]
    pub statement_timeout: Option<Duration>,
    /// How long a PostgreSQL connection may be idle outside a transaction before it is closed.
    #[serde(default)]
    pub idle_session_timeout: Option<Duration>,
    /// How long it may be idle inside a transaction.
    #[serde(default)]
    pub idle_in_transaction_timeout: Option<Duration>,
}

/// A right on one table or materialized view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    /// The right to read rows.
    Select,
    /// The right to add rows.
    Insert,
    /// The right to change rows.
    Update,
    /// The right to remove rows.
    Delete,
    /// The right to replace and drop a view. The role that created the view has it, and it cannot be granted.
    Own,
}

/// The catalog's record of a token that has been issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessToken {
    /// The name by which administrators know the token. It is unique.
    pub name: Arc<str>,
    /// The name of the role whose rights the token has.
    pub role: String,
    /// The hashes against which a client's secret is checked.
    pub verifier: Verifier,
    /// The commit time from which the token is refused, if there is one.
    #[serde(default)]
    pub expires_at: Option<CommitTime>,
}

/// Hashes of a token's secret. They can check a secret, but cannot be used in its place.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    /// The secret's SHA-256, for HTTP.
    pub digest: [u8; 32],
    /// SCRAM's `StoredKey`, with which the PostgreSQL protocol authenticates the client.
    pub stored_key: [u8; 32],
    /// SCRAM's `ServerKey`, with which the server proves itself to the client.
    pub server_key: [u8; 32],
    /// The Ed25519 public key that checks the signed tokens which the secret's holder has made.
    pub public_key: [u8; 32],
}

/// A change to the roles or the tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEdit {
    /// Creates or replaces the role with this name.
    SetRole(String, Arc<Role>),
    /// Drops the role with this name, and all its tokens.
    DropRole(String),
    /// Adds these tokens. Each replaces any existing token with the same name.
    Issue(Vec<Arc<AccessToken>>),
    /// Revokes the tokens with these names.
    DropTokens(Vec<String>),
}

impl Access {
    /// The roles by name, without the built-in ones.
    pub fn roles(&self) -> &BTreeMap<String, Arc<Role>> {
        &self.roles
    }

    /// Whether some role owns the view with this name.
    pub fn is_owned(&self, name: &str) -> bool {
        self.roles.values().any(|role| role.may(Privilege::Own, name))
    }

    /// The tokens by name.
    pub fn tokens(&self) -> &BTreeMap<Arc<str>, Arc<AccessToken>> {
        &self.tokens
    }

    /// Whether a token has ever been issued. Revoking the last one must not let everyone in.
    pub fn has_had_tokens(&self) -> bool {
        self.had_tokens || !self.tokens.is_empty()
    }

    /// Whether `edit` may keep some token from a read that it can make now.
    pub fn is_narrowed_by(&self, edit: &AccessEdit) -> bool {
        match edit {
            AccessEdit::SetRole(name, new) => self.roles.get(name).is_some_and(|old| {
                let is_lost = |name: &String| old.may(Privilege::Select, name) && !new.may(Privilege::Select, name);
                old.limits.login && !new.limits.login || old.grants.keys().any(is_lost)
            }),
            AccessEdit::Issue(tokens) => tokens.iter().any(|token| self.tokens.contains_key(&token.name)),
            AccessEdit::DropRole(_) | AccessEdit::DropTokens(_) => true,
        }
    }

    /// Whether `edit` takes any right from a role or a token, be it to read or to write.
    pub fn is_revoked_by(&self, edit: &AccessEdit) -> bool {
        let AccessEdit::SetRole(name, new) = edit else { return self.is_narrowed_by(edit) };
        let mut grants = self.roles.get(name).into_iter().flat_map(|old| &old.grants);
        self.is_narrowed_by(edit) || grants.any(|(relation, held)| held.iter().any(|&it| !new.may(it, relation)))
    }

    /// Whether a role has this name, counting the built-in ones.
    pub fn has_role(&self, name: &str) -> bool {
        [ADMIN, MONITOR].contains(&name) || self.roles.contains_key(name)
    }

    /// A copy with the roles alone. It accepts the same edits as the original, since no edit depends on a token.
    pub(crate) fn without_tokens(&self) -> Self {
        Self { roles: self.roles.clone(), ..Self::default() }
    }

    pub(crate) fn edit(&mut self, edit: &AccessEdit) -> Result<()> {
        self.had_tokens = self.has_had_tokens();
        match edit {
            AccessEdit::SetRole(name, role) => drop(self.roles.insert(name.clone(), role.clone())),
            AccessEdit::DropRole(name) => {
                self.roles.remove(name);
                Arc::make_mut(&mut self.tokens).retain(|_, token| token.role != *name);
            }
            AccessEdit::Issue(tokens) => {
                if let Some(stray) = tokens.iter().find(|token| !self.has_role(&token.role)) {
                    return Err(Error::new(Code::UndefinedObject, format!("role \"{}\" does not exist", stray.role)));
                }
                Arc::make_mut(&mut self.tokens).extend(tokens.iter().map(|token| (token.name.clone(), token.clone())));
            }
            AccessEdit::DropTokens(names) => {
                let tokens = Arc::make_mut(&mut self.tokens);
                names.iter().for_each(|name| drop(tokens.remove(name.as_str())));
            }
        }
        Ok(())
    }

    /// Moves the grants on a table or a view to its new name.
    pub(crate) fn rename(&mut self, from: &str, to: &str) {
        for role in self.roles.values_mut().filter(|role| role.grants.contains_key(from)) {
            let grants = &mut Arc::make_mut(role).grants;
            let held = grants.remove(from).unwrap_or_default();
            grants.insert(to.into(), held);
        }
    }

    /// Removes all grants on a dropped table or view, so that they do not apply to a new one with the same name.
    pub(crate) fn forget(&mut self, relation: &str) {
        for role in self.roles.values_mut().filter(|role| role.grants.contains_key(relation)) {
            Arc::make_mut(role).grants.remove(relation);
        }
    }
}

impl Role {
    /// Whether the role has `privilege` on the table or view with this name.
    pub fn may(&self, privilege: Privilege, relation: &str) -> bool {
        self.grants.get(relation).is_some_and(|held| held.contains(&privilege))
    }

    /// Takes away the role's right to read each of its own views that reads something which it could read `before` and now
    /// cannot. Gives that right back once the role can read all of those again. Forgets the empty grants.
    pub fn follow_in_own_views(&mut self, catalog: &Catalog, before: &Self) {
        // Each view comes after all that it reads, so one pass reaches any depth.
        for view in catalog.materialized_views().filter(|view| before.may(Privilege::Own, &view.name)) {
            let rights =
                view.dependencies.iter().map(|name| [before, &*self].map(|it| it.may(Privilege::Select, name)));
            let rights = Vec::from_iter(rights);
            let held = self.grants.entry(view.name.clone()).or_default();
            if rights.contains(&[true, false]) {
                held.remove(&Privilege::Select);
            } else if rights.contains(&[false, true]) && !rights.contains(&[false, false]) {
                held.insert(Privilege::Select);
            }
        }
        self.grants.retain(|_, held| !held.is_empty());
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            login: false,
            connections: 100,
            query_bytes: 256 << 20,
            live_queries: 32,
            views: 0,
            requests_per_second: None,
            rows_per_second: None,
            statement_timeout: None,
            idle_session_timeout: None,
            idle_in_transaction_timeout: None,
        }
    }
}

impl Privilege {
    /// Every privilege that can be granted, as `GRANT ALL` gives them.
    pub const ALL: [Self; 4] = [Self::Select, Self::Insert, Self::Update, Self::Delete];

    /// The privilege's SQL keyword.
    pub fn name(self) -> &'static str {
        match self {
            Self::Select => "SELECT",
            Self::Insert => "INSERT",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
            Self::Own => "OWNER",
        }
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}
