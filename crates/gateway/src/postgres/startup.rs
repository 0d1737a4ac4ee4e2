//! Lets clients in: checks the password, and keeps the keys by which a second connection can cancel a statement.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_model::{Code, Error};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password, random_nonce};
use pgwire::api::auth::{self, AuthSource, LoginInfo, Password, ServerParameterProvider, StartupHandler};
use pgwire::api::{ClientInfo, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::connection::Connection;
use super::{Socket, error_info};
use crate::Gateway;
use crate::session::{Session, Settings};

const LONGEST_STARTUP: Duration = Duration::from_secs(60);

pub(super) struct Door {
    gateway: Gateway,
    /// None if there is no token.
    scram: Option<SASLAuthStartupHandler<Reported>>,
    keys: Arc<RandomPidSecretKeyGenerator>,
    cancellers: Mutex<HashMap<(i32, Bytes), watch::Sender<bool>>>,
}

impl Door {
    pub(super) fn new(gateway: Gateway) -> Self {
        let keys = Arc::<RandomPidSecretKeyGenerator>::default();
        let scram = gateway.token.as_deref().map(|token| {
            let handler = SASLAuthStartupHandler::new(Arc::new(Reported)).with_pid_secret_key_generator(keys.clone());
            handler.with_scram(ScramAuth::new(Arc::new(SaltedToken::new(token))))
        });
        Self { gateway, scram, keys, cancellers: Mutex::default() }
    }

    pub(super) async fn converse(&self, stream: TcpStream) -> PgWireResult<()> {
        let Ok(admitted) = tokio::time::timeout(LONGEST_STARTUP, self.admit(stream)).await else { return Ok(()) };
        let Some(socket) = admitted? else { return Ok(()) };
        let mut settings = Settings::default();
        if let Some(name) = socket.metadata().get("application_name") {
            settings.set("application_name", Some(name)).expect("any name will do");
        }
        let session = Session::new(self.gateway.clone(), settings);
        let (pid, secret) = socket.pid_and_secret_key();
        let key = (pid, secret.to_bytes());
        self.cancellers.lock().insert(key.clone(), session.cancelled.clone());
        let outcome = Connection::new(socket, self.gateway.clone(), session).run().await;
        self.cancellers.lock().remove(&key);
        outcome
    }

    /// There is no socket to go on with if the client was turned away, or only came to cancel.
    async fn admit(&self, stream: TcpStream) -> PgWireResult<Option<Socket>> {
        let Some(mut socket) = pgwire::tokio::server::negotiate_tls(stream, None).await? else { return Ok(None) };
        while !matches!(socket.state(), PgWireConnectionState::ReadyForQuery) {
            let Some(message) = socket.next().await.transpose()? else { return Ok(None) };
            if let Frontend::CancelRequest(request) = message {
                if let Some(canceller) = self.cancellers.lock().get(&(request.pid, request.secret_key.to_bytes())) {
                    canceller.send_replace(true);
                }
                return Ok(None);
            }
            if let Err(error) = self.authenticate(&mut socket, message).await {
                let mut info = ErrorInfo::from(error);
                info.severity = "FATAL".into();
                socket.send(Backend::ErrorResponse(info.into())).await?;
                return Ok(None);
            }
        }
        Ok(Some(socket))
    }

    async fn authenticate(&self, socket: &mut Socket, message: Frontend) -> PgWireResult<()> {
        match (&self.scram, message) {
            (Some(scram), message @ (Frontend::Startup(_) | Frontend::PasswordMessageFamily(_))) => {
                scram.on_startup(socket, message).await
            }
            (None, Frontend::Startup(startup)) => {
                auth::protocol_negotiation(socket, &startup).await?;
                auth::save_startup_parameters_to_metadata(socket, &startup);
                let (pid, secret) = self.keys.generate(socket);
                socket.set_pid_and_secret_key(pid, secret);
                auth::finish_authentication(socket, &Reported).await
            }
            _ => {
                let error = Error::new(Code::BadRequest, "a message came before the connection was set up");
                Err(PgWireError::UserError(error_info("FATAL", error).into()))
            }
        }
    }
}

/// Every user has the one password.
struct SaltedToken(Password);

impl SaltedToken {
    fn new(token: &str) -> Self {
        let salt = random_nonce().into_bytes();
        let salted = gen_salted_password(token, &salt, SCRAM_ITERATIONS).expect("the default count is a valid one");
        Self(Password::new(Some(salt), salted))
    }
}

impl std::fmt::Debug for SaltedToken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SaltedToken")
    }
}

#[async_trait]
impl AuthSource for SaltedToken {
    async fn get_password(&self, _login: &LoginInfo) -> PgWireResult<Password> {
        Ok(self.0.clone())
    }
}

struct Reported;

impl ServerParameterProvider for Reported {
    fn server_parameters<C: ClientInfo>(&self, _client: &C) -> Option<HashMap<String, String>> {
        Some(Settings::reported().map(|(name, value)| (name.into(), value.into())).collect())
    }
}
