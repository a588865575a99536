/** Software switches, their links, and walks through their tables. */
package io.bulkhead.simulator.network;
