//! Works out which of an earlier catalog's rights have been revoked since, for a restore that must not bring them back.
//!
//! Invariant: no role gains a right. A right is not lost merely because its table or view has been dropped or renamed, since
//! a restore is there to undo that.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crate::{AccessEdit, Catalog, Edit, Item, Privilege, Role};

/// Follows the rights of one catalog through later ones.
pub struct LastingRights {
    first: Catalog,
    /// Each relation that had a grant and has not been dropped, by its first name, with its latest origin and name.
    relations: BTreeMap<String, (u64, String)>,
    /// The roles that the latest catalog still has, with those of their first rights that they last held, by the first names.
    roles: BTreeMap<String, Role>,
}

impl LastingRights {
    /// Begins with all the rights of the `first` catalog.
    pub fn of(first: &Catalog) -> Self {
        let roles = first.access().roles();
        let granted = roles.values().flat_map(|role| role.grants.keys()).filter_map(|name| first.get(name));
        Self {
            first: first.clone(),
            relations: granted.map(|item| (item.name().into(), (origin(first, item), item.name().into()))).collect(),
            roles: roles.iter().map(|(name, role)| (name.clone(), Role::clone(role))).collect(),
        }
    }

    /// Whether there is any right that could still be revoked.
    pub fn has_any(&self) -> bool {
        !self.roles.is_empty()
    }

    /// Whether the catalogs before a `later` one need not be followed, since it has every relation that is being followed.
    pub fn can_skip_to(&self, later: &Catalog) -> bool {
        let by_origin = by_origin(later);
        self.relations.values().all(|(origin, _)| by_origin.contains_key(origin))
    }

    /// Notes the rights of the next catalog.
    pub fn follow(&mut self, next: &Catalog) {
        let by_origin = by_origin(next);
        self.relations.retain(|_, followed| {
            // A `TRUNCATE` gives a table another origin.
            let item = by_origin.get(&followed.0).copied().or_else(|| next.get(&followed.1));
            item.inspect(|item| *followed = (origin(next, item), item.name().into())).is_some()
        });
        self.roles.retain(|name, role| {
            let Some(now) = next.access().roles().get(name) else { return false };
            let first = &self.first.access().roles()[name];
            role.limits.login = first.limits.login && now.limits.login;
            for (relation, held) in &mut role.grants {
                let Some((_, current)) = self.relations.get(relation) else { continue };
                let lasts = |&privilege: &Privilege| privilege == Privilege::Own || now.may(privilege, current);
                *held = first.grants[relation].iter().copied().filter(lasts).collect();
            }
            true
        });
    }

    /// The edits that take from the first catalog what has been revoked since.
    pub fn revocations(mut self) -> Vec<Edit> {
        let edit = |(name, before): (&String, &Arc<Role>)| {
            let Some(mut role) = self.roles.remove(name) else { return Some(AccessEdit::DropRole(name.clone())) };
            role.follow_in_own_views(&self.first, before);
            (role != **before).then(|| AccessEdit::SetRole(name.clone(), role.into()))
        };
        self.first.access().roles().iter().filter_map(edit).map(Edit::Access).collect()
    }
}

/// What identifies an `item` across new names, constraints and definitions.
fn origin(catalog: &Catalog, item: &Item) -> u64 {
    match item {
        Item::Table(table) => catalog.table_origin(table.id).0,
        Item::View(view) => catalog.origin(view.id).0,
    }
}

fn by_origin(catalog: &Catalog) -> HashMap<u64, &Item> {
    let lasting = catalog.items().filter(|item| item.as_view().is_none_or(|view| !view.is_shadow()));
    lasting.filter_map(|item| catalog.get(item.name())).map(|item| (origin(catalog, item), item)).collect()
}
