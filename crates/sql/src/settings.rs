//! The settings that `SET` and `SHOW` work on. Each session has its own.
//!
//! Invariant: a setting that is accepted is honoured. One that is not implemented can only be set to its current value,
//! which drivers do when they connect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{ADMIN, Catalog, Role};
use deltaflow_model::{Code, DateOrder, Error, Locale, Result, Type};
use deltaflow_scalar::text::LocalTime;
use deltaflow_scalar::{Expr, SessionZone};

use crate::spans::timeout;

/// The maximum number of changed settings. It is enough for any driver, and bounds the memory of one connection.
const MAX_SETTINGS: usize = 256;
/// The maximum total size of the changed names and values, which are copied for each `SET`.
const MAX_BYTES: usize = 32 << 10;
const STATEMENT_TIMEOUT: &str = "statement_timeout";
const LOCK_TIMEOUT: &str = "lock_timeout";
const CHECK_FUNCTION_BODIES: &str = "check_function_bodies";
const MESSAGE_LEVEL: &str = "client_min_messages";
const MESSAGE_LEVELS: &str = "debug5 debug4 debug3 debug2 debug1 debug log info notice warning error";
const SEARCH_PATH: &str = "search_path";
const LIST_MATERIALIZED_VIEWS: &str = "list_materialized_views";
const TIME_ZONE: &str = "timezone";
const DATE_STYLE: &str = "datestyle";
const STALENESS: &str = "max_staleness";
/// The most staleness that a client may accept. It is also how long a revoked token may go on reading at a gateway that
/// is cut off from the log.
pub const MAX_STALENESS: Duration = Duration::from_mins(1);
const ISOLATION: &str = "transaction_isolation";
const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
const READ_ONLY: &str = "transaction_read_only";
const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";

/// The settings of one session. The default has none changed.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Settings {
    /// The values that `SET` has changed, by lower-case name. Each statement takes several copies.
    changed: Arc<BTreeMap<String, String>>,
    /// The values that the client gave when it connected, which `RESET` returns to.
    initial: Arc<BTreeMap<String, String>>,
    /// The first names that the session has invented. As in PostgreSQL, one that has lost its value is empty.
    invented: Arc<BTreeSet<String>>,
    /// The role of the session's token, which `current_user` gives. The server's own token has none.
    pub role: Option<String>,
    /// What that role has been granted, or `None` for an administrator.
    pub grants: Option<Arc<Role>>,
    /// The number by which the client knows its connection, which `pg_backend_pid()` gives.
    pub process_id: i32,
    /// The name of each open cursor, and whether it is `WITH HOLD`. Only a statement that reads `pg_cursors` is given them.
    pub cursors: Arc<[(String, bool)]>,
}

struct Setting {
    name: &'static str,
    default: &'static str,
    /// If the setting cannot be changed, the other accepted spellings of its default. `None` allows other values.
    only: Option<&'static [&'static str]>,
    /// Whether a client is told the setting's value without asking.
    reported: bool,
}

const SETTINGS: &[Setting] = &[
    free("application_name", "").reported(),
    fixed("bytea_output", "hex", &[]),
    free(CHECK_FUNCTION_BODIES, "on"),
    fixed("client_encoding", "UTF8", &["utf-8", "unicode", "sql_ascii"]).reported(),
    free(MESSAGE_LEVEL, "notice"),
    free("DateStyle", "ISO, MDY").reported(),
    fixed("default_table_access_method", "heap", &[]),
    fixed("default_tablespace", "", &[]),
    free(DEFAULT_ISOLATION, "read committed"),
    free(DEFAULT_READ_ONLY, "off").reported(),
    fixed("extra_float_digits", "1", &["2", "3"]),
    fixed("idle_in_transaction_session_timeout", "0", &[]),
    fixed("in_hot_standby", "off", &[]).reported(),
    fixed("integer_datetimes", "on", &[]).reported(),
    fixed("IntervalStyle", "postgres", &[]).reported(),
    fixed("is_superuser", "off", &[]),
    fixed("jit", "off", &[]),
    fixed("lc_collate", "C", &[]),
    fixed("lc_ctype", "C.UTF-8", &[]),
    free(LIST_MATERIALIZED_VIEWS, "on"),
    // Nothing waits for a lock, so any limit is kept.
    free(LOCK_TIMEOUT, "0"),
    fixed("max_identifier_length", "63", &[]),
    fixed("max_index_keys", "32", &[]),
    free(STALENESS, "0"),
    fixed("row_security", "on", &["off"]),
    free(SEARCH_PATH, "public"),
    fixed("server_encoding", "UTF8", &[]).reported(),
    fixed("server_version", concat!("15.0 (DeltaFlow ", env!("CARGO_PKG_VERSION"), ")"), &[]).reported(),
    fixed("server_version_num", "150000", &[]),
    fixed("standard_conforming_strings", "on", &["true"]).reported(),
    free(STATEMENT_TIMEOUT, "0"),
    fixed("synchronize_seqscans", "off", &[]),
    fixed("synchronous_commit", "on", &[]),
    free("TimeZone", "UTC").reported(),
    free(ISOLATION, "read committed"),
    free(READ_ONLY, "off"),
    fixed("transaction_timeout", "0", &[]),
    fixed("xmloption", "content", &[]),
];

impl Settings {
    /// The names and values that a client is told when it connects, and again whenever they change.
    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().filter(|setting| setting.reported).map(|setting| (setting.name, self.value_of(setting)))
    }

    /// The lower-case names and the values that, if set in a new session, give it the settings that outlast a transaction.
    pub fn differences(&self) -> BTreeMap<String, String> {
        let defaults = Self::default();
        let built_in = SETTINGS.iter().map(|setting| setting.name.to_lowercase());
        let names = built_in.chain(self.changed.keys().filter(|name| name.contains('.')).cloned());
        let differs =
            |name: &String| ![ISOLATION, READ_ONLY].contains(&&**name) && self.get(name) != defaults.get(name);
        names.filter(differs).filter_map(|name| Some((name.clone(), self.get(&name).ok()?.into()))).collect()
    }

    /// The name of a setting as `SHOW` heads its column, such as `TimeZone` for `timezone`.
    pub fn heading(name: &str) -> &str {
        find(name).map_or(name, |setting| setting.name)
    }

    /// Every setting that is built in, and its value.
    pub(crate) fn all(&self) -> impl Iterator<Item = (&str, &str)> {
        SETTINGS.iter().map(|setting| (setting.name, self.value_of(setting)))
    }

    fn value_of(&self, setting: &Setting) -> &str {
        let name = match setting.name {
            "TimeZone" => TIME_ZONE,
            "DateStyle" => DATE_STYLE,
            name => name,
        };
        self.get(name).unwrap_or(setting.default)
    }

    /// If the setting with this `name` has one spelling for each of its values, checks `value` and returns that spelling.
    pub(crate) fn spelled(&self, name: &str, value: &str) -> Result<Option<String>> {
        match name {
            TIME_ZONE => Ok(Some(SessionZone::parse(value)?.name().into())),
            DATE_STYLE => date_style(value, self.get(DATE_STYLE)?).map(Some),
            _ => Ok(None),
        }
    }

    /// The value of the setting with this lower-case name. Fails if there is no such setting.
    pub fn get(&self, name: &str) -> Result<&str> {
        if name == "is_superuser" {
            return Ok(if self.role.as_ref().is_none_or(|role| role == ADMIN) { "on" } else { "off" });
        }
        let inherited = || match name {
            ISOLATION => self.changed.get(DEFAULT_ISOLATION),
            READ_ONLY => self.changed.get(DEFAULT_READ_ONLY),
            _ => None,
        };
        let changed = self.changed.get(name).or_else(inherited).map(String::as_str);
        let default = || find(name).map(|setting| setting.default).or(self.invented.contains(name).then_some(""));
        changed.or_else(default).ok_or_else(|| unrecognized(name))
    }

    /// Changes a setting, or restores its default if `value` is `None`. As in PostgreSQL, an application may invent
    /// names that contain a dot.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let others = self.changed.iter().filter(|(other, _)| *other != name);
        let bytes: usize = others.map(|(name, value)| name.len() + value.len()).sum();
        if value.is_some_and(|value| bytes + name.len() + value.len() > MAX_BYTES) {
            return Err(Error::new(Code::TooLarge, format!("settings may take at most {} KiB", MAX_BYTES >> 10)));
        }
        match (find(name), value) {
            (None, None) if name == "all" => self.changed = self.initial.clone(),
            (None, _) if !name.contains('.') => return Err(unrecognized(name)),
            (_, None) if let Some(initial) = self.initial.get(name) => {
                _ = Arc::make_mut(&mut self.changed).insert(name.into(), initial.clone())
            }
            (_, None) => _ = Arc::make_mut(&mut self.changed).remove(name),
            (Some(&Setting { name, default, only: Some(spellings), .. }), Some(value)) => {
                if !spellings.iter().chain([&default]).any(|spelling| spelling.eq_ignore_ascii_case(value)) {
                    let message = format!("parameter \"{name}\" cannot be \"{value}\": it is always \"{default}\"");
                    return Err(Error::new(Code::NotSupported, message));
                }
            }
            (_, Some(value)) if let Some(spelled) = self.spelled(name, value)? => {
                Arc::make_mut(&mut self.changed).insert(name.into(), spelled);
            }
            (_, Some(value)) if name == ISOLATION || name == DEFAULT_ISOLATION => {
                let level = value.to_lowercase();
                if !matches!(&*level, "read uncommitted" | "read committed" | "repeatable read" | "serializable") {
                    return Err(Error::new(Code::InvalidArgument, format!("there is no isolation level {level}"))
                        .with_hint("Use READ COMMITTED, REPEATABLE READ or SERIALIZABLE."));
                }
                Arc::make_mut(&mut self.changed).insert(name.into(), level);
            }
            (_, Some(value))
                if [READ_ONLY, DEFAULT_READ_ONLY, LIST_MATERIALIZED_VIEWS, CHECK_FUNCTION_BODIES].contains(&name) =>
            {
                let is_on = Expr::parse(value, Type::Bool)? == Expr::boolean(true);
                Arc::make_mut(&mut self.changed).insert(name.into(), if is_on { "on" } else { "off" }.into());
            }
            (_, Some(value)) if [STATEMENT_TIMEOUT, LOCK_TIMEOUT].contains(&name) && timeout(value).is_none() => {
                return Err(invalid_value(name, value).with_hint("Give milliseconds, or such as '5s'."));
            }
            (_, Some(value))
                if name == MESSAGE_LEVEL
                    && !MESSAGE_LEVELS.split(' ').any(|level| level.eq_ignore_ascii_case(value)) =>
            {
                return Err(invalid_value(name, value).with_hint("Give a level such as notice, warning or error."));
            }
            (_, Some(value))
                if name == STALENESS
                    && let Err(error) = parse_staleness(value) =>
            {
                return Err(error);
            }
            _ if self.changed.len() >= MAX_SETTINGS => return Err(Error::new(Code::TooLarge, "too many settings")),
            (_, Some(value)) => _ = Arc::make_mut(&mut self.changed).insert(name.into(), value.into()),
        }
        if name.contains('.')
            && !self.invented.contains(name)
            && self.invented.len() < MAX_SETTINGS
            && self.invented.iter().map(String::len).sum::<usize>() + name.len() <= MAX_BYTES
        {
            Arc::make_mut(&mut self.invented).insert(name.into());
        }
        Ok(())
    }

    /// Takes the values of `earlier`, as a rollback does. The names that have been invented since stay known.
    pub fn go_back_to(&mut self, earlier: &Self) {
        *self = Self { invented: self.invented.clone(), ..earlier.clone() };
    }

    /// The schemas in which to look for a name that has none, unless the setting is the default. A name is folded to
    /// lower case unless it is in double quotes.
    pub fn search_path(&self) -> Option<Vec<String>> {
        let user = self.role.as_deref().unwrap_or(crate::names::DATABASE);
        let schemas = crate::define::listed_names(self.changed.get(SEARCH_PATH)?).into_iter();
        Some(schemas.map(|schema| if schema == "$user" { user.into() } else { schema }).collect())
    }

    /// The session's time zone, date order and default collation.
    pub fn locale(&self) -> Locale {
        let is_utc = |name: &str| name == "UTC" || SessionZone::parse(name).is_ok_and(|zone| zone.is_utc());
        let date_order = match self.changed.get(DATE_STYLE).map(String::as_str) {
            Some("ISO, DMY") => Some(DateOrder::DayFirst),
            Some("ISO, YMD") => Some(DateOrder::YearFirst),
            _ => None,
        };
        Locale {
            zone: self.changed.get(TIME_ZONE).filter(|name| !is_utc(name)).cloned(),
            date_order,
            ..Locale::STANDARD
        }
    }

    /// How the session reads and prints times.
    pub fn local_time(&self) -> LocalTime {
        LocalTime::of(&self.locale())
    }

    /// A copy of `catalog` in which a statement means what it does in this session.
    pub(crate) fn applied_to(&self, catalog: &Catalog) -> Catalog {
        catalog.searching(self.search_path()).in_locale(self.locale())
    }

    /// Makes the present values those that `RESET` returns to.
    pub fn keep_as_initial(&mut self) {
        self.initial = self.changed.clone();
    }

    /// Like [`Self::set`], inside a transaction block. The block keeps its modes unless they are named, even if their
    /// defaults change or everything is reset.
    pub fn set_in_block(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let before = self.clone();
        self.set(name, value)?;
        for mode in [ISOLATION, READ_ONLY] {
            if mode != name && self.get(mode) != before.get(mode) {
                self.set(mode, Some(before.get(mode)?))?;
            }
        }
        Ok(())
    }

    /// Whether transactions are serializable, and not read committed. Those that ask for repeatable reads are too.
    pub fn is_serializable(&self) -> bool {
        self.get(ISOLATION) == Ok("serializable") || self.reads_from_snapshot()
    }

    /// Whether each read of a transaction must be as of its first, as `REPEATABLE READ` asks.
    pub fn reads_from_snapshot(&self) -> bool {
        self.get(ISOLATION) == Ok("repeatable read")
    }

    /// Whether transactions must refuse writes.
    pub fn is_read_only(&self) -> bool {
        self.get(READ_ONLY) == Ok("on")
    }

    /// How long a statement may run, or `None` if there is no limit.
    pub fn statement_timeout(&self) -> Option<Duration> {
        timeout(self.changed.get(STATEMENT_TIMEOUT)?).filter(|limit| !limit.is_zero())
    }

    /// How stale the answer to a query may be, or `None` if it must include all that was acknowledged before it.
    pub fn max_staleness(&self) -> Option<Duration> {
        parse_staleness(self.changed.get(STALENESS)?).ok()?
    }
}

/// Reads a limit on staleness, in milliseconds or with a unit. Zero gives `None`.
pub fn parse_staleness(text: &str) -> Result<Option<Duration>> {
    let limit = timeout(text).filter(|&limit| limit <= MAX_STALENESS).ok_or_else(|| {
        invalid_value(STALENESS, text).with_hint("Give milliseconds, or such as '1s', up to one minute.")
    })?;
    Ok(Some(limit).filter(|limit| !limit.is_zero()))
}

/// Reads a value of `DateStyle`. One that names no order of the day, the month and the year keeps that of `present`.
fn date_style(value: &str, present: &str) -> Result<String> {
    let mut order = None;
    for word in value.split(',').map(|word| word.trim().to_ascii_uppercase()) {
        let named = match &*word {
            "ISO" | "DEFAULT" => continue,
            "YMD" => "YMD",
            "DMY" | "EURO" | "EUROPEAN" => "DMY",
            "MDY" | "US" | "NONEURO" | "NONEUROPEAN" => "MDY",
            "SQL" | "POSTGRES" | "GERMAN" => {
                let message = format!("parameter \"DateStyle\" cannot be \"{value}\": dates are always printed as ISO");
                return Err(Error::new(Code::NotSupported, message)
                    .with_hint("To read dates with the day first, use 'ISO, DMY'. To print them so, use to_char."));
            }
            _ => return Err(invalid_value("DateStyle", value).with_hint("Give such as 'ISO, DMY'.")),
        };
        if *order.get_or_insert(named) != named {
            return Err(invalid_value("DateStyle", value).with_detail("It names two orders."));
        }
    }
    Ok(order.map_or_else(|| present.into(), |order| format!("ISO, {order}")))
}

fn find(name: &str) -> Option<&'static Setting> {
    SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name))
}

fn invalid_value(name: &str, value: &str) -> Error {
    Error::new(Code::InvalidArgument, format!("invalid value for parameter \"{name}\": \"{value}\""))
}

fn unrecognized(name: &str) -> Error {
    Error::new(Code::UndefinedObject, format!("unrecognized configuration parameter \"{name}\""))
}

const fn free(name: &'static str, default: &'static str) -> Setting {
    Setting { name, default, only: None, reported: false }
}

const fn fixed(name: &'static str, default: &'static str, spellings: &'static [&'static str]) -> Setting {
    Setting { name, default, only: Some(spellings), reported: false }
}

impl Setting {
    const fn reported(self) -> Self {
        Self { reported: true, ..self }
    }
}
