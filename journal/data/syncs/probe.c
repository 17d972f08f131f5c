// What makes a log's syncs long? Two replicas each write and sync a log, beside other writes that can be switched on one by one.
// It prints how long a slot waits until both have it durably, which includes the wait for the sync before.
//   gcc -O2 -pthread probe.c -o probe && KB=64 DEPTH=2 ./probe FOLDER
// S        seconds                      KB     KiB that each log takes in a millisecond
// SLOT     microseconds                 DEPTH  writes in flight for each log
// SHARDS   pairs of logs                DSYNC  1: O_DSYNC in place of fdatasync; 2: no sync at all
// LAP      0: written before; 1: reserved, and stamped ahead; 2: reserved only
// FEED     MB/s for each log            BULK   MB/s of checkpoints for each log, over old files
// DIRECT   1: the feed bypasses the page cache       FSYNC  KiB between the feed's syncs
// SEG      MiB in a file of the feed    OLD    its old files are 0: kept; 1: removed; 2: written over
// AFTER    1: the feed's writes follow a sync of its log at once    CHUNK  KiB in one of them
// TURNS    1: the further writes in flight are allowed only in every other 100 ms, and both halves are printed by 10 s
// SPARSE   1: a new log's space is not reserved
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
typedef uint64_t u64;
#define CK(x) ({ long r = (x); if (r < 0) { perror(#x); exit(1); } r; })
#define OPT(name, usual) name = getenv(#name) ? atol(getenv(#name)) : usual
long S, KB, SLOT, DEPTH, SHARDS, DSYNC, LAP, FEED, BULK, DIRECT, FSYNC, SEG, OLD, AFTER, CHUNK, TURNS, SPARSE;
char *dir, *noise;
u64 t0, slots, ring, log_cpu, feed_cpu, written;
volatile int stop;
struct log { int id, fd; pthread_mutex_t turn, lock; pthread_cond_t synced; u64 threads, next, head, stamped, *done; } logs[8];

u64 clk(int c) { struct timespec t; clock_gettime(c, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
u64 now() { return clk(CLOCK_MONOTONIC); }
void until(u64 t) { struct timespec s = {t / 1000000000, t % 1000000000}; clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &s, 0); }
char *path(char *p, char *kind, int id, long n) { sprintf(p, "%s/%s-%d-%ld", dir, kind, id, n); return p; }
void put(int fd, u64 bytes, u64 at) { CK(pwrite(fd, noise, bytes, at)); __sync_fetch_and_add(&written, bytes); }
int order(const void *a, const void *b) { return *(u64 *)a < *(u64 *)b ? -1 : *(u64 *)a > *(u64 *)b; }

void *logger(void *v) {
  struct log *l = v;
  prctl(PR_SET_TIMERSLACK, 1000);
  for (int is_further = __sync_fetch_and_add(&l->threads, 1);;) {
    u64 turn = (now() + 200000000 - t0) / 100000000;
    if (TURNS && is_further && turn % 2 == 0) until(t0 + (turn - 1) * 100000000);
    pthread_mutex_lock(&l->turn);
    u64 first = l->next;
    if (first >= slots) break;
    until(t0 + first * SLOT * 1000);
    u64 end = (now() - t0) / (SLOT * 1000) + 1, most = first + 8000000 / (KB * SLOT);
    if (end > most) end = most;
    if (end > slots) end = slots;
    u64 bytes = ((end - first) * KB * SLOT / 1000 + 3) / 4 * 4096;
    if (l->head + bytes > ring) l->head = 0;
    u64 at = l->head, from = l->stamped, lead = 4 * bytes > 2 << 20 ? 2 << 20 : 4 * bytes;
    l->next = end, l->head += bytes;
    if (from < l->head) from = l->head;
    u64 to = LAP == 1 && from < l->head + lead / 2 ? l->stamped = l->head + lead : from;
    pthread_mutex_unlock(&l->turn);
    put(l->fd, bytes, at);
    if (to > from) put(l->fd, to - from, from);
    if (!DSYNC) CK(fdatasync(l->fd));
    for (u64 t = now(); first < end; first++) l->done[first] = t;
    pthread_cond_broadcast(&l->synced);
  }
  pthread_mutex_unlock(&l->turn);
  __sync_fetch_and_add(&log_cpu, clk(CLOCK_THREAD_CPUTIME_ID));
  return 0;
}

void follow_sync(struct log *l) {
  u64 t = clk(CLOCK_REALTIME) + 20000000;
  struct timespec limit = {t / 1000000000, t % 1000000000};
  pthread_mutex_lock(&l->lock), pthread_cond_timedwait(&l->synced, &l->lock, &limit), pthread_mutex_unlock(&l->lock);
}

void *feeder(void *v) {
  struct log *l = v;
  char p[300], q[300];
  int folder = CK(open(dir, O_RDONLY));
  for (u64 n = 0, total = 0; !stop; n++) {
    if (n >= 3 && OLD == 1) CK(unlink(path(p, "feed", l->id, n - 3)));
    if (n >= 3 && OLD == 2) CK(rename(path(p, "feed", l->id, n - 3), path(q, "feed", l->id, n)));
    int fd = CK(open(path(p, "feed", l->id, n), O_RDWR | O_CREAT | (DIRECT ? O_DIRECT : 0), 0600));
    CK(fallocate(fd, 0, 0, SEG << 20)), CK(fsync(folder));
    for (u64 at = 0; at < SEG << 20 && !stop; total += CHUNK << 10) {
      u64 due = t0 + total * 1000 / FEED;
      until(due);
      if (AFTER && now() < due + 5000000) follow_sync(l);
      put(fd, CHUNK << 10, at);
      if ((at += CHUNK << 10) % (FSYNC << 10) == 0) CK(fdatasync(fd));
    }
    close(fd);
  }
  __sync_fetch_and_add(&feed_cpu, clk(CLOCK_THREAD_CPUTIME_ID));
  return 0;
}

int old_file(char *kind, int id, int flags) {
  char p[300];
  int fd = CK(open(path(p, kind, id, 0), O_RDWR | O_CREAT | O_DIRECT | flags, 0600));
  for (u64 at = lseek(fd, 0, SEEK_END); at < 256 << 20; at += 4 << 20) put(fd, 4 << 20, at);
  CK(fsync(fd));
  return fd;
}

void *checkpointer(void *v) {
  struct log *l = v;
  int fd = old_file("old-part", l->id, 0);
  for (u64 total = 0; !stop;) {
    u64 due = t0 + total * 1000 / BULK;
    until(due);
    if (now() < due + 5000000) follow_sync(l);
    put(fd, 256 << 10, total % (256 << 20));
    if ((total += 256 << 10) % (2 << 20) == 0) CK(fdatasync(fd));
  }
  return 0;
}

int main(int c, char **v) {
  dir = v[1];
  OPT(S, 4), OPT(KB, 64), OPT(SLOT, 1000), OPT(DEPTH, 1), OPT(SHARDS, 1), OPT(DSYNC, 0), OPT(LAP, 0), OPT(FEED, 0), OPT(BULK, 0);
  OPT(DIRECT, 0), OPT(FSYNC, 256), OPT(SEG, 8), OPT(OLD, 0), OPT(AFTER, 1), OPT(CHUNK, 256), OPT(TURNS, 0), OPT(SPARSE, 0);
  noise = aligned_alloc(2 << 20, 10 << 20);
  for (int i = 0; i < 10 << 18; i++) ((int *)noise)[i] = mrand48();
  slots = S * 1000000 / SLOT, ring = LAP ? (S * KB + 32) * 1200000 : 256 << 20;
  char p[300];
  for (int i = 0; i < 2 * SHARDS; i++) {
    int flags = DSYNC == 1 ? O_DSYNC : 0;
    int fd = LAP ? CK(open(path(p, "log", i, 0), O_RDWR | O_CREAT | O_DIRECT | flags, 0600)) : old_file("old-log", i, flags);
    CK(SPARSE ? ftruncate(fd, ring) : fallocate(fd, 0, 0, ring)), CK(fsync(fd));
    if (BULK) close(old_file("old-part", i, 0));
    logs[i] = (struct log){.id = i, .fd = fd, .done = calloc(slots, 8)};
  }
  written = 0, t0 = now() + 20000000;
  pthread_t loggers[64], others[16];
  int n = 0, m = 0;
  for (int i = 0; i < 2 * SHARDS; i++) {
    for (int d = 0; d < DEPTH; d++) pthread_create(loggers + n++, 0, logger, logs + i);
    if (FEED) pthread_create(others + m++, 0, feeder, logs + i);
    if (BULK) pthread_create(others + m++, 0, checkpointer, logs + i);
  }
  while (n) pthread_join(loggers[--n], 0);
  double took = now() - t0;
  for (stop = 1; m;) pthread_join(others[--m], 0);
  u64 *wait = calloc(slots, 8), durable = 0;
  for (u64 s = 0; s < slots; s++) {
    for (int i = 0; i < 2; i++) if (logs[i].done[s] > durable) durable = logs[i].done[s];
    wait[s] = durable - t0 - s * SLOT * 1000;
  }
  for (u64 half = 0, *some = calloc(slots, 8); TURNS && half < 2; half++, puts("")) {
    printf("p50/p99 with %ld in flight:", half ? DEPTH : 1);
    for (u64 from = 0, ten = 10000000 / SLOT, k = 0; from + ten <= slots; from += ten, k = 0) {
      for (u64 s = from; s < from + ten; s++) if (s * SLOT / 100000 % 2 == half) some[k++] = wait[s];
      qsort(some, k, 8, order), printf(" %.2f/%.1f", some[k / 2] / 1e6, some[k * 99 / 100] / 1e6);
    }
  }
  qsort(wait, slots, 8, order);
  // p50, p90, p99 and the longest in ms; MB/s; hundredths of a core for the logs and for the feeds.
  printf("%.2f %.2f %.1f %.0f|%.0f|%.0f %.0f\n", wait[slots / 2] / 1e6, wait[slots * 9 / 10] / 1e6, wait[slots * 99 / 100] / 1e6,
         wait[slots - 1] / 1e6, written * 1e3 / took, log_cpu * 100 / took, feed_cpu * 100 / took);
}
