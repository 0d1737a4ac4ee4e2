//! The benchmark's input: Marrow's traffic, or a workload that `bench/workloads/record.py` has recorded.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_catalog::{Catalog, Edit, Item};
use deltaflow_codec::decode::BatchFormat;
use deltaflow_marrow::{MarrowSchema, rehearsal};
use deltaflow_model::{Chunk, CommitTime, Op, TableId};
use deltaflow_plan::choose_plans;
use deltaflow_sql::Statement;

pub(crate) const START: CommitTime = CommitTime(1_800_001_000_000);

pub(crate) struct Script {
    pub(crate) sql: String,
    /// By rising due time.
    pub(crate) batches: Box<dyn Iterator<Item = rehearsal::RehearsalBatch>>,
}

impl Script {
    pub(crate) fn marrow(rate: u64, retention_s: u32, journey_s: u32, barcodes: bool, seconds: u64) -> Self {
        let lateness_s = MarrowSchema::default().lateness_s.min(retention_s * 4 / 5);
        let schema = MarrowSchema { retention_s, lateness_s, journey_s, barcodes, ..MarrowSchema::default() };
        let batches = rehearsal::batches(schema, rate, START.0, 1000 * seconds);
        Self { sql: schema.sql(), batches: Box::new(batches) }
    }

    pub(crate) fn recorded(path: &Path) -> Self {
        let mut file = BufReader::new(File::open(path).expect("the recording can be opened"));
        let mut parts = std::iter::from_fn(move || read_part(&mut file));
        let (_, sql) = parts.next().expect("a recording begins with its SQL");
        let batch = |(heading, body): (String, Vec<u8>)| {
            let [due_ms, table, op] = heading.split(' ').collect::<Vec<_>>()[..] else { panic!("not a heading") };
            let due_ms = due_ms.parse().expect("a due time is a number");
            rehearsal::RehearsalBatch { due_ms, table: table.into(), deletes: op == "delete", body: Bytes::from(body) }
        };
        Self { sql: String::from_utf8_lossy(&sql).into(), batches: Box::new(parts.map(batch)) }
    }
}

pub(crate) fn decode(catalog: &Catalog, batch: rehearsal::RehearsalBatch) -> (TableId, Op, Chunk) {
    let table = catalog.get(&batch.table).and_then(Item::as_table).expect("the table exists");
    let op = if batch.deletes { Op::Delete } else { Op::Upsert };
    (table.id, op, BatchFormat::Arrow.decode(batch.body, table, op).expect("the batch is well formed").rows)
}

fn read_part(file: &mut impl BufRead) -> Option<(String, Vec<u8>)> {
    let line = file.lines().next()?.ok()?;
    let (heading, bytes) = line.rsplit_once(' ')?;
    let mut body = Vec::new();
    file.take(bytes.parse().ok()?).read_to_end(&mut body).ok()?;
    Some((heading.into(), body))
}

pub(crate) fn bind(script: &str, keeps_hints: bool) -> Catalog {
    let mut catalog = Catalog::default();
    for statement in deltaflow_sql::parse(script).expect("the SQL parses") {
        let Ok(Statement::Define { mut edits, .. }) = statement.bind(&catalog, &[], START) else {
            panic!("not a definition")
        };
        if let (false, [Edit::Create(Item::Table(table))]) = (keeps_hints, &mut edits[..]) {
            let table = Arc::make_mut(table);
            (table.partition_by, table.replicated) = (Vec::new(), false);
        }
        edits.iter().for_each(|edit| catalog.edit(edit).expect("it was bound against this catalog"));
    }
    choose_plans(&mut catalog, &Default::default());
    catalog
}
