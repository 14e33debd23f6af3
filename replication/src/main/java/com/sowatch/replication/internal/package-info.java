/** Internal: reflective access to JRaft, shared by the storage and Raft packages. */
package com.sowatch.replication.internal;
