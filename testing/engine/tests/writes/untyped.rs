//! Gives every function, operator and special form typed values, quoted literals and parameters without a type, and
//! compares the results with PostgreSQL's.
//!
//! The overloads come from PostgreSQL's catalog, for each name in `docs/reference/functions.md`. The typed values have a
//! scale, a length or a precision, and the texts beside them have more, so that a text which takes its neighbour's type shows.

use std::collections::BTreeSet;
use std::error::Error;

use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;
use postgres::Client;
use postgres::types::private::BytesMut;
use postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

use crate::pair::{Pair, sqlstate};

/// A type, the text of one of its values, and another text that the type would round or cut, if it can.
type Sample = (&'static str, &'static str, &'static str);

const SAMPLES: [Sample; 25] = [
    ("bool", "true", "no"),
    ("int2", "2", "3"),
    ("int4", "3", "2"),
    ("int8", "1", "2"),
    ("numeric(5,1)", "1.5", "1.54"),
    ("float4", "0.1", "0.1"),
    ("float8", "0.25", "0.1"),
    ("text", "PX12345", "3"),
    ("text", "day", "UTC"),
    ("varchar(3)", "LDS", "LDSX"),
    ("char(4)", "LDS", "LDS X"),
    ("bytea", "abc", "b"),
    ("date", "2027-01-04", "2027-01-04 03:00"),
    ("time(0)", "10:00:00", "10:00:00.4"),
    ("timestamp(0)", "2027-01-04 01:00", "2027-01-04 01:00:00.4+02"),
    ("timestamptz(0)", "2027-01-04 02:00Z", "2027-01-03 23:00:00.4-03"),
    ("interval", "2 hours", "50 minutes"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "A0EEBC999C0B4EF8BB6D6BB9BD380A11"),
    ("json", "[1, 2, 3, 4]", "{\"3\": 1.50}"),
    ("jsonb", "[1, 2, 3, 4]", "{\"3\": 1.50}"),
    ("int4[]", "{3,1}", "{2}"),
    ("numeric(5,1)[]", "{1.5}", "{1.54,2.25}"),
    ("varchar(3)[]", "{LDS}", "{LDSX,LDS}"),
    ("text[]", "{3}", "{1}"),
    ("date[]", "{2027-01-04}", "{\"2027-01-04 03:00\"}"),
];

/// The syntax that the catalog does not list. Each `#` is a value of one family of types, `#[]` an array of such
/// values, and `#i`, `#t` and `#v` an integer, a text and an interval.
const SPECIAL_FORMS: &[&str] = &[
    "coalesce(nullif(#, #), #)",
    "greatest(#, #)",
    "least(#, #)",
    "CASE WHEN false THEN # ELSE # END",
    "CASE # WHEN # THEN 1 WHEN # THEN 2 END",
    "# IS DISTINCT FROM #",
    "# BETWEEN # AND #",
    "# IN (#)",
    "# IN (#, #)",
    "# NOT IN (#, #, #)",
    "# IN (SELECT #)",
    "# < ALL (SELECT #)",
    "# = ANY (#[])",
    "# <> ALL (#[])",
    "# < ALL (#[])",
    "# = ANY (ARRAY[#, #])",
    "(#, 1) < (#, 2)",
    "(#, 1) IN ((#, 1), (#, 2))",
    "(#, 1) = (SELECT #, 1)",
    "ARRAY[#, #]",
    "(ARRAY[#, #])[#i]",
    "(ARRAY[1, 2, 3])[#i : #i]",
    "(#, #) OVERLAPS (#, #)",
    "(#, #v) OVERLAPS (#, #)",
    "(#, #v) OVERLAPS (#, #v)",
    "ARRAY(SELECT generate_series(#, #))",
    "ARRAY(SELECT * FROM generate_series(#, #, #))",
    "ARRAY(SELECT * FROM generate_series(#, #, #v))",
    "ARRAY(SELECT # UNION SELECT # ORDER BY 1)",
    "ARRAY(SELECT # EXCEPT SELECT #)",
    "ARRAY(VALUES (#), (#))",
    "ARRAY(SELECT n FROM generate_series(1, 5) n ORDER BY n LIMIT #i OFFSET #i)",
    "ARRAY(SELECT lag(#, #i, #) OVER (ORDER BY n) FROM generate_series(1, 4) n ORDER BY n)",
    "ARRAY(SELECT ntile(#i) OVER (ORDER BY n) FROM generate_series(1, 4) n ORDER BY n)",
    "ARRAY(SELECT nth_value(n, #i) OVER (ORDER BY n) FROM generate_series(1, 4) n ORDER BY n)",
    "ARRAY(SELECT sum(n) OVER (ORDER BY n ROWS #i PRECEDING) FROM generate_series(1, 5) n ORDER BY n)",
    "ARRAY(SELECT sum(n) OVER (ORDER BY n GROUPS BETWEEN #i PRECEDING AND #i FOLLOWING) FROM generate_series(1, 5) n ORDER BY n)",
    "ARRAY(SELECT sum(n) OVER (ORDER BY n::numeric(3) RANGE # PRECEDING) FROM generate_series(1, 5) n ORDER BY n)",
    "(SELECT count(*) OVER (ORDER BY # RANGE #v PRECEDING))",
    "(SELECT rank(#) WITHIN GROUP (ORDER BY v) FROM (SELECT # AS v) q)",
    "(SELECT percentile_cont(#) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 5) n)",
    "# AT TIME ZONE #t",
    "# AT TIME ZONE #v",
    "extract(day FROM #)",
    "substring(# FROM #i)",
    "substring(# FOR #i)",
    "substring(# FROM #i FOR #i)",
    "overlay(# PLACING # FROM #i FOR #i)",
    "position(# IN #)",
    "trim(LEADING # FROM #)",
    "trim(TRAILING #, #)",
    "# LIKE #",
    "# NOT ILIKE #",
    "# LIKE ANY (#[])",
    "# SIMILAR TO #",
    "CAST(# AS varchar(2))",
    "CAST(# AS numeric(3, 1))",
    "# AND NOT #",
    "# IS TRUE",
];

/// The first four are among the special forms. PostgreSQL takes an untyped argument of `get_bit` for a `bit`, which we
/// lack, and no sample is a template of `to_number` or the zone of `make_timestamptz`.
const LEFT_OUT: [&str; 7] =
    ["generate_series", "extract", "position", "like", "get_bit", "to_number", "make_timestamptz"];

/// What we lack but refuse with another SQLSTATE than 0A000, each by a part of the query and that SQLSTATE.
const OTHER_REFUSALS: [(&str, &str); 10] = [
    // PostgreSQL reads a zone into any text that has a number.
    ("timezone(", "22023"),
    ("AT TIME ZONE", "22023"),
    // A `time` in a zone is a `timetz`.
    ("AT TIME ZONE", "42883"),
    ("RANGE c", "22023"),
    ("::bytea", "42804"),
    ("avg(('10:00:00'", "42883"),
    ("sum(('10:00:00'", "42883"),
    ("min(('{1.5}'", "42883"),
    ("max(('{1.5}'", "42883"),
    // Once the parameter has its type, the literal beside it could as well be a length.
    ("') OVERLAPS", "42883"),
];

const FAMILIES: [&str; 8] = [
    "bool",
    "int2 int4 int8",
    "int4 numeric(5,1) float4 float8",
    "text varchar(3) char(4)",
    "date timestamp(0) timestamptz(0)",
    "time(0) interval",
    "bytea",
    "jsonb",
];

/// How many choices of samples and spellings are drawn for each overload, and for each special form in each family.
const DRAWS: [usize; 2] = [24, 40];

/// A parameter that is sent as text, whatever its type turns out to be, as most drivers send one.
#[derive(Debug)]
pub(crate) struct Untyped(pub String);

impl ToSql for Untyped {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// An expression, with the samples that suit each of its holes.
struct Template {
    /// The text around the holes.
    pieces: Vec<String>,
    holes: Vec<Vec<(String, String, String)>>,
}

impl Template {
    /// A query with each hole filled in one of the ways to write a value, and its parameters.
    fn draw(&self, dice: &mut fastrand::Rng, has_columns: bool) -> (String, Vec<String>) {
        let mut parameters = Vec::new();
        let mut columns = Vec::new();
        let values = self.holes.iter().map(|samples| {
            let (ty, own, finer) = dice.choice(samples).unwrap();
            let text = if dice.u8(..4) == 0 { own } else { finer };
            match dice.u8(..4) {
                0 => format!("'{text}'"),
                1 => {
                    parameters.push(text.clone());
                    format!("${}", parameters.len())
                }
                2 if has_columns => {
                    columns.push(format!("'{own}'::{ty} AS c{}", columns.len()));
                    format!("c{}", columns.len() - 1)
                }
                _ => format!("('{own}'::{ty})"),
            }
        });
        let expression = self.pieces.iter().cloned().interleave(values).join("");
        let from = if columns.is_empty() { String::new() } else { format!(" FROM (SELECT {}) t", columns.join(", ")) };
        (format!("SELECT v::text, v FROM (SELECT {expression} AS v{from}) q"), parameters)
    }
}

fn owned((ty, own, finer): Sample) -> (String, String, String) {
    (ty.into(), own.into(), finer.into())
}

/// PostgreSQL's overloads of the operators and of the functions that the manual lists, as far as samples suit them.
fn overloads(theirs: &mut Client) -> Vec<Template> {
    let page = include_str!("../../../../docs/reference/functions.md");
    let calls = regex::Regex::new(r"`(\w+)\(").unwrap();
    let names = calls.captures_iter(page).map(|call| call[1].to_owned());
    let names = Vec::from_iter(names.filter(|name| !LEFT_OUT.contains(&name.as_str())));
    let query = "
        SELECT proname::text, true, proargtypes::oid[] || '{}' FROM pg_proc
        WHERE proname = ANY($1::text[]) AND prokind IN ('f', 'a') AND pronargs > 0
          AND (proname, pronargs) <> ('age', 1) AND prorettype::regtype NOT IN ('record', 'regtype', 'timetz')
        UNION SELECT oprname::text, false, array_remove(ARRAY[oprleft, oprright], 0) FROM pg_operator ORDER BY 1, 2, 3";
    let suits = "
        SELECT t.oid, n - 1 FROM pg_type t, unnest($1::text[]) WITH ORDINALITY s(name, n)
        WHERE t.oid = name::regtype
           OR (name::regtype::oid, t.oid) IN (SELECT castsource, casttarget FROM pg_cast WHERE castcontext = 'i')
              AND t.oid IN (SELECT unnest($1::text[])::regtype)
           OR typname IN ('anyarray', 'anycompatiblearray') AND name LIKE '%[]'
           OR typname IN ('any', 'anyelement', 'anynonarray', 'anycompatible') AND name NOT LIKE '%[]' ORDER BY 1, 2";
    let suits = theirs.query(suits, &[&SAMPLES.map(|(ty, ..)| ty).to_vec()]).unwrap();
    let sample = |row: &postgres::Row| (row.get::<_, u32>(0), owned(SAMPLES[row.get::<_, i64>(1) as usize]));
    let samples = suits.iter().map(sample).into_group_map();
    let template = |row: &postgres::Row| {
        let name: String = row.get(0);
        let holes: Vec<_> =
            row.get::<_, Vec<u32>>(2).iter().map(|ty| samples.get(ty).cloned()).collect::<Option<_>>()?;
        let text = match (row.get(1), holes.len()) {
            (true, count) => format!("{name}({})", vec!["\0"; count].join(", ")),
            (false, 1) => format!("{name} \0"),
            (false, _) => format!("\0 {name} \0"),
        };
        Some(Template { pieces: text.split('\0').map(Into::into).collect(), holes })
    };
    theirs.query(query, &[&names]).unwrap().iter().filter_map(template).collect()
}

fn special_form(form: &str, family: &str) -> Template {
    let of = |types: &str| Vec::from_iter(SAMPLES.into_iter().filter(|it| types.split(' ').contains(&it.0)).map(owned));
    let array = |(ty, own, finer)| (format!("{ty}[]"), format!("{{{own:?}}}"), format!("{{{finer:?}}}"));
    let hole = regex::Regex::new(r"#(\[\]|[itv])?").unwrap();
    let samples = |hole: regex::Match<'_>| match hole.as_str() {
        "#i" => of("int2 int4"),
        "#t" => of("text"),
        "#v" => of("interval"),
        "#[]" => of(family).into_iter().map(array).collect(),
        _ => of(family),
    };
    Template { pieces: hole.split(form).map(Into::into).collect(), holes: hole.find_iter(form).map(samples).collect() }
}

type TypedTexts = (String, Vec<Option<String>>);

/// Whether two answers are one float each, and differ only as two libraries of mathematics may.
fn are_close(ours: &TypedTexts, theirs: &TypedTexts) -> bool {
    let float = |(ty, texts): &TypedTexts| {
        texts.iter().exactly_one().ok()?.as_ref().filter(|_| ty == "float8")?.parse::<f64>().ok()
    };
    float(ours).zip(float(theirs)).is_some_and(|(ours, theirs)| (ours / theirs - 1.0).abs() < 1e-15)
}

/// The type and the texts of a query's values, or else its SQLSTATE.
fn answer(client: &mut Client, query: &str, parameters: &[String]) -> Result<TypedTexts, String> {
    let parameters = Vec::from_iter(parameters.iter().cloned().map(Untyped));
    let parameters = Vec::from_iter(parameters.iter().map(|it| it as &(dyn ToSql + Sync)));
    let statement = client.prepare(query).map_err(sqlstate)?;
    let rows = client.query(&statement, &parameters).map_err(sqlstate)?;
    Ok((statement.columns()[1].type_().name().into(), rows.iter().map(|row| row.get(0)).sorted().collect()))
}

/// Fails unless each query that PostgreSQL answers has the same answer here, or is refused as not supported. One that
/// PostgreSQL fails for its values must fail too. Returns how many had an answer.
fn compare(pair: &mut Pair, templates: &[Template], draws: usize, has_columns: bool) -> usize {
    let mut dice = fastrand::Rng::with_seed(1);
    let mut answered = 0;
    let mut wrong = Vec::new();
    for template in templates {
        for (query, parameters) in BTreeSet::from_iter((0..draws).map(|_| template.draw(&mut dice, has_columns))) {
            let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| answer(client, &query, &parameters));
            match (&ours, &theirs) {
                (Ok(ours), Ok(theirs)) if ours == theirs || are_close(ours, theirs) => answered += 1,
                (Err(code), Ok(_)) if code == "0A000" => {}
                (Err(code), Ok(_)) if OTHER_REFUSALS.iter().any(|it| query.contains(it.0) && code == it.1) => {}
                // With fewer types and overloads, fewer calls are ambiguous here.
                (Ok(_), Err(code)) if code.starts_with("42") => {}
                (Err(code), Err(_)) if !code.starts_with("XX") => {}
                _ => wrong.push(format!("{query} with {parameters:?} gives {ours:?}, and not {theirs:?}")),
            }
        }
    }
    assert!(wrong.is_empty(), "{} differ, and {answered} agree:\n{}", wrong.len(), wrong.join("\n"));
    answered
}

#[test]
fn every_function_and_operator_types_its_arguments_as_in_postgresql() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    let templates = overloads(&mut pair.theirs);
    assert!(compare(&mut pair, &templates, DRAWS[0], false) > 4_000);
}

#[test]
fn every_special_form_types_its_operands_as_in_postgresql() {
    let postgres = Postgres::start();
    let forms = SPECIAL_FORMS.iter().cartesian_product(FAMILIES);
    let templates = Vec::from_iter(forms.map(|(form, family)| special_form(form, family)));
    assert!(compare(&mut Pair::new(&postgres), &templates, DRAWS[1], true) > 4_000);
}

#[test]
fn a_parameter_may_stand_wherever_a_constant_must() {
    let server = crate::pair::server();
    let mut client = server.connect().unwrap();
    client.batch_execute("CREATE TABLE t (at timestamp); INSERT INTO t VALUES ('2027-01-04 01:20')").unwrap();
    for (query, value, expected) in [
        ("SELECT window_end::text, 1 FROM TUMBLE(t, at, $1)", "1 hour", "2027-01-04 02:00:00"),
        ("SELECT count(*)::text, 1 FROM HOP(t, at, $1, '30 days')", "1 day", "30"),
        ("SELECT convert_to('a', $1)::text, 1", "UTF8", "\\x61"),
        ("SELECT pg_input_is_valid('a', $1)::text, 1", "int", "false"),
    ] {
        assert_eq!(answer(&mut client, query, &[value.into()]).unwrap().1, [Some(expected.into())], "{query}");
    }
}

#[test]
fn a_parameter_that_has_neither_a_type_nor_a_use_is_refused() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run("CREATE TABLE t (at timestamptz)");
    for client in [&mut pair.ours, &mut pair.theirs] {
        for (query, declared) in [
            ("DELETE FROM t WHERE at < now() - interval '$1 days'", &[Type::UNKNOWN][..]),
            ("SET application_name = '$1'", &[Type::UNKNOWN]),
            ("SELECT $2::int", &[]),
        ] {
            assert_eq!(
                client.prepare_typed(query, declared).map(drop).map_err(sqlstate),
                Err("42P18".into()),
                "{query}"
            );
        }
        client.prepare_typed("SELECT $2::int", &[Type::TEXT]).unwrap();
    }
    assert_eq!(pair.ours.prepare("SUBSCRIBE (SELECT $2::int FROM t)").map(drop).map_err(sqlstate), Err("42P18".into()));
}

#[test]
fn a_parameter_that_is_used_twice_has_the_type_that_it_has_in_postgresql() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run("CREATE TABLE t (id int PRIMARY KEY, day date, at timestamptz)");
    for statement in [
        "SELECT $1::timestamptz - at FROM t WHERE day = $1::date",
        "SELECT $1::text FROM t WHERE id = $1::int",
        "SELECT (SELECT at > $1 FROM t WHERE day = $1)",
        "SELECT * FROM (SELECT $1 AS given) q, t WHERE day = $1::date",
        "SELECT count(*) FROM t GROUP BY day = $1 HAVING max(at) > $1",
        "SELECT count(*) FROM t GROUP BY day = $1 ORDER BY max(at) > $1",
        "SELECT id FROM t WHERE $1 BETWEEN day AND at",
        "SELECT id FROM t WHERE (day, at) = ($1, $1)",
        "SELECT id, day FROM t UNION SELECT $1, $2",
        "(SELECT $1, 'a'::text) UNION (SELECT 2, 'b')",
        "INSERT INTO t SELECT $1, '2027-01-01' FROM t LIMIT 1",
        "INSERT INTO t VALUES (1, $1, $1)",
        "INSERT INTO t VALUES (1, $1, $1::timestamptz)",
        "INSERT INTO t SELECT 1, $1, $1",
        "INSERT INTO t SELECT $1, $2, $3 WHERE NOT EXISTS (SELECT FROM t WHERE id = $1)",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET day = $1, at = $1",
        "UPDATE t SET day = $1, at = $1",
        "UPDATE t SET day = $1 WHERE at < $1",
        "DELETE FROM t WHERE day = $1 RETURNING $1::timestamptz, $2",
    ] {
        let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| {
            let prepared = client.prepare(statement).map_err(sqlstate)?;
            let columns = prepared.columns().iter().map(|column| column.type_());
            Ok::<_, String>(Vec::from_iter(prepared.params().iter().chain(columns).cloned()))
        });
        assert_eq!(ours, theirs, "{statement}");
    }
}
