"""SeaweedFS on loopback, and an HTTP proxy in front of it. Needs `weed` in PATH."""

import asyncio
import json
import os
import pathlib
import subprocess
import threading
import time

import boto3
import botocore.config

from cluster import allocate_port, processes, wait_until

BUCKET_NAME = "bucket"
ARCHIVE_URL = f"s3://{BUCKET_NAME}/fleet"
ACCESS_KEY, SECRET_KEY = "test-key", "test-secret"
PORT_FLAGS = [f"{service}.port{suffix}" for service in ["s3", "master", "volume", "filer"] for suffix in ["", ".grpc"]]
PIECE_SIZE = 32 << 10


def build_variables(port):
    return {
        "AWS_ENDPOINT": f"http://127.0.0.1:{port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    }


class S3Server:
    def __init__(self, directory):
        directory = pathlib.Path(directory)
        directory.mkdir()
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        ports = [allocate_port() for _ in PORT_FLAGS]
        self.process = subprocess.Popen(
            [
                "weed",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                *(f"-{flag}={port}" for flag, port in zip(PORT_FLAGS, ports)),
            ],
            stdout=open(directory / "server.log", "w"),
            stderr=subprocess.STDOUT,
            env={**os.environ, "GOMAXPROCS": "2"},
            cwd=directory,
        )
        processes.append(self.process)
        self.port = ports[0]
        self.variables = build_variables(self.port)
        self.client = boto3.client(
            "s3",
            endpoint_url=self.variables["AWS_ENDPOINT"],
            region_name="us-east-1",
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            config=botocore.config.Config(
                proxies={}, retries={"max_attempts": 0}, request_checksum_calculation="when_required"
            ),
        )

    def wait_for_bucket(self):
        def try_create_bucket():
            try:
                self.client.create_bucket(Bucket=BUCKET_NAME)
                return True
            except Exception:
                return False

        wait_until(try_create_bucket, "the bucket exists", 90, 0.3)
        # SeaweedFS delays one of the first PUTs by up to 15 s, while it creates volumes.
        for number in range(5):
            self.client.put_object(Bucket=BUCKET_NAME, Key=f"warm-up/{number}", Body=bytes(1000))
        return self

    def list_objects(self, prefix=""):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET_NAME, Prefix=prefix)
        return [entry for page in pages for entry in page.get("Contents", [])]


class RateLimit:
    """One link's bandwidth, which its connections share equally."""

    def __init__(self, bytes_per_second=None):
        self.bytes_per_second, self.free_time = bytes_per_second, 0

    async def wait_for_transfer(self, byte_count):
        if self.bytes_per_second:
            now = time.monotonic()
            self.free_time = max(self.free_time, now - 0.02) + byte_count / self.bytes_per_second
            await asyncio.sleep(self.free_time - now)


def build_error_response(status, code):
    body = f'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>{code}</Code></Error>'.encode()
    return b"HTTP/1.1 %d Error\r\nContent-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s" % (
        status,
        len(body),
        body,
    )


class S3Proxy:
    """Forwards HTTP/1.1 unchanged. `choose_fault(method, target)` returns None or one of these:

    bytes: the response; the request is not forwarded. "stall": no response. "lose-response": the request is forwarded,
    and the connection is closed. "truncate": half of the response's body is sent, and the connection is closed.
    """

    def __init__(self, server_port, choose_fault=lambda method, target: None, upload_rate=None, download_rate=None):
        self.server_port, self.choose_fault, self.port = server_port, choose_fault, allocate_port()
        self.upload_limit, self.download_limit = RateLimit(upload_rate), RateLimit(download_rate)
        self.variables = build_variables(self.port)
        # (method, target, seconds) of each response that was sent completely.
        self.finished_requests, self.tasks = [], set()
        loop = asyncio.new_event_loop()
        self.listener = loop.run_until_complete(asyncio.start_server(self.serve_connection, "127.0.0.1", self.port))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    @staticmethod
    async def read_message(reader, limit):
        head = await reader.readuntil(b"\r\n\r\n")
        headers = dict(line.lower().split(b": ", 1) for line in head.split(b"\r\n")[1:] if b": " in line)
        body = bytearray()
        if headers.get(b"transfer-encoding") == b"chunked":
            while True:
                size_line = await reader.readline()
                body += size_line + await reader.readexactly(int(size_line, 16) + 2)
                if int(size_line, 16) == 0:
                    return head, body
        length = int(headers.get(b"content-length", 0))
        while len(body) < length:
            piece = await reader.readexactly(min(PIECE_SIZE, length - len(body)))
            await limit.wait_for_transfer(len(piece))
            body += piece
        return head, body

    async def serve_connection(self, reader, writer):
        # The event loop has only weak references to its tasks.
        self.tasks.add(task := asyncio.current_task())
        task.add_done_callback(self.tasks.discard)
        server_writer = None
        try:
            while True:
                head, body = await self.read_message(reader, self.upload_limit)
                start_time = time.monotonic()
                method, target = head.decode().split(" ")[:2]
                fault = self.choose_fault(method, target)
                if fault == "stall":
                    await reader.read()
                    return
                if isinstance(fault, bytes):
                    writer.write(fault)
                    continue
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", self.server_port)
                server_writer.write(head + body)
                head, body = await self.read_message(server_reader, RateLimit())
                server_writer.close()
                if fault == "lose-response":
                    return
                response = memoryview(head + (body[: len(body) // 2] if fault == "truncate" else body))
                for offset in range(0, len(response), PIECE_SIZE):
                    piece = response[offset : offset + PIECE_SIZE]
                    await self.download_limit.wait_for_transfer(len(piece))
                    writer.write(piece)
                    await writer.drain()
                if fault == "truncate":
                    return
                self.finished_requests.append((method, target, time.monotonic() - start_time))
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            writer.close()
            if server_writer:
                server_writer.close()
