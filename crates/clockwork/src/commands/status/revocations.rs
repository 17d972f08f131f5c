//! What `status` says of processes that may let a revoked holder in.

use super::Overview;

impl Overview<'_> {
    /// Any of these fails the command.
    pub(super) fn notes_on_revocations(&self) -> Vec<String> {
        let processes = self.nodes.iter().chain(&self.spares).chain(&self.routers);
        let processes = processes
            .filter(|(_, found)| found.as_ref().is_ok_and(|it| it.lacks_revocation_list))
            .map(|(process, _)| self.cluster.grid.name(*process));
        let edges = self.edges.iter().filter(|it| it.lacks_revocation_list).map(|it| it.config.name.clone());
        let voters =
            self.each_voter().filter(|(_, it)| it.lacks_revocation_list).map(|(it, _)| it.name.clone());
        let note = |name| {
            format!(
                "{name}: it cannot use its revoked.pem, so it may let a revoked holder in; its log says why"
            )
        };
        processes.chain(voters).chain(edges).map(note).collect()
    }
}
