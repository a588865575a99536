/** The packets that flows select, and how two selections overlap. */
package io.bulkhead.model.match;
