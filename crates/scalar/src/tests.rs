//! Tests of behaviour that cannot be compared with PostgreSQL. The engine's expression tests compare everything else.

use deltaflow_model::{Chunk, Code, Column, Layout, Type, Value, ValueRef, float_to_word};

use crate::calendar::{DATES, TIMESTAMPS};
use crate::{Coercion, Expr, Map, Mapped, sum_numerics, text};

const NUMERIC: Type = Type::Numeric(None);
const X: Expr = Expr::Column(0, Type::Int4);
const AT: Expr = Expr::Column(0, Type::TimestampTz);

#[test]
fn a_failing_row_is_set_aside_and_the_others_keep_their_diffs() {
    let map = Map { filter: vec![call("<>", [X, int(3)])], project: vec![call("/", [int(6), X])] };
    let Mapped { rows, failures } = map.prepare().apply(&Chunk::new(vec![vec![1, 3, 0, 2].into()], vec![5, 6, 7, -8]));
    assert_eq!(rows, Chunk::new(vec![vec![6, 3].into()], vec![5, -8]));
    assert_eq!(failures.iter().map(|(row, error)| (*row, error.code)).collect::<Vec<_>>(), [(2, Code::DivisionByZero)]);
}

#[test]
fn a_filter_guards_another_in_either_order() {
    let guard = call("<>", [X, int(0)]);
    let risky = call(">", [call("/", [int(6), X]), int(2)]);
    let input = Chunk::new(vec![vec![0, 1, 6].into()], vec![1; 3]);
    for terms in [vec![guard.clone(), risky.clone()], vec![risky.clone(), guard]] {
        for filter in [vec![Expr::And(terms.clone())], terms] {
            let Mapped { rows, failures } = Map { filter, project: vec![X] }.prepare().apply(&input);
            assert_eq!((rows.column(0).words(), failures.len()), (&[1][..], 0));
        }
    }
    assert_eq!(Map { filter: vec![risky], project: Vec::new() }.prepare().apply(&input).failures.len(), 1);
}

#[test]
fn a_repeated_subexpression_is_computed_once() {
    let long = call("repeat", [literal("a", Type::Text), X]);
    let length = |suffix| call("length", [call("left", [long.clone(), int(suffix)])]);
    let map = Map { filter: vec![call(">", [length(1), int(0)])], project: (2..10).map(length).collect() }.prepare();
    let input = Chunk::new(vec![vec![100_000, 0, 3].into()], vec![1; 3]);
    let mapped = crate::meter::within(500_000, || map.apply(&input));
    assert!(mapped.is_some(), "the long text was built more than once");
}

#[test]
fn a_repeated_subexpression_fails_only_where_it_is_needed() {
    let risky = call("/", [int(6), X]);
    let if_not = |excluded| Expr::Case(vec![(call("<>", [X, int(excluded)]), risky.clone())], Box::new(int(9)));
    let filter = vec![call("<>", [if_not(0), int(6)]), call("<>", [if_not(0), int(2)])];
    let input = Chunk::new(vec![vec![1, 3, 0, 2].into()], vec![1; 4]);
    let guarded = Map { filter: filter.clone(), project: vec![if_not(0)] }.prepare().apply(&input);
    assert_eq!((guarded.rows.column(0).words(), guarded.failures.len()), (&[9, 3][..], 0));
    let unguarded = Map { filter, project: vec![if_not(2)] }.prepare().apply(&input);
    assert_eq!((unguarded.rows.column(0).words(), unguarded.failures[0].0), (&[9][..], 2));
}

#[test]
fn a_failing_constant_is_not_folded() {
    let failing = call("/", [int(1), call("-", [int(1), int(1)])]);
    assert_eq!(failing.fold().to_string(), "1 / 0");
}

#[test]
fn everyday_expressions_cannot_fail() {
    let hour = call("extract", [literal("hour", Type::Text), AT]).cast(Type::Int4, Coercion::Explicit).unwrap();
    let price = Expr::Column(0, Type::Numeric(Some((10, 2))));
    // A difference of times fails for an infinite one, and for nothing else. The planner takes that check apart.
    let mut elapsed = call("-", [AT, AT]);
    assert!(elapsed.can_fail());
    elapsed.drop_finite_checks(&mut |_| true);
    let seconds = call("extract", [literal("epoch", Type::Text), elapsed.clone()]);
    for expr in [
        call("+", [call("%", [X, int(40)]), int(1)]),
        call("*", [X.cast(Type::Int8, Coercion::Implicit).unwrap(), int(1000)]),
        call("-", [AT, literal("1 month 2 hours", Type::Interval)]),
        elapsed,
        call("date_bin", [literal("5 min", Type::Interval), AT, literal("epoch", Type::TimestampTz)]),
        call("/", [call("*", [price.clone(), X]), call("nullif", [price, int(0)])]),
        call("like", [Expr::Column(0, Type::Text), literal("a%", Type::Text)]),
        call("||", [call("||", [Expr::Column(0, Type::Text), literal("-", Type::Text)]), X]),
        hour,
        call("floor", [call("/", [seconds, int(60)])]).cast(Type::Int8, Coercion::Explicit).unwrap(),
    ] {
        assert!(!expr.can_fail(), "{expr}");
    }
    assert!(call("/", [X, int(-1)]).can_fail());
}

#[test]
fn ordinary_intervals_fit_in_the_headroom() {
    let century = literal("100 years", Type::Interval);
    let shifted =
        |operator, word: i64| call(operator, [Expr::Literal(word.into(), Type::TimestampTz), century.clone()]);
    assert_eq!(shown(&shifted("+", TIMESTAMPS.end - 1)), "200099-12-31 23:59:59.999999+00");
    assert_eq!(shown(&shifted("-", TIMESTAMPS.start)), "4814-11-24 00:00:00+00 BC");
    assert_eq!(text::to_string(ValueRef::Word(DATES.end - 1), Type::Date), "199999-12-31");
}

#[test]
fn results_are_bounded() {
    let huge = literal("1e100000", NUMERIC);
    let long = call("repeat", [literal("ab", Type::Text), int(40_000)]);
    let longer = call("||", [long.clone(), long]);
    let unbounded = |expr: Expr| call("/", [expr, int(1)]);
    for expr in [
        call("repeat", [literal("ab", Type::Text), int(i32::MAX)]),
        call("||", [longer.clone(), longer.clone()]),
        call("concat", [longer.clone(), longer]),
        call("lpad", [literal("ab", Type::Text), int(i32::MAX)]),
        call("*", [unbounded(huge.clone()), unbounded(huge.clone())]),
        call("^", [huge.clone(), huge]),
    ] {
        assert!(expr.can_fail() && expr.evaluate_constant().is_err());
    }
    assert!(Expr::parse("1e9223372036854775807", NUMERIC).is_err());
}

#[test]
fn nested_lists_do_not_double() {
    let flag = Expr::Column(0, Type::Bool);
    let nested = (0..60).fold(flag.clone(), |value, _| call("in", [value, flag.clone(), flag.clone()]));
    assert!(nested.to_string().len() < 2000);
}

#[test]
fn timestamps_print_in_rfc_3339() {
    for (written, expected) in [
        ("2027-01-01 03:00:00.25+01", "2027-01-01T02:00:00.25Z"),
        ("1969-12-31 23:59:59", "1969-12-31T23:59:59Z"),
        ("0044-03-15 BC", "-0043-03-15T00:00:00Z"),
        ("12345-01-01", "+12345-01-01T00:00:00Z"),
    ] {
        let timestamp = literal(written, Type::TimestampTz);
        let mut printed = Vec::new();
        text::print_rfc3339(timestamp.as_word().unwrap(), &mut printed);
        assert_eq!((str::from_utf8(&printed), literal(expected, Type::TimestampTz)), (Ok(expected), timestamp));
    }
}

#[test]
fn a_sum_of_floats_forgets_a_retracted_row_exactly() {
    let exact = |float: f64| Expr::Literal(float_to_word(float).into(), Type::Float8).exact_numeric();
    let values = [1e300, 0.1, 5e-324, 1e300, 5e-324, f64::NAN].map(|float| exact(float).evaluate_constant().unwrap());
    let column = Column::from_values(Layout::Bytes, values.iter().map(Value::as_ref));
    let sum = sum_numerics(&[(&column, &[1, 1, 1, -1, -1, 1], &[0; 6])], 1).get(0).to_value();
    assert_eq!(sum, values[1]);
    assert_eq!(shown(&Expr::Literal(sum, NUMERIC).cast(Type::Float8, Coercion::Implicit).unwrap()), "0.1");
}

#[test]
fn everyday_values_are_held_inline() {
    for (written, ty) in [("-1234567890123456789.12", NUMERIC), ("3 days 04:05:06.789", Type::Interval)] {
        let Expr::Literal(Value::Bytes(encoded), _) = literal(written, ty) else { panic!("{ty} is bytes") };
        assert!(encoded.len() <= 15, "{written} takes {} bytes", encoded.len());
    }
}

#[test]
fn expressions_read_like_sql() {
    let test = Expr::or([call("<", [call("*", [call("+", [X, int(1)]), int(2)]), int(9)]), !X.test_null()]);
    assert_eq!(test.to_string(), "(#0 + 1) * 2 < 9 OR NOT (#0 IS NULL)");
    let bucket = call("date_trunc", [literal("hour", Type::Text), call("+", [AT, literal("90 min", Type::Interval)])]);
    assert_eq!(bucket.to_string(), "date_trunc('hour', #0 + interval '01:30:00')");
}

fn call<const N: usize>(name: &str, arguments: [Expr; N]) -> Expr {
    Expr::call(name, arguments.into()).unwrap()
}

fn int(value: i32) -> Expr {
    Expr::Literal(i64::from(value).into(), Type::Int4)
}

fn literal(written: &str, ty: Type) -> Expr {
    Expr::parse(written, ty).unwrap()
}

fn shown(constant: &Expr) -> String {
    text::to_string(constant.evaluate_constant().unwrap().as_ref(), constant.ty())
}
