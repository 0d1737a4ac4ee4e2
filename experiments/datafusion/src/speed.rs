//! Times filters and projections like Marrow's, from columns to columns, in this thread's processor time.

use std::hint::black_box;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int32Array, Int64Array, StringViewArray, TimestampMicrosecondArray};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::record_batch::RecordBatch;
use datafusion::common::DFSchema;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use deltaflow_model::{Chunk, Column, Strings};
use deltaflow_catalog::{Catalog};
use deltaflow_ir::{Operator};
use deltaflow_scalar::{Expr, Map};
use deltaflow_sql::{SelectSource, Statement};
use rustix::time::{ClockId, clock_gettime};

const TABLE: &str = "CREATE TABLE scans (parcel_id bigint, hub_id int, kind text, scanned_at timestamptz)";
const KINDS: [&str; 6] = ["arrived", "departed", "sorted", "loaded", "delivered", "damaged"];

/// A filter, and what is selected.
const CASES: [(&str, &[&str]); 8] = [
    ("hub_id = 7", &["parcel_id", "kind"]),
    ("kind <> 'delivered' AND hub_id < 128", &["parcel_id", "hub_id", "scanned_at"]),
    ("kind IN ('damaged', 'misrouted')", &["parcel_id", "scanned_at"]),
    ("", &["hub_id", "date_trunc('hour', scanned_at)"]),
    ("", &["scanned_at + interval '1 hour'"]),
    ("", &["CAST(extract(hour FROM scanned_at) AS int)"]),
    ("", &["CASE WHEN hub_id < 50 THEN 'small' WHEN hub_id < 150 THEN 'medium' ELSE 'bulky' END"]),
    ("", &["parcel_id * 3 + 1"]),
];

pub fn compare() {
    println!("| filter | selected | ns a row in chunks of 50, 500 and 8,000: DataFusion / ours |");
    for (filter, selected) in CASES {
        print!("| {filter} | {} |", selected.join(", "));
        for rows in [50, 500, 8000] {
            // Enough different chunks that the processor can't learn their branches.
            let (batches, chunks): (Vec<_>, Vec<_>) = (0..32_000 / rows).map(|index| scans(index * rows, rows)).unzip();
            let (theirs, ours) = (datafusion(filter, selected, &batches[0]), ours(filter, selected));
            assert_eq!(theirs(&batches[0])[0].len(), ours.apply(&chunks[0]).rows.len());
            let theirs = best_nanos(|| batches.iter().for_each(|batch| drop(black_box(theirs(batch)))));
            let ours = best_nanos(|| chunks.iter().for_each(|chunk| drop(black_box(ours.apply(chunk)))));
            print!(" {:.1} / {:.1} |", theirs / 32_000.0, ours / 32_000.0);
        }
        println!();
    }
}

fn datafusion(filter: &str, selected: &[&str], sample: &RecordBatch) -> impl Fn(&RecordBatch) -> Vec<ArrayRef> + use<> {
    let (context, whole) = (crate::datafusion(), Arc::new(DFSchema::try_from(sample.schema()).unwrap()));
    let plan = |sql: &str, schema: &Arc<DFSchema>| {
        let simplifier = ExprSimplifier::new(SimplifyContext::builder().with_schema(schema.clone()).build());
        let coerced = simplifier.coerce(context.parse_sql_expr(sql, schema).unwrap(), schema).unwrap();
        context.create_physical_expr(simplifier.simplify(coerced).unwrap(), schema).unwrap()
    };
    // Like us, it is to filter only the columns that it needs.
    let is_needed = |&index: &usize| selected.iter().any(|sql| sql.contains(whole.field(index).name()));
    let needed: Vec<usize> = (0..sample.num_columns()).filter(is_needed).collect();
    let narrow = Arc::new(DFSchema::try_from(sample.project(&needed).unwrap().schema()).unwrap());
    let filter = (!filter.is_empty()).then(|| plan(filter, &whole));
    let selected: Vec<_> =
        selected.iter().map(|sql| plan(sql, if filter.is_some() { &narrow } else { &whole })).collect();
    move |batch| {
        let kept = filter.as_ref().map(|filter| {
            let mask = filter.evaluate(batch).unwrap().into_array(batch.num_rows()).unwrap();
            filter_record_batch(&batch.project(&needed).unwrap(), mask.as_boolean()).unwrap()
        });
        let kept = kept.as_ref().unwrap_or(batch);
        selected.iter().map(|expr| expr.evaluate(kept).unwrap().into_array(kept.num_rows()).unwrap()).collect()
    }
}

fn ours(filter: &str, selected: &[&str]) -> Map {
    let mut catalog = Catalog::default();
    let Ok(Statement::Define { edits, .. }) = crate::bind(TABLE, &catalog) else { panic!("it is a definition") };
    catalog.edit(&edits[0]).unwrap();
    let bind = |sql: &str| match crate::bind(&format!("SELECT {sql}, 1 FROM scans"), &catalog).unwrap() {
        Statement::Select { source: SelectSource::Query { relation, .. }, .. } => match relation.operator() {
            Operator::Project { exprs, .. } => exprs[0].clone().fold(),
            other => panic!("{sql} became {other:?}"),
        },
        other => panic!("{sql} became {other:?}"),
    };
    let filter = (!filter.is_empty()).then(|| bind(filter)).map_or(Vec::new(), Expr::conjuncts);
    Map { filter, project: selected.iter().map(|sql| bind(sql)).collect() }
}

/// The same rows in both forms.
fn scans(first: u64, rows: u64) -> (RecordBatch, Chunk) {
    let column = |salt: u64, values: u64| -> Vec<i64> {
        let scramble =
            |row: u64| (row + salt).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(salt | 1);
        (first..first + rows).map(|row| ((scramble(row) >> 20) % values) as i64).collect()
    };
    let (parcels, hubs) = (column(0x1234_5678_9abc, 1 << 30), column(0xfeed_beef_cafe, 200));
    let kinds: Vec<&str> = column(0xdead_10cc_f00d, 6).iter().map(|&kind| KINDS[kind as usize]).collect();
    let times: Vec<i64> =
        column(0xabad_1dea_5eed, 1 << 35).iter().map(|micros| 1_798_761_600_000_000 + micros).collect();
    let arrays: [(&str, ArrayRef); 4] = [
        ("parcel_id", Arc::new(Int64Array::from(parcels.clone()))),
        ("hub_id", Arc::new(Int32Array::from_iter_values(hubs.iter().map(|&hub| hub as i32)))),
        ("kind", Arc::new(StringViewArray::from(kinds.clone()))),
        ("scanned_at", Arc::new(TimestampMicrosecondArray::from(times.clone()).with_timezone("+00:00"))),
    ];
    let columns = vec![parcels.into(), hubs.into(), Column::from(Strings::from_iter(kinds)), times.into()];
    (RecordBatch::try_from_iter(arrays).unwrap(), Chunk::new(columns, vec![1; rows as usize]))
}

fn best_nanos(mut work: impl FnMut()) -> f64 {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let timed = |_| {
        let start = now();
        work();
        now() - start
    };
    (0..100).map(timed).fold(f64::INFINITY, f64::min)
}
