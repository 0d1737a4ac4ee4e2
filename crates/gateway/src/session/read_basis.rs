//! Decides whether the reads of a transaction outlast others' changes to the catalog.
//!
//! Invariant: the reads are kept only if each statement would be bound in the same way again, and if no change to the
//! catalog has removed rows that it read. Rows that were written meanwhile are left to the log's guard. In doubt, the
//! statements run again. See `journal/bugs/bug-found-671-unrelated-definitions-fail-an-alteration.md`.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Connector, Edit, Item, split_name};
use deltaflow_log::Premises;
use deltaflow_model::Table;

/// The most names that a guard lists, which keeps its notice to the sequencers under some tens of kilobytes.
const MAX_FREE_NAMES: usize = 256;

/// The parts of the committed catalog that a transaction's reads depend on.
#[derive(Clone, Default)]
pub(super) struct ReadBasis {
    /// The committed catalog at the first read.
    catalog: Option<Arc<Catalog>>,
    /// The names of all that was read, directly or through views, and the names that could take their place.
    names: BTreeSet<String>,
    /// The names of the enum types that were used, without their schemas, since a namesake could take a type's place.
    types: BTreeSet<String>,
    /// Whether any change to the catalog outdates the reads.
    needs_same_version: bool,
}

impl ReadBasis {
    /// Notes a statement of `role` that depends on what these `names` mean in the `committed` catalog.
    pub(super) fn note(&mut self, committed: &Arc<Catalog>, names: BTreeSet<String>, role: Option<&str>) {
        let first = self.catalog.get_or_insert_with(|| committed.clone());
        self.needs_same_version |= !agree_on(&names, role, first, committed);
        self.names.extend(names);
    }

    /// Notes a statement that depends on what the names of these `types` mean in the `committed` catalog.
    pub(super) fn note_types(&mut self, committed: &Catalog, types: BTreeSet<String>) {
        self.needs_same_version |= self.catalog.as_ref().is_some_and(|first| !agree_on_types(&types, first, committed));
        self.types.extend(types);
    }

    /// Notes that the reads so far, if there are any, may depend on anything in the catalog.
    pub(super) fn require_same_version(&mut self) {
        self.needs_same_version |= self.catalog.is_some();
    }

    /// What the log must check for a transaction that defines nothing, and whose reads hold in the `committed` catalog.
    pub(super) fn premises(&self, committed: &Catalog) -> Premises {
        let free_names = Vec::from_iter(self.names.iter().filter(|name| committed.get(name).is_none()).cloned());
        if self.needs_same_version || free_names.len() > MAX_FREE_NAMES {
            return Premises { catalog_version: Some(committed.version()), ..Premises::default() };
        }
        Premises { free_names, ..Premises::default() }
    }

    /// Whether the reads of `role` hold in the `committed` catalog, although its version is a later one.
    pub(super) fn holds_in(&self, committed: &Catalog, role: Option<&str>) -> bool {
        !self.needs_same_version
            && self.catalog.as_ref().is_some_and(|first| {
                agree_on(&self.names, role, first, committed) && agree_on_types(&self.types, first, committed)
            })
    }
}

/// Whether a statement of `role` that depends on these `names` means the same in both catalogs.
fn agree_on(names: &BTreeSet<String>, role: Option<&str>, earlier: &Catalog, later: &Catalog) -> bool {
    if earlier.version() == later.version() {
        return true;
    }
    let [role_before, role_after] = [earlier, later].map(|catalog| catalog.access().roles().get(role?));
    let is_unchanged = |name: &String| {
        let view = earlier.get(name).and_then(Item::as_view);
        earlier.get(name) == later.get(name)
            && view.is_none_or(|view| earlier.suspension(view.id) == later.suspension(view.id))
            // A view that a role owns comes last in the search path.
            && earlier.access().is_owned(name) == later.access().is_owned(name)
            && role_before.map(|role| role.grants.get(name)) == role_after.map(|role| role.grants.get(name))
    };
    // A table may have had another name while it was purged.
    let was_read = |id| earlier.table(id).is_some_and(|table| names.contains(&table.name));
    names.iter().all(is_unchanged)
        && role_before.map(|role| role.limits) == role_after.map(|role| role.limits)
        && !later.purges_since(earlier).any(|purge| was_read(purge.table.id))
        && archives_of(names, earlier).eq(archives_of(names, later))
}

/// Whether both catalogs have the same enum types of these `names`, in whichever schemas.
fn agree_on_types(names: &BTreeSet<String>, earlier: &Catalog, later: &Catalog) -> bool {
    let [before, after] = [earlier, later].map(|catalog| {
        let named = catalog.namespace().types.values().filter(|ty| names.contains(split_name(ty.name()).1));
        named.map(|&ty| std::ptr::from_ref(ty))
    });
    before.eq(after)
}

/// The sinks that archive any of these tables. They decide whether a table's rows may be copied.
fn archives_of<'a>(names: &'a BTreeSet<String>, catalog: &'a Catalog) -> impl Iterator<Item = &'a Arc<Connector>> {
    let archives = catalog.archives();
    archives.filter(|(_, it)| it.windows.tables.iter().any(|table| names.contains(table))).map(|(sink, _)| sink)
}

/// Whether a transaction's definitions, which were bound again, show its later statements the same tables and views as
/// before. What they create has other ids, since others have taken the former ones.
pub(super) fn define_the_same(earlier: &[Edit], later: &[Edit]) -> bool {
    let is_same = |edits: (&Edit, &Edit)| match edits {
        (Edit::Create(Item::Table(earlier)), Edit::Create(Item::Table(later)))
        | (Edit::Recreate(earlier), Edit::Recreate(later))
        | (Edit::Widen(earlier), Edit::Widen(later))
        | (Edit::SetRules(earlier), Edit::SetRules(later))
        | (Edit::Revise(earlier), Edit::Revise(later)) => **later == Table { id: later.id, ..Table::clone(earlier) },
        (Edit::Create(Item::View(earlier)), Edit::Create(Item::View(later)))
        | (Edit::Replace(earlier), Edit::Replace(later)) => {
            (&earlier.name, &earlier.sql, &earlier.fields, &earlier.resolution)
                == (&later.name, &later.sql, &later.fields, &later.resolution)
        }
        (earlier @ (Edit::Create(_) | Edit::Drop(_) | Edit::Names(_)), later) => earlier == later,
        (earlier, later) => discriminant(earlier) == discriminant(later),
    };
    earlier.len() == later.len() && earlier.iter().zip(later).all(is_same)
}
