"""What the scripts about the host, systemd and the package share."""

import os
import shutil
import subprocess
from pathlib import Path

from lib import give_up

SERVICE_USER, READER, READERS = 61_001, 61_002, 61_003  # Numbers that need no entry in /etc/passwd.

# What RestrictSUIDSGID=yes does to the mode-changing calls: seccomp_restrict_suid_sgid() in systemd's src/shared/seccomp-util.c.
RESTRICT_SUID_SGID = """
import ctypes, errno, os, stat, sys
class Test(ctypes.Structure):
    _fields_ = [("argument", ctypes.c_uint), ("operator", ctypes.c_int), ("mask", ctypes.c_uint64), ("value", ctypes.c_uint64)]
ALLOW, FAIL, MASKED_EQUAL = 0x7FFF0000, 0x50000, 7
seccomp = ctypes.CDLL("libseccomp.so.2")
seccomp.seccomp_init.restype = ctypes.c_void_p
rules = ctypes.c_void_p(seccomp.seccomp_init(ALLOW))
for call, argument in (("chmod", 1), ("fchmod", 1), ("fchmodat", 2), ("mkdir", 1), ("mkdirat", 2)):
    for bit in (stat.S_ISUID, stat.S_ISGID):
        number = seccomp.seccomp_syscall_resolve_name(call.encode())
        assert seccomp.seccomp_rule_add_array(rules, FAIL | errno.EPERM, number, 1, ctypes.byref(Test(argument, MASKED_EQUAL, bit, bit))) == 0
assert seccomp.seccomp_load(rules) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


def version_of(binary):
    return subprocess.run([binary, "--version"], capture_output=True, text=True, check=True).stdout.split()[1]


def unit(name):
    """The settings of a unit in deploy/. Of a repeated key, the last."""
    lines = Path("deploy", name).read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))


def as_user(user, *groups):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", f"--groups={','.join(map(str, (user, *groups)))}"]


def open_to(user, c):
    """Lets that user run the program and use the cluster's certificates."""
    # The program may lie in a folder that only root can enter.
    c.bin = shutil.copy(c.bin, c.dir)
    os.chmod(c.bin, 0o755)
    os.chmod(c.dir, 0o755)
    os.chmod(c.file, 0o644)
    subprocess.run(["chown", "-R", f"{user}:{user}", c.dir + "/certificates"], check=True)
    if subprocess.run([*as_user(user), c.bin, "--version"], capture_output=True, check=False).returncode:
        give_up("another user cannot run the program")


def install_package(binary, root):
    """Packs deploy/ as xtask/src/package.rs does, and installs that under `root`. It returns what dpkg said."""
    tree, deploy = Path(root + ".tree"), Path("deploy")
    control = (deploy / "debian/control").read_text().replace("@VERSION@", version_of(binary)).replace("@LIBRARIES@", "libc6")
    architecture = subprocess.run(["dpkg", "--print-architecture"], capture_output=True, text=True, check=True).stdout.strip()
    files = {f"DEBIAN/{it.name}": it.read_bytes() for it in (deploy / "debian").iterdir()}
    files["DEBIAN/control"] = control.replace("@ARCHITECTURE@", architecture).encode()
    for it in [*deploy.glob("*.service"), *deploy.glob("*.timer")]:
        files[f"usr/lib/systemd/system/{it.name}"] = it.read_bytes().replace(b"/usr/local/bin/", b"/usr/bin/")
    for it in deploy.glob("*.conf"):
        files[f"usr/lib/{it.stem}.d/{'60-' * (it.stem == 'sysctl')}clockwork.conf"] = it.read_bytes()
    files["usr/bin/clockwork"] = Path(binary).read_bytes()
    for name, contents in files.items():
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        (tree / name).write_bytes(contents)
        (tree / name).chmod(0o755 if "/bin/" in name or name.startswith("DEBIAN/p") else 0o644)
    Path(root, "etc").mkdir(parents=True, exist_ok=True)
    forced = "--force-depends,script-chrootless"
    for command in (
        ["dpkg-deb", "-Znone", "--root-owner-group", "--build", tree, root + ".deb"],
        ["dpkg", f"--root={root}", f"--log={root}/dpkg.log", forced, "--install", root + ".deb"],
    ):
        if (run := subprocess.run(command, capture_output=True, text=True, check=False)).returncode:
            give_up(run.stderr)
    return run.stdout + run.stderr
