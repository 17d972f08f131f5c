"""A bucket in memory, whose calls a test can hold up, fail or leave unanswered."""

import hashlib
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit


def error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


def tag(contents):
    return f'"{hashlib.md5(contents).hexdigest()}"'


class FaultyBucket:
    """It is strongly consistent, has conditional writes, and tells callers apart by their access keys.

    `before(caller, action, name)` runs ahead of each call, and `after` once that has taken effect. Either may wait, or return an
    `error` to be sent instead.
    """

    def __init__(self):
        self.objects, self.lock = {}, threading.Lock()
        self.before = self.after = lambda caller, action, name: None
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.bucket, self.server.handle_error = self, lambda *_: None
        self.server.socket.listen(128)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def keys(self, caller):
        """What to start a command through."""
        endpoint = f"AWS_ENDPOINT=http://127.0.0.1:{self.server.server_port}"
        return ["env", f"AWS_ACCESS_KEY_ID={caller}", "AWS_SECRET_ACCESS_KEY=secret", endpoint, "AWS_ALLOW_HTTP=true"]

    def list(self, prefix):
        row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        rows = (row.format(name, len(body)) for name, body in sorted(self.objects.items()) if name.startswith(prefix))
        return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode(), {}

    def act(self, action, name, headers, body):
        if action == "LIST":
            return self.list(name)
        if action == "DELETE":
            self.objects.pop(name, None)
            return 204, b"", {}
        found = self.objects.get(unquote(headers["x-amz-copy-source"]).split("/", 1)[1] if action == "COPY" else name)
        if found is None and (action != "PUT" or headers["If-Match"]):
            return error(404, "NoSuchKey")
        if found is not None and (headers["If-None-Match"] or headers["If-Match"] not in (None, tag(found))):
            return error(412, "PreconditionFailed")
        if action == "GET":
            return read(found, headers["Range"])
        self.objects[name] = body if action == "PUT" else found
        return 200, b"" if action == "PUT" else b"<CopyObjectResult></CopyObjectResult>", {"ETag": tag(self.objects[name])}


def read(contents, wanted):
    if not wanted:
        return 200, contents, {"ETag": tag(contents)}
    (first, last), size = wanted.removeprefix("bytes=").split("-"), len(contents)
    first, last = (int(first), min(int(last or size), size - 1)) if first else (max(size - int(last), 0), size - 1)
    return 206, contents[first : last + 1], {"ETag": tag(contents), "Content-Range": f"bytes {first}-{last}/{size}"}


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def what(self):
        url = urlsplit(self.path)
        if "list-type" in (query := dict(parse_qsl(url.query))):
            return "LIST", query.get("prefix", "")
        return "COPY" if "x-amz-copy-source" in self.headers else self.command, unquote(url.path).split("/", 2)[2]

    def serve(self):
        bucket, body = self.server.bucket, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        call = re.search(r"Credential=(\w+)", self.headers["Authorization"])[1], *self.what()
        if not (reply := bucket.before(*call)):
            with bucket.lock:
                reply = bucket.act(*call[1:], self.headers, body)
            reply = bucket.after(*call) or reply
        status, body, headers = reply
        self.send_response(status)
        for header in (headers | {"Content-Length": len(body), "Last-Modified": self.date_time_string()}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = serve
