// An LD_PRELOAD library that sends each IPv4 connection to the proxy at 127.0.0.1:$PROXY_PORT. The
// stream starts with the 2 bytes of the original port and the 4 of the original address.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    int (*next_connect)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    int type = 0;
    getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    if (address->sa_family != AF_INET || type != SOCK_STREAM) {
        return next_connect(descriptor, address, length);
    }
    struct sockaddr_in proxy = {
        .sin_family = AF_INET,
        .sin_port = htons(atoi(getenv("PROXY_PORT"))),
        .sin_addr = {htonl(INADDR_LOOPBACK)},
    };
    int flags = fcntl(descriptor, F_GETFL);
    fcntl(descriptor, F_SETFL, flags & ~O_NONBLOCK);
    int result = next_connect(descriptor, (const struct sockaddr *)&proxy, sizeof proxy);
    if (result == 0 && write(descriptor, address->sa_data, 6) != 6) result = -1;
    fcntl(descriptor, F_SETFL, flags);
    return result;
}
