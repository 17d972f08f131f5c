"""A cluster with its replica sets in the sites east and west, and one spare in north."""

from lib import Cluster


class Sites(Cluster):
    def __init__(self, binary, port, **options):
        super().__init__(binary, port, spares=1, voters=None, **options)

    def cli(self, *words, **options):
        if words[0] == "init":
            hosts = words[words.index("--hosts") + 1].split(",")
            sites = {"east": hosts[: self.P], "west": hosts[self.P :], "north": ["127.0.0.100"]}
            words += tuple(word for name, it in sites.items() for word in ("--site", f"{name}={','.join(it)}"))
        return super().cli(*words, **options)
