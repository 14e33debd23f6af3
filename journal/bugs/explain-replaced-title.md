# explain-replaced-title: `explain` missed a viewer of a replaced title

Status: fixed

A model testing the diagnosis replaced a playing title. `explain` then said that its viewer had no demand.

**Cause.** It looked only for the name's current title id, in that id's shards.

**Fix.** It also looks for the name's replaced titles that are not yet deleted, and explains the one that the viewer fetches.

**Test.** `access/explain_misses_viewer_of_replaced_title`.
