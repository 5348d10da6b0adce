"""An in-memory S3 server with one bucket and the flat key space of Amazon S3. It checks no signature."""

import contextlib
import hashlib
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

from harness import allocate_port


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def send_reply(self, status, body=b"", sent_length=None, etag_source=None):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", f'"{hashlib.md5((etag_source or body)[:64]).hexdigest()}"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        if status == 206:
            self.send_header("Content-Range", self.content_range)
        self.end_headers()
        self.wfile.write(body[:sent_length])

    def send_error_code(self, status, code):
        self.send_reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

    def send_listing(self, query):
        prefix, delimiter, token = (query.get(name, [""])[0] for name in ("prefix", "delimiter", "continuation-token"))
        entries = {}
        for key, value in list(self.server.objects.items()):
            if key.startswith(prefix):
                name, separator, _ = key[len(prefix) :].partition(delimiter) if delimiter else (None, "", None)
                if separator:
                    common_prefix = prefix + name + separator
                    entries[common_prefix] = (
                        f"<CommonPrefixes><Prefix>{escape(common_prefix)}</Prefix></CommonPrefixes>"
                    )
                else:
                    entries[key] = (
                        f"<Contents><Key>{escape(key)}</Key><Size>{len(value)}</Size>"
                        "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
                    )
        names = sorted(name for name in entries if name > token)
        page = names[: self.server.page_size]
        continuation = ""
        if len(names) > len(page):
            continuation = (
                f"<IsTruncated>true</IsTruncated><NextContinuationToken>{escape(page[-1])}</NextContinuationToken>"
            )
        elements = [entries[name] for name in (page[::-1] if self.server.reverses_pages else page)]
        elements.sort(key=lambda element: element.startswith("<Common"))
        self.send_reply(200, f"<ListBucketResult>{continuation}{''.join(elements)}</ListBucketResult>".encode())

    def handle_request(self):
        url, server = urlsplit(self.path), self.server
        self.key, query = unquote(url.path[1:].partition("/")[2]), parse_qs(url.query, keep_blank_values=True)
        length = int(self.headers.get("Content-Length", 0))
        self.body = self.rfile.read(length)
        if len(self.body) < length or server.intercept_request(self):
            return
        if "list-type" in query:
            self.send_listing(query)
        elif "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", self.body.decode())
            for key in keys:
                server.objects.pop(unescape(key), None)
            deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
            self.send_reply(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())
        elif self.command == "DELETE":
            server.objects.pop(self.key, None)
            self.send_reply(204)
        elif self.command == "PUT":
            with server.lock:
                is_refused = "If-None-Match" in self.headers and self.key in server.objects
                if not is_refused:
                    server.objects[self.key] = self.body
            self.send_error_code(412, "PreconditionFailed") if is_refused else self.send_reply(200)
        elif (value := server.objects.get(self.key)) is None:
            self.send_error_code(404, "NoSuchKey")
        elif match := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first, last = int(match[1]), int(match[2] or len(value) - 1)
            self.content_range = f"bytes {first}-{last}/{len(value)}"
            self.send_reply(206, value[first : last + 1], etag_source=value)
        else:
            self.send_reply(200, value)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request


class S3Server(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, fixture):
        self.port = allocate_port()
        super().__init__(("127.0.0.1", self.port), RequestHandler)
        self.objects, self.lock, self.page_size, self.reverses_pages = {}, threading.Lock(), 1000, False
        # Returns true if it has handled the request.
        self.intercept_request = lambda request: False
        fixture.environment["AWS_ENDPOINT"] = f"http://127.0.0.1:{self.port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()
        fixture.cleanup.callback(self.server_close)
        fixture.cleanup.callback(self.shutdown)
