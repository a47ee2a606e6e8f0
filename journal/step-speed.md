# The speed of the step

## Problem
At full size the step took 1.6 s for 0.09 s of arithmetic, and a storage node used 1.3 of its 8 cores.
