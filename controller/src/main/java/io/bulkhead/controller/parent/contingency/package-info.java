/** Plans the replacement paths for large risks before they fail, and activates them. It changes flows only through the update engine. */
package io.bulkhead.controller.parent.contingency;
