emit(wipes, "--accounts 20M --rate 1M --warm-seconds 17 --seconds 185", "none run=8,again=1,streams=12,behind=4,pace=4 none run=8,again=1 streams=12 copy=20,parts=8,run=8 pace=4,parts=8,again=1 none", (0, 1), 380)
K = [([("r0", "St Unc Unap inn out core led Sy Dur"), ("spare0", "St core Sy Dur"), ("load", "Lat")], (8, 44), 2)]
for i, sw in enumerate(["none", "a=16", "none", "a=16", "none", "a=16"]):
    if time.time() - began > 455: break
    Path("/dev/shm/x-rejoin/sw").write_text(sw); emit(fault, "--scenario kill", K if i < 4 else [], SW=sw)
