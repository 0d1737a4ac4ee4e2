//! Binds a statement of any kind, by handing it to the module that knows that kind.

use std::collections::{BTreeSet, HashSet};
use std::mem::take;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_ir::Relation;
use deltaflow_model::{CommitTime, EnumType, Field, Result, Type, Value, ViewId};
use deltaflow_plan::check_cost;
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast;

use crate::algebra::limit_drift;
use crate::bind::{Binder, Query, QueryParameters, Writing};
use crate::errors::{refuse_any, unsupported};
use crate::parse::{AccessSyntax, Subject, Syntax};
use crate::{
    Control, CopyIn, Description, Invocation, Issue, Parsed, SelectSource, Settings, Spelling, Statement, Subscribed,
    WriteStatement, budget, define, live_query, names, show,
};

/// What binding a statement's queries has looked up in the catalog.
pub struct CatalogUse {
    /// The full names of the tables and views that they mention.
    pub mentions: BTreeSet<String>,
    /// The enum types that they name.
    pub types: Vec<&'static EnumType>,
    /// Whether they read the system catalog.
    pub reads_catalog: bool,
}

impl Parsed {
    /// Infers the types of the result's columns, and of the parameters that `declared` leaves open.
    pub fn describe(&self, settings: &Settings, catalog: &Catalog, declared: &[Option<Type>]) -> Result<Description> {
        self.with_syntax(0, |syntax| syntax.describe(settings, &settings.applied_to(catalog), declared))
    }

    /// Like [`Self::bind_in`], with the default settings.
    pub fn bind(&self, catalog: &Catalog, parameters: &[(Value, Type)], now: CommitTime) -> Result<Statement> {
        self.bind_in(&Settings::default(), catalog, parameters, now)
    }

    /// Binds the statement for a session with these `settings`.
    ///
    /// `now` is the value of `now()` in a statement that writes, and in a query that is answered without a dataflow. A
    /// statement is refused if the workers could not plan it at a bounded cost.
    pub fn bind_in(
        &self,
        settings: &Settings,
        catalog: &Catalog,
        parameters: &[(Value, Type)],
        now: CommitTime,
    ) -> Result<Statement> {
        Ok(self.bind_invoked(settings, catalog, parameters, Invocation::at(now))?.0)
    }

    /// Like [`Self::bind_in`], for a statement of a transaction. It also returns what was looked up.
    pub fn bind_invoked(
        &self,
        settings: &Settings,
        catalog: &Catalog,
        parameters: &[(Value, Type)],
        invocation: Invocation,
    ) -> Result<(Statement, CatalogUse)> {
        let catalog = &settings.applied_to(catalog);
        let bytes = |(value, _): &(Value, Type)| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 };
        self.with_syntax(parameters.iter().map(bytes).sum(), |syntax| {
            let (mut statement, used) = syntax.bind(settings, catalog, parameters, invocation)?;
            if used.reads_catalog {
                budget::add_system_catalog();
            }
            let fixes_now = invocation.fixes_now || matches!(statement, Statement::Write(_));
            match &mut statement {
                Statement::Select { source: SelectSource::Query { relation, .. }, .. }
                | Statement::CopyOut { source: SelectSource::Query { relation, .. }, .. }
                | Statement::Write(WriteStatement { source: SelectSource::Query { relation, .. }, .. }) => {
                    if fixes_now {
                        *relation = with_now(catalog, &used.mentions, relation, &timestamp(invocation.now));
                    }
                    check_cost(catalog, relation, Some(invocation.time))?;
                }
                Statement::Explain { relation, .. } => {
                    check_cost(catalog, relation, None)?;
                }
                _ => {}
            }
            Ok((statement, used))
        })
    }

    /// Binds a query for any values of its parameters, which have these `types`, by putting
    /// [placeholders](Expr::parameter) for them. Returns `None` if the statement is [not a query](Self::is_query), and
    /// fails if binding it takes one of the values. The names are those of the tables and views that it mentions.
    pub fn bind_generically(
        &self,
        settings: &Settings,
        catalog: &Catalog,
        types: &[Type],
    ) -> Result<Option<(Statement, BTreeSet<String>)>> {
        let catalog = &settings.applied_to(catalog);
        self.with_syntax(0, |syntax| {
            let Syntax::Standard(statement) = syntax else { return Ok(None) };
            let (ast::Statement::Query(query), true) = (&**statement, self.is_query()) else { return Ok(None) };
            let placeholders = (1..).zip(types).map(|(number, &ty)| Expr::parameter(number, ty)).collect();
            let mut binder = Binder::new(catalog, QueryParameters::Arguments(placeholders));
            binder.settings = Some(settings);
            let Query { relation, fields, order, .. } = binder.query(query)?;
            let relation = limit_drift(catalog, &relation);
            check_cost(catalog, &relation, None)?;
            let source = SelectSource::Query { relation, order };
            let statement = Statement::Select { fields, source, locks: binder.locks, assignments: binder.assignments };
            Ok(Some((statement, binder.mentions.into_values().collect())))
        })
    }
}

impl Syntax {
    fn describe(&self, settings: &Settings, catalog: &Catalog, declared: &[Option<Type>]) -> Result<Description> {
        let mut binder = Binder::new(catalog, QueryParameters::Open(declared.to_vec()));
        binder.settings = Some(settings);
        let one_line = |name: &str| Some(vec![Field { name: name.into(), ty: Type::Text, nullable: false }]);
        let fields = match self {
            Syntax::Standard(statement) => match (binder.writing(statement)?, &**statement) {
                (Some(writing), _) => writing.returning,
                (None, ast::Statement::Query(query)) => Some(binder.query(query)?.fields),
                (None, ast::Statement::CreateTable(ast::CreateTable { query: Some(query), .. })) => {
                    binder.query(query).map(|_| None)?
                }
                (None, _) => None,
            },
            Syntax::ExplainQuery { query, .. } => binder.query(query).map(|_| one_line("QUERY PLAN"))?,
            Syntax::SubscribeToQuery { query, .. } => {
                return Ok(Description { fields: None, ..live_query::describe(query, catalog, declared)? });
            }
            Syntax::Verify(_) => Some(Statement::verdict_fields()),
            Syntax::ListErrors(_) => Some(Statement::error_fields()),
            Syntax::ExplainView { .. } => one_line("QUERY PLAN"),
            Syntax::Connector(_)
            | Syntax::Object(_)
            | Syntax::CancelQuery(_)
            | Syntax::RestoreTable { .. }
            | Syntax::ResumeClock
            | Syntax::SuspendView(_)
            | Syntax::ResumeView(_)
            | Syntax::ReplanView(_) => None,
            Syntax::Purge { table, condition, .. } => binder.purge(table, condition).map(|_| None)?,
            Syntax::ListConnectors(kind) => Some(show::connector_fields(*kind)),
            Syntax::Operate(command) => command.fields(),
            Syntax::ListBackfills => Some(show::backfill_fields()),
            Syntax::List(listing) => Some(show::list(catalog, listing)?.fields),
            Syntax::Session(Control::Show(name)) => one_line(Settings::heading(name)),
            Syntax::Access(access) => matches!(access, AccessSyntax::CreateTokens { .. }).then(Issue::fields),
            Syntax::Session(_) | Syntax::Copy(_) | Syntax::Subscribe { .. } | Syntax::View(_) => None,
        };
        Ok(Description { parameters: binder.parameter_types()?, fields })
    }

    fn bind(
        &self,
        settings: &Settings,
        catalog: &Catalog,
        parameters: &[(Value, Type)],
        invocation: Invocation,
    ) -> Result<(Statement, CatalogUse)> {
        let mut binder = Binder::new(catalog, QueryParameters::Given(parameters));
        binder.settings = Some(settings);
        binder.seed.set(invocation.seed);
        let statement = self.bind_with(&mut binder, settings, parameters, invocation)?;
        if !binder.assignments.is_empty() {
            return Err(unsupported("set_config anywhere but as a whole column of a query"));
        }
        let mentions = binder.mentions.into_values().collect();
        let types = binder.named_types.into_values().collect();
        Ok((statement, CatalogUse { mentions, types, reads_catalog: binder.reads_catalog }))
    }

    fn bind_with(
        &self,
        binder: &mut Binder<'_>,
        settings: &Settings,
        parameters: &[(Value, Type)],
        Invocation { time, now, fixes_now, .. }: Invocation,
    ) -> Result<Statement> {
        let catalog = binder.catalog;
        let now = timestamp(now);
        let select = |query: Query, locks, assignments| {
            let source = SelectSource::of(&query, catalog, &now)?;
            Ok(Statement::Select { source, fields: query.fields, locks, assignments })
        };
        match self {
            Syntax::Standard(statement) => {
                binder.now = now.clone();
                binder.statement_time = timestamp(time);
                if let Some(Writing { table, verb, relation, order, returning }) = binder.writing(statement)? {
                    let source = SelectSource::of_write(&relation, order, catalog, &now)?;
                    return Ok(Statement::Write(WriteStatement {
                        table,
                        verb,
                        source,
                        returning,
                        locks: binder.locks,
                    }));
                }
                binder.now = Expr::Now;
                if !fixes_now || !matches!(**statement, ast::Statement::Query(_)) {
                    binder.statement_time = Expr::Now;
                }
                match &**statement {
                    ast::Statement::Query(syntax) => {
                        let query = binder.query(syntax)?;
                        // A call elsewhere, as under `CASE`, might not be reached, so it is left to be refused.
                        let are_columns = binder.assignments.len() == calls_of_set_config(syntax);
                        let assignments = if are_columns { take(&mut binder.assignments) } else { Vec::new() };
                        select(query, binder.locks, assignments)
                    }
                    ast::Statement::CreateTable(table) => define::create_table(binder, table),
                    other => definition(catalog, other),
                }
            }
            Syntax::Copy(copy) => match (&copy.subject, Spelling::of(copy)?) {
                (Subject::Into(table, columns), spelling) => {
                    CopyIn::bind(catalog, table, columns, spelling).map(Statement::CopyIn)
                }
                (Subject::OutOf(query), spelling) => {
                    let query = binder.query(query)?;
                    refuse_any(&[(binder.locks, "FOR UPDATE or FOR SHARE in COPY")])?;
                    Ok(Statement::CopyOut {
                        source: SelectSource::of(&query, catalog, &now)?,
                        fields: query.fields,
                        spelling,
                    })
                }
            },
            Syntax::Verify(name) => match names::look_up(catalog, &names::relation(catalog, name)?)? {
                Item::View(view) if view.materialized => Ok(Statement::Verify(view.id)),
                other => Err(names::wrong_kind(other, "materialized view")),
            },
            Syntax::ListErrors(name) => match names::look_up(catalog, &names::relation(catalog, name)?)? {
                Item::View(view) => Ok(Statement::ListErrors(view.id)),
                other => Err(names::wrong_kind(other, "view")),
            },
            Syntax::Purge { least, table, condition } => {
                binder.purge(table, condition).and_then(|purge| define::purge(catalog, purge, *least))
            }
            Syntax::RestoreTable { table, moment, into } => define::restore_table(catalog, table, moment, into),
            Syntax::ResumeClock => Ok(define::resume_clock()),
            &Syntax::CancelQuery(id) => define::cancel_query(catalog, id),
            Syntax::SuspendView(name) => define::suspend_view(catalog, name),
            Syntax::ResumeView(name) => define::resume_view(catalog, name),
            Syntax::ReplanView(name) => define::replan_view(catalog, name),
            Syntax::View(view) => define::create_view(catalog, view),
            Syntax::Subscribe { views, resuming, copy } => Ok(Statement::Subscribe {
                to: Subscribed::Views { ids: subscribed(catalog, views)?, is_all: views.is_empty() },
                resuming: *resuming,
                copy: *copy,
            }),
            Syntax::SubscribeToQuery { query, text, resuming, copy } => {
                let declared = Vec::from_iter(parameters.iter().map(|&(_, ty)| Some(ty)));
                let fields = live_query::describe(query, catalog, &declared)?.fields.unwrap_or_default();
                let to = Subscribed::Query {
                    text: text.clone(),
                    search_path: settings.search_path(),
                    locale: settings.locale(),
                    fields,
                };
                Ok(Statement::Subscribe { to, resuming: *resuming, copy: *copy })
            }
            Syntax::ExplainQuery { query, verbose, analyze } => Ok(Statement::Explain {
                relation: limit_drift(catalog, &binder.query(query)?.relation),
                is_query: true,
                verbose: *verbose,
                analyze: *analyze,
            }),
            Syntax::ExplainView { name, verbose, analyze } => Ok(Statement::Explain {
                relation: definition_of(catalog, name)?,
                is_query: false,
                verbose: *verbose,
                analyze: *analyze,
            }),
            Syntax::Object(object) => define::object(catalog, object, time),
            Syntax::Access(access) => define::access(catalog, access, time),
            Syntax::Connector(statement) => define::connector(catalog, statement, time),
            &Syntax::ListConnectors(kind) => {
                Ok(Statement::ListConnectors { kind, fields: show::connector_fields(kind) })
            }
            Syntax::Operate(command) => Ok(Statement::Operate(command.clone())),
            Syntax::ListBackfills => Ok(Statement::ListBackfills(show::backfill_fields())),
            Syntax::List(listing) => select(show::list(catalog, listing)?, false, Vec::new()),
            Syntax::Session(session) => Ok(Statement::Session(session.clone())),
        }
    }
}

fn timestamp(time: CommitTime) -> Expr {
    Expr::Literal(time.as_event_time().0.into(), Type::TimestampTz)
}

/// Puts `now` in place of each `now()` in `relation`, which includes those of the plain views that it reads.
///
/// A view with `EMIT FINAL` and an archive's view are left as they are, among those that the query `mentions` and beneath
/// them. They ask the clock which rows have expired, and that is decided at the time of each read.
fn with_now(catalog: &Catalog, mentions: &BTreeSet<String>, relation: &Relation, now: &Expr) -> Relation {
    let mut of_expiry = HashSet::new();
    let mut seen = BTreeSet::new();
    let mut names = Vec::from_iter(mentions);
    while let Some(name) = names.pop() {
        match catalog.get(name).and_then(Item::as_view).filter(|view| !view.materialized && seen.insert(view.id)) {
            Some(view) if view.is_final() || view.is_archive_union() => of_expiry.extend(view.relation.parts()),
            view => names.extend(view.into_iter().flat_map(|view| &view.dependencies)),
        }
    }
    relation.rewrite(|part, mut operator| {
        if !of_expiry.contains(part) {
            operator.exprs_mut().into_iter().for_each(|expr| expr.replace_now(now));
        }
        operator.into()
    })
}

/// The number of a query's columns that are a call of `set_config` and nothing else.
fn calls_of_set_config(query: &ast::Query) -> usize {
    use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
    let ast::SetExpr::Select(select) = &*query.body else { return 0 };
    let is_call = |item: &&ast::SelectItem| match item {
        UnnamedExpr(ast::Expr::Function(call)) | ExprWithAlias { expr: ast::Expr::Function(call), .. } => {
            names::builtin(&call.name) == "set_config"
        }
        _ => false,
    };
    select.projection.iter().filter(is_call).count()
}

fn definition(catalog: &Catalog, statement: &ast::Statement) -> Result<Statement> {
    match statement {
        ast::Statement::AlterTable(table) => define::alter_table(catalog, table),
        ast::Statement::Drop { object_type: ast::ObjectType::Index, names, if_exists, .. } => {
            define::drop_index(catalog, names, *if_exists)
        }
        ast::Statement::Drop { object_type, names, if_exists, cascade, .. } => {
            define::drop(catalog, *object_type, names, *if_exists, *cascade)
        }
        ast::Statement::CreateIndex(index) => define::create_index(catalog, index),
        other => Err(unsupported(format_args!("{} ...", other.to_string().split(' ').take(2).join(" ")))),
    }
}

fn subscribed(catalog: &Catalog, views: &[ast::ObjectName]) -> Result<Vec<ViewId>> {
    if views.is_empty() {
        return Ok(catalog.materialized_views().filter(|view| !view.is_shadow()).map(|view| view.id).collect());
    }
    let id = |name| match names::look_up(catalog, &names::relation(catalog, name)?)? {
        Item::View(view) if view.materialized => Ok(view.id),
        other => Err(names::wrong_kind(other, "materialized view")
            .with_hint("Subscribe to a query instead, as in SUBSCRIBE (SELECT ... FROM ...).")),
    };
    Ok(views.iter().map(id).collect::<Result<Vec<_>>>()?.into_iter().unique().collect())
}

fn definition_of(catalog: &Catalog, name: &ast::ObjectName) -> Result<Relation> {
    let item = names::look_up(catalog, &names::relation(catalog, name)?)?;
    let view = item.as_view().ok_or_else(|| names::wrong_kind(item, "view"))?;
    budget::add_view(catalog, view, &mut BTreeSet::new());
    Ok(view.relation.clone())
}
