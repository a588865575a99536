/** What the parent stores for operators: tokens, replies to retried requests, the audit log, alarms and histories. */
package io.bulkhead.controller.parent.access;
