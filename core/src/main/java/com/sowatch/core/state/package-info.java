/** The tables of a shard's leader, and how a term fills them from the replicated records. */
package com.sowatch.core.state;
