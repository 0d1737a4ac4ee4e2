//! The parts of the HTTP API that are particular to subscriptions to queries: their parameters, and
//! `POST /v1/signed-tokens`.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::{Extension, Json};
use deltaflow_catalog::LiveQuery;
use deltaflow_codec::decode::Quota;
use deltaflow_model::{Code, Element, Error, Result, Type, Value};
use deltaflow_scalar::text::LocalTime;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::failure::HttpFailure;
use super::{body, guard};
use crate::Gateway;
use crate::access::{MAX_SIGNED_LIFETIME, Principal, SignedClaims, signed_token_expired};
use crate::live::QueryText;
use crate::postgres::parse_parameter;

const USUAL_LIFETIME_SECONDS: u64 = 300;
/// The largest request for a signed token. The token is a third larger, and must fit in the first line of a request.
const MAX_REQUEST_BYTES: usize = 48 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SigningRequest {
    query: String,
    #[serde(default)]
    parameters: Vec<Box<RawValue>>,
    expires_in_seconds: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct SigningResponse {
    token: String,
    /// When the token expires, in milliseconds since the Unix epoch.
    expires_at: u64,
}

/// Signs a token with the caller's own, after checking that a subscription with it would be accepted.
pub(super) async fn sign(
    State(gateway): State<Gateway>,
    Extension(caller): Extension<Principal>,
    request: Request,
) -> Result<Json<SigningResponse>, HttpFailure> {
    let secret = guard::bearer(request.headers()).to_vec();
    let request = body::read(&gateway, &caller, request, MAX_REQUEST_BYTES).await?.body;
    gateway.head_for(&caller).await?.1.check_live_queries()?;
    let SigningRequest { query, parameters, expires_in_seconds } = from_json(&request, "the body")?;
    // The server's own token was chosen by a person, and a signature would let a stranger test guesses at it.
    let Principal::Holder(signer) = &caller else {
        let error = Error::new(Code::Forbidden, "only a token that was made by CREATE TOKEN can sign");
        return Err(error.with_hint("Create a role that may read what the pages show, and a token for it.").into());
    };
    let lifetime = Duration::from_secs(expires_in_seconds.unwrap_or(USUAL_LIFETIME_SECONDS));
    if lifetime.is_zero() || lifetime > MAX_SIGNED_LIFETIME {
        let message = format!("expires_in_seconds must be from 1 to {}", MAX_SIGNED_LIFETIME.as_secs());
        return Err(Error::new(Code::BadRequest, message).into());
    }

    let head = gateway.writer.head().await?;
    let text = QueryText { sql: query, ..QueryText::default() };
    let bound = gateway.bind_live(&caller, &head, &text).await.map_err(HttpFailure::of_statement)?;
    values(&parameters, &bound)?;
    let exp = head.time.saturating_add(lifetime).0.div_ceil(1000);
    let claims = SignedClaims { query: text.sql, parameters, exp, iat: (head.time.0 as f64 / 1000.0).into() };
    Ok(Json(SigningResponse { token: claims.sign(signer, &secret), expires_at: claims.expires_at().0 }))
}

pub(super) fn from_json<'a, T: Deserialize<'a>>(json: &'a [u8], what: &str) -> Result<T> {
    serde_json::from_slice(json).map_err(|why| Error::new(Code::BadRequest, format!("{what} is malformed: {why}")))
}

/// Converts the JSON value of each parameter to the type that the query needs.
pub(super) fn values(parameters: &[Box<RawValue>], query: &LiveQuery) -> Result<Vec<Value>> {
    if parameters.len() != query.parameters().len() {
        let message =
            format!("the query has {} parameters, but {} were given", query.parameters().len(), parameters.len());
        return Err(Error::new(Code::UndefinedParameter, message).with_hint("Give their values as a JSON array."));
    }
    let mut quota = Quota::QUICK;
    let parse = |(json, ty): (&RawValue, Type)| {
        let text = match json.get() {
            "null" => None,
            raw if ty == Type::Jsonb => Some(raw.to_owned()),
            raw if raw.starts_with('[') => Some(array_literal(from_json(raw.as_bytes(), "an array")?, ty)?),
            _ => Some(scalar_text(json)?),
        };
        // As in a batch, a time that has an offset is converted to UTC.
        let ty = match ty {
            Type::Timestamp => Type::TimestampTz,
            Type::Array(Element::Timestamp) => Type::Array(Element::TimestampTz),
            ty => ty,
        };
        parse_parameter(text.as_ref().map(String::as_bytes), ty, false, &LocalTime::default(), &mut quota)
    };
    parameters.iter().map(AsRef::as_ref).zip(query.parameters()).map(parse).collect()
}

/// A string's content, or else the value as it was written, so that no digit of a large number is lost.
fn scalar_text(json: &RawValue) -> Result<String> {
    if json.get().starts_with('"') { from_json(json.get().as_bytes(), "a string") } else { Ok(json.get().to_owned()) }
}

/// Writes the elements of an array as PostgreSQL does, so that `["a\"", null]` becomes `{"a\"",NULL}`.
fn array_literal(elements: Vec<Option<&RawValue>>, ty: Type) -> Result<String> {
    let text =
        |json: &RawValue| if ty.element() == Some(Type::Jsonb) { Ok(json.get().into()) } else { scalar_text(json) };
    let quoted = |element: Option<&RawValue>| match element {
        Some(element) => Ok(format!("\"{}\"", text(element)?.replace('\\', "\\\\").replace('"', "\\\""))),
        None => Ok("NULL".to_owned()),
    };
    Ok(format!("{{{}}}", elements.into_iter().map(quoted).collect::<Result<Vec<_>>>()?.iter().join(",")))
}

/// The error as the holder of a signed token may see it. A message could name other tables, or give their sizes.
pub(super) fn concealed(error: Error) -> Error {
    match error.code {
        _ if error == signed_token_expired() => error,
        Code::HistoryGone | Code::Unavailable | Code::BadRequest => error,
        code => Error::new(code, "the subscription cannot be served")
            .with_hint("The signer of the token can subscribe to the same query to learn why."),
    }
}
