//! Lowers `GROUP BY`. The plan has one `Sum` for all the plain sums, one more for each `DISTINCT` argument, and a `Top`
//! for each minimum or maximum, and a `Percentiles` for all those of one argument. Each of these has a row for every
//! group, and they are joined on the keys.

mod copies;
mod early;
mod measures;

use deltaflow_ir::{Aggregate, AggregateFunction, JoinKind, Node, Ranking, Relation, Window};
use deltaflow_model::{SortKey, Type, Value};
use deltaflow_scalar::{Expr, INTEGER_SUM_TYPE, Map};

pub use self::measures::aggregate_over_frame;
use self::measures::decompose;
pub(super) use self::measures::{Measure, MeasureKind};
use crate::clock::Bound;
use crate::exprs::{case, conjuncts, inline, inline_map, intern};
use crate::lower::context::Lowering;
use crate::lower::dimensions::Reader;
use crate::lower::join::Key;
use crate::lower::request::{Needed, columns_read, take_filters};
use crate::lower::stream::Stream;

/// The positions of some measures, and a stream of the keys followed by the values of those measures.
type Piece = (Vec<usize>, Stream);

impl Lowering<'_> {
    pub(super) fn lower_aggregate(
        &mut self,
        input: &Relation,
        keys: &[usize],
        calls: &[Aggregate],
        mut request: Map,
    ) -> Stream {
        let key_exprs: Vec<Expr> = keys.iter().map(|&key| input.column(key)).collect();

        // Push filters on the keys below the grouping, with two exceptions. Without keys there is a row even for no
        // input, so nothing may be pushed. A filter that waits for a future time stays above, since there are fewer
        // groups to hold back than rows.
        let waits = request.filter.iter().any(|term| matches!(Bound::of(term), Some(Bound::From(_))));
        let on_keys = if keys.is_empty() || waits {
            Vec::new()
        } else {
            take_filters(&mut request, |column| column < keys.len())
        };
        let filter = conjuncts(on_keys.iter().map(|term| inline(term, &key_exprs)));

        // Decompose the calls that are read into measures.
        let needed = Needed::new(columns_read(&request).into_iter().chain(0..keys.len()).collect());
        let calls: Vec<Aggregate> =
            needed.0[keys.len()..].iter().map(|column| calls[column - keys.len()].clone()).collect();
        let sums_words = |call: &Aggregate| {
            call.function == AggregateFunction::Sum && matches!(call.argument.ty(), Type::Int2 | Type::Int4)
        };
        let widens = calls.iter().any(sums_words) && self.may_be_multiplied(input);
        let (measures, results) = decompose(&calls, keys.len(), widens);
        let arguments = measures.iter().map(|measure| measure.distinct.as_ref().unwrap_or(&measure.of).clone());
        let wanted = Map { filter, project: key_exprs.into_iter().chain(arguments).collect() };

        // Compute the measures for each group, and then the calls' results from the measures.
        let mut groups = self.lower_for_reader(input, wanted, Reader::Groups(&measures));
        if keys.is_empty() {
            groups = self.or_nulls(groups);
        }
        let columns: Vec<Expr> = (0..keys.len()).map(|key| groups.column(key)).chain(results).collect();
        self.apply(groups, inline_map(&needed.relocate_map(&request), &columns))
    }

    /// Groups `rows`, which have the keys followed by an argument for each measure. The result has the keys followed by
    /// the value of each measure.
    pub(super) fn reduce(&mut self, rows: &Stream, measures: &[Measure]) -> Stream {
        debug_assert!(rows.width() >= measures.len(), "each measure has an argument");
        let width = rows.width() - measures.len();
        if self.is_reduced(rows, measures) {
            return rows.clone();
        }
        let has_extremes = measures.iter().any(Measure::is_extreme);
        let rows = &if has_extremes { self.with_window_time(rows) } else { rows.clone() };

        // Sort the keys, so that the same grouping is the same node in whatever order the query lists them.
        let mut keys = rows.map.project[..width].to_vec();
        keys.sort();
        keys.dedup();
        let arguments = &rows.map.project[width..];
        let keyed = |extra: Vec<Expr>| rows.with_project([keys.clone(), extra].concat());

        // Plan one piece for each set of measures that a single node can keep.
        let mut pieces: Vec<Piece> = Vec::new();
        for positions in partition(measures, arguments) {
            let first = &measures[positions[0]];
            let argument = arguments[positions[0]].clone();
            let values = match (first.kind, &first.distinct) {
                (MeasureKind::Sum, None) => {
                    self.sum(&keyed(positions.iter().map(|&at| arguments[at].clone()).collect()), keys.len())
                }
                (_, Some(_)) => {
                    let shared: Vec<_> =
                        positions.iter().map(|&at| Measure { distinct: None, ..measures[at].clone() }).collect();
                    self.reduce_distinct(keyed(vec![argument]), &shared)
                }
                (MeasureKind::List, None) => {
                    let input = self.gather(&keyed(vec![argument.clone()]), &Vec::from_iter(0..keys.len()));
                    let lists = self.add(Node::List { input });
                    Stream::of(lists, &keyed(vec![argument]).types())
                        .select((0..keys.len()).chain(positions.iter().map(|_| keys.len())))
                }
                (MeasureKind::Percentile(_), None) => {
                    let percentile =
                        |&at: &usize| if let MeasureKind::Percentile(it) = measures[at].kind { Some(it) } else { None };
                    let percentiles = positions.iter().filter_map(percentile).collect();
                    let input = self.gather(&keyed(vec![argument.clone()]), &Vec::from_iter(0..keys.len()));
                    let node = self.add(Node::Percentiles { input, percentiles });
                    Stream::of(node, &keyed(vec![argument; positions.len()]).types())
                }
                (MeasureKind::Mode { descending }, None) => {
                    let modes = self.most_frequent(&keyed(vec![argument]), descending);
                    modes.select((0..keys.len()).chain(positions.iter().map(|_| keys.len())))
                }
                (kind, None) => {
                    let window = Window::extreme((0..keys.len()).collect(), keys.len(), kind == MeasureKind::Greatest);
                    let best = self.top(&keyed(vec![argument]), &window, 1);
                    best.select((0..keys.len()).chain(positions.iter().map(|_| keys.len())))
                }
            };
            pieces.push((positions, values));
        }

        // Join the pieces on the keys. Without any measures, the groups are the distinct keys.
        let (order, joined) = match pieces.into_iter().reduce(|a, b| self.join_pieces(a, b, keys.len())) {
            Some(all) => all,
            None => (Vec::new(), self.distinct(keyed(Vec::new()))),
        };

        // Restore the caller's order of keys and measures.
        let key_columns = rows.map.project[..width].iter().map(|key| keys.partition_point(|other| other < key));
        let order = Needed(order);
        joined.select(key_columns.chain((0..measures.len()).map(|at| keys.len() + order.position(at))))
    }

    /// Whether each group of `rows` has one row, whose arguments already are the values of the `measures`.
    fn is_reduced(&self, rows: &Stream, measures: &[Measure]) -> bool {
        let columns = rows.columns();
        let (keys, arguments) = columns.split_at(rows.width() - measures.len());
        let is_its_value = |(measure, argument): (&Measure, &Expr)| match measure.kind {
            _ if measure.distinct.is_some() => false,
            MeasureKind::Sum => {
                matches!(argument.ty(), Type::Int8 | Type::Numeric(_)) && !self.is_nullable(rows, argument)
            }
            MeasureKind::Least | MeasureKind::Greatest => true,
            MeasureKind::List | MeasureKind::Percentile(_) | MeasureKind::Mode { .. } => false,
        };
        !rows.map.can_fail() && self.is_unique_on(rows, keys) && measures.iter().zip(arguments).all(is_its_value)
    }

    /// The most frequent value of the last column of `rows`, for each combination of the other columns. It counts each
    /// value, and keeps the top one by its count.
    fn most_frequent(&mut self, rows: &Stream, descending: bool) -> Stream {
        let keys = rows.width() - 1;
        let value = rows.column(keys);
        let measure = |kind, of: &Expr| Measure { kind, of: of.clone(), distinct: None };

        // Nulls count for nothing, so null wins only in a group without values. Equal values may differ in form, as 1.5
        // and 1.50 do, and then the least form stands for them.
        let weight = case(value.clone().test_null(), Expr::bigint(0), Expr::bigint(1));
        let mut measures = vec![measure(MeasureKind::Sum, &weight)];
        let canonical = value.clone().canonical();
        measures.extend((canonical != value).then(|| measure(MeasureKind::Least, &value)));
        let shown = if measures.len() > 1 { keys + 2 } else { keys };
        let mut columns = rows.columns();
        columns[keys] = canonical;
        columns.extend(measures.iter().map(|measure| measure.of.clone()));
        let arguments = self.project(rows.clone(), columns);
        let counts = self.reduce(&arguments, &measures);

        let by = |column, descending| SortKey { column, descending, nulls_first: false };
        let order = vec![by(keys + 1, true), by(keys, descending)];
        let window = Window { group: (0..keys).collect(), order, ranking: Ranking::RowNumber };
        self.top(&counts, &window, 1).select((0..keys).chain([shown]))
    }

    /// Computes `measures` over the distinct values of the last column of `rows`. The other columns are the keys.
    fn reduce_distinct(&mut self, rows: Stream, measures: &[Measure]) -> Stream {
        let keys = rows.width() - 1;
        let argument = &rows.map.project[keys];
        // Of equal intervals, such as a month and 30 days, one stands for all.
        let values = if argument.ty() == Type::Interval && argument.clone().canonical() != *argument {
            let columns = [&rows.map.project[..], &[argument.clone().canonical()]].concat();
            let window = Window::extreme((0..keys).chain([keys + 1]).collect(), keys, false);
            self.top(&rows.with_project(columns), &window, 1).select(0..=keys)
        } else {
            self.distinct(rows)
        };
        let mut project = values.columns();
        let value = project.split_off(project.len() - 1);
        project.extend(measures.iter().map(|measure| inline(&measure.of, &value)));
        let arguments = self.project(values, project);
        self.reduce(&arguments, measures)
    }

    fn join_pieces(&mut self, (left_order, left): Piece, (right_order, right): Piece, keys: usize) -> Piece {
        let split = left.width();
        let on = Key::leading(&left, keys);
        let joined = self.join(left, right, on, JoinKind::Inner);
        ([left_order, right_order].concat(), joined.select((0..split).chain(split + keys..joined.width())))
    }

    /// Groups by the first `keys` columns, and sums each other column. A sum of the constant 1 uses the node's row
    /// count.
    fn sum(&mut self, rows: &Stream, keys: usize) -> Stream {
        self.group_where_partitioned(rows, &Vec::from_iter(0..keys), |this, rows| this.add_sum(rows, keys))
    }

    fn add_sum(&mut self, rows: &Stream, keys: usize) -> Stream {
        let mut stored = Vec::new();
        let mut summed = rows.map.project[keys..].to_vec();
        let mut project: Vec<Expr> = rows.map.project[..keys]
            .iter()
            .map(|key| Expr::Column(intern(&mut stored, key.clone()), key.ty()))
            .collect();
        let count = stored.len();
        summed.retain(|value| *value != Expr::bigint(1));
        // An integer that is summed as a numeric is left as a word for the node to widen. Such columns come last.
        summed.sort_by(|a, b| (a.widened_integer().is_some(), a).cmp(&(b.widened_integer().is_some(), b)));
        summed.dedup();
        project.extend(rows.map.project[keys..].iter().map(|value| {
            let column = summed.iter().position(|known| known == value).map_or(count, |at| count + 1 + at);
            match value.ty() {
                _ if value.widened_integer().is_some() => Expr::Column(column, INTEGER_SUM_TYPE),
                Type::Numeric(_) => Expr::Column(column, Type::Numeric(None)),
                _ => Expr::Column(column, Type::Int8),
            }
        }));
        let widened = summed.iter().filter_map(Expr::widened_integer).count();
        stored.extend(summed.iter().map(|value| value.widened_integer().unwrap_or(value).clone()));
        let input = self.gather_partial_sums(&rows.with_project(stored), &Vec::from_iter(0..count));
        Stream { node: self.add(Node::Sum { input, keys: count, widened }), map: Map { filter: Vec::new(), project } }
    }

    /// The single row of `row`, or a row of nulls if it is empty. Nulls sort last, so a top 1 prefers the real row.
    fn or_nulls(&mut self, row: Stream) -> Stream {
        let nulls = self.constant(&row.types(), vec![vec![Value::Null; row.width()]]);
        let both = self.union(vec![row, nulls]);
        self.top(&both, &Window { group: Vec::new(), order: Vec::new(), ranking: Ranking::RowNumber }, 1)
    }
}

/// What a node keeps, by which the measures that can share one are recognized.
#[derive(PartialEq)]
enum MeasureKeeper<'a> {
    Sums,
    OverDistinct(&'a Expr),
    Percentiles(&'a Expr),
    Single(MeasureKind, &'a Expr),
}

/// Groups the positions of the measures that one node can keep: all plain sums, all those of one `DISTINCT` argument,
/// or all percentiles of one argument.
fn partition(measures: &[Measure], arguments: &[Expr]) -> Vec<Vec<usize>> {
    let mut keepers = Vec::new();
    let mut positions = Vec::new();
    for (at, measure) in measures.iter().enumerate() {
        let keeper = match (measure.kind, &measure.distinct) {
            (_, Some(_)) => MeasureKeeper::OverDistinct(&arguments[at]),
            (MeasureKind::Sum, None) => MeasureKeeper::Sums,
            (MeasureKind::Percentile(_), None) => MeasureKeeper::Percentiles(&arguments[at]),
            (kind, None) => MeasureKeeper::Single(kind, &arguments[at]),
        };
        let keeper = intern(&mut keepers, keeper);
        positions.resize(keepers.len(), Vec::new());
        positions[keeper].push(at);
    }
    positions
}
