//! Random queries in the shapes that the binder restates, and queries that guard a subquery which can fail.
//!
//! The templates and the tables are as in `rewrites.rs`. Every divisor is zero only for rows that the query excludes.

use super::queries::{Query, Writer};
use super::rewrites::choose;
use super::values::Kind;

/// The parts that templates mention by name. A part may mention those that follow it.
const PARTS: [(&str, &str); 5] = [
    (
        "@fallible",
        "{(SELECT {sum|max|count}({|DISTINCT} @quotient)::bigint FROM @b WHERE b.c1 = a.c1)\
         |(SELECT count(*) FROM @b WHERE b.c1 = a.c1 AND @test)\
         |(SELECT b.c2 FROM @b WHERE b.c1 = a.c1 AND @test {|AND b.c5 <= a.c5} ORDER BY b.c5 DESC, b.c2 LIMIT 1)\
         |(SELECT @quotient FROM @b WHERE b.c1 = a.c1 {|AND b.c5 <= a.c5} ORDER BY b.c5 DESC, b.c2 LIMIT 1)\
         |(SELECT b.c2 FROM @b WHERE b.c1 = a.c1 ORDER BY @quotient, b.c2 LIMIT 1)\
         |(SELECT max(n) FROM (SELECT @quotient AS n FROM @b WHERE b.c1 = a.c1 UNION ALL SELECT a.c2) u)\
         |EXISTS (SELECT FROM @b WHERE b.c1 = a.c1 AND @test)::int}",
    ),
    // PostgreSQL might apply this test before the key, so it gets a divisor that is never zero.
    ("@test", "b.c2 * 12 / ⟦(b.c1 - 1)¦nullif(b.c1 - 1, 0)⟧ > 0"),
    ("@quotient", "b.c2 * 12 / ({a|b|b}.c1 - 1)"),
    ("@row", "{CASE WHEN c0 > 1 THEN (c2, c3) END|coalesce((c2, c3), (c1, c4))|nullif((c2::int, c3), (c1::int, c3))}"),
    ("@seconds", "extract(epoch FROM now()) - round(c2::numeric, (c0 % 3 + 2)::int) {|DESC}"),
];

impl Writer<'_> {
    pub(super) fn restated(&self) -> Query {
        use Kind::{Bool, Int, Span};
        let [a, b] = [(); 2].map(|()| self.dice.pick(&self.sources));
        let (sql, kinds) = self.dice.pick(&[
            ("SELECT a.c0, CASE WHEN a.c1 > 1 THEN @fallible WHEN a.c1 < 1 THEN @fallible END AS c1 FROM @a", vec![Int, Int]),
            ("SELECT a.c0, {a.c1 - 1 = 0 OR|abs(a.c1) <> 1 AND|a.c1 IN (SELECT 1) OR} @fallible > a.c2 AS c1 FROM @a", vec![Int, Bool]),
            ("SELECT a.c0, @fallible AS c1 FROM @a WHERE {a.c1 <> 1|NOT EXISTS (SELECT 1 WHERE a.c1 = 1)}", vec![Int, Int]),
            (
                "SELECT x AS c0, y AS c1 FROM (SELECT array_agg(c2 @by) AS xs, array_agg(c0 @by) AS ys FROM @a GROUP BY {c1|()}) s, \
                 generate_subscripts(xs, 1) n, LATERAL (SELECT xs[n] AS x, ys[n] AS y) e",
                vec![Int, Int],
            ),
            (
                "SELECT c1 AS c0, {c1 IS NOT NULL|c1 NOT IN (1, 2)|CASE c1 WHEN 1 THEN true ELSE false END} AS c2 FROM @a \
                 GROUP BY ROLLUP (c1, c1 IS NULL, c1 IN (1, 2), c1 = 1)",
                vec![Int, Bool],
            ),
            ("SELECT c0, p IS {|NOT} NULL AS c1 FROM (SELECT c0, @row AS p FROM @a) s", vec![Int, Bool]),
            ("SELECT c0, {(c2::int, c3) = ANY (ARRAY[(1, c3), (c1::int, c3)])|ROW(c2) IN (ROW(c1), ROW(c2))} AS c1 FROM @a", vec![Int, Bool]),
            ("SELECT c0, rank() OVER (ORDER BY @seconds) AS c1 FROM @a", vec![Int, Int]),
            ("SELECT c1 AS c0, date_trunc('month', sum(DISTINCT c2 * interval '1 month')) AS c2 FROM @a GROUP BY 1", vec![Int, Span]),
        ]);
        let own = [
            ("@by", self.dice.pick(&["", "ORDER BY c5"])),
            ("@a", &format!("{} a", a.name)),
            ("@b", &format!("{} b", b.name)),
        ];
        let template = PARTS.iter().chain(&own).fold(sql.to_owned(), |sql, (name, part)| sql.replace(name, part));
        Query { sql: choose(self.dice, template), kinds, size: a.size * b.size }
    }
}
