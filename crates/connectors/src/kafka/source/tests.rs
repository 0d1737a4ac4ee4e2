//! What becomes of each kind of record. Tests with a broker are in `testing/program/cluster/kafka`.

use deltaflow_catalog::Flow;
use deltaflow_codec::json::{Bigints, RowWriter};
use deltaflow_model::CommitTime;
use deltaflow_sql::Statement;
use serde_json::json;

use super::batch::{RecordContext, Records, SourceRecord};
use super::*;

/// Decodes `topic`, whose records are written as `key => value`. Returns a line for each row in the order in which it
/// applies, and then a line for each refused record.
fn decode_topic(columns: &str, options: &str, topic: &[&str]) -> Vec<String> {
    decode_topic_and(columns, options, topic, |_, _, _| {})
}

/// Like [`decode_topic`], but lets `change` alter the batch first. A record with the key `moved` is a change of key.
fn decode_topic_and(
    columns: &str,
    options: &str,
    topic: &[&str],
    change: impl FnOnce(&mut SourceBatch, &Inflow, &Table),
) -> Vec<String> {
    let (inflow, table) = define(columns, options);
    let mut records = Records::default();
    for (offset, record) in (0..).zip(topic) {
        let parts = record.split_once(" =>").map_or(["", record], Into::into);
        let [key, value] = parts.map(|part| Some(part.trim().as_bytes()).filter(|part| !part.is_empty()));
        records.push(SourceRecord {
            partition: 0,
            offset,
            key,
            value,
            context: RecordContext { has_old_key: key == Some(b"moved"), ..RecordContext::default() },
        });
    }
    let mut batch = SourceBatch::decode(&mut records, &inflow, &table, CommitTime(1_000));
    change(&mut batch, &inflow, &table);
    batch.malformed.sort_by_key(|&(at, _)| at);
    let mut lines = Vec::new();
    for (run, row) in batch.runs.iter().flat_map(|run| (0..run.rows.len()).map(move |row| (run, row))) {
        let mut json = Vec::new();
        RowWriter { fields: &table.fields, bigints: Bigints::Number }.row(&run.rows, row, &mut json);
        lines.push(format!("{} {:?} {}", run.records[row], run.op, String::from_utf8(json).unwrap()));
    }
    lines.extend(batch.malformed.iter().map(|(at, why)| format!("{at} {}", why.message)));
    assert_eq!(lines.len(), topic.len(), "{lines:#?}");
    lines
}

fn define(columns: &str, options: &str) -> (Inflow, Arc<Table>) {
    let source = format!("CREATE SOURCE s INTO t FROM KAFKA (brokers = 'b', topic = 't'{options})");
    let mut catalog = Catalog::default();
    for parsed in deltaflow_sql::parse(&format!("CREATE TABLE t ({columns}); {source}")).unwrap() {
        let Statement::Define { edits, .. } = parsed.bind(&catalog, &[], CommitTime(0)).unwrap() else { panic!() };
        edits.iter().for_each(|edit| catalog.edit(edit).unwrap());
    }
    let Flow::KafkaSource(inflow) = &catalog.connector("s").unwrap().flow else { panic!() };
    (inflow.clone(), SourceTables::of(inflow, &catalog).unwrap().rows)
}

#[test]
fn defaults_that_have_grown_divide_a_batch_and_are_not_computed_for_one_that_was_made_before() {
    let (inflow, table) = define("id int, c text DEFAULT repeat('x', extract(epoch FROM now())::int)", "");
    let values = Vec::from_iter((0..1_000).map(|id| json!({"id": id}).to_string()));
    let mut records = Records::default();
    for (offset, value) in (0..).zip(&values) {
        records.push(SourceRecord { offset, value: Some(value.as_bytes()), ..SourceRecord::default() });
    }
    let later = CommitTime(100_000_000);
    let mut early = [SourceBatch::decode(&mut records.clone(), &inflow, &table, CommitTime(1_000))];
    assert_eq!(early[0].runs[0].rows.len(), 1_000);
    assert!(SourceBatch::decode_again(&mut early, &inflow, &table, later).is_err());

    let mut offsets = Vec::new();
    while records.len() > 0 {
        let mut batches = [SourceBatch::decode(&mut records, &inflow, &table, later)];
        SourceBatch::decode_again(&mut batches, &inflow, &table, later).unwrap();
        let [batch] = batches;
        assert!(batch.bytes() < 5 << 20);
        offsets.extend(batch.runs[0].records.iter().map(|&at| batch.record(at).offset));
    }
    assert_eq!(offsets, Vec::from_iter(0..1_000));
}

#[test]
fn a_default_time_is_the_time_of_the_log_even_just_after_it_has_leapt() {
    let columns = "id int, at timestamptz DEFAULT now()";
    let topic = [r#"{"id": 1}"#, "[2]"];
    let first = decode_topic(columns, "", &topic);
    assert!(first[0].contains("1970-01-01T00:00:01"), "{first:?}");
    let second = decode_topic_and(columns, "", &topic, |batch, inflow, table| {
        assert!(
            !batch.has_stale_defaults(table, CommitTime(2_000)) && batch.has_stale_defaults(table, CommitTime(60_000))
        );
        SourceBatch::decode_again(std::slice::from_mut(batch), inflow, table, CommitTime(60_000)).unwrap();
    });
    assert!(second[0].contains("1970-01-01T00:01:00") && second[1] == first[1], "{second:?}");
}

#[test]
fn a_record_may_have_more_members_than_the_table_has_columns() {
    let topic = ["{\"id\": 1,\n \"truck\": {}}", r#"{"Hub": "north", "ID": 2}"#, r#"{"truck": 3}"#, "[4]", "5 =>", ""];
    assert_eq!(
        decode_topic("id int, hub text", "", &topic),
        [
            "0 Upsert [1,null]",
            r#"1 Upsert [2,"north"]"#,
            r#"2 it names no column of "t""#,
            "3 not a JSON object: invalid type: sequence, expected an object at line 1 column 0",
            "4 the record is a tombstone, and the table takes no deletes by key",
            "5 the record has neither a key nor a value",
        ]
    );
}

#[test]
fn a_tombstone_undoes_only_what_came_before_it() {
    let topic = [r#"{"id": 1}"#, r#"{"id": 2}"#, "1 =>", r#"{"id": 1}"#, r#"{"id": 3} =>"#, r#"{"id": 3}"#, "x =>"];
    let invalid = r#"6 column "id": invalid input syntax for type integer: "x""#;
    assert_eq!(
        decode_topic("id int PRIMARY KEY", "", &topic),
        ["0 Upsert [1]", "2 Delete [1]", "4 Delete [3]", "1 Upsert [2]", "3 Upsert [1]", "5 Upsert [3]", invalid]
    );
}

#[test]
fn a_member_fills_the_one_column_that_it_differs_from_by_case_or_underscores() {
    let topic = [r#"{"_id": 9, "depotId": 7}"#, r#"{"ID": 9, "id": 1}"#, r#"{"depotId": 7, "DepotId": 8}"#];
    assert_eq!(
        decode_topic("id int, depot_id int", "", &topic),
        [
            "0 Upsert [null,7]",
            "1 Upsert [1,null]",
            r#"2 column "depot_id" is given more than once: as "depotId" and as "DepotId""#,
        ]
    );
}

#[test]
fn a_date_is_read_only_in_an_order_that_is_certain() {
    let topic = [r#"{"day": "03.01.2027"}"#];
    assert!(decode_topic("day date", "", &topic)[0].contains("date_order"));
    assert_eq!(decode_topic("day date", ", date_order = 'dmy'", &topic), [r#"0 Upsert ["2027-01-03"]"#]);
}

#[test]
fn a_number_is_a_time_only_in_a_unit_that_was_given() {
    let topic = [r#"{"at": 1798761600050}"#, r#"{"at": -0.5}"#, r#"{"at": 1e300}"#];
    assert!(decode_topic("at timestamptz", "", &topic).iter().all(|line| line.contains("epoch_unit")));
    assert_eq!(
        decode_topic("at timestamptz", ", epoch_unit = 'milliseconds'", &topic),
        [
            r#"0 Upsert ["2027-01-01T00:00:00.05Z"]"#,
            r#"1 Upsert ["1969-12-31T23:59:59.9995Z"]"#,
            r#"2 column "at": cannot read 1e300 as timestamp with time zone"#,
        ]
    );
}

#[test]
fn a_record_too_large_to_decode_is_refused_alone() {
    let huge = format!(r#"{{"note": "{}"}}"#, "x".repeat(65 << 20));
    let lines = decode_topic("note text", "", &[r#"{"note": "a"}"#, &huge, r#"{"note": "b"}"#]);
    assert_eq!(lines[..2], [r#"0 Upsert ["a"]"#, r#"2 Upsert ["b"]"#]);
}

#[test]
fn change_events_create_update_and_delete() {
    let topic = [
        r#"{"op": "r", "before": null, "after": {"id": 1, "hub": "a"}, "source": {"lsn": 7}}"#,
        r#"{"op": "d", "before": {"id": 1, "hub": null}, "after": null}"#,
        r#"{"schema": {"type": "struct"}, "payload": {"id": 1}} =>"#,
        r#"{"id": 2} => {"op": "d"}"#,
        r#"{"schema": null, "payload": {"op": "u", "after": {"id": 1, "hub": "b"}}}"#,
        r#"{"op": "u", "after": {"id": 1, "hub": "__debezium_unavailable_value"}}"#,
        r#"{"op": "t"}"#,
        r#"{"id": 1, "hub": "c"}"#,
    ];
    let lines = decode_topic("id int PRIMARY KEY, hub text NOT NULL", ", format = 'debezium'", &topic);
    let deletes = ["1 Delete [1,null]", "2 Delete [1,null]", "3 Delete [2,null]"];
    assert_eq!(lines[..5], [&[r#"0 Upsert [1,"a"]"#][..], &deletes, &[r#"4 Upsert [1,"b"]"#]].concat());
    assert!(lines[5].contains("REPLICA IDENTITY") && lines[6].contains("truncate"), "{lines:?}");
    assert!(lines[7].contains("not a change event"), "{lines:?}");
}

#[test]
fn a_schema_says_how_to_read_times_and_decimals() {
    let fields = json!([
        {"field": "id", "type": "int32"},
        {"field": "at", "name": "io.debezium.time.MicroTimestamp"},
        {"field": "day", "name": "io.debezium.time.Date"},
        {"field": "price", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
        {"field": "weight", "name": "io.debezium.data.VariableScaleDecimal"},
        {"field": "took", "name": "io.debezium.time.Interval"},
        {"field": "extra", "name": "io.debezium.data.Json"},
    ]);
    let after = json!({
        "id": 1, "at": 1_798_761_600_000_001_i64, "day": 20819, "price": "z8c=", "weight": {"scale": 1, "value": "AP8="},
        "took": "P0Y0M0DT0H1M30S", "extra": "{\"a\":1}",
    });
    let event =
        json!({"schema": {"fields": [{"field": "after", "fields": fields}]}, "payload": {"op": "c", "after": after}});
    let columns =
        "id int PRIMARY KEY, at timestamp, day date, price numeric, weight numeric, took interval, extra jsonb";
    assert_eq!(
        decode_topic(columns, ", format = 'debezium'", &[&event.to_string()]),
        [r#"0 Upsert [1,"2027-01-01T00:00:00.000001Z","2027-01-01","-123.45","25.5","00:01:30",{"a": 1}]"#]
    );
}

#[test]
fn a_schema_says_how_to_read_times_of_day_and_the_elements_of_arrays() {
    let fields = json!([
        {"field": "opens", "name": "io.debezium.time.MicroTime"},
        {"field": "closes", "name": "io.debezium.time.Time"},
        {"field": "stops", "items": {"name": "io.debezium.time.MicroTimestamp"}},
        {"field": "prices", "items": {"name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}},
    ]);
    // The last member is as Avro's bytes are by the time that they are decoded.
    let after = json!({
        "id": 1, "opens": 36_000_000_000_i64, "closes": 36_000_500, "stops": [0, null], "prices": ["z8c="], "days": [1],
        "extras": ["3"], "blobs": ["AQI="], "blob": "\\x6162",
    });
    let event =
        json!({"schema": {"fields": [{"field": "after", "fields": fields}]}, "payload": {"op": "c", "after": after}});
    let columns = "id int PRIMARY KEY, opens time, closes time, stops timestamp[], prices numeric[], days date[], \
        extras jsonb[], blobs bytea[], blob bytea";
    let row = r#"[1,"10:00:00","10:00:00.5",["1970-01-01T00:00:00Z",null],["-123.45"],["1970-01-02"],[3],["\\x0102"],"\\x6162"]"#;
    assert_eq!(decode_topic(columns, ", format = 'debezium'", &[&event.to_string()]), [format!("0 Upsert {row}")]);
}

#[test]
fn bytes_that_may_be_in_hexadecimal_are_refused() {
    let decode = |ty: &str, schema: serde_json::Value, value: serde_json::Value| {
        let schema = json!({"fields": [{"field": "after", "fields": [schema]}]});
        let event = json!({"schema": schema, "payload": {"op": "c", "after": {"id": 1, "blob": value}}});
        decode_topic(&format!("id int PRIMARY KEY, blob {ty}"), ", format = 'debezium'", &[&event.to_string()])
            .remove(0)
    };
    let [string, bytes] = ["string", "bytes"].map(|kind| json!({"field": "blob", "type": kind}));
    assert!(decode("bytea", string.clone(), json!("deadbeef")).contains("binary.handling.mode"));
    assert!(decode("bytea[]", json!({"field": "blob", "items": string}), json!(["0102"])).contains("handling.mode"));
    assert_eq!(decode("bytea", string, json!("AQI=")), r#"0 Upsert [1,"\\x0102"]"#);
    assert_eq!(decode("bytea", bytes, json!("deadbeef")), r#"0 Upsert [1,"\\x75e69d6de79f"]"#);
}

#[test]
fn an_event_that_leaves_out_a_large_value_of_any_type_is_refused() {
    let placeholder = "__debezium_unavailable_value";
    let in_base64 = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
    let cases = [
        ("bytea", json!(in_base64)),
        ("bytea[]", json!([in_base64])),
        ("text[]", json!([placeholder])),
        ("bigint[]", json!(placeholder.as_bytes())),
        ("uuid[]", json!(["b68a35a7-17ad-35b3-af2a-ae46edb4545a"])),
        ("jsonb", json!(json!({placeholder: placeholder}).to_string())),
    ];
    for (ty, value) in cases {
        let event = json!({"op": "u", "after": {"id": 1, "large": value}}).to_string();
        let lines = decode_topic(&format!("id int PRIMARY KEY, large {ty}"), ", format = 'debezium'", &[&event]);
        assert!(lines[0].contains("REPLICA IDENTITY"), "{ty}: {lines:?}");
    }
}

#[test]
fn a_record_that_is_too_large_or_too_costly_is_refused_alone() {
    let wide = json!({"id": 1, "note": "x".repeat((1 << 20) + 1)}).to_string();
    let padded = json!({"id": 2, "ignored": "x".repeat(5 << 20)}).to_string();
    let topic = [&wide, &padded, r#"{"id": 3, "amount": 9e131071}"#, r#"{"id": 4, "amount": 1e3}"#];
    let lines = decode_topic("id int, note text, amount numeric", "", &topic);
    assert_eq!(lines[0], r#"3 Upsert [4,null,"1000"]"#);
    assert!(lines[1].contains("max_row_size") && lines[2].contains("max_row_size"), "{lines:?}");
    assert!(lines[3].contains("longer to decode"), "{lines:?}");
}

/// Decodes one event with a schema, whose row has an `id` and the member `v`.
fn decode_member(
    ty: &str,
    mut schema: serde_json::Value,
    value: serde_json::Value,
    source: serde_json::Value,
) -> String {
    schema["field"] = json!("v");
    let schema = json!({"fields": [{"field": "after", "fields": [schema]}]});
    let event = json!({"schema": schema, "payload": {"op": "c", "after": {"id": 1, "v": value}, "source": source}});
    let options = ", format = 'debezium', epoch_unit = 'seconds'";
    decode_topic(&format!("id int PRIMARY KEY, v {ty}"), options, &[&event.to_string()]).remove(0)
}

#[test]
fn a_declared_value_keeps_its_meaning_in_a_column_of_another_type() {
    let time = |name| json!({"name": format!("io.debezium.time.{name}")});
    let decimal = json!({"name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}});
    let cases = [
        ("text", decimal.clone(), json!("BOI="), r#""12.50""#),
        ("jsonb", decimal.clone(), json!("BOI="), "12.50"),
        ("jsonb", json!({"items": decimal}), json!(["BOI=", null]), "[12.50, null]"),
        ("timestamp", time("Date"), json!(20455), r#""2026-01-02T00:00:00Z""#),
        ("text", time("Date"), json!(20455), r#""2026-01-02""#),
        ("jsonb", time("Date"), json!(20455), r#""2026-01-02""#),
        ("int", time("Date"), json!(20455), "20455"),
        ("date", time("Timestamp"), json!(86_400_000), r#""1970-01-02""#),
        ("text[]", json!({"items": time("MicroTimestamp")}), json!([1]), r#"["1970-01-01 00:00:00.000001"]"#),
        ("interval", time("Time"), json!(90_000), r#""00:01:30""#),
        ("text", json!({"type": "bytes"}), json!("AQI="), r#""\\x0102""#),
    ];
    for (ty, schema, value, expected) in cases {
        assert_eq!(decode_member(ty, schema, value, json!(null)), format!("0 Upsert [1,{expected}]"), "{ty}");
    }
    let bits = json!({"type": "bytes", "name": "io.debezium.data.Bits"});
    assert!(decode_member("text", bits, json!("BQ=="), json!(null)).contains("make the column a bytea"));
    assert!(decode_member("date", time("Timestamp"), json!(86_400_001), json!(null)).contains("would round or cut"));
}

#[test]
fn a_default_is_refused_only_if_it_may_stand_for_a_null() {
    let decode = |optional: bool, value: u32, snapshot: Option<&str>| {
        let schema = json!({"type": "int32", "optional": optional, "default": 10});
        decode_member("int", schema, json!(value), json!({"connector": "mysql", "snapshot": snapshot}))
    };
    assert!(decode(true, 10, Some("false")).contains("replace.null.with.default=false"));
    assert!(decode(true, 10, Some("first")).contains("nulls = 'kept'"));
    assert_eq!(decode(true, 11, Some("first")), "0 Upsert [1,11]");
    assert_eq!(decode(true, 11, Some("false")), "0 Upsert [1,11]");
    assert_eq!(decode(false, 10, Some("false")), "0 Upsert [1,10]");
    assert_eq!(decode(true, 10, None), "0 Upsert [1,10]");
}

#[test]
fn a_null_is_refused_if_it_may_stand_for_a_large_value() {
    let is_refused = |ty: &str, options: &str, key: &str, op: &str, before: serde_json::Value, connector: &str| {
        let event =
            json!({"op": op, "before": before, "after": {"id": 1, "v": null}, "source": {"connector": connector}});
        let options = format!(", format = 'debezium'{options}");
        let lines = decode_topic(&format!("id int PRIMARY KEY, v {ty}"), &options, &[&format!("{key} => {event}")]);
        assert!(lines[0] == "0 Upsert [1,null]" || lines[0].contains("REPLICA IDENTITY FULL"), "{lines:?}");
        lines[0].contains("IDENTITY")
    };
    let full = ", replica_identity = 'full'";
    for (ty, lacks_placeholder) in [("float8[]", true), ("numeric", true), ("numeric(8, 2)", false), ("int[]", false)] {
        assert_eq!(is_refused(ty, "", "", "u", json!(null), "postgresql"), lacks_placeholder, "{ty}");
        assert_eq!(is_refused(ty, full, "", "u", json!(null), "postgresql"), lacks_placeholder, "{ty}");
        assert_eq!(is_refused(ty, "", "moved", "c", json!(null), "postgresql"), lacks_placeholder, "{ty}");
        assert!(!is_refused(ty, full, "moved", "c", json!(null), "postgresql"));
        assert!(!is_refused(ty, "", "", "c", json!(null), "postgresql"));
        assert!(!is_refused(ty, "", "", "u", json!({"id": 1}), "postgresql"));
        assert!(!is_refused(ty, "", "", "u", json!(null), "mysql"));
    }
    let schema = json!({"fields": [{"field": "after", "fields": [{"field": "v", "type": "struct"}]}]});
    let event = json!({"schema": schema, "payload": {"op": "u", "after": {"id": 1, "v": null}}}).to_string();
    assert!(decode_topic("id int PRIMARY KEY, v jsonb", ", format = 'debezium'", &[&event])[0].contains("IDENTITY"));
}

#[test]
fn an_unknown_type_is_read_as_its_text_and_a_spoilt_array_is_refused() {
    let decode = |ty, schema, value| decode_member(ty, schema, value, json!({"connector": "postgresql"}));
    let bytes = |ty| json!({"type": "bytes", "parameters": {"__debezium.source.column.type": ty}});
    assert_eq!(decode("text", bytes("ADDRESS"), json!("KE1haW4sMSk=")), r#"0 Upsert [1,"(Main,1)"]"#);
    assert_eq!(decode("text", bytes("BYTEA"), json!("AQI=")), r#"0 Upsert [1,"\\x0102"]"#);
    let array = |kind| json!({"items": {"type": kind}});
    assert!(decode("int[]", array("int32"), json!([null, null])).contains("several dimensions"));
    assert!(decode("text[]", array("string"), json!(["[Ljava.lang.String;@fc01754"])).contains("several dimensions"));
    assert_eq!(decode("int[]", array("int32"), json!([])), "0 Upsert [1,[]]");
    assert_eq!(decode("text[]", array("string"), json!([null])), "0 Upsert [1,[null]]");
}

#[test]
fn plain_avro_is_read_by_its_aliases_and_without_debeziums_notations() {
    use deltaflow_codec::decode::{Notations, Objects};
    let (_, table) = define("price int, label bytea, day date", "");
    let decode = |fields: serde_json::Value, data: &[u8]| {
        let text = json!({"type": "record", "name": "r", "fields": fields}).to_string();
        let mut schema = deltaflow_codec::avro::AvroSchema::parse(&[text]).unwrap();
        schema.adopt_aliases(None, &table);
        let json = schema.to_json(data, 1_000).unwrap();
        let mut objects = Objects::new(&table, deltaflow_model::Op::Upsert);
        objects.push(&json, &Notations::of_avro(None)).unwrap();
        let rows = Some(objects.finish().rows).filter(|rows| !rows.is_empty())?;
        let mut row = Vec::new();
        RowWriter { fields: &table.fields, bigints: Bigints::Number }.row(&rows, 0, &mut row);
        String::from_utf8(row).ok()
    };
    let renamed = json!({"name": "net", "type": "int", "aliases": ["cost", "price"]});
    assert_eq!(decode(json!([renamed]), &[10]).unwrap(), "[5,null,null]");
    assert_eq!(decode(json!([renamed, {"name": "price", "type": "int"}]), &[10, 12]).unwrap(), "[6,null,null]");
    assert_eq!(
        decode(json!([{"name": "label", "type": "string"}]), b"\x08DE12").unwrap(),
        r#"[null,"\\x44453132",null]"#
    );
    assert_eq!(decode(json!([{"name": "day", "type": "int"}]), &[10]), None);
}
