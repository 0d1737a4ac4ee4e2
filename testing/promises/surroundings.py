"""What a cluster's nodes are started with: certificates, a bucket, and the library that spoils clocks and disks."""

import contextlib
import ctypes
import glob
import os
import socket
import subprocess
import time

import rig

SHIM_SOURCE = os.path.dirname(os.path.abspath(__file__)) + "/../faults/shim.c"
SWITCHES = ["clock_offset_seconds", "sync_delay_ms", "syncs_fail", "writes_fail"]  # The first fields of its struct.
BUCKET = ("127.0.0.1", 9000)
CLONE_NEWNET = 0x40000000


def with_tls(flags):
    flags += ["--tls", rig.SCRATCH + "/tls"]
    rig.AUTHORITY.append(rig.SCRATCH + "/tls/authority.pem")


def with_shim(env):
    """Preloads the library into every node, and gives each node that there may ever be a file of switches."""
    library, folder = rig.SCRATCH + "/shim.so", rig.SCRATCH + "/switches"
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, SHIM_SOURCE, "-ldl"], check=True)
    os.mkdir(folder)
    for role in ("gateway", "store", "sequencer", "worker"):
        for number in range(99):
            with open(f"{folder}/{role}-{number}", "wb") as file:
                file.write(bytes(4096))
    env.update(LD_PRELOAD=library, FAULTS_SWITCHES=folder)


def set_switch(node, switch, value):
    with open(f"{rig.SCRATCH}/switches/{node}", "r+b") as file:
        os.pwrite(file.fileno(), value.to_bytes(8, "little", signed=True), 8 * SWITCHES.index(switch))


def with_bucket(flags, env):
    """Keeps the log in a bucket, and returns the process that serves it."""
    os.makedirs(rig.SCRATCH + "/s3/log")
    options = ["--access-key", "key", "--secret-key", "secret", "--host", BUCKET[0], "--port", str(BUCKET[1])]
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    server = subprocess.Popen([os.environ["S3_SERVER"], *options, rig.SCRATCH + "/s3"], **quiet)
    rig.background(offer_bucket_to_nodes)
    env.update(AWS_ENDPOINT=f"http://{BUCKET[0]}:{BUCKET[1]}", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1")
    env.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret")
    flags += ["--bucket", "s3://log/history"]
    nodes = flags.index("--nodes") + 1
    flags[nodes] = str(int(flags[nodes]) - 2)  # There are three stores fewer, and one sequencer more.
    return server


def offer_bucket_to_nodes():
    """Each node has a network of its own, so the bucket's loopback address is relayed into each as it appears."""
    served = set()
    while True:
        for path in glob.glob("/run/netns/*"):
            # A network that is still being set up, or is being removed, is tried again.
            with contextlib.suppress(OSError):
                if (network := os.stat(path).st_ino) not in served:
                    rig.background(relay_all, listen_in(path))
                    served.add(network)
        time.sleep(0.05)


def listen_in(path):
    def enter(network):
        if ctypes.CDLL(None).setns(network.fileno(), CLONE_NEWNET) != 0:
            raise OSError(f"cannot enter {network.name}")

    with open("/proc/thread-self/ns/net") as own, open(path) as other:
        enter(other)
        try:
            return socket.create_server(BUCKET)
        finally:
            enter(own)


def relay_all(listener):
    while True:
        rig.background(relay, listener.accept()[0])


def relay(node):
    with contextlib.suppress(OSError), node, socket.create_connection(BUCKET) as bucket:
        answers = rig.background(copy, bucket, node)
        copy(node, bucket)
        answers.join()


def copy(source, target):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 18):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)
