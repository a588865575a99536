package io.bulkhead.lab.dataplane.ovs;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.function.Consumer;

/** The kernel sleeps for tens of milliseconds to close each packet socket, and a network has hundreds. */
final class Closer {
    private Closer() {}

    static <T> void closeConcurrently(List<T> resources, Consumer<T> close) {
        List<Thread> threads = resources.stream()
                .map(resource -> new Thread(() -> close.accept(resource), "ovs-close"))
                .toList();
        threads.forEach(Thread::start);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
}
