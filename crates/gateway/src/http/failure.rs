//! Errors as HTTP clients see them. The status says whether to fix the request, resend it, or call an operator.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use deltaflow_log::Refusal;
use deltaflow_model::{Code, Error};
use serde::Serialize;

use super::sql::ScriptEffects;
use crate::budget::error_text;

/// An error together with the HTTP status that it is sent with.
#[derive(Clone, Debug)]
pub(super) struct HttpFailure {
    status: StatusCode,
    pub error: Error,
    /// For a batch of which nothing was applied, the rows that were at fault.
    pub rows: Vec<Refusal>,
    /// For a script, what it leaves behind although it failed.
    effects: Option<Box<ScriptEffects>>,
}

impl HttpFailure {
    pub(super) fn new(status: StatusCode, error: Error) -> Self {
        Self { status, error, rows: Vec::new(), effects: None }
    }

    /// The same failure, of a script that had these `effects` before it.
    pub(super) fn after(self, effects: ScriptEffects) -> Self {
        Self { effects: Some(Box::new(effects)), ..self }
    }

    /// The failure for a batch that was refused because of these `rows`.
    pub(super) fn of_rows(error: Error, rows: Vec<Refusal>) -> Self {
        Self { rows, ..Self::new(StatusCode::UNPROCESSABLE_ENTITY, error) }
    }

    /// The failure for a SQL statement. An unknown table is a 400 here, since the statement is wrong and the path is
    /// not.
    pub(super) fn of_statement(error: Error) -> Self {
        match error.code {
            Code::UndefinedTable => Self::new(StatusCode::BAD_REQUEST, error),
            _ => error.into(),
        }
    }

    /// The failure for a read of a view. An error that a row causes in the view is a 409, since the request itself is
    /// valid.
    pub(super) fn of_view(error: Error) -> Self {
        match Self::from(error) {
            Self { status: StatusCode::BAD_REQUEST, error, .. }
                if !matches!(error.code, Code::BadRequest | Code::Cancelled) =>
            {
                Self::new(StatusCode::CONFLICT, error)
            }
            failure => failure,
        }
    }
}

impl From<Error> for HttpFailure {
    fn from(error: Error) -> Self {
        let status = match error.code {
            Code::Unauthorized => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::UndefinedTable => StatusCode::NOT_FOUND,
            Code::Conflict | Code::SequenceConflict | Code::AlreadyApplied | Code::ViewSuspended => {
                StatusCode::CONFLICT
            }
            Code::HistoryGone => StatusCode::GONE,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Code::Unavailable | Code::DiskFull => StatusCode::SERVICE_UNAVAILABLE,
            Code::Damaged | Code::UnknownVersion => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        };
        Self::new(status, error)
    }
}

impl From<QueryRejection> for HttpFailure {
    fn from(rejection: QueryRejection) -> Self {
        Error::new(Code::BadRequest, rejection.body_text()).into()
    }
}

impl From<PathRejection> for HttpFailure {
    fn from(rejection: PathRejection) -> Self {
        Error::new(Code::BadRequest, rejection.body_text()).into()
    }
}

impl IntoResponse for HttpFailure {
    /// A failure that lists no rows is also put in the extensions, for the connection to audit or explain.
    fn into_response(self) -> Response {
        let rows = self.rows.iter().map(RefusalJson::from).collect();
        let error = ErrorJson { rows, effects: self.effects.as_deref(), ..(&self.error).into() };
        let mut response = (self.status, Json(ErrorEnvelope { error })).into_response();
        if self.rows.is_empty() {
            response.extensions_mut().insert(self);
        }
        let (name, value) = match response.status() {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => (header::RETRY_AFTER, "1"),
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

#[derive(Serialize)]
pub(super) struct ErrorEnvelope<'a> {
    pub error: ErrorJson<'a>,
}

#[derive(Serialize)]
pub(super) struct ErrorJson<'a> {
    code: &'static str,
    message: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hint: Option<&'a str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rows: Vec<RefusalJson<'a>>,
    #[serde(flatten)]
    effects: Option<&'a ScriptEffects>,
}

#[derive(Serialize)]
pub(super) struct RefusalJson<'a> {
    row: usize,
    code: &'static str,
    message: &'a str,
}

impl<'a> From<&'a Error> for ErrorJson<'a> {
    fn from(Error { code, message, detail, hint }: &'a Error) -> Self {
        let [detail, hint] = [detail, hint].map(|text| text.as_deref().map(error_text));
        Self { code: code.name(), message: error_text(message), detail, hint, rows: Vec::new(), effects: None }
    }
}

impl<'a> From<&'a Refusal> for RefusalJson<'a> {
    fn from(Refusal { row, error }: &'a Refusal) -> Self {
        Self { row: *row, code: error.code.name(), message: &error.message }
    }
}
