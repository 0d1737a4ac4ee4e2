//! The identity that a client has proved.

use std::sync::Arc;

use deltaflow_catalog::{ADMIN, AccessToken};

use super::secret::OWNER;

/// The identity that a client has proved.
#[derive(Clone)]
pub(crate) enum Principal {
    /// Any client of a server that has no token.
    Anyone,
    /// A client that has presented the server's own token.
    Owner,
    /// A client that has presented this token from the catalog.
    Holder(Arc<AccessToken>),
}

impl Principal {
    /// The name of the principal's token, if it has shown one.
    pub(crate) fn token_name(&self) -> Option<&str> {
        match self {
            Self::Anyone => None,
            Self::Owner => Some(OWNER),
            Self::Holder(token) => Some(&token.name),
        }
    }

    /// The name of the role whose rights the principal's token has.
    pub(crate) fn role_name(&self) -> Option<&str> {
        match self {
            Self::Anyone => None,
            Self::Owner => Some(ADMIN),
            Self::Holder(token) => Some(&token.role),
        }
    }

    /// Returns the principal's token if a role's limits apply to it.
    pub(crate) fn limited(&self) -> Option<&AccessToken> {
        match self {
            Self::Holder(token) if token.role != ADMIN => Some(token),
            _ => None,
        }
    }
}
