# K3: a forced recovery replaces a newer, unreachable copy

Status: open

Found by a model reading the journal. A recovery of the control group now requires every member to answer or be named as lost (`MembershipFaultTest`). Restoring a disk copy from a time with one member remains unsafe, and has no test.

The fix is written but unconfirmed: no test was seen to fail without it.
