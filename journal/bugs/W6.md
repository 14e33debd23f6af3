# W6: tests turned off the default of a first piece from a server

Status: fixed

Found by a model reading the history of the checks.

`DualStackTest` now uses the default, and allows one direct piece of its four. The client's `RandomFaultTest` runs its 50 schedules a second time with the default and two servers. Both passed. Tests that put a fault into the first transfer still turn it off, because they must know that transfer's source.
