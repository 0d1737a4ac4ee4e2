#!/usr/bin/env python3
"""Uploads a truck's scans, each exactly once, however often the signal, the power or a gateway fails.

    truck.py OUTBOX PRODUCER GATEWAY...

Whatever records the scans writes each batch to OUTBOX as SEQUENCE.ndjson: under another name first, then synced and
renamed, and never using a sequence twice. That is all the state there is. A file is sent, the same bytes under the same
sequence, until the answer is definite, and only then deleted. If we die in between, the next run is told "duplicate".
"""

import itertools
import json
import os
import random
import sys
import time
from http.client import HTTPException
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

LONGEST_PAUSE_S = 30


def upload(batch: Path, producer: str, gateways: list[str]) -> None:
    status, answer = insist(batch, producer, gateways)
    if status in (401, 403, 404, 500):
        sys.exit(f"{batch.name} must wait until this is mended: {answer['error']['message']}")
    if status == 200 or answer["error"]["code"] == "already_applied":
        print(f"{batch.name}: {'applied' if answer.get('duplicate') is False else 'already applied'}")
        batch.unlink()
    else:
        # Some or all of the rows will never be accepted. Set the file aside for a person, so that later files can go.
        print(f"{batch.name}: {answer['error']['message']}")
        batch.with_suffix(".answer").write_text(json.dumps(answer))
        batch.rename(batch.with_suffix(".refused"))


def insist(batch: Path, producer: str, gateways: list[str]) -> tuple[int, dict]:
    """Tries one gateway after another until one says something other than "later"."""
    headers = {"Content-Type": "application/x-ndjson", "Deltaflow-Producer": producer, "Deltaflow-Sequence": batch.stem}
    if token := os.environ.get("DELTAFLOW_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    for attempt, gateway in enumerate(itertools.cycle(gateways)):
        request = Request(f"{gateway}/v1/tables/scans/rows?on_error=skip", batch.read_bytes(), headers)
        try:
            status, answer = exchange(request)
            if status not in (429, 502, 503, 504):
                return status, answer
        except (OSError, HTTPException, ValueError):
            pass  # The batch may or may not have been applied, and only resending it will tell.
        # The delay is random, so that trucks that lost a gateway together do not all retry at once.
        time.sleep(random.uniform(0, min(0.1 * 2 ** min(attempt, 10), LONGEST_PAUSE_S)))


def exchange(request: Request) -> tuple[int, dict]:
    try:
        response = urlopen(request, timeout=60)
    except HTTPError as refusal:
        response = refusal
    with response:
        if response.url != request.full_url:
            sys.exit(f"the batch was not sent, because {request.host} redirects. Give a gateway's own address.")
        return response.status, json.load(response)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    outbox, producer, *gateways = sys.argv[1:]
    for batch in sorted(Path(outbox).glob("*.ndjson"), key=lambda batch: int(batch.stem)):
        upload(batch, producer, gateways)
