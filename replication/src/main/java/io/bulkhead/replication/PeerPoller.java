package io.bulkhead.replication;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Asks the peers for their states in the background, so that a silent peer does not delay the others' answers. */
final class PeerPoller {
    private record Answer(long requestTimeNs, PeerState state) {}

    private final Collection<PeerClient> clients;
    private final Executor executor;
    private final Runnable onAnswer;
    private final Set<String> pendingPeerIds = ConcurrentHashMap.newKeySet();
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();
    private final Map<String, String> errors = new ConcurrentHashMap<>();

    PeerPoller(Collection<PeerClient> clients, Executor executor, Runnable onAnswer) {
        this.clients = clients;
        this.executor = executor;
        this.onAnswer = onAnswer;
    }

    /** Sends a request to each peer that has none outstanding. */
    void poll() {
        for (PeerClient client : clients) {
            if (pendingPeerIds.add(client.getPeerId())) {
                executor.execute(() -> requestState(client));
            }
        }
    }

    /** Returns, by peer ID, the latest answers to requests that were sent at or after {@code sinceNs}. */
    Map<String, PeerState> getStates(long sinceNs) {
        Map<String, PeerState> states = new TreeMap<>();
        answers.forEach((peerId, answer) -> {
            if (answer.requestTimeNs() - sinceNs >= 0) {
                states.put(peerId, answer.state());
            }
        });
        return states;
    }

    /** Like {@link #getStates}, without the peers whose latest request failed: they neither lead nor vote. */
    Map<String, PeerState> getReachableStates(long sinceNs) {
        Map<String, PeerState> states = getStates(sinceNs);
        states.keySet().removeAll(errors.keySet());
        return states;
    }

    boolean hasFailed(String peerId) {
        return errors.containsKey(peerId);
    }

    /** Returns, by peer ID, why the latest request failed. */
    Map<String, String> getErrors() {
        return new TreeMap<>(errors);
    }

    private void requestState(PeerClient client) {
        long requestTimeNs = System.nanoTime();
        try {
            answers.put(client.getPeerId(), new Answer(requestTimeNs, client.getState()));
            errors.remove(client.getPeerId());
            onAnswer.run();
        } catch (IOException e) {
            errors.put(client.getPeerId(), e.toString());
        } finally {
            pendingPeerIds.remove(client.getPeerId());
        }
    }
}
