// Stands in for a name server: "member.test" has the addresses 127.0.0.2 and
// 127.0.0.1, in this order.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char *name, const char *service,
                const struct addrinfo *hints, struct addrinfo **result) {
  __typeof__(getaddrinfo) *look_up = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "member.test") != 0)
    return look_up(name, service, hints, result);
  int status = look_up("127.0.0.2", service, hints, result);
  if (status != 0)
    return status;
  struct addrinfo *last = *result;
  while (last->ai_next)
    last = last->ai_next;
  return look_up("127.0.0.1", service, hints, &last->ai_next);
}
