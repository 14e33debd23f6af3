# More threads for a busy shard

A shard's thread hands its system calls and its cipher to two more threads while it is busy, and each replica of a port has its own thread.
