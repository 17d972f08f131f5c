"""Power cuts and full disks lose no answer, damage no folder, and everything comes back by itself, but for a cold start beside a destroyed disk.

    python3 power_cuts_lose_nothing.py BINARY [SEED]

A kill leaves the page cache as it is, so it tests no sync. Here every process has a disk of its own, and a cut takes from that
disk what was not synced. There are three kinds of disk. `ext4` and `xfs` are images on loop devices, which are shut down without
writing their journals and then mounted again. `strict` is a FUSE file system that keeps only what POSIX promises, and a random
part of the other sectors and directory operations. A preloaded library aims the cuts at single system calls.

Two controls come first. One shows that each kind of disk drops what was not synced. The other turns the syncs of the logs off, and
must then see answers lost. The script exits with 0 if all held, 1 if a promise was broken, and 2 if it could not set the stage.

CI runs the scripts `cuts_*.py` instead, which name each cut. This one needs root, gcc and pyarrow, and takes about two and a half minutes. Its mounts are in a namespace of its own. The seed chooses
the faults, but not the timing. These variables change a run: CUT_SECONDS (of faults in each round), CUT_ROUNDS, CUT_DISKS (of
`strict,ext4,xfs,btrfs`), CUT_PARTS (of `controls,rounds,tools`), CUT_STAGES, CUT_STYLES, CUT_POINTS (for each tool),
CUT_PORT and CUT_VERBOSE. CUT_NO_SYNC plants a bug: syncs of the paths that match it, such as `*/parts`, do nothing.
"""
import collections, ctypes, errno, fcntl, glob, json, mmap, os, random, re, shutil, signal, stat, struct, subprocess, sys
import tempfile, threading, time
import lib

libc = ctypes.CDLL(None, use_errno=True)
setting = lambda name, default: type(default)(os.environ.get('CUT_' + name, default))
DISK_BYTES, SECTOR = 400 << 20, 512


# ---- A file system that keeps only what POSIX promises ----

class Inode:
    last = 1
    def __init__(s, mode):
        s.id, s.mode, s.time, Inode.last = Inode.last, mode, time.time_ns(), Inode.last + 1
        s.names, s.synced_names, s.data, s.synced, s.size, s.synced_size, s.writes = {}, {}, bytearray(), bytearray(), 0, 0, []

def put(buffer, offset, data):
    if data is None: del buffer[offset:]; return
    if len(buffer) < offset: buffer.extend(bytes(offset - len(buffer)))
    buffer[offset:offset + len(data)] = data

class StrictFileSystem:
    """A change of names is (inode, [(folder, name, inode or None)]). It is atomic, and implies the earlier ones of its inode and names."""
    def __init__(s):
        s.root = Inode(stat.S_IFDIR | 0o755); s.held, s.changes, s.listings, s.used = {1: [s.root, 1]}, [], {}, 0
    def change(s, inode, *steps):
        for folder, name, to in steps:
            old = folder.names.pop(name, None)
            if old and old is not inode or old and len(steps) == 1: s.used -= old.size + 4096
            if to: folder.names[name] = to
        s.changes.append((inode, steps))
    def make_durable(s, is_chosen):
        keys, chosen, rest = set(), [], []
        for inode, steps in reversed(s.changes):
            own = {inode.id, *((folder.id, name) for folder, name, _ in steps)}
            if is_chosen(steps) or own & keys: keys |= own; chosen.append(steps)
            else: rest.append((inode, steps))
        for folder, name, to in (step for steps in reversed(chosen) for step in steps):
            if to: folder.synced_names[name] = to
            else: folder.synced_names.pop(name, None)
        s.changes = rest[::-1]
    def cut(s, seed):
        """With the seed 0 nothing unsynced stays."""
        rng = random.Random(seed); share = lambda: rng.choice([0, 0, .5, .9]) if seed else 0
        kept = share(); s.make_durable(lambda _: rng.random() < kept); s.changes, s.used = [], 0
        def visit(it):
            kept = share()
            for offset, data in it.writes if kept else []:
                if data is None: put(it.synced, offset, None); continue
                for at in range(offset - offset % SECTOR, offset + len(data), SECTOR):
                    start = max(at, offset)
                    if rng.random() < kept: put(it.synced, start, data[start - offset:at + SECTOR - offset])
            it.size = it.synced_size = it.size if rng.random() < kept else it.synced_size
            del it.synced[it.size:]
            if it.writes: it.data = bytearray(it.synced)
            it.writes, it.names = [], dict(it.synced_names); s.used += it.size + 4096
            for child in it.names.values(): visit(child)
        visit(s.root)
    def take(s, more):
        if more > 0 and s.used + more > DISK_BYTES: raise OSError(errno.ENOSPC, '')
        s.used += more
    def resize(s, it, size):
        s.take(size - it.size)
        if size < it.size: it.writes.append((size, None)); put(it.data, size, None)
        it.size = size
    def attributes(s, it):
        seconds, nanos = divmod(it.time, 10**9)
        return struct.pack('<6Q10I', it.id, it.size, it.size // 512, *[seconds] * 3, *[nanos] * 3, it.mode, 1, 0, 0, 0, 4096, 0)
    def entry(s, it):
        s.held.setdefault(it.id, [it, 0])[1] += 1
        return struct.pack('<4Q2I', it.id, 0, 0, 0, 0, 0) + s.attributes(it)
    def forget(s, number, count):
        s.held[number][1] -= count
        if s.held[number][1] <= 0 and number != 1: del s.held[number]
    def create(s, folder, name, mode):
        if name in folder.names: raise OSError(errno.EEXIST, '')
        s.take(4096); it = Inode(mode); s.change(it, (folder, name, it)); return s.entry(it)
    def handle(s, op, it, body):
        names = lambda skip: body[skip:].split(b'\0')
        if op == 16:  # write
            _, offset, size = struct.unpack_from('<QQI', body); data = body[40:40 + size]
            s.resize(it, max(it.size, offset + size)); put(it.data, offset, data); it.writes.append((offset, data)); it.time = time.time_ns()
            return struct.pack('<II', size, 0)
        if op == 20:  # fsync
            for offset, data in it.writes: put(it.synced, offset, data)
            it.writes, it.synced_size = [], it.size; return b''
        if op == 30: s.make_durable(lambda steps: any(step[0] is it for step in steps)); return b''
        if op == 15:  # read
            _, offset, size = struct.unpack_from('<QQI', body); size = max(0, min(size, it.size - offset))
            return bytes(it.data[offset:offset + size]).ljust(size, b'\0')
        if op == 1: return s.entry(it.names[names(0)[0]])
        if op == 4:  # setattr
            valid, size, mode = struct.unpack_from('<I12xQ44xI', body)
            if valid & 8: s.resize(it, size)
            if valid & 1: it.mode = mode
        if op in (3, 4): return bytes(16) + s.attributes(it)
        if op == 9: return s.create(it, names(8)[0], stat.S_IFDIR | struct.unpack_from('<I', body)[0])
        if op == 35: return s.create(it, names(16)[0], struct.unpack_from('<4xI', body)[0]) + struct.pack('<QII', 0, 1, 0)
        if op in (10, 11):  # unlink, rmdir
            old = it.names[names(0)[0]]
            if old.names: raise OSError(errno.ENOTEMPTY, '')
            s.change(old, (it, names(0)[0], None)); return b''
        if op in (12, 45):  # rename
            folder, (old, new) = s.held[struct.unpack_from('<Q', body)[0]][0], names(8 if op == 12 else 16)[:2]
            if op == 45 and new in folder.names: raise OSError(errno.EEXIST, '')
            moved = it.names[old]; s.change(moved, (it, old, None), (folder, new, moved)); return b''
        if op == 14: return struct.pack('<QII', 0, 1, 0)
        if op == 27: number = Inode(0).id; s.listings[number] = list(it.names.items()); return struct.pack('<QII', number, 0, 0)
        if op == 28:  # readdir
            number, offset, size = struct.unpack_from('<QQI', body); out = b''
            for n, (name, child) in list(enumerate(s.listings[number], 1))[offset:]:
                one = struct.pack('<QQII', child.id, n, len(name), child.mode >> 12) + name + bytes(-len(name) % 8)
                if len(out) + len(one) > size: break
                out += one
            return out
        if op == 29: s.listings.pop(struct.unpack_from('<Q', body)[0], None); return b''
        if op == 43: s.resize(it, max(it.size, sum(struct.unpack_from('<8xQQ', body)))); return b''
        if op == 17: free = max(0, DISK_BYTES - s.used) // 4096; return struct.pack('<5Q4I24x', DISK_BYTES // 4096, free, free, 1, 1, 4096, 255, 4096, 0)
        if op == 21: s.cut(int(names(8)[1])); return b''  # Setting any extended attribute cuts the power.
        if op == 18: return b''
        if op == 26: return struct.pack('<4I2H2I2H32x', 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0)
        raise OSError(errno.ENOSYS, '')
    def serve(s, device):
        buffer = bytearray((1 << 20) + 8192)
        while True:
            try: length = os.readv(device, [buffer])
            except OSError as error:
                if error.errno == errno.ENODEV: return
                continue
            op, unique, number = struct.unpack_from('<4xIQQ', buffer); body = bytes(memoryview(buffer)[40:length])
            if op == 2: s.forget(number, struct.unpack_from('<Q', body)[0])
            if op == 42: [s.forget(*pair) for pair in struct.iter_unpack('<QQ', body[8:])]
            if op in (2, 36, 42): continue
            try: reply, code = s.handle(op, s.held[number or 1][0], body), 0
            except KeyError: reply, code = b'', errno.ENOENT
            except OSError as error: reply, code = b'', error.errno
            try: os.write(device, struct.pack('<IiQ', 16 + len(reply), -code, unique) + reply)
            except OSError: pass

if sys.argv[1:2] == ['--serve']: StrictFileSystem().serve(int(sys.argv[2])); sys.exit()
import pyarrow.parquet


# ---- Disks, and the library that aims ----

def shell(*words): subprocess.run(words, check=True, capture_output=True)

class Disk:
    all = []
    def __init__(s, kind):
        s.kind, s.path, s.server = kind, tempfile.mkdtemp(prefix='disk-', dir=TOP), None; s.format(); Disk.all.append(s)
    def format(s):
        if s.kind == 'strict':
            device = os.open('/dev/fuse', os.O_RDWR)
            if libc.mount(b'strict', s.path.encode(), b'fuse', 0, f'fd={device},rootmode=40000,user_id=0,group_id=0'.encode()): lib.give_up('no FUSE')
            s.server = subprocess.Popen([sys.executable, __file__, '--serve', str(device)], pass_fds=[device]); os.close(device)
        else:
            with open(s.path + '.img', 'w') as image: image.truncate(DISK_BYTES)
            shell('mkfs.' + s.kind, '-q', *(['-b', '4096', '-m', '0'] if s.kind == 'ext4' else []), s.path + '.img'); s.mount()
    def mount(s): shell('mount', '-t', s.kind, '-o', 'loop', s.path + '.img', s.path)
    def unmount(s):
        for _ in range(200):
            if not libc.umount2(s.path.encode(), 0): return
            time.sleep(.02)
        libc.umount2(s.path.encode(), 2)
    def cut(s, seed=0):
        if s.server: return os.setxattr(s.path, 'user.cut', str(seed).encode())
        if s.kind == 'btrfs':  # It cannot be shut down, so its image is copied at once.
            shell('cp', '--sparse=always', s.path + '.img', s.path + '.new'); s.unmount(); os.rename(s.path + '.new', s.path + '.img'); return s.mount()
        folder = os.open(s.path, os.O_RDONLY); fcntl.ioctl(folder, 0x8004587D, struct.pack('I', 2)); os.close(folder)
        s.unmount(); s.mount()
    def fill(s, leave=0):
        try: filler = os.open(s.path + '/filler', os.O_CREAT | os.O_WRONLY)
        except OSError: return
        size, step = 0, 1 << 28
        while step >= 512:
            try: os.posix_fallocate(filler, size, step); size += step
            except OSError: step //= 2
        if leave: os.ftruncate(filler, max(0, size - leave))
        os.close(filler)
    def free(s):
        if os.path.exists(s.path + '/filler'):
            os.remove(s.path + '/filler'); folder = os.open(s.path, os.O_RDONLY); os.fsync(folder); os.close(folder)
    def destroy(s):
        s.unmount()
        if s.server: s.server.kill(); s.server.wait()
        else: os.remove(s.path + '.img')
    def wipe(s): s.destroy(); s.format()
    def close(s): s.destroy(); Disk.all.remove(s)

SHIM = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <errno.h>
#include <sys/mman.h>
#include <unistd.h>
static struct { volatile int state, count, fills, pids[13]; char opening[128], counted[128], hit[256], no_sync[128]; } *aim;
static const char *disk;
__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("CUT_AIM"), O_RDWR); aim = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); close(file);
    disk = getenv("CUT_DISK");
}
/* The states are 0 idle, 1 waiting for the opening call, 2 counting calls, and 3 fired. */
static void point(const char *when, const char *call, int file, const char *path) {
    if (!aim || aim->state == 0 || aim->state == 3) return;
    char link[64], found[400] = "", text[500]; int saved = errno;
    if (!path) { sprintf(link, "/proc/self/fd/%d", file); if (readlink(link, found, sizeof found - 1)) path = found; }
    if (path && !strncmp(path, disk, strlen(disk))) {
        snprintf(text, sizeof text, "%s %s", call, path + strlen(disk));
        if (aim->state == 1 && !fnmatch(aim->opening, text, FNM_EXTMATCH)) aim->state = 2;
        if (aim->state == 2 && !fnmatch(aim->counted, text, FNM_EXTMATCH) && __sync_sub_and_fetch(&aim->count, 1) == 0) {
            snprintf(aim->hit, sizeof aim->hit, "%s %.200s", when, text);
            if (aim->fills) {
                snprintf(text, sizeof text, "%s/filler", disk); int filler = open(text, O_CREAT | O_WRONLY, 0600); off_t size = 0;
                for (off_t step = 1 << 28; step >= 512;) if (fallocate(filler, 0, size, step)) step /= 2; else size += step;
                close(filler); aim->state = 3;
            } else {
                aim->state = 3;
                for (int n = 0; aim->pids[n]; n++) kill(aim->pids[n], SIGKILL);
                raise(SIGKILL);
            }
        }
    }
    errno = saved;
}
static int is_skipped(int file) {
    char link[64], found[400] = ""; sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, found, sizeof found - 1) > 0 && !fnmatch(aim->no_sync, found, 0);
}
#define WRAP(type, name, text, file, path, parameters, ...) type name parameters { \
    static type (*real) parameters; if (!real) real = dlsym(RTLD_NEXT, #name); \
    if (aim && aim->no_sync[0] && !strcmp(text, "sync") && is_skipped(file)) return 0; \
    point("before", text, file, path); type result = real(__VA_ARGS__); point("after", text, file, path); return result; }
WRAP(int, fsync, "sync", f, 0, (int f), f)
WRAP(int, fdatasync, "sync", f, 0, (int f), f)
WRAP(ssize_t, write, "write", f, 0, (int f, const void *b, size_t n), f, b, n)
WRAP(ssize_t, pwrite64, "write", f, 0, (int f, const void *b, size_t n, off64_t o), f, b, n, o)
WRAP(int, rename, "rename", 0, to, (const char *from, const char *to), from, to)
WRAP(int, unlink, "unlink", 0, p, (const char *p), p)
WRAP(int, mkdir, "mkdir", 0, p, (const char *p, mode_t m), p, m)
'''

class Aim:
    """Kills a process and its companions, or fills its disk, at a chosen call on that disk."""
    def __init__(s, disk):
        with open(disk.path + '.aim', 'wb+') as file: file.truncate(4096); s.memory = mmap.mmap(file.fileno(), 4096)
        s.env = dict(LD_PRELOAD=TOP + '/aim.so', CUT_AIM=disk.path + '.aim', CUT_DISK=disk.path); s.skip_syncs(setting('NO_SYNC', ''))
    def skip_syncs(s, pattern): struct.pack_into('128s', s.memory, 576, pattern.encode())
    def arm(s, opening, counted, count, fills=False, pids=()):
        struct.pack_into('<16i128s128s256s', s.memory, 0, 0, count, fills, *[*pids, *[0] * 13][:13], opening.encode(), counted.encode(), b'')
        s.memory[0] = 1
    def disarm(s): s.memory[0] = 0
    def hit(s): return s.memory[320:576].split(b'\0')[0].decode() if s.memory[0] == 3 else None

NOT_LOG = '!(@(write|sync) *@(/log|-open))'
AIMS = {  # The call that opens the window, the calls that count, and how many of those there are to choose from.
    'any call': ('*', '*', 300), 'the log': ('*', '* */log', 200), 'a start': ('*', '*', 40),
    'a checkpoint': ('write */scratch/[0-9]*', NOT_LOG, 60), 'a manifest': ('sync */parts', NOT_LOG, 22),
    'the feed rotating': ('rename */feed/*', '* */feed*', 8), 'a copy': ('*', NOT_LOG, 120),
    'an install': ('unlink */log', '*', 40), 'a stretch': ('* *witness/log', '* *witness*', 100),
    'a base moving': ('* *witness/*manifest', '* *witness*', 12), 'a recruit': ('* *replica*', '* *replica*', 150),
    'an erasure': ('* !(*witness*)/manifest', '* !(*witness*)', 70), 'the feed being erased': ('unlink */feed/*', '* !(*witness*)', 30),
    'the end of an erasure': ('unlink !(*witness*|*scratch)/manifest', '* !(*witness*)', 6), 'a swap': ('*', '*', 8), 'the archive': ('*', '*', 50),
    'a copy beside': ('write */scratch/[0-9]*', '*', 90), 'publishing': ('* */changes*', '*', 8)}


# ---- Load, and the check of every answer ----

class Broken(Exception): pass
def expect(holds, otherwise):
    if not holds: raise Broken(otherwise)
def say(*words):
    if setting('VERBOSE', 0): print(time.strftime('%T'), *words, flush=True)
COUNTS, ACCOUNTS = collections.Counter(), 3000

class Load:
    """Sends credits and authorizations, and notes each decided answer. It retries half of the others, and gives up the rest."""
    def __init__(s, c, seed):
        s.c, s.answers, s.requests, s.refused, s.is_over, s.latest = c, {}, {}, set(), False, 0
        s.send([(16, lib.new_id(), account, 500, struct.pack('<q', 0)) for account in range(ACCOUNTS)], s.answers)
        s.threads = [threading.Thread(target=s.run, args=(random.Random(seed + n),), daemon=True) for n in range(2)]
        for thread in s.threads: thread.start()
    def connect(s, rng):
        return lib.Wire(s.c, rng.choice(s.c.nodes + s.c.spares), 'issuer', timeout=1)
    def send(s, requests, answers):
        """Has every request decided."""
        left, end, wire = list(requests), time.time() + 60, None
        for request in left: s.requests.setdefault(request[1], request)
        while left:
            expect(time.time() < end, f'{len(left)} requests were not decided within 60 s')
            batch = left[-1000:]
            try: wire = wire or s.connect(random); got = wire.many(batch)
            except (OSError, EOFError): wire = None; time.sleep(.02); continue
            answers.update({request[1]: answer[:3] for request, answer in zip(batch, got) if answer[0] < 64})
            left[-1000:] = again = [request for request, answer in zip(batch, got) if answer[0] >= 64]
            if len(again) == len(batch): wire = None; time.sleep(.02)
    def run(s, rng):
        wire, again = None, []
        while not s.is_over:
            try: wire = wire or s.connect(rng)
            except OSError: time.sleep(.01); continue
            fresh = [(rng.choice([1, 1, 2]), lib.new_id(), rng.randrange(ACCOUNTS), rng.randint(1, 200)) for _ in range(rng.choice([2, 10, 40]))]
            s.requests.update((request[1], request) for request in fresh)
            waiting, refusals, retried = dict(enumerate(again + fresh, wire.tag)), [], len(again) + wire.tag; wire.tag += len(waiting)
            try:
                wire.s.sendall(lib.message(b''.join(lib.request(tag, *request) for tag, request in waiting.items())))
                while waiting:
                    for tag, answer in wire.answers():
                        request = waiting.pop(tag)
                        if answer[0] < 64: s.answers[request[1]] = answer[:3]; s.latest = max(s.latest, answer[1][0])
                        elif answer[0] < 128 and tag >= retried: s.refused.add(request[1]); refusals.append(tag)
            except (OSError, EOFError): wire = None
            again = [request for request in waiting.values() if rng.random() < .5]
            if refusals: wire = None; time.sleep(.02)
    def stop(s):
        s.is_over = True
        for thread in s.threads: thread.join()

def read_feed(c, start):
    r = subprocess.run([c.bin, 'feed', '--cluster', c.file, '--from', start, '--until-now', '--format', 'binary', '--patience-seconds', '20'], capture_output=True, timeout=90)
    expect(r.returncode == 0, f'the feed cannot be read from {start}: {r.stderr.decode()[-300:]}')
    return [(slot, place, int.from_bytes(i, 'little'), account, balance)
            for slot, place, _, account, i, _, _, _, _, balance, *_ in struct.iter_unpack('<QqQQ16s16sqqqqBBB5x', r.stdout)]

def read_archive(folder):
    rows, ends = [], {}
    for name in sorted(glob.glob(folder + '/changes/*/*.parquet'), key=lambda it: int(re.search(r'(\d+)\.parquet', it)[1])):
        try: table = pyarrow.parquet.read_table(pyarrow.BufferReader(open(name, 'rb').read()), columns=['slot', 'place', 'id', 'account', 'balance']).to_pydict()
        except pyarrow.ArrowException as error: raise Broken(f'{name} is damaged: {error}')
        for row in sorted(zip(table['slot'], table['place'], (int.from_bytes(i, 'big') for i in table['id']), table['account'], table['balance'])):
            shard = row[1] >> 32
            expect(ends.get(shard, ()) < row[:2], f'{name} repeats a position of shard {shard}, or is out of order')
            ends[shard] = row[:2]; rows.append(row)
    return sorted(rows)  # Each shard has its own progress, so the files are in order only within a shard.

def check_history(load, history):
    """Replays the history on a model, and compares each answer, each balance and each retry with that."""
    expect(all(a[:2] < b[:2] for a, b in zip(history, history[1:])), 'the history repeats a position, or is out of order')
    balances, decided = {}, {}
    for slot, place, i, account, balance in history:
        expect(i not in decided and i in load.requests, f'request {i:032x} was applied twice, or never sent')
        kind, _, _, amount = load.requests[i][:4]; old = balances.get(account, 0); is_declined = kind == 1 and amount > old
        balances[account] = old if is_declined else old - amount if kind == 1 else old + amount
        expect(balance == balances[account], f'account {account} has {balance} at {slot}.{place}, and should have {balances[account]}')
        decided[i] = (2 if is_declined else 1, (slot, place), balance)
    lost = [i for i, answer in load.answers.items() if decided.get(i) != answer]
    expect(not lost, f'{len(lost)} of {len(load.answers)} answers are lost or changed')
    expect(not load.refused & decided.keys(), 'a refused request was applied')
    check_ledger(load, balances, decided)

def check_ledger(load, balances, decided):
    reads, got, retried = [(3, lib.new_id(), account) for account in balances], {}, {}
    load.send(reads, got)
    wrong = [account for _, i, account in reads if got[i][2] != balances[account]]
    expect(not wrong, f'{len(wrong)} balances are wrong')
    load.send([load.requests[i] for i in decided], retried)
    expect(retried == decided, f'{sum(retried[i] != decided[i] for i in decided)} retries did not get their first answers')


# ---- One cluster under faults ----

SIZES = dict(slot_micros=2000, crash_after=100, hung_after=1500, log_bytes='4MiB', frame_bytes='64KiB', witness_bytes='24MiB', account_memory='8MiB', id_memory='64MiB',
             retry_window_millis=900000, replace_after_millis=4000, part_bytes='256KiB', touch_id_memory='false', router_threads=1)
STAGES = setting('STAGES', 'plain,plain,plain,restart,away,away,swap,archive,backup,copy,replace,survivor,full,chain,drain').split(',')

class Round:
    def __init__(s, rng, kind, replicas, spares, shards=1, feed='8MiB', style='usual'):
        s.rng, s.f, s.keeps_feed, s.backups, s.was_full = rng, replicas - 1, feed != '8MiB', [], set()
        nodes, others = [f'r{r}s{p}' for r in range(replicas) for p in range(shards)], [f'spare{n}' for n in range(spares)]
        s.servers = nodes + others; s.names = ['arbiter', *s.servers, 'archive']
        s.disks = {n: Disk(kind) for n in s.names + ['backup']}; s.aims = {n: Aim(disk) for n, disk in s.disks.items()}
        folders = {f"{'nodes.' * (n in nodes)}{'spares.' * (n in others)}{n}.data_dir": s.disks[n].path + '/data' for n in ['arbiter', *s.servers]}
        s.style, sizes = style, SIZES | {'usual': {}, 'patient': dict(replace_after_millis=9000, hung_after=600),
                                         'witnesses': {f'spares.{n}.witness_only': 'true' for n in others} | {'witness_bytes': '12MiB'}}[style]
        s.c = c = lib.Cluster(BINARY, setting('PORT', 24000), replicas, shards, spares=spares, feed_bytes=feed, **sizes, **folders)
        s.destroyed, s.ran_on = set(), set()
        c.env = {n: aim.env for n, aim in s.aims.items()}
        s.archive, s.down, s.held, s.load = s.disks['archive'].path + '/archive', set(s.names), set(), None
        s.cut(['arbiter'], counts=False)  # The power fails just after `init`.
    def start(s, names=None):
        for n in sorted((s.down if names is None else s.down & set(names)) - s.held):
            s.c.start(n, *(['--to', s.archive, '--file-seconds', 1] if n == 'archive' else [])); s.down.remove(n)
    def kill(s, names):
        running = [n for n in names if n in s.c.procs]
        for n in running: s.c.procs[n].kill()
        for n in running: s.c.procs[n].wait()
        s.down |= set(names); s.ran_on -= set(names)
    def cut(s, names, counts=True):
        s.kill(names)
        for n in names: s.disks[n].cut(s.rng.choice([0, s.rng.getrandbits(30), s.rng.getrandbits(30)]))
        COUNTS['power cuts'] += counts; COUNTS['disks cut'] += len(names) * counts
    def notice_exits(s):
        for n in set(s.names) - s.down:
            if s.c.procs[n].poll() is not None:
                last = s.c.log(n).strip().splitlines()[-1]; s.down.add(n); say('exit of', n, last)
                is_excused = n in s.was_full and re.search('disk is full|No space left|an earlier write failed', last) or n == 'archive' and 'no replica' in last
                expect(is_excused, f'{n} ended by itself with {s.c.procs[n].returncode}: {last}')
    def destroy(s, n): s.disks[n].wipe(); s.destroyed.add(n); COUNTS['disks destroyed'] += 1; say('destroyed', n)
    def give_up_destroyed(s):
        """Only a destroyed disk may need an operator, and only if every replica had stopped. A good one is left, so the checks excuse nothing for it."""
        for shard, names in s.c.awaited().items() if s.destroyed and not s.ran_on else []:
            if names and names <= s.destroyed: COUNTS['folders given up'] += s.c.accept_loss(shard).returncode == 0; say('gave up', names)
    def expect_wait(s, n):
        s.start(); end = time.time() + 45
        while not any(n in names for names in s.c.awaited().values()):
            expect(time.time() < end and not s.c.ready(n), f'a cold start did not wait for the empty folder of {n}'); s.notice_exits(); s.start()
        COUNTS['waits asserted'] += 1
    def heal(s):
        """Starts what is down, and waits until the cluster is whole and answers."""
        end = time.time() + 45
        while True:
            s.notice_exits(); s.start(); r = s.c.cli('wait', '--seconds', 3)
            if r.returncode == 0: s.destroyed.clear(); break
            s.give_up_destroyed()
            expect(time.time() < end, 'the cluster did not come back within 45 s: ' + r.stderr.strip()[-300:])
        latest = s.load and s.load.latest
        while s.load and not s.load.is_over and s.load.latest == latest:
            expect(time.time() < end + 10, 'the cluster is whole, and answers nothing'); time.sleep(.02)
        s.notice_exits(); s.start()
    def check_logs(s):
        for n in s.names:
            found = re.search(r'.*(panicked|is damaged|"damaged"|[cC]orrupt|disagree|diverged|forked).*', s.c.log(n))
            expect(not found, f'{n} logged: {found and found[0][-300:]}')
    def roles(s):
        """The replicas of one shard, and the processes that have no place."""
        shards = s.c.status()['shards']; members = [[n for n in it['members'] if n not in it['witnesses']] for it in shards]
        return s.rng.choice(members), [n for n in s.servers if not any(n in it for it in members)]
    def strike(s, target, aim, seconds=1.5, then=None, fills=None):
        """Cuts the power of `target`, alone, with f - 1 others or with all, or fills its disk, when it gets to `aim`."""
        rng = s.rng; fills = rng.random() < .25 if fills is None else fills
        others = [n for n in s.names if n != target]
        companions = [] if fills else rng.choice([[], [], rng.sample([n for n in s.servers if n != target], max(1, s.f - 1)), others, others])
        s.notice_exits(); s.start(companions if target in s.down and not then else [])
        if fills: s.was_full.add(target)
        if aim != 'a random moment':
            opening, counted, most = AIMS[aim]
            s.aims[target].arm(opening, counted, rng.randint(1, most), fills, [s.c.procs[n].pid for n in companions if n not in s.down and not then])
        else: seconds = rng.random() * .7
        s.start([target]); then and then(); end = time.time() + seconds
        while time.time() < end and not s.aims[target].hit(): time.sleep(.002)
        if not fills: s.kill([target, *companions])
        hit = s.aims[target].hit(); s.aims[target].disarm()
        COUNTS[('filled at ' if fills else 'cut at ') + (aim if hit else 'a random moment')] += 1
        say('fill' if fills else 'cut', target, companions, 'at', aim, ':', hit)
        if fills: return s.stay_full(target, hit)
        if rng.random() < .15:  # Only the process dies at first. The next one sees what was not synced, and then the power fails.
            s.start([target, *companions]); time.sleep(rng.random() * .5); s.notice_exits()
        s.cut([target, *companions])
    def stay_full(s, target, is_full):
        if not is_full: s.disks[target].fill(s.rng.choice([0, 4096, 65536, 1 << 20]))
        COUNTS['full disks'] += 1
        for attempt in range(s.rng.randint(1, 3)):  # Its unit starts it again and again.
            s.start([target]); end = time.time() + (.3 if attempt else 1)
            while time.time() < end and s.c.procs[target].poll() is None: time.sleep(.005)
            COUNTS['exits on a full disk'] += s.c.procs[target].poll() is not None; s.notice_exits()
        if s.rng.random() < .3: s.cut([target])
        s.disks[target].free(); time.sleep(.05); s.notice_exits()
    def step(s):
        rng, stage = s.rng, s.rng.choice(STAGES)
        if stage in ('copy', 'replace', 'survivor', 'chain') or rng.random() < .6: s.heal()
        else: s.notice_exits(); s.start(); time.sleep(rng.random() * .3)
        try: replicas, spares = s.roles()
        except (ValueError, IndexError, KeyError, TypeError): return
        if len(replicas) <= s.f: return
        s.ran_on = set(replicas)
        rng.shuffle(replicas); first, second = replicas[:2]; spare = rng.choice(spares + spares[:1] * 3) if spares else second; say('stage', stage, replicas, spares)
        lap = lambda: time.sleep(rng.choice([.3, 1.2, 2.2]))
        if stage == 'plain':
            aim = rng.choice(['a random moment', 'any call', 'the log', 'a checkpoint', 'a manifest', 'a manifest', 'the feed rotating'])
            s.strike(rng.choice(s.names) if aim == 'a random moment' else first, aim, 4 if 'feed' in aim else 2)
        elif stage == 'restart':
            s.cut(s.names)
            for _ in range(rng.randint(1, 3)): s.strike(rng.choice(replicas + [spare, 'arbiter']), 'a start', .6)
        elif stage == 'away':
            away = replicas[:rng.randint(1, s.f)]; way = rng.randrange(4)
            if way == 0 and spares: s.strike(spare, rng.choice(['a stretch', 'a base moving']), then=lambda: s.cut(away))
            elif way == 1: s.cut(away); lap(); s.strike(replicas[-1], rng.choice(['a manifest', 'the log']), 1)
            elif way == 2 and spares: s.cut(away); lap(); s.strike(spare, 'a stretch', then=lambda: s.start(away))
            else: s.cut(away); lap(); s.strike(first, rng.choice(['a start', 'a copy', 'a manifest', 'the log']), 1)
        elif stage == 'full':  # Several disks fill together, as replicas hold as much as each other.
            full = replicas + rng.sample(spares + ['arbiter', 'archive'], rng.randrange(3)); s.was_full |= set(full); COUNTS['full disks'] += len(full)
            for n in full: s.disks[n].fill(rng.choice([0, 4096, 65536, 1 << 20]))
            for _ in range(rng.randint(2, 5)): time.sleep(.5); s.notice_exits(); s.start()
            if rng.random() < .5: s.cut(s.names)
            for n in full: s.disks[n].free()
            time.sleep(.05); s.notice_exits()
        elif stage == 'chain' and spares:
            # Members lose power one after the other, so that a retired replica depends on several witnesses' stretches.
            for n in [first, *rng.sample(spares + replicas[1:], 2)]: s.cut([n]); time.sleep(rng.random() * .6); s.start([n] * (rng.random() < .4))
            s.strike(rng.choice([first, spare]), rng.choice(['a start', 'a manifest', 'the log']), .5); s.heal()
        elif stage == 'swap': s.strike('arbiter', 'a swap', then=lambda: s.cut([first]))
        elif stage == 'archive': s.strike('archive', rng.choice(['the archive', 'publishing']), 3)
        elif stage == 'backup': s.backup()
        elif stage == 'copy':
            s.kill([first]); s.destroy(first)
            for _ in range(rng.randint(1, 2)): s.strike(first, rng.choice(['a copy', 'an install', 'a manifest']))
            s.heal()
        elif stage == 'survivor' and spares:
            # Witnesses may stand in for f replicas. Then all power fails, and f disks are destroyed, the last replica's among them.
            if rng.random() < .6: s.cut(replicas[:s.f]); time.sleep(.4 + rng.random())
            s.cut(s.names)
            for n in [replicas[-1], *rng.sample(replicas[:s.f] + spares, s.f - 1)]: s.destroy(n)
            s.expect_wait(replicas[-1]); s.heal()
        elif stage == 'drain':
            s.c.sig(first, signal.SIGTERM); time.sleep(rng.random() ** 2 * .3); s.cut(rng.choice([[first], [first, second], [first, 'arbiter'], s.names]))
        elif stage == 'replace' and s.style == 'patient':
            # No log reaches back to the retired replica, so it copies a checkpoint beside its own files.
            s.cut([first]); time.sleep(.6); witnesses = [n for it in s.c.status()['shards'] for n in it['witnesses']]
            s.cut(witnesses); s.held = set(witnesses); time.sleep(3)
            s.strike(first, rng.choice(['a copy beside', 'a copy beside', 'a manifest']), 3); s.held = set(); s.heal()
        elif stage == 'replace' and s.style == 'witnesses':
            # The witness stays for good, so its ring comes round, and its base moves again and again.
            s.cut([first]); s.held = {first}; time.sleep(4.5)
            for _ in range(3):
                s.notice_exits(); s.start(); time.sleep(.5); witnesses = [n for it in s.c.status()['shards'] for n in it['witnesses']]
                s.strike(rng.choice(witnesses or spares), 'a base moving', 4)
            s.held = set(); s.heal()
        elif stage == 'replace' and spares:
            s.cut([first]); time.sleep(3.5)
            if rng.random() < .6: s.strike(spare, 'a recruit', 2)
            s.start(set(s.names) - {first}); end = time.time() + 8
            while time.time() < end and not s.is_replaced(first): time.sleep(.1); s.notice_exits(); s.start(set(s.names) - {first})
            if s.is_replaced(first): COUNTS['replacements'] += 1; time.sleep(.5); s.strike(first, rng.choice(['an erasure', 'the feed being erased', 'the end of an erasure']))
            s.heal()
    def is_replaced(s, n):
        try: shards = s.c.status()['shards']
        except (ValueError, IndexError): return False
        return all(n not in it['members'] + it['retired'] and not it['witnesses'] and len(it['members']) > s.f for it in shards)
    def backup(s):
        """A backup that has exited with 0 outlives a cut, and one that has not is whole or refused."""
        s.heal(); way, disk, aim = s.rng.choice(['exit', 'exit', 'cut', 'fill']), s.disks['backup'], s.aims['backup']
        place, latest = f'{disk.path}/new{s.rng.getrandbits(30)}/backup', s.load.latest
        if way != 'exit': aim.arm('*', '*', s.rng.randint(1, 60), way == 'fill')
        r = tool(aim, 'backup', '--cluster', s.c.file, '--to', place); aim.disarm(); disk.cut(s.rng.choice([0, s.rng.getrandbits(30)])); disk.free()
        verified = s.c.cli('backup', '--verify', place, '--json'); COUNTS['cuts of a backup'] += 1; say('backup', way, r.returncode, verified.returncode)
        expect(r.returncode or verified.returncode == 0, 'a backup that exited with 0 does not verify: ' + verified.stderr)
        expect(verified.returncode == 0 or not os.path.exists(place + '/manifest'), 'a backup has its manifest, and does not verify')
        if verified.returncode == 0:
            it = json.loads(verified.stdout); s.backups.append((it['slot'], sum(shard['idempotency_entries'] for shard in it['rebuilt'])))
            expect(it['slot'] >= latest, 'a backup lacks what was answered before it began')
        shutil.rmtree(os.path.dirname(place), ignore_errors=True)
    def run(s, seconds):
        s.heal(); s.load = Load(s.c, s.rng.getrandbits(30)); end = time.time() + seconds
        while time.time() < end: s.step(); s.check_logs()
        s.heal(); s.cut(s.names); s.load.stop(); s.heal(); s.check()
    def check(s):
        s.kill(['archive']); r = s.c.cli('archive', '--to', s.archive, '--until-now')
        expect(r.returncode == 0, 'the archiver cannot finish: ' + r.stderr[-300:])
        s.cut(['archive']); history, feed = read_archive(s.archive), read_feed(s.c, 'start' if s.keeps_feed else 'oldest')
        expect(feed and feed == (history if s.keeps_feed else history[-len(feed):]), f'the feed ({len(feed)} changes) and the archive ({len(history)}) differ')
        check_history(s.load, history); s.check_logs()
        for slot, entries in s.backups: expect(entries == sum(row[0] <= slot for row in history), f'the backup of slot {slot} has other requests than the history')
        for _, _, i, account, _ in s.rng.sample(history, 10):
            r = s.c.cli('lookup', '--archive', s.archive, '--account', account, '--id', lib.key(i))
            expect(r.returncode == 0 and lib.key(i) in r.stdout, 'a lookup in the archive failed: ' + r.stdout + r.stderr)
        COUNTS['answers'] += len(s.load.answers); COUNTS['refusals'] += len(s.load.refused); COUNTS['backups verified'] += len(s.backups)
        return history
    def close(s):
        if s.load: s.load.stop()
        s.c.close(); s.c.procs.clear()
        for disk in s.disks.values(): disk.close()

def tool(aim, *words): return subprocess.run([BINARY, *map(str, words)], env=dict(os.environ, **aim.env), capture_output=True, text=True, timeout=90)


# ---- The controls ----

def control_disk(kind):
    disk = Disk(kind); path = lambda name: f'{disk.path}/{name}'
    def sync(name): file = os.open(path(name), os.O_RDONLY); os.fsync(file); os.close(file)
    def write(name, text):
        with open(path(name), 'a') as file: file.write(text)
    write('kept', 'synced'); write('old', 'x'); sync('kept'); sync('old'); sync('.')
    write('kept', ' and not'); write('new', 'x'); os.rename(path('old'), path('renamed')); disk.cut()
    found = sorted(set(os.listdir(disk.path)) - {'lost+found'}), open(path('kept')).read(); disk.close()
    if found != (['kept', 'old'], 'synced'): lib.give_up(f'a cut of {kind} left {found}')

def control_without_syncs(rng, kind):
    it = Round(rng, kind, 2, 1)
    try:
        it.heal(); it.load = Load(it.c, 0); time.sleep(.5)
        for aim in it.aims.values(): aim.skip_syncs('*/log')
        time.sleep(.2); it.kill(it.names); it.load.stop()
        for n, disk in it.disks.items(): disk.cut(); it.aims[n].skip_syncs('')
        it.heal(); check_ledger(it.load, {}, dict(it.load.answers))
    except Broken as broken: return say('the control without syncs saw:', broken)
    finally: it.close()
    lib.give_up(f'without any sync, a cut of {kind} still lost nothing')

# ---- The operator's commands ----

def tree(folder):
    """Every file that counts, with a hash of its contents."""
    paths = [os.path.join(at, name) for at, _, names in os.walk(folder) for name in names if name != 'lock' and not at.endswith(('/scratch', '/feed'))]
    return {os.path.relpath(path, folder): hash(open(path, 'rb').read()) for path in paths}

def sync_tree(folder):
    for path in [folder, *(os.path.join(at, name) for at, folders, names in os.walk(folder) for name in folders + names)]:
        file = os.open(path, os.O_RDONLY); os.fsync(file); os.close(file)

class Bench:
    """Cuts the power, or fills the disk, at the calls of a command, and then once more just after the command has ended."""
    def __init__(s, rng, kind): s.rng, s.disk, s.flaws = rng, Disk(kind), {}; s.aim, s.at = Aim(s.disk), s.disk.path + '/work'
    def run(s, *words): return tool(s.aim, *words)
    def reset(s, template):
        s.disk.free(); shutil.rmtree(s.at, ignore_errors=True)
        shutil.copytree(template, s.at) if template else os.mkdir(s.at)
        sync_tree(s.disk.path)
    def sweep(s, name, words, template, check, points=setting('POINTS', 4)):
        """`words` gives the command. `check` gets whether it ended well, and does what the documents say to do then."""
        s.reset(template); s.aim.arm('*', '*', 10**6); r = s.run(*words()); calls = 10**6 - struct.unpack_from('<4xi', s.aim.memory)[0]; s.aim.disarm()
        if r.returncode: lib.give_up(f'{name} failed: {r.stderr}')
        before = tree(s.at); s.disk.cut(); after = tree(s.at); COUNTS['cuts of a tool'] += 1
        lost = sorted(path for path in before if after.get(path) != before[path])
        if lost: s.flaws[name] = f'`{name}` exited with 0, and a cut then took back ' + ', '.join(lost[:3])
        else: s.attempt(name, 'its end', check, True)
        for n in sorted(s.rng.sample(range(1, calls + 1), min(calls, points))):
            fills = s.rng.random() < .3; s.reset(template); s.aim.arm('*', '*', n, fills); r = s.run(*words()); hit = s.aim.hit(); s.aim.disarm()
            if not fills: s.disk.cut(s.rng.choice([0, s.rng.getrandbits(30)]))
            s.disk.free(); COUNTS['full disks' if fills else 'cuts of a tool'] += 1
            if 'panicked' in r.stderr: s.flaws[name + ' panics'] = f'`{name}` panicked: {r.stderr[-300:]}'
            s.attempt(name, ('a full disk ' if fills else 'a cut ') + str(hit), check, r.returncode == 0)
    def attempt(s, name, when, check, has_ended):
        try: check(has_ended); say(name, when, 'held')
        except Broken as broken: s.flaws.setdefault(name + ' midway', f'`{name}`, after {when}: {broken}'); say(name, when, 'BROKEN', broken)

class Running(lib.Cluster):
    """The cluster of a file that exists."""
    def __init__(s, file):
        s.bin, s.file, s.dir, s.text, s.procs, s.env = BINARY, file, os.path.dirname(file), open(file).read(), {}, {}
        s.id = int(re.search(r'^id = "(\w+)"', s.text, re.M)[1], 16)
        s.nodes, s.spares = (re.findall(rf'^\[{table}\.(\w+)\]', s.text, re.M) for table in ('nodes', 'spares'))
        s.voters = ['arbiter']
    def __enter__(s):
        for n in ['arbiter', *s.nodes, *s.spares]: s.start(n)
        return s
    def __exit__(s, *_):
        for n in s.procs: s.kill(n)
    def expect_whole(s):
        r = s.cli('wait', '--seconds', 20); expect(r.returncode == 0, 'the cluster does not serve: ' + r.stderr[-300:])

def cut_tools(rng, kind):
    bench, port, source = Bench(rng, kind), setting('PORT', 24000) + 50, Round(rng, kind, 2, 1, shards=2)
    file, run, template = bench.at + '/cluster.toml', bench.run, tempfile.mkdtemp(dir=TOP) + '/work'
    def succeed(*words): r = run(*words); expect(r.returncode == 0, f'`{words[0]}` then fails: {r.stderr[-300:]}'); return r
    def keep_template(): shutil.rmtree(template, ignore_errors=True); shutil.copytree(bench.at, template)
    sizes = [word for key, value in SIZES.items() for word in ('--set', f'{key}={value}')] + ['--set', 'feed_bytes=8MiB']
    init = lambda *more: ['init', '--cluster', file, '--hosts', ','.join(f'127.0.0.{10 + n}' for n in range(4)), '--arbiter', '127.0.0.2',
                          '--spares', '127.0.0.100', '--port', port, '--set', 'allow_faults=true', *sizes, *more]
    try:
        def check_init(has_ended):
            if not os.path.exists(file):
                expect(not has_ended, 'its files are gone'); bench.reset(None); succeed(*init())
            with Running(file) as c:
                for _ in range(0 if has_ended else 50):
                    if run('init', '--cluster', file, '--configuration').returncode == 0: break
                    time.sleep(.05)
                c.expect_whole(); load = Load(c, 0); load.stop(); check_history(load, read_feed(c, 'start'))
        bench.sweep('init', init, None, check_init)
        bench.sweep('init --no-configuration', lambda: init('--no-configuration'), None, lambda _: None, 0)

        c = source.c; source.heal(); source.load = load = Load(c, 0); time.sleep(.5); load.stop()
        backup, history = template + '.backup', read_feed(c, 'start'); c.cli('backup', '--to', backup, check=True)
        balances, decided = {row[3]: row[4] for row in history}, {row[2]: load.answers[row[2]] for row in history if row[2] in load.answers}
        def check_restored(c):
            c.expect_whole(); load.c = c
            try: check_ledger(load, balances, decided)
            finally: load.c = source.c
        bench.reset(None); succeed(*init('--no-configuration')); keep_template()
        restore = lambda names='r0s0,r1s0,r0s1': ['restore', '--cluster', file, '--from', backup, '--name', names]
        def check_restore(has_ended):
            for n in [] if has_ended else ['r0s0', 'r1s0', 'r0s1']:
                r = run(*restore(n)); expect(r.returncode == 0 or 'already' in r.stderr or 'not empty' in r.stderr, f'it cannot be run again: {r.stderr}')
            with Running(file) as c:
                for _ in range(50):
                    if run('restore', '--cluster', file, '--from', backup, '--configuration').returncode == 0: break
                    time.sleep(.05)
                check_restored(c)
        bench.sweep('restore --name', restore, template, check_restore)
        bench.reset(template); succeed(*restore()); keep_template()
        configure = lambda: run('restore', '--cluster', file, '--from', backup, '--configuration')
        def check_configured(_):
            with Running(file) as c:
                for _ in range(50):
                    r = configure()
                    if r.returncode == 0 or 'is not new' in r.stderr: break
                    time.sleep(.05)
                check_restored(c)
        for _ in range(setting('POINTS', 4) // 2):  # All power fails while the arbiter takes the restored configurations.
            bench.reset(template); restored = Running(file); restored.env = {'arbiter': bench.aim.env}
            with restored:
                time.sleep(.5); bench.aim.arm('*', '*', rng.randint(1, 24), pids=[restored.procs[n].pid for n in restored.nodes + restored.spares])
                configuring = subprocess.Popen([BINARY, 'restore', '--cluster', file, '--from', backup, '--configuration'], stdout=-3, stderr=-3)
                time.sleep(.5); configuring.kill(); configuring.wait()
            hit = bench.aim.hit(); bench.aim.disarm(); bench.disk.cut(rng.getrandbits(30)); COUNTS['cuts of a tool'] += 1
            bench.attempt('restore --configuration', f'a cut {hit}', check_configured, False)

        # The old cluster goes on for a while, and its archive then has changes that the restored one lacks.
        archive, elsewhere = tempfile.mkdtemp(dir=TOP), tempfile.mkdtemp(dir=TOP) + '/restored'; shutil.copytree(template, elsewhere)
        for _ in range(3):
            load.send([(2, lib.new_id(), 1 + n, 1) for n in range(500)], {})
            c.cli('archive', '--to', archive + '/archive', '--until-now', check=True)
        with Running(elsewhere + '/cluster.toml') as restored:
            time.sleep(.5); restored.cli('restore', '--from', backup, '--configuration', check=True); restored.expect_whole()
            follow = lambda: ['archive', '--cluster', restored.file, '--to', bench.at + '/archive', '--after-restore', '--until-now']
            def check_followed(has_ended):
                if not has_ended: succeed(*follow())
                lost = sum(pyarrow.parquet.read_table(pyarrow.BufferReader(open(name, 'rb').read())).num_rows for name in glob.glob(bench.at + '/archive/lost/*'))
                expect(read_archive(bench.at + '/archive') == history and lost == 1500, f'the archive is not the backup, or lost/ has {lost} of 1500 changes')
            bench.sweep('archive --after-restore', follow, archive, check_followed, 3 * setting('POINTS', 4))
        bench.sweep('restore --dir', lambda: ['restore', '--from', backup, '--dir', bench.at + '/new', *sizes], None, lambda _: None, 0)

        bench.reset(None); shutil.copy(c.file, file); shutil.copytree(c.dir + '/certificates', bench.at + '/certificates'); keep_template()
        def again(words, is_done):
            def check(has_ended):
                if not has_ended: succeed(*words())
                expect(is_done(), 'it has not done its work')
            return check
        has_certificate = lambda n: os.path.exists(f'{bench.at}/certificates/holders/{n}.pem') and n in succeed('certificate', 'list', '--cluster', file).stdout
        add = lambda: ['replica', 'add', '--cluster', file, '--hosts', '127.0.0.30,127.0.0.31', '--port', port]
        def check_add(has_ended):
            if not has_ended and 'r2s0' not in open(file).read(): succeed(*add())
            for n in ['r2s0', 'r2s1']:
                if not has_ended and run('certificate', 'issue', n, '--role', 'node', '--cluster', file).returncode: succeed('certificate', 'renew', n, '--cluster', file)
            expect(has_certificate('r2s0') and has_certificate('r2s1') and 'r2s1' in open(file).read(), 'it has not done its work')
        bench.sweep('replica add', add, template, check_add)
        is_revoked = lambda n: re.search(rf'^{n} .*revoked', succeed('certificate', 'list', '--cluster', file).stdout, re.M)
        revoke = lambda: ['certificate', 'revoke', 'gateway', '--cluster', file]
        bench.sweep('certificate revoke', revoke, template, again(revoke, lambda: is_revoked('gateway')))

        files = 0; c.cli('open', '--account', ACCOUNTS, '--balance', 0, '--currency', 978, check=True)
        def clear():
            nonlocal files; files += 1
            with open(f'{TOP}/day{files}.csv', 'w') as rows:
                rows.write('account,amount,currency,type,life_cycle,step,reference\n' + ''.join(f'{ACCOUNTS},1,978,refund,{lib.key()},P01,r{files}-{n}\n' for n in range(3000)))
            return clear_again()
        def clear_again():
            return ['clear', '--cluster', c.file, f'{TOP}/day{files}.csv', '--archive', source.archive, '--report', bench.at + '/report', '--rate', 100000]
        def check_clear(has_ended):
            r = run(*clear_again())
            if r.returncode: succeed(*clear_again()[:6])
            got = {}; load.send([(3, lib.new_id(), ACCOUNTS)], got)
            expect([*got.values()][0][2] == 3000 * files, 'a row was posted twice, or not at all')
            expect(r.returncode == 0, 'the same command fails: ' + r.stderr.strip()[-200:])
        bench.sweep('clear', clear, None, check_clear)

        def accounts():
            nonlocal files; files += 1
            with open(f'{TOP}/new.csv', 'w') as rows: rows.write('number,balance,limit\n' + ''.join(f'{files * 10**6 + n},5,0\n' for n in range(500)))
            return accounts_again()
        accounts_again = lambda: ['import', '--cluster', c.file, f'{TOP}/new.csv', '--bookmark', bench.at + '/bookmark']
        bench.sweep('import', accounts, None, lambda _: succeed(*accounts_again()))

        source.kill(['r1s1']); time.sleep(.5)
        move = lambda: ['move', 'r1s1', '--cluster', file, '--host', '127.0.0.40', '--port', port, '--seconds', 10]
        bench.sweep('move', move, template, again(move, lambda: '127.0.0.40' in open(file).read() and is_revoked('r1s1') and has_certificate('r1s1')))
    finally: source.close(); bench.disk.close()
    for flaw in bench.flaws.values(): print(f'On {kind}: {flaw}')
    expect(not bench.flaws, f'{len(bench.flaws)} flaws, in {", ".join(bench.flaws)}')


def prepare():
    global BINARY, TOP
    BINARY = os.path.abspath(sys.argv[1])
    if libc.unshare(0x20000) or libc.mount(None, b'/', None, 0x44000, None): lib.give_up('it needs root, for a mount namespace')
    TOP = tempfile.mkdtemp(prefix='cuts-', dir=os.environ.get('REGRESSION_TMP') or '/dev/shm'); signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if subprocess.run(['gcc', '-O2', '-shared', '-fPIC', '-xc', '-', '-o', TOP + '/aim.so', '-ldl'], input=SHIM, text=True).returncode: lib.give_up('gcc failed')

def clean_up():
    for disk in list(Disk.all): disk.close()
    shutil.rmtree(TOP, ignore_errors=True)

def main():
    seed = int(sys.argv[2]) if len(sys.argv) > 2 else random.randrange(10**6); prepare()
    rng, parts, where = random.Random(seed), setting('PARTS', 'controls,rounds,tools').split(','), 'the start'
    kinds = [kind for kind in setting('DISKS', 'strict,ext4,xfs').split(',') if kind == 'strict' or shutil.which('mkfs.' + kind)]
    try:
        if 'controls' in parts:
            for kind in kinds: control_disk(kind)
            if 'strict' in kinds: control_without_syncs(rng, 'strict'); COUNTS.clear()  # A loop device keeps the log's direct writes, synced or not.
        for n in range(setting('ROUNDS', 3) * ('rounds' in parts)):
            kind, (replicas, spares, shards) = kinds[n % len(kinds)], rng.choice([(2, 1, 1), (2, 2, 1), (3, 2, 1), (3, 2, 1), (2, 1, 2)])
            style = rng.choice(setting('STYLES', 'usual,usual,patient,witnesses').split(','))
            if style == 'patient': spares = replicas
            where = f'{replicas} replicas of {shards} shards, {spares} spares, on {kind}'; say('round', n, where + ',', style)
            it = Round(rng, kind, replicas, spares, shards, rng.choice(['8MiB', '8MiB', '96MiB']), style=style)
            try: it.run(setting('SECONDS', 20))
            except Broken:
                if os.environ.get('KEEP'): print('The logs are in', it.c.dir); keep_evidence(it)
                raise
            finally: it.close()
            COUNTS['rounds'] += 1
        if 'tools' in parts: where = 'the tools'; cut_tools(rng, kinds[0])
    except Broken as broken:
        print(json.dumps(COUNTS, sort_keys=True)); print(f'BROKEN with seed {seed}, in {where}:', *str(broken).split()); return 1
    except (subprocess.CalledProcessError, FileNotFoundError) as error: lib.give_up(f'{error} {getattr(error, "stderr", "")}')
    finally: clean_up()
    print(json.dumps(COUNTS, sort_keys=True))
    print(f"All held with seed {seed}: {COUNTS['power cuts']} power cuts of {COUNTS['disks cut']} disks, {COUNTS['full disks']} full disks, "
          f"{COUNTS['cuts of a backup'] + COUNTS['cuts of a tool']} cuts of tools, and {COUNTS['answers']} answers checked.")
    return 0

def keep_evidence(it):
    with open(it.c.dir + '/status.txt', 'w') as file: file.write(it.c.cli('status').stdout + it.c.cli('feed', '--reach', '--no-scrub').stdout + it.c.cli('status', '--json').stdout)
    it.kill(it.names)
    for n in it.names: subprocess.run(['cp', '-r', it.disks[n].path, f'{it.c.dir}/{n}.disk'], capture_output=True)

if __name__ == '__main__': sys.exit(main())
