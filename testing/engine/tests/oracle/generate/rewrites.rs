//! Random queries in the shapes that the planner rewrites, and in shapes that just miss a rule's conditions.
//!
//! A template lists its choices as `{this|that}`, which may be nested. `#` is a literal, and `‖` is `||`.
//! Tables `a` and `b` have the integers `c0`, `c1`
//! and `c2`, two columns `c3` and `c4` of one kind, and a time `c5`.

use deltaflow_tests::dice::Dice;

use super::queries::{Query, Writer};
use super::values::Kind;

/// The parts that templates mention by name. A part may mention those that follow it.
const PARTS: [(&str, &str); 12] = [
    ("@witness", "{@differs|@differs|@differs AND @bound|@bound AND @far|@bound|(@differs OR @bound)|@period|@array}"),
    ("@nearest", "{@bound|@bound|@bound|@bound AND @far|@bound AND @far|@far|@bound AND @differs}"),
    (
        "@period",
        "{a.c3 @lt b.c4 AND b.c3 @lt a.c4|a.c3 @gt b.c3 AND @open|a.c3 @gt b.c3 AND @open\
         |(b.c3 IS NULL OR a.c3 @gt b.c3) AND @open|@open AND (a.c4 IS NULL OR b.c3 @lt a.c4)\
         |NOT (a.c4 @lt b.c3 OR b.c4 @lt a.c3)|greatest(a.c3, b.c3) @lt least(a.c4, b.c4)\
         |(a.c3, a.c4) OVERLAPS (b.c3, b.c4)|@gap|@gap|@gap AND @bound|@gap AND @gap|a.c2 @lt b.c2 + b.c1 AND b.c2 @lt a.c2 - a.c0\
         |a.c3::text LIKE b.c4::text ‖ '%' {||ESCAPE '1'}|starts_with(a.c3::text, b.c3::text)}",
    ),
    (
        "@open",
        "{(a.c3 @lt b.c4 OR b.c4 IS NULL)|coalesce(a.c3 @lt b.c4, true)|(a.c3 @gt b.c4) IS NOT TRUE\
         |a.c3 <= coalesce(b.c4, a.c3)|CASE WHEN b.c4 IS NULL THEN {true|a.c1 > 0} ELSE a.c3 @lt b.c4 END}",
    ),
    ("@far", "{b.c3 @cmp a.c4|b.c3 @cmp a.c4|b.c4 @cmp a.c3|b.c2 @cmp a.c2 + 1|@gap}"),
    (
        "@gap",
        "{abs(a.c2 - b.c2) @cmp {0|2|b.c1|a.c1}|a.c2 - b.c2 BETWEEN {-1|0|a.c1} AND {2|b.c1}|{|abs}(a.@number - b.@number) @cmp {1|0.75}\
         |a.c5 - b.c5 @cmp interval '{|-}2 s'|{|abs}(extract(epoch FROM b.c5 - a.c5)){| / 3} @cmp {1|a.c1}}",
    ),
    (
        "@bound",
        "{b.c3 @cmp a.c3|b.c3 @cmp a.c3|a.c4 @cmp b.c3|b.c5 @cmp a.c5|b.c2 @cmp a.c2|(b.c3, b.c2) @cmp (a.c3, a.c2)\
         |(b.c1, b.c2, b.c3) @cmp (a.c1, a.c2, a.c3)}",
    ),
    ("@differs", "{b.c3 <> a.c3|b.c3 <> a.c4|b.c0 <> a.c0|b.c3 IS DISTINCT FROM a.c3|(b.c3, b.c2) <> (a.c3, a.c2)}"),
    (
        "@array",
        "{a.c3 = ANY (ARRAY[b.c3, b.c4])|b.c3 = ANY (ARRAY[a.c3, a.c4, a.c3])|b.c0 = ANY ((ARRAY[a.c1, a.c2])[1:a.c1])\
         |ARRAY[b.c3, b.c4] {@>|&&} ARRAY[a.c3]|(ARRAY[a.c3, a.c4])[1:a.c2] {@>|<@|&&} (ARRAY[b.c3, b.c4])[1:b.c2]}",
    ),
    ("@cmp", "{@lt|@gt}"),
    ("@lt", "{<|<=}"),
    ("@gt", "{>|>=}"),
];

const HOPS: &str = "SELECT {window_start|window_end|date_trunc('minute', window_start)} AS c0, \
    {c1|c1|0 + 0|(c5 > window_start + '1 s')::int} AS c1, \
    {count(*)|sum(c2)|max(c2)|count(c3)|count(DISTINCT c3)|count(DISTINCT c2)} {||FILTER (WHERE c0 > 0)|FILTER (WHERE c5 > window_start)} AS c2 \
    FROM ⟦HOP(t0 , c5, '2 s', '8 s')¦(SELECT t0.*, window_start, window_start + '8 s' AS window_end \
    FROM t0, generate_series(0, 3) n, date_bin('2 s', c5 - n * interval '2 s', 'epoch') window_start WHERE c5 NOTNULL)⟧ w \
    {||WHERE c2 = @int|WHERE window_end @cmp now()|WHERE c5 < window_end - interval '3 s'} GROUP BY 1, 2";

impl Writer<'_> {
    pub(super) fn rewritable(&self) -> Query {
        use Kind::{Bool, Int, Span, Time};
        let [a, b] = [(); 2].map(|()| self.dice.pick(&self.sources));
        let kind = a.kinds[3];
        let (sql, kinds) = self.dice.pick(&[
            ("SELECT a.c0, a.c3 FROM @a WHERE {|NOT} EXISTS (SELECT FROM @b WHERE @key @witness)", vec![Int, kind]),
            ("SELECT count(*) FROM @a WHERE {|NOT} EXISTS (SELECT FROM @b WHERE @key @witness)", vec![Int]),
            ("SELECT a.c0, EXISTS (SELECT FROM @b WHERE @key @witness) AS c1 FROM @a", vec![Int, Bool]),
            ("SELECT DISTINCT {a|b}.c0 FROM @a JOIN @b ON @key @witness", vec![Int]),
            ("SELECT a.c0, b.c0 AS c1 FROM @a {||LEFT|RIGHT} JOIN @b ON @key @period", vec![Int, Int]),
            ("SELECT a.c0, b.c0 AS c1 FROM @a {||LEFT|RIGHT} JOIN @b ON @key @array", vec![Int, Int]),
            ("SELECT count(*) FROM @a, @b, t0 c WHERE @key c.c0 = a.c0 AND {@array|@period}", vec![Int]),
            ("SELECT a.c0, (SELECT {min|max}(b.{c3|c3|c4}) FROM @b WHERE @key @nearest) AS c1 FROM @a", vec![Int, kind]),
            ("SELECT a.c0, {min|max}(a.c5 - b.c5) FROM @a {|LEFT} JOIN @b ON @key @nearest GROUP BY 1", vec![Int, Span]),
            (
                "SELECT {a|a|b}.c0, {min|max}({b.c3|b.c3|coalesce(b.c3, b.c4)|coalesce(b.c3, a.c4)}) {||FILTER (WHERE b.c2 > 0)} AS c1, \
                 max({a.c2|b.c2|coalesce(b.c2, 7)}) FROM @a {|LEFT} JOIN @b ON @key @nearest GROUP BY 1",
                vec![Int, kind, Int],
            ),
            (
                "SELECT a.c0, n.* FROM @a {|LEFT} JOIN LATERAL (SELECT a.c2 * b.c0 AS c1, b.c3 FROM @b WHERE @key @nearest \
                 ORDER BY @order, b.c0, b.c3 {LIMIT 1|LIMIT 1|LIMIT 3|LIMIT 1 OFFSET 1}) n ON true",
                vec![Int, Int, kind],
            ),
            (
                "SELECT DISTINCT ON (a.c0) a.c0, b.c0 AS c1 FROM @a {|LEFT} JOIN @b ON @key @nearest ORDER BY a.c0, @order, b.c0",
                vec![Int, Int],
            ),
            (
                "SELECT * FROM (SELECT a.c0, b.c0 AS c1, {rank|dense_rank|row_number}() OVER (PARTITION BY a.c0 ORDER BY @order, b.c0) AS c2 \
                 FROM @a {|LEFT} JOIN @b ON @key @nearest) n WHERE c2 {= 1|<= 2}",
                vec![Int, Int, Int],
            ),
            (
                "SELECT * FROM (SELECT c0, {n - 1|n::int|3 - n|n / 2|n * -2|(n = 1)::int|CASE WHEN n <= 2 THEN c0 END|n % 2} AS c1 FROM \
                 (SELECT c0, {rank|dense_rank|row_number}() OVER (PARTITION BY c1 ORDER BY c3, c0) AS n FROM @a) r) r \
                 WHERE {c1 = @int|c1 @cmp {@int|1.5|-3}|c1 IN (0, 2)|c1 <> 1|(c1 = 0 OR c0 = 1)|(c1 = 1 OR c1 = 2 AND c0 > 0)}",
                vec![Int, Int],
            ),
            ("SELECT c0, now() - c5 AS c1, c5 FROM @a ORDER BY @age, c0, c5 LIMIT 4", vec![Int, Span, Time]),
            ("SELECT c0, rank() OVER (PARTITION BY c1 ORDER BY @age) AS c1 FROM @a", vec![Int, Int]),
            (
                "SELECT c0, floor(extract(epoch FROM now() - {c5|nullif(c5, '2027-01-01')|(c5 - interval '57 s')\
                 |CASE WHEN c1 > 0 THEN c5 ELSE '12027-01-01' END}) / {60|60.0|3600|86400|2})::bigint AS c1 \
                 FROM @a {|WHERE c5 < now() - interval '1 s'|WHERE c5 < now() OR c1 = @int}",
                vec![Int, Int],
            ),
            (
                "SELECT c0 FROM (SELECT c0, c2::text::int AS v, {avg|min}(c2::text::int) OVER ({|PARTITION BY c1}) AS m FROM @a) r WHERE v @cmp 2 * m",
                vec![Int],
            ),
            (HOPS, vec![Time, Int, Int]),
            (HOPS, vec![Time, Int, Int]),
        ]);
        let is_number = matches!(kind, Int | Kind::Money | Kind::Number | Kind::Float | Kind::Date);
        let own = [
            (
                "@key",
                "{|a.c1 = b.c1 AND|a.c1 = b.c1 AND|a.c1 IS NOT DISTINCT FROM b.c1 AND} {|||a.c2 = @int AND|b.c2 = @int AND|a.c0 > 1 AND}",
            ),
            ("@order", "{b.c3|b.c3|b.c3|b.c3|b.c4|b.c5|b.c2|a.c5 - b.c5|b.c2 - a.c2} @direction"),
            (
                "@age",
                "{now() - c5|c5 - now()|extract(epoch FROM now() - c5){| / 60}|now()::date - c5::date} @direction",
            ),
            ("@direction", "{|DESC|DESC|NULLS FIRST|DESC NULLS LAST}"),
            ("@number", if is_number { "c3" } else { "c2" }),
            ("@int", "#"),
            ("@a", &format!("{} a", a.name)),
            ("@b", &format!("{} b", b.name)),
        ];
        let template = PARTS.iter().chain(&own).fold(sql.to_owned(), |sql, (name, part)| sql.replace(name, part));
        Query {
            sql: choose(self.dice, template).replace('‖', "||").replace('#', &self.literal(Int)),
            kinds,
            size: a.size * b.size,
        }
    }
}

/// Makes each of the template's choices, from the innermost outwards.
pub(super) fn choose(dice: &Dice, mut template: String) -> String {
    while let Some(end) = template.find('}') {
        let start = template[..end].rfind('{').expect("braces come in pairs");
        let choice = dice.pick(&Vec::from_iter(template[start + 1..end].split('|'))).to_owned();
        template.replace_range(start..=end, &choice);
    }
    template
}
