//! Files as spreadsheets save them, and bodies as webhooks send them: other delimiters and encodings, JSON arrays and gzip.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::{Value, json};

use crate::client::send;
use crate::files::Landing;

const COLUMNS: &str = "id int, name text, kg numeric";

fn expected() -> Value {
    json!([[1, "Jürgen; \"J\", Müller", "12.5"], [2, "€", null]])
}

fn utf_16(text: &str, to_bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(to_bytes).collect()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[tokio::test]
async fn a_file_gives_the_same_rows_however_it_was_saved() {
    let landing = Landing::new(COLUMNS).await;
    let csv = |mark: &str| "id_name_kg\r\n1_\"Jürgen; \"\"J\"\", Müller\"_12.5\r\n__\r\n2_€_\r\n".replace('_', mark);
    let array = "\u{feff} [\n  {\"id\": 1,\n \"name\": \"Jürgen; \\\"J\\\", Müller\", \"kg\": 12.5},\n {\"id\": 2, \"name\": \"€\"}\n]\n";
    let german = b"id;name;kg\n1;\"J\xfcrgen; \"\"J\"\", M\xfcller\";12,5\n2;\x80;\n";
    let files: [(&str, Vec<u8>, &[&str]); 9] = [
        ("a.csv", csv(";").into(), &[]),
        ("b.tsv", csv("\t").into(), &[]),
        ("c.csv.gz", gzip(csv("|").as_bytes()), &[]),
        ("d.csv", csv("&").into(), &["--delimiter", "&"]),
        ("e.csv", utf_16(&format!("\u{feff}{}", csv("\t")), u16::to_le_bytes), &[]),
        ("f.csv", utf_16(&csv(","), u16::to_be_bytes), &["--encoding", "utf-16be"]),
        ("g.csv", german.into(), &["--encoding", "windows-1252", "--decimal", ","]),
        ("h.json", array.into(), &[]),
        ("i", utf_16(array, u16::to_be_bytes), &[]),
    ];
    for (name, bytes, flags) in files {
        landing.put(name, bytes);
        let arguments = [&[name], flags].concat();
        let table = landing.load(&[&arguments[..], &["--suggest-table"]].concat()).await.expect(name);
        assert!(table.contains("\"id\" bigint") && table.contains("\"kg\" numeric"), "{name}: {table}");
        landing.load(&arguments).await.expect(name);
        assert_eq!(landing.rows().await, expected(), "{name}");
        landing.load(&arguments).await.expect_err("it has been loaded");
        landing.engine.sql("TRUNCATE t").await.expect(200);
    }
}

#[tokio::test]
async fn a_file_that_could_be_misread_is_refused_with_the_cause() {
    let landing = Landing::new(COLUMNS).await;
    let files: [(&[u8], &[&str], &str); 6] = [
        (b"id;kg\n1;1.250\n", &["--format", "csv"], "--decimal"),
        (b"id;kg\n1;12,5\n", &["--format", "csv"], "--decimal"),
        (b"id;kg\n1;1.250,5\n", &["--format", "csv", "--decimal", ","], "has a point"),
        (b"\xff\xfei\0d\0\n\x001\0\n\0\0\xd8", &["--format", "csv"], "not UTF-16LE"),
        (b"[{\"id\": 1}, {\"id\": 2", &[], "not one JSON array"),
        (b"id\n1\n", &["--encoding", "ebcdic"], "such as windows-1252"),
    ];
    for (bytes, flags, cause) in files {
        landing.put("f", bytes);
        landing.refuses(&[&["f"], flags].concat(), cause).await;
    }
    assert_eq!(landing.rows().await, json!([]));
    landing.put("f.csv", "id;kg\n1;1.250\n");
    landing.load(&["f.csv", "--decimal", "."]).await.unwrap();
    assert_eq!(landing.rows().await, json!([[1, null, "1.250"]]));
}

#[tokio::test]
async fn a_batch_may_be_a_json_document_and_may_be_compressed() {
    let landing = Landing::new(COLUMNS).await;
    let post = async |target, body: Vec<u8>, encoding| {
        send(landing.engine.batch(target, "application/json; charset=utf-8", body).header("Content-Encoding", encoding))
            .await
    };
    let first = json!({"id": 1, "name": "Jürgen; \"J\", Müller", "kg": 12.5});
    post("t", format!("{first:#}").into(), "identity").await.expect(200);
    let halves = [gzip(br#"[7, {"id": 2, "#), gzip(r#""name": "€"}]"#.as_bytes())].concat();
    post("t", halves.clone(), "gzip").await.fails(422, "bad_row");
    post("t?on_error=skip", halves.clone(), "GZIP").await.expect(207);
    assert_eq!(landing.rows().await, expected());

    let whole = gzip(br#"{"id": 3}"#);
    for cut in [0, 5, whole.len() - 10, whole.len() - 1] {
        post("t", whole[..cut].into(), "gzip").await.fails(400, "bad_request");
    }
    post("t", br#"{"id": 3}"#.into(), "gzip").await.fails(400, "bad_request");
    post("t", whole, "br").await.fails(400, "bad_request");
    post("t", br#"[{"id": 3}, {"id""#.into(), "identity").await.fails(400, "invalid_text");
    post("t", format!("[{}{{}}]", "{},".repeat(100_000)).into(), "identity").await.fails(413, "too_large");
    post("t", gzip(&vec![b' '; 1 << 20]).repeat(1000), "gzip").await.fails(413, "too_large");
    assert_eq!(landing.rows().await, expected());
}

#[tokio::test]
async fn a_resend_with_another_decimal_mark_is_another_batch() {
    let Landing { engine, .. } = &Landing::new(COLUMNS).await;
    send(engine.numbered_csv("t?decimal=,&delimiter=tab", "id\tkg\n1\t5", 1)).await.expect(200);
    send(engine.numbered_csv("t?delimiter=tab", "id\tkg\n1\t5", 1)).await.fails(409, "sequence_conflict");
    engine.csv("t?delimiter=ab", "id\n1").await.fails(400, "bad_request");
}
