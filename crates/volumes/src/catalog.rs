//! Which files a continuous backup has, as far as they have been listed.

use std::collections::{BTreeMap, BTreeSet};

use types::{ShardId, Slot, Split};

use crate::names::{Base, Id, Name, Opening, Segment, Span};
use crate::survey::{Leg, Route};

/// The index, and the segments of some volumes. A summary stands for those of the others.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// Those that have begun.
    pub volumes: BTreeMap<Id, Opening>,
    /// Those of closed volumes.
    pub summaries: BTreeMap<Id, Span>,
    /// A volume that has been listed is judged by this, and not by its summary.
    pub listed: BTreeMap<Id, BTreeSet<Segment>>,
    /// The bases that have begun, until they are swept.
    pub attempts: BTreeSet<Id>,
    /// Those that are whole.
    pub bases: BTreeMap<Id, Base>,
    /// Those that some log has shown.
    pub splits: BTreeSet<Split>,
    /// The segments and bases that could not be read whole. No moment rests on them, but they stay, as they may read again.
    pub damaged: BTreeSet<Name>,
}

impl Catalog {
    /// Notes that the file exists.
    pub fn add(&mut self, name: Name) {
        self.damaged.remove(&name);
        match name {
            Name::Volume(opening) => _ = self.volumes.insert(opening.id, opening),
            Name::Summary(id, span) => _ = self.summaries.insert(id, span),
            Name::Attempt(id) => _ = self.attempts.insert(id),
            Name::Base(base) => _ = self.bases.insert(base.id, base),
            Name::Split(split) => _ = self.splits.insert(split),
            Name::Segment(segment) => _ = self.listed.entry(segment.volume).or_default().insert(segment),
        }
    }

    /// Notes that the file is gone.
    pub fn remove(&mut self, name: Name) {
        self.damaged.remove(&name);
        match name {
            Name::Volume(Opening { id, .. }) => {
                _ = (self.volumes.remove(&id), self.listed.remove(&id));
                self.damaged.retain(|it| !matches!(it, Name::Segment(segment) if segment.volume == id));
            }
            Name::Summary(id, _) => _ = self.summaries.remove(&id),
            Name::Attempt(id) => _ = self.attempts.remove(&id),
            Name::Base(base) => _ = self.bases.remove(&base.id),
            Name::Split(split) => _ = self.splits.remove(&split),
            Name::Segment(segment) => _ = self.listed.get_mut(&segment.volume).map(|it| it.remove(&segment)),
        }
    }

    /// What it would be if every file were as its name, or its volume's summary, says.
    pub fn as_named(&self) -> Self {
        let mut named = Self { damaged: BTreeSet::new(), ..self.clone() };
        named.listed.retain(|volume, _| !self.summaries.contains_key(volume));
        named
    }

    /// The files of the index whose names say all.
    pub fn markers(&self) -> impl Iterator<Item = Name> {
        let summaries = self.summaries.iter().map(|(&id, &span)| Name::Summary(id, span));
        let splits = self.splits.iter().copied().map(Name::Split);
        splits.chain(self.volumes.values().copied().map(Name::Volume)).chain(summaries)
    }

    /// The volumes of which nothing is known until their folders are listed.
    pub fn unsummarized(&self) -> impl Iterator<Item = Id> {
        self.volumes.keys().copied().filter(|id| !self.summaries.contains_key(id))
    }

    /// The segments of a listed volume, in order. Those that are damaged, or have been packed into another, are left out.
    pub fn segments(&self, volume: Id) -> Vec<Segment> {
        let mut segments: Vec<Segment> = Vec::new();
        let listed = self.listed.get(&volume).into_iter().flatten();
        for &next in listed.filter(|&&it| !self.damaged.contains(&Name::Segment(it))) {
            segments.pop_if(|last| last.span.after == next.span.after);
            if segments.last().is_none_or(|last| last.span.last < next.span.last) {
                segments.push(next);
            }
        }
        segments
    }

    /// Those that have entries of `leg`.
    pub fn segments_of(&self, leg: Leg) -> impl DoubleEndedIterator<Item = Segment> + use<> {
        let segments = self.segments(leg.volume).into_iter();
        segments.filter(move |it| leg.after < it.span.last && it.span.after < leg.through)
    }

    /// The segments of `route`, until they are whole through `slot`.
    pub fn pieces(&self, route: &Route, slot: Slot) -> impl Iterator<Item = (Segment, Leg)> {
        let all = route.legs.iter().flat_map(|&leg| self.segments_of(leg).map(move |segment| (segment, leg)));
        let mut is_whole = false;
        all.take_while(move |(it, leg)| {
            !std::mem::replace(&mut is_whole, it.span.whole >= slot && it.span.last <= leg.through)
        })
    }

    /// What a volume has. It is one span, unless a file is missing.
    pub fn spans(&self, volume: Id) -> Vec<Span> {
        if !self.listed.contains_key(&volume) {
            return Vec::from_iter(self.summaries.get(&volume).copied());
        }
        let mut spans: Vec<Span> = Vec::new();
        for Segment { span, .. } in self.segments(volume) {
            let joined = spans.pop_if(|last| span.after <= last.last).map_or(span, |last| last.join(span));
            spans.push(joined);
        }
        spans
    }

    /// The volumes that get no more segments, as their shards have later ones.
    pub fn closed(&self) -> Vec<Id> {
        let mut has_later = BTreeSet::new();
        self.volumes.keys().rev().copied().filter(|id| !has_later.insert(id.shard)).collect()
    }

    /// The bases that were copied from a shard, oldest first.
    pub fn bases_of(&self, shard: ShardId) -> impl DoubleEndedIterator<Item = Base> {
        self.bases.values().copied().filter(move |base| base.id.shard == shard)
    }
}
