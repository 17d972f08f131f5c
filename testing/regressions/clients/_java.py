"""Runs a Java program against a cluster."""

import os
import subprocess
from pathlib import Path

from lib import give_up


def java(c, source, *arguments):
    """Starts the class `Main` in `source`. Its arguments are the cluster's folder and these."""
    jar = os.environ.get("CLOCKWORK_JAR") or give_up("CLOCKWORK_JAR does not name the Java client")
    path = Path(c.dir, "Main.java")
    path.write_text(source)
    command = ["java", "-Xmx512m", f"-Djava.io.tmpdir={c.dir}", "-cp", jar, str(path), c.dir, *map(str, arguments)]
    c.procs["java"] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    return c.procs["java"]


def java_lines(c, source, *arguments):
    program = java(c, source, *arguments)
    try:
        output = program.communicate(timeout=180)[0]
    except subprocess.TimeoutExpired:
        give_up("the Java program did not end")
    if program.returncode:
        give_up(f"the Java program ended with {program.returncode}: {output}")
    return output.splitlines()
