/** Which pairs of peers can connect, and how. See journal/reachability.md. */
package com.sowatch.core.reachability;
