//! Lets a role that has a `VIEW LIMIT` create materialized views, and replace and drop its own.
//!
//! Invariant: such a role changes nothing that it does not own. Its statement was bound against the part of the catalog
//! that it can see, so what depends on its views is looked up here, in the whole catalog, and is never named.

use deltaflow_catalog::{AccessEdit, Catalog, Edit, Item, Privilege, Role, View};
use deltaflow_model::{Code, Error, Result};
use deltaflow_plan::check_union_branches;
use deltaflow_sql::Statement;

use super::Rights;

/// The tags of the statements that a role may run on views of its own.
const OWNERS_STATEMENTS: [&str; 2] = ["CREATE MATERIALIZED VIEW", "DROP MATERIALIZED VIEW"];

/// This much of each view is not counted, since the role's limits on the number of its views bound it.
pub(crate) const ORDINARY_VIEW_BYTES: usize = 64 << 10;
/// The most that one role's views and live queries may take beyond that. It fits a query with as many constants as one
/// may have. Every process keeps about five copies of it, and needs them to start.
const MAX_EXCESS_BYTES: usize = 12 << 20;

impl Rights {
    /// Like [`Self::check_statement`], but also lets the role with this `name` define its own views. The statement that
    /// is returned makes the role the owner of the views that it creates.
    pub(crate) fn authorize(
        &self,
        statement: Statement,
        name: Option<&str>,
        visible: &Catalog,
        whole: &Catalog,
    ) -> Result<Statement> {
        let role = name.and_then(|name| Some((name, whole.access().roles().get(name)?)));
        match (statement, role) {
            (Statement::Define { tag, mut edits }, Some((name, role)))
                if OWNERS_STATEMENTS.contains(&tag) && self.limits().is_some_and(|limits| limits.views > 0) =>
            {
                self.check_login()?;
                let mut owner = Role::clone(role);
                edits.iter().try_for_each(|edit| self.check_edit(edit, &mut owner, visible, whole))?;
                check_in_whole(&edits, name, &owner, whole)?;
                if owner != **role {
                    edits.push(Edit::Access(AccessEdit::SetRole(name.into(), owner.into())));
                }
                Ok(Statement::Define { tag, edits })
            }
            (statement, _) => {
                self.check_statement(&statement, visible)?;
                check_replacement_for_owner(&statement, whole).map(|()| statement)
            }
        }
    }

    /// Checks one edit, and adds the view to those of `owner` if the edit creates one.
    fn check_edit(&self, edit: &Edit, owner: &mut Role, visible: &Catalog, whole: &Catalog) -> Result<()> {
        match edit {
            Edit::Create(Item::View(view)) => {
                self.check_definition(view, visible)?;
                let limit = owner.limits.views;
                if owner.grants.values().filter(|held| held.contains(&Privilege::Own)).count() >= limit as usize {
                    return Err(Error::new(
                        Code::Forbidden,
                        format!("this token's role has as many views as it may: {limit}"),
                    )
                    .with_hint("Drop one, or have the VIEW LIMIT raised."));
                }
                owner.grants.insert(view.name.clone(), [Privilege::Select, Privilege::Own].into());
                Ok(())
            }
            Edit::Replace(view) => {
                self.check_owner(&view.name, whole).and_then(|()| self.check_definition(view, visible))?;
                owner.grants.entry(view.name.clone()).or_default().insert(Privilege::Select);
                Ok(())
            }
            Edit::Drop(name) => self.check_owner(name, whole),
            // This only carries a suspension over to a view that the statement replaces.
            Edit::Suspend { view, .. } if whole.view(*view).is_none() => Ok(()),
            _ => self.check_admin(),
        }
    }

    fn check_definition(&self, view: &View, visible: &Catalog) -> Result<()> {
        if view.has_reserved_name() || view.dependencies.iter().any(|name| visible.get(name).is_none()) {
            return self.check_admin();
        }
        view.dependencies.iter().try_for_each(|name| self.check(Privilege::Select, name))?;
        self.check_bulk(&view.relation)
    }

    /// Fails unless the role owns the view with this `name`, and all that reads it.
    fn check_owner(&self, name: &str, whole: &Catalog) -> Result<()> {
        if !self.may(Privilege::Own, name) {
            return Err(Error::new(Code::Forbidden, format!("must be owner of materialized view \"{name}\"")));
        }
        let has_sink = whole.connectors().any(|connector| connector.dependencies().contains(&name));
        if has_sink || whole.dependents(name).any(|view| !view.is_shadow() && !self.may(Privilege::Own, &view.name)) {
            let message = format!("cannot change \"{name}\" because objects that this role does not own depend on it");
            return Err(Error::new(Code::DependentObjects, message).with_hint("Ask an administrator."));
        }
        Ok(())
    }
}

/// Fails if an administrator's `statement` gives a role's view a query that the role could not have given it. The role
/// would go on owning and reading the view, and may have taken the name for that purpose.
fn check_replacement_for_owner(statement: &Statement, catalog: &Catalog) -> Result<()> {
    let Statement::Define { tag: "CREATE MATERIALIZED VIEW", edits } = statement else { return Ok(()) };
    // Any later replacements are of the views that depend on the first, which keep their queries.
    let Some(view) = edits.iter().find_map(|edit| if let Edit::Replace(view) = edit { Some(view) } else { None })
    else {
        return Ok(());
    };
    for (name, role) in catalog.access().roles().iter().filter(|(_, role)| role.may(Privilege::Own, &view.name)) {
        if let Some(hidden) = view.dependencies.iter().find(|read| !role.may(Privilege::Select, read)) {
            let message = format!("\"{}\" is owned by role \"{name}\", which may not read \"{hidden}\"", view.name);
            return Err(Error::new(Code::Forbidden, message)
                .with_hint("Drop the view first, or grant that role SELECT on all that the query reads."));
        }
    }
    Ok(())
}

/// Checks the views that `edits` define against the whole catalog. The role with this `name` is `owner` after them.
fn check_in_whole(edits: &[Edit], name: &str, owner: &Role, whole: &Catalog) -> Result<()> {
    let mut draft = whole.clone();
    for edit in edits {
        draft.edit(edit)?;
        if let Edit::Create(Item::View(view)) | Edit::Replace(view) = edit {
            check_union_branches(&draft, &view.relation)?;
        }
    }
    // A role that is over its limit must still be able to drop a view.
    match edits.iter().all(|edit| matches!(edit, Edit::Drop(_))) {
        true => Ok(()),
        false => check_catalog_bytes(definitions_of(name, owner, &draft)),
    }
}

/// The views that the `role` with this `name` has put in the catalog: those that it owns, and those of its live queries.
pub(crate) fn definitions_of<'a>(
    name: &'a str,
    role: &'a Role,
    catalog: &'a Catalog,
) -> impl Iterator<Item = &'a View> {
    let owned = catalog.materialized_views().filter(|view| role.may(Privilege::Own, &view.name));
    let live = catalog.live_queries().values().filter(move |query| query.role == name).map(|query| &query.view);
    owned.chain(live).map(|view| &**view)
}

/// Fails if the `definitions` of one role take too much of the catalog. A short text can bind to a very large view.
pub(crate) fn check_catalog_bytes<'a>(definitions: impl Iterator<Item = &'a View>) -> Result<()> {
    let excess_bytes = definitions.map(|view| stored_bytes(view).saturating_sub(ORDINARY_VIEW_BYTES));
    if excess_bytes.sum::<usize>() <= MAX_EXCESS_BYTES {
        return Ok(());
    }
    let message =
        format!("a role's views and live queries may take at most {} MiB of the catalog", MAX_EXCESS_BYTES >> 20);
    Err(Error::new(Code::TooLarge, message).with_hint("Shorten their constants and the names of their columns."))
}

/// About the bytes that `view` takes in the catalog.
pub(crate) fn stored_bytes(view: &View) -> usize {
    postcard::experimental::serialized_size(view).expect("a view is plain data")
}
