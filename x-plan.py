emit(wipes, "--accounts 20M --rate 1M --warm-seconds 17 --seconds 225", "none run=8,again=1,streams=12,behind=4,pace=4 none run=8 again=1 streams=12,pace=4 copy=20,parts=8,run=8,again=1 run=8,again=1,streams=12,behind=4,pace=4", (0, 1), 420)
K = [([("r0", "Ep St Unc Unap inn out core led Sy"), ("spare0", "St Unc core Co Sy sy syn"), ("load", "Lat")], (6, 48), 2)]
for i in range(2): emit(fault, "--scenario kill", K)
