/** The choice of an AES-GCM implementation for trackers and load generators. */
package com.sowatch.tracker.crypto;
