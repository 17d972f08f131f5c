"""`drain` says "Drained" and exits 0 of a spare that goes on standing by, if the operator reaches no `admin` port at all (CHG-1, STAT-3).

Steps: a firewall closes the `admin` ports of the nodes and the spare. The voters can be reached. The operator runs `drain spare0`.
Expected: it fails, as it has reached neither the spare nor a replica that could say whether that is heard.
Came: "Drained spare0.", exit code 0, and the spare runs on.
Control: only the spare's port is closed. It needs nft, in a network namespace of its own.
"""

import subprocess

from _operating import CONTROL, Ledger, until, verdict

c = Ledger().up(edges=0).whole()
closed = c.spares + ([] if CONTROL else c.nodes)
rules = "".join("ip daddr {} tcp dport {} reject with tcp reset\n".format(*c.address(name, "admin")) for name in closed)
subprocess.run(["nft", "-f", "-"], input=f"table ip x {{\nchain i {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n", text=True, check=True)
code = c.run("drain", "spare0").returncode
has_ended = until(lambda: c.procs["spare0"].poll() is not None, 5)
verdict(code != 0 or has_ended, f"`drain` exits {code}, and the spare {'has ended' if has_ended else 'runs on'}")
