//! Has the views that are to replace others catch up first, so that their readers never wait for that.
//!
//! Each is created under another name, with the very plan that it is going to have. The change that makes the
//! replacement also drops these *understudies*, and since equal plans are one node, their state simply passes on.
//!
//! Invariant: nothing here bears on any answer. See `journal/replacing-a-view.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Item, View};
use deltaflow_cluster::no_replica;
use deltaflow_model::{Result, ViewId};
use deltaflow_plan::choose_plans;

use super::SqlSession;
use crate::Gateway;
use crate::offload::offload;

/// A view that takes less than this to reach the head of the log has drawn level.
const LEVEL: Duration = Duration::from_millis(200);
/// One that never does is as ready as it will be.
const MAX_LAPS: usize = 20;

/// If they are not taken over, they go when this does.
pub(super) struct ShadowViews {
    gateway: Gateway,
    /// Each after those that it reads.
    views: Vec<ViewId>,
}

impl SqlSession {
    /// Returns once they have caught up, if the transaction calls for any.
    pub(super) async fn rehearse(&mut self) -> Result<()> {
        while self.transaction.edits().iter().any(|edit| matches!(edit, Edit::Replace(view) if view.materialized)) {
            self.transaction.refresh().await?;
            let (mut draft, edits) = (self.transaction.catalog().clone(), self.transaction.edits());
            let Some(views) = cast(edits, &draft) else { break };
            let (version, ids) = (draft.version(), views.iter().map(|view| view.id).collect());
            let plans = offload(move || choose_plans(&mut draft)).await;
            let edits = views.into_iter().map(|view| Edit::Create(Item::View(Arc::new(view)))).chain(plans).collect();
            if self.gateway.writer.change_catalog(CatalogChange { version, edits }).await?.is_some() {
                let shadow_views = ShadowViews { gateway: self.gateway.clone(), views: ids };
                self.interruptible(shadow_views.catch_up()).await?;
                self.transaction.shadow_views = Some(shadow_views);
                break;
            }
        }
        Ok(())
    }
}

impl ShadowViews {
    /// The edits that drop those that are left.
    pub(super) fn dismissal(&self, catalog: &Catalog) -> Vec<Edit> {
        dismissal(&self.views, catalog)
    }

    async fn catch_up(&self) -> Result<()> {
        for _ in 0..MAX_LAPS {
            let (head, began) = (self.gateway.writer.head().await?, Instant::now());
            for view in self.views.iter().filter_map(|&id| head.catalog.view(id)).filter(|view| view.materialized) {
                let level = async { self.gateway.replicas.view(view.id, head.time).await?.reach(head.time).await };
                match self.gateway.replicas.while_live(level).await {
                    // With no working replica nobody is reading the old view, and replacing it may be what lets a replica start.
                    Err(error) if error == no_replica() => return Ok(()),
                    outcome => outcome?,
                };
            }
            if began.elapsed() < LEVEL {
                break;
            }
        }
        Ok(())
    }
}

impl Drop for ShadowViews {
    fn drop(&mut self) {
        let (writer, views) = (self.gateway.writer.clone(), std::mem::take(&mut self.views));
        tokio::spawn(async move {
            while let Ok(head) = writer.head().await {
                let change = CatalogChange { version: head.catalog.version(), edits: dismissal(&views, &head.catalog) };
                if change.edits.is_empty() || !matches!(writer.change_catalog(change).await, Ok(None)) {
                    break;
                }
            }
        });
    }
}

/// An understudy, with the same id, for each view that `edits` make. None if they may need more than is committed.
fn cast(edits: &[Edit], draft: &Catalog) -> Option<Vec<View>> {
    let (mut views, mut names) = (Vec::new(), BTreeMap::new());
    for edit in edits {
        match edit {
            Edit::Create(Item::View(view)) | Edit::Replace(view) => {
                let dependencies =
                    view.dependencies.iter().map(|name| names.get(name).unwrap_or(name).clone()).collect();
                views.push(View { name: view.shadow_name(), dependencies, ..View::clone(view) });
                names.insert(view.name.clone(), view.shadow_name());
            }
            Edit::Drop(_) | Edit::Access(_) => {}
            _ => return None,
        }
    }
    let exists = |name: &String| draft.get(name).is_some() || views.iter().any(|view| view.name == *name);
    views.iter().flat_map(|view| &view.dependencies).all(exists).then_some(views)
}

fn dismissal(views: &[ViewId], catalog: &Catalog) -> Vec<Edit> {
    views.iter().rev().filter_map(|&id| catalog.view(id)).map(|view| Edit::Drop(view.name.clone())).collect()
}

#[cfg(test)]
mod tests {
    use deltaflow_model::CommitTime;
    use deltaflow_plan::Planner;
    use deltaflow_sql::Statement;

    use super::*;

    /// The edits of a script, and the draft that they make.
    fn bind(script: &str, catalog: &Catalog) -> (Vec<Edit>, Catalog) {
        let (mut all, mut draft) = (Vec::new(), catalog.clone());
        for statement in deltaflow_sql::parse(script).unwrap() {
            let Ok(Statement::Define { edits, .. }) = statement.bind(&draft, &[], CommitTime(0)) else { panic!() };
            edits.iter().for_each(|edit| draft.edit(edit).unwrap());
            all.extend(edits);
        }
        (all, draft)
    }

    #[test]
    fn a_replacement_needs_no_node_that_its_understudy_has_not_started() {
        let busy = |name, hub| {
            format!(
                "CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT parcel, count(*) FROM scans JOIN parcels USING (parcel) WHERE hub = {hub} GROUP BY 1;"
            )
        };
        let schema = "CREATE TABLE scans (hub int, parcel int); CREATE TABLE parcels (parcel int, weight int);";
        let reader = "CREATE MATERIALIZED VIEW most AS SELECT max(count) FROM one";
        let (mut catalog, mut planner) = (Catalog::default(), Planner::default());
        let mut commit = |catalog: &mut Catalog, edits: Vec<Edit>, mut draft: Catalog| {
            let edits = [edits, choose_plans(&mut draft)].concat();
            catalog.apply(&CatalogChange { version: catalog.version(), edits }).unwrap();
            let running = planner.graph().clone();
            planner.follow(catalog).graph.iter().filter(|&(node, _)| !running.contains(node)).count()
        };
        let (edits, draft) = bind(&[schema, &busy("one", 1), &busy("two", 2), reader].concat(), &catalog);
        commit(&mut catalog, edits, draft);

        let (edits, draft) = bind(&busy("one", 3), &catalog);
        let views = cast(&edits, &draft).unwrap();
        let ids = Vec::from_iter(views.iter().map(|view| view.id));
        let creations = views.into_iter().map(|view| Edit::Create(Item::View(Arc::new(view))));
        assert!(commit(&mut catalog, creations.collect(), draft) > 0);

        let (edits, mut draft) = bind(&busy("one", 3), &catalog);
        let drops = dismissal(&ids, &draft);
        drops.iter().for_each(|edit| draft.edit(edit).unwrap());
        assert_eq!(commit(&mut catalog, [edits, drops].concat(), draft), 0);
    }
}
