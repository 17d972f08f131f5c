# Installing the package resets the host's other kernel settings

Severity: harm to the host. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the package and its host, on real processes.

**How it showed.** The host's files said `net.ipv4.ip_forward = 0`, and a container runtime had since turned it on. The package's `postinst` turned it off.

**Cause.** `deploy/debian/postinst` restarts `systemd-sysctl`, which applies every file of the host.

**Proposed fix, untried.** Apply only the package's own file.

**Tests.** `package/package_upgrade_resets_the_hosts_other_kernel_settings.py` is expected to fail.
