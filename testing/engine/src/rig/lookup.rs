//! Lookups in the test rig: tables are probed on the engines, and views through indexes of their histories.

use std::time::{Duration, Instant};

use deltaflow_dataflow::{
    Changes, Engine, IndexWriter, LookupBudget, LookupRun, LookupStep, ReadTime, RowStore, SnapshotMiss,
};
use deltaflow_ir::{Among, Probe, Relation, TableIndex};
use deltaflow_model::{Chunk, Diff, Error, Result, Type, Value, ViewId};
use deltaflow_plan::{LookupPlan, LookupSource, ProbePlan};
use deltaflow_scalar::{Expr, Function};
use deltaflow_sql::{SelectSource, Statement};

use super::{Rig, TIMEOUT};
use crate::dice::Dice;

/// How often a probe that waits checks whether an engine has failed.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

impl Rig {
    /// Answers a query as a lookup at the last tick, and gives its types too. Gives nothing if it cannot be one.
    ///
    /// The `dice` choose the replicas to ask, and whether the query's literals become parameters.
    pub fn look_up(&mut self, sql: &str, dice: &Dice) -> Result<Option<(Vec<Type>, Changes)>> {
        let statement = deltaflow_sql::parse(sql)?.remove(0).bind(self.catalog(), &[], self.time())?;
        let Statement::Select { source: SelectSource::Query { relation, .. }, fields, .. } = statement else {
            return Ok(None);
        };
        let (relation, parameters) = if dice.percent(50) { with_parameters(&relation) } else { (relation, Vec::new()) };
        let Some(plan) = LookupPlan::new(self.catalog(), &relation) else { return Ok(None) };
        let mut run = LookupRun::new(&plan, parameters, self.time());
        let answer = loop {
            let (input, probe) = match run.step(&plan, LookupBudget::FULL) {
                LookupStep::Probe(input, probe) => (input, probe),
                LookupStep::Done(answer) => break answer,
                LookupStep::OverBudget => return Ok(None),
                LookupStep::Failed(reason) => panic!("{sql} has failed: {reason}"),
            };
            let probed = plan.inputs[input].as_probe().expect("a constant is not probed");
            let parts = match probed.source {
                LookupSource::Table { id, is_replicated, .. } => self.probe_table(
                    &TableIndex { table: id, shape: probed.shape.clone() },
                    &probe,
                    is_replicated,
                    dice,
                ),
                LookupSource::View(id) => match self.probe_view(id, probed, &probe) {
                    Ok(rows) => rows.map(|rows| vec![rows]),
                    Err(error) => break Err(error),
                },
            };
            let Some(parts) = parts else { return Ok(None) };
            run.supply(probed, &parts);
        };
        let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
        let changes = match answer {
            Ok(rows) => Changes { rows: rows.project(0..fields.len()).consolidate().sort(&[]), errors: Vec::new() },
            Err(error) => Changes { rows: Chunk::empty(&layouts), errors: vec![(1, error)] },
        };
        Ok(Some((fields.iter().map(|field| field.ty).collect(), changes)))
    }

    /// Probes one replica of each shard that may hold the rows. Gives nothing if the index is not ready.
    fn probe_table(
        &mut self,
        index: &TableIndex,
        probe: &Probe,
        is_replicated: bool,
        dice: &Dice,
    ) -> Option<Vec<Chunk>> {
        let leaves = self.replicas[0].place.sharding.leaves;
        let shares =
            if is_replicated { vec![(dice.roll(leaves), probe.clone())] } else { probe.divide(Among::Shards(leaves)) };
        let mut parts = Vec::new();
        for (shard, share) in shares {
            let replica = dice.among(self.replicas.iter().filter(|replica| replica.place.shard == shard));
            let replica = replica.expect("each shard has a replica");
            let place = replica.place;
            let snapshots = Vec::from_iter(replica.engines.iter().map(Engine::table_snapshots));
            for (process, share) in share.divide(place.workers(snapshots.len())) {
                let probes = match self.block_on(snapshots[process].find(index, &share, ReadTime::Exactly(self.time())))
                {
                    Ok((_, probes)) => probes,
                    Err(SnapshotMiss::NoIndex) => return None,
                    Err(miss) => panic!("the last tick cannot be probed: {miss:?}"),
                };
                for (snapshot, probe) in probes {
                    parts.push(snapshot.probe(&probe, usize::MAX).expect("the index can be read"));
                }
            }
        }
        Some(parts)
    }

    /// Waits for a `future` that the engines complete. It panics if one fails or hangs, since the wait would never end.
    fn block_on<T>(&mut self, future: impl Future<Output = T>) -> T {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime can be built");
        let deadline = Instant::now() + TIMEOUT;
        let mut future = std::pin::pin!(future);
        loop {
            if let Ok(output) = runtime.block_on(async { tokio::time::timeout(REPORT_INTERVAL, &mut future).await }) {
                return output;
            }
            while let Ok((replica, report)) = self.reports.try_recv() {
                self.handle_report(replica, report);
            }
            assert!(Instant::now() < deadline, "a probe hangs: {}", self.outstanding());
        }
    }

    /// Probes an index of all the view's changes so far, or fails with an error that the view holds.
    fn probe_view(&mut self, view: ViewId, probed: &ProbePlan, probe: &Probe) -> Result<Option<Chunk>> {
        let writer = IndexWriter::new(&probed.shape, &probed.layouts, &RowStore::unbounded());
        let mut errors = Vec::<(Diff, Error)>::new();
        // A view that is still backfilling has nothing to probe yet.
        let Some(history) = self.settle().get(&view) else { return Ok(None) };
        for (&time, changes) in history {
            writer.apply(time, &changes.rows);
            errors.extend(changes.errors.iter().cloned());
        }
        if errors.iter().map(|(diff, _)| diff).sum::<Diff>() > 0 {
            return Err(errors.swap_remove(0).1);
        }
        Ok(writer.snapshot().probe(probe, usize::MAX).ok())
    }
}

/// Turns the literals that a query compares with into parameters, and returns their values.
fn with_parameters(relation: &Relation) -> (Relation, Vec<Value>) {
    let mut values = Vec::new();
    let mut replace = |part: &mut Expr| {
        let Expr::Call(Function::Compare(_) | Function::In, operands, _) = part else { return };
        for operand in operands {
            if let Expr::Literal(value, ty) = operand {
                values.push(value.clone());
                *operand = Expr::parameter(values.len(), *ty);
            }
        }
    };
    let relation = relation.rewrite(|_, mut operator| {
        operator.exprs_mut().into_iter().for_each(|expr| expr.rewrite(&mut replace));
        operator.into()
    });
    (relation, values)
}
