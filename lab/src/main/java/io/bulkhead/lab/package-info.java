/** Cluster launcher, faults, workloads and evidence. */
package io.bulkhead.lab;
