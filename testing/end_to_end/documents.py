"""Finding the examples in a guide, and running them."""

import os
import re
import subprocess

from processes import BINARY, TIMEOUT, ROOT


def blocks(document, language):
    found = re.findall(rf"(?ms)^```{language}\n(.*?)^```", (ROOT / "docs" / document).read_text())
    assert found
    return "".join(found)


def run(cluster, *command, timeout=TIMEOUT):
    environment = {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    environment |= {name: value for name, value in os.environ.items() if name == "LD_LIBRARY_PATH"}
    ran = subprocess.run(command, cwd=cluster.folder, env=environment, capture_output=True, text=True, timeout=timeout)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout
