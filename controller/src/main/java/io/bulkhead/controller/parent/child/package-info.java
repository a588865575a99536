/** The sessions with children, their cross-checked claims, their trust states and their deadlines. */
package io.bulkhead.controller.parent.child;
