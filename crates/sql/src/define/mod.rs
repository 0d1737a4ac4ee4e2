//! `CREATE`, `ALTER` and `DROP`, as edits that are sure to apply to the catalog that they were bound against.

mod access;
mod alter;
mod archive;
mod connector;
mod constraint_names;
mod drop;
mod drop_type;
mod index;
mod objects;
mod options;
mod rebind;
mod recovery;
mod replace;
mod rules;
mod suspension;
mod table;
mod time_limits;
mod view;

use deltaflow_catalog::{Catalog, Edit, Item, split_name};
use deltaflow_model::{Code, Error, Result};
use sqlparser::ast;

pub(crate) use self::access::access;
pub(crate) use self::alter::{alter_table, checks_rows};
pub(crate) use self::connector::connector;
pub(crate) use self::drop::drop;
pub(crate) use self::index::{create_index, drop_index};
pub(crate) use self::objects::object;
pub(crate) use self::options::listed_names;
pub use self::rebind::{Rebinding, rebind};
pub(crate) use self::recovery::{cancel_query, purge, restore_table, resume_clock};
pub use self::replace::{bind_stored_text, follow_new_columns};
pub(crate) use self::suspension::{check_may_inline, replan_view, resume_view, suspend_view};
pub(crate) use self::table::create_table;
pub use self::time_limits::review_limits;
pub(crate) use self::view::create_view;
use crate::{Statement, names, system};

/// Creates the item that `item` builds from the name, unless the name is taken.
fn create(
    catalog: &Catalog,
    tag: &'static str,
    name: &ast::ObjectName,
    if_not_exists: bool,
    item: impl FnOnce(String) -> Result<Item>,
) -> Result<Statement> {
    let name = names::new_name(catalog, name)?;
    check_not_system(&name)?;
    let edits = match catalog.get(&name) {
        None => vec![Edit::Create(item(name)?)],
        Some(_) if if_not_exists => Vec::new(),
        Some(_) => return Err(Error::new(Code::DuplicateTable, format!("relation \"{name}\" already exists"))),
    };
    Ok(Statement::Define { tag, edits })
}

/// Fails for the name of a system relation. With such a name, queries would read the system relation while writes went
/// to the user's.
fn check_not_system(full_name: &str) -> Result<()> {
    let (_, name) = split_name(full_name);
    if system::relation(&[name.into()]).is_some() {
        return Err(invalid(format!("the name \"{name}\" belongs to the system catalog")).with_hint("Choose another."));
    }
    Ok(())
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(Code::InvalidDefinition, message)
}
