/** Deciding which leases a viewer keeps, loses and gains. */
package com.sowatch.core.assignment;
