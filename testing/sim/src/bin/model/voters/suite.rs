//! The bounds at which the voters' model is searched.

use std::fmt;

use Wish::{Begin, Name, Read, Remove, Swap};

/// The one call of a proposer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wish {
    Read,
    Swap,
    /// With this among the wishes, the voters begin with no record.
    Begin,
    /// What that voter's steward asks for.
    Name(usize),
    Remove(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// How many voters the first record lists, and how many more there are.
    pub voters: usize,
    pub newcomers: usize,
    pub f: u8,
    pub wishes: &'static [Wish],
    /// How often proposers may begin again after a setback. They also do so for each later record that they learn of.
    pub retries: u8,
    pub restarts: u8,
    /// How many voters may be behind at once.
    pub behind: usize,
    pub has_old_disks: bool,
    #[cfg(test)]
    pub bug: Option<types::planted::Bug>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { voters, wishes, retries, restarts, behind, .. } = self;
        let disks = if self.has_old_disks { "old or blank" } else { "blank" };
        write!(f, "{voters} voters with {wishes:?}, {retries} retries, {restarts} restarts, {behind} {disks} at once")
    }
}

pub const RIVALS: Bounds = Bounds {
    voters: 3,
    newcomers: 0,
    f: 1,
    wishes: &[Swap, Swap],
    retries: 0,
    restarts: 1,
    behind: 1,
    has_old_disks: true,
    #[cfg(test)]
    bug: None,
};
pub const LEASE: Bounds = Bounds { wishes: &[Swap, Read], ..RIVALS };
pub const BLANK_DISKS: Bounds = Bounds { restarts: 3, behind: 3, has_old_disks: false, ..LEASE };
pub const BEGINNING: Bounds = Bounds { wishes: &[Begin, Begin], ..RIVALS };

pub const SUITE: [Bounds; 11] = [
    Bounds { retries: 1, ..RIVALS },
    Bounds { restarts: 2, ..RIVALS },
    Bounds { retries: 1, restarts: 3, ..LEASE },
    BLANK_DISKS,
    Bounds { retries: 1, restarts: 2, ..BEGINNING },
    Bounds { wishes: &[Begin, Swap], restarts: 2, ..RIVALS },
    Bounds { wishes: &[Remove(2), Swap], restarts: 2, ..RIVALS },
    Bounds { wishes: &[Name(3), Swap], newcomers: 1, ..RIVALS },
    Bounds { wishes: &[Name(0), Name(1), Read], restarts: 2, ..RIVALS },
    Bounds { voters: 4, restarts: 2, ..LEASE },
    Bounds { voters: 5, f: 2, restarts: 2, behind: 2, ..LEASE },
];
