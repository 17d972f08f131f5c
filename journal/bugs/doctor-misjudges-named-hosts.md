# The doctor misjudged the links between hosts with names

Severity: false report. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the fix for names](name-resolves-to-the-wrong-kind-of-address.md), with each host in a network namespace behind a router.

**How it showed.** On an IPv4 path of 1,400 bytes, the doctor found that 1,500 pass, and no longer said to lower `mtu`. Release 0.4 said so.
And if one host's name had only an IPv6 address while another's had IPv4, their doctors never heard each other, although the cluster served. Release 0.4 had that too.

**Cause.** A doctor with a host name now has one socket for both kinds of address, but forbade fragments only for IPv6. And it knew a peer by the address of its name,
while the sender's host chooses the source of a datagram.

**Fix.** Fragments are forbidden for both kinds. A probe ends with its sender's name, from which the receiver learns the source.

**Test.** `outside/doctor_misjudges_links_between_named_hosts.py`.
