/** The policies that the product is compared with. They run the product's piece fetcher. */
package com.sowatch.lab.baseline;
