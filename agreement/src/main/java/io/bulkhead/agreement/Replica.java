package io.bulkhead.agreement;

/** The parts of a replica that outlive its generations. */
record Replica(
        Peers peers,
        Keyring keyring,
        Certifier certifier,
        GroupClock clock,
        Store store,
        BaseLoader base,
        Accusation accusation,
        long minChainBytes) {
    static Replica create(int self, IndexedDisk disk, Keyring keyring, Effects effects, long minChainBytes) {
        Peers peers = new Peers(self, effects);
        Certifier certifier = new Certifier(peers, keyring);
        Store store = new Store(peers, certifier, effects, disk);
        return new Replica(
                peers,
                keyring,
                certifier,
                new GroupClock(peers),
                store,
                new BaseLoader(peers, store),
                new Accusation(peers),
                minChainBytes);
    }
}
