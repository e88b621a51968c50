// Run-time dispatch of vectorized loops, since machines differ in their instruction sets.
#pragma once

#if defined(__x86_64__)
#define TERCET_MULTIVERSION __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define TERCET_MULTIVERSION
#endif
