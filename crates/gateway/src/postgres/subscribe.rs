//! `SUBSCRIBE`, and `COPY (SUBSCRIBE ...) TO STDOUT`: a row for each change, each error and each completed time.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use deltaflow_catalog::View;
use deltaflow_codec::json::{Bigints, RowWriter};
use deltaflow_model::{Chunk, CommitTime, Diff, Error, Field, Type, ValueRef};
use deltaflow_scalar::text::LocalTime;
use deltaflow_sql::{Resuming, Spelling};
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::extendedquery::PortalSuspended;

use super::connection::Connection;
use super::copy::{copy_out_response, copy_row};
use super::portal::Following;
use super::rows::Formats;
use super::socket::{Stop, hang_up};
use crate::follow::{CompleteLine, LineEncoding, SharedAs, ViewFollower, start_again};
use crate::live::LiveRequest;
use crate::operations::SessionPhase;
use crate::session::{SqlNotice, Subscribe, SubscribeTarget};
use crate::skipped_rows::skipped_notice;

/// The first columns of every subscription. The view's own columns follow them, or [`MIXED`] if there are several
/// views.
const LEADING: [(&str, Type); 5] = [
    ("time", Type::Int8),
    ("complete", Type::Bool),
    ("sealed", Type::Int8),
    ("diff", Type::Int8),
    ("error", Type::Text),
];
/// The column that `WITH POSITION` adds to those.
const POSITION: (&str, Type) = ("position", Type::Text);
/// The last columns of a subscription to several views. The row is a JSON array, as over HTTP.
const MIXED: [(&str, Type); 2] = [("view", Type::Text), ("row", Type::Text)];

/// Returns the columns of a subscription, or `None` for a `COPY`, which has no row description.
pub(super) fn columns(subscribe: &Subscribe) -> Option<Vec<Field>> {
    (!subscribe.copy).then(|| fields(subscribe))
}

fn fields(Subscribe { target, resuming, .. }: &Subscribe) -> Vec<Field> {
    let field = |(name, ty): (&str, Type)| Field { name: name.into(), ty, nullable: true };
    let own = match target {
        SubscribeTarget::Query { fields, .. } => fields.clone(),
        SubscribeTarget::Views { views, .. } if let [view] = &views[..] => view.fields.clone(),
        SubscribeTarget::Views { .. } => MIXED.map(field).into(),
    };
    LEADING.map(field).into_iter().chain(resuming.with_position.then(|| field(POSITION))).chain(own).collect()
}

impl Connection {
    pub(super) async fn subscribe(&mut self, subscribe: Subscribe, formats: Formats) -> Result<Following, Stop> {
        let types: Vec<Type> = fields(&subscribe).iter().map(|field| field.ty).collect();
        let Subscribe { head, target, resuming: Resuming { after, with_position }, copy } = subscribe;
        let copy_header = copy_out_response(types.len(), false);
        let rows = SubscriptionRows {
            types,
            with_position,
            is_mixed: matches!(&target, SubscribeTarget::Views { views, .. } if views.len() != 1),
            formats: (!copy).then_some(formats),
            spelling: Spelling::default(),
            times: self.times.clone(),
        };
        let gateway = &self.gateway;
        let caller = &self.session.caller;
        let is_query = matches!(target, SubscribeTarget::Query { .. });
        let opening = async {
            match target {
                SubscribeTarget::Views { views, is_all } => {
                    ViewFollower::open(gateway, caller, &head, views, is_all, after, Arc::new(rows)).await
                }
                SubscribeTarget::Query { text, values, fields } => {
                    let query = gateway.bind_live(caller, &head, &text).await?;
                    let request = LiveRequest { text, query, values, expires_at: None, signed_at: None };
                    let follower =
                        ViewFollower::open_query(gateway, caller, &head, request, after, Arc::new(rows)).await?;
                    // The query is bound again if what it reads is replaced while it opens.
                    if !follower.views()[0].fields.iter().map(|it| it.ty).eq(fields.iter().map(|it| it.ty)) {
                        return Err(start_again("the query's columns have changed".into()));
                    }
                    Ok(follower)
                }
            }
        };
        // A query's first answer can take hours, and the query is kept for as long as somebody waits for it.
        let follower = tokio::select! {
            biased;
            opened = self.session.interruptible(opening) => opened?,
            error = hang_up(&mut self.socket), if is_query => return Err(error.into()),
        };
        if copy {
            self.queue(copy_header).await?;
        }
        Ok(Following { follower, unsent: Bytes::new(), copy })
    }

    /// Sends changes until the statement is cancelled, the client leaves, a view ends, or `max_rows` rows have been
    /// sent.
    pub(super) async fn send_changes(
        &mut self,
        following: &mut Following,
        max_rows: Option<usize>,
    ) -> Result<(), Stop> {
        let Following { follower, unsent, copy } = following;
        self.session.activity.enter(SessionPhase::Subscribed);
        let mut wanted = max_rows.filter(|_| !*copy);
        // One timeout covers the whole call. It is checked only between pieces, so that no message is cut in half.
        let mut interrupted = std::pin::pin!(self.session.end_of_subscription());
        let mut was_stale = false;
        let mut told = follower.skipped().clone();
        while wanted != Some(0) {
            if unsent.is_empty() {
                *unsent = tokio::select! {
                    biased;
                    stop = &mut interrupted => stop,
                    piece = follower.next() => piece,
                }?;
                let is_stale = follower.is_stale();
                if is_stale && !was_stale {
                    let message = "the subscription may be out of date, since it may lack some rows of a source".into();
                    self.session.notices.push(SqlNotice { message, hint: "SHOW SOURCES says why." });
                    self.send_notices().await?;
                }
                was_stale = is_stale;
                if told != *follower.skipped() {
                    let mended =
                        told.keys().filter(|name| !follower.skipped().contains_key(*name)).map(|name| (name, &0));
                    let changed = follower.skipped().iter().filter(|(name, count)| told.get(*name) != Some(count));
                    self.session
                        .notices
                        .extend(changed.chain(mended).map(|(name, &count)| skipped_notice(name, count)));
                    told.clone_from(follower.skipped());
                    self.send_notices().await?;
                }
            }
            let length = wanted.as_mut().map_or(unsent.len(), |wanted| length_of_first(wanted, unsent));
            self.send_encoded(&unsent.split_to(length)).await?;
        }
        self.queue(Backend::PortalSuspended(PortalSuspended::new())).await
    }
}

/// Returns the length in bytes of the first `wanted` messages, or of all if there are fewer, and subtracts their number
/// from `wanted`.
fn length_of_first(wanted: &mut usize, messages: &[u8]) -> usize {
    let mut end = 0;
    while *wanted > 0
        && let Some((_kind, mut rest)) = messages[end..].split_first()
    {
        end = end + 1 + rest.get_u32() as usize;
        *wanted -= 1;
    }
    end
}

/// Encodes a subscription as data rows or as the lines of a `COPY`.
struct SubscriptionRows {
    types: Vec<Type>,
    is_mixed: bool,
    with_position: bool,
    /// The formats of the data rows, or `None` for a `COPY`.
    formats: Option<Formats>,
    spelling: Spelling,
    times: LocalTime,
}

impl SubscriptionRows {
    /// The values of the [`LEADING`] columns and the [`POSITION`] for a change or an error.
    fn leading<'a>(&self, time: CommitTime, diff: Diff, error: ValueRef<'a>) -> impl Iterator<Item = ValueRef<'a>> {
        use ValueRef::{Null, Word};
        [Word(time.0.cast_signed()), Word(0), Null, Word(diff), error]
            .into_iter()
            .chain(self.with_position.then_some(Null))
    }

    /// Writes one row. The columns beyond `values` are null.
    fn write<'a>(&self, values: impl IntoIterator<Item = ValueRef<'a>>, out: &mut Vec<u8>) {
        let values = values.into_iter().chain(std::iter::repeat(ValueRef::Null)).zip(self.types.iter().copied());
        match &self.formats {
            Some(formats) => formats.data_row(values, &self.times, out),
            None => copy_row(values, &self.spelling, &self.times, out),
        }
    }
}

impl LineEncoding for SubscriptionRows {
    fn key(&self) -> Option<SharedAs> {
        match self.formats {
            _ if self.is_mixed || self.with_position => None,
            Some(Formats::All { is_binary: true }) => Some(SharedAs::BinaryRows),
            _ if self.types.iter().any(|&ty| self.times.affects_printing(ty)) => None,
            None => Some(SharedAs::CopyRows),
            Some(Formats::All { is_binary: false }) => Some(SharedAs::TextRows),
            Some(Formats::Each(_)) => None,
        }
    }

    fn begin(&self, _: &View, _: CommitTime, _: &mut Vec<u8>) {}

    fn rows(&self, view: &View, time: CommitTime, rows: &Chunk, _: bool, out: &mut Vec<u8>) {
        use ValueRef::{Bytes, Null};
        for (row, &diff) in rows.diffs().iter().enumerate() {
            if self.is_mixed {
                let mut json = Vec::new();
                RowWriter { fields: &view.fields, bigints: Bigints::Number }.row(rows, row, &mut json);
                self.write(self.leading(time, diff, Null).chain([Bytes(view.name.as_bytes()), Bytes(&json)]), out);
            } else {
                self.write(self.leading(time, diff, Null).chain(rows.row(row)), out);
            }
        }
    }

    fn end(&self, view: &View, time: CommitTime, errors: &[(Diff, Error)], out: &mut Vec<u8>) {
        let name = self.is_mixed.then_some(ValueRef::Bytes(view.name.as_bytes()));
        for (diff, error) in errors {
            self.write(self.leading(time, *diff, ValueRef::Bytes(error.message.as_bytes())).chain(name), out);
        }
    }

    fn complete(&self, CompleteLine { position, sealed, .. }: CompleteLine, out: &mut Vec<u8>) {
        use ValueRef::{Bytes, Null, Word};
        let text = self.with_position.then(|| position.to_string());
        let text = text.as_ref().map_or(Null, |text| Bytes(text.as_bytes()));
        self.write([Word(position.time.0.cast_signed()), Word(1), sealed.map_or(Null, Word), Null, Null, text], out);
    }
}
