# relays-1: one broken relay made a viewer drop a healthy source

Status: fixed

A relay that accepted connections and forwarded nothing, or altered the handshake, was offered again every 30 s. Its second failure made the viewer report the source, which also retired a circuit
that was delivering through another relay. The viewer returned to servers after 9 relayed pieces. No piece was late.

**Cause.** `FailureReports` remembered the source of the latest failed circuit, but not its relay.

**Fix.** The source is reported only if the two relays differ. In the same runs, the viewer then stayed on the healthy relay to the title's end.

**Test.** `FailureReportsTest.repeatedFailureOfOneRelayDoesNotReportTheSource`.
