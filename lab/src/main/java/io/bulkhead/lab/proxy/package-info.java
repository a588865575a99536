/** TCP proxies that let the lab isolate a process or delay its traffic without privileges. */
@NullMarked
package io.bulkhead.lab.proxy;

import org.jspecify.annotations.NullMarked;
