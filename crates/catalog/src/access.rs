//! Who may do what: roles, what they are granted, and the tokens that act for them.
//!
//! Invariant: every token's role exists, and every grant names a table or a materialized view that exists.
//! Invariant: no token is kept, only what is needed to recognise it. See `journal/tokens-and-roles.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use deltaflow_model::{Code, Error, Result};
use serde::{Deserialize, Serialize};

/// The built-in role that may do anything.
pub const ADMIN: &str = "admin";
/// The built-in role that may read the engine's figures, and none of its rows.
pub const MONITOR: &str = "monitor";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    roles: BTreeMap<String, Arc<Role>>,
    /// Apart, so that a grant doesn't copy a fleet's tokens.
    tokens: Arc<BTreeMap<Arc<str>, Arc<AccessToken>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// By the name of a table or a materialized view.
    pub grants: BTreeMap<String, BTreeSet<Privilege>>,
    pub limits: Limits,
}

/// What each of a role's tokens may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Whether it may send SQL, whose cost only the sender decides. Batches, views and subscriptions need none.
    pub login: bool,
    /// At each gateway.
    pub connections: u32,
    /// For each one-off query, on each worker.
    pub query_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessToken {
    pub name: Arc<str>,
    pub role: String,
    pub verifier: Verifier,
}

/// Recognises a token, and is of no use in its place.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    /// Its SHA-256, for HTTP.
    pub digest: [u8; 32],
    /// SCRAM's two keys, for the PostgreSQL protocol.
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEdit {
    /// Creates the role, or replaces it.
    SetRole(String, Arc<Role>),
    /// Its tokens go with it.
    DropRole(String),
    /// Each replaces any token of its name.
    Issue(Vec<Arc<AccessToken>>),
    DropTokens(Vec<String>),
}

impl Access {
    /// Those that are not built in.
    pub fn roles(&self) -> &BTreeMap<String, Arc<Role>> {
        &self.roles
    }

    pub fn tokens(&self) -> &BTreeMap<Arc<str>, Arc<AccessToken>> {
        &self.tokens
    }

    pub fn has_role(&self, name: &str) -> bool {
        [ADMIN, MONITOR].contains(&name) || self.roles.contains_key(name)
    }

    /// It takes any edit that the whole would.
    pub(crate) fn without_tokens(&self) -> Self {
        Self { roles: self.roles.clone(), tokens: Arc::default() }
    }

    pub(crate) fn edit(&mut self, edit: &AccessEdit) -> Result<()> {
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

    /// Whatever takes the name of a dropped table or view must not inherit its readers.
    pub(crate) fn forget(&mut self, relation: &str) {
        for role in self.roles.values_mut().filter(|role| role.grants.contains_key(relation)) {
            Arc::make_mut(role).grants.remove(relation);
        }
    }
}

impl Role {
    pub fn may(&self, privilege: Privilege, relation: &str) -> bool {
        self.grants.get(relation).is_some_and(|held| held.contains(&privilege))
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { login: false, connections: 100, query_bytes: 256 << 20 }
    }
}

impl Privilege {
    pub const ALL: [Self; 4] = [Self::Select, Self::Insert, Self::Update, Self::Delete];

    pub fn name(self) -> &'static str {
        match self {
            Self::Select => "SELECT",
            Self::Insert => "INSERT",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
        }
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}
