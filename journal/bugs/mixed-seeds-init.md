# mixed-seeds-init: `cluster init` denies a restore that it has made, on seeds of two releases

Status: fixed

Found by a model that recorded operators' commands under faults. After a loss of the disks during an upgrade, the command exited with 1 and "nothing was changed", and the backup served 30 s later.

**Cause.** The first fix of [reserved-seed](reserved-seed.md) took a reservation's nonce for the founding's id. A founder of 92c502a9 sends a random one, so an upgraded seed refused its table until the reservation ended.

**Fix.** Only a reservation that names its founder, as those of this release do, excludes other tables.

**Tests.** `restore/mixed_seeds_deny_restore`, `SeedsTest.reservationOfAnEarlierReleaseExcludesNoTable`.
