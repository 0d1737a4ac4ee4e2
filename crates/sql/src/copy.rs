//! `COPY`: the table and columns that it reads or writes, and the format of its lines.

use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_model::{Code, Error, Result, Table};
use itertools::Itertools;
use sqlparser::ast;

use crate::errors::{syntax, unsupported};
use crate::names;
use crate::parse::CopySyntax;

/// Rows that the client is about to send, to be inserted.
#[derive(Debug)]
pub struct CopyIn {
    /// The table that the rows are inserted into.
    pub table: Arc<Table>,
    /// The positions of the columns that each line has, in the line's order. The others get their defaults.
    pub columns: Vec<usize>,
    /// The format of the lines.
    pub spelling: Spelling,
}

/// How `COPY` writes rows as lines. The default is PostgreSQL's text format.
#[derive(Clone, Debug)]
pub struct Spelling {
    /// The byte between two values.
    pub delimiter: u8,
    /// The text that stands for null.
    pub null: String,
    /// Whether the first line has the columns' names.
    pub header: bool,
    /// The quoting of CSV. It is `None` for the text format, in which special characters are escaped with a backslash.
    pub quotes: Option<Quotes>,
    /// Whether the rows are in PostgreSQL's binary format, which has no lines, so that the other fields mean nothing.
    pub is_binary: bool,
}

/// How CSV quotes a value.
#[derive(Clone, Copy, Debug)]
pub struct Quotes {
    /// The byte before and after a quoted value.
    pub quote: u8,
    /// Within quotes, the byte that escapes a quote or itself.
    pub escape: u8,
}

impl CopyIn {
    pub(crate) fn bind(
        catalog: &Catalog,
        name: &ast::ObjectName,
        listed: &[ast::Ident],
        spelling: Spelling,
    ) -> Result<Self> {
        let table = names::table(catalog, name)?.clone();
        let columns = match listed {
            [] => table.visible_columns().collect(),
            _ => names::columns_of(&table, &listed.iter().map(names::folded).collect_vec())?,
        };
        Ok(Self { table, columns, spelling })
    }
}

impl Default for Spelling {
    fn default() -> Self {
        Self { delimiter: b'\t', null: r"\N".into(), header: false, quotes: None, is_binary: false }
    }
}

impl Spelling {
    pub(crate) fn of(CopySyntax { options, is_with_client, .. }: &CopySyntax) -> Result<Self> {
        if !is_with_client {
            return Err(unsupported("COPY with a file or a program on the server")
                .with_hint(r"Use STDIN or STDOUT, as psql's \copy does."));
        } else if !options.iter().map(|(name, _)| name).all_unique() {
            return Err(syntax("conflicting or redundant options"));
        }
        let value_of = |wanted| options.iter().find(|(name, _)| name == wanted).and_then(|(_, value)| value.as_deref());
        let character = |name, usual| match value_of(name).map(str::as_bytes) {
            None => Ok(usual),
            Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
            Some(_) => Err(Error::new(Code::NotSupported, format!("COPY {name} must be a single one-byte character"))),
        };
        let mut spelling = match value_of("format").unwrap_or("text") {
            "text" => Self::default(),
            "csv" => {
                let quote = character("quote", b'"')?;
                let quotes = Some(Quotes { quote, escape: character("escape", quote)? });
                Self { delimiter: b',', null: String::new(), header: false, quotes, is_binary: false }
            }
            "binary" if options.iter().all(|(name, _)| name == "format" || name == "freeze") => {
                Self { is_binary: true, ..Self::default() }
            }
            "binary" => return Err(syntax("the binary format of COPY takes no options")),
            other => {
                return Err(unsupported(format_args!("COPY format \"{other}\"")).with_hint("Use text, csv or binary."));
            }
        };
        for (name, value) in options {
            match (&**name, value.as_deref()) {
                ("delimiter", Some(_)) => spelling.delimiter = character("delimiter", 0)?,
                ("null", Some(null)) => spelling.null = null.into(),
                ("header", None | Some("true" | "on" | "1")) => spelling.header = true,
                ("header", Some("false" | "off" | "0")) | ("format", Some(_)) | ("freeze", _) => {}
                ("quote" | "escape", Some(_)) if spelling.quotes.is_some() => {}
                ("encoding", Some(encoding)) if matches!(&*encoding.to_lowercase(), "utf8" | "utf-8") => {}
                _ => return Err(unsupported(format_args!("this use of the COPY option \"{name}\""))),
            }
        }
        spelling.check().map(|()| spelling)
    }

    /// Fails if data written in this format could not be read back unambiguously.
    fn check(&self) -> Result<()> {
        let is_ambiguous = match self.quotes {
            Some(Quotes { quote, .. }) => quote == self.delimiter || self.null.as_bytes().contains(&quote),
            None => matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
        };
        if is_ambiguous || self.null.bytes().any(|byte| [self.delimiter, b'\r', b'\n'].contains(&byte)) {
            return Err(Error::new(
                Code::InvalidArgument,
                "COPY could not tell this delimiter, quote and null from data",
            ));
        }
        Ok(())
    }
}
