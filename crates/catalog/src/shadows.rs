//! Records which statement each shadow view serves, so that anyone can drop it once that statement has ended.
//!
//! A statement holds a lease on its shadow views, and renews it for as long as it runs. Leases go by the log's running
//! time, so an outage of the log ends none. See `journal/leases-on-shadow-views.md`.
//!
//! Invariant: only shadow views depend on a shadow view, so it can always be dropped, and it never blocks a statement.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Result, Table, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Item, View};

/// One statement's claim to its shadow views.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShadowLease {
    /// The shadow views, each after those that it reads. Other statements may have dropped some.
    views: Vec<ViewId>,
    /// The running time at which the lease lapses.
    until: Duration,
    /// The table whose sinks into tables wait for the statement's purge.
    held: Option<TableId>,
}

impl Catalog {
    /// Each statement that has shadow views, with the running time at which its lease lapses.
    pub fn shadow_leases(&self) -> impl Iterator<Item = (u64, Duration)> {
        self.shadow_leases.iter().map(|(&statement, lease)| (statement, lease.until))
    }

    /// Each statement for whose purge sinks into tables wait, with the table that it purges.
    pub fn holds_on_sinks(&self) -> impl Iterator<Item = (u64, TableId)> {
        self.shadow_leases.iter().filter_map(|(&statement, lease)| Some((statement, lease.held?)))
    }

    /// Fails if this draft has renamed a shadow view, or has a view or a connector that needs one.
    pub fn check_shadows_are_unused(&self) -> Result<()> {
        if self.shadow_leases.is_empty() {
            return Ok(());
        }
        let lasting = self.items().filter_map(Item::as_view).filter(|view| !view.is_shadow());
        let read = lasting.flat_map(|view| &view.dependencies).map(String::as_str);
        let needed = BTreeSet::from_iter(read.chain(self.connectors().flat_map(|it| it.dependencies())));
        let mut leased = self.shadow_leases.values().flat_map(|lease| &lease.views).filter_map(|&id| self.view(id));
        if leased.any(|view| !view.is_shadow() || needed.contains(view.name.as_str())) {
            return Err(Error::new(Code::WrongObjectType, "a shadow view lasts only as long as its own statement")
                .with_hint("Use the view that it is to replace."));
        }
        Ok(())
    }

    pub(crate) fn begin_shadows(&mut self, statement: u64, views: &[Arc<View>], until: Duration) -> Result<()> {
        self.end_shadows(statement);
        for view in views {
            // The ids in between are those of suspended views, which need no shadow.
            self.next_id = self.next_id.max(view.id.0);
            self.create(&Item::View(view.clone()))?;
        }
        let lease = ShadowLease { views: views.iter().map(|view| view.id).collect(), until, held: None };
        Arc::make_mut(&mut self.shadow_leases).insert(statement, lease);
        Ok(())
    }

    pub(crate) fn hold_sinks(&mut self, statement: u64, table: TableId, until: Duration) {
        Arc::make_mut(&mut self.shadow_leases).entry(statement).or_default().held = Some(table);
        self.renew_shadows(statement, until);
    }

    pub(crate) fn renew_shadows(&mut self, statement: u64, until: Duration) {
        if let Some(lease) = Arc::make_mut(&mut self.shadow_leases).get_mut(&statement) {
            lease.until = lease.until.max(until);
        }
    }

    pub(crate) fn end_shadows(&mut self, statement: u64) {
        let Some(lease) = Arc::make_mut(&mut self.shadow_leases).remove(&statement) else { return };
        lease.views.iter().rev().for_each(|view| self.remove_named(view.0));

        // A prepared purge is needed only while a shadow view reads its revision.
        let revision = |table: &Table| (table.id, table.revision, table.purge_digest);
        let of_part =
            |part: &Relation| if let Operator::Table(it) = part.operator() { Some(revision(it)) } else { None };
        let shadows = self.items().filter_map(Item::as_view).filter(|view| view.is_shadow());
        let read = BTreeSet::from_iter(shadows.flat_map(|view| view.relation.parts()).filter_map(of_part));
        Arc::make_mut(&mut self.prepared_purges).retain(|purge| read.contains(&revision(&purge.table)));
    }

    /// Drops the shadow views that read what is called `name`, directly or through each other.
    pub(crate) fn drop_shadows_reading(&mut self, name: &str) {
        let mut names = BTreeSet::from([name.to_owned()]);
        for &id in self.shadow_leases.clone().values().flat_map(|lease| &lease.views) {
            if let Some(view) = self.view(id).filter(|view| !view.dependencies.is_disjoint(&names)) {
                names.insert(view.name.clone());
                self.remove_named(id.0);
            }
        }
    }
}
