# K12: a restart beside a dead voter stops the group

Status: open

Found by a model reading the journal. With A dead and C behind, B sees the same whether its disk is current or an old copy without what A and B committed. Any rule that proceeds in the first case loses data in the second, and a marker on the disk is copied with it. So the guard against old disks allows no fix. `RecoveryTest` has the expected failure.
