# missing-segment-hang: one missing segment on an origin stalls a page for good

Status: fixed

The player waited without an error or a fallback, and asked the origin twice a second. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** Any received byte restarted the timeout of 8 s, and each retry received the end of the previous file again. An origin that sent a byte now and then did the same.

**Fix.** Each read keeps the highest block that each source has reached in each piece, and only a higher one is progress. Other pieces count only while the awaited one has no fault. Faults are kept for each piece, so the error names the cause, and another piece's success cannot turn corrupt bytes into a fallback. A link below 16 kbit/s now gets errors. Reads of IndexedDB and of signatures have timeouts too.

**Tests.** `web/test/origins.test.js`, `system-tests/browser/missing_segment_hangs_player.py`.
