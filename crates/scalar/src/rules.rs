//! Evaluates a table's defaults and `CHECK` constraints, which happens before a row reaches the log.
//!
//! A default may read `now()` and [`ENTROPY`]. Whoever accepts a row supplies both, so the default is computed once,
//! and every replica finds its value in the log. See `journal/ordinary-types.md`.

use deltaflow_model::containment::contain;
use deltaflow_model::{BinderVersion, Chunk, Code, Error, Result, StoredExpr, Table, Type};
use deltaflow_tagged::UnknownFields;

use crate::{BytesFunction, Expr, Function, Map, TextFunction, meter, preemption, work};

/// In a default, this stands for random bytes that no other row has.
pub const ENTROPY: Expr = Expr::Column(0, Type::Bytea);
/// The largest stored expression. Every view keeps a copy of its tables' definitions, and a constraint is evaluated for
/// every row that arrives. A list of a few hundred permitted values fits.
const MAX_BYTES: usize = 32 << 10;
/// Constraints are evaluated for at most this many rows at a time.
const MAX_PIECE_ROWS: usize = 4096;
/// The memory and the [work] that the constraints may take for one piece, however few its rows. The memory is enough for
/// a few copies of the largest row, and the work takes about 0.1 s, as it may for one row of a view.
const PIECE_BYTES: usize = 4 * Table::HIGHEST_MAX_ROW_BYTES;
const PIECE_UNITS: usize = 50_000_000;

impl Expr {
    /// A version 4 UUID that follows from these random bytes. `call_number` tells apart the calls that share them.
    pub fn random_uuid(self, call_number: usize) -> Self {
        Self::Call(Function::Bytes(BytesFunction::UuidFrom), vec![self, Self::bigint(call_number as i64)], Type::Uuid)
    }

    /// Serializes the expression for a table's definition. `sql` is its text.
    pub fn stored(&self, sql: String) -> Result<StoredExpr> {
        let encoded = deltaflow_tagged::encode(self);
        if encoded.len() + sql.len() > MAX_BYTES {
            let message = format!("a default or a constraint may take at most {} KiB", MAX_BYTES >> 10);
            return Err(Error::new(Code::TooLarge, message));
        }
        Ok(StoredExpr { sql, encoded, bound_by: BinderVersion::CURRENT, names: None })
    }

    /// The expression that [`Self::stored`] serialized.
    pub fn from_stored(stored: &StoredExpr) -> Self {
        deltaflow_tagged::decode(&stored.encoded, UnknownFields::Refuse)
            .expect("the catalog holds what `Expr::stored` wrote")
    }
}

/// The default of a column, if it has one, at the time `now`. `seed` must be random, and `row_number` must be a
/// `bigint` that differs for each row that is given the same seed.
pub fn default_of(table: &Table, column: usize, now: &Expr, seed: u128, row_number: &Expr) -> Option<Expr> {
    let seed = Expr::Literal(
        deltaflow_model::Value::Bytes([seed.to_be_bytes(), (column as u128).to_be_bytes()].concat()),
        Type::Bytea,
    );
    let number = Expr::Call(Function::Cast, vec![row_number.clone()], Type::Text);
    let entropy = Expr::Call(Function::Text(TextFunction::Append), vec![seed, number], Type::Bytea);
    let mut default = Expr::from_stored(table.defaults.get(&column)?).substitute(|_, _| entropy.clone());
    default.replace_now(now);
    Some(default)
}

/// Each of the `rows` that fails one of the table's constraints, by position, with its error. A row may be listed once
/// for each constraint. A row also fails if it alone takes too much memory or work, so this may take long but is bounded
/// for each row.
pub fn violations<'a>(table: &'a Table, rows: &'a Chunk) -> impl Iterator<Item = (u32, Error)> + 'a {
    table.checks.iter().flat_map(move |(name, check)| {
        let failing = Map { filter: vec![!Expr::from_stored(check)], project: Vec::new() }.prepare();
        let error = move |code, problem| {
            Error::new(code, format!("new row for relation \"{}\" {problem} check constraint \"{name}\"", table.name))
        };
        // The pieces that are left, the first of them last. One that proves too costly is halved.
        let starts = (0..rows.len()).step_by(MAX_PIECE_ROWS);
        let mut pieces = Vec::from_iter(starts.rev().map(|start| start..rows.len().min(start + MAX_PIECE_ROWS)));
        let check_piece = move || {
            let piece = pieces.pop()?;
            preemption::point();
            // Each row carries its position through the filter as its diff. A constraint that is null is satisfied.
            let numbered = rows.slice(piece.clone()).with_diffs(piece.clone().map(|row| row as i64).collect());
            let within = if piece.len() == 1 { work::of_functions_within } else { work::try_within };
            let apply = || within(PIECE_UNITS, || meter::within(PIECE_BYTES, || failing.apply(&numbered)));
            let start = piece.start as u32;
            Some(match contain(apply).ok().flatten().flatten() {
                Some(found) => {
                    let violating =
                        found.rows.diffs().iter().map(|&row| (row as u32, error(Code::CheckViolation, "violates")));
                    violating.chain(found.failures.into_iter().map(|(row, error)| (start + row, error))).collect()
                }
                None if piece.len() == 1 => vec![(start, error(Code::TooLarge, "is too costly to test against"))],
                None => {
                    let middle = piece.start.midpoint(piece.end);
                    pieces.extend([middle..piece.end, piece.start..middle]);
                    Vec::new()
                }
            })
        };
        std::iter::from_fn(check_piece).flatten()
    })
}
