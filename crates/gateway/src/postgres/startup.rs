//! Starts PostgreSQL connections: checks the password, and keeps the keys with which a second connection can cancel a
//! statement.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, Error};
use futures::SinkExt;
use parking_lot::Mutex;
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{ScramAuth, ScramSecret};
use pgwire::api::auth::{self, AuthSource, LoginInfo, Password, ServerParameterProvider, StartupHandler};
use pgwire::api::{ClientInfo, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::startup::SecretKey;
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::connection::Connection;
use super::socket::{PostgresSocket, error_info, receive};
use crate::access::{Principal, secret, unauthorized};
use crate::operations::{ClientProtocol, OpenSession};
use crate::session::{Settings, SqlSession};
use crate::unauthenticated::UnauthenticatedConnection;
use crate::{Gateway, Tls};

const MAX_STARTUP: Duration = Duration::from_secs(15);
const MAX_STARTUP_BYTES: usize = 16 << 10;
/// The start of the SQLSTATE of every failure to authenticate.
const AUTHORIZATION_CLASS: &str = "28";
/// The SQLSTATE of a warning.
const WARNING_STATE: &str = "01000";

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
        let Ok(admitted) = tokio::time::timeout(MAX_STARTUP, self.admit(stream, &listed)).await else { return Ok(()) };
        let Some((mut socket, caller)) = admitted? else { return Ok(()) };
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
                        return Ok(socket.send(Backend::ErrorResponse(error_info("FATAL", why).into())).await?);
                    }
                }
            }
        };
        listed.log_in(&caller, socket.metadata().get("application_name").map(String::as_str));
        let mut settings = initial_settings(socket.metadata()).map_err(fatal)?;
        // JDBC's zone is refused as `SET` would refuse it, but by a warning.
        if let Some(zone) = zone_of_jdbc(socket.metadata())
            && let Err(why) = settings.set("timezone", Some(zone))
        {
            let mut warning = error_info("WARNING", why);
            warning.code = WARNING_STATE.into();
            socket.feed(Backend::NoticeResponse(warning.into())).await?;
        }
        let (pid, secret) = socket.pid_and_secret_key();
        settings.process_id = pid;
        let session = SqlSession::new(self.gateway.clone(), caller, settings, listed.activity());
        let key = (pid, secret.to_bytes());
        self.cancellers.lock().insert(key.clone(), listed.cancelled.clone());
        let outcome = Connection::new(socket, self.gateway.clone(), session).run().await;
        self.cancellers.lock().remove(&key);
        outcome
    }

    /// Negotiates TLS and authenticates the client. Returns `None` if the client was refused, or only came to cancel a
    /// statement.
    async fn admit(
        &self,
        stream: TcpStream,
        listed: &OpenSession,
    ) -> PgWireResult<Option<(PostgresSocket, Principal)>> {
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
        let keys = Arc::new(SessionKeys(listed.id));
        let scram = (!self.gateway.is_open()).then(|| {
            let handler = SASLAuthStartupHandler::new(Arc::new(Reported));
            handler.with_pid_secret_key_generator(keys.clone()).with_scram(scram)
        });
        while !matches!(socket.state(), PgWireConnectionState::ReadyForQuery) {
            let Some(message) = receive(&mut socket, MAX_STARTUP_BYTES).await? else { return Ok(None) };
            if let Frontend::CancelRequest(request) = message {
                if let Some(canceller) = self.cancellers.lock().get(&(request.pid, request.secret_key.to_bytes())) {
                    canceller.send_replace(true);
                }
                return Ok(None);
            }
            if let Err(error) = self.authenticate(scram.as_ref(), &keys, &mut socket, message).await {
                let mut info = ErrorInfo::from(error);
                // The client's own message names the user, which might be a secret in the wrong place.
                if info.code.starts_with(AUTHORIZATION_CLASS) {
                    let claimed = self.gateway.known_token(socket.metadata().get("user").map(String::as_str));
                    self.gateway.audit.refusal(listed, claimed, &unauthorized());
                }
                info.severity = "FATAL".into();
                socket.send(Backend::ErrorResponse(info.into())).await?;
                return Ok(None);
            }
        }
        let caller = if scram.is_some() { claim.caller.lock().take() } else { Some(Principal::Anyone) };
        Ok(caller.map(|caller| (socket, caller)))
    }

    async fn authenticate(
        &self,
        scram: Option<&SASLAuthStartupHandler<Reported>>,
        keys: &SessionKeys,
        socket: &mut PostgresSocket,
        message: Frontend,
    ) -> PgWireResult<()> {
        if let Frontend::Startup(startup) = &message {
            initial_settings(&startup.parameters.clone().into_iter().collect()).map_err(fatal)?;
        }
        match (scram, message) {
            _ if self.tls.is_some() && !socket.is_secure() => {
                let error = Error::new(Code::Unauthorized, "this server speaks only over TLS");
                Err(fatal(error.with_hint("Connect with sslmode=verify-full.")))
            }
            (Some(scram), message @ (Frontend::Startup(_) | Frontend::PasswordMessageFamily(_))) => {
                scram.on_startup(socket, message).await
            }
            (None, Frontend::Startup(startup)) => {
                auth::protocol_negotiation(socket, &startup).await?;
                auth::save_startup_parameters_to_metadata(socket, &startup);
                let (pid, secret) = keys.generate(socket);
                socket.set_pid_and_secret_key(pid, secret);
                auth::finish_authentication(socket, &Reported).await
            }
            _ => Err(fatal(Error::new(Code::BadRequest, "a message came before the connection was set up"))),
        }
    }
}

/// Tells a client its session's id as the process id, with a random key for cancelling its statements.
struct SessionKeys(u32);

impl PidSecretKeyGenerator for SessionKeys {
    fn generate(&self, client: &dyn ClientInfo) -> (i32, SecretKey) {
        (self.0.cast_signed(), RandomPidSecretKeyGenerator::default().generate(client).1)
    }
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
        set(name, value)?;
    }
    // As in PostgreSQL, a parameter overrides an option of the same name.
    for (name, value) in parameters {
        match name.as_str() {
            "user" | "database" | "options" => {}
            "TimeZone" if zone_of_jdbc(parameters).is_some() => {}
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

/// The time zone that JDBC has sent, if that is the client. It sends its machine's unasked, so refusing it would keep most
/// Java programs out, and it goes by the zone that we report. It always sends this date style too. Other drivers send a
/// zone only if their user has asked for it.
fn zone_of_jdbc(parameters: &HashMap<String, String>) -> Option<&String> {
    parameters.get("TimeZone").filter(|_| parameters.get("DateStyle").is_some_and(|style| style.starts_with("ISO")))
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

/// Supplies the settings that are reported to a client at startup.
struct Reported;

impl ServerParameterProvider for Reported {
    fn server_parameters<C: ClientInfo>(&self, client: &C) -> Option<HashMap<String, String>> {
        Some(
            initial_settings(client.metadata())
                .ok()?
                .reported()
                .map(|(name, value)| (name.into(), value.into()))
                .collect(),
        )
    }
}
