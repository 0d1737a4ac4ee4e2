//! Turns the filters, the order and the cursor of a request into a query, and the query's rows into a page.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Item, View};
use deltaflow_cluster::RowSet;
use deltaflow_codec::decode::Quota;
use deltaflow_ir::{Operator, Ranking, Relation, Window};
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Field, Layout, Result, SortKey, Table, Type, Value};
use deltaflow_scalar::postgres::unconstrained;
use deltaflow_scalar::stored_forms::has_adjacent_forms;
use deltaflow_scalar::{Comparison, Cost, Expr, Function, Map};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::cursor::{self, CursorKey, OrderHash, PageCursor, PagePlace, SentPlace};

/// The most bytes of values in a cursor, which has to fit in a URL.
const MAX_POSITION_BYTES: usize = 2 << 10;
/// The most that a page of several rows may take, since it is held in memory until it has been sent.
const MAX_PAGE_BYTES: usize = 64 << 20;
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
    /// The id that the table or view had when it was created, which outlasts replacements and new names.
    origin: u64,
    pub(super) fields: Vec<Field>,
    conditions: Vec<Expr>,
    /// The source's columns, followed by a sort key for each term of the order that stored values would get wrong.
    columns: Vec<Expr>,
    /// An order of `columns` in which only equal rows tie.
    pub(super) order: Vec<SortKey>,
    /// The order without sort keys, each column being compared as it is stored. It is the one that an index may have.
    stored_order: Vec<SortKey>,
    limit: Option<u64>,
    /// Where the last page ended.
    place: PagePlace,
    key: CursorKey,
}

impl PageRequest {
    /// Whether the request is for all the rows in their usual order.
    pub(crate) fn is_everything(&self) -> bool {
        self.filters.is_empty() && self.order.is_none() && self.limit.is_none() && self.cursor.is_none()
    }
}

impl PageQuery {
    /// Resolves a request for `view`, whose rows are in its own order unless the request gives another. Cursors are
    /// encrypted under `secret`.
    pub(crate) fn of_view(
        catalog: &Catalog,
        view: &View,
        request: &PageRequest,
        secret: &[u8],
        quota: Quota,
    ) -> Result<Self> {
        let source = Operator::View { id: view.id, types: view.relation.types().to_vec() }.into();
        let origin = catalog.origin(view.id).0;
        // A hidden value may come from the order of a view beneath, which can be replaced without a trace in this one.
        let has_hidden_columns = view.relation.width() > view.fields.len();
        let beneath = if has_hidden_columns { queries_beneath(catalog, view) } else { BTreeMap::new() };
        let columns = Vec::from_iter(view.fields.iter().map(|field| (&field.name, type_identity(field.ty))));
        let key = CursorKey::new(secret, &(origin, &view.sql, beneath, columns, &view.order, &request.order));
        Self::new(source, origin, &view.fields, &view.order, request, key, quota)
    }

    /// Resolves a request for `table`, whose rows are in the order of its key unless the request gives another.
    pub(crate) fn of_table(
        catalog: &Catalog,
        table: &Arc<Table>,
        request: &PageRequest,
        secret: &[u8],
        quota: Quota,
    ) -> Result<Self> {
        let order = Vec::from_iter(table.key.iter().map(|&column| SortKey::ascending(column)));
        let origin = catalog.table_origin(table.id).0;
        // Columns can swap their names, so the order that was asked for is taken by their positions.
        let fields = table.visible_fields();
        let asked = request.order.as_ref().map(|order| parse_terms(order, &fields)).transpose()?;
        let key = CursorKey::new(secret, &(origin, &order, asked));
        Self::new(Relation::of_visible_table(table), origin, &fields, &order, request, key, quota)
    }

    /// Parsing the values of the filters is charged to `quota`.
    fn new(
        source: Relation,
        origin: u64,
        fields: &[Field],
        usual_order: &[SortKey],
        request: &PageRequest,
        key: CursorKey,
        mut quota: Quota,
    ) -> Result<Self> {
        if request.filters.len() > MAX_FILTERS {
            return Err(Error::new(Code::BadRequest, format!("a read may have at most {MAX_FILTERS} filters")));
        }
        if request.cursor.is_some() && request.limit.is_none() {
            return Err(Error::new(Code::BadRequest, "a read that has a cursor needs a limit"));
        }
        let (stored_order, given_terms) = match &request.order {
            Some(order) => parse_order(order, fields, source.width())?,
            None => (SortKey::total(usual_order, source.width()), 0),
        };
        let mut columns = source.columns();
        let mut order = stored_order[..given_terms].to_vec();
        for (at, term) in order.iter_mut().enumerate() {
            let column = source.column(term.column);
            let sort_key = column.clone().canonical();
            // The forms of one value are next to each other, which is right unless a later term is to order them.
            let is_close_enough = at + 1 == given_terms && has_adjacent_forms(column.ty());
            if sort_key != column && !is_close_enough {
                term.column = columns.len();
                columns.push(sort_key);
            }
        }
        // Ties are broken in the stored order, so a column that a table gains comes after every term of a cursor.
        let order = SortKey::total(&[&order[..], &stored_order].concat(), columns.len());

        let filter = |(name, test): &(String, String)| {
            condition(source.column(column_named(fields, name)?), name, test, &mut quota)
        };
        let mut conditions: Vec<Expr> = request.filters.iter().map(filter).try_collect()?;
        let mut place = match request.cursor.as_ref().map(|cursor| &cursor.place) {
            None => PagePlace::default(),
            Some(SentPlace::Plain(place, hash)) if *hash != order_hash(place, &order, &source, origin, fields) => {
                return Err(cursor::lost());
            }
            Some(SentPlace::Plain(place, _)) if is_visible(place, &order, fields) => place.clone(),
            Some(SentPlace::Plain(..)) => return Err(cursor::invalid()),
            Some(SentPlace::Encrypted(bytes)) => key.decrypt(bytes)?,
        };
        let fits = |(value, term): (&Value, &SortKey)| {
            matches!(
                (value, columns[term.column].ty().layout()),
                (Value::Null, _) | (Value::Word(_), Layout::Word) | (Value::Bytes(_), Layout::Bytes)
            )
        };
        let is_valid = place.position.len() <= order.len() && place.position.iter().zip(&order).all(fits);
        if !is_valid || place.listed > cursor::MAX_LISTED {
            return Err(cursor::invalid());
        }
        // The place counts the copies of one whole row, which is null in the columns that its table has gained since.
        // A view that has been replaced may have any value in a new column, so there the place counts all that match it.
        if place.listed > 0 && place.digest.is_none() && matches!(source.operator(), Operator::Table(_)) {
            place.position.resize(order.len(), Value::Null);
        }
        if !place.position.is_empty() {
            conditions.push(not_before(&place.position, &order, &columns));
        }
        let fields = fields.to_vec();
        Ok(Self { source, origin, fields, conditions, columns, order, stored_order, limit: request.limit, place, key })
    }

    /// The query for the rows that the page [needs](Self::rows_needed).
    pub(super) fn relation(&self) -> Relation {
        first(self.with_sort_keys(self.passing()), &self.order, self.rows_needed())
    }

    /// A query that an index may serve: for the first rows in the stored order, which are `spare` more than the page
    /// needs. Those that it needs may yet be missing, unless [`Self::is_covered_by`] says otherwise.
    pub(super) fn stored_relation(&self, spare: usize) -> Relation {
        self.with_sort_keys(first(self.passing(), &self.stored_order, self.rows_needed().map(|it| it + spare)))
    }

    /// A position in the stored order before which the page has no row. It is empty for the first page.
    pub(super) fn stored_position(&self) -> Vec<Value> {
        let mut position = self.place.position.clone();
        let Some(terms) = self.shared_terms() else { return position };
        position.truncate(terms);
        // A sort key is the least of its value's forms. They differ in their last bytes, such as a numeric's scale.
        if let Some((Value::Bytes(bytes), term)) = position.iter_mut().zip(&self.order).next_back()
            && term.descending
            && term.column >= self.source.width()
        {
            if let Type::Numeric(_) = self.columns[term.column].ty() {
                bytes.truncate(bytes.len().saturating_sub(size_of::<u16>()));
            }
            bytes.extend([u8::MAX; size_of::<u128>()]);
        }
        position
    }

    /// Whether the page's order differs from the stored one.
    pub(super) fn has_sort_keys(&self) -> bool {
        self.columns.len() > self.source.width()
    }

    /// Whether the `rows` of [`Self::stored_relation`] include all that the page needs. They may have been cut off among
    /// those that tie with the last on the shared terms, so those do not count.
    pub(super) fn is_covered_by(&self, rows: &RowSet, spare: usize) -> bool {
        let (Some(terms), Some(needed)) = (self.shared_terms(), self.rows_needed()) else { return true };
        let rows = rows.to_chunk().sort(&self.order);
        if rows.diffs().iter().sum::<Diff>() < (needed + spare) as Diff {
            return true;
        }
        let last = self.values_of(&rows, rows.len() - 1);
        let before = (0..rows.len()).take_while(|&row| !self.is_at(&last[..terms], &rows, row));
        before.map(|row| rows.diffs()[row]).sum::<Diff>() >= needed as Diff
    }

    /// If the order has sort keys, how many of its first terms the stored order follows too.
    fn shared_terms(&self) -> Option<usize> {
        let at = self.order.iter().position(|term| term.column >= self.source.width())?;
        Some(at + usize::from(has_adjacent_forms(self.source.types()[self.stored_order[at].column])))
    }

    fn passing(&self) -> Relation {
        self.source.clone().filter(Expr::and(self.conditions.clone()))
    }

    fn with_sort_keys(&self, rows: Relation) -> Relation {
        if self.has_sort_keys() { rows.project(self.columns.clone()) } else { rows }
    }

    /// The query's conditions and sort keys, as a map of the source's rows.
    pub(super) fn filter(&self) -> Map {
        Map { filter: self.conditions.clone(), project: self.columns.clone() }
    }

    /// A field for each column of the query's rows, including those that clients do not see.
    pub(super) fn all_fields(&self) -> Vec<Field> {
        self.columns.iter().map(|column| Field { name: String::new(), ty: column.ty(), nullable: true }).collect()
    }

    /// How many rows it takes to make the page, if it has a limit: those from its position on that were listed before,
    /// its own, and one that shows whether another page follows.
    pub(super) fn rows_needed(&self) -> Option<usize> {
        Some(self.place.listed as usize + self.limit? as usize + 1)
    }

    /// Cuts the page out of the `sorted` rows that it needs, which were read at `time`. Also returns the cursor of the
    /// next. The rows that earlier pages have listed may be many, and are never held all at once.
    pub(super) fn cut(&self, sorted: &RowSet, time: CommitTime) -> Result<(Chunk, Option<PageCursor>)> {
        let PagePlace { position, listed, digest } = &self.place;
        if digest.is_some() && self.count_off(sorted, *listed as Diff, &[]) != (*listed, *digest) {
            return Err(cursor::lost());
        }
        // Count off the copies that earlier pages have listed, and then those of this page.
        let mut to_skip = *listed as Diff;
        let limit = self.limit.expect("only a page with a limit is cut") as Diff;
        let mut room = limit;
        let mut page_bytes = 0;
        let mut passed = 0;
        let mut following = None;
        let mut pieces = vec![Chunk::empty(&sorted.chunk().layouts())];
        for rows in sorted.stream() {
            let mut listed = Vec::with_capacity(rows.len());
            for (row, &copies) in rows.diffs().iter().enumerate() {
                let may_be_listed = digest.is_some() || self.is_at(position, &rows, row);
                let skipped = if may_be_listed { copies.min(to_skip) } else { 0 };
                let taken = (copies - skipped).min(room);
                to_skip -= skipped;
                room -= taken;
                passed += skipped + taken;
                if skipped + taken < copies && following.is_none() {
                    following = Some(self.values_of(&rows, row));
                }
                listed.push(taken);
            }
            let piece = rows.with_diffs(listed.clone()).filter(|row| listed[row] > 0);
            page_bytes += piece.value_bytes();
            pieces.extend(Some(piece).filter(|it| !it.is_empty()));
            if page_bytes > MAX_PAGE_BYTES && room + 1 < limit {
                let message = format!("the rows of a page may take at most {} MiB", MAX_PAGE_BYTES >> 20);
                return Err(Error::new(Code::TooLarge, message).with_hint("Ask for a smaller limit."));
            }
            if following.is_some() {
                break;
            }
        }
        let page = Chunk::concat(&pieces);
        let next = page.len().checked_sub(1).zip(following).map(|(last, following)| {
            let place = self.place_between(self.values_of(&page, last), following, sorted, passed);
            if !is_visible(&place, &self.order, &self.fields) || place.listed >= cursor::ENCRYPTED {
                return PageCursor { time, place: self.key.encrypt(&place) };
            }
            let hash = order_hash(&place, &self.order, &self.source, self.origin, &self.fields);
            PageCursor { time, place: SentPlace::Plain(place, hash) }
        });
        Ok((page, next))
    }

    /// The place after the first `passed` copies in `sorted`, given the values of the `last` of them and of the
    /// `following` one.
    fn place_between(&self, mut last: Vec<Value>, following: Vec<Value>, sorted: &RowSet, passed: Diff) -> PagePlace {
        let fitting = fitting_terms(&last);
        if fitting == last.len() {
            return PagePlace { listed: self.count_off(sorted, passed, &last).0, position: last, digest: None };
        }
        if let Some(position) = separator(&last, following, &self.order) {
            return PagePlace { position, listed: 0, digest: None };
        }
        // The two rows differ too late, if at all, so rows must be counted. Those before the old position were not read,
        // so the count cannot start at a shorter position that they share.
        last.truncate(fitting);
        let is_old = self.place.position.starts_with(&last);
        let (listed, digest) = self.count_off(sorted, passed, if is_old { &[] } else { &last });
        PagePlace { position: if is_old { self.place.position.clone() } else { last }, listed, digest }
    }

    /// The number of the rows at `position` among the first `copies` in `sorted`, and their digest. There is no digest
    /// if the position is that of one whole row.
    fn count_off(&self, sorted: &RowSet, mut copies: Diff, position: &[Value]) -> (u64, Option<u128>) {
        let mut count = 0;
        let mut digest = (position.len() < self.order.len()).then_some(0_u128);
        for rows in sorted.stream() {
            for (row, &diff) in rows.diffs().iter().enumerate() {
                let taken = diff.min(copies);
                copies -= taken;
                if taken > 0 && self.is_at(position, &rows, row) {
                    count += taken as u64;
                    if let Some(digest) = &mut digest {
                        let bytes = postcard::to_stdvec(&self.values_of(&rows, row)).expect("values are plain data");
                        *digest = digest.wrapping_add(xxh3_128(&bytes).wrapping_mul(taken as u128));
                    }
                }
            }
            if copies == 0 {
                break;
            }
        }
        (count, digest)
    }

    fn is_at(&self, position: &[Value], rows: &Chunk, row: usize) -> bool {
        position.iter().zip(&self.order).all(|(value, key)| rows.column(key.column).get(row) == value.as_ref())
    }

    /// The value of `row` in each term of the order.
    fn values_of(&self, rows: &Chunk, row: usize) -> Vec<Value> {
        self.order.iter().map(|key| rows.column(key.column).get(row).to_value()).collect()
    }
}

/// The first of `rows` in `order`, or all of them if there is no `limit`.
fn first(rows: Relation, order: &[SortKey], limit: Option<usize>) -> Relation {
    let Some(limit) = limit else { return rows };
    let window = Window { group: Vec::new(), order: order.to_vec(), ranking: Ranking::RowNumber };
    Operator::Top { input: rows, window, offset: 0, limit: Some(limit as u64) }.into()
}

/// Whether `place` says nothing but values of the visible `fields`.
fn is_visible(place: &PagePlace, order: &[SortKey], fields: &[Field]) -> bool {
    place.digest.is_none() && order.iter().take(place.position.len()).all(|term| term.column < fields.len())
}

/// Hashes what the values of `place` mean: whose columns they are of, and how those are sorted. Later terms of the order
/// do not count, so a place outlasts a new column. A table's columns keep their positions whatever they are called, but
/// those of a view that is replaced may not.
fn order_hash(place: &PagePlace, order: &[SortKey], source: &Relation, origin: u64, fields: &[Field]) -> OrderHash {
    let is_view = matches!(source.operator(), Operator::View { .. });
    let column = |field: &Field| (is_view.then(|| field.name.clone()), type_identity(field.ty));
    let terms = order.iter().take(place.position.len()).map(|term| (term, fields.get(term.column).map(column)));
    cursor::hash_order(&(origin, Vec::from_iter(terms)))
}

/// Tells types apart. An enum is the same type after it has gained labels, which leaves its stored values as they are.
fn type_identity(ty: Type) -> (String, Option<u64>) {
    (ty.to_string(), if let Type::Enum(labels) = ty.element().unwrap_or(ty) { Some(labels.id()) } else { None })
}

/// The text of each view that `view` reads, directly or not, by its name.
fn queries_beneath<'a>(catalog: &'a Catalog, view: &'a View) -> BTreeMap<&'a str, &'a str> {
    let mut queries = BTreeMap::new();
    let mut names = Vec::from_iter(&view.dependencies);
    while let Some(name) = names.pop() {
        if let Some(read) = catalog.get(name).and_then(Item::as_view)
            && queries.insert(name.as_str(), &*read.sql).is_none()
        {
            names.extend(&read.dependencies);
        }
    }
    queries
}

/// How many of the first `values` a cursor has room for.
fn fitting_terms(values: &[Value]) -> usize {
    let mut bytes = 0;
    let fits = |value: &&Value| {
        bytes += if let Value::Bytes(text) = value { text.len() } else { size_of::<i64>() };
        bytes <= MAX_POSITION_BYTES
    };
    values.iter().take_while(fits).count()
}

/// A position that fits in a cursor, and that sorts after the values `last` but not after the values `following`.
///
/// Between `(7, 'apple...', 1)` and `(7, 'apricot...', 2)`, it is `(7, 'apr')`.
fn separator(last: &[Value], mut following: Vec<Value>, order: &[SortKey]) -> Option<Vec<Value>> {
    let at = last.iter().zip(&following).position(|(last, following)| last != following)?;
    following.truncate(at + 1);
    if fitting_terms(&following) <= at
        && let Value::Bytes(bytes) = &mut following[at]
    {
        let other = if let Value::Bytes(other) = &last[at] { &other[..] } else { &[] };
        let kept = bytes.iter().zip(other).take_while(|(this, that)| this == that).count() + 1;
        // A prefix is less than the whole. In descending order it must be greater, which one more byte makes it.
        let greater = if order[at].descending { Some(bytes.get(kept)?.checked_add(1)?) } else { None };
        bytes.truncate(kept);
        bytes.extend(greater);
    }
    (fitting_terms(&following) > at).then_some(following)
}

fn column_named(fields: &[Field], name: &str) -> Result<usize> {
    let missing = || Error::new(Code::BadRequest, format!("there is no column \"{name}\""));
    fields.iter().position(|field| field.name == name).ok_or_else(missing)
}

/// Reads an order such as `at.desc,hub`. Ties are broken by the other columns in the direction of the first, so that an
/// index on the columns can be read from either end. Also returns how many of the terms were given.
fn parse_order(text: &str, fields: &[Field], width: usize) -> Result<(Vec<SortKey>, usize)> {
    let given = parse_terms(text, fields)?;
    let others = (0..width).map(|column| SortKey { column, ..given[0] });
    let order = SortKey::total(&Vec::from_iter(given.iter().copied().chain(others)), width);
    Ok((order, given.iter().unique_by(|term| term.column).count()))
}

fn parse_terms(text: &str, fields: &[Field]) -> Result<Vec<SortKey>> {
    let key = |column, descending| SortKey { column, descending, nulls_first: descending };
    let term = |term: &str| match term.strip_suffix(".desc") {
        Some(name) => Ok(key(column_named(fields, name)?, true)),
        None => Ok(key(column_named(fields, term.strip_suffix(".asc").unwrap_or(term))?, false)),
    };
    text.split(',').map(term).collect()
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

/// The condition that a row with these `columns` does not sort before `position` in `order`.
fn not_before(position: &[Value], order: &[SortKey], columns: &[Expr]) -> Expr {
    let decide = |(value, key): (&Value, &SortKey)| {
        // Rows are sorted by their stored values, which is how anything is compared with one of these two types.
        let column = columns[key.column].clone();
        let ty = if column.ty().layout() == Layout::Word { Type::Int8 } else { Type::Bytea };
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
    Expr::Case(position.iter().zip(order).map(decide).collect(), Box::new(Expr::boolean(true))).fold()
}
