//! The bounds with which `cargo xtask model` checks [`Changes`](super::Changes). They leave out the README's known issues.

use super::bounds::{Bounds, File, GiveUp, REPLICA_1, SPARE_0, SPARE_1, file};

pub const ONE_SPARE: &[File] = &[file(2, 1)];
pub const TWO_SPARES: &[File] = &[file(2, 2)];
const THREE_REPLICAS: &[File] = &[file(3, 2)];
pub const FIRST_SPARES: &[File] = &[file(2, 0), file(2, 1), file(2, 2)];
pub const SPARE_ADDED: &[File] = &[file(2, 1), file(2, 2)];
pub const SPARE_REMOVED: &[File] = &[file(2, 2), file(2, 1)];
pub const REPLICA_ADDED: &[File] = &[file(2, 1), file(3, 1)];
pub const REPLICA_REMOVED: &[File] = &[file(3, 1), file(2, 1)];
pub const REPLICA_OF_FIVE_REMOVED: &[File] = &[file(3, 2), file(2, 2)];

const WALKED_FILES: [&[File]; 14] = [
    ONE_SPARE,
    TWO_SPARES,
    FIRST_SPARES,
    SPARE_ADDED,
    SPARE_REMOVED,
    REPLICA_ADDED,
    REPLICA_REMOVED,
    REPLICA_OF_FIVE_REMOVED,
    THREE_REPLICAS,
    &[file(3, 1), file(3, 2)],
    &[file(2, 1), file(3, 1), file(3, 2)],
    &[file(2, 1), file(2, 2), file(2, 1)],
    &[file(2, 1), file(3, 1), file(2, 1)],
    &[file(3, 1), file(2, 1), file(3, 1)],
];

/// Those for which every run is tried.
pub const SEARCHED: [Bounds; 8] = [
    Bounds::least(SPARE_ADDED),
    Bounds::least(SPARE_REMOVED),
    Bounds::least(REPLICA_ADDED),
    Bounds::least(REPLICA_REMOVED),
    Bounds::least(FIRST_SPARES),
    Bounds { losses: 1, gives_up: Some(GiveUp::TurnedOff), ..Bounds::least(SPARE_ADDED) },
    Bounds {
        epochs: 3,
        restarts: 1,
        replaces: true,
        beside_arbiter: Some(SPARE_0),
        ..Bounds::least(ONE_SPARE)
    },
    Bounds { epochs: 4, starts: 0, accepts_loss: true, ..Bounds::least(TWO_SPARES) },
];

/// Those that are only walked through.
pub fn walked() -> impl Iterator<Item = Bounds> {
    let without_files = [ONE_SPARE, TWO_SPARES, THREE_REPLICAS].into_iter().flat_map(losses);
    WALKED_FILES.into_iter().flat_map(faults).chain(without_files)
}

/// Each has as many failures as the cluster is meant to survive at its smallest, or one more that can be seen.
fn faults(files: &'static [File]) -> [Bounds; 8] {
    let deep = Bounds::deep(files);
    let old_disks = files.iter().map(|it| it.replicas - 2).min().unwrap_or_default();
    let beside_spare = Bounds { beside_arbiter: Some(SPARE_0), ..deep };
    [
        Bounds { old_disks, ..beside_spare },
        Bounds { has_stranger: true, ..beside_spare },
        // The known issue of a witness that is unheard has more forms if the arbiter forgets twice.
        Bounds { hides_it: true, starts: 1, ..beside_spare },
        Bounds { beside_arbiter: Some(REPLICA_1), ..deep },
        Bounds { pair: Some((REPLICA_1, SPARE_0)), ..deep },
        Bounds { pair: Some((SPARE_0, SPARE_1)), losses: 1, ..deep },
        Bounds { losses: 1, gives_up: Some(GiveUp::TurnedOff), ..deep },
        Bounds { losses: 1, gives_up: Some(GiveUp::Frozen), ..deep },
    ]
}

/// Old members that run on are stopped only while the arbiter's disk and the cluster file stay as they are. Frozen ones
/// are also stopped beside an old arbiter, unless a node has been replaced.
fn losses(files: &'static [File]) -> [Bounds; 2] {
    let deep = Bounds { accepts_loss: true, ..Bounds::deep(files) };
    [Bounds { starts: 0, ..deep }, Bounds { gives_up: Some(GiveUp::Frozen), replaces: false, ..deep }]
}
