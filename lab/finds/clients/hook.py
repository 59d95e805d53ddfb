"""A webhook's receiver on loopback, which answers as a function says."""

import http.server
import json
import threading


def serve(port, answer):
    """`answer` takes each call's body and gives its status. Returns the URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.send_response(
                answer(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            )
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}/"


def ids_in(body):
    return [it for group in body["reports"] for it in group["ids"]]
