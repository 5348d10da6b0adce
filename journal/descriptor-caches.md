# Descriptor caches

A store of 2 TB has about 43,000 segments and 1,500 tables. The caches held at most 8,192 and 256, and every miss went through admission to a blocking thread, even if the bytes were in memory.

Each cache now takes an eighth of the limit on open files, and the unit file raises that limit to 524,288. A miss opens the file on the request thread with `RESOLVE_CACHED`, which
cannot wait for the disk. Linux before 5.12 still uses a thread. Taking descriptors from the connections' half was rejected: it would lower a documented limit, and still fail for a larger store.

Branches of ten uniform reads over 6 million cached rows in 3,600 segments of 1 MiB, for 10 s, with the generator on the same 8-core AMD EPYC VM (sync 0.3 ms):

| Cached descriptors | Before, branches/s | After |
|---|---|---|
| 500 (14%) | 2,970, 2,525, 2,956 | 13,569, 18,711, 15,117 |
| 2,500 (69%) | 6,122 | 15,884, 16,621, 17,177 |

So the inline open gives the whole gain, and the cache's size matters less than the noise. The table cache was not measured separately.
