"""One member of etcd is frozen, and another restarts with a sound folder. Somebody with no certificate names, as the server that
it calls, what etcd logs of an old folder. The member must still serve, or etcd has no majority."""
import signal, socket, ssl, sys, threading, time
from own_etcd import WithEtcd

c = WithEtcd(22120, 3)
frozen, restarted = c.followers()[:2]
context = ssl._create_unverified_context()

def call():
    while True:
        try: context.wrap_socket(socket.create_connection(('127.0.0.1', c.ports[restarted] + 1), 1), server_hostname='has been permanently removed').recv(1)
        except OSError: time.sleep(.001)

c.procs[f'etcd{frozen}'].send_signal(signal.SIGSTOP)
c.kill(f'etcd{restarted}')
threading.Thread(target=call, daemon=True).start()
time.sleep(1); c.start_member(restarted); time.sleep(3)
serves = c.comes_to_serve({restarted}, 15)
print(f'The members are {c.states()}.', *[it[-110:] for it in c.log(f'etcd{restarted}').splitlines() if 'too old' in it])
sys.exit(not serves)
