/**
 * Runs shards: queueing, admission, batching and leadership. The clock, the log and the network are
 * injected, so the tracker, the simulator and the client tests all run this code.
 */
package com.sowatch.core.runtime;
