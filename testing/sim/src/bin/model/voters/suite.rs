//! The bounds at which the voters' model is searched.

use std::fmt;

use Wish::{Begin, Name, PreparedSwap, Read, Remove, Reseat, Swap};

use super::Disk;

/// The one call of a proposer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wish {
    Read,
    Swap,
    /// A call for promises, and then a swap by the same proposer.
    PreparedSwap,
    /// With this among the wishes, the voters begin with no record.
    Begin,
    /// What that voter's steward asks for.
    Name(usize),
    /// It also lowers f to 1.
    Remove(usize),
    /// A steward keeps so many voters, and names them in the lives that they have as its call begins.
    Reseat {
        staying: usize,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// How many voters the first record lists, and how many more there are.
    pub voters: usize,
    pub newcomers: usize,
    pub f: u8,
    pub wishes: &'static [Wish],
    /// So many of those calls come first, one after the other and with no fault.
    pub alone: usize,
    /// How often proposers may begin again after a setback. They also do so for each later record that they learn of.
    pub retries: u8,
    pub restarts: u8,
    /// How many voters may be behind at once.
    pub behind: usize,
    /// What they may restart with.
    pub disks: &'static [Disk],
    /// Whether a voter may answer a read from a record that it then loses, as it had yet to sync it.
    pub hasty_reads: bool,
    #[cfg(test)]
    pub bug: Option<types::planted::Bug>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { voters, wishes, alone, retries, restarts, behind, disks, .. } = self;
        write!(
            f,
            "{voters} voters, {:?} then {:?}, {retries} retries, ",
            &wishes[..*alone],
            &wishes[*alone..]
        )?;
        write!(f, "{restarts} restarts with {disks:?}, {behind} behind")
    }
}

pub const RIVALS: Bounds = Bounds {
    voters: 3,
    newcomers: 0,
    f: 1,
    wishes: &[Swap, Swap],
    alone: 0,
    retries: 0,
    restarts: 1,
    behind: 1,
    disks: &[Disk::Sound, Disk::Blank, Disk::First, Disk::Emptied],
    hasty_reads: false,
    #[cfg(test)]
    bug: None,
};
pub const LEASE: Bounds = Bounds { wishes: &[Swap, Read], ..RIVALS };
pub const BEGINNING: Bounds = Bounds { wishes: &[Begin, Begin], ..RIVALS };
pub const BLANK_DISKS: Bounds = Bounds { alone: 1, restarts: 3, behind: 3, disks: &[Disk::Blank], ..LEASE };
/// One voter after another goes back and recovers, while a read is under way.
pub const RECOVERY: Bounds = Bounds { wishes: &[Swap, Read, Name(0)], alone: 1, restarts: 2, ..OLD_DISKS };
pub const OLD_DISKS: Bounds = Bounds { disks: &[Disk::First], ..RIVALS };
/// An heir beside an old disk, or after one, or on a folder that was left behind.
pub const HEIRS: Bounds =
    Bounds { restarts: 2, disks: &[Disk::Proven, Disk::First, Disk::LeftBehind], ..LEASE };

pub const SUITE: [Bounds; 25] = [
    Bounds { retries: 1, ..RIVALS },
    Bounds { restarts: 2, ..RIVALS },
    Bounds { retries: 1, restarts: 2, ..LEASE },
    Bounds { alone: 0, ..BLANK_DISKS },
    Bounds { retries: 1, ..BEGINNING },
    Bounds { wishes: &[Begin, Begin, Swap], alone: 1, restarts: 2, ..RIVALS },
    Bounds { wishes: &[Remove(2), Swap], ..RIVALS },
    Bounds { wishes: &[Remove(2), Name(2), Swap], alone: 1, ..OLD_DISKS },
    Bounds { wishes: &[Name(3), Read], newcomers: 1, ..RIVALS },
    Bounds { wishes: &[PreparedSwap, Swap], ..RIVALS },
    Bounds { wishes: &[PreparedSwap, Read], restarts: 2, hasty_reads: true, ..OLD_DISKS },
    Bounds { wishes: &[Swap, Read, Read], alone: 1, hasty_reads: true, ..OLD_DISKS },
    Bounds { wishes: &[Remove(2), Read, Swap], alone: 1, hasty_reads: true, ..OLD_DISKS },
    Bounds { wishes: &[Reseat { staying: 2 }, Swap], ..RIVALS },
    Bounds { wishes: &[Reseat { staying: 3 }, Swap], restarts: 2, ..OLD_DISKS },
    Bounds { wishes: &[Swap, Read, Reseat { staying: 3 }], ..RECOVERY },
    Bounds { voters: 4, f: 2, wishes: &[Remove(3), Swap], ..OLD_DISKS },
    RECOVERY,
    Bounds { wishes: &[Swap, Swap], ..HEIRS },
    Bounds { restarts: 3, hasty_reads: true, ..HEIRS },
    Bounds { disks: HEIRS.disks, ..RECOVERY },
    Bounds { wishes: &[Name(0), Swap], ..HEIRS },
    Bounds { voters: 4, disks: &[Disk::Sound, Disk::Proven, Disk::LeftBehind], ..HEIRS },
    Bounds { voters: 4, ..LEASE },
    Bounds { voters: 5, f: 2, wishes: &[Swap, Read], alone: 1, restarts: 3, behind: 2, ..OLD_DISKS },
];
