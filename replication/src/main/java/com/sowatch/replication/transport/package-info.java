/** Internal: requests and responses between nodes over mutually authenticated TLS. */
package com.sowatch.replication.transport;
