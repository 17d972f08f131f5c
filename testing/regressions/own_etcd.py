"""A cluster with an etcd of its own, whose members a script starts and stops."""
import os, shutil, subprocess, sys, time
from lib import Cluster, give_up


class WithEtcd(Cluster):
    def __init__(s, port, members, **sets):
        sys.excepthook = lambda kind, error, trace: give_up(repr(error))
        if not shutil.which('etcd'): give_up('etcd is missing')
        s.ports = [22300 + 10 * n for n in range(members)]
        super().__init__(sys.argv[1], port, init=False, reserve_disk='false', **sets)
        for n in range(members): s.start_member(n)
        began = time.time()
        while s.cli('init', '--configuration').returncode:
            if time.time() > began + 30: give_up('etcd did not start: ' + s.log('etcd0')[-400:])

    def cli(s, *words, **options):
        if words[:2] == ('init', '--hosts'):
            words = [*words[:3], '--etcd', ','.join(f'https://127.0.0.1:{port}' for port in s.ports), *words[5:]]
        return super().cli(*words, **options)

    def start_member(s, n):
        log = open(f'{s.dir}/etcd{n}.log', 'a')
        s.procs[f'etcd{n}'] = subprocess.Popen([s.bin, 'arbiter', '--member', str(n), '--cluster', s.file], stdout=log, stderr=log)

    def folder(s, n): return f'{s.dir}/arbiter/etcd{n}'

    def states(s): return [member['state'] for member in s.status()['etcd']]

    def followers(s): return [n for n, state in enumerate(s.states()) if state != 'leader']

    def keep_folder(s, n):
        s.kill(f'etcd{n}'); time.sleep(.5); shutil.copytree(s.folder(n), s.folder(n) + '.old'); s.start_member(n)

    def put_folder_back(s, n):
        s.kill(f'etcd{n}'); time.sleep(.5); shutil.rmtree(s.folder(n)); os.rename(s.folder(n) + '.old', s.folder(n))

    def comes_to_serve(s, members, seconds):
        deadline = time.time() + seconds
        while not all(state in ('leader', 'follower') for n, state in enumerate(s.states()) if n in members):
            if time.time() > deadline: return False
            time.sleep(.5)
        return True
