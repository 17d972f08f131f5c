"""Strangers and idle connections lock nobody out. That must hold at a member of etcd too, and under a low `ulimit -n`.

Callers with no certificate begin a handshake each, and then say nothing. The member must still answer an operator. The script needs etcd.
"""
from lib import *

sys.excepthook = lambda kind, error, trace: give_up(repr(error))
ADDRESS, HALF_A_HELLO = ('127.0.0.2', 24580), b'\x16\x03\x01\x00\x04\x01\x00\x10\x00'
folder = tempfile.mkdtemp(prefix='cw-', dir=os.environ.get('REGRESSION_TMP')); atexit.register(shutil.rmtree, folder, True)
os.environ['CLOCKWORK_CLUSTER'] = folder + '/cluster.toml'

def cli(words): return subprocess.run([sys.argv[1], *words.split()], capture_output=True, text=True)
def state(): return json.loads(cli('status --json').stdout.splitlines()[-1])['etcd'][0]['state']
def comes_up(): return any(state() == 'leader' or time.sleep(.5) for _ in range(20))

cli('init --hosts 127.0.0.10,127.0.0.11 --port 24500 --etcd https://%s:%d --set min_copies=1 --set allow_faults=true' % ADDRESS)
member = subprocess.Popen(['sh', '-c', 'ulimit -n 1024; exec "$0" arbiter --member 0', sys.argv[1]], stderr=subprocess.DEVNULL)
atexit.register(lambda: (member.kill(), member.wait()))
if not comes_up(): give_up('etcd did not start')
strangers = []
try:
    while len(strangers) < 900:
        strangers.append(socket.create_connection(ADDRESS, 1)); strangers[-1].sendall(HALF_A_HELLO); time.sleep(.001)
except OSError: pass
is_up = comes_up()
print(f"with {len(strangers)} idle strangers the member {'answers' if is_up else 'is out of reach'}")
sys.exit(0 if is_up else 1)
