//! Writes a stream: divides its changes between its two parts, and makes the retraction of each row when it expires.

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, Diff, positions_where};

use super::{NumberedPart, ids_in, numbered, with_keys};
use crate::arrangement::Arrangement;
use crate::format::StateFormat;
use crate::slab::queue::ExpiryQueue;
use crate::table::{KeyId, NO_ID, too_long};

/// The writer of a [stream](StateFormat::stream).
pub struct StreamWriter {
    plain: Arrangement,
    plain_queue: ExpiryQueue,
    numbered: Option<(Rc<NumberedPart>, ExpiryQueue)>,
    /// The id of each retraction that has been given out since the last changes were applied. A plain row has none.
    given: Vec<KeyId>,
}

impl StreamWriter {
    /// Takes over the writing of `rows`, which have no reader yet, and whose retractions have been made up to `now`.
    pub fn new(rows: &Arrangement, now: CommitTime) -> Self {
        let (plain, numbered) = rows.parts();
        let numbered = numbered.map(|part| {
            _ = rows.format().owner.get().map(|owner| part.rows.format().owner.set(owner.clone()));
            (Rc::clone(part), ExpiryQueue::new(&part.rows, now))
        });
        Self { plain_queue: ExpiryQueue::new(&plain, now), plain, numbered, given: Vec::new() }
    }

    /// Returns some of the retractions that are due by `now`, or `None` once there are no more. A piece is empty if the
    /// call had to sort rows instead, as after an outage. Call this to the end before applying new rows at that time.
    pub fn next_due(&mut self, now: CommitTime) -> Option<Chunk> {
        if let Some(due) = self.plain_queue.next_due(now) {
            self.given.extend(due.positions().map(|_| NO_ID));
            return Some(due);
        }
        let (part, queue) = self.numbered.as_mut()?;
        let due = queue.next_due(now)?;
        let ids = ids_in(&due);
        self.given.extend(&ids);
        Some(with_keys(self.plain.format(), &due, part.keys.decode(&ids).columns()))
    }

    /// Adds `changes`, and returns them consolidated, in no particular order. They must begin with the retractions that have
    /// been given out since the last call.
    pub fn apply(&mut self, now: CommitTime, changes: &Chunk) -> Chunk {
        let given = std::mem::take(&mut self.given);
        let is_in_use = |part: &NumberedPart| part.is_wanted.get() || part.keys.read(|_, held| held.len() > 0);
        let Some((part, queue)) = self.numbered.as_mut().filter(|(part, _)| is_in_use(part)) else {
            return self.plain_queue.apply(now, changes);
        };
        let format = self.plain.format();
        let mut new = changes.slice(given.len()..changes.len());
        if new.diffs().iter().any(|&diff| diff <= 0) {
            new = new.consolidate();
        }
        let (new, new_ids) = part.divide(&self.plain, new);
        let mut outputs = Vec::new();
        let mut ids = Vec::with_capacity(changes.len());

        let expired = changes.slice(0..given.len());
        let [(plain_expired, _), (expired, expired_ids)] = by_part(&expired, &given);
        let [(plain_new, _), (new, new_ids)] = by_part(&new, &new_ids);
        if !plain_expired.is_empty() || !plain_new.is_empty() {
            outputs.push(self.plain_queue.apply(now, &Chunk::concat(&[plain_expired, plain_new])));
            ids.resize(outputs[0].len(), NO_ID);
        }

        // Rows that have expired are only counted, since the slabs hide them by themselves.
        let stored = queue.apply(now, &numbered(format, &new, &new_ids));
        let stored_ids = ids_in(&stored);
        part.changed_at.set(now);
        let mut counts = part.counts.borrow_mut();
        part.keys.hold(&counts.apply(now, &stored_ids, stored.diffs()));
        counts.apply(now, &expired_ids, expired.diffs());
        drop(counts);
        outputs.push(expired);
        ids.extend(expired_ids);
        if stored.len() == new.len() {
            outputs.push(new);
            ids.extend(new_ids);
        } else {
            outputs.push(with_keys(format, &stored, part.keys.decode(&stored_ids).columns()));
            ids.extend(stored_ids);
        }

        let is_unchanged = !ids.contains(&NO_ID)
            && ids.len() == changes.len()
            && changes.diffs()[given.len()..].iter().all(|&diff| diff > 0);
        let output = if is_unchanged { changes.clone() } else { Chunk::concat(&outputs) };
        part.release(now, part.keys.group().context().1.upkeep_steps + 2 * changes.len());
        part.review_size();
        if !ids.contains(&NO_ID) {
            part.keys.read(|group, _| group.remember(output.project(format.key.iter().copied()), ids.into()));
        }
        output
    }
}

impl NumberedPart {
    /// Returns the same `changes` with the id of each that belongs in this part. The others belong in the `plain` part.
    fn divide(&self, plain: &Arrangement, changes: Chunk) -> (Chunk, Vec<KeyId>) {
        let format = plain.format();
        let additions = changes.filter(|row| changes.diffs()[row] > 0);
        let mut ids = self.number(&additions.project(format.key.iter().copied()));
        if additions.len() == changes.len() {
            return (changes, ids);
        }
        // A row may have copies in both parts.
        let retractions = changes.filter(|row| changes.diffs()[row] < 0);
        let (own_ids, own_diffs) = self.retractable(format, &retractions, plain.size().rows > 0);
        let other_diffs = retractions.diffs().iter().zip(&own_diffs).map(|(all, own)| all - own).collect();
        ids.extend(own_ids.into_iter().chain(retractions.positions().map(|_| NO_ID)));
        let all = Chunk::concat(&[additions, retractions.with_diffs(own_diffs), retractions.with_diffs(other_diffs)]);
        let kept = positions_where(all.diffs().iter().map(|&diff| diff != 0));
        (all.gather(&kept), kept.iter().map(|&row| ids[row as usize]).collect())
    }

    /// The id of each of `keys` whose row is to be numbered. New keys get one, unless memory is scarce.
    fn number(&self, keys: &Chunk) -> Vec<KeyId> {
        if !self.is_wanted.get() {
            return vec![NO_ID; keys.len()];
        }
        let (mut ids, has_room) =
            self.keys.read(|group, held| (group.ids_of(keys).to_vec(), held.len() < group.sizes.max_rows));
        let is_long = too_long(keys).unwrap_or_default();
        ids.iter_mut().zip(&is_long).filter(|(_, is_long)| **is_long).for_each(|(id, _)| *id = NO_ID);
        let is_unknown = |(row, &id): (usize, &KeyId)| id == NO_ID && is_long.get(row) != Some(&true);
        let unknown = positions_where(ids.iter().enumerate().map(is_unknown));
        if !unknown.is_empty() && has_room && !self.charge.borrow().is_scarce() {
            let keys = keys.gather(&unknown);
            let (firsts, numbers) = keys.group(0..keys.width());
            let new_ids = self.keys.group().write().add(&keys.gather(&firsts));
            unknown.iter().zip(numbers).for_each(|(&row, number)| ids[row as usize] = new_ids[number as usize]);
        }
        ids
    }

    /// For each of some distinct `retractions` of rows that the stream has, its key's id, and the part of its diff that concerns
    /// numbered rows. That takes a lookup only if the stream `has_plain_rows` too.
    fn retractable(&self, format: &StateFormat, retractions: &Chunk, has_plain_rows: bool) -> (Vec<KeyId>, Vec<Diff>) {
        let ids = self.keys.read(|group, _| group.ids_of(&retractions.project(format.key.iter().copied()))).to_vec();
        if !has_plain_rows {
            return (ids, retractions.diffs().to_vec());
        }
        let sought = numbered(format, retractions, &ids);
        let own = Arc::clone(self.rows.format());
        let keys = Rc::new(own.groups(own.sort(&sought)));
        let mut copies = vec![0; sought.len()];
        let known = Vec::from_iter(sought.positions().filter(|&row| ids[row as usize] != NO_ID));
        let sought = sought.gather(&known);
        for found in self.rows.latest().lookup_in_pieces(keys, (0..sought.width()).collect()) {
            // The rows that are sought come first, so their numbers are their positions.
            let (_, numbers) = Chunk::concat(&[sought.clone(), found.rows.clone()]).group(0..sought.width());
            for (&number, diff) in numbers[sought.len()..].iter().zip(found.rows.diffs()) {
                known.get(number as usize).inspect(|&&row| copies[row as usize] += diff);
            }
        }
        (ids, copies.into_iter().zip(retractions.diffs()).map(|(copies, &diff)| diff.max(-copies)).collect())
    }
}

/// The plain and the numbered ones of `rows`, each with their `ids`.
fn by_part(rows: &Chunk, ids: &[KeyId]) -> [(Chunk, Vec<KeyId>); 2] {
    if !ids.contains(&NO_ID) {
        return [(Chunk::empty(&rows.layouts()), Vec::new()), (rows.clone(), ids.to_vec())];
    }
    [true, false].map(|is_plain| {
        let positions = positions_where(ids.iter().map(|&id| (id == NO_ID) == is_plain));
        (rows.gather(&positions), positions.iter().map(|&row| ids[row as usize]).collect())
    })
}
