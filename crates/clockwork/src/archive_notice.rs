//! The options of the commands that give changes up, which first leave a [`Notice`] in the cluster's archive.

use anyhow::Context;
use archive::{Notice, Place};
use config::Cluster;

/// Where the archive is, if not where the cluster file says.
#[derive(Debug, clap::Args)]
pub struct ArchiveNotice {
    /// The archive, which then refuses lookups and queries until the archiver has taken out what is given up [default: `archive` in
    /// the cluster file]
    #[arg(long, value_name = "DIR")]
    archive: Option<String>,
    // This lets a recovery go on while the archive is down. It is off because lookups then give wrong answers for a
    // time. Nothing was measured. Turn it on only if payments cannot wait for the archive. See
    // journal/bugs/lookups-without-a-cluster-show-lost-changes.md.
    /// Go on although the archive cannot be reached. Those who read its files then see lost changes until the archiver has run
    #[arg(long, conflicts_with = "archive")]
    without_archive: bool,
}

impl ArchiveNotice {
    pub fn post(&self, cluster: &Cluster, notice: Notice) -> anyhow::Result<()> {
        self.post_with(cluster, |_| Ok(notice))
    }

    /// The same for a notice that takes work to make, and so is made only if there is an archive.
    pub fn post_with(
        &self,
        cluster: &Cluster,
        notice: impl FnOnce(&Place) -> anyhow::Result<Notice>,
    ) -> anyhow::Result<()> {
        let Some(name) = self.archive.as_ref().or(cluster.archive.as_ref()).filter(|_| !self.without_archive)
        else {
            if cluster.archiver.is_some() || self.without_archive {
                tracing::warn!(
                    "the archive is not told, so its files may show lost changes until the archiver has run"
                );
            }
            return Ok(());
        };
        let place = Place::at(name)?;
        notice(&place)?.post(&place).context(
            "the archive must first be told that it may have lost changes; give --archive with its place as seen from this \
             host, or --without-archive",
        )?;
        // Standard output may be for JSON alone.
        tracing::info!(
            "the archive at {name} refuses lookups and queries until the archiver has taken out what is given up"
        );
        Ok(())
    }
}
