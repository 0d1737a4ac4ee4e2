//! Well-formed requests whose cost is out of all proportion to their size. Each once stopped a gateway or a cluster.

use std::sync::Arc;

use arrow_array::{ArrayRef, DictionaryArray, Int8Array, RecordBatch, StringArray};
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use itertools::Itertools;

const ARROW: &str = "application/vnd.apache.arrow.stream";
const NDJSON: &str = "application/x-ndjson";

/// The columns of the table that the batches are for.
pub(crate) const COLUMNS: &str = "id bigint, kind text, amount numeric, detail jsonb, qty int, cents int";

/// The body of one request.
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
    let overflow = br#"{"id":1,"qty":100000,"cents":100000}"#.to_vec();
    vec![
        refused("a row of 60 MiB", ARROW, compressed("kind", text("x".repeat(60 << 20)))),
        refused("a row of 2 MiB", ARROW, compressed("kind", text("x".repeat(2 << 20)))),
        refused("a dictionary of 60 MiB of spaces", ARROW, padded(60 << 20)),
        refused("a dictionary of 1 MB of spaces", ARROW, padded(1_000_000)),
        refused("a huge jsonb", ARROW, compressed("detail", text(format!("[{}1]", "1,".repeat(31_000_000))))),
        refused("huge numbers", NDJSON, "{\"amount\":9e131071}\n".repeat(1_600).into()),
        refused("millions of members", NDJSON, format!("{{{}\"\":0}}", "\"\":0,".repeat(13_000_000)).into()),
        Attack { name: "a row that breaks a view", content_type: NDJSON, body: overflow, must_be_refused: false },
    ]
}

/// What a role with `LOGIN` and no grants sends.
pub(crate) fn scripts() -> Vec<Attack> {
    let doublings = (1..=40).map(|n| format!(", c{n} AS (TABLE c{0} UNION ALL TABLE c{0})", n - 1)).join("");
    let scripts = [
        ("a query that doubles 40 times", format!("WITH c0 AS (SELECT 1 a){doublings} SELECT count(*) FROM c40")),
        ("nested DESCRIBE", "describe ".repeat(120) + "select 1"),
        ("nested PREPARE", "prepare a as ".repeat(200) + "select 1"),
        ("nested IF", "if true then ".repeat(200) + "select 1"),
        ("a deep default", format!("create table z(a int default 1{})", "+1".repeat(1_900))),
        ("nested joins", format!("select 1 from a{}{}", " join a".repeat(300), " on true".repeat(300))),
        ("a column named case", format!("select {}1", ("1+".repeat(3_000) + "a.case+").repeat(15))),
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
