//! Scalar expressions mean what they mean in PostgreSQL: the same types, the same text, and the same rows failing.

mod sample;
mod term;
mod values;

use deltaflow_model::{DateOrder, Locale, Type, Value};
use deltaflow_scalar::{Expr, binary, text};
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use itertools::{Itertools, iproduct};
use sample::{Agreement, Sample};
use term::{FUNCTIONS, INEXACT, Term};
use values::{ODD_TEXTS, TYPES};

/// In PostgreSQL these could be calls on `macaddr`, `bit`, a range or a shape.
const OF_OTHER_TYPES: [&str; 7] =
    ["bit_count('1')", "get_bit('1'", "set_bit('1'", "('1' - '1')", "trunc('1')", "('1' @> '1')", "('1' <@ '1')"];

#[test]
fn functions_agree_for_all_types_of_arguments() {
    const THREADS: usize = 4;
    let exact = FUNCTIONS.iter().zip(1..).map(|(names, count)| (count, names, Agreement::Exact));
    let inexact = INEXACT.iter().zip(1..).map(|(names, count)| (count, names, Agreement::Close));
    let named = exact
        .chain(inexact)
        .flat_map(|(count, names, agreement)| names.split(' ').map(move |name| (count, name, agreement)));
    let functions = named.chain([(2, "is not distinct from", Agreement::Exact)]).collect_vec();
    let compare_share = |thread: usize| {
        for_each_sample(|sample, _| {
            for &(count, name, agreement) in functions.iter().skip(thread).step_by(THREADS) {
                for call in argument_lists(count).iter().map(|arguments| Term::call(name, arguments)) {
                    if (count < 3 || call.expr().is_ok())
                        && !OF_OTHER_TYPES.iter().any(|start| call.sql.starts_with(start))
                    {
                        sample.compare(&call, agreement);
                    }
                }
            }
        });
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|thread| drop(scope.spawn(move || compare_share(thread)))));
}

#[test]
fn every_field_of_time_agrees() {
    let units = "microseconds ms second minute hour day week month quarter year decade century millennium dow isodow \
                 doy isoyear epoch fortnight";
    for_each_sample(|sample, _| {
        for (name, unit, ty) in iproduct!(["date_trunc", "extract", "date_part"], units.split(' '), *TYPES) {
            let call = Term::call(name, &[Term::quoted(unit), Term::column(ty, 0)]);
            sample.compare(&call, if name == "date_part" { Agreement::Close } else { Agreement::Exact });
        }
    });
}

#[test]
fn functions_of_many_or_special_arguments_agree() {
    for_each_sample(|sample, _| {
        let mut compare = |name, arguments: &[Term]| sample.compare(&Term::call(name, arguments), Agreement::Exact);
        let (column, text) = (Term::column, Term::column(Type::Text, 0));
        for (operator, path) in iproduct!(["#>", "#>>"], ["{}", "{0}", "{ab,a}", "{ab, -1}", "{0,0}"]) {
            compare(operator, &[column(Type::Jsonb, 0), Term::quoted(path)]);
        }
        for format in ["hex", "base64", "escape"].map(Term::quoted) {
            let long = Term::call("sha512", &[column(Type::Bytea, 0)]);
            for bytes in [column(Type::Bytea, 0), long] {
                let encoded = Term::call("encode", &[bytes, format.clone()]);
                compare("concat", std::slice::from_ref(&encoded));
                compare("decode", &[encoded, format.clone()]);
            }
        }
        for (name, ty) in iproduct!(["gcd", "lcm"], [Type::Int4, Type::Int8]) {
            compare(name, &[column(ty, 0), column(ty, 1)]);
        }
        let money = |copy| column(Type::Numeric(Some((6, 2))), copy);
        for value in [money(0), money(0).cast(Type::Float8)] {
            compare("width_bucket", &[value, money(1), money(2), column(Type::Int2, 0)]);
        }
        for (pattern, flags) in iproduct!(["(a)(b)?", "b*", "^", "[^a]"], ["g", "i", "gi"]) {
            compare(
                "regexp_replace",
                &[text.clone(), Term::quoted(pattern), Term::quoted(r"<\2\&\\\x>"), Term::quoted(flags)],
            );
        }
        let patterns =
            r"\ya.|a\Y.|\m.|.\M|a\b|\B|.\Z|\<a\>|{a}|a{2}|a{,2}|[[a]+|[]a]+|[^]a]+|[a&&b]+|[~~]|[[:upper:]{]+";
        for pattern in patterns.split('|') {
            let text = Term::quoted(r"baa ab A{a} [a]&~~ <a> a{,2} \ a");
            compare("regexp_replace", &[text, Term::quoted(pattern), Term::quoted(r"(\&)"), Term::quoted("g")]);
        }
        for ty in [Type::Int8, Type::Numeric(None)] {
            let real = |text| Term::quoted(text).cast(Type::Float4);
            compare("in", &[column(ty, 0), real("0.1"), real("9007199254740993"), Term::number("1.5")]);
        }
        for template in ["Hh12 Mi Am fmdd Day dAY Mon mOn tz", r#"\"DD\" "a\"DD\\" \DD "\"#] {
            compare("to_char", &[column(Type::TimestampTz, 0), Term::quoted(template)]);
        }
        let fields = "HH HH12 HH24 MI SS MS US FF1 FF2 FF3 FF4 FF5 FF6 FF7 SSSS SSSSS AM PM A.M. P.M. Y,YYY YYYY YYY YY Y \
                      IYYY IYY IY I BC AD B.C. A.D. MONTH Month MON Mon MM DAY Day DY Dy DDD IDDD DD D ID W WW IW CC J \
                      Q RM Rm TZ TZH TZM OF FX - \"";
        let modifiers = iproduct!(["", "FM", "TM", "FMTM"], ["", "TH", "th", "Th", "SP", "THSP"]);
        for ((prefix, suffix), ty) in iproduct!(modifiers, [Type::Date, Type::Timestamp, Type::TimestampTz]) {
            for field in fields.split_whitespace() {
                let template = format!("{prefix}{field}{suffix}|");
                compare("to_char", &[column(ty, 0), Term::quoted(&(template.to_lowercase() + &template))]);
            }
        }
        let readings = [
            ("2024 5 p.m.", "YYYY HH12 A.M."),
            ("2024 1.25", "YYYY SS.FF3"),
            ("2005 52 7", "IYYY IW ID"),
            ("1995 364", "YYYY DDD"),
            ("2458849", "J"),
            ("44 BC iii", "YYYY BC rm"),
            ("2011-12-18 11:38 -05:20", "YYYY-MM-DD HH24:MI TZH:TZM"),
            ("2015-02-30", "YYYY-MM-DD"),
        ];
        for template in ["HH24:MI:SS", "YYYY MM DD HH12 MS US"] {
            let short = Term::call(
                "age",
                &[Term::quoted("2030-03-04 05:06:07.8").cast(Type::Timestamp), column(Type::Timestamp, 0)],
            );
            compare("to_char", &[short, Term::quoted(template)]);
        }
        for (pattern, flags) in iproduct!(["(a)(b)?", "A", "^."], ["", "i", "n", "q"]) {
            let [pattern, flags] = [pattern, flags].map(Term::quoted);
            let [one, two] = ["1", "2"].map(Term::number);
            compare("regexp_count", &[text.clone(), pattern.clone(), two.clone(), flags.clone()]);
            compare("regexp_substr", &[text.clone(), pattern.clone(), one.clone(), two.clone(), flags.clone()]);
            compare("regexp_instr", &[text.clone(), pattern, one.clone(), one.clone(), one, flags, two]);
        }
        for (text, template) in readings {
            compare("to_timestamp", &[Term::quoted(text), Term::quoted(template)]);
        }
        compare("format", &[Term::quoted("%s%% of %s."), column(Type::Bool, 0), text]);
        let small = |copy| Term::call("%", &[column(Type::Int4, copy), Term::number("30")]);
        compare("make_timestamp", &[Term::number("2024"), Term::number("2"), small(0), small(1), small(2), money(0)]);
        compare("make_interval", &[small(0), small(1), small(2), small(0), small(1), small(2), money(0)]);
        let templates = ["YYYY-MM-DD\"T\"HH24:MI:SS.US", "YYYYMMDDHH24MI", "DD Mon YYYY, HH12:MI am", "Month YYYY"];
        for (name, template) in iproduct!(["to_timestamp", "to_date"], templates.map(Term::quoted)) {
            let recent = Term::call("least", &[column(Type::Timestamp, 0), Term::quoted("2030-11-30 12:30")]);
            compare(name, &[Term::call("to_char", &[recent, template.clone()]), template]);
        }
    });
}

#[test]
fn time_zones_agree() {
    // Each zone's clocks change at one of these, or just before or after.
    let moments = [
        "2024-03-31 01:00",
        "2024-03-31 02:30",
        "2024-10-27 00:59",
        "2024-10-27 02:30",
        "2018-11-04 03:30",
        "2024-04-06 15:10",
        "2999-07-01",
    ];
    for_each_sample(|sample, _| {
        for zone in [
            "Europe/Berlin",
            "america/sao_paulo",
            "Australia/Lord_Howe",
            "Asia/Kathmandu",
            "UTC",
            "CET",
            "EST",
            "UTC+3",
            "No/Where",
        ] {
            for ty in [Type::Timestamp, Type::TimestampTz] {
                for time in moments.map(|moment| Term::quoted(moment).cast(ty)).into_iter().chain([Term::column(ty, 0)])
                {
                    let zone = Term::quoted(zone);
                    sample.compare(&Term::call("timezone", &[zone.clone(), time.clone()]), Agreement::Exact);
                    for unit in ["minute", "hour", "day", "week", "year"].map(Term::quoted) {
                        sample
                            .compare(&Term::call("date_trunc", &[unit, time.clone(), zone.clone()]), Agreement::Exact);
                    }
                }
            }
        }
    });
}

#[test]
fn functions_and_casts_agree_in_a_sessions_zone_and_date_order() {
    let locales = [
        ("Europe/Berlin", Some(DateOrder::DayFirst)),
        ("Asia/Kolkata", Some(DateOrder::YearFirst)),
        ("Australia/Lord_Howe", None),
        ("America/Sao_Paulo", None),
    ];
    let postgres = &Postgres::start();
    std::thread::scope(|scope| {
        for ((zone, date_order), seed) in iproduct!(locales, seeds(0..1)) {
            let locale = Locale { zone: Some(zone.into()), date_order, ..Locale::STANDARD };
            scope.spawn(move || compare_times(Sample::in_locale(postgres, &Dice::new(seed), 120, &locale), zone));
        }
    });
}

fn compare_times(mut sample: Sample, zone: &str) {
    let instants = [Type::Date, Type::Timestamp, Type::TimestampTz];
    let types = [&instants[..], &[Type::Time, Type::Interval, Type::Text]].concat();
    for (from, to) in iproduct!(*TYPES, instants).flat_map(|(any, instant)| [(any, instant), (instant, any)]) {
        sample.compare(&Term::column(from, 0).cast(to), Agreement::Exact);
    }
    for (count, names) in (1..).zip(FUNCTIONS) {
        let choices = |at| {
            let literals = ["2024-10-27 02:30", "1 day", "-1 mon 1 day 1 hour"].map(Term::quoted);
            Vec::from_iter(types.iter().map(|&ty| Term::column(ty, at)).chain(literals))
        };
        let lists = (0..count).map(choices).multi_cartesian_product();
        let has_instant =
            |list: &Vec<Term>| list.iter().any(|it| it.expr().is_ok_and(|it| instants.contains(&it.ty())));
        for (arguments, name) in iproduct!(lists.filter(has_instant), names.split(' ')) {
            let call = Term::call(name, &arguments);
            // It is the binder that types a literal beside several columns in a list.
            if call.expr().is_ok() && !(name == "in" && count == 3 && call.sql.contains('\'')) {
                sample.compare(&call, Agreement::Exact);
            }
        }
    }
    let units =
        "microseconds second minute hour day week month year century dow epoch timezone timezone_hour timezone_minute";
    for (name, unit, ty) in iproduct!(["date_trunc", "extract"], units.split(' '), instants) {
        sample.compare(&Term::call(name, &[Term::quoted(unit), Term::column(ty, 0)]), Agreement::Exact);
    }
    sample.finish(&format!(" in {zone}"));
}

#[test]
fn templates_of_numbers_and_paths_into_json_agree() {
    let templates = [
        "9",
        "999",
        "0999",
        "9909",
        "9.99",
        "90.90",
        "9,999,999",
        "0,000.0",
        "9G999D99",
        "$990.00",
        "999.9 %",
        "S999",
        "999MI",
        "999PR",
        "999.",
        ".99",
        "999th",
    ];
    for_each_sample(|sample, _| {
        let mut compare = |name, arguments: &[Term]| sample.compare(&Term::call(name, arguments), Agreement::Exact);
        let columns = [Type::Int4, Type::Numeric(None), Type::Numeric(Some((6, 2)))].map(|ty| Term::column(ty, 0));
        let numbers = ["0", "0.5", "-0.004", "-0.05", "1200", "9.996"].map(Term::number).into_iter().chain(columns);
        for (number, mode, template) in iproduct!(numbers, ["", "FM"], templates) {
            compare("to_char", &[number, Term::quoted(&format!("{mode}{template}"))]);
        }
        for (text, template) in [("-1,234.5", "S9G999D9"), ("<12>", "99PR"), ("5.01-", "FM9.99MI"), ("$12", "L99")] {
            compare("to_number", &[Term::quoted(text), Term::quoted(template)]);
        }
        for path in ["{}", "{0}", "{-9}", "{9}", "{ab}", "{ab,a}", "{ab,-1}", "{new}", "{new,a}", "{0,0}", "{a,ab}"] {
            let [json, new, path] = [Term::column(Type::Jsonb, 0), Term::column(Type::Jsonb, 1), Term::quoted(path)];
            ["?|", "?&"].into_iter().for_each(|operator| compare(operator, &[json.clone(), path.clone()]));
            compare("jsonb_set", &[json.clone(), path.clone(), new.clone()]);
            compare("jsonb_set", &[json, path, new, Term::column(Type::Bool, 0)]);
        }
        for (name, pattern) in
            iproduct!(["regexp_match", "regexp_count", "regexp_split_to_array"], ["(a)(b)?", "b*", " *"])
        {
            compare(name, &[Term::column(Type::Text, 0), Term::quoted(pattern)]);
        }
    });
}

#[test]
fn casts_agree() {
    for_each_sample(|sample, _| {
        for (from, to) in iproduct!(*TYPES, *TYPES) {
            sample.compare(&Term::column(from, 0).cast(to), Agreement::Exact);
        }
    });
}

#[test]
fn odd_texts_are_read_alike() {
    let postgres = Postgres::start();
    let mut sample = Sample::new(&postgres, &Dice::new(0), 1);
    for (text, ty) in iproduct!(ODD_TEXTS.split('|'), *TYPES) {
        // PostgreSQL lets the zone of a time come first, and refuses a `T` between a date and a time.
        if ty != Type::Time || !["-3 4:05", "2023-01-02t03:04:05z"].contains(&text) {
            sample.compare(&Term::quoted(text).cast(ty), Agreement::Exact);
        }
    }
    let spellings = "Jan 8, 1999|January 8 99 BC|1/8/1999|18/1/1999|8-Jan-1999|1999-Jan-08|19990108|990108|1999.008|J2451187|\
                     Fri Jan 8 04:05:06 1999 PST|19990108T040506|1999-01-08 4:05 PM|1999-01-08 04:05 Europe/Berlin|Feb 30 1999";
    for (text, ty) in iproduct!(spellings.split('|'), [Type::Date, Type::Timestamp, Type::TimestampTz]) {
        sample.compare(&Term::quoted(text).cast(ty), Agreement::Exact);
    }
    sample.finish("");
}

#[test]
fn random_nested_expressions_agree() {
    for_each_sample(|sample, dice| {
        for _ in 0..1500 {
            sample.compare(&random_term(dice, 3), Agreement::Nested);
        }
    });
}

#[test]
fn random_arithmetic_on_numerics_and_times_agrees() {
    for_each_sample(|sample, dice| {
        for _ in 0..600 {
            let number = random_number(dice, 3);
            let term = match dice.roll(8) {
                0..3 => number.cast(dice.pick(&[Type::Int4, Type::Int8, Type::Float8])),
                3 => Term::call(dice.pick(&["<", "=", ">="]), &[number, random_number(dice, 1)]),
                _ => number,
            };
            sample.compare(&term, Agreement::Nested);
        }
    });
}

#[test]
fn values_have_postgresqls_order_and_binary_form() {
    let postgres = Postgres::start();
    let mut client = postgres.new_database();
    client.batch_execute(values::CREATE_ENUM).unwrap();
    for ty in *TYPES {
        let typsend = "SELECT typsend::text FROM pg_type WHERE typname = $1";
        let send: String = client.query_one(typsend, &[&sample::type_name(ty)]).unwrap().get(0);
        // A `json` has no order of its own.
        let key = if ty == Type::Json { Type::Text } else { ty };
        let query = format!("SELECT {send}(v::{ty}) FROM unnest($1::text[]) v ORDER BY v::{key}, v::{ty}::text");
        let texts = [values::of(ty), values::not_finite(ty)].concat();
        let theirs: Vec<Vec<u8>> = client.query(&query, &[&texts]).unwrap().iter().map(|row| row.get(0)).collect();
        let parse = |text| text::parse(text, ty, &mut Vec::new()).unwrap().to_value();
        let canonical = |value: &Value| Expr::Literal(value.clone(), ty).canonical().evaluate_constant();
        let ours: Vec<Value> = texts
            .into_iter()
            .map(parse)
            .sorted_by_key(|value| {
                ((!ty.is_stored_in_order() || ty == Type::Char(None)).then(|| canonical(value).ok()), value.clone())
            })
            .collect();

        for (ours, theirs) in ours.iter().zip_eq(&theirs) {
            let read = binary::parse(theirs, ty).unwrap();
            let mut printed = Vec::new();
            binary::print(read.as_ref(), ty, &mut printed);
            assert_eq!((canonical(&read), &printed), (canonical(ours), theirs), "a {ty} is out of place");
        }
    }
}

fn for_each_sample(test: impl Fn(&mut Sample, &Dice)) {
    let postgres = Postgres::start();
    for seed in seeds(0..1) {
        let dice = Dice::new(seed);
        let replay = format!(" (replay: DELTAFLOW_SEEDS={seed} cargo test -p deltaflow-tests --test expressions)");
        for (sample_of, rows) in [(Sample::new as fn(_, _, _) -> _, 60), (Sample::with_infinities, 30)] {
            let mut sample: Sample = sample_of(&postgres, &dice, rows);
            test(&mut sample, &dice);
            sample.finish(&replay);
        }
    }
}

/// Every list of so many arguments, each a column of some type or an untyped literal.
fn argument_lists(count: usize) -> Vec<Vec<Term>> {
    let choices = |position| TYPES.map(|ty| Term::column(ty, position)).into_iter().chain([Term::quoted("1")]);
    (0..count).map(choices).multi_cartesian_product().collect()
}

/// Tries functions and arguments at random until they make sense together.
fn random_term(dice: &Dice, depth: usize) -> Term {
    if depth == 0 || dice.percent(15) {
        let ty = dice.pick(&*TYPES);
        return match dice.roll(4) {
            0 => Term::quoted(dice.pick(&values::of(ty))).cast(ty),
            1 => Term::number(dice.pick(&["0", "1", "-1", "2", "40", "0.5", "1.10", "3000000000"])),
            _ => Term::column(ty, dice.roll(3)),
        };
    }
    let parts = dice.several(4..=4, || random_term(dice, depth - 1));
    let part = || dice.pick(&parts);
    let condition = || match part() {
        boolean if boolean.expr().is_ok_and(|expr| expr.ty() == Type::Bool) => boolean,
        other => other.test_null().not(),
    };
    let attempt = || match dice.roll(30) {
        0 => Term::case(&condition(), &part(), &part()),
        1 if dice.percent(30) => Term::connect(dice.pick(&["AND", "OR"]), &[condition(), condition()]).not(),
        2 => part().cast(dice.pick(&*TYPES)),
        3 => Term::call("extract", &[Term::quoted(dice.pick(&["hour", "year", "epoch"])), part()]),
        4 => Term::call(
            "in",
            &[vec![part()], dice.several(2..=12, || Term::number(&dice.within(-3..=9).to_string()))].concat(),
        ),
        5..12 => Term::call(dice.pick(&["+", "-", "*", "/", "%"]), &[part(), part()]),
        _ => {
            let count = dice.pick(&[1, 2, 2, 2, 3]);
            let name = dice.among(FUNCTIONS[count - 1].split(' ')).expect("there are functions");
            Term::call(name, &(0..count).map(|_| part()).collect_vec())
        }
    };
    std::iter::repeat_with(attempt)
        .find(|term| term.expr().is_ok_and(|expr| !expr.any(&prints_a_float)))
        .expect("the attempts never end")
}

/// A numeric that is computed from numbers and timestamps by the operations that have a path in machine integers.
fn random_number(dice: &Dice, depth: usize) -> Term {
    let money = Type::Numeric(Some((6, 2)));
    let column = |ty| Term::column(ty, dice.roll(3));
    let time = || column(Type::TimestampTz);
    let part = || random_number(dice, depth - 1);
    match dice.roll(if depth == 0 { 6 } else { 20 }) {
        0 | 1 => column(dice.pick(&[money, Type::Numeric(None)])),
        2 => column(dice.pick(&[Type::Int4, Type::Int8])).cast(Type::Numeric(None)),
        3 => Term::number(dice.pick(&["60.0", "3600.0", "0.5", "-7.00", "0.001"])),
        4 => Term::call("extract", &[Term::quoted("epoch"), Term::call("-", &[time(), time()])]),
        5 => Term::call("extract", &[Term::quoted(dice.pick(&["epoch", "second"])), time()]),
        6..10 => Term::call("/", &[part(), part()]),
        10..14 => Term::call(dice.pick(&["+", "-", "*", "%", "nullif"]), &[part(), part()]),
        14..17 => Term::call(dice.pick(&["floor", "ceil", "round", "trunc", "abs", "trim_scale"]), &[part()]),
        17 => part().cast(money),
        _ => Term::call(dice.pick(&["round", "trunc"]), &[part(), Term::number(dice.pick(&["1", "2", "20", "-1"]))]),
    }
}

/// A computed float may be a negative zero in PostgreSQL, and as text that would spread to all that reads it.
fn prints_a_float(expr: &Expr) -> bool {
    let is_float = |part: &Expr| matches!(part.ty(), Type::Float4 | Type::Float8);
    matches!(expr.ty(), Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Json | Type::Jsonb | Type::Array(_))
        && expr.children().any(is_float)
}
