#!/usr/bin/env python3
"""A gateway's key has no business with etcd, but a member's guard parses its requests before it says so.

The gateway sends 1 MB of small JSON objects on each of many connections, and their last bytes all at once. So does a node that
has been revoked since it connected. The guard's memory must stay small.

usage: gateway_exhausts_the_guard.py BINARY
"""
from lib import *
from own_etcd import WithEtcd

CONNECTIONS, MOST_MIB = 32, 400
c = WithEtcd(int(os.environ.get('PORT', 27800)), 3)
body = b'[' + b'{"":0},' * 140_000 + b'0]'
request = b'POST /v3/kv/txn HTTP/1.1\r\nContent-Length: %d\r\n\r\n' % len(body) + body


def peak_after_attack(holder, member, is_revoked):
    context = ssl.create_default_context(cafile=c.dir + '/certificates/etcd/authorities.pem')
    context.load_cert_chain(f'{c.dir}/certificates/holders/{holder}.pem'); context.set_alpn_protocols(['clockwork-holder'])
    streams = []
    for _ in range(CONNECTIONS):
        try:
            stream = context.wrap_socket(socket.create_connection(('127.0.0.1', c.ports[member]), 20), server_hostname='127.0.0.1')
            stream.sendall(request[:-1]); streams.append(stream)
        except OSError: pass
    if is_revoked: c.cli('certificate', 'revoke', holder, check=True); time.sleep(1)
    for step in (lambda it: it.sendall(request[-1:]), lambda it: it.recv(1)):
        for stream in streams:
            try: step(stream)
            except OSError: pass
    guard = subprocess.check_output(['pgrep', '-P', str(c.procs[f'etcd{member}'].pid), '-f', 'guard'], text=True).split()[0]
    peak = int(re.search(r'VmHWM:\s+(\d+)', open(f'/proc/{guard}/status').read())[1]) >> 10
    print(f'after {len(streams)} requests of {holder}, the guard had taken {peak} MiB')
    return peak


sys.exit(max(peak_after_attack('gateway', 0, False), peak_after_attack('r1s0', 1, True)) > MOST_MIB)
