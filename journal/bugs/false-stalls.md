# false-stalls: smooth playback was reported as stalls

Status: fixed

A model testing the reports played a title on a downlink of three times its bitrate. No read waited over 0.4 s, yet the report had a startup of 6 s, 5 stalls and 22% rebuffering.

**Cause.** A wait ran from the first blocked read to the piece's end, although readers get each verified block at once.

**Fix.** A job records the block for which its readers wait, and the wait ends when that block is verified. The browser package had the same mistake, but its players get a segment only as a whole. There a wait still lasts until the end of the segment or its piece if the player's buffer has under 4.5 s.

**Tests.** `ViewingReportTest.blocksThatArriveSteadilyEndTheStartupAndAreNoStall`, and `access/steady_download_is_reported_as_stalls`. The browser's rule is tested on the agent, in `ViewingReportTest`, and not in a browser on a slow link.
