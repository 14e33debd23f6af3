/** Granting, renewing, claiming and releasing slots. */
package com.sowatch.core.lease;
