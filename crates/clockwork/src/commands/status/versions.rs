//! What `status` says of an upgrade.

use std::collections::BTreeSet;

use types::{ShardId, Version, VersionState, Versions};

use super::{Overview, shards_named};

impl Overview<'_> {
    /// The latest that any voter knows.
    pub(super) fn versions(&self) -> Option<VersionState> {
        self.voters.iter().filter_map(|it| it.versions).max()
    }

    pub(super) fn version_of(&self, shard: ShardId) -> Option<Version> {
        Some(self.known.configuration(shard)?.version)
    }

    pub(super) fn notes_on_versions(&self) -> Vec<String> {
        let Some(VersionState { version_in_use, raising_to, .. }) = self.versions() else {
            return Vec::new();
        };
        let processes = self.nodes.iter().chain(&self.spares).chain(&self.routers);
        let releases: BTreeSet<_> = (processes.filter_map(|(_, found)| Some(&*found.as_ref().ok()?.version)))
            .chain(self.voters.iter().filter_map(|it| it.release.as_deref()))
            .chain(self.edges.iter().filter_map(|it| it.release.as_deref()))
            .collect();
        let behind = self.ids.filter(|it| self.version_of(it).is_some_and(|it| it < version_in_use));
        let note = match raising_to {
            Some(to) => format!(
                "the version is being raised to {to}, so no older program can start; if that was interrupted, run `clockwork \
                 upgrade` with --finalize or --cancel"
            ),
            None if !behind.is_empty() => {
                format!("version {version_in_use} has yet to be taken up by {}", shards_named(behind))
            }
            None if releases.len() > 1 => format!(
                "the releases {} run side by side, with version {version_in_use} in use; see `clockwork upgrade --check`",
                Vec::from_iter(releases).join(" and ")
            ),
            None if version_in_use < Versions::CURRENT.newest && releases.contains(Versions::release()) => {
                format!(
                    "version {version_in_use} is still in use; `clockwork upgrade --finalize` ends the upgrade"
                )
            }
            None => return Vec::new(),
        };
        vec![note]
    }
}
