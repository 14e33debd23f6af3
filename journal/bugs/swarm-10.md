# swarm-10: at 128 kbit/s, no piece arrived

Status: fixed

Found by a model testing transfers between viewers and servers. 167 of 169 requests were cancelled before a byte.

**Cause.** Bytes counted only with a whole TLS record, so overlapping requests shared the link until all timed out.

**Fix.** Progress includes the incomplete record, so a search ends with the first packets. The pause that a late transfer may make doubles, up to 5.6 s.

**Test.** The longer timeouts have the test of [viewer-1](viewer-1.md). `IncompleteRecordTest` fails without the count below TLS.
