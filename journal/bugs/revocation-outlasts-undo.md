# revocation-outlasts-undo: a viewer without trackers stayed refused after an undo

Status: fixed

Found by a model testing the login. A tracker had told the viewer of its revocation. It then lost its path to the trackers, and still got 403 90 s after the undo, although its renewals succeeded.

**Cause.** Only a tracker or a new peer id could end a tracker's revocation, because an account service may be the one that is behind.

**Fix.** The refusal and the descriptor both carry the revocations' sequence. A descriptor ends the refusal if its sequence exceeds both the refusal's and that of the descriptor that the viewer then had. The second condition keeps a service with a lost history from overruling restored trackers.

**Cost.** An optional field in the descriptor. A refusal by a tracker of release 0.4.0 has no sequence, and ends as before.

**Tests.** `ViewerAccessTest.onlyADescriptorOfLaterRevocationsEndsATrackersRevocation`, `access/undone_revocation_outlasts_renewal`.
