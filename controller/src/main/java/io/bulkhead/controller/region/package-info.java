/** The child side of a region: what lets a parent appear as one virtual big switch to the group above. */
package io.bulkhead.controller.region;
