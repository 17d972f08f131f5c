//! The options of the commands that give changes up, which first leave a [`Notice`] in the cluster's archive.

use anyhow::{Context, ensure};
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

    /// The place that was given, as a cluster file in another folder must name it.
    pub fn place_for_new_file(&self) -> anyhow::Result<Option<String>> {
        let Some(name) = self.archive.as_ref().filter(|it| !it.contains("://")) else {
            return Ok(self.archive.clone());
        };
        Ok(Some(std::path::absolute(name)?.display().to_string()))
    }

    /// Fails if there is an archive to tell, and neither the file of `cluster` nor an option says what to do about that.
    pub fn expect_named(&self, cluster: &Cluster, has_archive: bool) -> anyhow::Result<()> {
        ensure!(
            !has_archive || self.without_archive || self.archive.is_some() || cluster.archive.is_some(),
            "nothing was changed, as the cluster's archive would go on showing what is given up; give --archive with its place, or \
             --without-archive if it is gone, or if the old cluster goes on, as in a rehearsal"
        );
        Ok(())
    }

    /// As [`post`](Self::post), for a notice that takes work to make, and so is made only if there is an archive.
    pub fn post_with(
        &self,
        cluster: &Cluster,
        notice: impl FnOnce(&Place) -> anyhow::Result<Notice>,
    ) -> anyhow::Result<()> {
        self.expect_named(cluster, cluster.archiver.is_some())?;
        let Some(name) = self.archive.as_ref().or(cluster.archive.as_ref()).filter(|_| !self.without_archive)
        else {
            if self.without_archive {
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
