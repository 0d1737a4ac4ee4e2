//! Binds a query: resolves its names, infers its types, and builds its relation.
//!
//! Expressions are bound in the order in which they occur, over [`Variable`]s. An aggregate, a window function or a
//! subquery cannot be computed from one row, so it is recorded, and a new variable takes its place in the expression.
//! The `SELECT` that owns it defines that variable at the right stage. Start reading at [`select`]. See
//! `journal/a-binder-of-our-own.md`.

mod aggregate;
mod array;
mod attach;
mod call;
mod clauses;
mod collation;
mod compare;
mod declared;
mod exclusion;
mod expr;
mod frame;
mod from;
mod group;
mod grouping_sets;
mod hypothetical;
mod input_order;
pub(crate) mod later_columns;
mod list;
mod operand;
mod order;
mod ordered_set;
mod outputs;
mod parameters;
mod query;
mod record;
mod recursive;
mod regression;
mod scope;
mod select;
mod series;
mod sets;
mod spread;
mod stored;
mod subquery;
mod system;
mod time_windows;
mod try_cast;
mod values;
mod window;
mod write;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

pub(crate) use collation::{collation_named, is_collatable};
use deltaflow_catalog::{ArchivedWindows, Catalog, KnownColumn};
use deltaflow_ir::Aggregate;
use deltaflow_model::{CommitTime, EnumType, Result, Table, Type, Value, ViewId};
use deltaflow_scalar::Expr;
use deltaflow_scalar::text::LocalTime;
pub(crate) use query::Query;
pub(crate) use write::Writing;

use self::collation::DerivedCollation;
use self::declared::DeclaredType;
use self::list::ListCall;
use self::scope::Scope;
use self::subquery::Subquery;
use self::time_windows::TimeWindows;
use self::window::WindowCall;
use crate::algebra::Variable;
use crate::errors::too_deep;
use crate::{Control, Settings};

/// How deeply the binder may recurse, and so how tall an expression may be.
const MAX_DEPTH: usize = 200;

/// Binds one statement. It must not be used again after an error.
pub(crate) struct Binder<'a> {
    pub catalog: &'a Catalog,
    pub parameters: QueryParameters<'a>,
    /// The time zone and the date order of the catalog's locale.
    times: LocalTime,
    /// The index of each parameter that occurs in the statement that is being described.
    used_parameters: BTreeSet<usize>,
    /// Those that are whole items of the select lists being bound, and have no type yet.
    bare_parameters: Vec<usize>,
    /// The expression that `now()` binds to.
    pub now: Expr,
    /// The expression that `statement_timestamp()` binds to.
    pub statement_time: Expr,
    /// The seed of the next random value.
    pub seed: Cell<u128>,
    /// The full name of each table and view that has been mentioned, by the parts of the name that was written.
    pub mentions: BTreeMap<Vec<String>, String>,
    /// The columns of each of those views, by its full name.
    pub view_columns: BTreeMap<String, Vec<KnownColumn>>,
    /// Each enum type that has been named, by the parts of the name that was written.
    pub named_types: BTreeMap<Vec<String>, &'static EnumType>,
    /// The time since which the tables of `EMIT FINAL` have had their limits.
    pub limits_since: Option<CommitTime>,
    /// If this is set, the columns that views have lost are read from made-up tables, which are listed here.
    pub lost_columns: Option<Vec<Arc<Table>>>,
    /// Whether whole rows get the columns that were added after the text was written.
    pub later_columns: later_columns::LaterColumns,
    /// The last name that was taken for a column's, and that no column has.
    pub missing_column: Cell<Option<String>>,
    /// The role that a live query is bound for.
    pub subscriber: Option<&'a str>,
    /// Whether the statement's result depends on the system catalog, as a cast to `regclass` does.
    pub reads_catalog: bool,
    /// Whether some query says `FOR UPDATE` or `FOR SHARE`.
    pub locks: bool,
    /// The session's settings. They are `None` for a view, which outlives the session and so may read neither them nor
    /// the system catalog.
    pub settings: Option<&'a Settings>,
    /// The changes to settings that the statement's calls of `set_config` ask for.
    pub assignments: Vec<Control>,
    /// The plain views whose text has been added to the statement's budget of work.
    inlined_views: BTreeSet<ViewId>,
    /// The relations of the system catalog that have been bound.
    system: BTreeMap<&'static str, Query>,
    /// The queries being bound, outermost first.
    levels: Vec<Level>,
    /// The `WITH` queries in scope, outermost first. Under `RECURSIVE`, a query is `None` until it has been bound.
    named_queries: Vec<(String, Option<Query>)>,
    variables: Vec<VariableFacts>,
    /// How many of the first `variables` stand for the parameters of a live query. No query defines those.
    parameter_variables: usize,
    subqueries: BTreeMap<Variable, Subquery>,
    /// The columns of the queries so far that were written as casts.
    cast_columns: HashMap<(deltaflow_ir::Relation, usize), DeclaredType>,
    /// The fields of each record that a set-returning function has made, and of each column that reads one.
    record_fields: HashMap<Expr, RecordFields>,
    /// The same for the columns of the queries so far.
    record_columns: HashMap<(deltaflow_ir::Relation, usize), RecordFields>,
    /// Whether the outermost query ends in an `EMIT FINAL` that is yet to be applied.
    emits_final: bool,
    /// Whether the outermost query is that of a plain view, and so becomes a part of its readers' queries.
    pub is_plain_view: bool,
    /// The windows that `EMIT FINAL` was applied to, if they are of a kind that can be archived.
    pub final_windows: Option<ArchivedWindows>,
    /// Those windows, of whatever kind.
    pub windows: Option<deltaflow_catalog::FinalWindows>,
    /// The collation that the operands so far have together, in the node of an expression that is being bound.
    derived: Cell<DerivedCollation>,
    depth: usize,
    /// The number of expression nodes copied so far for operands that are needed twice, as in `BETWEEN`.
    parts_copied: usize,
    /// Whether the padded side of each outer join gets a column that says if it has a row. That is only so once the
    /// statement has been found to need one.
    marks_rows: bool,
}

/// The name and the type of each field of a record.
pub(crate) type RecordFields = Vec<(String, Type)>;

/// What `$1`, `$2` and so on stand for.
pub(crate) enum QueryParameters<'a> {
    /// The statement is being described, so the parameters have no values, and their types are being inferred.
    Open(Vec<Option<Type>>),
    Given(&'a [(Value, Type)]),
    /// The arguments of the system function whose body is being bound.
    Arguments(Vec<Expr>),
}

/// One query among those that enclose an expression.
#[derive(Default)]
struct Level {
    scope: Scope,
    clause: Clause,
    aggregates: Vec<(Variable, Aggregate)>,
    /// Those of the `aggregates` that make a list of all their rows.
    lists: BTreeMap<Variable, ListCall>,
    /// The outputs that are casts, by their positions.
    cast_outputs: Vec<(usize, DeclaredType)>,
    /// The calls of `grouping`, each with its arguments.
    groupings: Vec<(Variable, Vec<Expr>)>,
    /// Whether the query has grouping sets, so that any expression may turn out to be a key that is null.
    has_sets: bool,
    /// The positions of the outputs that `GROUP BY` names.
    grouped_outputs: Vec<usize>,
    windows: Vec<WindowCall>,
    /// If the select list has set-returning functions: the variable that numbers their rows from 0, and the row count
    /// of each.
    series: Option<(Variable, Vec<Expr>)>,
    /// The `TUMBLE`, `HOP` and `SESSION` items in the query's `FROM`.
    time_windows: Vec<TimeWindows>,
    named_windows: Vec<(String, sqlparser::ast::WindowSpec)>,
    /// Random bytes from which `gen_random_uuid()` makes its results, if the level is computed once and before the log.
    entropy: Option<Expr>,
}

/// Where in its query an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Clause {
    /// The select list, `ORDER BY` or `DISTINCT ON`.
    Output,
    Having,
    #[default]
    From,
    On,
    Where,
    GroupBy,
    Filter,
    Window,
    Values,
    Limit,
    Set,
    Returning,
    Default,
}

/// What is known about a variable.
struct VariableFacts {
    nullable: bool,
    /// The position in `levels` of the query that defines it.
    level: usize,
    /// The variable's name in error messages.
    label: String,
}

impl<'a> Binder<'a> {
    pub(crate) fn new(catalog: &'a Catalog, parameters: QueryParameters<'a>) -> Self {
        Self {
            catalog,
            parameters,
            times: LocalTime::of(catalog.locale()),
            used_parameters: BTreeSet::new(),
            bare_parameters: Vec::new(),
            now: Expr::Now,
            statement_time: Expr::Now,
            seed: Cell::default(),
            mentions: BTreeMap::new(),
            view_columns: BTreeMap::new(),
            named_types: BTreeMap::new(),
            limits_since: None,
            lost_columns: None,
            later_columns: later_columns::LaterColumns::Hidden,
            missing_column: Cell::default(),
            subscriber: None,
            reads_catalog: false,
            locks: false,
            settings: None,
            assignments: Vec::new(),
            inlined_views: BTreeSet::new(),
            system: BTreeMap::new(),
            levels: Vec::new(),
            named_queries: Vec::new(),
            variables: Vec::new(),
            parameter_variables: 0,
            subqueries: BTreeMap::new(),
            cast_columns: HashMap::new(),
            record_fields: HashMap::new(),
            record_columns: HashMap::new(),
            emits_final: false,
            is_plain_view: false,
            final_windows: None,
            windows: None,
            derived: Cell::default(),
            depth: 0,
            parts_copied: 0,
            marks_rows: false,
        }
    }

    /// Returns a seed that no other value of the statement has. Random values are hashes of their seeds.
    fn next_seed(&self) -> u128 {
        self.seed.replace(self.seed.get().wrapping_add(1))
    }

    fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound within a query")
    }

    fn in_new_level<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(Level { clause, ..Level::default() });
        let bound = self.aside(bind)?;
        self.levels.pop();
        Ok(bound)
    }

    fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let enclosing = std::mem::replace(&mut self.level().clause, clause);
        let bound = bind(self)?;
        self.level().clause = enclosing;
        Ok(bound)
    }

    fn in_scope<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let enclosing = std::mem::replace(&mut self.level().scope, scope);
        let bound = bind(self)?;
        self.level().scope = enclosing;
        Ok(bound)
    }

    /// Runs `bind` one level deeper, unless that exceeds [`MAX_DEPTH`]. Every recursion over the syntax must go through
    /// this.
    fn deeper<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(too_deep());
        }
        self.depth += 1;
        let bound = bind(self);
        self.depth -= 1;
        bound
    }

    fn new_variable(&mut self, label: impl Into<String>, nullable: bool) -> Variable {
        self.variables.push(VariableFacts { nullable, level: self.levels.len() - 1, label: label.into() });
        Variable::nth(self.variables.len() - 1)
    }

    fn facts(&mut self, variable: Variable) -> &mut VariableFacts {
        &mut self.variables[variable.index()]
    }

    fn nullable(&self, expr: &Expr) -> bool {
        expr.nullable(&|column| {
            Variable::from_column(column).is_none_or(|named| self.variables[named.index()].nullable)
        })
    }
}

impl Level {
    /// Whether any of these variables stands for an aggregate or a `grouping` of this query.
    fn aggregates_any<'v>(&self, variables: impl IntoIterator<Item = &'v Variable>) -> bool {
        let own = || {
            self.aggregates
                .iter()
                .map(|(variable, _)| variable)
                .chain(self.groupings.iter().map(|(variable, _)| variable))
        };
        variables.into_iter().any(|variable| own().any(|own| own == variable))
    }
}

impl Clause {
    /// The clause's name in PostgreSQL's error messages.
    fn name(self) -> &'static str {
        match self {
            Self::Output => "the select list",
            Self::Having => "HAVING",
            Self::From => "FROM",
            Self::On => "JOIN conditions",
            Self::Where => "WHERE",
            Self::GroupBy => "GROUP BY",
            Self::Filter => "FILTER",
            Self::Window => "window definitions",
            Self::Values => "VALUES",
            Self::Limit => "LIMIT",
            Self::Set => "UPDATE",
            Self::Returning => "RETURNING",
            Self::Default => "DEFAULT expressions",
        }
    }
}
