/** The data plane: datagrams in, shard replicas, and replies out after commit. */
package com.sowatch.tracker.shard;
