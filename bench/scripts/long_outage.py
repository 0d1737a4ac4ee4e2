"""Starts an engine that has been stopped for longer than its retention, and reports what its return takes.

Fill a folder, kill the engine, and wait out the retention or move the machine's clock on. Then run this script:

    deltaflow serve --data DIR &
    deltaflow bench --http 127.0.0.1:7070 --rate 400000 --hold 150000000 --seconds 10
    python3 bench/scripts/long_outage.py --memory 768 --data DIR -- serve --workers 4 --http 127.0.0.1:7070
"""

import argparse
import shutil
import time

from careless_views import Engine


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", default="target/release/deltaflow")
    parser.add_argument("--data", required=True, help="the engine's folder")
    parser.add_argument("--memory", type=int, required=True, help="each process's budget, in MiB")
    parser.add_argument("engine", nargs="+", help="`serve` or `cluster`, and its arguments")
    options = parser.parse_args()

    began = time.time()
    used_before = shutil.disk_usage(options.data).used
    engine = Engine(options, options.data)
    try:
        time.sleep(5)
        most_disk = 0
        while True:
            views = (engine.call("/v1/status", timeout=10) or {}).get("views", [])
            fresh = sum((view["complete"] or 0) > 1000 * began for view in views)
            most_disk = max(most_disk, shutil.disk_usage(options.data).used - used_before)
            print(
                f"{time.time() - began:4.0f} s: {fresh} of {len(views)} views are past the outage;"
                f" at most {engine.peak_mib} MiB resident and {most_disk >> 20} MiB more on disk",
                flush=True,
            )
            if views and fresh == len(views):
                break
            time.sleep(5)
        # A view that is suspended or wrong fails this statement.
        for view in views:
            engine.sql(f"VERIFY {view['name']}")
        print(f"all {len(views)} views equal their queries")
    finally:
        engine.stop()


if __name__ == "__main__":
    main()
