"""The doctor misjudged the links between hosts with names (deploy.md, "The doctor").

Steps: three hosts, each in a network namespace, are joined by a router that passes IPv4 packets of up to 1,400 bytes. All have both kinds of
address. The name of r0s0's host has both, that of r1s0's only IPv6, and the spare's only IPv4. The cluster file says `mtu = 1500`.
Expected: every doctor hears the others, and those of r0s0 and the spare say to lower `mtu`.
Came: nobody heard r1s0, whose probes came from an address that its name lacks. And 1,500 bytes seemed to pass, as they were sent in fragments.
"""

import atexit
import json
import os
import subprocess

from _common import BINARY, SMALL, Temporary, give_up, own_host_names, until, verdict

own_host_names()
HOSTS = {"r0s0": ["10.9.1.2", "fd00:1::2"], "r1s0": ["fd00:2::2"], "spare0": ["10.9.3.2"]}
entries = {}


def shell(text, entry=()):
    subprocess.run([*entry, "sh", "-ec", text], check=False).returncode and give_up("the network cannot be laid out")


shell("cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 1 >ipv6/conf/all/forwarding; echo 0 >ipv6/conf/default/accept_dad")
for n, (name, addresses) in enumerate(HOSTS.items(), 1):
    host = subprocess.Popen(["unshare", "--net", "sleep", "400"])
    atexit.register(host.kill)
    until(lambda pid=host.pid: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 30) or give_up("a host has no network")
    entries[name] = ["nsenter", "--net", "--target", str(host.pid)]
    shell(
        f"""ip link add name to{n} type veth peer name eth netns {host.pid}; ip link set to{n} up
        ip addr add 10.9.{n}.1/24 dev to{n}; ip addr add fd00:{n}::1/64 dev to{n} nodad
        ip route replace 10.9.{n}.0/24 dev to{n} mtu lock 1400"""
    )
    shell(
        f"""echo 0 >/proc/sys/net/ipv6/conf/eth/accept_dad; ip link set lo up; ip link set eth up
        ip addr add 10.9.{n}.2/24 dev eth; ip addr add fd00:{n}::2/64 dev eth nodad
        ip route add default via 10.9.{n}.1; ip route add default via fd00:{n}::1""",
        entries[name],
    )
    with open("/etc/hosts", "a") as file:
        file.writelines(f"{address} {name}.test\n" for address in addresses)

c = Temporary(BINARY)
settings = [word for key, value in (SMALL | {"mtu": 1500}).items() for word in ("--set", f"{key}={value}")]
c.cli("init", "--hosts", "r0s0.test,r1s0.test", "--spares", "spare0.test", "--no-archive", "--no-configuration", *settings, check=True)
for name, entry in entries.items():
    words = ["doctor", "--cluster", c.file, "--name", name, "--seconds", "5", "--wait", "30", "--json"]
    c.procs[name] = subprocess.Popen([*entry, c.bin, *words], stdout=subprocess.PIPE, text=True)
said = {name: doctor.communicate()[0] or give_up("a doctor failed") for name, doctor in c.procs.items()}
unheard = [(name, it["name"]) for name, text in said.items() for it in json.loads(text)["findings"]["links"] if not it["is_heard"]]
unwarned = [name for name in ("r0s0", "spare0") if "Set mtu = " not in said[name]]
verdict(not unheard and not unwarned, f"links that were not heard: {unheard}; doctors that did not say to lower the mtu: {unwarned}")
