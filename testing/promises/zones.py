"""Loses whole zones. The disks of one zone count as the one disk of the log that may be empty at a time."""

import os
import random
import shutil
import signal
import time

import rig
import tomllib
from faults import ONE_FAULT_LIMIT_S, RECOVERY_LIMIT_S, ClusterNemesis
from record import now

REBUILD = "forming a replica from the log's tables"


class ZoneNemesis(ClusterNemesis):
    def zones(self):
        with open(self.engine.dir + "/cluster.toml", "rb") as file:
            zones = tomllib.load(file)["zones"].values()
        return [[name for name, node in self.nodes().items() if node["address"] in hosts] for hosts in zones]

    def set_zones(self):
        """Two witnesses fall into one zone, and so do the first two workers of each shard, so that both must move."""
        places = {"store": "aabbc", "worker": "aaaabc"}
        hosts = {zone: [] for zone in "abc"}
        for name, node in self.nodes().items():
            role, number = name.split("-")
            hosts[places.get(role, "abc")[int(number)]].append(node["address"])
        flags = [f"--zone={zone}={','.join(addresses)}" for zone, addresses in hosts.items()]

        def action():
            done = self.engine.command("set-zones", *flags, timeout=RECOVERY_LIMIT_S)
            self.log("reshape", command="set-zones", finished=done.returncode == 0, failures=[done.stderr], t1=now())

        self.deal("set_zones", [], action)

    def rebuilds(self):
        count = 0
        for path in self.logs():
            with open(path, errors="replace") as file:
                count += file.read().count(REBUILD)
        return count

    def kill_zone(self, zone, hold):
        self.end(*zone)
        hold()
        for node in zone:
            self.start(node)

    def pause_zone(self, zone, hold):
        for node in zone:
            self.signal(node, signal.SIGSTOP)
        hold()
        for node in zone:
            self.signal(node, signal.SIGCONT)

    def cut_zone(self, zone, hold):
        self.cut_between(zone, self.others(*zone), ["input", "output"], hold)

    def empty_zone(self, zone, hold):
        def empty_disks():
            for node in zone:
                shutil.rmtree(f"{self.engine.dir}/{node}", ignore_errors=True)
                os.mkdir(f"{self.engine.dir}/{node}", 0o700)
                self.log("disk", node=node, old=False, t0=now())
            hold()

        self.log_disk = "a zone"
        self.kill_zone(zone, empty_disks)
        rig.background(self.await_disk, *[node for node in zone if node.startswith(("store", "etcd"))])

    def lose(self, fault, zone, seconds):
        """The cluster has caught up, so it must serve without the zone, and compute no view anew meanwhile."""
        earlier = self.rebuilds()

        def hold():
            time.sleep(seconds)
            t0 = now()
            served = rig.until(self.serves, ONE_FAULT_LIMIT_S, 0.3)
            rebuilds = self.rebuilds() - earlier
            self.log("one-zone", fault=fault, nodes=zone, t0=t0, t1=now(), served=served, rebuilds=rebuilds)

        self.deal(fault, zone, lambda: getattr(self, fault)(zone, hold))

    def main(self):
        """Loses a zone in each of the four ways, and deals the other faults after every second loss."""
        dice, losses = random.Random(f"{self.run.seed}/faults"), 0
        deck = dice.sample(["kill_zone", "pause_zone", "cut_zone", "empty_zone"], 4)
        self.wait(6)
        if "old_disk" in self.faults:
            self.keep_old_disks()
        if self.run.shape == "set-zones":
            self.set_zones()
        while self.going() and self.recover() and self.going():
            if self.log_disk:
                continue
            self.lose(deck[losses % 4], dice.choice(self.zones()), dice.choice([3, 8, 15]))
            losses += 1
            storms = range(self.run.overlap * (losses % 2 == 0))
            for thread in [rig.background(self.guarded, self.storm, f"{losses}/{i}", 15) for i in storms]:
                thread.join()
