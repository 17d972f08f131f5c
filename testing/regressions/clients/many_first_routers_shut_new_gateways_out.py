"""While a cluster's first 16 routers are not yet started, every command's payment is `unavailable`, although both nodes serve (CHG-3).

Steps: a cluster without routers. `routers add` names 16 hosts, and the file reaches the gateway's host first, as changing.md orders it. Pay three times.
Expected: "No change interrupts payments": a gateway uses the nodes until a router has served it.
--control: two routers are added.
"""

from small_ledger import CALM, CONTROL, Ledger, verdict

c = Ledger(**CALM).up(0)
c.open(1, 1000)
c.cli("routers", "add", "--hosts", ",".join(f"127.0.0.{150 + n}" for n in range(2 if CONTROL else 16)), check=True)
codes = [c.cli("authorize", "--account", 1, "--amount", 1).returncode for _ in range(3)]
verdict(codes == [0, 0, 0], f"three payments exit with {codes}, and a node says that the balance is {c.balance(1)}")
