//! Reads the server's own token from a file, which is how service managers and orchestrators hand over secrets.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// The token that was `given`, or else the content of `file` without the white space around it.
pub(crate) fn given_or_read(given: Option<String>, file: Option<&Path>) -> Result<Option<String>> {
    let Some(file) = file.filter(|_| given.is_none()) else { return Ok(given) };
    let place = file.display();
    let content = fs::read_to_string(file).with_context(|| format!("cannot read the token in {place}"))?;
    ensure!(!content.trim().is_empty(), "{place} holds no token");
    Ok(Some(content.trim().into()))
}
