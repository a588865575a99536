/** TCP proxies that let the lab isolate a process without privileges. */
@NullMarked
package io.bulkhead.lab.proxy;

import org.jspecify.annotations.NullMarked;
