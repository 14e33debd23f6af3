/** The shard state machine and ranking. No I/O. */
package com.sowatch.core;
