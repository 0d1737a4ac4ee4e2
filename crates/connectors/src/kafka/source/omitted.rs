//! Refuses the updates from Debezium in which a null may stand for a large value that PostgreSQL has left out.
//!
//! Unless a table's replica identity is full, PostgreSQL leaves out of an update each unchanged value that it stores out
//! of line (TOAST). For most types Debezium then sends a placeholder, but for some it sends null, and the event is the
//! same as for an update to null. Only the earlier value can show that the null is real, by being null or small.
//!
//! Invariant: such an update never replaces with null a value that is large enough to have been out of line.
//!
//! An update that changes the key arrives as a delete and a create, perhaps in different partitions. The row is measured
//! at its delete, since only then is it known to be as it was at the change. So the create is refused in the same way,
//! provided that this instance of the source reads the delete for the same commit or an earlier one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, Error, Layout, Op, Result, Table, Type, Value, ValueRef};
use deltaflow_plan::LookupPlan;
use deltaflow_scalar::{Coercion, Comparison, Expr, Map};
use parking_lot::Mutex;

use super::batch::{RowRun, SourceBatch};
use super::debezium::ChangeId;
use crate::context::ConnectorContext;
use crate::refused::bad;
use crate::thread::offload;

/// PostgreSQL never moves a value of this size out of line, since a pointer to it would be no smaller.
const MAX_INLINE_BYTES: usize = 24;
/// PostgreSQL moves values out of line, the largest first, only while their row is larger than about this.
const TOAST_THRESHOLD_BYTES: usize = 2_000;
/// A `numeric` with fewer digits than this is within [`MAX_INLINE_BYTES`].
const MIN_LARGE_PRECISION: u16 = 30;
/// How many changes of key are remembered from one commit to the next. They take a few megabytes.
const MAX_KEY_CHANGES: usize = 20_000;

type Key = Vec<Value>;

/// For each of the latest changes of key whose delete has been read, the columns whose values may have been left out.
///
/// Debezium repeats events after a crash, when the old key may have another row or none. So a change is kept after its
/// create, and is never measured again.
pub(super) type KeyChanges = Mutex<BTreeMap<ChangeId, Vec<usize>>>;

/// The columns of a table in which a null may be in doubt, and the means to measure their values.
struct DoubtfulColumns {
    table: Arc<Table>,
    columns: Vec<usize>,
    /// Gives a row's key, and then a measure of each of `columns`.
    measure: Map,
}

/// Moves to the refused records each update of `batches` whose null may stand for a value that `table` holds. All earlier
/// batches must have been committed by `head`.
pub(super) async fn refuse_doubtful_updates(
    context: &ConnectorContext,
    head: &Position,
    table: &Arc<Table>,
    key_changes: &Arc<KeyChanges>,
    batches: Arc<Vec<SourceBatch>>,
) -> Result<Arc<Vec<SourceBatch>>> {
    let Some(doubtful) = DoubtfulColumns::of(table, &batches)? else { return Ok(batches) };
    let catalog = head.catalog.clone();
    let plan = move || {
        let keys = doubtful.keys_to_follow(&batches);
        let query = (!keys.is_empty()).then(|| doubtful.query(&keys));
        let lookup = query.as_ref().and_then(|query| LookupPlan::new(&catalog, query));
        (doubtful, batches, keys, query, lookup)
    };
    let (doubtful, batches, keys, query, lookup) = offload(plan).await?;
    if query.is_none() && !batches.iter().any(SourceBatch::has_key_changes) {
        return Ok(batches);
    }

    let replicas = &context.replicas;
    let read = async |query| {
        if let Some(lookup) = lookup
            && let Some(found) = replicas.lookup(&Arc::new(lookup), &[], head.time).await?
        {
            return Ok(found);
        }
        replicas.query(query, head.time, None).await
    };
    let held = match query {
        Some(query) => Some(replicas.while_live(read(query)).await?.rows),
        None => None,
    };
    let key_changes = key_changes.clone();
    offload(move || {
        let mut batches = Arc::unwrap_or_clone(batches);
        let mut key_changes = key_changes.lock();
        if let Some(held) = held {
            doubtful.follow(keys, &held.to_chunk(), &mut batches, &mut key_changes)?;
        }
        batches.iter_mut().for_each(|batch| doubtful.refuse_creates(batch, &key_changes));
        while key_changes.len() > MAX_KEY_CHANGES {
            key_changes.pop_first();
        }
        Ok(Arc::new(batches))
    })
    .await?
}

impl DoubtfulColumns {
    /// Returns `None` if no null in `batches` can be in doubt.
    fn of(table: &Arc<Table>, batches: &[SourceBatch]) -> Result<Option<Self>> {
        let is_doubtful = |&column: &usize| {
            let field = &table.fields[column];
            let mut declared = batches.iter().flat_map(|batch| &batch.partial.members_without_placeholder);
            match field.ty {
                Type::Numeric(Some((precision, _))) if precision < MIN_LARGE_PRECISION => false,
                ty if ty.layout() == Layout::Word || !field.nullable => false,
                ty => lacks_placeholder(ty) || declared.any(|member| member.eq_ignore_ascii_case(&field.name)),
            }
        };
        let columns = Vec::from_iter((0..table.fields.len()).filter(is_doubtful));
        let has_updates = |batch: &SourceBatch| !batch.partial.records.is_empty() || batch.has_key_changes();
        if columns.is_empty() || !batches.iter().any(has_updates) {
            return Ok(None);
        }
        let value = |&column: &usize| Expr::Column(column, table.fields[column].ty);
        let measures = columns.iter().map(value).map(|value| match has_short_elements(value.ty()) {
            true => Expr::call("cardinality", vec![value]),
            false => Expr::call("octet_length", vec![value.cast(Type::Text, Coercion::Explicit)?]),
        });
        let project = table.key.iter().map(value).map(Ok).chain(measures).collect::<Result<_>>()?;
        Ok(Some(Self { table: table.clone(), columns, measure: Map { filter: Vec::new(), project } }))
    }

    /// The keys of the updates that have a null which may be in doubt, and the old keys of the changes of key.
    fn keys_to_follow(&self, batches: &[SourceBatch]) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        for batch in batches {
            for RowRun { op, rows, records } in &batch.runs {
                let has_null = |row| self.columns.iter().any(|&column| rows.column(column).is_null(row));
                let is_suspect = |&row: &usize| match op {
                    Op::Delete => batch.key_change(records[row]).is_some(),
                    _ => has_null(row) && batch.partial.records.contains(&records[row]),
                };
                keys.extend((0..rows.len()).filter(is_suspect).map(|row| self.key_of(rows, row)));
            }
        }
        keys
    }

    /// The query that measures the table's rows with these `keys`.
    fn query(&self, keys: &BTreeSet<Key>) -> Relation {
        let Table { key, fields, .. } = &*self.table;
        let types = Vec::from_iter(key.iter().map(|&column| fields[column].ty));
        let is_equal = |(position, (&column, &ty))| {
            Expr::Column(column, ty).compare(Comparison::Eq, Expr::Column(fields.len() + position, ty))
        };
        let on = Expr::and(key.iter().zip(&types).enumerate().map(is_equal));
        let wanted = Relation::from(Operator::Constant { types, rows: keys.iter().cloned().collect() });
        let rows = Relation::from(Operator::Table(self.table.clone())).join(wanted, JoinType::Semi, on);
        rows.project(self.measure.project.clone())
    }

    /// Follows the rows with these `keys` through `batches`, from the measures that the table has `held`. Refuses each
    /// update whose null is in doubt, and adds each delete that changes a key to `key_changes`.
    fn follow(
        &self,
        keys: BTreeSet<Key>,
        held: &Chunk,
        batches: &mut [SourceBatch],
        key_changes: &mut BTreeMap<ChangeId, Vec<usize>>,
    ) -> Result<()> {
        // The size of each doubtful column of each row. There are none for a row that the table lacks.
        let mut sizes: HashMap<Key, Vec<usize>> = keys.into_iter().map(|key| (key, Vec::new())).collect();
        for row in 0..held.len() {
            let key = held.row(row).take(self.table.key.len()).map(ValueRef::to_value).collect();
            sizes.insert(key, self.sizes(held, row));
        }
        let measure = self.measure.prepare();
        for batch in batches {
            // The key and the new sizes for each record, in the order of the records, which the runs do not keep.
            let mut changes = BTreeMap::new();
            for RowRun { op, rows, records } in &batch.runs {
                let followed = rows.positions().filter(|&row| sizes.contains_key(&self.key_of(rows, row as usize)));
                let followed = Vec::from_iter(followed);
                let measured = measure.apply(&rows.gather(&followed));
                if let Some((_, error)) = measured.failures.first() {
                    return Err(Error::new(Code::Unavailable, format!("cannot measure a value: {error}")));
                }
                for (position, &row) in followed.iter().enumerate() {
                    let new = if *op == Op::Delete { Vec::new() } else { self.sizes(&measured.rows, position) };
                    changes.insert(records[row as usize], (self.key_of(rows, row as usize), new));
                }
            }
            let mut refused = Vec::new();
            for (record, (key, new)) in changes {
                let old = sizes.get_mut(&key).expect("the row is followed");
                let may_be_left_out = |position| self.may_be_out_of_line(old, position, || batch.count_members(record));
                let is_delete = new.is_empty();
                if is_delete && let Some(change) = batch.key_change(record) {
                    let is_in_before = |&column: &usize| {
                        change.members_before.iter().any(|it| it.eq_ignore_ascii_case(&self.table.fields[column].name))
                    };
                    let large = (0..old.len()).filter(|&at| may_be_left_out(at)).map(|at| self.columns[at]);
                    key_changes.entry(change.id).or_insert_with(|| large.filter(|it| !is_in_before(it)).collect());
                }
                let is_partial = batch.partial.records.contains(&record);
                match (0..old.len()).find(|&at| is_partial && new[at] == 0 && may_be_left_out(at)) {
                    Some(at) => refused.push((record, in_doubt(&self.table.fields[self.columns[at]].name))),
                    None => *old = new,
                }
            }
            batch.refuse_rows(refused);
        }
        Ok(())
    }

    /// Refuses each create of `batch` that has a null in a column whose value its change of key may have left out.
    fn refuse_creates(&self, batch: &mut SourceBatch, key_changes: &BTreeMap<ChangeId, Vec<usize>>) {
        let mut refused = Vec::new();
        for RowRun { rows, records, .. } in batch.runs.iter().filter(|run| run.op == Op::Upsert) {
            for (row, &record) in records.iter().enumerate() {
                let Some(change) = batch.key_change(record) else { continue };
                let is_sent_as_null = |&&column: &&usize| {
                    rows.column(column).is_null(row)
                        && change.nulls_after.iter().any(|it| it.eq_ignore_ascii_case(&self.table.fields[column].name))
                };
                if let Some(&column) = key_changes.get(&change.id).into_iter().flatten().find(is_sent_as_null) {
                    refused.push((record, in_doubt(&self.table.fields[column].name)));
                }
            }
        }
        batch.refuse_rows(refused);
    }

    /// Whether the value at `position` among a row's `sizes` may have been out of line.
    ///
    /// When a value is moved out, no other in its row is larger, except a `numeric`, which is moved last. So in a row of
    /// four columns and no large `numeric`, an array of less than 500 bytes stays in line.
    fn may_be_out_of_line(&self, sizes: &[usize], position: usize, count_members: impl Fn() -> usize) -> bool {
        let is_numeric = |column: usize| matches!(self.table.fields[column].ty, Type::Numeric(_));
        let numeric_bytes: usize = self.columns.iter().zip(sizes).filter(|it| is_numeric(*it.0)).map(|it| it.1).sum();
        let bytes = sizes[position];
        bytes > MAX_INLINE_BYTES && bytes * count_members() + numeric_bytes > TOAST_THRESHOLD_BYTES
    }

    /// Estimates, on the high side, the bytes that PostgreSQL needs for each value of a `measured` row. Only null takes 0.
    fn sizes(&self, measured: &Chunk, row: usize) -> Vec<usize> {
        let size = |(measure, &column): (ValueRef<'_>, &usize)| match (measure, self.table.fields[column].ty) {
            (ValueRef::Word(elements), ty) if has_short_elements(ty) => 24 + 8 * elements as usize,
            (ValueRef::Word(digits), Type::Numeric(_)) => 12 + digits as usize / 2,
            (ValueRef::Word(text_bytes), _) => 24 + 2 * text_bytes as usize,
            _ => 0,
        };
        measured.row(row).skip(self.table.key.len()).zip(&self.columns).map(size).collect()
    }

    fn key_of(&self, rows: &Chunk, row: usize) -> Key {
        self.table.key.iter().map(|&column| rows.column(column).get(row).to_value()).collect()
    }
}

/// Whether Debezium sends null for a value of this type that has been left out.
fn lacks_placeholder(ty: Type) -> bool {
    use Type::{Bytea, Char, Date, Int4, Int8, Json, Jsonb, Numeric, Text, Uuid, Varchar};
    match ty.element() {
        Some(Int4 | Int8 | Date | Text | Varchar(_) | Char(_) | Uuid | Json | Jsonb | Bytea) => false,
        Some(_) => true,
        None => matches!(ty, Numeric(_)),
    }
}

/// Whether `ty` is an array of elements that take at most 8 bytes each.
fn has_short_elements(ty: Type) -> bool {
    ty.element().is_some_and(|element| element.layout() == Layout::Word)
}

fn in_doubt(column: &str) -> Error {
    bad(format!(
        "column \"{column}\": the change event has null in place of a large value, which it may have left out; set \
         REPLICA IDENTITY FULL on the table upstream"
    ))
}
