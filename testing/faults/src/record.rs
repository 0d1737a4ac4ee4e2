//! Everything that the clients sent and got back, and every fault, as one JSON entry a line.
//!
//! Invariant: entries are in real-time order, and a request notes how long the record was before it was sent. So
//! "began after that was acknowledged" is a comparison of line numbers, and needs no clock.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::batch::{Batch, BatchName};

/// Milliseconds since the Unix epoch: a commit time, an event time or our own clock.
pub(crate) type Millis = i64;

/// A place in the record, counted from 1 as editors do.
pub(crate) type Line = usize;

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub clock: Millis,
    pub event: Event,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    /// The tables and the standing views exist from here on.
    Began {
        is_cluster: bool,
    },
    /// Recorded before the batch's first request.
    Sending(Batch),
    /// `is_impostor` if the request used the batch's name for other rows.
    Wrote {
        batch: BatchName,
        is_impostor: bool,
        exchange: Exchange,
    },
    Read {
        view: String,
        how: Reading,
        exchange: Exchange,
    },
    Subscribed {
        subscription: u64,
        #[serde(default)]
        protocol: Protocol,
        views: Vec<String>,
        after: Option<Millis>,
        exchange: Exchange,
    },
    /// A subscription's lines, up to one that is `complete` or an error.
    Heard {
        subscription: u64,
        lines: Vec<Value>,
    },
    /// `in_doubt` if an earlier request went unanswered, and so may yet create them again.
    Created {
        views: Vec<String>,
        in_doubt: bool,
        exchange: Exchange,
    },
    Dropping {
        views: Vec<String>,
    },
    Dropped {
        views: Vec<String>,
        exchange: Exchange,
    },
    Listed(Exchange),
    Transferred {
        number: u64,
        manner: Manner,
        outcome: Outcome,
    },
    /// The numbers of all the transfers that took effect.
    Audited(Exchange),
    /// A read with a token of the suite's own making.
    Knocked {
        has_right: bool,
        exchange: Exchange,
    },
    Fault {
        kind: String,
        nodes: Vec<String>,
    },
    Note(String),
    /// A breach that was plain on the spot, such as a cluster that never came back.
    Breach(Violation),
}

#[derive(Serialize, Deserialize, Clone, Copy, Debug)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reading {
    Latest,
    AsOf(Millis),
    /// `SELECT * FROM` the view.
    Select,
    /// The view's own SQL, as a one-off query.
    Query,
    /// A query by key, which is answered from indexes.
    Lookup,
    /// A lookup that may be stale. Its bounds on age and on going back imply that it is answered at this time or later.
    StaleLookup(Millis),
    /// `SELECT * FROM` the view by the PostgreSQL protocol, which doesn't say at what time it answers.
    Postgres,
    /// The sum of what a sink has delivered, which may trail what others have been told.
    Sunk,
    /// What an engine holds that was restored from a backup, and has had no input since.
    Restored,
}

/// What carries a subscription.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, Default, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Protocol {
    #[default]
    Ndjson,
    /// Server-sent events.
    Events,
    Postgres,
}

/// What a transaction does, besides recording its number.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Manner {
    /// The transaction does nothing else.
    Insert,
    /// These two have the engine add to a balance.
    Update,
    OnConflict,
    /// Moves all the rows of a table, to which batches keep adding, into another.
    Move,
    /// In these three the client reads a balance, and writes back a sum of its own.
    ForUpdate,
    Serializable,
    Returning,
}

/// What a client was told of its transaction.
#[derive(Serialize, Deserialize, Clone, Debug)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Committed,
    Refused(String),
    InDoubt,
}

/// One request and its answer.
#[derive(Serialize, Deserialize, Clone)]
pub(crate) struct Exchange {
    pub gateway: String,
    /// The last line that was in the record before the request was sent.
    pub began_after: Line,
    /// `None` if there was no answer.
    pub status: Option<u16>,
    pub body: Value,
}

impl Exchange {
    pub(crate) fn answered(self, status: u16, body: Value) -> Self {
        Self { status: Some(status), body, ..self }
    }

    pub(crate) fn succeeded(&self) -> bool {
        matches!(self.status, Some(200 | 207))
    }

    /// Whether the request may or may not have taken effect.
    pub(crate) fn is_in_doubt(&self) -> bool {
        matches!(self.status, None | Some(429 | 500..))
    }

    pub(crate) fn time(&self) -> Option<Millis> {
        self.body["time"].as_i64().filter(|_| self.succeeded())
    }

    pub(crate) fn code(&self) -> &str {
        self.body["error"]["code"].as_str().unwrap_or_default()
    }
}

/// A promise that was broken.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub struct Violation {
    /// Which promise was broken.
    pub promise: Promise,
    /// A description of the evidence.
    pub what: String,
}

/// The promises of `docs/reference/contract.md`, and the lesser ones that the other documents add up to.
#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// An acknowledged batch is kept, and is applied exactly once.
    KeptOnce,
    /// Every answer equals its SQL run from scratch at the answer's time.
    RightAnswer,
    /// The times that clients are told never move backwards.
    OnlyForward,
    /// Rows within a table's lateness are applied, and later ones are refused.
    Lateness,
    /// The engine keeps accepting input and completing times while a node is out, and recovers after faults.
    Progress,
    /// Recent times can be read, and subscriptions can resume from them.
    History,
    /// Acknowledged definitions and drops last, and a script takes effect as a whole.
    Catalog,
    /// No node exits, or grows without bound, unless a fault gives it a reason to.
    NoCrash,
    /// A token can do only what it was granted, and only until it is revoked.
    Access,
    /// The log's use of disk stays in proportion to the data.
    DiskUse,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:?}: {}", self.promise, self.what)
    }
}

impl std::error::Error for Violation {}

pub(crate) struct Recorder {
    file_and_length: Mutex<(File, Line)>,
}

impl Recorder {
    pub(crate) fn create(path: &Path) -> Result<Self> {
        Ok(Self { file_and_length: Mutex::new((File::create(path)?, 0)) })
    }

    pub(crate) fn last_line(&self) -> Line {
        self.file_and_length.lock().1
    }

    pub(crate) fn add(&self, event: Event) {
        let mut text = serde_json::to_vec(&Entry { clock: clock(), event }).expect("an entry is plain data");
        text.push(b'\n');
        let (file, length) = &mut *self.file_and_length.lock();
        file.write_all(&text).expect("there is room for the record");
        *length += 1;
    }
}

pub(crate) fn read(path: &Path) -> Result<impl Iterator<Item = Result<(Line, Entry)>>> {
    let lines = BufReader::new(File::open(path).with_context(|| format!("opening {}", path.display()))?).lines();
    Ok((1..).zip(lines).map(|(line, text)| Ok((line, serde_json::from_str(&text?)?))))
}

pub(crate) fn clock() -> Millis {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is after 1970").as_millis() as Millis
}
