/** The viewer SDK. */
package com.sowatch.client;
