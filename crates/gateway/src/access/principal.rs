//! The identity that a client has proved.

use std::sync::Arc;

use deltaflow_catalog::{ADMIN, AccessToken};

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
    /// Returns the principal's token if a role's limits apply to it.
    pub(crate) fn limited(&self) -> Option<&AccessToken> {
        match self {
            Self::Holder(token) if token.role != ADMIN => Some(token),
            _ => None,
        }
    }
}
