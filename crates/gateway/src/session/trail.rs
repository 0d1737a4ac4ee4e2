//! A list that grows at its end, and whose copies share their items. So a savepoint costs the same in a transaction of any length.

use std::sync::Arc;

/// A list that is cloned in constant time.
pub(super) struct Trail<T> {
    last: Option<Arc<TrailLink<T>>>,
    len: usize,
}

#[derive(Clone)]
struct TrailLink<T> {
    item: T,
    earlier: Trail<T>,
}

impl<T: Clone> Trail<T> {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn push(&mut self, item: T) {
        let earlier = std::mem::take(self);
        self.len = earlier.len + 1;
        self.last = Some(Arc::new(TrailLink { item, earlier }));
    }

    pub(super) fn truncate(&mut self, len: usize) {
        while let Some(link) = self.last.as_ref().filter(|_| self.len > len) {
            *self = link.earlier.clone();
        }
    }

    pub(super) fn last(&self) -> Option<&T> {
        self.last.as_ref().map(|link| &link.item)
    }

    pub(super) fn last_mut(&mut self) -> Option<&mut T> {
        self.last.as_mut().map(|link| &mut Arc::make_mut(link).item)
    }

    /// The items, oldest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = &T> {
        let links = std::iter::successors(self.last.as_deref(), |link| link.earlier.last.as_deref());
        Vec::from_iter(links.map(|link| &link.item)).into_iter().rev()
    }
}

impl<T> Default for Trail<T> {
    fn default() -> Self {
        Self { last: None, len: 0 }
    }
}

impl<T> Clone for Trail<T> {
    fn clone(&self) -> Self {
        Self { last: self.last.clone(), len: self.len }
    }
}

impl<T: Clone> FromIterator<T> for Trail<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut trail = Self::default();
        items.into_iter().for_each(|item| trail.push(item));
        trail
    }
}

/// Unlinks the items in a loop, since there may be too many for the stack.
impl<T> Drop for Trail<T> {
    fn drop(&mut self) {
        while let Some(mut link) = self.last.take().and_then(Arc::into_inner) {
            self.last = link.earlier.last.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_a_long_trail_is_not_changed_with_it() {
        let mut trail = Trail::from_iter(0..1_000_000);
        let copy = trail.clone();
        *trail.last_mut().unwrap() = -1;
        trail.truncate(2);
        trail.push(7);
        assert!(trail.iter().eq(&[0, 1, 7]));
        assert!(copy.iter().copied().eq(0..1_000_000));
    }
}
