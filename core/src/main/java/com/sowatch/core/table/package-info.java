/** The replicated records of a shard. */
package com.sowatch.core.table;
