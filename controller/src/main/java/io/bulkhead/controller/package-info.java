/** The parent and domain state machines. */
package io.bulkhead.controller;
