//! The extended protocol: statements that are prepared once, and portals that give them parameters.
//!
//! A prepared statement keeps its text's syntax tree and is bound anew for each run, so it follows the catalog. Only a
//! lookup keeps its plan, for as long as the catalog stays the same.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_codec::decode::QUICK_TEXT_BYTES;
use deltaflow_model::{Code, Error, Field, Result, Type, Value};
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::EmptyQueryResponse;

use super::connection::Connection;
use super::portal::{Portal, PortalLifetime, Prepared, Stage};
use super::rows::Formats;
use super::socket::Stop;
use super::{subscribe, types};
use crate::Gateway;
use crate::access::ReadGrants;
use crate::session::{Block, SqlSession, StatementCall, aborted, check_name};

/// How many statements a connection may prepare beyond its role's limit. JDBC gives names to `COMMIT` and `ROLLBACK`.
const MAX_BEYOND_LIMIT: usize = 8;
/// The most prepared statements that one connection may hold, and also the most portals.
const MAX_NAMES: usize = 10_000;
/// The error of a prepared statement whose columns have changed.
pub(super) const CHANGED_RESULT: &str = "cached plan must not change result type";

impl Connection {
    pub(super) async fn prepare(&mut self, message: Parse) -> Result<(), Stop> {
        // A `Bind` that follows a failed `Parse` must not find the statement before it.
        match message.name.as_deref().unwrap_or_default() {
            "" => drop(self.statements.remove("")),
            name if self.statements.contains_key(name) => {
                return Err(Error::new(
                    Code::DuplicateStatement,
                    format!("prepared statement \"{name}\" already exists"),
                )
                .into());
            }
            _ => self.gateway.check_room_to_keep(&self.session.caller, self.statements.len())?,
        }
        let declared: Vec<_> = message.type_oids.iter().map(|&oid| types::from_oid(oid)).collect::<Result<_>>()?;
        let prepared = match &self.session.parse(message.query).await?[..] {
            [] => Prepared { call: None, parameters: Vec::new(), columns: None },
            [call @ StatementCall { parsed, .. }] => {
                let beyond_limit = self.statements.values().flat_map(|it| &it.call).filter(|it| it.is_beyond_limit());
                if call.is_beyond_limit() && beyond_limit.count() >= MAX_BEYOND_LIMIT {
                    call.check_keepable(message.name.as_deref())?;
                }
                let description = self.session.describe(parsed.clone(), declared).await?;
                let subscribe = self.session.subscription(call, &description.parameters).await?;
                let columns = subscribe.map_or(description.fields, |subscribe| subscribe::columns(&subscribe));
                let columns = columns.filter(|_| parsed.declared_cursor().is_none()).map(Arc::from);
                let columns = columns.or_else(|| Some(self.fetched(call)?.0));
                let call =
                    self.session.with_columns(call.clone().prepared(), columns.as_deref().unwrap_or_default())?;
                Prepared { call: Some(call), parameters: description.parameters, columns }
            }
            _ => {
                return Err(
                    Error::new(Code::Syntax, "cannot insert multiple commands into a prepared statement").into()
                );
            }
        };
        keep(&mut self.statements, message.name, prepared)?;
        self.queue(Backend::ParseComplete(ParseComplete::new())).await
    }

    pub(super) async fn bind(&mut self, message: Bind) -> Result<(), Stop> {
        let statement = find(&mut self.statements, "prepared statement", message.statement_name.as_deref())?;
        let given = message.parameters.len();
        let wanted = statement.parameters.len();
        if given != wanted {
            let message = format!("bind message supplies {given} parameters, but the statement requires {wanted}");
            return Err(Error::new(Code::BadRequest, message).into());
        }
        let formats = Formats::new(&message.parameter_format_codes, given)?;
        let mut decoded =
            decode(&self.gateway, &self.session, &message.parameters, &statement.parameters, &formats).await;
        // An enum may have gained the label since the statement was prepared.
        if decoded.is_err()
            && statement.parameters.iter().any(|ty| ty.enum_type().is_some())
            && let Some(call) = &statement.call
        {
            let declared = statement.parameters.iter().map(|&ty| ty.enum_type().is_none().then_some(ty)).collect();
            let types = self.session.describe(call.parsed.clone(), declared).await?.parameters;
            if types.iter().map(|&ty| types::oid(ty)).eq(statement.parameters.iter().map(|&ty| types::oid(ty))) {
                decoded = decode(&self.gateway, &self.session, &message.parameters, &types, &formats).await;
                statement.parameters = types;
            }
        }
        let parameters = decoded?;
        let call = statement.call.clone().map(|call| self.session.with_parameters(call, parameters));
        let call = call.transpose()?;
        call.iter().try_for_each(|call| call.check_keepable(message.portal_name.as_deref()))?;
        let stage = call.map_or(Stage::Empty, Stage::Bound);
        let columns = statement.columns.clone();
        let formats = Formats::new(&message.result_column_format_codes, columns.as_deref().map_or(0, <[_]>::len))?;
        let lifetime = PortalLifetime::Transaction;
        let savepoints_made = self.session.savepoints_made;
        let portal =
            Portal { columns, formats, stage, room: None, lifetime, savepoints_made, grants: ReadGrants::default() };
        // A named portal of a query is a cursor, which must not see the statements that come before its first fetch.
        let is_cursor = matches!(&portal.stage, Stage::Bound(call) if call.parsed.is_query() && call.parsed.declared_cursor().is_none());
        keep(&mut self.portals, message.portal_name.clone(), portal)?;
        if is_cursor && message.portal_name.is_some() {
            self.start(message.portal_name.as_deref()).await?;
        }
        self.queue(Backend::BindComplete(BindComplete::new())).await
    }

    pub(super) async fn describe(&mut self, message: Describe) -> Result<(), Stop> {
        let (columns, formats) = if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let statement = find(&mut self.statements, "prepared statement", message.name.as_deref())?;
            let oids = statement.parameters.iter().map(|&ty| types::oid(ty)).collect();
            let columns = statement.columns.clone();
            self.queue(Backend::ParameterDescription(ParameterDescription::new(oids))).await?;
            (columns, Formats::default())
        } else {
            let portal = find(&mut self.portals, "portal", message.name.as_deref())?;
            (portal.columns.clone(), portal.formats.clone())
        };
        self.queue(columns.map_or(Backend::NoData(NoData::new()), |columns| formats.describe(&columns))).await
    }

    pub(super) async fn execute(&mut self, message: Execute) -> Result<(), Stop> {
        let portal = find(&mut self.portals, "portal", message.name.as_deref())?;
        if self.session.block() == Block::Failed && matches!(portal.stage, Stage::Listing(_)) {
            return Err(aborted().into());
        }
        match portal.stage {
            Stage::Empty => return self.queue(Backend::EmptyQueryResponse(EmptyQueryResponse::new())).await,
            Stage::Done => return Err(Error::new(Code::BadRequest, "the portal has been run already").into()),
            Stage::Listing(_) => {
                // A revoked token's connection stays open for as long as it is owed new secrets.
                self.gateway.rights(&self.session.caller)?;
                self.gateway.check_grants(&self.session.caller, &portal.grants)?;
            }
            Stage::Bound(_) => self.start(message.name.as_deref()).await?,
        }
        // A statement that has no rows may have closed its own portal, as `COMMIT` does.
        let portal = self.portals.get_mut(message.name.as_deref().unwrap_or_default());
        if let Some(Stage::Listing(mut cursor)) = portal.map(|portal| std::mem::replace(&mut portal.stage, Stage::Done))
        {
            self.send_rows(&mut cursor, usize::try_from(message.max_rows).ok().filter(|&max_rows| max_rows > 0))
                .await?;
            find(&mut self.portals, "portal", message.name.as_deref())?.stage = Stage::Listing(cursor);
        }
        Ok(())
    }

    /// Runs the statement of the portal `name`. If it gives rows, the portal keeps them, and otherwise its response is sent.
    async fn start(&mut self, name: Option<&str>) -> Result<(), Stop> {
        let portal = find(&mut self.portals, "portal", name)?;
        let columns = portal.columns.clone();
        let formats = portal.formats.clone();
        let Stage::Bound(mut call) = std::mem::replace(&mut portal.stage, Stage::Done) else {
            unreachable!("a portal is started once")
        };
        let ends_request = self.is_sync_next().await?;
        self.session.is_implicit_block |= !ends_request;
        // The last statement commits its request before it is answered, unless it uses a cursor, which may yet fail.
        let may_commit =
            !call.parsed.changes_nothing() || call.parsed.is_query() && !self.session.has_nothing_to_commit();
        let is_last = ends_request && may_commit && !call.parsed.uses_cursor();
        call.described = columns.clone();
        let outcome = self.run_call(&call, is_last, true).await?;
        let fetched = self.fetched(&call).map(|(fields, _)| fields.to_vec());
        check_unchanged(columns.as_deref(), super::statement::columns(&outcome).or(fetched).as_deref())?;
        if let Some(cursor) = self.begin_answer(outcome, formats).await? {
            let portal = find(&mut self.portals, "portal", name)?;
            // Only named portals are charged. There is just one unnamed portal, so its answers cannot accumulate.
            if name.is_some() {
                portal.room = self.gateway.keep(&self.session.caller, cursor.heap_bytes())?;
            }
            portal.stage = Stage::Listing(cursor);
            portal.grants = std::mem::take(&mut self.session.read_grants);
        }
        Ok(())
    }

    pub(super) async fn close(&mut self, message: Close) -> Result<(), Stop> {
        let name = message.name.unwrap_or_default();
        if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.statements.remove(&name);
        } else {
            self.portals.remove(&name);
        }
        self.queue(Backend::CloseComplete(CloseComplete::new())).await
    }
}

/// Decodes the values that a client has `sent` for parameters of these `types`.
async fn decode(
    gateway: &Gateway,
    session: &SqlSession,
    sent: &[Option<Bytes>],
    types: &[Type],
    formats: &Formats,
) -> Result<Vec<(Value, Type)>> {
    let sent_bytes = sent.iter().flatten().map(|bytes| bytes.len()).sum();
    let sent = Vec::from_iter(sent.iter().cloned().zip(types.iter().copied()));
    let formats = formats.clone();
    let times = session.settings().local_time();
    let decode = move |mut quota| {
        let parameters = sent.iter().enumerate().map(|(position, (bytes, ty))| {
            Ok((types::parse(bytes.as_deref(), *ty, formats.is_binary(position), &times, &mut quota)?, *ty))
        });
        parameters.collect::<Result<_>>()
    };
    gateway.decode(&session.caller, sent_bytes, QUICK_TEXT_BYTES, decode).await
}

/// Fails if the result's names or types differ from the description by which the client will read it, as they can after a
/// view is replaced.
pub(crate) fn check_unchanged(described: Option<&[Field]>, actual: Option<&[Field]>) -> Result<()> {
    let is_same = |(old, new): (&Field, &Field)| old.name == new.name && types::oid(old.ty) == types::oid(new.ty);
    if described.map(<[_]>::len) == actual.map(<[_]>::len)
        && described.into_iter().flatten().zip(actual.into_iter().flatten()).all(is_same)
    {
        return Ok(());
    }
    Err(Error::new(Code::NotSupported, CHANGED_RESULT).with_hint("Prepare it again."))
}

pub(super) fn keep<T>(named: &mut HashMap<String, T>, name: Option<String>, item: T) -> Result<()> {
    if named.len() >= MAX_NAMES && name.is_some() {
        let message = format!("a connection may hold at most {MAX_NAMES} prepared statements, and as many portals");
        return Err(Error::new(Code::TooLarge, message).with_hint("Close or DEALLOCATE those that you are done with."));
    }
    name.iter().try_for_each(|name| check_name(name))?;
    named.insert(name.unwrap_or_default(), item);
    Ok(())
}

pub(super) fn find<'a, T>(named: &'a mut HashMap<String, T>, kind: &str, name: Option<&str>) -> Result<&'a mut T> {
    let name = name.unwrap_or_default();
    named.get_mut(name).ok_or_else(|| Error::new(Code::UndefinedObject, format!("{kind} \"{name}\" does not exist")))
}
