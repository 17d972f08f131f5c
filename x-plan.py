for s in ["kill", "kill", "freeze", "pause"]: emit(fault, "--scenario " + s, KILL + ([(KILL[0][0], (81, 261), 10)] if s == "pause" else []))
emit(fault, "--scenario kill --routers 4 --set router_threads=1", ROUTER, X_ROUTER="1")
emit(overload, "--seconds 12")
big = "--accounts 20M --rate 1M --warm-seconds 15 --seconds 6"
emit(wipe, big)
if time.time() - began < 360: emit(wipe, big + " --set copy_bytes_per_s=2GiB", X_ASIDE="1")
