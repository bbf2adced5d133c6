// An LD_PRELOAD library that makes a process dial from $SOURCE_ADDRESS, so that a traffic filter on
// loopback can match everything that one peer receives.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family == AF_INET) {
        struct sockaddr_in source = {AF_INET, 0, {inet_addr(getenv("SOURCE_ADDRESS"))}};
        bind(descriptor, (struct sockaddr *)&source, sizeof source);
    }
    return ((typeof(connect) *)dlsym(RTLD_NEXT, "connect"))(descriptor, address, length);
}
