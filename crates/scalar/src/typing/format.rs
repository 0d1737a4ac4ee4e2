//! `format`, whose template is taken apart when the query is bound.

use deltaflow_model::{Code, Error, Result, Type};

use super::signature::concat;
use crate::{Expr, errors};

pub(super) fn format(arguments: Vec<Expr>) -> Result<Expr> {
    let unsupported = || Error::new(Code::NotSupported, "format takes only a constant template, of %s and %%");
    let template = arguments[0].clone().fold();
    let mut values = arguments.into_iter().skip(1);
    let mut rest = template.as_text().ok_or_else(unsupported)?;
    let mut parts = vec![Expr::parse("", Type::Text)?];
    while let Some((plain, after)) = rest.split_once('%') {
        parts.push(Expr::parse(plain, Type::Text)?);
        parts.push(match after.as_bytes().first() {
            Some(b'%') => Expr::parse("%", Type::Text)?,
            Some(b's') => values.next().ok_or_else(|| errors::invalid_argument("too few arguments for format()"))?,
            _ => return Err(unsupported()),
        });
        rest = &after[1..];
    }
    parts.push(Expr::parse(rest, Type::Text)?);
    Ok(concat(parts))
}
