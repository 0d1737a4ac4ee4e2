//! Purges and shorter retentions give right answers, whether shadow views prepare them or not, while replicas crash.

use std::sync::Arc;

use deltaflow_catalog::{Edit, Item, PurgeMethod, View};
use deltaflow_model::{Chunk, CommitTime, Op};
use deltaflow_sql::Statement;
use deltaflow_tests::dice::Dice;
use deltaflow_tests::rig::{Batch, RandomSlices, Rig, Size};
use itertools::Itertools;

/// Each kind of table, as its constraint and its options.
const KINDS: [(&str, &str); 5] = [
    ("", "append_only = true, partition_by = 'k',"),
    ("", "append_only = true,"),
    ("", ""),
    (", PRIMARY KEY (k)", ""),
    (", PRIMARY KEY (k)", "replicated = true,"),
];

/// A rig whose time advances by a second at each tick, and the rows that its table must hold: `k`, `v` and the second of `at`.
struct Model {
    rig: Rig,
    dice: Dice,
    rows: Vec<[i64; 3]>,
    retention_seconds: i64,
}

#[test]
fn views_are_right_before_during_and_after_each_kind_of_purge_and_a_shorter_retention() {
    for seed in 0..20 {
        let mut model = Model::new(seed);
        for _ in 0..6 {
            model.run(2);
            let residue = model.dice.roll(4) as i64;
            let purge = format!("PURGE IN PLACE FROM t WHERE v % 4 = {residue}");
            let shorter = format!("ALTER TABLE t SET (retention = '{} seconds')", model.retention_seconds - 1);
            let is_purge = model.dice.percent(70);
            let mut edits = model.bind(if is_purge { &purge } else { &shorter });
            if let (Some(Edit::Purge(purge)), true) = (edits.last(), model.dice.percent(40)) {
                edits = model.rig.catalog().purge_edits(purge.table.id, purge.condition.clone(), PurgeMethod::Revise);
            }
            if matches!(edits[0], Edit::Revise(_)) && model.dice.percent(80) {
                model.create_shadow_views(&edits);
                model.run(1 + model.dice.roll(8));
            }
            model.rig.edit(edits).unwrap();
            model.rows.retain(|row| !is_purge || row[1] % 4 != residue);
            model.retention_seconds -= i64::from(!is_purge);
        }
        model.run(1);
        model.check();
    }
}

#[test]
fn a_row_that_comes_and_goes_within_a_wide_tick_stays_out_of_a_former_version_of_its_table() {
    let mut rig = Rig::start(Size::one_process(1), CommitTime(1));
    rig.define("CREATE TABLE t (k int PRIMARY KEY); CREATE MATERIALIZED VIEW everything AS TABLE t").unwrap();
    rig.tick(CommitTime(2), &[]);
    rig.define("ALTER TABLE t ADD COLUMN v int").unwrap();
    let batch = |op, keys: std::ops::Range<i64>| Batch {
        table: "t".into(),
        op,
        rows: keys.map(|key| vec![Some(key.to_string()), None]).collect(),
    };
    // The deletes in between find no row, so the table's two changes come close together.
    rig.tick(CommitTime(3), &[batch(Op::Upsert, 0..2), batch(Op::Delete, 2..200_000), batch(Op::Delete, 0..1)]);
    assert_eq!(content(&mut rig, "everything"), [[1]]);
}

impl Model {
    fn new(seed: u64) -> Self {
        println!("seed {seed}");
        let size = Size { scramble_seed: Some(seed), key_table_seed: Some(seed), ..Size::one_process(2) };
        let shards = vec![vec![size; 2]; 1 + seed as usize % 2];
        let mut rig = Rig::layered(&shards, 0, Dice::new(seed), CommitTime(100_000));
        let (key, options) = KINDS[seed as usize % KINDS.len()];
        rig.define(&format!(
            "CREATE TABLE t (k bigint, v bigint, at timestamptz NOT NULL {key})
                 WITH ({options} event_time = 'at', retention = '10 seconds');
             CREATE MATERIALIZED VIEW everything AS SELECT k, v FROM t;
             CREATE MATERIALIZED VIEW newest AS SELECT DISTINCT ON (k) k, at, v FROM t ORDER BY k, at DESC, v DESC;
             CREATE MATERIALIZED VIEW highest AS SELECT v % 3, max(v) FROM t GROUP BY 1"
        ))
        .unwrap();
        rig.slices = Some(RandomSlices::new(Dice::new(seed)));
        Self { rig, dice: Dice::new(seed), rows: Vec::new(), retention_seconds: 10 }
    }

    fn bind(&self, statement: &str) -> Vec<Edit> {
        match deltaflow_sql::parse(statement).unwrap()[0].bind(self.rig.catalog(), &[], self.rig.time()).unwrap() {
            Statement::Define { edits, .. } => edits,
            _ => panic!("{statement} defines nothing"),
        }
    }

    /// Starts the views that `edits` will renew under other names, some of them in slices.
    fn create_shadow_views(&mut self, edits: &[Edit]) {
        let mut draft = self.rig.catalog().clone();
        edits.iter().for_each(|edit| draft.edit(edit).unwrap());
        let shadow = |view: &Arc<View>| Item::View(Arc::new(View { name: view.shadow_name(), ..View::clone(view) }));
        let mut preparations = draft.materialized_views().map(shadow).map(Edit::Create).collect_vec();
        let sliced = draft.materialized_views().map(|view| view.id).filter(|_| self.dice.percent(70));
        preparations.push(Edit::BeginBackfills(sliced.collect()));
        if let Some(Edit::Purge(purge)) = edits.last() {
            preparations.push(Edit::PreparePurge(purge.clone()));
        }
        self.rig.edit(preparations).unwrap();
    }

    /// Makes some ticks with random rows, and checks the views, takes checkpoints and crashes replicas now and then.
    fn run(&mut self, ticks: usize) {
        for _ in 0..ticks {
            let replica = self.dice.roll(self.rig.replicas());
            match self.dice.roll(8) {
                0 | 1 => self.rig.checkpoint(replica),
                2 => self.rig.crash(replica, None),
                _ => {}
            }
            let second = self.rig.time().0 as i64 / 1000 + 1;
            let batches = (0..self.dice.roll(3)).map(|_| self.batch(second)).collect_vec();
            self.rig.tick(CommitTime(1000 * second as u64), &batches);
            self.rows.retain(|row| row[2] + self.retention_seconds > second);
            if self.dice.percent(40) {
                self.check();
            }
        }
    }

    fn batch(&mut self, second: i64) -> Batch {
        let table = self.rig.table("t");
        let roll = |sides| self.dice.roll(sides) as i64;
        let op = if !table.append_only && self.dice.percent(20) { Op::Delete } else { Op::Upsert };
        let rows = match op {
            Op::Delete => self.rows.iter().copied().filter(|_| self.dice.percent(20)).collect_vec(),
            Op::Upsert => (0..12).map(|_| [roll(16), roll(50), second - roll(8)]).collect_vec(),
        };
        for row in &rows {
            let leaves = |held: &[i64; 3]| {
                if table.key.is_empty() { op == Op::Delete && held == row } else { held[0] == row[0] }
            };
            if let Some(at) = self.rows.iter().position(leaves) {
                self.rows.remove(at);
            }
            self.rows.extend((op == Op::Upsert).then_some(row));
        }
        let text = |&[k, v, at]: &[i64; 3]| {
            [k.to_string(), v.to_string(), format!("1970-01-01 00:{:02}:{:02}+00", at / 60, at % 60)].map(Some).into()
        };
        Batch { table: "t".into(), op, rows: rows.iter().map(text).collect() }
    }

    fn check(&mut self) {
        let rows = || self.rows.iter().copied();
        let newest = rows().map(|[k, v, at]| (k, (at, v))).into_grouping_map().max();
        let highest = rows().map(|[_, v, _]| (v % 3, v)).into_grouping_map().max();
        for (view, mut expected) in [
            ("everything", rows().map(|[k, v, _]| vec![k, v]).collect_vec()),
            ("newest", newest.into_iter().map(|(k, (at, v))| vec![k, at * 1_000_000, v]).collect()),
            ("highest", highest.into_iter().map(|(group, v)| vec![group, v]).collect()),
        ] {
            expected.sort();
            assert_eq!(content(&mut self.rig, view), expected, "{view} at {}", self.rig.time());
        }
    }
}

fn content(rig: &mut Rig, view: &str) -> Vec<Vec<i64>> {
    let view = rig.catalog().get(view).and_then(Item::as_view).unwrap().id;
    let changes = rig.settle()[&view].values().map(|changes| changes.rows.clone()).collect_vec();
    let rows = Chunk::concat(&changes).consolidate();
    let values = |row: usize| rows.columns().iter().map(|column| column.words()[row]).collect_vec();
    (0..rows.len()).flat_map(|row| vec![values(row); rows.diffs()[row].try_into().unwrap()]).sorted().collect()
}
