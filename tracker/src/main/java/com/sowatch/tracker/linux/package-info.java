/** Linux's system calls and CPU quotas. */
package com.sowatch.tracker.linux;
