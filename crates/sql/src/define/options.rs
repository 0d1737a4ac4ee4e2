//! The options in `CREATE TABLE ... WITH (...)`.

use std::time::Duration;

use deltaflow_model::{Field, Result, Table, Type, Value, Versioning};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast::{self, CreateTableOptions, SqlOption};

use super::invalid;
use crate::errors::{syntax, unsupported};
use crate::{names, spans};

const OPTIONS: [&str; 9] = [
    "append_only",
    "earliness",
    "event_time",
    "lateness",
    "max_row_size",
    "partition_by",
    "replicated",
    "retention",
    "version_column",
];

/// The options of PostgreSQL's tables, other than those that begin with `autovacuum_`.
const STORAGE_PARAMETERS: &str = "fillfactor log_autovacuum_min_duration oids parallel_workers toast_tuple_target \
    user_catalog_table vacuum_index_cleanup vacuum_truncate";

/// The maximum lateness, earliness or retention. It exceeds any real need, and can be added to any time without
/// overflow.
const MAX_SPAN: Duration = Duration::from_hours(365_250 * 24);

pub(super) fn apply(table: &mut Table, options: &CreateTableOptions) -> Result<()> {
    let options: Vec<(String, String)> = match options {
        CreateTableOptions::None => Vec::new(),
        CreateTableOptions::With(options) => options.iter().map(name_and_text).try_collect()?,
        other => return Err(unsupported(other)),
    };
    set(table, &options)
}

/// Gives the table these options, which are names and the texts of their values, and checks the result.
pub(super) fn set(table: &mut Table, options: &[(String, String)]) -> Result<()> {
    if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
        return Err(invalid(format!("option \"{name}\" specified more than once")));
    }
    for (name, text) in options {
        match &**name {
            "append_only" => table.append_only = flag(name, text)?,
            "replicated" => table.replicated = flag(name, text)?,
            "max_row_size" => table.max_row_bytes = row_size(text)?,
            "partition_by" => table.partition_by = columns(table, text)?,
            "event_time" => set_event_time(table, text)?,
            "version_column" => set_version_column(table, text)?,
            "lateness" => table.lateness = Some(span(name, text)?),
            "earliness" => table.earliness = Some(span(name, text)?),
            "retention" => table.retention = Some(span(name, text)?),
            _ if name.starts_with("autovacuum_") || STORAGE_PARAMETERS.split(' ').contains(&&**name) => {
                return Err(unsupported(format_args!("the storage parameter {name}")).with_hint("Leave it out."));
            }
            _ => {
                let hint = format!("The options are {}.", OPTIONS.join(", "));
                return Err(invalid(format!("unrecognized option \"{name}\"")).with_hint(hint));
            }
        }
    }
    if table.retention.zip(table.lateness).is_some_and(|(retention, lateness)| retention < lateness) {
        return Err(invalid("the retention must not be shorter than the lateness".to_owned())
            .with_detail("A row that is older than the one and within the other would be accepted, and never seen.")
            .with_hint("Make the retention longer, or the lateness shorter."));
    }
    if let Some(versioning) = table.versioning
        && table.retention.is_some()
        && table.event_time.is_some_and(|column| column != versioning.column)
    {
        return Err(invalid("with a retention, the version_column must be the event_time")
            .with_detail("Otherwise an older row could come back once a newer one had expired.")
            .with_hint("Name one column as both, or leave out the retention."));
    }
    let spans = [("lateness", table.lateness), ("earliness", table.earliness), ("retention", table.retention)];
    match spans.into_iter().find(|(_, span)| span.is_some() && table.event_time.is_none()) {
        Some((name, _)) => Err(invalid(format!("option \"{name}\" needs an event_time"))
            .with_hint("Name the timestamp column that it is measured by: event_time = 'column'.")),
        None => Ok(()),
    }
}

pub(super) fn name_and_text(option: &SqlOption) -> Result<(String, String)> {
    Ok(match option {
        SqlOption::Ident(name) => (names::folded(name), "true".into()),
        SqlOption::KeyValue { key, value } => {
            let name = names::folded(key);
            let text = content(value).ok_or_else(|| {
                syntax(format!("syntax error: option \"{name}\" takes a quoted text, a number or a word"))
                    .with_hint("Write the value in the statement. It cannot be a parameter or an expression.")
            })?;
            (name, text)
        }
        other => return Err(unsupported(format_args!("the option {other}"))),
    })
}

/// The content of `value`, if that is one literal or name.
fn content(value: &ast::Expr) -> Option<String> {
    match value {
        ast::Expr::Value(literal) => match &literal.value {
            ast::Value::Number(digits, false) => Some(digits.clone()),
            ast::Value::Boolean(flag) => Some(flag.to_string()),
            other => other.clone().into_string(),
        },
        ast::Expr::Identifier(name) if name.quote_style.is_some() => Some(names::quoted(&name.value)),
        ast::Expr::Identifier(word) => Some(word.value.clone()),
        ast::Expr::Interval(ast::Interval { value, leading_field: None, .. }) => content(value),
        _ => None,
    }
}

fn flag(name: &str, text: &str) -> Result<bool> {
    match Expr::parse(text, Type::Bool) {
        Ok(Expr::Literal(Value::Word(word), _)) => Ok(word != 0),
        _ => Err(invalid(format!("option \"{name}\" must be true or false, not \"{text}\""))),
    }
}

/// Reads a size as PostgreSQL's settings write one: a number of bytes, `kB` or `MB`, where a `kB` is 1,024 bytes.
fn row_size(text: &str) -> Result<usize> {
    let (number, unit) = text.split_at(text.find(|letter: char| !letter.is_ascii_digit()).unwrap_or(text.len()));
    let unit_bytes = match &*unit.trim().to_ascii_lowercase() {
        "" | "b" => Some(1),
        "kb" | "kib" => Some(1 << 10),
        "mb" | "mib" => Some(1 << 20),
        _ => None,
    };
    let bytes = number.parse::<usize>().ok().and_then(|number| number.checked_mul(unit_bytes?));
    bytes.filter(|bytes| (1 << 10..=Table::HIGHEST_MAX_ROW_BYTES).contains(bytes)).ok_or_else(|| {
        let highest = Table::HIGHEST_MAX_ROW_BYTES >> 20;
        invalid(format!("option \"max_row_size\" must be a size from 1 kB to {highest} MB, not \"{text}\""))
            .with_hint("For example: max_row_size = '4 MB'.")
    })
}

fn columns(table: &Table, text: &str) -> Result<Vec<usize>> {
    names::columns_of(table, &listed_names(text))
}

/// Parses a list of names such as `a, "B"`. Names without quotes are put in lower case.
pub(crate) fn listed_names(text: &str) -> Vec<String> {
    let folded = |name: &str| match name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None => name.to_ascii_lowercase(),
    };
    let mut is_quoted = false;
    let separates = |sign: char| {
        is_quoted ^= sign == '"';
        sign == ',' && !is_quoted
    };
    text.split(separates).map(str::trim).map(folded).collect()
}

fn set_event_time(table: &mut Table, text: &str) -> Result<()> {
    match columns(table, text)?[..] {
        [column] if matches!(table.fields[column].ty, Type::Timestamp | Type::TimestampTz) => {
            table.fields[column].nullable = false;
            table.event_time = Some(column);
            Ok(())
        }
        _ => Err(invalid(format!("event_time must be one column of type timestamptz or timestamp, not \"{text}\""))),
    }
}

/// Sets the version column, and adds the hidden column that marks tombstones.
fn set_version_column(table: &mut Table, text: &str) -> Result<()> {
    use Type::{Date, Int2, Int4, Int8, Timestamp, TimestampTz};
    let column = match columns(table, text)?[..] {
        [column] if matches!(table.fields[column].ty, Int2 | Int4 | Int8 | Date | Timestamp | TimestampTz) => column,
        _ => {
            let message =
                format!("version_column must be one column of an integer, date or timestamp type, not \"{text}\"");
            return Err(invalid(message));
        }
    };
    if table.key.is_empty() || table.key.contains(&column) {
        return Err(invalid("option \"version_column\" needs a primary key that the column is not part of")
            .with_detail("Versions decide among the rows that have the same key."));
    }
    let name = Versioning::MARK_NAME;
    if table.fields.iter().any(|field| field.name == name) {
        return Err(invalid(format!("a table with a version_column cannot have a column called \"{name}\"")));
    }
    table.fields[column].nullable = false;
    table.versioning = Some(Versioning { column, mark: table.fields.len() });
    table.fields.push(Field { name: name.into(), ty: Type::Bool, nullable: true });
    Ok(())
}

fn span(name: &str, text: &str) -> Result<Duration> {
    // Zero needs no unit, but a retention of 0 may have been meant as none.
    let zero = (text == "0" && name != "retention").then_some(Duration::ZERO);
    zero.or_else(|| spans::longest(text)).filter(|span| *span <= MAX_SPAN).ok_or_else(|| {
        invalid(format!("option \"{name}\" must be an interval from zero to 1000 years, not \"{text}\""))
            .with_hint(format!("Give each number its unit, as in {name} = '6 hours'."))
    })
}
