//! Starts PostgreSQL connections: checks the password, and keeps the keys with which a second connection can cancel a
//! statement.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_memory::Reservation;
use deltaflow_model::{Code, Error};
use futures::SinkExt;
use parking_lot::Mutex;
use pgwire::api::auth::driver::AuthOutcome;
use pgwire::api::auth::mechanism::AuthMechanismFactory;
use pgwire::api::auth::sasl::SaslMechanisms;
use pgwire::api::auth::sasl::scram::{ScramAuth, ScramSecret};
use pgwire::api::auth::{self, AuthDriver, AuthSource, DefaultServerParameterProvider, LoginInfo, Password};
use pgwire::api::{ClientInfo, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::response::{ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::connection::Connection;
use super::socket::{PostgresSocket, error_info, receive};
use crate::access::{Principal, secret, unauthorized};
use crate::connection_memory::{POSTGRES_BYTES, TLS_BYTES};
use crate::operations::{ClientProtocol, OpenSession};
use crate::session::{Settings, SqlSession};
use crate::unauthenticated::UnauthenticatedConnection;
use crate::{Gateway, Tls};

const MAX_STARTUP: Duration = Duration::from_secs(15);
const MAX_STARTUP_BYTES: usize = 16 << 10;
/// The start of the SQLSTATE of every failure to authenticate.
const AUTHORIZATION_CLASS: &str = "28";

/// The state that all connections of one PostgreSQL listener need while they start.
pub(super) struct LoginService {
    gateway: Gateway,
    tls: Option<Tls>,
    /// The cancellation flag of each session, by its process id and secret key.
    cancellers: Mutex<HashMap<(i32, Bytes), watch::Sender<bool>>>,
}

impl LoginService {
    pub(super) fn new(gateway: Gateway, tls: Option<Tls>) -> Self {
        Self { gateway, tls, cancellers: Mutex::default() }
    }

    /// Authenticates a new connection, and then serves it until it ends.
    pub(super) async fn converse(
        &self,
        stream: TcpStream,
        address: IpAddr,
        unauthenticated: UnauthenticatedConnection,
    ) -> PgWireResult<()> {
        let listed = self.gateway.open_session(ClientProtocol::Postgres, address);
        // Both large futures are boxed, so that a connection holds the memory of only one at a time.
        let admitting = Box::pin(self.admit(stream, &listed));
        let Ok(admitted) = tokio::time::timeout(MAX_STARTUP, admitting).await else { return Ok(()) };
        let Some((mut socket, caller, _memory)) = admitted? else { return Ok(()) };
        drop(unauthenticated);
        let _connection_permit = match &caller {
            Principal::Anyone | Principal::Owner => None,
            Principal::Holder(token) => {
                match self
                    .gateway
                    .rights(&caller)
                    .and_then(|it| it.check_login())
                    .and(self.gateway.connection_permit(token))
                {
                    Ok(connection_permit) => Some(connection_permit),
                    Err(why) => {
                        self.gateway.audit.refusal(&listed, caller.token_name(), &why);
                        listed.audited().await;
                        return Ok(socket.send(Backend::ErrorResponse(error_info("FATAL", why).into())).await?);
                    }
                }
            }
        };
        listed.log_in(&caller, socket.metadata().get("application_name").map(String::as_str));
        listed.audited().await;
        let mut settings = initial_settings(socket.metadata()).map_err(fatal)?;
        let (pid, secret) = socket.pid_and_secret_key();
        settings.process_id = pid;
        let session = SqlSession::new(self.gateway.clone(), caller, settings, listed.activity());
        let key = (pid, secret.to_bytes());
        self.cancellers.lock().insert(key.clone(), listed.cancelled.clone());
        let outcome = Box::pin(Connection::new(socket, self.gateway.clone(), session).run()).await;
        self.cancellers.lock().remove(&key);
        outcome
    }

    /// Negotiates TLS and authenticates the client. Returns `None` if the client was refused, or only came to cancel a
    /// statement.
    async fn admit(
        &self,
        stream: TcpStream,
        listed: &OpenSession,
    ) -> PgWireResult<Option<(PostgresSocket, Principal, Option<Reservation>)>> {
        let certificate = self.tls.as_ref().map(Tls::current);
        let acceptor = certificate.as_ref().map(|certificate| certificate.for_postgres.clone());
        let Some(mut socket) = pgwire::tokio::server::negotiate_tls(stream, acceptor).await? else {
            return Ok(None);
        };
        if self.gateway.authenticator.owner.is_none()
            && let Err(why) = self.gateway.learn_tokens().await
        {
            socket.send(Backend::ErrorResponse(error_info("FATAL", why).into())).await?;
            return Ok(None);
        }
        let claim = Arc::new(LoginClaim { gateway: self.gateway.clone(), caller: Mutex::default() });
        let mut scram = ScramAuth::new(claim.clone());
        certificate.iter().try_for_each(|certificate| scram.configure_certificate(&certificate.pem))?;
        let scram = (!self.gateway.is_open()).then(|| SaslMechanisms::new(vec![Arc::new(scram)]));
        let mut memory = None;
        while !matches!(socket.state(), PgWireConnectionState::ReadyForQuery) {
            let Some(message) = receive(&mut socket, MAX_STARTUP_BYTES).await? else { return Ok(None) };
            if let Frontend::CancelRequest(request) = message {
                if let Some(canceller) = self.cancellers.lock().get(&(request.pid, request.secret_key.to_bytes())) {
                    canceller.send_replace(true);
                }
                return Ok(None);
            }
            if let Err(error) =
                self.authenticate(scram.as_ref(), &claim, listed.id, &mut socket, message, &mut memory).await
            {
                let mut info = ErrorInfo::from(error);
                // The client's own message names the user, which might be a secret in the wrong place.
                if info.code.starts_with(AUTHORIZATION_CLASS) {
                    let claimed = self.gateway.known_token(socket.metadata().get("user").map(String::as_str));
                    self.gateway.audit.refusal(listed, claimed, &unauthorized());
                    listed.audited().await;
                }
                info.severity = "FATAL".into();
                socket.send(Backend::ErrorResponse(info.into())).await?;
                return Ok(None);
            }
        }
        let caller = if scram.is_some() { claim.caller.lock().take() } else { Some(Principal::Anyone) };
        Ok(caller.map(|caller| (socket, caller, memory)))
    }

    /// Takes one step of the login. The last step reserves the connection's `memory`.
    async fn authenticate(
        &self,
        scram: Option<&SaslMechanisms>,
        claim: &LoginClaim,
        session_id: u32,
        socket: &mut PostgresSocket,
        message: Frontend,
        memory: &mut Option<Reservation>,
    ) -> PgWireResult<()> {
        if let Frontend::Startup(startup) = &message {
            initial_settings(&startup.parameters.clone().into_iter().collect()).map_err(fatal)?;
        }
        // The driver only checks the password, and reports no parameters.
        let driver = AuthDriver::new(DefaultServerParameterProvider::default());
        let outcome = match (scram, message) {
            _ if self.tls.is_some() && !socket.is_secure() => {
                let error = Error::new(Code::Unauthorized, "this server speaks only over TLS");
                return Err(fatal(error.with_hint("Connect with sslmode=verify-full.")));
            }
            (_, Frontend::Startup(startup)) => {
                auth::protocol_negotiation(socket, &startup).await?;
                auth::save_startup_parameters_to_metadata(socket, &startup);
                match scram {
                    Some(scram) => driver.begin_authentication(socket, scram.create()).await?,
                    None => AuthOutcome::Authenticated { identity: None, final_message: None },
                }
            }
            (Some(_), Frontend::PasswordMessageFamily(proof)) => driver.advance_authentication(socket, proof).await?,
            _ => return Err(fatal(Error::new(Code::BadRequest, "a message came before the connection was set up"))),
        };
        let AuthOutcome::Authenticated { final_message, .. } = outcome else { return Ok(()) };
        for message in final_message.into_iter().chain([Authentication::Ok]) {
            socket.feed(Backend::Authentication(message)).await?;
        }
        let bytes = POSTGRES_BYTES + if socket.is_secure() { TLS_BYTES } else { 0 };
        let caller = claim.caller.lock().clone();
        *memory =
            Some(self.gateway.admit_connection(caller.as_ref().and_then(Principal::limited), bytes).map_err(fatal)?);
        finish_startup(socket, session_id).await
    }
}

/// Tells an authenticated client its settings, and its session's id as the process id, with a random key for cancelling
/// its statements.
async fn finish_startup(socket: &mut PostgresSocket, session_id: u32) -> PgWireResult<()> {
    let settings = initial_settings(socket.metadata()).map_err(fatal)?;
    for (name, value) in settings.reported() {
        socket.feed(Backend::ParameterStatus(ParameterStatus::new(name.into(), value.into()))).await?;
    }
    let (_, secret) = RandomPidSecretKeyGenerator::default().generate(socket);
    socket.set_pid_and_secret_key(session_id.cast_signed(), secret.clone());
    socket.feed(Backend::BackendKeyData(BackendKeyData::new(session_id.cast_signed(), secret))).await?;
    socket.send(Backend::ReadyForQuery(ReadyForQuery::new(TransactionStatus::Idle))).await?;
    socket.set_state(PgWireConnectionState::ReadyForQuery);
    Ok(())
}

/// Looks up one connection's user, and remembers who the client will have proved to be if its password fits.
struct LoginClaim {
    gateway: Gateway,
    caller: Mutex<Option<Principal>>,
}

impl std::fmt::Debug for LoginClaim {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("LoginClaim")
    }
}

#[async_trait]
impl AuthSource for LoginClaim {
    async fn get_password(&self, login: &LoginInfo) -> PgWireResult<Password> {
        Err(PgWireError::InvalidPassword(login.user().unwrap_or_default().into()))
    }

    async fn get_scram_secret(&self, login: &LoginInfo) -> PgWireResult<(ScramSecret, Option<()>)> {
        let user = login.user().unwrap_or_default();
        let (verifier, caller) = if user == secret::OWNER {
            self.gateway.authenticator.owner.clone().map(|owner| (owner, Principal::Owner)).unzip()
        } else {
            let head = self.gateway.writer.head().await.map_err(fatal)?;
            let token = head.catalog.access().tokens().get(user);
            token.map(|token| (token.verifier.clone(), Principal::Holder(token.clone()))).unzip()
        };
        *self.caller.lock() = caller;
        Ok((secret::scram(user, verifier.as_ref()), None))
    }
}

/// The settings that a client asks for when it connects. It gives them as parameters of their own, or as
/// `options=-c name=value`, which is how a pool sets them for all its connections.
fn initial_settings(parameters: &HashMap<String, String>) -> Result<Settings, Error> {
    let mut settings = Settings::default();
    let mut set = |name: &str, value: &str| {
        let name = name.replace('-', "_").to_lowercase();
        // asyncpg puts the encoding in quotes.
        settings.set(&name, Some(if name == "client_encoding" { value.trim_matches('\'') } else { value }))
    };
    let words = split_options(parameters.get("options").map_or("", String::as_str));
    let mut has_zone_option = false;
    let mut words = words.iter().filter(|word| !word.is_empty());
    while let Some(word) = words.next() {
        let setting = match word.as_str() {
            "-c" => words.next().map(String::as_str),
            _ => word.strip_prefix("-c").or(word.strip_prefix("--")),
        };
        let (name, value) = setting.and_then(|setting| setting.split_once('=')).ok_or_else(|| {
            Error::new(Code::NotSupported, format!("the option \"{word}\" is not supported in this form"))
                .with_hint("Write each option as -c name=value.")
        })?;
        has_zone_option |= name.eq_ignore_ascii_case("timezone");
        set(name, value)?;
    }
    // As in PostgreSQL, a parameter overrides an option of the same name.
    for (name, value) in parameters {
        match name.as_str() {
            "user" | "database" | "options" => {}
            "TimeZone" if has_zone_option && is_jdbc(parameters) => {}
            "replication" if ["false", "off", "no", "0"].contains(&value.to_lowercase().as_str()) => {}
            "replication" => return Err(Error::new(Code::NotSupported, "replication connections are not supported")),
            // These ask for extensions of the protocol, and are not settings.
            _ if name.starts_with("_pq_.") => {}
            _ => set(name, value)?,
        }
    }
    settings.keep_as_initial();
    Ok(settings)
}

/// Whether the client is JDBC, which always sends this date style. It also sends its machine's time zone unasked, so a zone
/// that its user has put in `options` is preferred to that one.
fn is_jdbc(parameters: &HashMap<String, String>) -> bool {
    parameters.get("DateStyle").is_some_and(|style| style.starts_with("ISO"))
}

/// Splits `options` at white space. A backslash makes the next character part of its word.
fn split_options(options: &str) -> Vec<String> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words
}

fn fatal(error: Error) -> PgWireError {
    PgWireError::UserError(error_info("FATAL", error).into())
}
