// Usage: fail_system_call DIRECTORY N PROGRAM...
//
// Runs PROGRAM, and fails with EIO its Nth system call on a path or a descriptor below DIRECTORY. It
// prints that call to standard error. strace would count the calls of each thread separately.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define NOTIFY(name)                                       \
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##name, 0, 1), \
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)

static int listener;
static sem_t has_listener;

// The filter applies to this thread and its children, and so not to the main thread.
static void *run_program(void *argv) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        NOTIFY(openat), NOTIFY(statx), NOTIFY(newfstatat), NOTIFY(fstat), NOTIFY(fstatfs),
        NOTIFY(getdents64), NOTIFY(readlinkat), NOTIFY(read), NOTIFY(pread64), NOTIFY(lseek),
        NOTIFY(write), NOTIFY(writev), NOTIFY(pwrite64), NOTIFY(fsync), NOTIFY(fdatasync),
        NOTIFY(mkdirat), NOTIFY(linkat), NOTIFY(symlinkat), NOTIFY(renameat), NOTIFY(renameat2),
        NOTIFY(unlinkat), NOTIFY(fchmod), NOTIFY(utimensat), NOTIFY(fgetxattr), NOTIFY(fsetxattr),
#ifdef SYS_open
        NOTIFY(open), NOTIFY(mkdir), NOTIFY(readlink),
#endif
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
    if (listener < 0) abort();
    sem_post(&has_listener);
    if (fork() == 0) {
        execv(*(char **)argv, argv);
        abort();
    }
    int status;
    wait(&status);
    _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

// Copies to `path` the path that `argument` of `thread` points to, or that of the descriptor `argument`.
static void read_path(int thread, unsigned long argument, char path[PATH_MAX]) {
    char name[64];
    memset(path, 0, PATH_MAX);
    if (argument < 1 << 16) {
        snprintf(name, sizeof name, "/proc/%d/fd/%lu", thread, argument);
        if (readlink(name, path, PATH_MAX - 1) < 0) *path = 0;
    } else {
        snprintf(name, sizeof name, "/proc/%d/mem", thread);
        int memory = open(name, O_RDONLY);
        if (pread(memory, path, PATH_MAX - 1, argument) < 0) *path = 0;
        close(memory);
    }
}

int main(int argc, char **argv) {
    if (argc < 4) abort();
    int remaining_count = atoi(argv[2]);
    pthread_t thread;
    sem_init(&has_listener, 0, 0);
    pthread_create(&thread, NULL, run_program, argv + 3);
    sem_wait(&has_listener);
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) continue;
        struct seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        int index = call.data.nr == SYS_linkat      ? 2
                    : call.data.nr == SYS_symlinkat ? 1
                                                    : (int)call.data.args[0] == AT_FDCWD;
        char path[PATH_MAX];
        read_path(call.pid, call.data.args[index], path);
        if (strncmp(path, argv[1], strlen(argv[1])) == 0 && --remaining_count == 0) {
            fprintf(stderr, "injected EIO into system call %d on %s\n", call.data.nr, path);
            reply = (struct seccomp_notif_resp){.id = call.id, .error = -EIO};
        }
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
    }
}
