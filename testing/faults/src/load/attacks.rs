//! Well-formed requests whose cost is out of all proportion to their size. Each once stopped a gateway or a cluster.

use std::sync::Arc;

use arrow_array::{ArrayRef, DictionaryArray, Int8Array, RecordBatch, StringArray};
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use itertools::Itertools;

const ARROW: &str = "application/vnd.apache.arrow.stream";
const NDJSON: &str = "application/x-ndjson";

/// The columns of the table that the batches are for.
pub(crate) const COLUMNS: &str = "id bigint, kind text, amount numeric, detail jsonb, qty int, cents int, tags int[]";

/// The body of one request. A request without a body is a `GET`.
pub(crate) struct Attack {
    pub name: &'static str,
    pub content_type: &'static str,
    pub body: Vec<u8>,
    /// Whether accepting it breaks a documented limit. Otherwise any answer will do.
    pub must_be_refused: bool,
}

/// What a scanner sends.
pub(crate) fn batches() -> Vec<Attack> {
    let text = |text: String| Arc::new(StringArray::from(vec![text]));
    let padded = |spaces| {
        let dictionary = DictionaryArray::new(Int8Array::from(vec![0; 100_000]), text(" ".repeat(spaces) + "x"));
        compressed("id", Arc::new(dictionary))
    };
    let refused = |name, content_type, body| Attack { name, content_type, body, must_be_refused: true };
    let tiny_numbers = format!("amount\n{}", "1e-16383\n".repeat(100_000)).into();
    let overflow = br#"{"id":1,"qty":100000,"cents":100000}"#.to_vec();
    vec![
        refused("a row of 60 MiB", ARROW, compressed("kind", text("x".repeat(60 << 20)))),
        refused("a row of 2 MiB", ARROW, compressed("kind", text("x".repeat(2 << 20)))),
        refused("a dictionary of 60 MiB of spaces", ARROW, padded(60 << 20)),
        refused("a dictionary of 1 MB of spaces", ARROW, padded(1_000_000)),
        refused("a huge jsonb", ARROW, compressed("detail", text(format!("[{}1]", "1,".repeat(31_000_000))))),
        refused("huge numbers", NDJSON, "{\"amount\":9e131071}\n".repeat(1_600).into()),
        refused("millions of members", NDJSON, format!("{{{}\"\":0}}", "\"\":0,".repeat(13_000_000)).into()),
        refused("a header of 60 MiB", "text/csv", format!("{}\n1\n", "\x01".repeat(60 << 20)).into()),
        refused("an array of 60 MiB", NDJSON, format!("{{\"tags\":[{}1]}}", "1,".repeat(30 << 20)).into()),
        Attack { name: "tiny numbers", content_type: "text/csv", body: tiny_numbers, must_be_refused: false },
        Attack { name: "a row that breaks a view", content_type: NDJSON, body: overflow, must_be_refused: false },
    ]
}

/// What a role with `LOGIN` and no grants sends.
pub(crate) fn scripts() -> Vec<Attack> {
    let doublings = (1..=40).map(|n| format!(", c{n} AS (TABLE c{0} UNION ALL TABLE c{0})", n - 1)).join("");
    let long = "x".repeat(1_900_000);
    let texts = (0..1_500).map(|n| format!("a::text || {n}")).join(",");
    let scripts = [
        ("a query that doubles 40 times", format!("WITH c0 AS (SELECT 1 a){doublings} SELECT count(*) FROM c40")),
        ("nested DESCRIBE", "describe ".repeat(120) + "select 1"),
        ("nested PREPARE", "prepare a as ".repeat(200) + "select 1"),
        ("nested IF", "if true then ".repeat(200) + "select 1"),
        ("a deep default", format!("create table z(a int default 1{})", "+1".repeat(1_900))),
        ("nested joins", format!("select 1 from a{}{}", " join a".repeat(300), " on true".repeat(300))),
        ("a column named case", format!("select {}1", ("1+".repeat(3_000) + "a.case+").repeat(15))),
        (
            "a long name that * repeats",
            format!("WITH a AS (SELECT 1 AS {long}) SELECT {} FROM a", ["*"; 1000].join(",")),
        ),
        ("a long constant that IN repeats", format!("SELECT '{long}' || a IN ({texts}) FROM generate_series(1, 3) a")),
        ("nested position()", format!("select {}1{}", "position(".repeat(40), ")".repeat(40))),
    ];
    let attack = |(name, script): (_, String)| Attack {
        name,
        content_type: "text/plain",
        body: script.into(),
        must_be_refused: true,
    };
    scripts.map(attack).into()
}

/// What a dashboard asks for, each with its path. It may read the `view`, which has 100,000 rows with a numeric `amount`.
pub(crate) fn reads(view: &str) -> Vec<(String, Attack)> {
    let long = "SELECT string_agg(repeat('x', 100000), '') s FROM generate_series(1, 150)";
    let repeated_value = format!("SELECT {} FROM ({long}) x", ["s"; 1000].join(","));
    let repeated_name =
        format!("WITH a AS (SELECT 1 AS {}) SELECT {} FROM a", "x".repeat(24_000), ["*"; 1000].join(","));
    let huge_numbers = ["9e131071"; 7000].join(",");
    let read = |name, path, must_be_refused| {
        (path, Attack { name, content_type: "text/plain", body: Vec::new(), must_be_refused })
    };
    vec![
        read("a row that repeats a long value", subscribe(repeated_value), true),
        read("columns that repeat a long name", subscribe(repeated_name), true),
        read("a filter of huge numbers", format!("/v1/views/{view}?where.amount=in.{huge_numbers}"), true),
        read("a cursor after a million ties", format!("/v1/views/{view}?limit=1&order=padding&cursor=AQDAhD0"), false),
    ]
}

/// A subscription that doubles the `view` 13 times, with its path. Beneath the view lies one that the dashboard cannot
/// see, which has 200 branches.
pub(crate) fn hidden_branches(view: &str) -> (String, Attack) {
    let level = |n| format!(", w{} AS (SELECT k + {n} AS k FROM w{n} UNION ALL SELECT k * 2 FROM w{n})", n + 1);
    let query = format!("WITH w0 AS (SELECT k FROM {view}){} SELECT count(*) FROM w13", (0..13).map(level).join(""));
    let name = "a query that doubles a hidden union";
    (subscribe(query), Attack { name, content_type: "text/plain", body: Vec::new(), must_be_refused: true })
}

/// A query that an index serves, and that numbers three million rows. The `table` has 1,800 equal rows.
pub(crate) fn large_lookup(table: &str) -> Attack {
    let numbered =
        format!("SELECT row_number() OVER (ORDER BY a.v) r FROM {table} a JOIN {table} b USING (hub) WHERE a.hub = 1");
    let body = format!("SELECT max(r) FROM ({numbered}) x").into();
    Attack { name: "lookups of a self-join", content_type: "text/plain", body, must_be_refused: false }
}

fn subscribe(query: String) -> String {
    let url = reqwest::Url::parse_with_params("http://any/", [("query", query)]).expect("the URL is well formed");
    format!("/v1/subscribe?{}", url.query().unwrap_or_default())
}

/// A batch for a table with the key `(a bigint, b bigint)`, all of whose keys have one hash.
pub(crate) fn colliding_keys() -> Attack {
    // The hash of a row mixes each word into the hash of those before it, so the second can cancel the first.
    let fold = |value: u64, odd: u64| {
        let product = u128::from(value) * u128::from(odd);
        (product >> 64) as u64 ^ product as u64
    };
    let hash =
        |word: u64| fold(fold(word ^ 0x2545_f491_4f6c_dd1d, 0x9e37_79b9_7f4a_7c15), 0xd6e8_feb8_6659_fd93) as i64;
    let body = format!("a,b\n{}", (0..100_000).map(|a| format!("{a},{}", hash(a))).join("\n")).into();
    Attack { name: "keys that have one hash", content_type: "text/csv", body, must_be_refused: false }
}

fn compressed(column: &str, values: ArrayRef) -> Vec<u8> {
    let write = || {
        let rows = RecordBatch::try_from_iter([(column, values)])?;
        let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD))?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &rows.schema(), options)?;
        writer.write(&rows)?;
        writer.into_inner()
    };
    write().expect("one column of text can be written")
}
