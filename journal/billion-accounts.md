# Can three sites carry a billion accounts through an upgrade, a doubling and the loss of a site?

2027-01-08; open.

## The questions, written before the machines were taken

A billion accounts in two replicas, and their copies during a split, do not fit one machine of 128 GiB. Sites have so far run only behind [a delay line](sites.md).

1. At a quarter of the size, with each machine as loaded as at full size: how fast do the accounts open, is anybody evicted, and what do an upgrade, a doubling and a site's loss cost?
2. The same at full size, beside the floor on the same machines.
