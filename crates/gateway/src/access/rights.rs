//! What a caller may do. Whatever is not allowed here is refused.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Limits, Privilege, Role, View};
use deltaflow_model::{Code, Error, Result};

use super::principal::Principal;

/// The privileges of a principal at one moment.
#[derive(Clone)]
pub(crate) enum Rights {
    /// Every privilege, as an administrator has.
    All,
    /// The right to read the engine's metrics and status, but no rows.
    Monitor,
    /// The privileges that have been granted to this role.
    Granted(Arc<Role>),
}

impl Rights {
    pub(crate) fn may(&self, privilege: Privilege, relation: &str) -> bool {
        match self {
            Self::All => true,
            Self::Monitor => false,
            Self::Granted(role) => role.may(privilege, relation),
        }
    }

    /// Whether the caller may briefly keep other writers out of a table. PostgreSQL requires the same privileges to
    /// lock one.
    pub(crate) fn may_hold(&self, table: &str) -> bool {
        self.may(Privilege::Update, table) || self.may(Privilege::Delete, table)
    }

    /// Fails unless the caller has `privilege` on `relation`. The error is the same whether or not the relation exists.
    pub(crate) fn check(&self, privilege: Privilege, relation: &str) -> Result<()> {
        if self.may(privilege, relation) {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, format!("permission denied for \"{relation}\""))
            .with_hint(format!("The token's role needs GRANT {} on it.", privilege.name())))
    }

    pub(crate) fn check_views(&self, views: &[Arc<View>]) -> Result<()> {
        views.iter().try_for_each(|view| self.check(Privilege::Select, &view.name))
    }

    /// Fails unless the caller may subscribe to some query. A role that can read nothing may not even have one parsed.
    pub(crate) fn check_live_queries(&self) -> Result<()> {
        let may_read = |role: &Role| role.grants.values().any(|held| held.contains(&Privilege::Select));
        match self {
            Self::All => Ok(()),
            Self::Granted(role) if role.limits.live_queries > 0 && (role.limits.login || may_read(role)) => Ok(()),
            _ => Err(Error::new(Code::Forbidden, "permission denied: this token's role may not subscribe to queries")
                .with_hint("It needs GRANT SELECT on what the query reads, and a LIVE QUERY LIMIT above 0.")),
        }
    }

    /// Fails unless the caller may subscribe to the live query that has this `view`.
    pub(crate) fn check_live_query(&self, view: &View) -> Result<()> {
        self.check_live_queries()?;
        view.dependencies.iter().try_for_each(|name| self.check(Privilege::Select, name))
    }

    pub(crate) fn check_login(&self) -> Result<()> {
        if self.limits().is_none_or(|limits| limits.login) {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, "permission denied: this token's role may not send SQL")
            .with_hint("Use the HTTP API's batches, views and subscriptions, or ALTER ROLE ... LOGIN."))
    }

    pub(crate) fn check_admin(&self) -> Result<()> {
        if let Self::All = self { Ok(()) } else { Err(only_for("role \"admin\"")) }
    }

    pub(crate) fn check_monitor(&self) -> Result<()> {
        if let Self::Granted(_) = self { Err(only_for("roles \"monitor\" and \"admin\"")) } else { Ok(()) }
    }

    /// Fails unless the caller may use this producer name. A caller that could use another's name could use up its
    /// sequence numbers, and so have its batches refused.
    pub(crate) fn check_producer(&self, caller: &Principal, producer: &str) -> Result<()> {
        let (Self::Granted(_) | Self::Monitor, Principal::Holder(token)) = (self, caller) else { return Ok(()) };
        if producer.split('/').next() == Some(&token.name) {
            return Ok(());
        }
        Err(Error::new(Code::Forbidden, format!("permission denied for producer \"{producer}\""))
            .with_hint(format!("This token's producers are \"{0}\" and any that begin with \"{0}/\".", token.name)))
    }

    /// Returns the part of the catalog that the caller may see. Names are resolved and listed in that part, so that no
    /// answer, error or hint reveals anything else.
    pub(crate) fn visible(&self, catalog: &Catalog) -> Catalog {
        match self {
            Self::All => catalog.clone(),
            Self::Monitor => catalog.seen_by(&Role::default()),
            Self::Granted(role) => catalog.seen_by(role),
        }
    }

    /// The limits of the caller's role, or `None` for an administrator.
    pub(crate) fn limits(&self) -> Option<Limits> {
        match self {
            Self::All => None,
            Self::Monitor => Some(Limits::default()),
            Self::Granted(role) => Some(role.limits),
        }
    }
}

fn only_for(roles: &str) -> Error {
    Error::new(Code::Forbidden, format!("permission denied: this is only for {roles}"))
}
