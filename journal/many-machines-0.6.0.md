# The soak and the run at 4 TB, for version 0.6.0

## The questions for many machines

1. [An hour at the peak](peak-soak.md) overloaded eight followers, and their disks fell ever further behind. The known causes have been fixed since, but one machine's device cannot carry two followers at that rate.
   What is the highest rate that eight followers carry under a sale's writes, and does anything degrade over an hour of it, with faults? That takes the same 13 machines with 86 cores, for about 130 core-hours.
2. The [last run at 4 TB](where-the-time-goes.md#again-after-the-changes) was spoiled, and had neither writes nor checked answers. Are the answers of this version right at full size, and where does its time go?
   That takes the same 242 machines, for about 260 core-hours.
