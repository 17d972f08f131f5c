// Whether cache misses can hide behind the work: prefetches in bursts, against one beside each command.
// cc -O2 spread.c -o spread && ./spread
#define main layouts
#include "layouts.c"
#undef main
#define WORK asm volatile(".rept 75\nadd %1,%0\nxor %2,%3\nrol %1\nrol %2\n.endr" : "+r"(a), "+r"(b), "+r"(c), "+r"(d))
int main(void) {
  u64 G = 12000000, N = 1 << 21, *rows = lines(2 * G), seed = 1, a = 1, b = 2, c = 3, d = 4, *at[256];
  for (int j = 0; j < 256; j++) at[j] = rows;
  for (int round = 0; round < 3; round++) for (int burst = 0; burst <= 128; burst = burst ? 2 * burst : 1) {
    u64 start = now();
    for (u64 i = 0; i < N; i++) {
      if (burst && !(i & (burst - 1))) {
        for (int j = 0; j < burst; j++) at[(i + 128 + j) & 255] = rows + below(mix(seed++), G) * 16;
        for (int j = 0; j < burst; j++) { u64 *p = at[(i + 128 + j) & 255]; __builtin_prefetch(p); __builtin_prefetch(p + 8); }
      }
      at[i & 255][1] += at[i & 255][8];
      WORK;
    }
    printf("burst %3d %5.1f ns%s", burst, (double)(now() - start) / N, burst == 128 ? "\n" : "; ");
  }
}
