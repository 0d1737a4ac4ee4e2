"""Deals faults that overlap, within what the contract says a cluster survives.

Invariant: at most one disk of the log (a store's or an etcd member's) is empty or old at a time, or the two of one machine. The next
may go only once those nodes report that they have caught up, so a false report shows as lost rows. Any other fault may meet any other.
"""
import os, random, resource, shutil, signal, subprocess, threading, time, traceback
import rig, surroundings
from record import Recorder, call, now
from rig import say

NODE_FAULTS = dict(kill=4, restart=2, pause=3, slow=2, cut=3, cut_one_way=3, empty_disk=2.5, old_disk=2.5, no_files=1)
WIDE_FAULTS = dict(kill_all=1, kill_role=1, pause_all=0.4, partition=1.2, cut_link=2, lossy=0.6)
HARDWARE_FAULTS = dict(wrong_clock=4, slow_disk=1.5, full_disk=1.5, bad_syncs=1)
BUCKET_FAULTS = dict(pause_bucket=1)
WEIGHTS = {**NODE_FAULTS, **WIDE_FAULTS, **HARDWARE_FAULTS, **BUCKET_FAULTS}
TIMED_FAULTS = ["ambush", "long_outage", "old_machine"]
RESHAPES = ["reshard", "replace_store", "upgrade", "rolling_restart", "resize"]
SERVE_FAULTS = ["kill", "restart", "pause", "slow", "empty_disk", "old_disk", "cut", "no_files", "rescale"]
LONG_OUTAGE_S = 70  # Longer than any retention, and than the minute for which history and receipts are kept.
ONE_FAULT_LIMIT_S, RECOVERY_LIMIT_S = 60, 240


def chosen(names):
    """The faults that `--faults` names. `default` is all but the long outage, the wrong clocks and bad disks, and the changes of shape."""
    groups = dict(none=[], default=[*NODE_FAULTS, *WIDE_FAULTS, *BUCKET_FAULTS, "ambush", "old_machine"], hardware=list(HARDWARE_FAULTS), reshape=RESHAPES,
                  all=[*WEIGHTS, *TIMED_FAULTS, *RESHAPES, "rescale"])
    faults = [fault for name in names.replace("-", "_").split(",") for fault in groups.get(name, [name])]
    assert set(faults) <= set(groups["all"]), f"the faults are {', '.join(groups['all'])}"
    return faults


class Nemesis:
    """What is common to one server and a cluster."""

    def __init__(self, run, engine):
        self.run, self.engine, self.faults = run, engine, chosen(run.faults)
        self.log = Recorder(run.history, "nemesis").log
        self.lock, self.busy, self.ended_by_us, self.peaks = threading.Lock(), set(), set(), {}
        self.may_exit, self.reshaping, self.rules, self.beat = set(), False, 0, 0
        rig.background(self.watch)

    def going(self): return not self.run.stop.value
    def wait(self, seconds): rig.until(lambda: not self.going(), seconds)
    def duration(self, dice): return dice.choice([dice.uniform(0.1, 1), dice.uniform(1, 5), dice.uniform(1, 5), dice.uniform(5, 14)])

    def watch(self):
        """Records each process's peak memory, and the end of any that we did not end."""
        living = {}
        while True:
            for name, pid in self.pids().items():
                if pid and rig.alive(pid):
                    living[pid] = name
                    used = rig.memory_mib(pid)
                    if used > self.peaks.get(name, (0, 0))[0]: self.peaks[name] = (used, now())
            for pid in [pid for pid in living if not rig.alive(pid)]:
                name = living.pop(pid)
                if pid not in self.ended_by_us: self.log("exit", node=name, t0=now(), reshaping=self.reshaping, starved=pid in self.may_exit, tail=self.tail(name))
            time.sleep(0.05)

    def signal(self, name, number):
        pid = self.pids().get(name)
        if not pid or not rig.alive(pid): return
        if number in (signal.SIGKILL, signal.SIGTERM): self.ended_by_us.add(pid)
        try: os.kill(pid, number)
        except OSError: pass

    def end(self, *names):
        pids = self.pids()
        for name in names: self.signal(name, signal.SIGKILL)

        def has_threads(name):
            try: return len(os.listdir(f"/proc/{pids.get(name)}/task")) > 1
            except OSError: return False  # It has gone.
        rig.until(lambda: not any(map(has_threads, names)), 20, 0.02)

    def deal(self, fault, nodes, action):
        t0 = now()
        say(fault.replace("_", "-"), *nodes[:6])
        self.log("fault-begun", fault=fault, nodes=nodes, t0=t0)
        action()
        self.log("fault", fault=fault, nodes=nodes, t0=t0, t1=now())

    def kill(self, node, dice, hold): self.end(node); hold(); self.start(node)
    def pause(self, node, dice, hold): self.signal(node, signal.SIGSTOP); hold(); self.signal(node, signal.SIGCONT)

    def restart(self, node, dice, hold):
        pid = self.pids().get(node)
        self.signal(node, signal.SIGTERM)
        rig.until(lambda: not rig.alive(pid), 10, 0.02)
        self.end(node); self.start(node)

    def slow(self, node, dice, hold):
        """Lets the node run for a tenth of the time."""
        over, period = [], dice.choice([0.05, 0.2, 1])
        def cycle():
            while not over:
                self.signal(node, signal.SIGSTOP); time.sleep(period * 0.9)
                self.signal(node, signal.SIGCONT); time.sleep(period * 0.1)
        thread = rig.background(cycle)
        hold(); over.append(True); thread.join()

    def no_files(self, node, dice, hold):
        """Leaves the node unable to open a file or a connection. It may exit for that, as it may for any trouble with its disk."""
        pid = self.pids().get(node)
        try:
            limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
            self.may_exit.add(pid)
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            hold()
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        except (OSError, TypeError): pass
        time.sleep(0.5)
        if not rig.alive(pid): self.start(node)

    def drop_packets(self, rules, hold):
        """`rules` gives the rules for input and for output in each network namespace."""
        with self.lock: self.rules += 1; table = f"inet fault{self.rules}"
        nft = lambda space, text: subprocess.run((["ip", "netns", "exec", space] if space else []) + ["nft", "-f", "-"], input=text, text=True, capture_output=True)
        for space, hooks in rules.items():
            chains = "".join(f"chain {hook}_chain {{ type filter hook {hook} priority 0; {rule} drop; }}\n" for hook, rule in hooks.items())
            done = nft(space, f"table {table} {{\n{chains}}}\n")
            assert done.returncode == 0 or self.reshaping, done.stderr
        hold()
        for space in rules: nft(space, f"delete table {table}\n")

    def serves(self):
        """Whether some gateway takes a batch, and then answers a read, which must include it."""
        self.beat += 1
        for gateway in self.run.gateways:
            sent = call(gateway, "POST", "/v1/tables/beats/rows", "id,n\n" + f"1,{self.beat}\n" * 500, {"Content-Type": "text/csv"}, 5, self.run.token)
            if sent["status"] == 200 and call(gateway, "GET", "/v1/views/v_beats", timeout=5, token=self.run.token)["status"] == 200: return True
        return False

    def await_definition(self, dice, limit):
        """Returns True a moment after a client has sent an alteration, which is then being committed or taken up."""
        sent = self.run.definitions_sent.value
        if not rig.until(lambda: self.run.definitions_sent.value != sent or not self.going(), limit, 0.002) or not self.going(): return False
        time.sleep(dice.choice([dice.uniform(0, 0.03), dice.uniform(0, 0.2), dice.uniform(0, 2)]))
        return True

    def guarded(self, function, *args):
        try: function(*args)
        except Exception: self.log("checker-error", text=traceback.format_exc())

    def finish(self): self.log("memory", peaks=self.peaks)


class ServeNemesis(Nemesis):
    """One server has one disk, so only its checkpoints, which may be computed again, are emptied or rolled back."""

    def pids(self): return {"serve": self.engine.process.pid}
    def tail(self, name): return self.engine.tail(12)
    def logs(self): return [self.engine.log]
    def start(self, node): self.engine.process.wait(); self.engine.start(wait=0.2)
    def cut(self, node, dice, hold): self.drop_packets({None: {"input": f"tcp {dice.choice(['dport', 'sport'])} {{ 7070, 7071 }}"}}, hold)

    def empty_disk(self, node, dice, hold):
        self.end(node); shutil.rmtree(self.engine.dir + "/checkpoints", ignore_errors=True); self.start(node)

    def old_disk(self, node, dice, hold):
        folder, copy = self.engine.dir + "/checkpoints", self.engine.dir + ".old"
        self.end(node)
        if os.path.exists(copy): shutil.rmtree(folder, ignore_errors=True); os.rename(copy, folder)
        else: subprocess.run(["cp", "-a", folder, copy], capture_output=True)
        self.start(node)

    def rescale(self, node, dice, hold):
        """Starts again with another number of workers, among which the checkpoint's state must be divided anew."""
        command = self.engine.command
        at = command.index("--workers") + 1
        command[at] = dice.choice([workers for workers in "1235" if workers != command[at]])
        dice.choice([self.kill, self.restart])(node, dice, lambda: None)

    def main(self):
        dice, faults = random.Random(f"{self.run.seed}/faults"), [fault for fault in self.faults if fault in SERVE_FAULTS]
        while self.going():
            self.wait(dice.choice([dice.uniform(0.2, 2), dice.uniform(5, 20), dice.uniform(5, 20)]))
            if not self.engine.running(): self.start("serve")
            if not faults or not self.going(): continue
            fault, seconds = dice.choice(faults), self.duration(dice)
            if "long_outage" in self.faults and dice.random() < 0.1: self.deal("long_outage", ["serve"], lambda: self.kill("serve", dice, lambda: self.wait(LONG_OUTAGE_S)))
            if "ambush" in self.faults and dice.random() < 0.5: self.await_definition(dice, 10)
            self.deal(fault, ["serve"], lambda: getattr(self, fault)("serve", dice, lambda: self.wait(seconds)))

    def recover(self):
        t0 = now()
        if not self.engine.running(): self.start("serve")
        self.log("recovery", t0=t0, recovered=rig.until(self.serves, RECOVERY_LIMIT_S, 0.5), t1=now(), detail=self.tail("serve")[-600:])


class ClusterNemesis(Nemesis):
    def __init__(self, run, engine):
        self.log_disk, self.stores_made, self.deck = None, 3, []
        self.witness, self.spoiled = "sequencer" if run.bucket else "store", {"clock": threading.Lock(), "disk": threading.Lock()}
        super().__init__(run, engine)
        self.faults = [fault for fault in self.faults if fault != ("replace_store" if run.bucket else "pause_bucket")]

    def pids(self): return self.engine.pids()
    def nodes(self): return {node["name"]: node for node in self.engine.info()["nodes"]}
    def logs(self): return [f"{self.engine.dir}/{name}" for name in os.listdir(self.engine.dir) if name.endswith(".log") and not name.startswith("etcd")]
    def tail(self, name): return subprocess.run(["tail", "-n", "8", f"{self.engine.dir}/{name}.log"], capture_output=True, text=True, errors="replace").stdout[-2500:]

    def start(self, node):
        """Starts a node, and does not wait for it to catch up."""
        for _ in range(5):
            before = self.pids().get(node)
            if node not in self.pids() or (before and rig.alive(before) and before not in self.ended_by_us): return
            command = subprocess.Popen([rig.BIN, "cluster", "start", self.engine.dir, node], env=self.engine.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            rig.until(lambda: command.poll() is not None or self.pids().get(node) != before, 30, 0.02)
            time.sleep(0.1); command.kill(); command.wait()

    def caught_up(self, node):
        try: return subprocess.run([rig.BIN, "node", node, "--config", self.engine.dir + "/cluster.toml", "--check"], capture_output=True, timeout=20).returncode == 0
        except subprocess.TimeoutExpired: return False

    def addresses(self, names): return "{ %s }" % ", ".join(node["address"] for name, node in self.nodes().items() if name in names)
    def others(self, *names): return [name for name in self.pids() if name not in names]

    def cut_between(self, some, others, hooks, hold, condition=""):
        nodes, peers = self.nodes(), self.addresses(others)
        if peers == "{  }": return
        rules = {"input": f"ip saddr {peers} {condition}", "output": f"ip daddr {peers} {condition}"}
        self.drop_packets({nodes[name]["netns"]: {hook: rules[hook] for hook in hooks} for name in some if name in nodes}, hold)

    # Clients still reach a gateway that is cut off, so that it has the chance to answer from the past.
    def cut(self, node, dice, hold): self.cut_between([node], self.others(node), ["input", "output"], hold)
    def cut_one_way(self, node, dice, hold): self.cut_between([node], self.others(node), [dice.choice(["input", "output"])], hold)

    def switched(self, node, switch, value, hold):
        self.log("switch", node=node, switch=switch, value=value, t0=now())
        surroundings.set_switch(node, switch, value); hold(); surroundings.set_switch(node, switch, 0)

    def wrong_clock(self, node, dice, hold):
        def held():
            if dice.random() < 0.4: self.end(node); self.start(node)
            hold()
        self.switched(node, "clock_offset_seconds", dice.choice([-1, 1]) * dice.choice([3, 8, 45, 600, 3600, 86400, 400 * 86400]), held)
        self.wait(5)  # The witnesses must have heard that this clock is right again before another goes wrong.

    def failing_disk(self, node, switch, hold):
        """A node may exit when it cannot trust its disk, but not by a panic."""
        self.may_exit.add(self.pids().get(node))
        self.switched(node, switch, 1, hold)

    def slow_disk(self, node, dice, hold): self.switched(node, "sync_delay_ms", dice.choice([50, 300, 2000]), hold)
    def bad_syncs(self, node, dice, hold): self.failing_disk(node, "syncs_fail", hold)
    def full_disk(self, node, dice, hold): self.failing_disk(node, "writes_fail", hold)

    def spoil_hardware(self, fault, dice, hold):
        """One node at a time has a wrong clock, and one a bad disk. etcd does not call the C library, so it is spared."""
        turn = self.spoiled["clock" if fault == "wrong_clock" else "disk"]
        if not turn.acquire(blocking=False): return
        nodes = self.take([dice.choice([node for node in self.pids() if not node.startswith("etcd")])])
        try:
            if nodes: self.deal(fault, nodes, lambda: getattr(self, fault)(nodes[0], dice, hold))
        finally:
            with self.lock: self.busy.difference_update(nodes)
            turn.release()

    def pause_bucket(self, hold):
        self.run.bucket_server.send_signal(signal.SIGSTOP); hold(); self.run.bucket_server.send_signal(signal.SIGCONT)

    def change_disk(self, node, dice, hold, old):
        folder = f"{self.engine.dir}/{node}"
        copy, is_log = folder + ".old", node.startswith((self.witness, "etcd"))
        with self.lock:
            allowed = not self.reshaping and not (old and not os.path.exists(copy)) and not (is_log and self.log_disk)
            if allowed and is_log: self.log_disk = node
        self.end(node)
        if allowed:
            shutil.rmtree(folder)
            os.rename(copy, folder) if old else os.mkdir(folder, 0o700)
            self.log("disk", node=node, old=old, t0=now())
        elif not os.path.exists(copy) and not self.reshaping: subprocess.run(["cp", "-a", folder, copy], check=True)
        hold(); self.start(node)
        if allowed and is_log: rig.background(self.await_disk, node)

    def await_disk(self, *nodes):
        for node in nodes:
            while node in self.pids() and not self.caught_up(node): time.sleep(0.5)
        self.log_disk = None

    def empty_disk(self, node, dice, hold): self.change_disk(node, dice, hold, old=False)
    def old_disk(self, node, dice, hold): self.change_disk(node, dice, hold, old=True)

    def old_machine(self, dice):
        """A store and an etcd member return with old disks together. A second pair has missed the same ticks, and the third starts late."""
        with self.lock:
            if self.log_disk: return
            self.log_disk = "a machine"
        old, lagging, late = dice.sample(list(zip(self.engine.names(self.witness), self.engine.names("etcd"))), 3)
        folders = {node: f"{self.engine.dir}/{node}" for node in old}
        restarted = [*old, *lagging] + self.engine.names("sequencer") * (dice.random() < 0.5 and not self.run.bucket)
        def action():
            for node in old: self.signal(node, signal.SIGSTOP)
            time.sleep(0.05)
            for folder in folders.values(): subprocess.run(["cp", "-a", folder, folder + ".machine"], check=True)
            for node in old: self.signal(node, signal.SIGCONT)
            self.end(*lagging)
            for _ in range(3): rig.until(self.serves, 10, 0.3)
            self.end(*restarted, *late)
            for node, folder in folders.items():
                shutil.rmtree(folder); os.rename(folder + ".machine", folder)
                self.log("disk", node=node, old=True, t0=now())
            for node in restarted: self.start(node)
            self.wait(dice.uniform(5, 12))
            for node in late: self.start(node)
        self.deal("old_machine", list(old), action)
        rig.background(self.await_disk, *old)

    def keep_old_disks(self):
        """Copies the disks while their nodes stand still, as a snapshot of the machines would."""
        for node in self.pids():
            if node.startswith((self.witness, "etcd", "worker")):
                self.signal(node, signal.SIGSTOP); time.sleep(0.05)
                subprocess.run(["cp", "-a", f"{self.engine.dir}/{node}", f"{self.engine.dir}/{node}.old"], capture_output=True)
                self.signal(node, signal.SIGCONT)

    def take(self, names):
        with self.lock:
            free = [name for name in names if name not in self.busy]
            self.busy.update(free)
            return free

    def pick(self, dice):
        role = dice.choice(["worker", "worker", "worker", self.witness, self.witness, "sequencer", "sequencer", "etcd", "gateway"])
        return dice.choice(self.engine.names(role))

    def one(self, dice, faults):
        """Deals one fault and heals it."""
        fault = dice.choices(faults, [WEIGHTS[fault] for fault in faults])[0]
        seconds = self.duration(dice)
        hold, everyone = lambda: self.wait(seconds), list(self.pids())
        if fault in ("partition", "cut_link", "lossy"):
            some = dice.sample(everyone, len(everyone) // 3) if fault == "partition" else [self.pick(dice)]
            others = self.others(*some) if fault != "cut_link" else [name for name in {self.pick(dice), self.pick(dice)} if name not in some]
            hooks = dice.choice([["input", "output"], ["input", "output"], ["input"], ["output"]])
            return self.deal(fault, some + (["from", *others] if fault == "cut_link" else []),
                             lambda: self.cut_between(some, others, hooks, hold, "numgen random mod 100 < 25" if fault == "lossy" else ""))
        if fault in HARDWARE_FAULTS: return self.spoil_hardware(fault, dice, hold)
        if fault == "pause_bucket": return self.deal(fault, [], lambda: self.pause_bucket(hold))
        if fault == "kill_all": return self.kill_some(fault, everyone, dice, seconds)
        if fault == "kill_role": return self.kill_some(fault, self.engine.names(self.pick(dice).split("-")[0]), dice, seconds)
        nodes = self.take(everyone if fault == "pause_all" else [self.pick(dice)])
        def pause_many():
            for node in nodes: self.signal(node, signal.SIGSTOP)
            hold()
            for node in nodes: self.signal(node, signal.SIGCONT)
        try:
            if nodes: self.deal(fault, nodes, pause_many if fault == "pause_all" else lambda: getattr(self, fault)(nodes[0], dice, hold))
        finally:
            with self.lock: self.busy.difference_update(nodes)

    def kill_everything(self, dice):
        """Kills every node at once, whatever else is going on, and sometimes loses a disk too."""
        nodes = self.take(list(self.pids()))
        def action():
            self.end(*nodes)
            if "empty_disk" in self.faults: self.empty_disk(dice.choice(self.engine.names(self.witness)), dice, lambda: self.wait(1))
            for node in dice.sample(nodes, len(nodes)): self.start(node)
        self.deal("kill_all", nodes, action)
        with self.lock: self.busy.difference_update(nodes)

    def storm(self, name, seconds):
        dice, end = random.Random(f"{self.run.seed}/{name}"), time.monotonic() + seconds
        faults = [fault for fault in self.faults if fault in WEIGHTS]
        while self.going() and time.monotonic() < end:
            self.wait(dice.uniform(0.5, 7))
            if faults and self.going(): self.one(dice, faults)
            for node in self.take(self.engine.dead()):
                self.start(node)
                with self.lock: self.busy.discard(node)

    def ambushes(self, name, seconds):
        """Kills some or all of one role's nodes just after an alteration was sent."""
        dice, end = random.Random(f"{self.run.seed}/{name}"), time.monotonic() + seconds
        while self.await_definition(dice, end - time.monotonic()):
            names = self.engine.names(dice.choice(["worker", "worker", "gateway", "sequencer"]))
            self.kill_some("ambush", dice.sample(names, dice.choice([1, len(names) // 2, len(names)])), dice, dice.uniform(0, 1))
            self.wait(dice.uniform(2, 10))

    def kill_some(self, fault, names, dice, seconds):
        nodes = self.take(names)
        def action():
            self.end(*nodes); self.wait(seconds)
            for node in dice.sample(nodes, len(nodes)): self.start(node)
        if nodes: self.deal(fault, nodes, action)
        with self.lock: self.busy.difference_update(nodes)

    def reshape(self, dice):
        """Changes the cluster's shape amid the faults. A command that fails is run again, as the manual says."""
        fault, stores = dice.choice([fault for fault in self.faults if fault in RESHAPES]), self.engine.names("store")
        shards = int(next((line.split("=")[1] for line in open(self.engine.dir + "/cluster.toml") if line.startswith("shards")), 1))
        if fault == "upgrade":  # To a copy of the program under another name, and back.
            self.program = rig.BIN if getattr(self, "program", rig.BIN) != rig.BIN else self.other_program()
        command = {"reshard": ["reshard", "--shards", str(dice.choice([n for n in (1, 2, 3) if n != shards]))], "upgrade": ["upgrade"], "rolling_restart": ["restart"],
                   "resize": ["resize", "--nodes", str(len(self.pids()) + (shards if len(self.engine.names("worker")) <= 2 * shards else -shards))],
                   "replace_store": ["replace-store", dice.choice(stores or [None]), next(f"store-{n}" for n in range(self.stores_made, 99))]}[fault]
        self.stores_made += fault == "replace_store"
        def action():
            end, failures = time.monotonic() + 2 * RECOVERY_LIMIT_S, []
            while time.monotonic() < end:
                try: done = subprocess.run([getattr(self, "program", rig.BIN), "cluster", command[0], self.engine.dir, *command[1:]], capture_output=True, text=True,
                                           env=self.engine.env, timeout=dice.choice([dice.uniform(1, 10), 90]))
                except subprocess.TimeoutExpired as late: done = subprocess.CompletedProcess([], 124, "", (late.stderr or b"").decode())
                if done.returncode == 0: break
                failures.append(done.stderr[-400:]); time.sleep(1)
            self.log("reshape", command=command, finished=done.returncode == 0, failures=failures[-3:], t1=now())
        self.deal(fault, command[1:], action)

    def other_program(self):
        path = rig.SCRATCH + "/deltaflow-next"
        if not os.path.exists(path): shutil.copy(rig.BIN, path)
        return path

    def recover(self):
        """With every fault healed, all nodes must catch up and the cluster must serve. A node that has exited is started, as a supervisor would."""
        t0, status = now(), []
        def well():
            for node in self.engine.dead(): self.start(node)
            status[:] = [self.engine.command("status", timeout=30)]
            if status[0].returncode != 0 and now() - t0 > 20_000:  # `up` restarts an etcd member that cannot follow the others.
                for node in self.engine.names("etcd"): self.engine.command("start", node, timeout=3)
            return status[0].returncode == 0 and self.serves()
        recovered = rig.until(well, RECOVERY_LIMIT_S, 0.5)
        self.log("recovery", t0=t0, recovered=recovered, t1=now(), detail="" if recovered else (status[0].stdout + status[0].stderr)[-2500:])
        return recovered

    def alone(self, dice):
        """One fault in a cluster that has caught up. It is held until the cluster has served under it."""
        faults = [fault for fault in ("kill", "pause", "cut", "cut_one_way", "slow", "wrong_clock", "slow_disk", "full_disk") if fault in self.faults]
        if not faults: return self.wait(1)
        if not self.deck:  # Every role meets every fault in turn. A fault that hits a standby proves little, so both sequencers get it.
            self.deck = [(fault, role) for fault in faults for role in ("worker", self.witness, "etcd", "gateway", "sequencer-0", "sequencer-1")
                         if role != "etcd" or fault not in HARDWARE_FAULTS]
            dice.shuffle(self.deck)
        fault, role = self.deck.pop()
        node, seconds = dice.choice(self.engine.names(role)), dice.choice([3, 3, 8, 20])
        def hold():
            time.sleep(seconds)
            t0 = now()
            self.log("one-fault", fault=fault, node=node, t0=t0, served=rig.until(self.serves, ONE_FAULT_LIMIT_S, 0.3), t1=now(), dead=self.engine.dead())
        self.deal(fault, [node], lambda: getattr(self, fault)(node, dice, hold))

    def main(self):
        dice, rounds = random.Random(f"{self.run.seed}/faults"), 0
        self.wait(6)
        if "old_disk" in self.faults: self.keep_old_disks()
        while self.going():
            rounds += 1
            self.reshaping = bool(set(self.faults) & set(RESHAPES)) and rounds % 3 != 0
            threads = [rig.background(self.guarded, self.storm, f"{rounds}/{i}", dice.uniform(20, 35)) for i in range(max(self.run.overlap - self.reshaping, 0))]
            if "ambush" in self.faults and self.run.overlap: threads.append(rig.background(self.guarded, self.ambushes, f"{rounds}/ambush", 25))
            if "long_outage" in self.faults and rounds % 3 == 0:
                self.kill_some("long_outage", dice.choice([list(self.pids()), self.engine.names("worker"), self.engine.names("worker")[::2], [self.pick(dice)]]), dice, LONG_OUTAGE_S)
            if self.reshaping: self.reshape(dice)
            for thread in threads: thread.join()
            time.sleep(0.2); self.reshaping = False
            if self.going() and "kill_all" in self.faults and self.run.overlap and rounds % 3 == 2: self.kill_everything(dice)
            if self.going() and self.recover() and self.going(): self.alone(dice)
            if "old_machine" in self.faults and self.run.overlap and rounds % 2 and self.going() and self.recover(): self.old_machine(dice)
