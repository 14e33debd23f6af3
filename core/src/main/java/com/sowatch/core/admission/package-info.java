/**
 * Overload control. {@link com.sowatch.core.admission.AdmissionController} makes every decision;
 * the other classes measure a resource, or turn its capacity into a pace.
 */
package com.sowatch.core.admission;
