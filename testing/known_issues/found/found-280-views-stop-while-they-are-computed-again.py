"""The views of two shards can stop for good while they are being computed again after a PURGE.

Promise (docs/reference/contract.md): the cluster recovers by itself once its faults have ended.

Steps: while rows arrive and definitions change, a table is purged, and the stores are killed at once. They return after 12 s,
and a worker is restarted.
Expected: the view answers within two minutes.
Seen: once, in a run of the history checker that journal/checking-the-promises.md describes. These steps follow that run, but the bug
depends on a race, and they have not shown it yet.
"""
from rig import *

cluster = Cluster("--nodes", "14", "--shards", "2", "--processes-per-replica", "1")
must(cluster.addr, """CREATE TABLE parcels (id int PRIMARY KEY, weight int); CREATE TABLE scans (parcel int);
    INSERT INTO parcels SELECT g, g FROM generate_series(1, 200000) g;
    CREATE MATERIALIZED VIEW heavy AS SELECT weight % 20 AS k, count(*) FROM scans JOIN parcels ON id = parcel GROUP BY 1""")
for n in range(20):
    must(cluster.addr, "INSERT INTO scans SELECT generate_series(1, 6000)")
    must(cluster.addr, f"CREATE OR REPLACE MATERIALIZED VIEW swapped AS SELECT parcel % {n + 2} AS k, count(*) FROM scans GROUP BY 1")
    must(cluster.addr, f"CREATE TABLE copy_{n} AS SELECT * FROM swapped")
    if n % 10 == 9: must(cluster.addr, f"PURGE FROM parcels WHERE weight % 20 = {n}")

stores, worker = cluster.names("store"), cluster.names("worker")[1]
cluster.kill(*stores); time.sleep(12)
for node in stores: background(cluster.command, "start", node)
time.sleep(3); cluster.kill(worker); background(cluster.command, "start", worker)
has_answered = until(lambda: view(cluster.addr, "heavy", 5)[0] == 200, 120)
verdict(not has_answered, "the view answered again" if has_answered else "the view had not answered two minutes after the faults")
