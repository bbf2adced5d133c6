# Where the main job's time goes at full size

## The question for many machines

One machine holds 160 peers and 3 fast readers at a fifth of the real rates, and gives about 5 first reads for each interface, so its
p99 is one read. The simulator has 4,000 peers, but no host cache, no TCP and no CPU. Neither shows what happens when 300 jobs on
75 hosts share popular files and holders while 1,720 real peers leave. Even at a twentieth of the real rates those hosts receive 4.7 GB/s,
from 2 TB of disks. The run should answer:

1. What is the p99, and which resource do the slowest reads wait for?
2. Do 9 index peers enroll and serve 3,991 storage peers?
