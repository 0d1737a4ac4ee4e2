// Preloaded into every node, to give it a wrong clock or a bad disk while it runs.
//
// Each node maps the file of its own name in $FAULTS_SWITCHES, which src/system/shim.rs writes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct switches {
    int64_t clock_offset_seconds, sync_delay_ms, syncs_fail, writes_fail, syncs_lie, delayed_syncs, blob_read_error;
};

static const struct switches all_off;
static const volatile struct switches *switches = &all_off;

// Declares `real`, the function that `name` would have been without us.
#define REAL(name)                 \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_switches(int argc, char **argv) {
    const char *folder = getenv("FAULTS_SWITCHES");
    if (!folder || argc < 3) return;
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", folder, strcmp(argv[1], "node") == 0 ? argv[2] : argv[1]);
    int file = open(path, O_RDONLY);
    if (file < 0) return;
    void *mapped = mmap(NULL, sizeof all_off, PROT_READ, MAP_SHARED, file, 0);
    if (mapped != MAP_FAILED) switches = mapped;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    REAL(clock_gettime);
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += switches->clock_offset_seconds;
    return result;
}

// As `Syncs` in src/system/shim.rs.
enum { ALL, OF_TICKS, OF_ROWS, OF_FOLDERS };

static int kind_of_sync(int file) {
    struct stat status;
    if (!fstat(file, &status) && S_ISDIR(status.st_mode)) return OF_FOLDERS;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0) return OF_ROWS;
    return strstr(path, "/ticks/") || strstr(path, "/witness/") ? OF_TICKS : OF_ROWS;
}

static int sync_fails(int file) {
    int64_t delay_ms = switches->sync_delay_ms, delayed = switches->delayed_syncs;
    if (delay_ms && (delayed == ALL || delayed == kind_of_sync(file))) usleep(delay_ms * 1000);
    if (switches->syncs_fail) errno = EIO;
    return switches->syncs_fail;
}

int fsync(int file) {
    REAL(fsync);
    if (switches->syncs_lie) return 0;
    return sync_fails(file) ? -1 : real(file);
}

int fdatasync(int file) {
    REAL(fdatasync);
    if (switches->syncs_lie) return 0;
    return sync_fails(file) ? -1 : real(file);
}

// Sockets and the node's own log go on working.
static int write_fails(int file) {
    struct stat status;
    if (!switches->writes_fail || file <= STDERR_FILENO || fstat(file, &status) || !S_ISREG(status.st_mode)) return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t length) {
    REAL(write);
    return write_fails(file) ? -1 : real(file, bytes, length);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    REAL(writev);
    return write_fails(file) ? -1 : real(file, parts, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    REAL(pwrite64);
    return write_fails(file) ? -1 : real(file, bytes, length, offset);
}

// Only a store's blobs are unreadable. The switch holds the error number.
ssize_t read(int file, void *bytes, size_t length) {
    REAL(read);
    int error = switches->blob_read_error;
    if (!error) return real(file, bytes, length);
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/blobs/")) return real(file, bytes, length);
    errno = error;
    return -1;
}
