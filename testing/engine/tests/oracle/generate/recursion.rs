//! Random recursive queries. Each is sure to end, though its edges are full of cycles.

use super::queries::{Query, Writer};
use super::values::Kind;

impl Writer<'_> {
    pub(super) fn recursive(&self) -> Query {
        let kind = self.dice.pick(&[Kind::Int, Kind::Int, Kind::Int, Kind::Text]);
        let [seed, edges] = [1, 2].map(|width| self.nested(false).query(Some(&vec![kind; width])));
        let name = self.alias("r");
        let ty = if kind == Kind::Int { "bigint" } else { "text" };
        let is_small = seed.size * edges.size <= self.budget.min(2000);
        // What a row carries along beside the place that it has reached.
        let (union, first, next, condition, growth) = match self.dice.roll(4) {
            0 if is_small && edges.size <= 20 => {
                ("UNION ALL", "0", "r.c1 + 1", " AND r.c1 < 2", edges.size * edges.size)
            }
            1 if is_small => ("UNION", "0", "(r.c1 + 1) % 3", "", edges.size),
            2 if is_small && kind == Kind::Int => {
                ("UNION", "s.c0", "r.c1", " AND e.c1 IS DISTINCT FROM r.c1", edges.size)
            }
            _ => ("UNION", "0", "0", "", 1),
        };
        let how = if is_small { self.dice.pick(&["=", "=", "=", "IS NOT DISTINCT FROM", "<"]) } else { "=" };
        let start = format!("SELECT s.c0::{ty}, {first}::bigint FROM ({}) s", seed.sql);
        let step =
            format!("SELECT e.c1::{ty}, {next} FROM {name} r JOIN ({}) e ON r.c0 {how} e.c0{condition}", edges.sql);
        let sql = format!("WITH RECURSIVE {name} (c0, c1) AS ({start} {union} {step}) SELECT c0, c1 FROM {name}");
        Query { sql, kinds: vec![kind, Kind::Int], size: seed.size * growth + edges.size }
    }
}
