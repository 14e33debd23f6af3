/** The leases, and the slots that they occupy. */
package com.sowatch.core.lease;
