# A fleet of groups under Narayana, on separate machines

## Questions

On one machine, four groups and eight JVMs share 32 cores and one disk, and each connection carries thousands of requests a second. A real fleet has many more pairs of a JVM and a store, so almost nothing is batched. Only separate machines can answer:

1. Do 40 groups hold 30,000 bookings/s, and does the rate grow in proportion to the groups?
2. How does p99 compare with the echo program's on the same machines? The target is 1.5 times.
3. What do the loss of a zone and of a tenth of the JVMs cost?

Ten groups at a quarter of the load come first, to find faults on a small cluster.
