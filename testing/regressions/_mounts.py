"""A mount namespace for a script, so that its mounts end with it."""

import ctypes
import subprocess

from lib import give_up

CLONE_NEWNS = 0x20000


def enter_own_mounts():
    """Call it before any thread or process is started."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        give_up("it needs root, for a mount namespace")
    mount("--make-rprivate", "/")


def mount(*words):
    subprocess.run(["mount", *words], check=True)


def unmount(path):
    subprocess.run(["umount", "--lazy", path], check=False)
