//! Laying out and resuming clusters.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, thread};

use clockwork_harness::{Layout, LocalCluster, LocalError};
use config::{Cluster, Override};
use types::Grid;

fn create(folder: &Path) -> Result<LocalCluster, LocalError> {
    LocalCluster::create(Path::new("clockwork"), folder, &Layout::small(Grid::new(2, 2)))
}

fn resume(folder: &Path, overrides: &[Override]) -> Result<LocalCluster, LocalError> {
    LocalCluster::resume(Path::new("clockwork"), folder, overrides)
}

fn ports(local: &LocalCluster) -> BTreeSet<u16> {
    let Cluster { nodes, voters, .. } = local.cluster();
    let addresses = nodes.iter().flat_map(|node| node.addresses());
    addresses.chain(voters.iter().flat_map(|voter| voter.addresses())).map(|(_, it)| it.port()).collect()
}

#[test]
fn clusters_laid_out_at_once_share_no_port_although_none_of_them_runs() {
    let root = tempfile::tempdir().unwrap();
    let lay_out = |folder: std::path::PathBuf| thread::spawn(move || create(&folder).unwrap());
    let threads: Vec<_> = (0..40).map(|index| lay_out(root.path().join(index.to_string()))).collect();
    let clusters: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
    assert_eq!(clusters.iter().flat_map(ports).collect::<BTreeSet<_>>().len(), 40 * 26);
}

#[test]
fn a_folder_has_one_owner_and_is_never_laid_out_twice() {
    let folder = tempfile::tempdir().unwrap();
    let first = create(folder.path()).unwrap();
    assert!(matches!(resume(folder.path(), &[]), Err(LocalError::InUse(_))));
    drop(first);
    assert!(matches!(create(folder.path()), Err(LocalError::Exists(_))));
}

#[test]
fn resuming_may_change_tuning_but_not_what_the_configuration_has_fixed() {
    let folder = tempfile::tempdir().unwrap();
    drop(create(folder.path()).unwrap());
    let resized = resume(folder.path(), &[Override::new("id_memory", "2 GiB")]);
    assert!(matches!(resized, Err(LocalError::Fixed(_))));
    let tuned = resume(folder.path(), &[Override::new("crash_after", 4)]).unwrap();
    assert_eq!(Cluster::load(&tuned.file()).unwrap().tuning.crash_after, 4);
}

#[test]
fn a_cluster_whose_ports_were_taken_meanwhile_moves_to_others() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let holder = create(folder.path()).unwrap();
    fs::copy(holder.file(), LocalCluster::file_in(copy.path())).unwrap();
    let moved = resume(copy.path(), &[]).unwrap();
    assert!(ports(&moved).is_disjoint(&ports(&holder)));
    assert_eq!(&Cluster::load(&moved.file()).unwrap(), moved.cluster());
}
