// What the cache misses of one authorization cost under each layout of 80 million accounts, with even access.
// cc -O2 layouts.c -o layouts && ./layouts
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
typedef uint64_t u64;
static u64 now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
static u64 mix(u64 x) { x *= 0x9e3779b97f4a7c15; x ^= x >> 32; return x * 0xd6e8feb86659fd93; }
static u64 below(u64 x, u64 n) { return (unsigned __int128)x * n >> 64; }
static u64 *lines(u64 n) {
  u64 *p = mmap(0, (n * 64 | 0x1fffff) + 1, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(p, n * 64, MADV_HUGEPAGE);
  return memset(p, 0, n * 64);
}
int main(void) {
  u64 A = 80000000, N = 1 << 22, *rows = lines(A), *index = lines(A / 8), seed = 1;
  const char *names[] = {"one line", "two adjacent lines", "index, then row", "tags, then a row in the same KiB"};
  for (int round = 0; round < 2; round++) for (u64 B = 64; B <= 256; B *= 2) for (int mode = 0; mode < 4; mode++) {
    u64 start = now(), h[256], *at[256];
    for (u64 i = 0; i < N; i += B) {
      for (u64 j = 0; j < B; j++) h[j] = mix(seed++);
      if (mode < 2) for (u64 j = 0; j < B; j++) at[j] = rows + below(h[j], A * 3 / 8) * 16;
      else if (mode == 3) {
        for (u64 j = 0; j < B; j++) __builtin_prefetch(at[j] = rows + below(h[j], A / 16) * 128);
        for (u64 j = 0; j < B; j++) at[j] += 8 + 5 * ((at[j][2] + h[j]) % 16);
      } else {
        for (u64 j = 0; j < B; j++) __builtin_prefetch(index + below(h[j], A / 8) * 8);
        for (u64 j = 0; j < B; j++) at[j] = rows + (below(mix(h[j]), A) + index[below(h[j], A / 8) * 8]) * 8;
      }
      for (u64 j = 0; j < B; j++) { __builtin_prefetch(at[j]); if (mode & 1) __builtin_prefetch(at[j] + (mode == 1 ? 8 : 4)); }
      for (u64 j = 0; j < B; j++) at[j][1] += 1 + at[j][mode == 1 ? 8 : 0];
    }
    printf("batch %3lu  %-30s %5.1f ns\n", B, names[mode], (double)(now() - start) / N);
  }
}
