/** Raft groups over an authenticated transport. */
package com.sowatch.replication;
