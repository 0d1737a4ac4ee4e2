//! Stages the parts of an import, and commits them.
//!
//! No process remembers a part. Its *ticket* is the name of a small blob that describes its files, so any gateway can commit
//! parts that others have staged, and a client cannot make one up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::Sharding;
use deltaflow_model::{Chunk, Code, CommitTime, Error, NARROW_ROW_BYTES, Op, Result, Table};
use deltaflow_wire::Format;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Import, ImportId, MAX_FILES, PART_EXTENSION, STEM, StagedFile};
use crate::compaction::encode_staged_files;
use crate::flow_control::batcher::Outcome;
use crate::lateness::{ADMISSION_WINDOW, Cutoffs};
use crate::log::unreadable;
use crate::request::{Request, interleave};
use crate::segment::{FOLDER, Origin};
use crate::tasks::{offload, unique_id};
use crate::{BatchFingerprint, BlobName, Receipt, Refusal, Writer};

const PART_FORMAT: Format = Format::tagged("import part");
const TABLE_FORMAT: Format = Format::tagged("table");
/// A step's rows may take this fraction of the memory budget in each shard, as a tick's may.
const STEPS_PER_BUDGET: usize = 64;
/// The least and the greatest weight of a step for each shard. The least is that of a budget of 256 MiB.
const MIN_STEP_WEIGHT: usize = 16_384;
const MAX_STEP_WEIGHT: usize = 1 << 20;
/// The longest that staged rows may wait for their commit, and so take room in vain.
const MAX_WAIT: Duration = Duration::from_hours(24);
/// By default they may wait for a tenth of their table's lateness, within these bounds.
const WAITS_PER_LATENESS: u32 = 10;
const MIN_USUAL_WAIT: Duration = Duration::from_secs(10);
const MAX_USUAL_WAIT: Duration = Duration::from_hours(1);
/// How many of a part's refused rows are listed.
const LISTED_REFUSALS: usize = 1000;
const PARTS_READ_AT_ONCE: usize = 32;

/// Some upserts for an import.
pub struct ImportPart {
    /// The producer and the sequence that the import will be committed under.
    pub identity: (String, i64),
    /// The definition by which the rows were decoded.
    pub table: Arc<Table>,
    /// The well-formed rows, in the order sent, with all of the table's columns.
    pub rows: Chunk,
    /// The rows left out of `rows`, by rising index in the request.
    pub malformed: Vec<Refusal>,
    /// How long the part may wait for its commit. Rows that would be too late by then are refused.
    pub wait: Option<Duration>,
    /// The memory budget that the replicas are taken to have.
    pub budget_bytes: usize,
}

/// The answer to an [`ImportPart`].
pub struct StagedPart {
    /// What the commit names the part by.
    pub ticket: String,
    /// The latest time at which it can be committed.
    pub deadline: CommitTime,
    /// How many rows it has.
    pub accepted: usize,
    /// How many were left out.
    pub refused_rows: usize,
    /// The first of those, by rising index in the request.
    pub refused: Vec<Refusal>,
}

#[derive(Serialize, Deserialize)]
struct PartDescription {
    id: ImportId,
    /// A hash of the table's definition.
    definition: u64,
    deadline: CommitTime,
    step_weight: usize,
    /// How many rows were accepted, and how many of those had expired. Those may be in no file.
    accepted: usize,
    expired: usize,
    files: Vec<StagedFile>,
}

impl Writer {
    /// Stores those rows of a part that are neither late nor early. They have no effect until they are committed.
    pub async fn stage(&self, part: ImportPart) -> Result<StagedPart> {
        let ImportPart { identity: (producer, sequence), table, rows, malformed, wait, budget_bytes } = part;
        let usual_wait = table.lateness.map_or(MAX_USUAL_WAIT, |lateness| lateness / WAITS_PER_LATENESS);
        let wait = wait.unwrap_or(usual_wait.clamp(MIN_USUAL_WAIT, MAX_USUAL_WAIT));
        if wait > MAX_WAIT {
            let message = format!("staged rows may wait for at most {} seconds", MAX_WAIT.as_secs());
            return Err(Error::new(Code::BadRequest, message));
        }
        self.wait_until_ticking().await?;
        let position = self.latest();
        position.catalog.check_not_replicated(&table.name)?;
        let deadline = position.time.saturating_add(wait);
        let id = ImportId::of(&producer, sequence);
        let unique = format!("{:016x}", unique_id());
        let sharding = self.sharding();
        let step_weight = step_weight(&table, budget_bytes, sharding);

        let encode = move || {
            let cutoffs = Cutoffs::until(&table, position.time, deadline);
            let accepted = cutoffs.accepted(&rows);
            let refused_rows = malformed.len() + rows.len() - accepted.len();
            let malformed = malformed.into_iter().map(|Refusal { row, error }| (row, error));
            let refused = interleave(malformed, cutoffs.refusals(&rows).take(LISTED_REFUSALS)).take(LISTED_REFUSALS);
            let refused = Vec::from_iter(refused.map(|(row, error)| Refusal { row, error }));

            let path = |number| id.path_of_file(table.id, deadline, &format!("{unique}-{number}"));
            let (files, contents): (Vec<_>, Vec<_>) =
                encode_staged_files(&table, &position, &accepted, sharding, step_weight, path).into_iter().unzip();
            let names = Vec::from_iter(files.iter().map(|file| file.blob.clone()));
            let expired = Cutoffs::new(&table, Op::Upsert, position.time).count_expired(&accepted, position.time);
            let accepted = accepted.len();
            let definition = definition_hash(&table);
            let description = PART_FORMAT.encode(&PartDescription {
                id,
                definition,
                deadline,
                step_weight,
                accepted,
                expired,
                files,
            });
            // It is swept as a segment is, once the log starts after the time in its name.
            let path = format!("{FOLDER}/{}-{STEM}-{unique}", deadline.saturating_add(ADMISSION_WINDOW));
            let name = BlobName::new(&path, PART_EXTENSION, &description);
            let staged = StagedPart { ticket: ticket_of(&name), deadline, accepted, refused_rows, refused };
            (staged, [(name, description)].into_iter().chain(names.into_iter().zip(contents)))
        };
        let (staged, blobs) = offload(encode).await;
        // The description goes first, since a disk that is nearly full refuses it as it does a segment.
        for (name, bytes) in blobs {
            self.log().put(name, bytes).await?;
        }
        Ok(staged)
    }

    /// Applies the parts that have these `tickets` to `table`, in their order and as one batch. With no tickets it only uses
    /// up the sequence, and so has the staged files deleted. Errors mean what they do for [`submit`](Self::submit).
    pub async fn commit_import(
        &self,
        table: Arc<Table>,
        tickets: &[String],
        origin: Origin,
        fingerprint: BatchFingerprint,
    ) -> Result<Receipt> {
        if tickets.len() > MAX_FILES {
            return Err(too_many_files());
        } else if BTreeSet::from_iter(tickets).len() < tickets.len() {
            return Err(Error::new(Code::BadRequest, "a part is listed twice"));
        }
        let reads = Vec::from_iter(tickets.iter().map(|ticket| self.read_part(ticket)));
        let parts: Vec<PartDescription> = stream::iter(reads).buffered(PARTS_READ_AT_ONCE).try_collect().await?;
        let id = ImportId::of(&origin.producer, origin.sequence);
        let definition = definition_hash(&table);
        if parts.iter().any(|part| part.id != id) {
            return Err(Error::new(Code::BadRequest, "a part was staged under another producer or sequence"));
        } else if parts.iter().any(|part| part.definition != definition) {
            return Err(redefined_since_staging(&table));
        }
        let deadline = parts.iter().map(|part| part.deadline).min().unwrap_or(CommitTime(u64::MAX));
        let accepted = parts.iter().map(|part| part.accepted).sum();
        let expired = parts.iter().map(|part| part.expired).sum();
        let step_weight = parts.iter().map(|part| part.step_weight).min().unwrap_or(MIN_STEP_WEIGHT);
        let files = Vec::from_iter(parts.into_iter().flat_map(|part| part.files));
        if files.len() > MAX_FILES {
            return Err(too_many_files());
        }

        let import = Arc::new(Import { id, table: table.id, is_replicated: table.replicated, step_weight, files });
        let origin = self.with_target(origin, Some(table.id), Op::Upsert);
        let request =
            Request::Import { import, table: table.clone(), origin, fingerprint, deadline, accepted, expired };
        match self.ask(request).await {
            Ok(Outcome::Applied { stamp, duplicate, .. }) => {
                Ok(Receipt { time: stamp.time, order: stamp.order, accepted, expired, refused: Vec::new(), duplicate })
            }
            Ok(Outcome::Outdated | Outcome::Conflict) => Err(redefined_since_staging(&table)),
            Err(error) if error.code == Code::Conflict => Err(past_deadline()),
            Err(error) => Err(error),
        }
    }

    async fn read_part(&self, ticket: &str) -> Result<PartDescription> {
        let name = format!("{FOLDER}/{ticket}.{PART_EXTENSION}").parse::<BlobName>().ok();
        let Some(name) = name.filter(|name| !ticket.contains('/') && name.number().is_some()) else {
            return Err(Error::new(Code::BadRequest, format!("{ticket:?} is not the name of a part")));
        };
        let bytes = self.log().blobs.get(&name).await?.ok_or_else(past_deadline)?;
        PART_FORMAT.decode(&bytes).map_err(unreadable(&name))
    }
}

fn ticket_of(description: &BlobName) -> String {
    let file = description.as_str().rsplit('/').next().unwrap_or_default();
    file.rsplit_once('.').unwrap_or_default().0.into()
}

fn definition_hash(table: &Table) -> u64 {
    xxh3_64(&TABLE_FORMAT.encode(table))
}

fn step_weight(table: &Table, budget_bytes: usize, sharding: Sharding) -> usize {
    let for_shard = (budget_bytes / STEPS_PER_BUDGET / NARROW_ROW_BYTES).clamp(MIN_STEP_WEIGHT, MAX_STEP_WEIGHT);
    if table.replicated { for_shard } else { for_shard * sharding.leaves }
}

fn too_many_files() -> Error {
    Error::new(
        Code::TooLarge,
        format!("one import may have at most {MAX_FILES} files, and each part makes one or more"),
    )
    .with_hint("Send larger parts, or divide the rows among several imports.")
}

fn redefined_since_staging(table: &Table) -> Error {
    let message = format!("table \"{}\" has been altered or replaced since the rows were staged", table.name);
    Error::new(Code::Conflict, message).with_hint("Nothing was imported. Stage the rows again.")
}

fn past_deadline() -> Error {
    Error::new(Code::Conflict, "a part of the import has passed its deadline, or was never staged here")
        .with_hint("Nothing was imported. Stage the rows again, with a longer `within`.")
}
