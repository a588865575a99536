/** Networks, inventories, flow specifications and their file formats. */
package io.bulkhead.model;
