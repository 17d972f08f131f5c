"""Chromium without a window, driven through the DevTools protocol on a pair of pipes."""

import base64
import json
import os
import signal
import subprocess

from processes import eventually

# Its sandbox does not start as root, and it only ever sees our own page.
FLAGS = "--headless --no-sandbox --disable-gpu --disable-background-networking --no-proxy-server --remote-debugging-pipe"


class Browser:
    def __init__(self, folder):
        program = os.environ.get("CLOCKWORK_CHROMIUM", "chromium")
        # It reads commands from descriptor 3, and writes to 4.
        words = ["sh", "-c", 'exec "$@" 3<&0 4>&1 >&2', "sh", program, *FLAGS.split(), f"--user-data-dir={folder}"]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        self.unread, self.calls, self.session = b"", 0, {}
        self.requests, self.errors = set(), []

    def __enter__(self):
        target = self.call("Target.createTarget", url="about:blank")
        self.session = self.call("Target.attachToTarget", **target, flatten=True)
        self.call("Runtime.enable")
        self.call("Network.enable")
        self.resize(1100, 760)
        return self

    def __exit__(self, *_):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def call(self, method, **parameters):
        self.calls += 1
        message = {"id": self.calls, "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(message).encode() + b"\0")
        self.process.stdin.flush()
        while (message := self.receive()).get("id") != self.calls:
            if message.get("method") == "Runtime.exceptionThrown":
                self.errors.append(message["params"])
            elif message.get("method") == "Network.requestWillBeSent":
                self.requests.add(message["params"]["request"]["url"])
        assert "result" in message, message
        return message["result"]

    def receive(self):
        while b"\0" not in self.unread:
            more = self.process.stdout.read1()
            assert more, "the browser has ended"
            self.unread += more
        message, self.unread = self.unread.split(b"\0", 1)
        return json.loads(message)

    def resize(self, width, height):
        self.call("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False)

    def visit(self, url):
        self.call("Page.navigate", url=url)

    def evaluate(self, script):
        value = self.call("Runtime.evaluate", expression=script, returnByValue=True)["result"].get("value")
        assert not self.errors
        return value

    def text(self, selector):
        """What a person can see of the element."""
        return self.evaluate(f"document.querySelector({json.dumps(selector)})?.innerText") or ""

    def wait_for(self, selector, words):
        eventually(f"`{words}` in {selector}", lambda: words in self.text(selector))

    def screenshot(self):
        return base64.b64decode(self.call("Page.captureScreenshot")["data"])
