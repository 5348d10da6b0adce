// For LD_PRELOAD. "localhost" and the names that end in ".test" resolve to 127.0.0.1 after 4 s, as behind a silent
// name server. That is longer than every connection timeout.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
  const char *suffix = host ? strrchr(host, '.') : NULL;
  if (host && (strcmp(host, "localhost") == 0 || (suffix && strcmp(suffix, ".test") == 0))) {
    sleep(4);
    if (strcmp(host, "unknown.test") == 0) return EAI_NONAME;
    host = "127.0.0.1";
  }
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
