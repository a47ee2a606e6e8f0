# Faults at full size, after the speed work

## The question for separate machines

With default settings and a fresh seed, do 1,200 trainers of 50M parameters keep promises 1, 2, 3 and 5 at peak load through wiped disks, a half-cut storage node, `volary rollback`
with its default timeout, and a power loss at every replica and storage node? Release 0.8.0 did not: its first commit came 67 s after the last restart, and its rollback took 40 s.
The trainers need 1.3 TB of memory, so one machine cannot answer it. `full_size_faults.toml` needs about 100 GB for its trainers alone, and has never run.
