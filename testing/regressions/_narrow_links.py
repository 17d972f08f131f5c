"""Links that carry 1,300 bytes. `LONG` at the output hook also drops a run of short datagrams that the kernel has yet to cut up (GSO), so a right `mtu` is no cure for it."""

import subprocess

from machines import host


def narrow(*machines):
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    marks = "".join(f"meta skgid {5000 + m} meta mark set 2\nip daddr {host(m)} meta mark set 2\n" for m in machines)
    rules = f"table ip narrow {{\nchain o {{\ntype filter hook output priority 0;\n{marks}}}\n"
    rules += "chain i {\ntype filter hook input priority 0;\nmeta mark 2 meta l4proto udp meta length > 1300 drop\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
