//! Awkward values of every type, as text.

use std::sync::LazyLock;

use deltaflow_model::{Element, EnumType, Type};

/// Defines the enum among [`TYPES`] in PostgreSQL.
pub(crate) const CREATE_ENUM: &str = "CREATE TYPE mood AS ENUM ('sad', '1', 'a b', '', 'happy')";

pub(crate) static TYPES: LazyLock<[Type; 26]> = LazyLock::new(|| {
    [
        Type::Bool,
        Type::Int2,
        Type::Int4,
        Type::Int8,
        Type::Float4,
        Type::Float8,
        Type::Numeric(None),
        Type::Numeric(Some((6, 2))),
        Type::Text,
        Type::Varchar(Some(3)),
        Type::Date,
        Type::Timestamp,
        Type::TimestampTz,
        Type::Interval,
        Type::Jsonb,
        Type::Json,
        Type::Uuid,
        Type::Bytea,
        Type::Time,
        Type::Char(Some(3)),
        Type::Char(None),
        Type::Enum(mood()),
        Type::Array(Element::Int4),
        Type::Array(Element::Text),
        Type::Array(Element::Numeric(None)),
        Type::Array(Element::Bytea),
    ]
});

/// The enum, with one of its labels added afterwards.
fn mood() -> &'static EnumType {
    let first = EnumType::define(0, "mood", &["sad", "1", "", "happy"].map(String::from));
    first.and_then(|first| first.with_label(2, "a b")).expect("the labels are valid")
}

/// Values that `ty` holds.
pub(crate) fn of(ty: Type) -> Vec<&'static str> {
    let list = match ty {
        Type::Array(Element::Int4) => "{}|{1}|{1,2}|{2,1}|{ 1 , 2 , 3 }|{NULL}|{1,NULL,1}|{-1,2147483647}|{0,0,3,5}",
        Type::Array(Element::Text) => r#"{}|{a}|{""}|{a,b}|{ab}|{ab,a}|{0}|{"a b",NULL,"NULL"}|{"\"\\",é}|{12,1}"#,
        Type::Array(Element::Numeric(_)) => "{}|{1}|{1.0}|{1.00,2}|{1,1.5}|{0}|{-2.5,NULL}|{10000,0.0001}",
        Type::Array(Element::Bytea) => r#"{}|{a}|{""}|{"\\x00"}|{"\\x0001",a}|{"\\x00",NULL}|{"\\x6100"}|{a,""}"#,
        Type::Array(_)
        | Type::Int2Vector
        | Type::Record
        | Type::Oid
        | Type::SingleByte
        | Type::RegProc
        | Type::Name => unreachable!("{ty} is not sampled"),
        Type::Uuid => {
            "00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|A0EEBC999C0B4EF8BB6D6BB9BD380A11|\
             {a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a12}|ffffffff-ffff-ffff-ffff-ffffffffffff"
        }
        Type::Bytea => r"|a|ab|abcabc|\x00|\x0061 00|\xDEADbeef|\\\001\377|é",
        Type::Time => "00:00|24:00:00|12:34:56.789|1:02:03.000004|23:59:59.999999|08:00+02|2024-02-29 17:00",
        Type::Char(Some(_)) => "|a|a |ab|abc| a|é€😀|7|ab    |a\t|a%",
        Type::Char(None) => "| |a|a  |ab|abc |abcd|12|t ",
        Type::Enum(_) => "sad|1|a b||happy",
        Type::Json => {
            r#"null| true |1.50|1e2|"a"|"é\n\u00e9"|[ ]|{}|[1.0,  "a",null]| {"b":1, "a" : [1,{"ab":null}] }|{"a":1,"a":2,"ab":{"a":"x"}}"#
        }
        Type::Bool => "t|false| YES |of|1|0",
        Type::Int2 => "0|1|-1|2|3|7|-2|16|181|182|32767|-32768",
        Type::Int4 => "0|1|-1|2|3|-3|5|12|31|32|97|233|-100|2024|46341|2147483647|-2147483648",
        Type::Int8 => {
            "0|1|-1|2|10|-7|64|3037000500|4294967296|9007199254740993|9223372036854775807|-9223372036854775808"
        }
        Type::Float4 => "0|1|-1.5|2.5|0.1|100000|1234567|1e-5|3.4e38|1e-40|2147483648|NaN|Infinity|-inf",
        Type::Float8 => {
            "0|1|-1|0.5|1.5|2.5|-3.5|0.1|3|1e15|123456789012345.6|0.0001|1.25e-5|1798761600.123456|2147483647.5|1e308|\
             5e-324|9223372036854775808|NaN|Infinity|-Infinity"
        }
        Type::Numeric(None) => {
            "0|0.00|1|1.0|1.000|-1|2|3|0.5|-2.5|1.05|0.93|10|100.10|9999|10000|0.0001|-0.000012345|1e-20|1e130|-1e-130|\
             32767.5|123456789.987654321|99999999999999999999999999999999999999.5|-9223372036854775808.4"
        }
        Type::Numeric(_) => "0|1|-1|0.01|0.5|2.345|-2.5|3|10|99.995|9999.99|-9999.99",
        Type::Text => {
            "|a|A|ab|abc| a b |abcabc|a,b,,c|,|é|Éaé€😀|%|a%|_b%|%c|%a%b_|a\\%|^a.*c$|(|12|-1.50|t|2024-02-29|1 day|\
             hello WORLD 3rd|fifteen bytes..|sixteen bytes...|sixteen bytes..!|YYYY-MM-DD\"T\"HH24:MI:SS.US|\
             FMDay, FMDD Mon YY HH12 am|IYYY IW ID Q DDD MONTH dy"
        }
        Type::Varchar(_) => "|a|ab|abc|ab    |é€😀|7",
        Type::Date => {
            "1970-01-01|1969-12-31|2000-01-01|2024-02-29|2023-01-31|2021-01-03|0001-01-01|0001-12-31 BC|9999-12-31"
        }
        Type::Timestamp | Type::TimestampTz => {
            "epoch|1969-12-31 23:59:59.999999|2000-01-01 00:00|2024-02-29T12:34:56.789Z|2023-01-31 23:00:00-05:30|\
             2021-01-03 01:02:03.000004+01|2001-03-31 24:00:00|1900-06-15 06:00:00.5|0044-03-15 12:00 BC|12345-06-07 08:09"
        }
        Type::Interval => {
            "0|1 day|24 hours|1 mon|30 days|-1 day +2 hours|1 year 2 mons -3 days 04:05:06.7|-00:00:00.000001|15 min|\
             1.5 weeks ago|-14 mons 45 days|100:00:00|P1Y2M3DT4H5M6S|1234 years"
        }
        Type::Jsonb => {
            r#"null|true|false|0|-1.50|-1.5|1e2|2.5|"a"|""|"é\n\u00e9\"\ud83d\ude00"|[]|{}|[1]|[1.0, "a", null]|[[1], "ab", {"a": 1}]|{"a":1}|{"a": 1.0, "ab": [1, 2]}|{"ab": {"a": null}, "b": "a", "a": 0, "a": [1]}|{"1": "t", "": 5}"#
        }
    };
    list.split('|').collect()
}

/// The values of `ty` that are infinite times or a numeric `NaN`.
pub(crate) fn not_finite(ty: Type) -> Vec<&'static str> {
    match ty {
        Type::Date | Type::Timestamp | Type::TimestampTz => vec!["infinity", "-Infinity"],
        Type::Numeric(_) => vec!["NaN"],
        _ => Vec::new(),
    }
}

/// More values of `ty`, which a time zone or a date order can trip over.
pub(crate) fn of_zones(ty: Type) -> Vec<&'static str> {
    let list = match ty {
        Type::Date => "2018-11-04|2018-02-18|2024-03-31|2024-10-27",
        Type::Timestamp | Type::TimestampTz | Type::Text => {
            "2024-03-31 01:00|2024-03-31 02:30|2024-03-30 01:30|2024-10-27 00:30|2024-10-27 01:30|2024-10-27 02:30|\
             2018-11-03 03:30|2018-11-04 00:30|2018-02-18 02:30|2024-04-06 15:10|2024-10-06 02:15|2024-09-27 00:30"
        }
        Type::Char(None) => "03.01.27|13/01/27 04:05|01/13/27",
        _ => return Vec::new(),
    };
    list.split('|').collect()
}

/// More texts to read as every type. Most make sense for one at most.
pub(crate) const ODD_TEXTS: &str = "+5| 5 |5 5|--5|5.|.5|1e|1e+2|1E-2|1e400|1e-400|1e1000000|0e5|-0|32768|2147483648|\
    32768x|2147483648.5|2 days3 hours|2 days+3 hours|2d3h|1mon2d|2d-3h|\
    9223372036854775808|12345.6|o|tru|truee|abcd|2023-02-29|2023-13-01|0000-01-01|2023-1-2|2023/01/02|20230102|\
    2023-01-02 3:04|2023-01-02t03:04:05z|2023-01-02 23:59:60|2023-01-02 24:00:01|2023-01-02 03:60|2023-01-02 03:04:05.|\
    2023-01-02 03:04:05.1234565|2023-01-02 03:04:05.9999999|2023-01-02 03:04:05 +0530|2023-01-02 03:04:05 UTC|\
    2023-01-02 03:04:05+16|4714-11-24 BC|4714-11-23 BC|300000-01-01 03:04 x|1-2|-1-2|3 4:05:06|-3 4:05|1:2.5|@ 1 min ago|\
    1.5 years|1.55 mons|0.3 days|2 h 3 m 4.5 s|1d2h|1 day 1 day|5 ms 7 us|1 decade, 1 century|- 1 hour|day|1 fortnight|\
    2147483648 days|178956971 years|9223372036854775807 hours|PT1.5H|P-1W|P|[[1,]]x|{a:1}|01|[-0.0, 1E-3 ]|\"\\u0000\"|\"\\ud83d\"|nul|\
    24:00:01|1:2|12:60|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1|a-0eebc999c0b4ef8bb6d6bb9bd380a11|\\x1|\\xzz|\\400x|\\|{a,}|{a\\,b}|{{a}}|SAD";
