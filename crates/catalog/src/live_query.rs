//! Live queries: the hidden views that maintain a subscription's query, for all the parameter values that are in use.
//!
//! A live query has a hidden table of *leases*. A gateway writes a row there for the parameter values of each of its
//! subscribers, and writes it again for as long as they stay. The table's retention removes the rest, so a gateway that
//! dies leaves nothing behind. See `journal/live-queries.md`.
//!
//! Invariant: a live query has no name, appears in no listing and never blocks a statement. It is dropped with whatever
//! it reads, and the gateways then create it again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Field, Result, Table, Type, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Item, View};

/// A query that is maintained for every set of parameter values that has a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveQuery {
    /// The table of leases, which has a column for each parameter and then the time of writing.
    pub leases: Arc<Table>,
    /// The view, whose id follows that of the table. Its `fields` are those of the query, but each of its rows has the
    /// parameter values, then the query's columns, then a [kind](Self::ROW), and then the message of an error.
    pub view: Arc<View>,
    /// A hash of the bound query and the types of its parameters, which depends neither on the two ids nor on the columns
    /// that the query does not read.
    pub digest: u128,
    /// The role whose subscriptions share the view. Roles share none, so that one role's values cannot harm another's.
    pub role: String,
}

impl LiveQuery {
    /// The kind of a row of the query's answer. A kind that is not negative is that of an error, and has a bit set for
    /// each parameter whose value is known. The error belongs to all the answers that agree with it on those.
    pub const ROW: i64 = -1;
    /// The kind of the one row that is present whenever the answer for its parameter values is being maintained.
    pub const MAINTAINED: i64 = -2;
    /// The most parameters that a query may have. Each needs a bit in the kind of an error.
    pub const MAX_PARAMETERS: usize = 32;
    /// How long a lease lasts, in commit time. A longer one needs fewer renewals, but keeps more unwanted answers.
    pub const LEASE: Duration = Duration::from_secs(60);

    /// The type of each parameter.
    pub fn parameters(&self) -> impl ExactSizeIterator<Item = Type> {
        self.leases.fields[..self.leases.fields.len() - 1].iter().map(|field: &Field| field.ty)
    }
}

impl Catalog {
    /// The live queries, by the ids of their views.
    pub fn live_queries(&self) -> &BTreeMap<ViewId, Arc<LiveQuery>> {
        &self.live_queries
    }

    /// The live query that equals `bound` but for its ids and the names of its columns, if there is one.
    pub fn live_query_like(&self, bound: &LiveQuery) -> Option<&Arc<LiveQuery>> {
        self.live_queries.values().find(|query| {
            query.digest == bound.digest
                && query.role == bound.role
                && query.view.dependencies == bound.view.dependencies
        })
    }

    /// All the tables that hold rows, oldest first: the named ones, their guards, and the leases of live queries.
    pub fn stored_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.items.values().filter_map(Item::as_table)
    }

    /// All the views that workers maintain, oldest first: the materialized views, and those of live queries.
    pub fn maintained_views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.items.values().filter_map(Item::as_view).filter(|view| view.materialized)
    }

    /// Whether the item is the table or the view of a live query.
    pub(crate) fn is_of_live_query(&self, item: &Item) -> bool {
        self.live_queries.contains_key(&ViewId(item.id() + u64::from(item.as_table().is_some())))
    }

    pub(crate) fn add_live_query(&mut self, query: &Arc<LiveQuery>) -> Result<()> {
        if let Some(reason) = self.inherited_suspension(&query.view) {
            return Err(Error::new(Code::ViewSuspended, format!("cannot subscribe to the query: {reason}")));
        }
        for item in [Item::Table(query.leases.clone()), Item::View(query.view.clone())] {
            assert_eq!(item.id(), self.next_id, "a live query was bound against another catalog");
            Arc::make_mut(&mut self.items).insert(self.next_id, item);
            self.next_id += 1;
        }
        Arc::make_mut(&mut self.live_queries).insert(query.view.id, query.clone());
        Ok(())
    }

    pub(crate) fn drop_live_query(&mut self, id: ViewId) {
        if let Some(query) = self.live_queries.get(&id).cloned() {
            self.remove_item(id.0);
            self.remove_item(query.leases.id.0);
            Arc::make_mut(&mut self.live_queries).remove(&id);
        }
    }

    /// Drops the live queries whose text mentions the table or view with this name.
    pub(crate) fn drop_live_queries_reading(&mut self, name: &str) {
        let readers = self.live_queries.values().filter(|query| query.view.dependencies.contains(name));
        for id in Vec::from_iter(readers.map(|query| query.view.id)) {
            self.drop_live_query(id);
        }
    }
}
