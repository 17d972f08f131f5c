//! A store that leaves some files out of every listing, although it gives them to whoever asks by name.

use place::Faults;

use super::*;
use crate::{Notice, notice};

/// Hides each name that has this in it.
#[derive(Debug)]
struct Hiding(String);

impl Faults for Hiding {
    fn fails(&self) -> bool {
        false
    }

    fn omit(&self, names: &mut Vec<String>) {
        names.retain(|name| !name.contains(&self.0));
    }
}

fn hiding(rig: &Rig, part: &str) -> Place {
    rig.place().with_faults(Arc::new(Hiding(part.into())))
}

#[test]
fn notices_that_no_listing_shows_stop_lookups_until_the_last_is_removed() {
    let mut rig = Rig::new(1_000, 0);
    rig.feed(3);
    // That is in `changes/` and in `_notices/`.
    let place = hiding(&rig, "es/");
    let look = || Archive::at(place.clone()).read(|view| view.coverage());
    (0..3).for_each(|_| Notice::Risk.post(&place).unwrap());
    let [first, second, third] = notice::posted(&place).unwrap().try_into().unwrap();
    notice::remove(&place, &first).unwrap();
    // An operator may remove one by hand.
    place.remove(&second).unwrap();
    assert!(matches!(look(), Err(ArchiveError::Noticed(name)) if name == third));
    notice::remove(&place, &third).unwrap();
    look().unwrap();
}

#[test]
fn a_published_file_that_no_listing_shows_is_repaired_and_expires() {
    let mut rig = Rig::new(1_000, 0);
    rig.feed(3);
    let place = hiding(&rig, &published::list(&rig.place()).unwrap()[0].name);
    rig.give_up(Some(ShardId(1)), Slot(FIRST_SLOT));
    Writer::open(place.clone(), CLUSTER, rig.limits).unwrap().insist(|work| work.repair()).unwrap();
    assert!(rig.files_of(published::FOLDER) == sorted(std::mem::take(&mut rig.expected)));

    let midnight = FIRST_SLOT + 10_000;
    rig.slots = [midnight; 2];
    rig.feed(3);
    expire(place, UnixTime(midnight * 1_000_000), rig.limits).unwrap();
    assert_eq!(crate::digests::list(&rig.place()).unwrap().count(), 1);
    rig.check_closed();
}
