//! Compares a catalog with the one that superseded it, for those who remember former catalogs.

use std::collections::HashSet;
use std::sync::Arc;

use deltaflow_tagged::decoded_bytes;
use serde::Serialize;

use crate::{Catalog, Item};

/// What an entry takes in the maps that a change copies. It was measured with 30,000 views.
const ENTRY_BYTES: usize = 112;

impl Catalog {
    /// Each name that does not belong to the same table or view in the `later` catalog, with the id that it has here.
    pub fn names_lost_in(&self, later: &Self) -> Vec<(Arc<str>, u64)> {
        if Arc::ptr_eq(&self.ids, &later.ids) {
            return Vec::new();
        }
        let lost = self.ids.iter().filter(|&(name, id)| later.ids.get(name) != Some(id));
        lost.map(|(name, &id)| (name.clone(), id)).collect()
    }

    /// An estimate of the memory that this catalog does not share with the `later` one.
    pub fn bytes_not_shared_with(&self, later: &Self) -> usize {
        let both = [self, later];
        [
            unshared(both.map(|it| &it.items), |items| items.values().filter_map(Item::as_table)),
            unshared(both.map(|it| &it.items), |items| items.values().filter_map(Item::as_view)),
            unshared(both.map(|it| &it.choices), |choices| choices.iter()),
            unshared(both.map(|it| &it.ad_hoc_queries), |queries| queries.values()),
            unshared(both.map(|it| &it.live_queries), |queries| queries.values()),
            unshared(both.map(|it| &it.purges), |purges| purges.values()),
            unshared(both.map(|it| &it.prepared_purges), |purges| purges.iter()),
            unshared(both.map(|it| &it.connectors), |connectors| connectors.values()),
            unshared(both.map(|it| &it.indexes), |indexes| indexes.values()),
            unshared(both.map(|it| &it.access), |access| access.roles().values()),
            unshared(both.map(|it| &it.access.tokens), |tokens| tokens.values()),
            unshared_whole(both.map(|it| &it.suspensions)),
            unshared_whole(both.map(|it| &it.namespace)),
        ]
        .iter()
        .sum()
    }
}

/// What a collection takes that has been copied, with those of its `entries` that the later one lacks.
fn unshared<'a, C, T: Serialize + 'a, I: Iterator<Item = &'a Arc<T>>>(
    [former, later]: [&'a Arc<C>; 2],
    entries: impl Fn(&'a C) -> I,
) -> usize {
    if Arc::ptr_eq(former, later) {
        return 0;
    }
    let kept: HashSet<_> = entries(later).map(Arc::as_ptr).collect();
    let own_bytes = |entry| if kept.contains(&Arc::as_ptr(entry)) { 0 } else { decoded_bytes(entry) };
    entries(former).map(|entry| ENTRY_BYTES + own_bytes(entry)).sum()
}

fn unshared_whole<T: Serialize>([former, later]: [&Arc<T>; 2]) -> usize {
    if Arc::ptr_eq(former, later) { 0 } else { decoded_bytes(former) }
}

#[test]
fn a_former_catalog_counts_the_roles_that_it_alone_keeps() {
    use crate::{AccessEdit, Edit, Role};

    let mut catalog = Catalog::default();
    let add = |catalog: &mut Catalog, number| {
        catalog.edit(&Edit::Access(AccessEdit::SetRole(format!("role{number}"), Arc::new(Role::default())))).unwrap();
    };
    (0..1_000).for_each(|number| add(&mut catalog, number));
    let former = catalog.clone();
    assert_eq!(former.bytes_not_shared_with(&catalog), 0);
    add(&mut catalog, 1_000);
    assert_eq!(former.bytes_not_shared_with(&catalog), 1_000 * ENTRY_BYTES);
}
