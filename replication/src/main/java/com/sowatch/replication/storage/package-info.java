/** Internal: the checksummed on-disk formats of a node and its replicas. */
package com.sowatch.replication.storage;
