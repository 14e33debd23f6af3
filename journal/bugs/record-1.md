# record-1: a title does not open beside a server that its descriptor lacks

Status: open

Found by a model auditing playback under faults. A shard changed its leader while server 2 was down. Server 2 returned, server 1 hung, and the tracker paused for 1.5 s as a viewer opened the title. `openTitle` failed after 20 s; a second call worked.

**Causes, from reading.** A new leader names only servers that it has heard, and the account service caches that partial list until its next query. The manifest's download, unlike the search for a piece, never asks for a new descriptor.

**Left to try.** Renewing the descriptor during that download. It was found after the last product change.

**Test.** `StaleDescriptorTest.titleOpensIfOnlyTheFirstDescriptorLacksALiveServer` is an expected failure.
