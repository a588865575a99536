#!/usr/bin/env python3
"""Writes the archive that PreviousRelease describes, with the network and flows of deployment-0.2.0.zip.

Usage: record-release.py LAUNCHER OUTPUT.zip, where LAUNCHER is the release's `bulkhead`. It needs the ports from 17000 on.
"""

import json
import os
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import zipfile
from collections.abc import Iterator
from pathlib import Path

DOMAINS = ("west", "carrier", "east")
HELLO, FEATURES_REQUEST, FLOW_MOD, MULTIPART_REQUEST, ROLE_REQUEST, METER_MOD = 0, 5, 14, 18, 24, 29
ANY = 0xFFFFFFFF
LAUNCHER, OUTPUT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()


def encode_message(kind: int, body: bytes = b"") -> bytes:
    return struct.pack("!BBHI", 4, kind, 8 + len(body), 0) + body


def receive_bytes(switch: ssl.SSLSocket, count: int) -> bytes:
    data = b""
    while len(data) < count:
        chunk = switch.recv(count - len(data))
        if not chunk:
            raise EOFError("the switch closed the connection")
        data += chunk
    return data


def receive_body(switch: ssl.SSLSocket, expected_kind: int) -> bytes:
    while True:
        _, kind, length, _ = struct.unpack("!BBHI", receive_bytes(switch, 8))
        body = receive_bytes(switch, length - 8)
        if kind == expected_kind:
            return body


def list_entries(switch: ssl.SSLSocket, multipart_type: int, request: bytes) -> Iterator[bytes]:
    switch.sendall(encode_message(MULTIPART_REQUEST, struct.pack("!HH4x", multipart_type, 0) + request))
    has_more = True
    while has_more:
        body = receive_body(switch, MULTIPART_REQUEST + 1)
        has_more, body = body[3] & 1, body[8:]
        while body:
            length = int.from_bytes(body[:2], "big")
            yield body[:length]
            body = body[length:]


def read_rules(switch: ssl.SSLSocket) -> bytes:
    switch.sendall(encode_message(ROLE_REQUEST, bytes(16)))
    rules = encode_message(ROLE_REQUEST, struct.pack("!I4x", 2) + receive_body(switch, ROLE_REQUEST + 1)[8:])
    for meter in list_entries(switch, 10, struct.pack("!I4x", ANY)):
        rules += encode_message(METER_MOD, bytes(2) + meter[2:])
    for flow in list_entries(switch, 1, struct.pack("!B3xII4xQQHH4x", 0xFF, ANY, ANY, 0, 0, 1, 4)):
        table, priority, idle, hard, flags, cookie = struct.unpack("!2xB9xHHHH4xQ", flow[:32])
        head = struct.pack("!QQBBHHHIIIH2x", cookie, 0, table, 0, idle, hard, priority, ANY, ANY, ANY, flags)
        rules += encode_message(FLOW_MOD, head + flow[48:])
    return rules


def record_rules(domain: str) -> None:
    replica = Path(f"deployment/controller-{domain}-1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(replica / "tls/openflow-cert.pem", replica / "tls/key.pem")
    host, port = json.loads((replica / "config.json").read_text())["listen"]["openflow"].split(":")
    datapath_ids = set()
    with socket.create_server((host, int(port))) as server:
        while len(datapath_ids) < 2:
            with context.wrap_socket(server.accept()[0], server_side=True) as switch:
                switch.sendall(encode_message(HELLO) + encode_message(FEATURES_REQUEST))
                datapath_id = receive_body(switch, FEATURES_REQUEST + 1)[:8].hex()
                datapath_ids.add(datapath_id)
                Path("rules", datapath_id).write_bytes(read_rules(switch))


def run_command(arguments: str, check: bool = True) -> str:
    return subprocess.run([LAUNCHER, *arguments.split()], stdout=subprocess.PIPE, text=True, check=check).stdout


def record_release(processes: list[subprocess.Popen[bytes]]) -> None:
    run_command("init network.json --directory deployment")
    processes.append(subprocess.Popen([LAUNCHER, "switch-host", "network.json", "deployment"]))
    for path in [*Path("deployment").glob("controller-*"), Path("deployment/gateway-1")]:
        processes.append(subprocess.Popen([LAUNCHER, path.name.split("-")[0], path]))
    run_command("status --retry-timeout 120s")
    time.sleep(20)
    run_command("flow import flows.csv --wait 60s", check=False)
    for command in ("create kept --role viewer --lifetime 3650d", "create leaked --role admin", "revoke leaked"):
        run_command("token " + command)
    time.sleep(10)
    Path("flows.json").write_text(run_command("flow list --json"))
    Path("audit.json").write_text(run_command("audit --json"))
    for directory in ("backups", "rules"):
        Path(directory).mkdir()
    for group in ("parent", *DOMAINS):
        run_command(f"backup deployment/controller-{group}-1 backups/{group}")
    for process in processes[1:]:
        process.terminate()
    for process in processes[1:]:
        process.wait()
    for domain in DOMAINS:
        record_rules(domain)


with tempfile.TemporaryDirectory() as root:
    zipfile.ZipFile(Path(__file__).with_name("deployment-0.2.0.zip")).extractall(root, ["network.json", "flows.csv"])
    os.chdir(root)
    os.environ.update(BULKHEAD_CLIENT="deployment/client.json", BULKHEAD_JAVA_OPTIONS="-Xmx512m -XX:TieredStopAtLevel=1")
    started: list[subprocess.Popen[bytes]] = []
    try:
        record_release(started)
    finally:
        for child in started:
            child.kill()
    with zipfile.ZipFile(OUTPUT, "w", zipfile.ZIP_DEFLATED) as archive:
        for pattern in ("*.*", "backups/*", "rules/*", "deployment/network.json", "deployment/*/*.pb", "deployment/*/data/**/*"):
            for file in sorted(Path().glob(pattern)):
                archive.write(file)
