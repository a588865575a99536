/** Numbering and comparison of successive inventories. */
package io.bulkhead.deployment.inventory;
