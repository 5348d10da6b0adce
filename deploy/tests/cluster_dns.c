// For LD_PRELOAD. A name that ends in ".cluster.local" resolves to the address in the file of that name under
// $CLUSTER_DNS_DIRECTORY, and does not exist without that file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
  char path[PATH_MAX], address[16];
  if (host && strstr(host, ".cluster.local")) {
    snprintf(path, sizeof path, "%s/%s", getenv("CLUSTER_DNS_DIRECTORY"), host);
    FILE *file = fopen(path, "re");
    if (!file) return EAI_NONAME;
    host = fgets(address, sizeof address, file);
    fclose(file);
    if (!host) return EAI_AGAIN;
  }
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
