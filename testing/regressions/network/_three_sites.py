"""Three sites as docs/operating/sites.md lays them out, with an account on every shard."""

import http.client
import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _shared_processes import InMemory
from lib import give_up, key, until

VOTERS = [10, 11, 20, 21, 30]
SIZES = {"log_bytes": "8MiB", "witness_bytes": "64MiB", "feed_bytes": "16MiB", "frame_bytes": "64KiB"}
FIRST_EDGE_PORT = 9000


class ThreeSites(InMemory):
    """East has the machines from 10 on, west those from 20, and north those from 30. The replica sets are one process each, on 10 and 20."""

    def __init__(self, shards, spares=(30,), routers=(), options=(), **sets):
        every = sorted({*VOTERS, *spares, *routers})
        sites = {name: [it for it in every if it // 10 == number] for number, name in enumerate(["east", "west", "north"], 1)}
        self.east, self.west, self.shards, self.accounts = sites["east"], sites["west"], shards, {}
        nodes = [10] * shards + [20] * shards
        super().__init__(nodes, spares, 2, VOTERS, sites, routers, ["--witness-only", *options], shared=True, **SIZES | sets)

    def open_accounts(self):
        found, account = {}, 100
        while len(found) < self.shards:
            account += 1
            found.setdefault((self.read(account) or give_up("no shard answers"))[1][1] >> 32, account)
        self.accounts = dict(sorted(found.items()))
        for account in self.accounts.values():
            self.open(account, 1000)
        return self

    def cut_between(self, one, other):
        self.cut([pair for a in one for b in other for pair in ((a, b), (b, a))])

    def members(self):
        return [(it.get("epoch"), it.get("members")) for it in self.status()["shards"]]

    def start_edge(self, number, machine, site):
        """It is the issuer's, as it is asked for credits."""
        words = ["edge", "--number", number, "--http", f"127.0.0.1:{FIRST_EDGE_PORT + number}", "--cluster", self.file]
        environment = os.environ | {"CLOCKWORK_SITE": site, "CLOCKWORK_IDENTITY": self.dir + "/certificates/holders/issuer.pem"}
        self.launch((f"edge{number}", 0), words, f"edge{number}.log", env=environment, group=5000 + machine)
        if not until(lambda: self.is_credited(number, 0), 20):
            give_up(f"edge {number} does not serve: " + Path(f"{self.dir}/edge{number}.log").read_text())

    def is_credited(self, edge, shard):
        try:
            connection = http.client.HTTPConnection("127.0.0.1", FIRST_EDGE_PORT + edge, timeout=10)
            headers = {"Content-Type": "application/json", "Idempotency-Key": key()}
            connection.request("POST", f"/v1/accounts/{self.accounts[shard]}/credits", '{"amount": "1"}', headers)
            return json.loads(connection.getresponse().read()).get("outcome") == "ok"
        except (OSError, ValueError):
            return False

    def unserved(self, edges, tries=3):
        """For each of these edges that has any, the shards on which none of so many credits was decided."""
        pairs = [(edge, shard) for edge in edges for shard in self.accounts]
        with ThreadPoolExecutor(len(pairs)) as pool:
            served = dict(zip(pairs, pool.map(lambda pair: any(self.is_credited(*pair) for _ in range(tries)), pairs)))
        return {f"edge{edge}": lacking for edge in edges if (lacking := [it for it in self.accounts if not served[edge, it]])}
