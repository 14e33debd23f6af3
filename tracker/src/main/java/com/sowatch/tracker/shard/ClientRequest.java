package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.ReceivedDatagram;

/** What waits in a serving thread's queue: a datagram, or a request that another thread opened. */
sealed interface ClientRequest extends ReceivedDatagram permits SealedRequest, OpenedRequest {}
