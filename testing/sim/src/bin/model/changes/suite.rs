//! The bounds with which `cargo xtask model` checks [`Changes`](super::Changes).

use super::bounds::{Bounds, File, REPLICA_1, SPARE_0, SPARE_1, file};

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

/// A site has a replica and a spare, and may lose both disks.
pub const SITE_IS_LOST: Bounds = Bounds {
    site: &[REPLICA_1, SPARE_0],
    restarts: 2,
    losses: 2,
    accepts_loss: false,
    ..Bounds::least(TWO_SPARES)
};

/// Those for which every run is tried.
pub const SEARCHED: [Bounds; 8] = [
    SITE_IS_LOST,
    Bounds { epochs: 4, ..Bounds::least(SPARE_ADDED) },
    Bounds { epochs: 4, ..Bounds::least(SPARE_REMOVED) },
    Bounds::least(REPLICA_ADDED),
    Bounds::least(REPLICA_REMOVED),
    Bounds { losses: 1, gives_up: true, ..Bounds::least(SPARE_ADDED) },
    Bounds { restarts: 1, losses: 1, replaces: true, ..Bounds::least(ONE_SPARE) },
    Bounds { epochs: 5, replaces: true, ..Bounds::least(ONE_SPARE) },
];

/// Those that are only walked through.
pub fn walked() -> impl Iterator<Item = Bounds> {
    let sites = [(TWO_SPARES, SITE_IS_LOST.site), (THREE_REPLICAS, &[REPLICA_1, SPARE_0, SPARE_1])];
    let sites = sites.map(|(files, site)| Bounds {
        site,
        losses: site.len() as u8,
        accepts_loss: false,
        ..Bounds::deep(files)
    });
    WALKED_FILES.into_iter().flat_map(faults).chain(sites)
}

/// An accepted loss excuses any lost answer, so the first of these do without one.
fn faults(files: &'static [File]) -> [Bounds; 7] {
    let deep = Bounds::deep(files);
    let without_loss = Bounds { accepts_loss: false, ..deep };
    [
        Bounds { old_disks: 1, ..without_loss },
        Bounds { pair: Some((REPLICA_1, SPARE_0)), ..without_loss },
        Bounds { pair: Some((SPARE_0, SPARE_1)), losses: 1, ..without_loss },
        Bounds { losses: 1, gives_up: true, ..without_loss },
        deep,
        Bounds { has_stranger: true, ..deep },
        Bounds { losses: 3, old_disks: 2, gives_up: true, ..deep },
    ]
}
