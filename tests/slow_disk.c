// An LD_PRELOAD library that makes a disk slow, for benchmark_index_disks.py.
//
// $SLOW_DISK_SETTINGS names a file of four native 32-bit integers, which may change at any time:
// the least and the greatest delay of an fsync, and the same for a pread, in milliseconds.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

struct delay_range {
    uint32_t min_ms, max_ms;
};

static const volatile struct {
    struct delay_range sync, read;
} *settings;

__attribute__((constructor)) static void map_settings(void) {
    int descriptor = open(getenv("SLOW_DISK_SETTINGS"), O_RDONLY);
    settings = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, descriptor, 0);
    if (settings == MAP_FAILED) abort();
    close(descriptor);
    srandom(getpid());
}

static void sleep_within(struct delay_range range) {
    if (range.max_ms > range.min_ms) {
        usleep(1000 * (range.min_ms + random() % (range.max_ms - range.min_ms)));
    }
}

#define CALL_NEXT(function, ...) ((typeof(function) *)dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

int fsync(int descriptor) {
    sleep_within(settings->sync);
    return CALL_NEXT(fsync, descriptor);
}

int fdatasync(int descriptor) {
    sleep_within(settings->sync);
    return CALL_NEXT(fdatasync, descriptor);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    sleep_within(settings->read);
    return CALL_NEXT(pread64, descriptor, buffer, length, offset);
}
