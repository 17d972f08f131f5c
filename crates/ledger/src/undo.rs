//! Containers that can take their changes back, so that an entry may be applied before it is committed.
//!
//! While an entry's record is open, each container saves what a change is about to overwrite. None can be
//! changed in any other way, so a rule need not know that undo exists. Undoing puts the saved cells back, newest
//! first. A replica that undid an entry goes on exactly like one that never saw it.
//!
//! Whatever is made of these containers passes each [`UndoStep`] on to all its fields. It takes itself apart without
//! `..` to do so, and a new field then does not compile until someone has decided how it is undone.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut, RangeBounds};

use zerocopy::FromZeros;

use crate::region::Region;

/// How many emptied records keep their memory for the next entries.
const SPARE_RECORDS: usize = 4;

/// What happens to the records of the entries that are applied speculatively.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UndoStep {
    /// One more entry is about to be applied.
    Begin,
    /// The oldest is committed.
    Keep,
    /// The newest is taken back.
    Undo,
}

/// One container's records: for each entry that is applied speculatively, what was saved, oldest first.
pub struct Saved<T> {
    earlier: VecDeque<Vec<T>>,
    newest: Option<Vec<T>>,
    spare: Vec<Vec<T>>,
}

impl<T> Default for Saved<T> {
    fn default() -> Self {
        Self { earlier: VecDeque::new(), newest: None, spare: Vec::new() }
    }
}

impl<T> Saved<T> {
    /// Saves something, if a record is open.
    #[inline]
    pub fn save(&mut self, before: impl FnOnce() -> T) {
        if let Some(record) = &mut self.newest {
            record.push(before());
        }
    }

    /// The same for something that is in memory, which then is copied only once.
    #[inline(always)]
    pub fn save_copy(&mut self, before: &T)
    where
        T: Copy,
    {
        if let Some(record) = &mut self.newest {
            record.extend_from_slice(std::slice::from_ref(before));
        }
    }

    /// Returns what must be put back, which is nothing unless the step is an undo.
    #[must_use]
    pub fn undo_step(&mut self, undo_step: UndoStep) -> Vec<T> {
        match undo_step {
            UndoStep::Begin => self.earlier.extend(self.newest.replace(self.spare.pop().unwrap_or_default())),
            UndoStep::Keep => {
                let oldest = self.earlier.pop_front().or_else(|| self.newest.take());
                let mut record = oldest.expect("a record is open");
                record.clear();
                self.spare.extend((self.spare.len() < SPARE_RECORDS).then_some(record));
            }
            UndoStep::Undo => {
                return std::mem::replace(&mut self.newest, self.earlier.pop_back())
                    .expect("a record is open");
            }
        }
        Vec::new()
    }
}

/// Something small, which is saved whole the first time that an entry changes it.
#[derive(Default)]
pub struct Value<T> {
    value: T,
    saved: Saved<T>,
}

impl<T> Value<T> {
    pub fn new(value: T) -> Self {
        Self { value, saved: Saved::default() }
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        if let Some(before) = self.saved.undo_step(undo_step).pop() {
            self.value = before;
        }
    }
}

impl<T> Deref for Value<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Clone> DerefMut for Value<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        if let Some(record) = self.saved.newest.as_mut().filter(|record| record.is_empty()) {
            record.push(self.value.clone());
        }
        &mut self.value
    }
}

/// Something that most entries leave alone. They cost it only a count, as its records are opened by its next change.
pub struct Seldom<T> {
    inner: T,
    pass_on: fn(&mut T, UndoStep),
    /// How many of the oldest entries it has records for, and how many follow them.
    open: usize,
    unopened: usize,
}

impl<T> Seldom<T> {
    pub fn new(inner: T, pass_on: fn(&mut T, UndoStep)) -> Self {
        Self { inner, pass_on, open: 0, unopened: 0 }
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        match (undo_step, self.open, self.unopened) {
            (UndoStep::Begin, ..) => self.unopened += 1,
            (UndoStep::Keep, 0, _) | (UndoStep::Undo, _, 1..) => self.unopened = self.unopened.strict_sub(1),
            _ => {
                self.open = self.open.strict_sub(1);
                (self.pass_on)(&mut self.inner, undo_step);
            }
        }
    }
}

impl<T> Deref for Seldom<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.inner
    }
}

impl<T> DerefMut for Seldom<T> {
    fn deref_mut(&mut self) -> &mut T {
        (0..self.unopened).for_each(|_| (self.pass_on)(&mut self.inner, UndoStep::Begin));
        self.open += std::mem::take(&mut self.unopened);
        &mut self.inner
    }
}

/// An ordered map, which saves each pair that changes.
pub struct Map<K, V> {
    map: BTreeMap<K, V>,
    saved: Saved<(K, Option<V>)>,
}

impl<K: Ord + Copy, V: Clone> Map<K, V> {
    pub fn new() -> Self {
        Self { map: BTreeMap::new(), saved: Saved::default() }
    }

    /// Returns what the key had.
    pub fn replace(&mut self, key: K, value: Option<V>) -> Option<V> {
        let before = match value {
            Some(value) => self.map.insert(key, value),
            None => self.map.remove(&key),
        };
        self.saved.save(|| (key, before.clone()));
        before
    }

    pub fn insert(&mut self, key: K, value: V) {
        let before = self.map.insert(key, value);
        self.saved.save(|| (key, before));
    }

    /// Removes the pairs within `keys`, as far as the iterator is taken.
    pub fn extract(&mut self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (K, V)> {
        let Self { map, saved } = self;
        map.extract_if(keys, |_, _| true).inspect(|(key, value)| saved.save(|| (*key, Some(value.clone()))))
    }

    pub fn remove(&mut self, key: K) {
        let before = self.map.remove(&key);
        self.saved.save(|| (key, before));
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        for (key, before) in self.saved.undo_step(undo_step).into_iter().rev() {
            match before {
                Some(value) => self.map.insert(key, value),
                None => self.map.remove(&key),
            };
        }
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for Map<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(pairs: I) -> Self {
        Self { map: pairs.into_iter().collect(), saved: Saved::default() }
    }
}

impl<K, V> Deref for Map<K, V> {
    type Target = BTreeMap<K, V>;

    #[inline]
    fn deref(&self) -> &BTreeMap<K, V> {
        &self.map
    }
}

/// Where an [`Array`] has its cells.
pub trait Store: DerefMut<Target = [Self::Cell]> {
    type Cell: Clone;

    /// Drops the cells past `length`, or adds blank ones up to it.
    fn set_length(&mut self, length: usize);
}

impl<T: Clone + Default> Store for Vec<T> {
    type Cell = T;

    fn set_length(&mut self, length: usize) {
        self.resize(length, T::default());
    }
}

/// An array that saves each cell that changes.
pub struct Array<S: Store> {
    store: S,
    length: Value<usize>,
    places: Saved<usize>,
    /// What was there. Pairs would be padded to a cell's alignment.
    cells: Saved<S::Cell>,
}

impl<S: Store> Array<S> {
    pub fn new(store: S) -> Self {
        Self { length: Value::new(store.len()), store, places: Saved::default(), cells: Saved::default() }
    }

    /// Makes it at least `length` cells long.
    #[inline]
    pub fn grow_to(&mut self, length: usize) {
        *self.length = length.max(*self.length);
        self.store.set_length(*self.length);
    }

    #[inline]
    pub fn push(&mut self, cell: S::Cell) {
        let place = *self.length;
        self.grow_to(place + 1);
        *self.edit(place) = cell;
    }

    #[inline(always)]
    pub fn edit(&mut self, place: usize) -> &mut S::Cell {
        let cell = &mut self.store[place];
        if let (Some(places), Some(cells)) = (&mut self.places.newest, &mut self.cells.newest)
            && places.last() != Some(&place)
        {
            places.push(place);
            cells.push(cell.clone());
        }
        cell
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let (places, cells) = (self.places.undo_step(undo_step), self.cells.undo_step(undo_step));
        places.into_iter().zip(cells).rev().for_each(|(place, cell)| self.store[place] = cell);
        self.length.undo_step(undo_step);
        self.store.set_length(*self.length);
    }
}

impl<T: FromZeros + Clone> Array<Region<T>> {
    pub fn truncate(&mut self, length: usize) {
        assert!(self.places.newest.is_none(), "what is cut off cannot be put back");
        *self.length = length.min(*self.length);
        self.store.set_length(*self.length);
    }

    /// See [`Region::give_back`].
    pub fn give_back(&mut self) -> bool {
        self.store.give_back()
    }
}

impl<S: Store> Deref for Array<S> {
    type Target = S;

    #[inline]
    fn deref(&self) -> &S {
        &self.store
    }
}
