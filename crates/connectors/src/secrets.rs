//! Reads the secrets that connectors name from the gateway's environment.
//!
//! Invariant: a secret is given out only for the hosts that whoever started the gateway has listed for it, so SQL
//! cannot send it to a listener of its own choice.

use deltaflow_catalog::{ConnectorEndpoint, Secret};
use deltaflow_model::{Code, Error, Result};

/// Reads a secret for a client of `endpoint`.
pub(crate) fn reveal(secret: &Secret, endpoint: &ConnectorEndpoint) -> Result<String> {
    reveal_for(secret, &endpoint.addresses)
}

/// Reads a secret for a client of `addresses`, which is a comma-separated list of `host:port`.
pub(crate) fn reveal_for(secret: &Secret, addresses: &str) -> Result<String> {
    let value = required_variable(&secret.variable())?;
    let allowed = required_variable(&secret.hosts_variable())?;
    let is_allowed = |address: &str| allowed.split(',').any(|entry| entry.trim() == address.trim());
    match addresses.split(',').find(|address| !is_allowed(address)) {
        None => Ok(value),
        Some(address) => {
            Err(Error::new(Code::Forbidden, format!("{} does not list {address}", secret.hosts_variable())))
        }
    }
}

fn required_variable(name: &str) -> Result<String> {
    let missing = || Error::new(Code::UndefinedObject, format!("this gateway was started without {name}"));
    std::env::var(name).ok().filter(|value| !value.is_empty()).ok_or_else(missing)
}
