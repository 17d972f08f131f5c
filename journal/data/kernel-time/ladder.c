// From a bare probe to the product's conditions, one step at a time. Prints the µs of CPU that the server's threads take for a
// message of 266 bytes and its answer, over loopback, with 2,000 gateways that have a socket each.
//
//   cc -O2 -pthread ladder.c && ./a.out STEPS [SERVER_THREADS]
//
// STEPS is any of these letters. Without any, one thread at each end runs flat out, with 32 messages at a time.
//   p  paced: each gateway sends every 5 ms, its thread has rounds of 200 µs, and a server thread has rounds of 1 ms
//   e  the gateways' sockets are in an epoll set
//   w  the gateways' threads wait in that set between their rounds
//   c  after each message, either end touches 2 KiB of a gateway's own memory
//   s  answers leave by a second socket
//   i  the server's sockets are bound to any address
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { GATEWAYS = 2000, BYTES = 266, BATCH = 64, OWN = 2048, MOST = 16 };
static const char *steps;
static int servers, senders, sockets[MOST][2];
static struct sockaddr_in addresses[MOST];
static double start, spent[MOST], in_sending[MOST];
static long answered[MOST];
static char memory[2][65536][OWN];

static int has(char step) { return strchr(steps, step) != 0; }
static double micros(int clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}
static double now(void) { return micros(CLOCK_MONOTONIC) - start; }
static void touch(int end, int gateway) {
    if (has('c'))
        for (int i = 0; i < OWN; i += 64) memory[end][gateway][i]++;
}

static void *serve(void *argument) {
    int me = (long)argument;
    char buffers[BATCH][512];
    struct sockaddr_in from[BATCH];
    struct iovec pieces[BATCH];
    struct mmsghdr headers[BATCH];
    double began = micros(CLOCK_THREAD_CPUTIME_ID);
    while (now() < 1e6) {
        for (int i = 0; i < BATCH; i++) {
            pieces[i] = (struct iovec){buffers[i], BYTES};
            headers[i].msg_hdr = (struct msghdr){from + i, sizeof *from, pieces + i, 1};
        }
        int count = recvmmsg(sockets[me][0], headers, BATCH, MSG_DONTWAIT, 0);
        for (int i = 0; i < count; i++) touch(0, from[i].sin_port);
        double before = now();
        if (count > 0) answered[me] += sendmmsg(sockets[me][has('s')], headers, count, 0);
        in_sending[me] += now() - before;
        if (count < (has('p') ? BATCH : 1)) usleep(has('p') ? 1000 - (long)now() % 1000 : 100);
    }
    spent[me] = micros(CLOCK_THREAD_CPUTIME_ID) - began;
    return 0;
}

static void *send_all(void *argument) {
    int me = (long)argument, count = GATEWAYS / senders, own[GATEWAYS], set = epoll_create1(0);
    char buffer[512] = {0};
    struct epoll_event events[256];
    for (int i = 0; i < count; i++) {
        own[i] = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
        connect(own[i], (void *)&addresses[(i + me) % servers], sizeof *addresses);
        struct epoll_event event = {EPOLLIN | EPOLLET, {.u32 = i}};
        if (has('e')) epoll_ctl(set, EPOLL_CTL_ADD, own[i], &event);
    }
    for (long sent = 0; now() < 1e6;) {
        for (long until = has('p') ? now() * count / 5000 : sent + 32; sent < until; sent++) {
            if (!has('e')) recv(own[sent % count], buffer, sizeof buffer, 0);
            send(own[sent % count], buffer, BYTES, 0);
            touch(1, me * count + sent % count);
        }
        int ready = has('e') ? epoll_wait(set, events, 256, 0) : 0;
        for (int i = 0; i < ready; i++)
            while (recv(own[events[i].data.u32], buffer, sizeof buffer, 0) > 0) {}
        if (has('w')) ppoll(&(struct pollfd){set, POLLIN}, 1, &(struct timespec){0, 200000}, 0);
        else if (has('p')) usleep(150);
    }
    return 0;
}

int main(int count, char **arguments) {
    steps = arguments[1];
    servers = !has('p') ? 1 : count > 2 ? atoi(arguments[2]) : 8;
    senders = has('p') ? 10 : 1;
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096});
    if (has('c')) memset(memory, 1, sizeof memory);
    for (int i = 0; i < servers; i++) {
        addresses[i] = (struct sockaddr_in){AF_INET, 0, {htonl(has('i') ? INADDR_ANY : INADDR_LOOPBACK)}};
        // Of two sockets on a port, the one that was bound last gets the datagrams.
        for (int k = has('s'); k >= 0; k--) {
            int s = sockets[i][k] = socket(AF_INET, SOCK_DGRAM, 0);
            setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &(int){has('s')}, 4);
            setsockopt(s, IPPROTO_IP, IP_MTU_DISCOVER, &(int){IP_PMTUDISC_DO}, 4);
            setsockopt(s, SOL_SOCKET, SO_RCVBUFFORCE, &(int){16 << 20}, 4);
            bind(s, (void *)&addresses[i], sizeof *addresses);
            getsockname(s, (void *)&addresses[i], &(socklen_t){sizeof *addresses});
        }
        addresses[i].sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    }
    pthread_t threads[2 * MOST];
    start = micros(CLOCK_MONOTONIC);
    for (long i = 0; i < servers + senders; i++)
        pthread_create(&threads[i], 0, i < servers ? serve : send_all, (void *)(i < servers ? i : i - servers));
    double all = 0, sending = 0, messages = 0;
    for (int i = 0; i < servers + senders; i++) pthread_join(threads[i], 0);
    for (int i = 0; i < servers; i++) all += spent[i], sending += in_sending[i], messages += answered[i];
    printf("%s/%d %.2f (%.2f, %.0fk)\n", steps, servers, all / messages, sending / messages, messages / 1e3);
}
