# A replica without requests of its own excused a slow peer

Severity: stall. Status: fixed. It was in no release.

**How it showed.** By reading. In the simulator, 150,000 requests a second came through one router, and so through one sequencer. After 7 s that
replica began to lose its core for up to 30 ms at a time. With seed 0 it was still a member 2.5 s later, and with seed 1 it went after 1.6 s. Both now take 0.6 s.

    cluster --spares 1 --routers 1 --frame-bytes 128KiB --mtu 60000 --id-memory 512MiB --log-bytes 64MiB --checkpoint-every 32MiB --witness-bytes 128MiB --crash-after 200
    transcript off
    boot
    traffic off
    repeat 7000 send 150 ; run 1ms
    starve r0s0 30ms
    repeat 2500 send 150 ; run 1ms
    await members r1s0 spare0 --within 1ms

**Cause.** [A grown load](../decisions/grown-load.md) excuses a late member, and a replica learned the usual load only from its own prompt answers. With no
requests of its own, it took any load over 4 KiB a slot for a grown one, for ever.

**Fix.** Such a replica learns the usual load while no member has been late for a second.

**Test.** A unit test in `ordering/overload.rs`. The script above is too slow for the suite.
