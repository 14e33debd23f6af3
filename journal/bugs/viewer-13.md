# viewer-13: one failure stopped a searching viewer's descriptor requests

Status: fixed

Found by a model testing the SDK and `watch`. A new server was found after 12 to 28 s.

**Cause.** The backoff of 20 to 40 s also applied to a viewer without a source, and descriptors were 5 s apart.

**Fix.** A search gets an attempt every 2 s, whatever the last one's result. That is the documented load, and 2.5 times the former one.

**Test.** `RenewalTest.searchAsksForDescriptorsDespiteFailures` failed without the fix. The script's reads ended within 1.4 s.
