//! Turns the filters, the order and the cursor of a request into a query, and the query's rows into a page.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use deltaflow_catalog::View;
use deltaflow_cluster::RowSet;
use deltaflow_codec::decode::Quota;
use deltaflow_ir::{Operator, Ranking, Relation, Window};
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Field, Layout, Result, SortKey, Table, Type, Value};
use deltaflow_scalar::postgres::unconstrained;
use deltaflow_scalar::{Comparison, Cost, Expr, Function, Map};
use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3;

use super::cursor::{self, PageCursor, PageTies};

/// The most bytes of values in a cursor, which has to fit in a URL. Rows that differ only in later values are counted.
const MAX_POSITION_BYTES: usize = 2 << 10;
/// The most rows that a cursor may ask to be counted off.
const MAX_TIES: u32 = 1_000_000;
/// The most filters in one request.
const MAX_FILTERS: usize = 64;

/// What a client asks of a table or a view, as it was written.
#[derive(Clone, Default)]
pub(crate) struct PageRequest {
    /// Each filter's column, and its operator and value, as in `eq.7`.
    pub filters: Vec<(String, String)>,
    /// Columns with commas between them, each of which may end in `.asc` or `.desc`.
    pub order: Option<String>,
    pub limit: Option<u64>,
    pub cursor: Option<PageCursor>,
}

/// A request whose names and values have been resolved.
pub(crate) struct PageQuery {
    source: Relation,
    /// The columns of the rows that are sorted: the `fields`, the sort keys that are computed from them, and those that
    /// only a view's own order has. The conditions are on the source's columns.
    columns: Vec<Expr>,
    pub(super) fields: Vec<Field>,
    /// The `fields` and the sort keys that are computed from them, which is all that a cursor may show.
    pub(super) visible: Vec<Field>,
    conditions: Vec<Expr>,
    /// An order in which only equal rows tie.
    pub(super) order: Vec<SortKey>,
    limit: Option<u64>,
    cursor: Option<PageCursor>,
}

impl PageRequest {
    /// Whether the request is for all the rows in their usual order.
    pub(crate) fn is_everything(&self) -> bool {
        self.filters.is_empty() && self.order.is_none() && self.limit.is_none() && self.cursor.is_none()
    }
}

impl PageQuery {
    /// Resolves a request for `view`, whose rows are in its own order unless the request gives another.
    pub(crate) fn of_view(view: &View, request: &PageRequest, quota: Quota) -> Result<Self> {
        let source = Operator::View { id: view.id, types: view.relation.types().to_vec() }.into();
        Self::new(source, &view.fields, &view.order, request, quota)
    }

    /// Resolves a request for `table`, whose rows are in the order of its key unless the request gives another.
    pub(crate) fn of_table(table: &Arc<Table>, request: &PageRequest, quota: Quota) -> Result<Self> {
        let order = Vec::from_iter(table.key.iter().map(|&column| SortKey::ascending(column)));
        Self::new(Operator::Table(table.clone()).into(), &table.fields, &order, request, quota)
    }

    /// Parsing the values of the filters is charged to `quota`.
    fn new(
        source: Relation,
        fields: &[Field],
        usual_order: &[SortKey],
        request: &PageRequest,
        mut quota: Quota,
    ) -> Result<Self> {
        if request.filters.len() > MAX_FILTERS {
            return Err(Error::new(Code::BadRequest, format!("a read may have at most {MAX_FILTERS} filters")));
        }
        if request.cursor.is_some() && request.limit.is_none() {
            return Err(Error::new(Code::BadRequest, "a read that has a cursor needs a limit"));
        }
        let mut columns = source.columns();
        let mut visible = fields.to_vec();
        let order = match &request.order {
            Some(order) => {
                let given = with_sort_keys(parse_order(order, fields)?, &mut columns, &mut visible);
                // Ties are broken in the direction of the first term, so that an index can be read from either end.
                let others = (0..columns.len()).map(|column| SortKey { column, ..given[0] });
                SortKey::total(&Vec::from_iter(given.iter().copied().chain(others)), columns.len())
            }
            None => SortKey::total(usual_order, source.width()),
        };
        let filter = |(name, test): &(String, String)| {
            condition(source.column(column_named(fields, name)?), name, test, &mut quota)
        };
        let mut conditions: Vec<Expr> = request.filters.iter().map(filter).try_collect()?;
        if let Some(cursor) = &request.cursor {
            let fits = |(value, key): (&Value, &SortKey)| {
                let layout = columns[key.column].ty().layout();
                let has_layout = matches!(
                    (value, layout),
                    (Value::Null, _) | (Value::Word(_), Layout::Word) | (Value::Bytes(_), Layout::Bytes)
                );
                has_layout && key.column < visible.len()
            };
            let is_valid = cursor.position.len() <= order.len() && cursor.position.iter().zip(&order).all(fits);
            if !is_valid || cursor.ties_listed > MAX_TIES {
                return Err(cursor::invalid());
            }
            conditions.push(not_before(&cursor.position, &order, &columns, cursor.ties != PageTies::AllListed));
        }
        let fields = fields.to_vec();
        Ok(Self {
            source,
            columns,
            fields,
            visible,
            conditions,
            order,
            limit: request.limit,
            cursor: request.cursor.clone(),
        })
    }

    /// The query for the rows that the page [needs](Self::rows_needed).
    pub(super) fn relation(&self) -> Relation {
        let mut rows = self.source.clone().filter(Expr::and(self.conditions.clone()));
        if self.columns.len() > rows.width() {
            rows = rows.project(self.columns.clone());
        }
        let Some(needed) = self.rows_needed() else { return rows };
        let window = Window { group: Vec::new(), order: self.order.clone(), ranking: Ranking::RowNumber };
        Operator::Top { input: rows, window, offset: 0, limit: Some(needed as u64) }.into()
    }

    /// The query's conditions, as a map of the source's rows.
    pub(super) fn filter(&self) -> Map {
        Map { filter: self.conditions.clone(), project: self.columns.clone() }
    }

    /// Where the last page ended. It is empty for the first page.
    pub(super) fn position(&self) -> &[Value] {
        self.cursor.as_ref().map_or(&[], |cursor| &cursor.position)
    }

    /// How many rows it takes to make the page, if it has a limit: those at its position that were listed before, its
    /// own, and one that shows whether another page follows.
    pub(super) fn rows_needed(&self) -> Option<usize> {
        Some(self.ties_listed() as usize + self.limit? as usize + 1)
    }

    /// Cuts the page out of the `sorted` rows that it needs, which were read at `time`. Also returns the cursor of the
    /// next. The rows that earlier pages have listed may be many, and are never held all at once. Fails if those that the
    /// cursor counts off are no longer the ones that were listed.
    pub(super) fn cut(&self, sorted: &RowSet, time: CommitTime) -> Result<(Chunk, Option<PageCursor>)> {
        let is_at = |position: &[Value], rows: &Chunk, row: usize| {
            position.iter().zip(&self.order).all(|(value, key)| rows.column(key.column).get(row) == value.as_ref())
        };
        // Count off the copies that earlier pages have listed, and then those of this page.
        let mut to_skip = Diff::from(self.ties_listed());
        let mut room = self.limit.expect("only a page with a limit is cut") as Diff;
        let mut passed = 0;
        let mut has_more = false;
        let mut skipped_checksum = 0_u64;
        let mut pieces = vec![Chunk::empty(&sorted.chunk().layouts())];
        for rows in sorted.stream() {
            let mut listed = Vec::with_capacity(rows.len());
            for (row, &copies) in rows.diffs().iter().enumerate() {
                let skipped = if is_at(self.position(), &rows, row) { copies.min(to_skip) } else { 0 };
                let taken = (copies - skipped).min(room);
                if skipped > 0 {
                    skipped_checksum = skipped_checksum.wrapping_add(self.checksum_of(&rows, row, skipped));
                }
                to_skip -= skipped;
                room -= taken;
                passed += skipped + taken;
                has_more |= skipped + taken < copies;
                listed.push(taken);
            }
            pieces.extend(
                Some(rows.with_diffs(listed.clone()).filter(|row| listed[row] > 0)).filter(|it| !it.is_empty()),
            );
            if has_more {
                break;
            }
        }
        if matches!(self.cursor, Some(PageCursor { ties: PageTies::Checked(sum), .. }) if sum != skipped_checksum) {
            return Err(cursor::lost_its_place());
        }
        let page = Chunk::concat(&pieces);
        let next = page.len().checked_sub(1).filter(|_| has_more).map(|last| {
            let mut position = self.position_of(&page, last);
            // The rows before the old position were not read, so a shorter position that they share cannot count them.
            if position.len() < self.position().len() && self.position().starts_with(&position) {
                position = self.order[..=position.len()]
                    .iter()
                    .map(|key| page.column(key.column).get(last).to_value())
                    .collect();
            }
            // Count the copies at the new position, among those that this page and the earlier ones have listed.
            let mut ties_listed = 0;
            let mut checksum = 0_u64;
            let mut has_more_ties = false;
            'counting: for rows in sorted.stream() {
                for (row, &copies) in rows.diffs().iter().enumerate() {
                    let is_tie = is_at(&position, &rows, row);
                    if is_tie {
                        ties_listed += copies.min(passed) as u32;
                        checksum = checksum.wrapping_add(self.checksum_of(&rows, row, copies.min(passed)));
                    }
                    if copies > passed {
                        has_more_ties = is_tie;
                        break 'counting;
                    }
                    passed -= copies;
                }
            }
            let is_in_position = |column| self.order[..position.len()].iter().any(|key| key.column == column);
            let ties = match has_more_ties {
                false => PageTies::AllListed,
                true if (0..self.fields.len()).all(is_in_position) => PageTies::Alike,
                true => PageTies::Checked(checksum),
            };
            PageCursor { time, position, ties_listed, ties }
        });
        Ok((page, next))
    }

    /// The values of `row` in as many terms of the order as a cursor may hold. A column that only a view's order has
    /// is not for clients to see.
    fn position_of(&self, rows: &Chunk, row: usize) -> Vec<Value> {
        let visible = self.order.iter().take_while(|key| key.column < self.visible.len());
        let mut bytes = 0;
        let values = visible.map(|key| rows.column(key.column).get(row).to_value()).take_while(|value| {
            bytes += if let Value::Bytes(text) = value { text.len() } else { size_of::<i64>() };
            bytes <= MAX_POSITION_BYTES
        });
        values.collect()
    }

    fn ties_listed(&self) -> u32 {
        self.cursor.as_ref().filter(|cursor| cursor.ties != PageTies::AllListed).map_or(0, |cursor| cursor.ties_listed)
    }

    /// What some `copies` of a row add to a checksum of rows. It shows nothing of the columns that clients may not see.
    fn checksum_of(&self, rows: &Chunk, row: usize, copies: Diff) -> u64 {
        let mut hasher = Xxh3::new();
        rows.row(row).take(self.fields.len()).for_each(|value| value.hash(&mut hasher));
        hasher.finish().wrapping_mul(copies as u64)
    }
}

fn column_named(fields: &[Field], name: &str) -> Result<usize> {
    let missing = || Error::new(Code::BadRequest, format!("there is no column \"{name}\""));
    fields.iter().position(|field| field.name == name).ok_or_else(missing)
}

/// Reads an order such as `at.desc,hub`.
fn parse_order(text: &str, fields: &[Field]) -> Result<Vec<SortKey>> {
    let key = |column, descending| SortKey { column, descending, nulls_first: descending };
    let term = |term: &str| match term.strip_suffix(".desc") {
        Some(name) => Ok(key(column_named(fields, name)?, true)),
        None => Ok(key(column_named(fields, term.strip_suffix(".asc").unwrap_or(term))?, false)),
    };
    let terms: Vec<SortKey> = text.split(',').map(term).try_collect()?;
    Ok(terms.into_iter().unique_by(|key| key.column).collect())
}

/// Gives a sort key to each term of `order` whose stored values do not sort as SQL says, and adds those keys to the
/// `columns` after the `visible` ones.
fn with_sort_keys(mut order: Vec<SortKey>, columns: &mut Vec<Expr>, visible: &mut Vec<Field>) -> Vec<SortKey> {
    let last = order.len() - 1;
    for (at, key) in order.iter_mut().enumerate() {
        let column = columns[key.column].clone();
        // Equal numerics are stored side by side, so they need a key only if a later term decides between them.
        let is_in_order = at == last && matches!(column.ty(), Type::Numeric(_) | Type::Interval);
        let sort_key = column.clone().canonical();
        if sort_key != column && !is_in_order {
            let field = Field { ty: sort_key.ty(), ..visible[key.column].clone() };
            key.column = visible.len();
            visible.push(field);
            columns.insert(key.column, sort_key);
        }
    }
    order
}

/// Reads a `test` of `column`, such as `gte.7`, `in.1,2` or `is.null`.
fn condition(column: Expr, name: &str, test: &str, quota: &mut Quota) -> Result<Expr> {
    let invalid =
        |reason: &str| Error::new(Code::BadRequest, format!("the filter on \"{name}\" is not valid: {reason}"));
    let mut compare = |operator: &str, text: &str| {
        quota.spend_on_parsing(Cost::of_text(text.as_bytes(), column.ty()))?;
        let value = Expr::parse(text, unconstrained(column.ty()))?.with_known_scale();
        Expr::call(operator, vec![column.clone(), value])
    };
    let condition = match test.split_once('.') {
        Some(("eq", value)) => compare("=", value),
        Some(("ne", value)) => compare("<>", value),
        Some(("lt", value)) => compare("<", value),
        Some(("lte", value)) => compare("<=", value),
        Some(("gt", value)) => compare(">", value),
        Some(("gte", value)) => compare(">=", value),
        Some(("in", values)) => {
            values.split(',').map(|value| compare("=", value)).collect::<Result<Vec<_>>>().map(Expr::or)
        }
        Some(("is", "null")) => Ok(column.clone().test_null()),
        Some(("is", "not_null")) => Ok(!column.clone().test_null()),
        _ => {
            return Err(invalid("it has no operator")
                .with_hint("Begin it with eq., ne., lt., lte., gt., gte. or in., or write is.null or is.not_null."));
        }
    };
    condition.map_err(|error| if error.code == Code::TooLarge { error } else { invalid(&error.message) })
}

/// The condition that a row with these `columns` does not sort before `position` in `order`. A row at the position
/// meets it if it `is_inclusive`.
fn not_before(position: &[Value], order: &[SortKey], columns: &[Expr], is_inclusive: bool) -> Expr {
    let decide = |(value, key): (&Value, &SortKey)| {
        // Rows are sorted by their stored values, which these two types compare as they are.
        let ty = if columns[key.column].ty().layout() == Layout::Word { Type::Int8 } else { Type::Text };
        let column = columns[key.column].clone().relabel(ty);
        let literal = Expr::Literal(value.clone(), ty);
        let differs = !Expr::Call(Function::Same, vec![column.clone(), literal.clone()], Type::Bool);
        let is_after = match value {
            Value::Null => Expr::boolean(key.nulls_first),
            _ => {
                let beyond = column.compare(if key.descending { Comparison::Lt } else { Comparison::Gt }, literal);
                Expr::Coalesce(vec![beyond, Expr::boolean(!key.nulls_first)])
            }
        };
        (differs, is_after)
    };
    Expr::Case(position.iter().zip(order).map(decide).collect(), Box::new(Expr::boolean(is_inclusive))).fold()
}
