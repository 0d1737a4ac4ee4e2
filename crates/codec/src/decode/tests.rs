use std::sync::Arc;

use arrow_array::types::Int8Type;
use arrow_array::*;
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use deltaflow_model::{Code, Field, TableId, Type};

use super::*;
use crate::json::{Bigints, RowWriter};

/// Makes a table whose key is `id` and whose `others` columns may be null.
fn table(others: &[(&str, Type)]) -> Table {
    let field = |&(name, ty): &(&str, Type)| Field { name: name.into(), ty, nullable: name != "id" };
    Table {
        key: vec![0],
        ..Table::new(TableId(0), "t", [("id", Type::Int4)].iter().chain(others).map(field).collect())
    }
}

/// Decodes `body`, and returns the well-formed rows as JSON, followed by a line for each malformed row.
fn read(format: BatchFormat, body: impl Into<Bytes>, table: &Table, op: Op) -> Result<Vec<String>> {
    let Decoded { rows, malformed } = format.decode(body.into(), table, op)?;
    let json = |row| {
        let mut out = Vec::new();
        RowWriter { fields: &table.fields, bigints: Bigints::Number }.row(&rows, row, &mut out);
        String::from_utf8(out).unwrap()
    };
    Ok((0..rows.len()).map(json).chain(malformed.iter().map(|(row, fault)| format!("{row}: {fault}"))).collect())
}

fn stream(columns: Vec<(&str, ArrayRef)>, compression: Option<CompressionType>) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn ids(count: usize) -> (&'static str, ArrayRef) {
    ("id", Arc::new(Int64Array::from_iter_values(0..count as i64)))
}

/// Returns what `array` becomes in a column of type `ty`.
fn converted(array: impl Array + 'static, ty: Type) -> Result<Vec<String>> {
    let columns = vec![ids(array.len()), ("x", Arc::new(array) as ArrayRef)];
    read(BatchFormat::Arrow, stream(columns, None), &table(&[("x", ty)]), Op::Upsert)
}

#[test]
fn json_values_keep_every_digit_and_escape() {
    let table = table(&[("big", Type::Int8), ("exact", Type::Numeric(None)), ("note", Type::Text)]);
    let body = r#"{"note": "a\"\n\u00e9", "id": 1, "big": 9007199254740993, "exact": 0.10000000000000000001}

        {"id": "2", "big": null}"#;
    let rows = [r#"[1,9007199254740993,"0.10000000000000000001","a\"\né"]"#, "[2,null,null,null]"];
    assert_eq!(read(BatchFormat::Ndjson, body, &table, Op::Upsert).unwrap(), rows);
}

#[test]
fn json_arrays_fill_array_columns_and_only_a_missing_member_gets_the_default() {
    let mut table = table(&[("tags", Type::Text.array().unwrap()), ("note", Type::Json), ("n", Type::Int4)]);
    table.defaults.insert(3, deltaflow_scalar::Expr::number("7").unwrap().stored("7".into()).unwrap());
    let body = r#"{"id": 1, "tags": ["a\"\\", null, "NULL"], "note": {"b": 1,  "a": 2}}
        {"id": 2, "tags": "{x}", "n": null}
        {"id": 3, "tags": [1]}
        {"id": 4}"#;
    let expected = [
        r#"[1,["a\"\\",null,"NULL"],{"b": 1,  "a": 2},7]"#,
        r#"[2,["x"],null,null]"#,
        "[4,null,null,7]",
        r#"2: column "tags": expected text, but found 1"#,
    ];
    assert_eq!(read(BatchFormat::Ndjson, body, &table, Op::Upsert).unwrap(), expected);
}

#[test]
fn arrow_lists_binaries_and_times_fill_their_columns() {
    let lists = [Some(vec![Some(1), None]), None, Some(vec![]), Some(vec![Some(1 << 20)])];
    let lists = ListArray::from_iter_primitive::<types::Int64Type, _, _>(lists);
    let lines = converted(lists, Type::Int2.array().unwrap()).unwrap();
    assert_eq!(lines[..3], ["[0,[1,null]]", "[1,null]", "[2,[]]"]);
    assert!(lines[3].starts_with("3: ") && lines[3].ends_with("smallint out of range"), "{lines:?}");
    let bytes = || BinaryArray::from_vec(vec![&[0xab; 16], b"a"]);
    assert_eq!(converted(bytes(), Type::Bytea).unwrap()[1], r#"[1,"\\x61"]"#);
    let uuids = [r#"[0,"abababab-abab-abab-abab-abababababab"]"#, r#"1: column "x": a uuid must have 16 bytes"#];
    assert_eq!(converted(bytes(), Type::Uuid).unwrap(), uuids);
    assert_eq!(converted(Time32MillisecondArray::from(vec![1_500]), Type::Time).unwrap(), [r#"[0,"00:00:01.5"]"#]);
}

#[test]
fn each_bad_json_line_is_refused_alone() {
    let body = r#"[1]
        {"id": 2147483648}
        {"id": 2, "note": 7}
        {"id": 3, "nope": 1}
        {"id": 4, "id": 4}
        {"note": "x"}
        {"id": 6}"#;
    let lines = read(BatchFormat::Ndjson, body, &table(&[("note", Type::Text)]), Op::Upsert).unwrap();
    let expected = [
        "[6,null]",
        "0: not a JSON object",
        r#"1: column "id": value "2147483648" is out of range"#,
        r#"2: column "note": expected text, but found 7"#,
        r#"3: table "t" has no column "nope""#,
        r#"4: column "id" is given more than once"#,
        r#"5: column "id": a value is required"#,
    ];
    assert_eq!(lines.len(), expected.len(), "{lines:#?}");
    lines.iter().zip(expected).for_each(|(line, start)| assert!(line.starts_with(start), "{line}"));
}

#[test]
fn csv_tells_null_from_the_empty_string() {
    let body = "note,id\r\n,1\r\n\"\",2\r\n\"a,\"\"b\"\"\nc\",3\r\nshort\r\nx,5,long\r\ny,\"6";
    let expected = [
        "[1,null]",
        r#"[2,""]"#,
        r#"[3,"a,\"b\"\nc"]"#,
        "3: the header has 2 fields, but this row has 1",
        "4: the header has 2 fields, but this row has 3",
        r#"5: column "id": a quote is never closed"#,
    ];
    assert_eq!(read(BatchFormat::Csv, body, &table(&[("note", Type::Text)]), Op::Upsert).unwrap(), expected);
}

#[test]
fn a_quote_that_is_not_closed_fails_the_whole_body_wherever_it_is() {
    let table = table(&[("note", Type::Text)]);
    let dialect = BatchDialect { ignores_extra_columns: true, ..BatchDialect::default() };
    let decode =
        |body: &'static str, op| BatchFormat::Csv.decode_within(Quota::QUICK, body.into(), &table, op, &dialect);
    let bodies = [
        "id,note\n1,\"open\n2,x\n",
        "id,extra\n1,\"open\n2,x\n",
        "id\n1,\"open\n2\n",
        "id,\"extra\n1,x\n",
        "\u{feff}\"id\n1\n",
        "id,extra\n1,\"open\n2,x\n3,\"closed\"\n",
        "id,extra\n1,\"open\n2,x\n3,\"open\n4,x\n",
    ];
    for (body, op) in bodies.into_iter().flat_map(|body| [(body, Op::Upsert), (body, Op::Delete)]) {
        assert!(decode(body, op).unwrap_err().message.ends_with("is never closed"), "{body}");
    }
    let closed = decode("id,extra,note\r\n1,\"a\r\n\"\"b,\",5\" nails\r\n2,\"\",\"c\nd\"", Op::Upsert).unwrap();
    assert_eq!((closed.rows.len(), closed.malformed.len()), (2, 0));
}

#[test]
fn a_float_or_a_decimal_that_is_an_integer_becomes_that_integer() {
    assert_eq!(converted(Float32Array::from(vec![1_073_741_824.0]), Type::Int4).unwrap(), ["[0,1073741824]"]);
    let floats = || Float64Array::from(vec![4_611_686_018_427_387_904.0, -0.0, 0.5]);
    let lines = converted(floats(), Type::Int8).unwrap();
    assert!(lines[..2] == ["[0,4611686018427387904]", "[1,0]"] && lines[2].starts_with("2: "), "{lines:?}");
    assert_eq!(converted(floats(), Type::Numeric(None)).unwrap()[0], r#"[0,"4611686018427387904"]"#);
    let decimals = Decimal128Array::from(vec![500, 0, -1000, 501]).with_precision_and_scale(9, 2).unwrap();
    let lines = converted(decimals, Type::Int4).unwrap();
    assert!(lines[..3] == ["[0,5]", "[1,0]", "[2,-10]"] && lines[3].starts_with("3: "), "{lines:?}");
}

#[test]
fn a_huge_name_is_not_quoted_whole_and_a_huge_array_is_not_split() {
    let table = Table { max_row_bytes: 1_000, ..table(&[("stops", Type::Int4.array().unwrap())]) };
    let error = read(BatchFormat::Csv, "x".repeat(100_000), &table, Op::Upsert).unwrap_err();
    assert!(error.code == Code::UndefinedColumn && error.message.len() < 1_000);
    // Splitting the array would find that its first element is of the wrong type.
    let body = format!(r#"{{"id": 1, "stops": [true{}]}}"#, ",1".repeat(100_000));
    assert!(read(BatchFormat::Ndjson, body, &table, Op::Upsert).unwrap()[0].contains("larger than 1000 bytes"));
}

#[test]
fn a_bytea_is_measured_as_it_is_stored() {
    let table = Table { max_row_bytes: 1_000, ..table(&[("bytes", Type::Bytea)]) };
    let body = format!("id,bytes\n1,\\x{}\n2,\\x{}", "ab".repeat(1_000), "ab".repeat(1_001));
    let lines = read(BatchFormat::Csv, body, &table, Op::Upsert).unwrap();
    assert!(lines[0].starts_with("[1,") && lines[1].contains("larger than 1000 bytes"), "{lines:?}");
}

#[test]
fn a_delete_needs_only_the_key_and_ignores_the_rest() {
    let mut table = table(&[("n", Type::Int4)]);
    table.fields[1].nullable = false;
    assert_eq!(read(BatchFormat::Csv, "id,n\n1,nonsense\n2,\n", &table, Op::Delete).unwrap(), ["[1,null]", "[2,null]"]);
}

#[test]
fn arrow_values_are_converted_or_refused_but_never_wrapped() {
    let refused = |lines: Result<Vec<String>>| lines.unwrap()[0].starts_with("0: column \"x\"");
    assert!(refused(converted(Int64Array::from(vec![32_768]), Type::Int2)));
    assert!(refused(converted(UInt64Array::from(vec![u64::MAX]), Type::Int8)));
    assert!(refused(converted(Float64Array::from(vec![1.5]), Type::Int4)));
    assert!(refused(converted(Float64Array::from(vec![1e39]), Type::Float4)));
    assert!(refused(converted(TimestampSecondArray::from(vec![i64::MAX - 1]), Type::TimestampTz)));
    assert!(refused(converted(Date32Array::from(vec![i32::MIN]), Type::Date)));
    assert!(refused(converted(StringArray::from(vec!["abc"]), Type::Varchar(Some(2)))));
    assert_eq!(converted(BooleanArray::from(vec![true]), Type::Date).unwrap_err().code, Code::TypeMismatch);

    let decimals = Decimal128Array::from(vec![Some(-12_340), None]).with_precision_and_scale(9, 3).unwrap();
    assert_eq!(converted(decimals, Type::Numeric(None)).unwrap(), [r#"[0,"-12.340"]"#, "[1,null]"]);
    let nanos = TimestampNanosecondArray::from(vec![-1]);
    assert_eq!(converted(nanos, Type::TimestampTz).unwrap(), [r#"[0,"1969-12-31T23:59:59.999999Z"]"#]);
    assert_eq!(converted(Date64Array::from(vec![86_400_000]), Type::Date).unwrap(), [r#"[0,"1970-01-02"]"#]);
    assert_eq!(converted(DurationSecondArray::from(vec![90]), Type::Interval).unwrap(), [r#"[0,"00:01:30"]"#]);
    assert_eq!(converted(Float32Array::from(vec![f32::NAN, 0.1]), Type::Float4).unwrap(), [r#"[0,"NaN"]"#, "[1,0.1]"]);
    assert_eq!(converted(NullArray::new(1), Type::Int8).unwrap(), ["[0,null]"]);
    let dictionary: DictionaryArray<Int8Type> = [Some("a"), None, Some("a")].into_iter().collect();
    assert_eq!(converted(dictionary, Type::Text).unwrap(), [r#"[0,"a"]"#, "[1,null]", r#"[2,"a"]"#]);
}

#[test]
fn infinite_times_and_nan_are_read_from_each_format() {
    let table = table(&[("day", Type::Date), ("at", Type::TimestampTz), ("n", Type::Numeric(Some((4, 1))))]);
    let json = r#"{"id": 1, "day": "-infinity", "at": "Infinity", "n": "NaN"}"#;
    for (format, body) in [(BatchFormat::Ndjson, json), (BatchFormat::Csv, "id,day,at,n\n1,-infinity,infinity,nan")] {
        assert_eq!(
            read(format, body.as_bytes().to_vec(), &table, Op::Upsert).unwrap(),
            [r#"[1,"-infinity","infinity","NaN"]"#]
        );
    }
    let both = [r#"[0,"-infinity"]"#, r#"[1,"infinity"]"#];
    assert_eq!(converted(Date32Array::from(vec![-i32::MAX, i32::MAX]), Type::Date).unwrap(), both);
    let micros = |values| converted(arrow_array::TimestampMicrosecondArray::from(values), Type::Timestamp);
    assert_eq!(micros(vec![-i64::MAX, i64::MAX]).unwrap(), both);
    // NumPy writes a missing time as the least number.
    assert_ne!(micros(vec![i64::MIN]).unwrap(), both[..1]);
    assert_eq!(converted(Float32Array::from(vec![f32::NAN]), Type::Numeric(None)).unwrap(), [r#"[0,"NaN"]"#]);
}

#[test]
fn a_small_body_cannot_stand_for_a_huge_batch() {
    let table = table(&[("x", Type::Text)]);
    let code = |format, body: Vec<u8>| read(format, body, &table, Op::Upsert).unwrap_err().code;
    assert_eq!(code(BatchFormat::Ndjson, "{}\n".repeat(MAX_ROWS + 1).into()), Code::TooLarge);
    assert_eq!(
        code(BatchFormat::Arrow, stream(vec![("x", Arc::new(NullArray::new(MAX_ROWS + 1)))], None)),
        Code::TooLarge
    );

    let long = |bytes| Arc::new(StringArray::from(vec!["x".repeat(bytes)]));
    let compressed = stream(vec![ids(1), ("x", long(MAX_BYTES + 1))], Some(CompressionType::ZSTD));
    assert_eq!(code(BatchFormat::Arrow, compressed), Code::TooLarge);
    let repeated = DictionaryArray::new(Int8Array::from(vec![0; 100]), long(1 << 20));
    assert_eq!(code(BatchFormat::Arrow, stream(vec![ids(100), ("x", Arc::new(repeated))], None)), Code::TooLarge);
}

#[test]
fn no_damage_to_an_arrow_stream_panics() {
    let columns: [(&str, Type, ArrayRef); 6] = [
        ("a", Type::Text, Arc::new(StringArray::from(vec![Some("é"), None]))),
        ("b", Type::Text, Arc::new(StringViewArray::from(vec!["too long to lie in its view", ""]))),
        ("c", Type::Text, Arc::new([Some("x"), None].into_iter().collect::<DictionaryArray<Int8Type>>())),
        ("d", Type::Bool, Arc::new(BooleanArray::from(vec![None, Some(true)]))),
        ("e", Type::Numeric(None), Arc::new(Decimal128Array::from(vec![1, 2]))),
        ("f", Type::TimestampTz, Arc::new(TimestampMillisecondArray::from(vec![1, 2]).with_timezone("UTC"))),
    ];
    let table = table(&columns.each_ref().map(|&(name, ty, _)| (name, ty)));
    for compression in [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)] {
        let arrays = columns.iter().map(|(name, _, array)| (*name, array.clone())).chain([ids(2)]);
        let sound = stream(arrays.collect(), compression);
        assert_eq!(read(BatchFormat::Arrow, sound.clone(), &table, Op::Upsert).unwrap().len(), 2);
        for at in 0..sound.len() {
            _ = read(BatchFormat::Arrow, sound[..at].to_vec(), &table, Op::Upsert);
            for byte in (0..=26).chain([0x40, 0x7f, 0x80, 0xff, sound[at] ^ 1, sound[at] ^ 8]) {
                let mut damaged = sound.clone();
                damaged[at] = byte;
                _ = read(BatchFormat::Arrow, damaged, &table, Op::Upsert);
            }
        }
    }
}

/// Makes an Arrow stream of `rows` rows whose `x` is the only value of a dictionary.
fn repeated(rows: usize, value: String) -> Vec<u8> {
    let dictionary = DictionaryArray::new(Int8Array::from(vec![0; rows]), Arc::new(StringArray::from(vec![value])));
    stream(vec![ids(rows), ("x", Arc::new(dictionary))], Some(CompressionType::ZSTD))
}

#[test]
fn a_dictionary_value_is_parsed_once_for_all_its_rows() {
    let body = repeated(MAX_ROWS, " ".repeat(500_000) + "1");
    let decoded = BatchFormat::Arrow.decode(body.into(), &table(&[("x", Type::Int4)]), Op::Upsert).unwrap();
    assert_eq!(decoded.rows.column(1).words(), vec![1; MAX_ROWS]);
}

#[test]
fn a_batch_that_costs_more_than_its_size_allows_is_refused() {
    let compressed = |array: ArrayRef| stream(vec![ids(array.len()), ("x", array)], Some(CompressionType::ZSTD));
    let strings = |rows, text: String| compressed(Arc::new(StringArray::from(vec![text; rows])));
    let one_view = StringViewArray::from(vec!["x".repeat(2 << 20)]);
    let views = StringViewArray::new(vec![one_view.views()[0]; 1000].into(), one_view.data_buffers().to_vec(), None);
    let nested = format!("{}{}1{}", "[".repeat(99), "1,".repeat(400_000), "]".repeat(99));
    for (format, ty, body) in [
        (BatchFormat::Ndjson, Type::Numeric(None), "{\"id\":1,\"x\":9e131071}\n".repeat(1600).into()),
        (BatchFormat::Ndjson, Type::Jsonb, "{\"id\":1,\"x\":[9e131071]}\n".repeat(1600).into()),
        (BatchFormat::Csv, Type::Numeric(None), format!("id,x\n{}", "1,9e131071\n".repeat(1600)).into()),
        (BatchFormat::Arrow, Type::Numeric(None), repeated(1000, "9e131071".into())),
        (BatchFormat::Arrow, Type::Numeric(None), strings(50, "7".repeat(131_072))),
        (BatchFormat::Arrow, Type::Jsonb, strings(1, nested)),
        (BatchFormat::Arrow, Type::Text, strings(60, "x".repeat(1 << 20))),
        (BatchFormat::Arrow, Type::Text, compressed(Arc::new(views))),
    ] {
        let outcome = format.decode(body.into(), &table(&[("x", ty)]), Op::Upsert);
        assert_eq!(outcome.err().map(|error| error.code), Some(Code::TooLarge), "{format:?} {ty}");
    }
}

#[test]
fn a_compressed_batch_may_expand_to_the_limit_of_a_batch() {
    let mut rng = fastrand::Rng::with_seed(1);
    let notes = StringArray::from_iter_values((0..MAX_ROWS).map(|_| format!("{:.>650}", rng.u64(..))));
    let notes: ArrayRef = Arc::new(notes);
    for compression in [CompressionType::ZSTD, CompressionType::LZ4_FRAME] {
        let body = stream(vec![ids(MAX_ROWS), ("x", notes.clone())], Some(compression));
        let decoded = BatchFormat::Arrow.decode(body.into(), &table(&[("x", Type::Text)]), Op::Upsert).unwrap();
        assert_eq!(decoded.rows.len(), MAX_ROWS);
    }
}

#[test]
fn an_ordinary_arrow_batch_fits_the_quick_quota_and_a_small_costly_one_does_not() {
    let is_quick = |body: Vec<u8>, ty| {
        assert!(body.len() <= BatchFormat::Arrow.quick_bytes());
        BatchFormat::Arrow
            .decode_within(Quota::QUICK, body.into(), &table(&[("x", ty)]), Op::Upsert, &BatchDialect::default())
            .is_ok()
    };
    let kinds = Arc::new(StringArray::from(vec!["arrived"; 12_000]));
    assert!(is_quick(stream(vec![ids(12_000), ("x", kinds)], None), Type::Text));
    assert!(!is_quick(repeated(1, "9e131071".into()), Type::Numeric(None)));
}

#[test]
fn an_object_with_too_many_members_is_malformed() {
    let body = format!("{{{}\"id\":1}}\n{{\"id\":2}}", "\"\":0,".repeat(100_000));
    let lines = read(BatchFormat::Ndjson, body, &table(&[]), Op::Upsert).unwrap();
    assert!(lines[0] == "[2]" && lines[1].contains("more than 10000 members"), "{lines:?}");
}

#[test]
fn defaults_can_be_preempted_after_one_row_and_every_row_gets_its_own() {
    use deltaflow_scalar::{preemption, rules};
    let mut table = table(&[("tag", Type::Uuid)]);
    table.defaults.insert(1, rules::ENTROPY.random_uuid(0).stored("gen_random_uuid()".into()).unwrap());
    let mut defaults = Defaults::new(None);
    let mut compute = |rows, values: &mut Vec<String>| {
        let keep = |value: Result<deltaflow_model::ValueRef<'_>>| value.map(|value| values.push(format!("{value:?}")));
        defaults.for_each(&table, 1, rows, keep).unwrap()
    };
    let mut before_stopping = Vec::new();
    let has_begun = std::cell::Cell::new(false);
    assert_eq!(preemption::unless(move || has_begun.replace(true), || compute(0..1000, &mut before_stopping)), None);
    assert_eq!(before_stopping.len(), 1);

    let mut together = Vec::new();
    compute(0..1000, &mut together);
    let mut one_by_one = Vec::new();
    (0..1000).for_each(|row| compute(row..row + 1, &mut one_by_one));
    assert_eq!(together, one_by_one);
}
