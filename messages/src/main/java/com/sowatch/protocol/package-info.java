/** The records that clients and trackers exchange. */
package com.sowatch.protocol;
