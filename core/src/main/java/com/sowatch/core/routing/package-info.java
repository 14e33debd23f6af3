/** Which shard hosts each swarm, and the splitting of hot titles. */
package com.sowatch.core.routing;
