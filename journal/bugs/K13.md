# K13: a death after a fencing stops the group

Status: open

Found by a model reading the journal. Two voters tolerate no failure, and without fencing K12 would last as long as the outage. That is a trade-off, not a proof: a survivor that never restarted holds every committed entry, but readmitting the third without a quorum needs a protocol beyond Raft, which was not attempted. `RecoveryTest` has the expected failure.
