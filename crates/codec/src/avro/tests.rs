//! Checks the cases that ordinary producers do not send. The cluster tests compare the rest with Confluent's client.

use deltaflow_model::{Field, Table, TableId, Type};

use super::*;

fn read(schema: &str, data: &[u8]) -> String {
    let json = AvroSchema::parse(&[schema.into()]).and_then(|schema| schema.to_json(data, 1000));
    json.map_or_else(|error| error.message, |json| String::from_utf8(json).unwrap())
}

#[test]
fn a_few_bytes_cannot_expand_or_nest_without_bound() {
    let mut endless = Vec::new();
    AvroRowWriter::long(i64::MAX, &mut endless);
    assert!(read(r#"{"type": "array", "items": "null"}"#, &endless).contains("expands too far"));
    assert!(read(r#""bytes""#, &endless).contains("do not fit"));
    let itself = r#"{"type": "record", "name": "r", "namespace": "n", "fields": [{"name": "r", "type": "n.r"}]}"#;
    assert!(read(itself, &[]).contains("nested too deeply"));
}

#[test]
fn blocks_may_give_their_sizes() {
    assert_eq!(read(r#"{"type": "array", "items": "int"}"#, &[3, 4, 2, 1, 2, 6, 0]), "[1,-1,3]");
}

#[test]
fn debeziums_own_types_become_text() {
    let timestamp = r#"{"type": "long", "connect.name": "io.debezium.time.Timestamp"}"#;
    assert_eq!(read(timestamp, &[1]), r#""1969-12-31 23:59:59.999""#);
    let decimal =
        r#"{"type": "record", "name": "VariableScaleDecimal", "namespace": "io.debezium.data", "fields": []}"#;
    assert_eq!(read(decimal, &[4, 4, 0xcf, 0xc7]), r#""-123.45""#);
    assert_eq!(read(decimal, &[6, 2, 0xfb]), r#""-0.005""#);
    assert_eq!(read(decimal, &[3, 2, 5]), r#""500""#);
}

#[test]
fn random_bytes_give_json_or_an_error() {
    let schema = r#"{"type": "map", "values": ["null", "boolean", "float", "double", "string", "bytes",
        {"type": "int", "logicalType": "date"}, {"type": "long", "logicalType": "timestamp-millis"},
        {"type": "long", "logicalType": "time-micros"}, {"type": "enum", "name": "e", "symbols": ["a"]},
        {"type": "fixed", "name": "f", "size": 2, "logicalType": "decimal", "scale": 1}, {"type": "array", "items": "f"}]}"#;
    let schema = AvroSchema::parse(&[schema.into()]).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let mut valid = 0;
    for _ in 0..100_000 {
        let mut data = vec![2, 0, 2 * random.u8(..12)];
        data.extend((0..random.usize(..11)).map(|_| random.u8(..) >> random.u8(..2) >> random.u8(..2)));
        data.push(0);
        if let Ok(json) = schema.to_json(&data, 1000) {
            serde_json::from_slice::<serde_json::Value>(&json).unwrap();
            valid += 1;
        }
    }
    assert!(valid > 1000, "only {valid} records were valid");
}

#[test]
fn a_default_that_may_stand_for_a_null_is_found() {
    let has_one = |field: &str| {
        let row = format!(r#"{{"type": "record", "name": "Value", "fields": [{{"name": "v", {field}}}]}}"#);
        let fields =
            format!(r#"{{"name": "before", "type": ["null", {row}]}}, {{"name": "after", "type": ["null", "Value"]}}"#);
        let event = format!(r#"{{"type": "record", "name": "Envelope", "fields": [{fields}]}}"#);
        AvroSchema::parse(&[event]).unwrap().has_nullable_default_in("after")
    };
    assert!(has_one(r#""type": ["int", "null"], "default": 10"#));
    assert!(!has_one(r#""type": ["null", "int"], "default": null"#));
    assert!(!has_one(r#""type": "int", "default": 10"#));
}

#[test]
fn the_bytes_of_a_type_that_debezium_does_not_know_are_its_text() {
    let of = |avro: &str, source: &str| {
        format!(r#"{{"type": {avro}, "connect.parameters": {{"__debezium.source.column.type": "{source}"}}}}"#)
    };
    assert_eq!(read(&of(r#""bytes""#, "ADDRESS"), b"\x04()"), r#""()""#);
    let field = format!(r#"{{"name": "b", "type": {}}}"#, of(r#""bytes""#, "DIGEST"));
    let mut schema =
        AvroSchema::parse(&[format!(r#"{{"type": "record", "name": "r", "fields": [{field}]}}"#)]).unwrap();
    let column = Field { name: "b".into(), ty: Type::Bytea, nullable: true };
    schema.adopt_aliases(None, &Table::new(TableId(1), "t", vec![column]));
    assert_eq!(schema.to_json(b"\x04()", 1000).unwrap(), br#"{"b":"\\x2829"}"#);
    assert_eq!(read(&of(r#""bytes""#, "BYTEA"), b"\x04()"), r#""\\x2829""#);
    assert_eq!(
        read(&of(r#""array", "items": ["null", "bytes"]"#, "_ADDRESS"), b"\x04\x00\x02\x04()\x00"),
        r#"[null,"()"]"#
    );
}
