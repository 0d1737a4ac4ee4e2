# The baseline

Every later version is measured against commit `375a4bc`, tagged `baseline`: the first to pass the referee as a cluster. It is a
yardstick and not a release. Bugs found since, one of which can lose data, are in `journal/cluster-faults.md`.

**Machine.** An 8-core AMD EPYC virtual machine with 32 GB, running nothing else but the load generator. Each figure is from one run.

## The highest rate with p99 freshness under 1 s

`deltaflow bench --find-max --seconds 30 --warmup 5`, from `--rate 50000`, and from `--rate 40000` with `--nodes 12`. These are Marrow's 600
views with nothing yet expiring, and the answers were checked.

| | scans a second | p50 ms | p99 ms | cores | memory, steady and peak | scans held at the end |
| --- | --- | --- | --- | --- | --- | --- |
| one process, 4 worker threads | **225,000** | 518 | 919 | 4.4 | 1,196 and 1,484 MB | 9.1 M |
| twelve nodes, two twins of 2 threads each | **130,000** | 418 | 748 | 5.3 | 1,957 and 2,505 MB | 5.3 M |

The steps of the two searches, as thousands of scans a second and p99 in ms:

| one process | 50 | 100 | 200 | 225 | 237.5 | 250 | 300 | 400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | 209 | 210 | 796 | 919 | 1,298 | 1,241 | 1,692 | 3,971 |

| twelve nodes | 40 | 80 | 120 | 130 | 140 | 160 |
| --- | --- | --- | --- | --- | --- | --- |
| | 89 | 135 | 488 | 748 | 1,428 | 1,759 |

The cluster does all the work twice, on the same eight cores, so it holds a little over half the rate.

## The referee's runs

Each is `referee/run --bin deltaflow --workload referee/workloads/marrow.py` with the flags shown. All passed, with no violation.

| flags | faults | freshness, ms | cores |
| --- | --- | --- | --- |
| `--rate 20000 --nodes 12 --seconds 60 --max-p99-ms 1000` | 0 | p50 114, p99 392, worst 596 | 4.3 |
| `--rate 5000 --nodes 12 --isolate --seconds 300 --lateness 60 --retention 75 --faults kill,pause,cut,wipe,rollback,kill-all`, seed 1 | 31 | p50 44; worst 573 with one node out, 5,522 with all | 3.1 |
| the same, seed 2 | 29 | p50 70; worst 643 with one node out, 6,769 with all | 3.7 |
| the same, seed 3 | 28 | p50 57; worst 590 with one node out, 6,348 with all | 3.7 |
| `--rate 5000 --nodes 24 --seconds 90 --faults kill,pause`, in two cells of six processes | 11 | p50 47, p99 455, worst 693 | 4.9 |

The last ran on a busy 32-core machine. On the 8-core one every promise held too, but the referee declared its own run invalid, since it
was left too little CPU to send on time.

In each of the three long runs, the worst case with one node out is a gateway that is cut off. The referee waits 400 ms before it tries the other.
"With all" includes the 1 to 3 s for which the referee keeps them down.
