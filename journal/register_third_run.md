# The register's third run on real machines

## Questions

[Compressed bit sharing](compressed_bit_sharing.md) and [faster kernels](vector_kernels.md) were measured only in plans and on single tasks, and both earlier runs used one seed.

1. Are the new protocols' answers exact at full size, on a new seed, and how long does the night take?
2. Do the kernels raise the speed-up at 10 Gbit/s to 4?

The cluster is that of [the earlier runs](register_rerun.md), which is the smallest that has the design's cores.
