"""A disk that fails chosen calls on chosen files for a while. It is a small library that is preloaded into the nodes."""

import errno
import mmap
import struct
import subprocess

from rig import SCRATCH

PREAD, READ, WRITE, SYNC, OPEN, RENAME, UNLINK, LIST, FLIP, DROP = (1 << bit for bit in range(10))

SOURCE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile struct { int64_t calls, error, per_mille, left, hits; char within[200], part[56]; } *fault;
#define NEXT(name) static __typeof__(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name)
__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("DISK_FAULT");
    int file = path ? open(path, O_RDWR) : -1;
    if (file >= 0) { fault = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); close(file); }
}
static int strikes(int call, const char *path) {
    if (!fault || !(fault->calls & call) || fault->left <= 0) return 0;
    if (!strstr(path, (char *)fault->within) || !strstr(path, (char *)fault->part) || strstr(path, ".log")) return 0;
    struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now);
    if ((now.tv_nsec * 2654435761u >> 12) % 1000 >= fault->per_mille) return 0;
    if (__sync_fetch_and_sub(&fault->left, 1) <= 0) return 0;
    __sync_fetch_and_add(&fault->hits, 1);
    errno = fault->error;
    return 1;
}
static int strikes_file(int call, int file) {
    if (!fault || !(fault->calls & call)) return 0;
    char link[64], path[1024] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strikes(call, path);
}
static ssize_t flipped(int file, char *bytes, ssize_t got) {
    if (got > 0 && strikes_file(256, file)) bytes[random() % got] ^= 1 << random() % 8;
    return got;
}
ssize_t pread64(int f, void *b, size_t n, off64_t at) { NEXT(pread64); return strikes_file(1, f) ? -1 : flipped(f, b, next(f, b, n, at)); }
ssize_t read(int f, void *b, size_t n) { NEXT(read); return strikes_file(2, f) ? -1 : flipped(f, b, next(f, b, n)); }
ssize_t write(int f, const void *b, size_t n) { NEXT(write); return strikes_file(4, f) ? -1 : strikes_file(512, f) ? n : next(f, b, n); }
ssize_t pwrite64(int f, const void *b, size_t n, off64_t at) { NEXT(pwrite64); return strikes_file(4, f) ? -1 : strikes_file(512, f) ? n : next(f, b, n, at); }
int fsync(int f) { NEXT(fsync); return strikes_file(8, f) ? -1 : next(f); }
int fdatasync(int f) { NEXT(fdatasync); return strikes_file(8, f) ? -1 : next(f); }
int open64(const char *path, int flags, ...) {
    NEXT(open64); va_list more; va_start(more, flags); int mode = va_arg(more, int); va_end(more);
    return strikes(16, path) ? -1 : next(path, flags, mode);
}
int rename(const char *from, const char *to) { NEXT(rename); return strikes(32, to) ? -1 : next(from, to); }
int unlink(const char *path) { NEXT(unlink); return strikes(64, path) ? -1 : next(path); }
DIR *opendir(const char *path) { NEXT(opendir); return strikes(128, path) ? 0 : next(path); }
"""


class FaultyDisk:
    """Give `env` to the processes. `fail` then says which calls fail, on the files under one folder."""

    def __init__(self):
        library, switches = SCRATCH + "/fault.so", SCRATCH + "/fault"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O1", "-w", "-x", "c", "-o", library, "-", "-ldl"],
            input=SOURCE,
            text=True,
            check=True,
        )
        with open(switches, "w+b") as file:
            file.truncate(4096)
            self.switches = mmap.mmap(file.fileno(), 4096)
        self.env = {"LD_PRELOAD": library, "DISK_FAULT": switches}

    def fail(self, calls, folder, part="", error=errno.EIO, per_mille=1000, times=1 << 60):
        self.heal()
        self.switches[8:296] = struct.pack("4q200s56s", error, per_mille, times, 0, folder.encode(), part.encode())
        self.switches[:8] = struct.pack("q", calls)

    def heal(self):
        self.switches[:8] = bytes(8)

    def hits(self):
        return struct.unpack("q", self.switches[32:40])[0]
