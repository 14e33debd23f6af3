# control-1: emptied founders found a second cluster

Status: open

Found by a model testing the control group. The two clusters shared terms and revisions, and merged silently, so one title id named two titles.

The first control leader now commits a random founding id, and connections between different ids close. The called cluster reports it and refuses writes. It still acknowledges writes until the first contact: emptied founders cannot tell this case from a first start, and preventing it needs an explicit founding step. Merging was rejected because title ids collide, and yielding automatically because the caller may predate a restore.

Tests: `TransportTest`, and `MembershipFaultTest` with an expected failure.
