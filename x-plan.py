router = "--scenario kill --routers 4 --set router_threads=1"
R = [([("router1", "Io"), ("load", "ping Lat move tcp")], (0, 3500), 500)]
for env in [dict(X_PINGS="1", X_SHORT="1"), {}, dict(X_PINGS="1"), dict(X_SHORT="1"), dict(X_PINGS="1", X_SHORT="1"), {}]: emit(fault, router, R, X_ROUTER="1", **env)
emit(fault, "--scenario kill", [([("r0", "Ep St Unc Unap inn out Sy"), ("spare0", "core Co Sy")], (8, 44), 2)])
emit(overload, "--seconds 12")
big = "--accounts 20M --rate 1M --warm-seconds 15 --seconds 6"
emit(wipe, big, X_ASIDE="1")
if time.time() - began < 380: emit(wipe, big + " --set copy_bytes_per_s=1GiB", X_ASIDE="1", X_RUN="1")
