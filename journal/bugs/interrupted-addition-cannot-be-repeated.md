# An interrupted `spares add` added its spares twice

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test with power cuts.

**How it showed.** After a cut between the cluster file and the certificates, a repeat of `spares add` added further spares, and left the first without
certificates. `routers add` and `replica add` did the like.

**Cause.** The file was written first, though it is what makes the change.

**Fix.** The three commands share one function, which issues the certificates and writes the file last.

**Tests.** `an_addition_whose_certificates_cannot_be_written_leaves_the_cluster_file_alone`.

**Cost.** None. A command that is killed after it has written the file has done all its work, and a repeat of it is a second addition, as a host may have
several spares.
