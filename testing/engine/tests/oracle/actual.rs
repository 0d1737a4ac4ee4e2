//! Produces DeltaFlow's answers by running a script on shards that may crash and restart from a checkpoint, perhaps
//! rescaled.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use deltaflow_catalog::{Item, LiveQuery};
use deltaflow_dataflow::Changes;
use deltaflow_model::{Chunk, Code, CommitTime, Type, Value, ViewId};
use deltaflow_sql::Statement;
use deltaflow_tests::dice::Dice;
use deltaflow_tests::rig::{Batch, Rig, Size};

use crate::live;
use crate::script::{OracleQuery, Step};

/// Counts the lookups that have found rows, which shows that the generator reaches them.
pub(crate) static LOOKUPS_WITH_ROWS: AtomicUsize = AtomicUsize::new(0);

/// All that was reported of one view or one-off query.
pub(crate) struct Record<'a> {
    pub(crate) statement: &'a OracleQuery,
    pub(crate) types: Vec<Type>,
    pub(crate) changes: BTreeMap<CommitTime, Changes>,
    /// Whether it lasted to the end, and so must have been reported at every time since it opened.
    pub(crate) lasted: bool,
    /// Whether it is a subscription that was told of an error which may belong to another one.
    pub(crate) has_shared_errors: bool,
}

impl<'a> Record<'a> {
    fn new(statement: &'a OracleQuery, types: Vec<Type>, changes: BTreeMap<CommitTime, Changes>) -> Self {
        Self { statement, types, changes, lasted: false, has_shared_errors: false }
    }

    /// Moves the changes at `time` to the next time. A view that a purge renews opens at the tick before the purge.
    fn postpone(&mut self, time: CommitTime) {
        let Some(Changes { rows, errors }) = self.changes.remove(&time) else { return };
        if let Some(next) = self.changes.values_mut().next() {
            next.rows = Chunk::concat(&[rows, next.rows.clone()]).consolidate().sort(&[]);
            next.errors.extend(errors);
        }
    }
}

/// Without `faults`, it waits after each step, and never crashes.
pub(crate) fn from_engine<'a>(script: &'a [Step], rig: Rig, faults: Option<&Dice>) -> Vec<Record<'a>> {
    from_engine_then(script, rig, faults, |_| {})
}

/// Does what [`from_engine`] does, and lets `inspect` see the engines once they have finished.
pub(crate) fn from_engine_then<'a>(
    script: &'a [Step],
    rig: Rig,
    faults: Option<&Dice>,
    inspect: impl FnOnce(&mut Rig),
) -> Vec<Record<'a>> {
    let lookup_dice = Dice::new((script.len() + rig.replicas()) as u64);
    let mut player = Player {
        rig,
        records: BTreeMap::new(),
        waiting: Vec::new(),
        lookup_dice,
        subscriptions: Vec::new(),
        renewed: BTreeMap::new(),
        doomed: None,
    };
    let mut crashes = 0;
    let mut hurry_until = 0;
    for (index, step) in script.iter().enumerate() {
        if let (Step::CreateView { is_with_next: true, .. }, Some(Step::CreateView { .. })) =
            (step, script.get(index + 1))
        {
            player.waiting.push(step);
            continue;
        }
        let is_of_view = |step: &Step| matches!(step, Step::CreateView { .. } | Step::DropView(_));
        if is_of_view(step) && matches!(script[..index].iter().rfind(|step| !is_of_view(step)), Some(Step::OneChange)) {
            player.waiting.push(step);
            if script.get(index + 1).is_some_and(is_of_view) {
                continue;
            }
            player.define_waiting();
        } else {
            player.take(step, index);
        }
        let rig = &mut player.rig;
        // A view that has failed may never reach the time of a checkpoint, which a crash would then wait for.
        let may_disturb = player.doomed.is_none();
        match (step, faults) {
            (Step::Hurry(steps), _) => hurry_until = index + steps,
            (Step::Crash, Some(dice)) if may_disturb => {
                rig.crash(dice.roll(rig.replicas()), dice.percent(40).then(|| any_size(dice)))
            }
            _ => {}
        }
        if index < hurry_until || matches!(step, Step::LookUp(_) | Step::CreateIndex(_)) {
            continue;
        }
        match faults.map(|dice| (dice.roll(20), dice)) {
            None | Some((0..5, _)) => drop(rig.settle()),
            Some((5..9, dice)) if may_disturb => {
                (0..rig.replicas()).filter(|_| dice.percent(80)).for_each(|replica| rig.checkpoint(replica))
            }
            Some((9..12, dice)) if may_disturb && crashes < 6 && index > script.len() / 4 => {
                rig.crash(dice.roll(rig.replicas()), dice.percent(40).then(|| any_size(dice)));
                crashes += 1;
            }
            _ => {}
        }
    }
    let history = player.rig.settle().clone();
    inspect(&mut player.rig);
    let finish = |(id, mut record): (ViewId, Record<'a>)| {
        record.lasted = player.rig.catalog().view(id).is_some();
        if record.changes.is_empty() {
            record.changes = history.get(&id).cloned().unwrap_or_default();
        }
        player.renewed.get(&id).into_iter().for_each(|&time| record.postpone(time));
        record
    };
    let subscribed = |(id, values, after, record): (ViewId, Vec<Value>, CommitTime, Record<'a>)| {
        let (changes, has_shared_errors) =
            live::answer_for(&values, after, history.get(&id).unwrap_or(&BTreeMap::new()));
        // A backfill in slices may outlast the lease.
        let leased = after.next()..after.saturating_add(LiveQuery::LEASE);
        let is_running = history.get(&id).is_some_and(|times| times.range(leased).next().is_some());
        assert!(!is_running || !changes.is_empty(), "{} was never maintained", record.statement.name);
        Record { changes, has_shared_errors, ..record }
    };
    player.records.into_iter().map(finish).chain(player.subscriptions.into_iter().map(subscribed)).collect()
}

pub(crate) fn any_size(dice: &Dice) -> Size {
    let (processes, threads) = dice.pick(&[(1, 2), (1, 3), (1, 4), (1, 4), (2, 1), (2, 2), (1, 1)]);
    // Under the second budget, nearly every page that is read comes from a file.
    let memory_bytes = dice.pick(&[1 << 20, 16 << 10, 1 << 30]);
    Size { processes, threads, memory_bytes, scramble_seed: None, key_table_seed: Some(dice.seed()) }
}

struct Player<'a> {
    rig: Rig,
    records: BTreeMap<ViewId, Record<'a>>,
    /// The steps whose views are to be created or dropped together with the next one's.
    waiting: Vec<&'a Step>,
    lookup_dice: Dice,
    /// Each subscription's live query, parameter values, time of opening and record.
    subscriptions: Vec<(ViewId, Vec<Value>, CommitTime, Record<'a>)>,
    /// The ids that removals have given to views, each with the time of the last tick before that.
    renewed: BTreeMap<ViewId, CommitTime>,
    /// A view that may fail, until the tick after it has been dropped.
    doomed: Option<String>,
}

impl<'a> Player<'a> {
    fn take(&mut self, step: &'a Step, index: usize) {
        match step {
            Step::CreateTable(_) => self.define(&step.to_string()),
            Step::CreateView { .. } => {
                self.waiting.push(step);
                self.define_waiting();
            }
            Step::Subscribe { statement, with_parameters, values } => {
                let subscribed = self.rig.subscribe(with_parameters, values);
                let (view, values) = subscribed.unwrap_or_else(|error| panic!("refused {step}\n{error:?}"));
                let types = view.fields.iter().map(|field| field.ty).collect();
                self.subscriptions.push((
                    view.id,
                    values,
                    self.rig.time(),
                    Record::new(statement, types, BTreeMap::new()),
                ));
            }
            Step::DropView(name)
                if let Some((id, ..)) = self.subscriptions.iter().find(|it| it.3.statement.name == *name) =>
            {
                self.rig.drop_live_query(*id);
            }
            Step::DropView(name) => {
                let materialized = self.rig.catalog().materialized_views().any(|view| view.name == *name);
                self.define(&format!("DROP {}VIEW {name}", if materialized { "MATERIALIZED " } else { "" }));
            }
            Step::Ask(statement) => {
                let id = ViewId(u64::MAX - index as u64);
                let answer =
                    self.rig.query(id, &statement.sql).unwrap_or_else(|error| panic!("refused {step}\n{error:?}"));
                if let Some((types, changes)) = answer {
                    self.records.insert(id, Record::new(statement, types, [(self.rig.time(), changes)].into()));
                }
            }
            Step::LookUp(statement) => {
                let answer = self.rig.look_up(&statement.sql, &self.lookup_dice);
                if let Some((types, changes)) = answer.unwrap_or_else(|error| panic!("refused {step}\n{error:?}")) {
                    let id = ViewId(u64::MAX - index as u64);
                    LOOKUPS_WITH_ROWS.fetch_add(usize::from(!changes.rows.is_empty()), Ordering::Relaxed);
                    self.records.insert(id, Record::new(statement, types, [(self.rig.time(), changes)].into()));
                }
            }
            // The view to be indexed may have been left out of the script.
            Step::CreateIndex(sql) => {
                drop(self.rig.define(sql).inspect_err(|it| assert_eq!(it.code, Code::UndefinedTable)))
            }
            Step::Tick(time, batches) => {
                self.rig.tick(*time, &Vec::from_iter(batches.iter().map(|batch| self.widened(batch))));
                self.doomed.take_if(|name| self.rig.catalog().get(name).is_none());
            }
            // What it names may have been left out of the script.
            Step::Define(sql) => drop(self.rig.define(sql).inspect_err(|it| assert_eq!(it.code, Code::UndefinedTable))),
            Step::Remove(..) => {
                let statement = deltaflow_sql::parse(&step.to_string()).expect("it parses").remove(0);
                let bound = statement.bind(self.rig.catalog(), &[], self.rig.time());
                let Ok(Statement::Define { edits, .. }) = bound else { panic!("refused {step}") };
                self.rig.edit(edits).unwrap_or_else(|error| panic!("refused {step}\n{error:?}"));
                for view in self.rig.catalog().materialized_views() {
                    let former = self.records.values().find(|record| record.statement.name == view.name);
                    if let Some(former) = former.filter(|_| !self.records.contains_key(&view.id)) {
                        self.records
                            .insert(view.id, Record::new(former.statement, former.types.clone(), BTreeMap::new()));
                        self.renewed.insert(view.id, self.rig.time());
                    }
                }
            }
            Step::Doom(name) => {
                let view = self.rig.catalog().get(name).and_then(Item::as_view).map(|view| view.id);
                self.rig.may_fail.extend(view);
                self.doomed = Some(name.clone());
            }
            Step::Hurry(_) | Step::OneChange | Step::Crash => {}
        }
    }

    /// Makes one change of the catalog of the steps that are waiting.
    fn define_waiting(&mut self) {
        let steps = std::mem::take(&mut self.waiting);
        let statement = |step: &&Step| match step {
            Step::DropView(name) => format!("DROP MATERIALIZED VIEW {name}"),
            _ => step.to_string(),
        };
        self.define(&steps.iter().map(statement).collect::<Vec<_>>().join(";\n"));
        for step in steps {
            let Step::CreateView { statement, materialized: true, .. } = step else { continue };
            let view = self.rig.catalog().get(&statement.name).and_then(Item::as_view).expect("it was just made");
            let types = view.fields.iter().map(|field| field.ty).collect();
            self.records.insert(view.id, Record::new(statement, types, BTreeMap::new()));
        }
    }

    /// The batch with nulls in the columns that its table has gained.
    fn widened(&self, batch: &Batch) -> Batch {
        let mut batch = batch.clone();
        batch.rows.iter_mut().for_each(|row| row.resize(self.rig.table(&batch.table).fields.len(), None));
        batch
    }

    fn define(&mut self, sql: &str) {
        self.rig.define(sql).unwrap_or_else(|error| panic!("refused {sql}\n{error:?}"));
    }
}
