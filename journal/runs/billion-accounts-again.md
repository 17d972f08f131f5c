# Does a billion-account cluster now get through an upgrade, a doubling and the loss of a site?

**Not measured yet.** 2027-01-10.

## The questions, written before the machines were taken

[The first run](billion-accounts.md) refused 759,586 requests when it lost a site. The likely cause was reproduced on one machine, but only with an invented cost for each datagram.

1. Was the witnesses' load the cause? On eleven machines with one witness, how many shards does it take until release 0.4 refuses after a site's loss, and what does this release do with as many?
2. On 64 machines with 256 cores, at 3 million requests a second for 30 minutes: is at most one request in a million refused or later than 1 s, and none wrong, while the cluster is upgraded from 0.4, doubles its shards and loses a site?
3. Does a blank replica set come back under that load with no refusal?
