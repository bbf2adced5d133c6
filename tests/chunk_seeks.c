// An LD_PRELOAD library that delays the reads of chunk files, one at a time, like a spinning disk.
//
// The first read of each file takes $SEEK_MS. With $SEEK_EVERY_READ, later ones do too.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { INODE_SLOT_COUNT = 1 << 24 };

static _Atomic char is_cached[INODE_SLOT_COUNT];
static pthread_mutex_t disk_mutex = PTHREAD_MUTEX_INITIALIZER;

static int is_chunk_file(int descriptor) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/chunks/");
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    struct stat status;
    if (is_chunk_file(descriptor) && fstat(descriptor, &status) == 0) {
        size_t slot = status.st_ino % INODE_SLOT_COUNT;
        if (!is_cached[slot]) {
            pthread_mutex_lock(&disk_mutex);
            if (!is_cached[slot]) usleep(1000 * atoi(getenv("SEEK_MS")));
            is_cached[slot] = !getenv("SEEK_EVERY_READ");
            pthread_mutex_unlock(&disk_mutex);
        }
    }
    return ((typeof(pread64) *)dlsym(RTLD_NEXT, "pread64"))(descriptor, buffer, length, offset);
}
