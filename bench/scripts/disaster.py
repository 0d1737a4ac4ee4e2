"""Sends rows to a cluster, has a disaster, restores what is left, and prints the seconds of input that were lost.

    python3 bench/scripts/disaster.py CASE [--program PATH] [--seconds 39] [--lag 3] [--continuous folder|bucket]

site        Every folder is destroyed. `deltaflow backup` has run in a loop.
bucket      The log is in a bucket, which alone survives. It needs `s3s-fs` on the path, and serves that on loopback.
two-stores  Only the folder of one store survives. With `--lag`, that store was down for so many seconds before.
drop        The table is dropped by mistake. There is one backup, from the start.
delete      The same, but the table is emptied.

With `--continuous`, the cluster has a continuous backup in place of any other, and that is what is restored.
After a mistake, it is restored as of the millisecond before, and `RESTORE TABLE` must give the same rows.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

RESTORED = "127.0.0.1:8070"
BUCKET_PORT = 8014
MISTAKES = {"drop": "DROP TABLE t CASCADE", "delete": "DELETE FROM t"}


def post(address: str, path: str, body: str, content_type: str = "text/plain") -> Any:
    request = urllib.request.Request(f"http://{address}{path}", body.encode(), {"Content-Type": content_type})
    with urllib.request.urlopen(request, timeout=30) as response:
        return json.load(response)


def start(stack: ExitStack, *command: str | Path) -> subprocess.Popen[bytes]:
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    stack.callback(process.kill)
    return process


def repeat(stack: ExitStack, action: Callable[[], object]) -> None:
    """Repeats an action in the background, until the stack is closed."""
    has_ended = threading.Event()

    def run() -> None:
        while not has_ended.is_set():
            try:
                action()
            except OSError:
                time.sleep(0.1)

    thread = threading.Thread(target=run)
    thread.start()
    stack.callback(thread.join)
    stack.callback(has_ended.set)


def serve_bucket(stack: ExitStack, folder: Path) -> None:
    (folder / "log").mkdir(parents=True)
    keys = ["--access-key=key", "--secret-key=secret"]
    start(stack, "s3s-fs", "--host=127.0.0.1", f"--port={BUCKET_PORT}", *keys, folder)
    os.environ.update(AWS_ENDPOINT=f"http://127.0.0.1:{BUCKET_PORT}", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1")
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret")
    time.sleep(1)


def suffer(options: argparse.Namespace, root: Path, stamps: list[int]) -> str:
    """Runs a cluster up to its disaster, notes the stamp of each row, and returns the place to restore from."""
    folder, place = root / "cluster", str(root / "backups")
    shape = ["--name=first", "--bucket=s3://log/site"] if options.case == "bucket" else ["--nodes=12"]
    if options.continuous:
        place = "s3://log/backup" if options.continuous == "bucket" else place
        shape.append(f"--backup-to={place}")
    with ExitStack() as stack:
        stack.callback(subprocess.run, [options.program, "cluster", "down", folder], capture_output=True)
        subprocess.run([options.program, "cluster", "up", folder, "--threads=1", "--memory=512MiB", *shape], check=True)
        listing = json.loads((folder / "cluster.json").read_text())
        gateway = listing["http"][0]
        pids = {node["name"]: node["pid"] for node in listing["nodes"]}
        post(gateway, "/v1/sql", "CREATE TABLE t (n int PRIMARY KEY)")
        post(gateway, "/v1/sql", "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")

        def send() -> None:
            stamps.append(post(gateway, "/v1/tables/t/rows", f"n\n{len(stamps)}\n", "text/csv")["time"])

        def back_up() -> None:
            subprocess.run([options.program, "backup", place, "--http", gateway], capture_output=True, check=False)

        with ExitStack() as load:
            repeat(load, send)
            if options.case == "site" and not options.continuous:
                repeat(load, back_up)
            elif options.case in MISTAKES and not options.continuous:
                time.sleep(2)
                back_up()
            time.sleep(options.seconds)
            if options.case == "two-stores" and options.lag:
                os.kill(pids.pop("store-2"), signal.SIGKILL)
                time.sleep(options.lag)
            if options.case not in MISTAKES:
                for pid in pids.values():
                    os.kill(pid, signal.SIGKILL)
        if options.case in MISTAKES:
            before = post(gateway, "/v1/sql", MISTAKES[options.case])["time"] - 1
            if options.continuous:
                post(gateway, "/v1/sql", f"RESTORE TABLE t AS OF {before} INTO former")
                beside = {n for (n,) in post(gateway, "/v1/sql", "SELECT n FROM former")["rows"]}
                print(f"RESTORE TABLE lacks {len(set(range(len(stamps))) - beside)} of {len(stamps)} rows")
                place += f"@{before}"
    if options.case == "two-stores" and not options.continuous:
        place = str((folder / "store-2").rename(root / "survivor"))
    shutil.rmtree(folder)
    return "s3://log/site/first" if options.case == "bucket" and not options.continuous else place


def restored_rows(stack: ExitStack, program: str, place: str, data: Path) -> set[int] | None:
    flags = ["--workers=1", f"--http={RESTORED}", "--pg=127.0.0.1:0", f"--data={data}", f"--restore={place}"]
    server = start(stack, program, "serve", *flags)
    deadline = time.monotonic() + 120
    while server.poll() is None and time.monotonic() < deadline:
        with suppress(OSError):
            return {n for (n,) in post(RESTORED, "/v1/sql", "SELECT n FROM t")["rows"]}
        time.sleep(0.5)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["site", "bucket", "two-stores", *MISTAKES])
    parser.add_argument("--program", default="target/release/deltaflow")
    parser.add_argument("--seconds", type=float, default=39)
    parser.add_argument("--lag", type=float, default=0)
    parser.add_argument("--continuous", choices=["folder", "bucket"])
    options = parser.parse_args()
    stamps: list[int] = []
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if "bucket" in (options.case, options.continuous):
            serve_bucket(stack, root / "s3")
        held = restored_rows(stack, options.program, suffer(options, root, stamps), root / "restored")
    if held is None:
        print("nothing came back\ninf")
        return
    missing = [stamp for n, stamp in enumerate(stamps) if n not in held]
    print(f"{len(missing)} of {len(stamps)} acknowledged rows are missing")
    last_held = max((stamp for stamp in stamps if not missing or stamp < missing[0]), default=stamps[0])
    print(round((stamps[-1] - last_held) / 1000, 2))


if __name__ == "__main__":
    main()
