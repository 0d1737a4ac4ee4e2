//! Backfills a view's replacement before the replacement is committed, so that readers never wait for the backfill.
//!
//! The new view is first created as a *shadow view*, under another name but with the plan that it is going to have. The
//! catalog change that makes the replacement also drops the shadow view. Equal plans share their operators, so the new
//! view takes over the shadow view's state.
//!
//! A purge or a shorter retention that revises a table replaces all the views that read it. Their shadow views read the
//! upcoming revision, which the workers therefore copy beforehand too.
//!
//! Invariant: nothing here affects any answer. See `journal/replacing-a-view.md` and `journal/leases-on-shadow-views.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_catalog::{Catalog, Edit, Item, View};
use deltaflow_cluster::no_replica;
use deltaflow_ir::{Operator, Relation};
use deltaflow_log::Position;
use deltaflow_model::{BinderVersion, Code, CommitTime, Field, Result, Table, Type, ViewId};
use deltaflow_plan::{MIN_SLICED_ROWS, tables_to_backfill_from};
use deltaflow_scalar::Expr;
use futures::future::join_all;

use crate::Gateway;
use crate::backfills::BackfillReport;
use crate::operations::SessionActivity;

/// A view that reaches the head of the log within this time counts as caught up.
const CAUGHT_UP_WITHIN: Duration = Duration::from_millis(200);
/// How many times we wait for the views to reach the head of the log. A view that is still slow then is used as it is.
const MAX_CATCH_UP_ATTEMPTS: usize = 20;
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A view that takes longer than this to reach the head of the log may be stuck on a row. A read waits as long for a replica.
const LAGGING_AFTER: Duration = Duration::from_secs(5);

/// What to commit in order to start a transaction's shadow views.
pub(super) struct ShadowPlan {
    /// The shadow views, each listed after the views that it reads.
    pub(super) views: Vec<View>,
    /// The edits that follow their creation.
    pub(super) edits: Vec<Edit>,
    /// Those of them that the transaction waits for.
    pub(super) awaited: Vec<ViewId>,
}

impl Gateway {
    /// Waits until the `running` shadow views have caught up, and meanwhile reports how far they have got. Returns false
    /// if some have been dropped, as they are when what they read is built again. The others have then caught up.
    pub(super) async fn catch_up_shadows(&self, running: &[ViewId], session: &SessionActivity) -> Result<bool> {
        let reporting = async {
            loop {
                tokio::time::sleep(REPORT_EVERY).await;
                let processes = self.replicas.stats().await;
                let reports = running.iter().map(|&view| BackfillReport::of(view, &processes));
                if let Some(slowest) = reports.max_by_key(|report| (report.seconds_left, report.rows)) {
                    session.report_progress(format!("backfilling the replacement: {slowest}"));
                }
            }
        };
        tokio::select! {
            outcome = self.reach_head(running) => outcome,
            never = reporting => never,
        }
    }

    async fn reach_head(&self, running: &[ViewId]) -> Result<bool> {
        for _ in 0..MAX_CATCH_UP_ATTEMPTS {
            let head = self.writer.head().await?;
            let began = Instant::now();
            for view in running.iter().filter_map(|&id| head.catalog.view(id)).filter(|view| view.materialized) {
                let caught_up = async { self.replicas.view(view.id, head.time).await?.reach(head.time).await };
                match self.replicas.while_live(caught_up).await {
                    // With no working replica nobody is reading the old view, and replacing it may be what lets a replica start.
                    Err(error) if error == no_replica() => return self.check_not_cut_off().await.map(|()| true),
                    Err(error) if error.code == Code::UndefinedTable => {}
                    outcome => _ = outcome?,
                };
            }
            if began.elapsed() < CAUGHT_UP_WITHIN {
                break;
            }
        }
        let catalog = self.writer.head().await?.catalog;
        Ok(running.iter().all(|&id| catalog.view(id).is_some()))
    }

    /// Fails if another gateway hears the workers, as this one does not. A statement would then disturb views that have readers.
    pub(super) async fn check_not_cut_off(&self) -> Result<()> {
        if self.are_shards_at_work() && self.is_another_gateway_ready().await { Err(no_replica()) } else { Ok(()) }
    }

    /// Whether the log says that every shard has a replica that keeps up.
    pub(super) fn are_shards_at_work(&self) -> bool {
        self.writer.shards_at_work() >= self.replicas.sharding().shards()
    }

    /// The shadow views of the views that `edits` renew by revising a table. There are none if all that is copied or
    /// read is small, if the copy has no room, or if the revision keeps rows for longer,
    /// since it would bring back those that expire meanwhile.
    ///
    /// If this `is_retry`, others keep dropping the shadow views, so one is added that keeps the table's copy all the same.
    pub(super) async fn shadows_of_revision(
        &self,
        edits: &[Edit],
        head: &Position,
        draft: &Catalog,
        is_retry: bool,
    ) -> Option<ShadowPlan> {
        let ([Edit::Revise(table)] | [Edit::Revise(table), Edit::Purge(_)]) = edits else { return None };
        let lifetime = |table: &Table| table.retention.unwrap_or(Duration::MAX);
        if lifetime(table) > lifetime(head.catalog.table(table.id)?)
            || !self.make_room_for(edits, &head.catalog, draft).await.ok()?.is_empty()
        {
            return None;
        }
        let renewed = running_since(&head.catalog, draft);
        let read = renewed.flat_map(|view| tables_to_backfill_from(draft, view)).chain([table.id]);
        let read = Vec::from_iter(BTreeSet::from_iter(read));
        let measured = self.replicas.statistics(read.clone(), CommitTime::default()).await;
        let is_small = |id| measured.get(id).map_or(!self.replicas.is_ready(), |it| it.rows < MIN_SLICED_ROWS);
        if read.iter().all(is_small) {
            return None;
        }

        let mut plan = ShadowPlan::of_new_views(&head.catalog, draft);
        if let Some(Edit::Purge(purge)) = edits.last() {
            plan.edits.push(Edit::PreparePurge(purge.clone()));
        }

        // A view that does not keep up now might never do so, and nobody has timely answers from it to lose.
        let original = |id: ViewId| {
            let view = draft.view(id).filter(|view| view.materialized)?;
            Some(head.catalog.get(&view.name)?.as_view()?.id)
        };
        let originals = plan.awaited.iter().copied().filter_map(original).collect();
        let lagging = self.lagging_views(originals, head.time).await;
        plan.awaited.retain(|&id| original(id).is_some_and(|original| !lagging.contains(&original)));
        if plan.awaited.is_empty() || is_retry {
            plan.awaited.push(ViewId(draft.next_id()));
            plan.views.push(witness_of_copy(table, ViewId(draft.next_id())));
        }
        Some(plan)
    }

    /// Those of `views` that do not soon reach `time`, at which they exist.
    pub(super) async fn lagging_views(&self, views: Vec<ViewId>, time: CommitTime) -> BTreeSet<ViewId> {
        let if_lagging = |id| async move {
            let reach = async { self.replicas.view(id, time).await?.reach(time).await };
            tokio::time::timeout(LAGGING_AFTER, reach).await.is_err().then_some(id)
        };
        join_all(views.into_iter().map(if_lagging)).await.into_iter().flatten().collect()
    }
}

impl ShadowPlan {
    /// The shadow views of the views that `edits` create or replace, which lead from the `committed` catalog to `draft`.
    /// There are none if the views may depend on something that is not committed yet.
    pub(super) fn of_replacements(edits: &[Edit], committed: &Catalog, draft: &Catalog) -> Option<Self> {
        let is_of_views = |edit: &Edit| match edit {
            Edit::Suspend { view, .. } => committed.view(*view).is_none(),
            _ => matches!(edit, Edit::Create(Item::View(_)) | Edit::Replace(_) | Edit::Drop(_) | Edit::Access(_)),
        };
        edits.iter().all(is_of_views).then(|| Self::of_new_views(committed, draft))
    }

    /// A shadow view, with the same id, for each view that runs in `draft` and is not `committed`.
    fn of_new_views(committed: &Catalog, draft: &Catalog) -> Self {
        let mut views = Vec::new();
        let mut names = BTreeMap::new();
        for view in running_since(committed, draft) {
            let dependencies = view.dependencies.iter().map(|name| names.get(name).unwrap_or(name).clone()).collect();
            views.push(View { name: view.shadow_name(), dependencies, ..View::clone(view) });
            names.insert(view.name.clone(), view.shadow_name());
        }
        Self { awaited: views.iter().map(|view| view.id).collect(), views, edits: Vec::new() }
    }
}

/// The views that `draft` has added to the `committed` catalog, apart from suspended ones.
fn running_since<'a>(committed: &'a Catalog, draft: &'a Catalog) -> impl Iterator<Item = &'a Arc<View>> {
    let views = draft.items().filter_map(Item::as_view);
    views.filter(|view| committed.view(view.id).is_none() && draft.is_running(view.id))
}

/// A shadow view of at most one row, which has caught up once this revision of a `table` has.
fn witness_of_copy(table: &Arc<Table>, id: ViewId) -> View {
    let view = View {
        id,
        name: table.name.clone(),
        materialized: true,
        sql: String::new(),
        relation: Relation::from(Operator::Table(table.clone())).project(vec![Expr::null(Type::Bool)]).distinct(),
        fields: vec![Field { name: "copied".into(), ty: Type::Bool, nullable: true }],
        order: Vec::new(),
        dependencies: [table.name.clone()].into(),
        table_widths: [(table.id, table.fields.len())].into(),
        resolution: Default::default(),
        emits_final: false,
        windows: None,
        bound_by: BinderVersion::CURRENT,
        doubt: None,
    };
    View { name: view.shadow_name(), ..view }
}

#[cfg(test)]
mod tests {
    use deltaflow_catalog::CatalogChange;
    use deltaflow_plan::{Planner, choose_plans};
    use deltaflow_sql::Statement;

    use super::*;

    /// Returns the edits of a script, and the catalog that they lead to.
    fn bind(script: &str, catalog: &Catalog) -> (Vec<Edit>, Catalog) {
        let mut all = Vec::new();
        let mut draft = catalog.clone();
        for statement in deltaflow_sql::parse(script).unwrap() {
            let Ok(Statement::Define { edits, .. }) = statement.bind(&draft, &[], CommitTime(0)) else { panic!() };
            edits.iter().for_each(|edit| draft.edit(edit).unwrap());
            all.extend(edits);
        }
        (all, draft)
    }

    #[test]
    fn a_replacement_needs_no_node_that_its_shadow_view_has_not_started() {
        let busy = |name, hub| {
            format!(
                "CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT parcel, count(*) FROM scans JOIN parcels USING (parcel) WHERE hub = {hub} GROUP BY 1;"
            )
        };
        let schema = "CREATE TABLE scans (hub int, parcel int); CREATE TABLE parcels (parcel int, weight int);";
        let reader = "CREATE MATERIALIZED VIEW most AS SELECT max(count) FROM one";
        let mut catalog = Catalog::default();
        let mut planner = Planner::default();
        let mut commit = |catalog: &mut Catalog, edits: Vec<Edit>, mut draft: Catalog| {
            let edits = [edits, choose_plans(&mut draft, &Default::default())].concat();
            catalog.apply(&CatalogChange { version: catalog.version(), edits }).unwrap();
            let running = planner.graph().clone();
            planner.follow(catalog).graph.iter().filter(|&(node, _)| !running.contains(node)).count()
        };
        let (edits, draft) = bind(&[schema, &busy("one", 1), &busy("two", 2), reader].concat(), &catalog);
        commit(&mut catalog, edits, draft);

        let (edits, draft) = bind(&busy("one", 3), &catalog);
        let views = ShadowPlan::of_replacements(&edits, &catalog, &draft).unwrap().views;
        let views = views.into_iter().map(Arc::new).collect();
        assert!(
            commit(&mut catalog, vec![Edit::BeginShadows { statement: 1, views, until: Duration::MAX }], draft) > 0
        );

        let (edits, mut draft) = bind(&busy("one", 3), &catalog);
        let drops = vec![Edit::EndShadows(1)];
        drops.iter().for_each(|edit| draft.edit(edit).unwrap());
        assert_eq!(commit(&mut catalog, [edits, drops].concat(), draft), 0);
    }
}
