//! An ordered table whose rows come and go, and of which a snapshot is exact although they do.
//!
//! A snapshot walks the keys in order. A row that changes before the walk has reached it is first put aside as it was.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::{Bound, Deref, RangeBounds};

use types::{Malformed, Reader};
use xxhash_rust::xxh3::xxh3_64;

use crate::image::{STEP_BYTES, Sum};
use crate::undo::{Map, UndoStep, Value};

/// A key or a value, as a checkpoint has it.
pub trait Field: Copy {
    fn put(&self, out: &mut Vec<u8>);
    fn take(reader: &mut Reader) -> Result<Self, Malformed>;
}

pub struct Rows<K, V> {
    /// It begins each row, so that the rows of several tables can share a part.
    tag: u8,
    rows: Map<K, V>,
    sum: Value<Sum>,
    walk: Option<Walk<K, V>>,
    buffer: Vec<u8>,
}

struct Walk<K, V> {
    /// Where the keys begin that it has yet to reach. `None` once it has passed them all.
    next: Option<Bound<K>>,
    /// What those keys had when it began, if they have changed since.
    put_aside: BTreeMap<K, Option<V>>,
}

/// What is done to all tables alike.
pub trait Table {
    fn tag(&self) -> u8;
    fn undo_step(&mut self, undo_step: UndoStep);
    fn sum(&self) -> Sum;
    /// No undo record may be open.
    fn begin_snapshot(&mut self);
    /// Appends some rows to `out`, and adds their checks to `written`. False if nothing was left to do.
    fn step_snapshot(&mut self, out: &mut Vec<u8>, written: &mut Sum) -> bool;
    /// Takes the row that follows its tag.
    fn load(&mut self, reader: &mut Reader) -> Result<(), Malformed>;
}

/// Appends a row to `out`, and returns its check.
fn write(tag: u8, key: &impl Field, value: &impl Field, out: &mut Vec<u8>) -> Sum {
    let start = out.len();
    out.push(tag);
    key.put(out);
    value.put(out);
    Wrapping(xxh3_64(&out[start..]))
}

impl<K: Field + Ord, V: Field> Rows<K, V> {
    pub fn new(tag: u8) -> Self {
        Self { tag, rows: Map::new(), sum: Value::default(), walk: None, buffer: Vec::new() }
    }

    pub fn insert(&mut self, key: K, value: V) {
        let before = self.rows.replace(key, Some(value));
        self.note_change(key, before, Some(value));
    }

    pub fn remove(&mut self, key: K) {
        let before = self.rows.replace(key, None);
        self.note_change(key, before, None);
    }

    /// Removes up to `most` of the rows within `keys` that are `unwanted`.
    pub fn remove_where(&mut self, keys: impl RangeBounds<K>, most: usize, unwanted: impl Fn(&K) -> bool) {
        let keys = self.rows.range(keys).map(|(key, _)| *key).filter(unwanted).take(most);
        Vec::from_iter(keys).into_iter().for_each(|key| self.remove(key));
    }

    fn note_change(&mut self, key: K, before: Option<V>, after: Option<V>) {
        self.buffer.clear();
        let mut check = |value: Option<V>| {
            value.map_or(Sum::default(), |value| write(self.tag, &key, &value, &mut self.buffer))
        };
        *self.sum += check(after) - check(before);
        // An undo puts back only what has changed since the snapshot began, and so was put aside or passed then.
        if let Some(Walk { next: Some(next), put_aside }) = &mut self.walk
            && (*next, Bound::Unbounded).contains(&key)
        {
            put_aside.entry(key).or_insert(before);
        }
    }
}

impl<K: Field + Ord, V: Field> Table for Rows<K, V> {
    fn tag(&self) -> u8 {
        self.tag
    }

    fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { rows, sum, tag: _, walk: _, buffer: _ } = self;
        rows.undo_step(undo_step);
        sum.undo_step(undo_step);
    }

    fn sum(&self) -> Sum {
        *self.sum
    }

    fn begin_snapshot(&mut self) {
        let walk = Walk { next: Some(Bound::Unbounded), put_aside: BTreeMap::new() };
        self.walk = (!self.rows.is_empty()).then_some(walk);
    }

    fn step_snapshot(&mut self, out: &mut Vec<u8>, written: &mut Sum) -> bool {
        let Some(Walk { next, put_aside }) = &mut self.walk else { return false };
        let rows_in_a_step = STEP_BYTES / size_of::<(K, V)>().max(64);
        if let Some(first) = next.take() {
            for (count, (key, value)) in self.rows.range((first, Bound::Unbounded)).enumerate() {
                if count == rows_in_a_step {
                    *next = Some(Bound::Included(*key));
                    break;
                } else if !put_aside.contains_key(key) {
                    *written += write(self.tag, key, value, out);
                }
            }
        } else if put_aside.is_empty() {
            self.walk = None;
        } else {
            for (key, value) in std::iter::from_fn(|| put_aside.pop_first()).take(rows_in_a_step) {
                *written += value.map_or(Sum::default(), |value| write(self.tag, &key, &value, out));
            }
        }
        true
    }

    fn load(&mut self, reader: &mut Reader) -> Result<(), Malformed> {
        let (key, value) = (K::take(reader)?, V::take(reader)?);
        if self.rows.contains_key(&key) {
            return Err(Malformed("a checkpoint has a transfer's row twice"));
        }
        self.insert(key, value);
        Ok(())
    }
}

impl<K, V> Deref for Rows<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &BTreeMap<K, V> {
        &self.rows
    }
}
