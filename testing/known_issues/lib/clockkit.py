"""A clock that one process sees, and a server with TLS. Taken from core-03."""

import http.client
import os
import ssl
import struct
import subprocess

from rig import BIN, SCRATCH

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *ahead;
__attribute__((constructor)) static void attach(void) { ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    static __typeof__(clock_gettime) *next; if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock, time);
    if (ahead && clock == CLOCK_REALTIME) time->tv_sec += *ahead;
    return result;
}"""
subprocess.run(
    ["cc", "-shared", "-fPIC", "-w", "-x", "c", "-o", SCRATCH + "/clock.so", "-", "-ldl"],
    input=SOURCE,
    text=True,
    check=True,
)
switch = os.open(SCRATCH + "/ahead", os.O_RDWR | os.O_CREAT)


def set_ahead(days):
    os.pwrite(switch, struct.pack("q", days * 86400), 0)


def start():
    return subprocess.Popen(
        [
            BIN,
            "serve",
            "--data",
            SCRATCH + "/data",
            "--http",
            "127.0.0.1:7070",
            "--pg",
            "127.0.0.1:7071",
            "--workers",
            "1",
            "--tls",
            SCRATCH + "/tls",
        ],
        env={**os.environ, "LD_PRELOAD": SCRATCH + "/clock.so", "AHEAD": SCRATCH + "/ahead"},
        stderr=open(SCRATCH + "/log", "a"),
    )


def ask():
    try:
        connection = http.client.HTTPSConnection(
            "127.0.0.1:7070", timeout=5, context=ssl.create_default_context(cafile=SCRATCH + "/tls/authority.pem")
        )
        connection.request("POST", "/v1/sql", "SELECT 1")
        return connection.getresponse().status
    except OSError as error:
        return str(error)[:100]
