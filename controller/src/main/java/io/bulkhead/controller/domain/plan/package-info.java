/** The domain's part of contingency plans. */
package io.bulkhead.controller.domain.plan;
