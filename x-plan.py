for env in [dict(X_PINGS="1"), {}] * 2: emit(fault, "--scenario kill", KILL, **env)
emit(fault, "--scenario pause", KILL + [(KILL[0][0], (81, 261), 12)])
for env in [dict(X_PINGS="1"), {}]: emit(fault, "--scenario kill --routers 4 --set router_threads=1", ROUTER, X_ROUTER="1", **env)
emit(overload, "--seconds 12")
big = "--accounts 20M --rate 1M --warm-seconds 15 --seconds 6"
emit(wipe, big)
if time.time() - began < 420: emit(wipe, big, X_ASIDE="1", X_COPY="20")
