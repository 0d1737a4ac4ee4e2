//! Refuses the updates from Debezium in which a null may stand for a large value that PostgreSQL has left out.
//!
//! Unless a table's replica identity is full, PostgreSQL leaves out of an update each unchanged value that it stores out
//! of line (TOAST). For most types Debezium then sends a placeholder, but for some it sends null, and the event is the
//! same as for an update to null. Only the earlier value can show that the null is real, by being null or small.
//!
//! Invariant: such an update never replaces with null a value that is large enough to have been out of line.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, Error, Layout, Op, Result, Table, Type, Value, ValueRef};
use deltaflow_plan::LookupPlan;
use deltaflow_scalar::{Coercion, Comparison, Expr, Map};

use super::batch::{RowRun, SourceBatch};
use crate::context::ConnectorContext;
use crate::refused::bad;
use crate::thread::offload;

/// PostgreSQL never moves a value of this size out of line, since a pointer to it would be no smaller.
const MAX_INLINE_BYTES: usize = 24;
/// PostgreSQL moves values out of line, the largest first, only while their row is larger than about this.
const TOAST_THRESHOLD_BYTES: usize = 2_000;
/// A `numeric` with fewer digits than this is within [`MAX_INLINE_BYTES`].
const MIN_LARGE_PRECISION: u16 = 30;

type Key = Vec<Value>;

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
    batches: Arc<Vec<SourceBatch>>,
) -> Result<Arc<Vec<SourceBatch>>> {
    let Some(doubtful) = DoubtfulColumns::of(table, &batches)? else { return Ok(batches) };
    let catalog = head.catalog.clone();
    let plan = move || {
        let keys = doubtful.keys_of_updates_with_nulls(&batches);
        let query = (!keys.is_empty()).then(|| doubtful.query(&keys));
        let lookup = query.as_ref().and_then(|query| LookupPlan::new(&catalog, query));
        (doubtful, batches, keys, query, lookup)
    };
    let (doubtful, batches, keys, query, lookup) = offload(plan).await?;
    let Some(query) = query else { return Ok(batches) };

    let replicas = &context.replicas;
    let read = async {
        if let Some(lookup) = lookup
            && let Some(found) = replicas.lookup(&Arc::new(lookup), &[], head.time).await?
        {
            return Ok(found);
        }
        replicas.query(query, head.time, None).await
    };
    let held = replicas.while_live(read).await?.rows;
    offload(move || {
        let mut batches = Arc::unwrap_or_clone(batches);
        doubtful.refuse(keys, &held.to_chunk(), &mut batches).map(|()| Arc::new(batches))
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
        if columns.is_empty() || batches.iter().all(|batch| batch.partial.records.is_empty()) {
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

    fn keys_of_updates_with_nulls(&self, batches: &[SourceBatch]) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        for batch in batches {
            for RowRun { rows, records, .. } in &batch.runs {
                let has_null = |row| self.columns.iter().any(|&column| rows.column(column).is_null(row));
                let is_suspect = |&row: &usize| has_null(row) && batch.partial.records.contains(&records[row]);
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

    /// Follows the rows with these `keys` through `batches`, from the measures that the table has `held`, and refuses
    /// each update whose null is in doubt.
    fn refuse(&self, keys: BTreeSet<Key>, held: &Chunk, batches: &mut [SourceBatch]) -> Result<()> {
        // The size of each doubtful column of each row. There are none for a row that the table lacks.
        let mut sizes: HashMap<Key, Vec<usize>> = keys.into_iter().map(|key| (key, Vec::new())).collect();
        for row in 0..held.len() {
            let key = held.row(row).take(self.table.key.len()).map(ValueRef::to_value).collect();
            sizes.insert(key, self.sizes(held, row));
        }
        let measure = self.measure.prepare();
        for batch in batches {
            let mut refused = Vec::new();
            for RowRun { op, rows, records } in &batch.runs {
                let followed = rows.positions().filter(|&row| sizes.contains_key(&self.key_of(rows, row as usize)));
                let followed = Vec::from_iter(followed);
                let measured = measure.apply(&rows.gather(&followed));
                if let Some((_, error)) = measured.failures.first() {
                    return Err(Error::new(Code::Unavailable, format!("cannot measure a value: {error}")));
                }
                for (position, &row) in followed.iter().enumerate() {
                    let record = records[row as usize];
                    let old = sizes.get_mut(&self.key_of(rows, row as usize)).expect("the row is followed");
                    let new = if *op == Op::Delete { Vec::new() } else { self.sizes(&measured.rows, position) };
                    let is_partial = batch.partial.records.contains(&record);
                    match is_partial.then(|| self.column_in_doubt(old, &new, || batch.count_members(record))).flatten()
                    {
                        Some(column) => refused.push((record, in_doubt(&self.table.fields[column].name))),
                        None => *old = new,
                    }
                }
            }
            batch.refuse_rows(refused);
        }
        Ok(())
    }

    /// Finds a column that has become null, and whose `old` value may have been out of line.
    ///
    /// When a value is moved out, no other in its row is larger, except a `numeric`, which is moved last. So in a row of
    /// four columns and no large `numeric`, an array of less than 500 bytes stays in line.
    fn column_in_doubt(&self, old: &[usize], new: &[usize], count_members: impl Fn() -> usize) -> Option<usize> {
        let is_numeric = |column: usize| matches!(self.table.fields[column].ty, Type::Numeric(_));
        let numeric_bytes: usize = self.columns.iter().zip(old).filter(|it| is_numeric(*it.0)).map(|it| it.1).sum();
        let may_be_out_of_line =
            |bytes: usize| bytes > MAX_INLINE_BYTES && bytes * count_members() + numeric_bytes > TOAST_THRESHOLD_BYTES;
        let position = old.iter().zip(new).position(|(&old, &new)| new == 0 && may_be_out_of_line(old))?;
        Some(self.columns[position])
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
