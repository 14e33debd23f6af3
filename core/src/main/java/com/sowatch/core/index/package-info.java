/** Finding the holders of a piece by location. */
package com.sowatch.core.index;
