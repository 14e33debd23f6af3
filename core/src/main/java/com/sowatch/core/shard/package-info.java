/** A shard leader's entry points, which join the parts of the packages below. */
package com.sowatch.core.shard;
