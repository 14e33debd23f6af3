/** Internal: one JRaft node for each replica, and the rules that make its restart safe. */
package com.sowatch.replication.raft;
