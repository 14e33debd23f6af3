# records-4: a hung content directory blocks a small server's health routes

Status: fixed

Found by a model that tried to break the servers' fixes. On two cores, `/healthz`, `/readyz` and `/metrics` stopped answering.

**Cause.** The scan and the catalogue's follower ran on virtual threads, and each kept a carrier while the disk blocked it.

**Fix.** The scan has a platform thread, and the follower writes in the background ([records-8](records-8.md)).

**Test.** The reproduction passes. `HungFileTest.scanKeepsNoCarrierOfVirtualThreads` fails if the scan runs on a virtual thread. It checks that cause, since the symptom needs a blocked system call and a JVM with two carriers.
