//! Limits the number of views and tables by the memory budget.
//!
//! A view's plan, operators and feed take memory that cannot go to disk, and that every restart needs again. So a view
//! that would not fit is refused before it is in the log.

use deltaflow_catalog::{Catalog, Item};
use deltaflow_model::{Code, Error, Result};

use crate::Gateway;

/// A small view takes about half of this on two workers, before it holds any rows.
const BUDGET_BYTES_PER_VIEW: usize = 256 << 10;
/// Budgets under 256 MiB are not kept in any case, and allow as many views as that does.
const MIN_VIEWS: usize = 1024;
/// A small table, or a short plain view, takes about half of this in a process that has every role.
const BUDGET_BYTES_PER_TABLE: usize = 64 << 10;
const BUDGET_BYTES_PER_PLAIN_VIEW: usize = 16 << 10;

impl Gateway {
    /// Fails if the catalog `after` a change has more running views than `before`, and more than fit in memory. The same
    /// holds for its tables and plain views.
    pub(crate) fn check_room_for_views(&self, before: &Catalog, after: &Catalog) -> Result<()> {
        self.check_room_for_definitions(before, after)?;
        // Live queries do not count, or any role could keep an administrator from creating views.
        let count = |catalog: &Catalog| {
            catalog
                .materialized_views()
                .filter(|view| !view.is_shadow() && catalog.suspension(view.id).is_none())
                .count()
        };
        let wanted = count(after);
        if wanted <= self.max_views() || wanted <= count(before) {
            return Ok(());
        }
        let message =
            format!("there is memory for {} materialized views, and this would make {wanted}", self.max_views());
        Err(Error::new(Code::TooLarge, message).with_hint("Drop some views, or raise --memory."))
    }

    /// Fails if `catalog` has no room for another live query beside its views.
    pub(crate) fn check_room_for_live_query(&self, catalog: &Catalog) -> Result<()> {
        if catalog.maintained_views().filter(|view| catalog.suspension(view.id).is_none()).count() < self.max_views() {
            return Ok(());
        }
        let message = format!("there is memory for only {} views and different live queries", self.max_views());
        Err(Error::new(Code::Overloaded, message)
            .with_hint("Use parameters such as $1 for the values that vary, or raise --memory."))
    }

    fn check_room_for_definitions(&self, before: &Catalog, after: &Catalog) -> Result<()> {
        let item_bytes = |item: &Item| match item {
            Item::Table(_) => BUDGET_BYTES_PER_TABLE,
            Item::View(view) if view.materialized => 0,
            Item::View(_) => BUDGET_BYTES_PER_PLAIN_VIEW,
        };
        let bytes = |catalog: &Catalog| catalog.items().map(item_bytes).sum::<usize>();
        let budget_bytes = self.max_views() * BUDGET_BYTES_PER_VIEW;
        let wanted_bytes = bytes(after);
        if wanted_bytes <= budget_bytes || wanted_bytes <= bytes(before) {
            return Ok(());
        }
        let tables = budget_bytes / BUDGET_BYTES_PER_TABLE;
        let plain_views = budget_bytes / BUDGET_BYTES_PER_PLAIN_VIEW;
        let message = format!("there is memory for only {tables} tables or {plain_views} plain views");
        Err(Error::new(Code::TooLarge, message).with_hint("Drop some tables or views, or raise --memory."))
    }

    fn max_views(&self) -> usize {
        (self.replicas.row_store().budget_bytes() / BUDGET_BYTES_PER_VIEW).max(MIN_VIEWS)
    }
}
