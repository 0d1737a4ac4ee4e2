//! `POST /v1/sql`: runs a script in a session of its own, and responds with the result of its last statement.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, Request, State};
use axum::response::Response;
use deltaflow_codec::json::Bigints;
use deltaflow_log::Origin;
use deltaflow_model::{Chunk, Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::answer;
use super::body::{self, ChargedBody};
use super::extract::Options;
use super::failure::HttpFailure;
use crate::Gateway;
use crate::access::Principal;
use crate::operations::SessionActivity;
use crate::read::Answer;
use crate::session::{self, Block, CommittedWork, Settings, SqlSession, StatementOutcome};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SqlOptions {
    #[serde(default)]
    bigint: Bigints,
    /// The name under which `SHOW SESSIONS` lists the request.
    application: Option<String>,
    /// An identity with which no second script is run.
    once: Option<String>,
    /// The settings with which the script starts, as a JSON object. The response then has those that it leaves.
    settings: Option<String>,
}

pub(super) async fn run(
    State(gateway): State<Gateway>,
    Extension(caller): Extension<Principal>,
    Extension(activity): Extension<Arc<SessionActivity>>,
    options: Options<SqlOptions>,
    request: Request,
) -> Result<Response, HttpFailure> {
    let may_log_in = || gateway.rights(&caller)?.check_login();
    // The right may have been given a moment ago, at another gateway.
    if may_log_in().is_err()
        && let Err(refusal) = gateway.writer.head().await.and_then(|_| may_log_in())
    {
        body::discard(request).await;
        return Err(refusal.into());
    }
    let ChargedBody { body: script, allowance: _allowance, .. } =
        body::read(&gateway, &caller, request, session::MAX_SCRIPT_BYTES).await?;
    let Query(options) = options?;
    let script = String::from_utf8(script.into()).map_err(|_| Error::new(Code::BadRequest, "the body is not UTF-8"))?;
    if let Some(name) = &options.application {
        activity.name_request(name);
    }
    let carries_settings = options.settings.is_some();
    let settings = options.settings.as_deref().map_or_else(|| Ok(Settings::default()), starting_settings)?;
    let run = options.once.map(|identity| gateway.begin_run(&caller, &identity)).transpose()?;
    let mut session = SqlSession::new(gateway, caller, settings, activity);
    let response = respond(script, run, carries_settings, &mut session, options.bigint).await;
    session.activity.owes_secrets.send_if_modified(std::mem::take);
    response.map_err(|failure| failure.after(ScriptEffects::of(&session, carries_settings)))
}

/// What a script leaves behind, whether or not it has failed.
#[derive(Clone, Debug, Serialize)]
pub(super) struct ScriptEffects {
    #[serde(skip_serializing_if = "CommittedWork::is_empty")]
    committed: CommittedWork,
    #[serde(skip_serializing_if = "Option::is_none")]
    settings: Option<BTreeMap<String, String>>,
}

impl ScriptEffects {
    fn of(session: &SqlSession, carries_settings: bool) -> Self {
        let settings = carries_settings.then(|| session.committed_settings().differences());
        Self { committed: session.committed.clone(), settings }
    }
}

/// The settings of a session that has run `SET` for each member of the object in `json`.
fn starting_settings(json: &str) -> Result<Settings> {
    let values: BTreeMap<String, String> = serde_json::from_str(json)
        .map_err(|_| Error::new(Code::BadRequest, "settings must be a JSON object whose values are strings"))?;
    let mut settings = Settings::default();
    values.iter().try_for_each(|(name, value)| settings.set(&name.to_lowercase(), Some(value)))?;
    Ok(settings)
}

async fn respond(
    script: String,
    run: Option<Origin>,
    carries_settings: bool,
    session: &mut SqlSession,
    bigints: Bigints,
) -> Result<Response, HttpFailure> {
    let answer = run_script(script, run, carries_settings, session).await.map_err(HttpFailure::of_statement)?;
    let notices = (!session.notices.is_empty()).then(|| ("notices", serde_json::json!(session.notices)));
    let ScriptEffects { committed, settings } = ScriptEffects::of(session, carries_settings);
    let committed = (!committed.is_empty()).then(|| ("committed", serde_json::json!(committed)));
    let settings = settings.map(|settings| ("settings", serde_json::json!(settings)));
    // The script has one answer, so a refusal would also hide the commits of its earlier statements.
    session.has_committed |= session.has_ever_committed;
    let room = session.room_to_send(&answer)?;
    Ok(answer::respond(answer, [notices, committed, settings].into_iter().flatten(), bigints, (None, room)).await?)
}

async fn run_script(
    script: String,
    run: Option<Origin>,
    carries_settings: bool,
    session: &mut SqlSession,
) -> Result<Answer> {
    let calls = session.parse(script).await?;
    let Some((last, earlier)) = calls.split_last() else {
        return Err(Error::new(Code::Syntax, "the body holds no statement").with_hint("Send SQL as plain text."));
    };
    if calls.iter().any(|call| call.parsed.uses_cursor()) {
        return Err(no_cursors());
    }
    // A client that carries settings from script to script would expect this one to last too.
    if carries_settings
        && calls.iter().rev().take_while(|it| it.parsed.controls_session()).any(|it| it.parsed.sets_locally())
    {
        let error = Error::new(Code::BadRequest, "SET LOCAL and SET TRANSACTION last only until the script ends");
        return Err(error.with_hint("Put the statements that they are meant for after them, or use a plain SET."));
    }
    if let Some(origin) = run {
        session.claim_run(origin, &calls).await?;
    }
    for call in earlier {
        answerable(session.execute_unseen(call).await?)?;
    }
    let answer = answerable(session.execute_last(last).await?)?;
    if session.block() != Block::Outside {
        let error = Error::new(Code::BadRequest, "the script ends inside a transaction, which has been rolled back");
        return Err(error.with_hint("End it with COMMIT: a transaction can't span requests."));
    }
    Ok(answer.unwrap_or_else(|| Answer { time: session.time(), fields: Vec::new(), rows: Chunk::empty(&[]).into() }))
}

/// Returns the rows of an outcome if it has any, and fails for the outcomes that HTTP cannot carry.
fn answerable(outcome: StatementOutcome) -> Result<Option<Answer>> {
    match outcome {
        StatementOutcome::Rows(answer) | StatementOutcome::Returned(answer, _) => Ok(Some(answer)),
        StatementOutcome::Done(_) | StatementOutcome::Deallocate { .. } => Ok(None),
        StatementOutcome::CopyIn(_) | StatementOutcome::CopyOut(..) => {
            Err(Error::new(Code::NotSupported, "COPY needs the PostgreSQL protocol")
                .with_hint("Send rows to POST /v1/tables/NAME/rows, and read them with SELECT."))
        }
        StatementOutcome::Cursor(_) => Err(no_cursors()),
        StatementOutcome::Subscribe(_) => {
            let error = Error::new(Code::NotSupported, "SUBSCRIBE never ends, so it can't be answered here");
            Err(error.with_hint("Use GET /v1/subscribe, or the PostgreSQL protocol."))
        }
    }
}

fn no_cursors() -> Error {
    Error::new(Code::NotSupported, "cursors need the PostgreSQL protocol").with_hint("Read a view in pages instead.")
}
