`peak.txt`, `staircase.txt` and `slow-disk-and-links.txt` have the load tool's reports. Each later line is a span that begins at that second: the median second's p50 and p99, the worst second's p99 (99999 is a miss), the slowest decided request, and the requests that were refused and unknown.
`machines.csv` has each machine's rates, of which times are in cores, from the output of `sample`. `settings.toml` is the top of the cluster file.
