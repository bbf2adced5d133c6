// An LD_PRELOAD library that counts a peer's writes to the files of its index, for index_writes.rs.
//
// $WRITE_COUNTS names a file of three native 64-bit integers, which all peers increment: the number of
// bytes, of pwrite calls and of fdatasync calls.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static struct {
    _Atomic uint64_t byte_count, write_count, sync_count;
} *counts;

__attribute__((constructor)) static void map_counts(void) {
    int descriptor = open(getenv("WRITE_COUNTS"), O_RDWR);
    counts = mmap(NULL, sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (counts == MAP_FAILED) abort();
    close(descriptor);
}

static int is_index_file(int descriptor) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/index.");
}

#define CALL_NEXT(function, ...) ((typeof(function) *)dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    if (is_index_file(descriptor)) {
        counts->byte_count += length;
        counts->write_count++;
    }
    return CALL_NEXT(pwrite64, descriptor, buffer, length, offset);
}

int fdatasync(int descriptor) {
    counts->sync_count += is_index_file(descriptor);
    return CALL_NEXT(fdatasync, descriptor);
}
