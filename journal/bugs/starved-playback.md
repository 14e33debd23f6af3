# starved-playback: reads of one rendition kept another from any transfer

Status: fixed

Found by a model testing the viewer SDK. Beside six connections that read a second rendition, the playing one got no byte for 60 s.

**Cause.** An awaited piece of a prefetched rendition needed the number of transfers to fall below its slots. Reads on demand counted as transfers, but added no slot.

**Fix.** After 1 s in the queue, a read of blocks runs beside the others: [read-admission.md](../read-admission.md).

**Tests.** `ReadFairnessTest.prefetchedRenditionIsServedBesideReadsOnDemand`. In `viewer/random_reads_starve_playback`, the longest wait is now 4.9 s.
