//! Binds the statements about roles, grants and tokens. The gateway checks whether the caller may run them.

use deltaflow_catalog::{Access, AccessEdit, Catalog, Edit, Item, Limits, Privilege, Role};
use deltaflow_model::{Code, CommitTime, Error, Field, Locale, Result, Type, Value, ValueRef};
use deltaflow_scalar::{Expr, text};
use itertools::Itertools;

use super::invalid;
use crate::parse::{AccessSyntax, GrantSyntax, Limit, Targets, TokenValidity};
use crate::{Issue, Statement, names, spans};

/// The maximum length of a token's name. Clients send it as the user name, so it has PostgreSQL's limit for those.
const MAX_NAME_BYTES: usize = 63;
/// The maximum number of tokens in one statement. Each takes up to a millisecond to create.
const MAX_TOKENS_AT_ONCE: usize = 10_000;

pub(crate) fn access(catalog: &Catalog, syntax: &AccessSyntax, now: CommitTime) -> Result<Statement> {
    let access = catalog.access();
    let set = |name: &str, role: Role| vec![AccessEdit::SetRole(name.into(), role.into())];
    let (tag, edits) = match syntax {
        AccessSyntax::CreateRole { name, if_not_exists, limits } => match access.has_role(name) {
            true if *if_not_exists => ("CREATE ROLE", Vec::new()),
            true => return Err(duplicate("role", name)),
            false => {
                let limits = limits.iter().fold(Limits::default(), Limit::set);
                ("CREATE ROLE", set(name, Role { limits, ..Role::default() }))
            }
        },
        AccessSyntax::AlterRole { name, limits } => {
            let role = role(access, name)?;
            ("ALTER ROLE", set(name, Role { limits: limits.iter().fold(role.limits, Limit::set), ..role }))
        }
        AccessSyntax::DropRole { name, if_exists: true, .. } if !access.has_role(name) => ("DROP ROLE", Vec::new()),
        AccessSyntax::DropRole { name, cascade, .. } => ("DROP ROLE", vec![drop_role(access, name, *cascade)?]),
        AccessSyntax::Grant(grant) => ("GRANT", regrant(catalog, grant, true)?),
        AccessSyntax::Revoke(grant) => ("REVOKE", regrant(catalog, grant, false)?),
        AccessSyntax::CreateTokens { names, role, or_replace, validity } => {
            let expires_at = validity.as_ref().map(|validity| expiry(validity, now, catalog.locale())).transpose()?;
            return issue(access, names, role, *or_replace, expires_at);
        }
        AccessSyntax::DropTokens { names, if_exists } => {
            // The error does not quote the name, since the user may have written the secret token in its place.
            // That is an error even with `IF EXISTS`, or the token would seem to have been revoked.
            let is_needed = |name: &str| !if_exists || name.contains('~');
            if let Some(place) = names.iter().position(|name| is_needed(name) && !access.tokens().contains_key(&**name))
            {
                let error =
                    Error::new(Code::UndefinedObject, format!("token {} of those named does not exist", place + 1));
                return Err(error.with_hint("A token's name is the part before its ~, and SHOW TOKENS lists them."));
            }
            let held = names.iter().filter(|name| access.tokens().contains_key(name.as_str()));
            ("DROP TOKEN", vec![AccessEdit::DropTokens(held.cloned().collect())])
        }
    };
    Ok(Statement::Define { tag, edits: edits.into_iter().map(Edit::Access).collect() })
}

impl Issue {
    /// The columns of the result of `CREATE TOKEN`, which is the only place where the tokens are ever shown.
    pub fn fields() -> Vec<Field> {
        ["name", "token"].map(|name| Field { name: name.into(), ty: Type::Text, nullable: false }).into()
    }
}

fn issue(
    access: &Access,
    names: &[String],
    role: &str,
    or_replace: bool,
    expires_at: Option<CommitTime>,
) -> Result<Statement> {
    if !access.has_role(role) {
        return Err(no_role(role));
    }
    if names.len() > MAX_TOKENS_AT_ONCE {
        let message = format!("one statement may create at most {MAX_TOKENS_AT_ONCE} tokens");
        return Err(Error::new(Code::TooLarge, message));
    }
    let is_plain = |sign: char| sign.is_ascii_alphanumeric() || "_-.".contains(sign);
    let is_fit = |name: &String| (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(is_plain);
    if !names.iter().all(|name| is_fit(name) && name != names::DATABASE) {
        return Err(invalid(format!(
            "a token's name has 1 to {MAX_NAME_BYTES} letters, digits, dots, dashes or underscores"
        ))
        .with_detail(format!("\"{}\" is taken by the server's own token.", names::DATABASE)));
    }
    let taken = names.iter().find(|name| !or_replace && access.tokens().contains_key(name.as_str()));
    match taken.or(names.iter().duplicates().next()) {
        Some(name) => Err(duplicate("token", name).with_hint("CREATE OR REPLACE TOKEN gives it a new secret.")),
        None => Ok(Statement::Issue(Issue { names: names.to_vec(), role: role.into(), expires_at })),
    }
}

/// The time at which a token that is created `now` expires.
fn expiry(validity: &TokenValidity, now: CommitTime, locale: &Locale) -> Result<CommitTime> {
    let micros = match validity {
        TokenValidity::For(span) => {
            spans::interval(span).ok_or_else(|| {
                invalid(format!("VALID FOR takes an interval, not \"{span}\""))
                    .with_hint("Give each number its unit, as in '90 days'.")
            })?;
            let start = Expr::Literal(now.as_event_time().0.into(), Type::TimestampTz);
            match Expr::call("+", vec![start, Expr::parse(span, Type::Interval)?])?.evaluate_constant()? {
                Value::Word(micros) => micros,
                _ => unreachable!("a timestamp is a word"),
            }
        }
        TokenValidity::Until(time) => {
            match text::LocalTime::of(locale).parse(time, Type::TimestampTz, &mut Vec::new())? {
                ValueRef::Word(micros) => micros,
                _ => unreachable!("a timestamp is a word"),
            }
        }
    };
    let expiry = u64::try_from(micros / 1000).ok().map(CommitTime).filter(|&expiry| expiry > now);
    expiry.ok_or_else(|| invalid("the token would have expired already"))
}

fn drop_role(access: &Access, name: &str, cascade: bool) -> Result<AccessEdit> {
    role(access, name)?;
    match access.tokens().values().find(|token| token.role == name && !cascade) {
        Some(token) => {
            Err(Error::new(Code::DependentObjects, format!("cannot drop role \"{name}\", which has tokens"))
                .with_detail(format!("Token \"{}\" acts for it.", token.name))
                .with_hint("Use DROP ROLE ... CASCADE to revoke them too."))
        }
        None => Ok(AccessEdit::DropRole(name.into())),
    }
}

/// The tables and views in these schemas, or in all schemas if none is listed.
fn items_in<'a>(catalog: &'a Catalog, schemas: &[String]) -> Result<impl Iterator<Item = &'a Item>> {
    let schemas: Vec<&str> = schemas.iter().map(|schema| names::schema_named(catalog, schema)).try_collect()?;
    let lasting = catalog.items().filter(|item| item.as_view().is_none_or(|view| !view.is_shadow()));
    let named = lasting.filter_map(|item| catalog.get(item.name()));
    Ok(named.filter(move |item| schemas.is_empty() || schemas.contains(&deltaflow_catalog::split_name(item.name()).0)))
}

fn regrant(
    catalog: &Catalog,
    GrantSyntax { privileges, on, roles }: &GrantSyntax,
    is_given: bool,
) -> Result<Vec<AccessEdit>> {
    let items: Vec<&Item> = match on {
        Targets::Named(listed) => {
            listed.iter().map(|it| names::look_up(catalog, &names::relation(catalog, it)?)).try_collect()?
        }
        // In PostgreSQL `ALL TABLES` includes views, so revoking less would leave access that the user meant to remove.
        Targets::AllTables(schemas) => {
            items_in(catalog, schemas)?.filter(|item| !applicable(item).is_empty()).collect()
        }
        Targets::AllMaterializedViews(schemas) => {
            items_in(catalog, schemas)?.filter(|item| item.as_view().is_some_and(|view| view.materialized)).collect()
        }
    };
    let asked = privileges.as_deref().unwrap_or(&Privilege::ALL);
    let fitting = |item| asked.iter().filter(move |privilege| applicable(item).contains(privilege));
    if let (Targets::Named(_), Some(item)) = (on, items.iter().find(|item| fitting(item).next().is_none())) {
        let message = format!("{} does not apply to {} \"{}\"", asked[0].name(), names::kind_of(item), item.name());
        return Err(Error::new(Code::WrongObjectType, message)
            .with_hint("Rows are written to tables, and read from tables and materialized views."));
    }
    let edit = |name: &String| {
        let before = role(catalog.access(), name)?;
        let mut role = before.clone();
        for item in &items {
            let held = role.grants.entry(item.name().into()).or_default();
            match is_given {
                true => held.extend(fitting(item)),
                false => held.retain(|privilege| !asked.contains(privilege)),
            }
        }
        role.follow_in_own_views(catalog, &before);
        Ok(AccessEdit::SetRole(name.clone(), role.into()))
    };
    roles.iter().map(edit).collect()
}

/// The privileges that can be granted on an item. A plain view has none: it is inlined into the query that reads it,
/// whose errors could then reveal rows that the view filters out.
fn applicable(item: &Item) -> &'static [Privilege] {
    match item {
        Item::Table(_) => &Privilege::ALL,
        Item::View(view) if view.materialized => &[Privilege::Select],
        Item::View(_) => &[],
    }
}

fn role(access: &Access, name: &str) -> Result<Role> {
    match access.roles().get(name) {
        Some(role) => Ok(Role::clone(role)),
        None if access.has_role(name) => Err(invalid(format!("role \"{name}\" is built in, and can't be changed"))),
        None => Err(no_role(name)),
    }
}

fn no_role(name: &str) -> Error {
    if name == "public" {
        return crate::errors::unsupported("the role PUBLIC").with_hint("Name each role.");
    }
    Error::new(Code::UndefinedObject, format!("role \"{name}\" does not exist"))
}

fn duplicate(kind: &str, name: &str) -> Error {
    Error::new(Code::DuplicateObject, format!("{kind} \"{name}\" already exists"))
}
