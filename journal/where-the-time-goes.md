# Where the time goes

## The questions for many machines

1. One machine's device ends at 75,000 reads/s, so it [cannot carry](peak-workload.md) even two followers at the peak, or eight at the usual rate. With a device and 4 CPUs for each of eight
   followers, where does a read's time go, what gives way first at the peak, and is resource use flat for an hour with faults? That takes 13 machines with 86 cores.
2. The [runs at 4 TB](large-database.md) recorded latencies, but not what the machines did meanwhile, and had no history. Which resource limits each phase, and why are the last machines last?
   That takes the same 242 machines, for about 220 core-hours.
