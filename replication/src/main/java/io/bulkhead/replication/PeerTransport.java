package io.bulkhead.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Plugs {@link PeerClient} and {@link FollowerAppender} into Ratis. The replica owns the sockets, and addresses come
 * from its own configuration and never from the log, so Ratis's life cycle and membership calls have nothing to do.
 */
final class PeerTransport implements ServerFactory, RaftServerRpc {
    /** Instantiated by Ratis, by name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), PeerTransport.class);
        }
    }

    private final InetSocketAddress listenAddress;
    private final Map<String, PeerClient> clients;
    private final VoteGate gate;
    private final ReplicaDirectory directory;
    private final DiskWatchdog watchdog;
    private final Leadership leadership;
    private final Tuning tuning;
    private final Consumer<Exception> onFailure;

    /** The followers of this replica's latest term as leader. */
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();

    PeerTransport(
            InetSocketAddress listenAddress,
            Map<String, PeerClient> clients,
            VoteGate gate,
            ReplicaDirectory directory,
            DiskWatchdog watchdog,
            Leadership leadership,
            Tuning tuning,
            Consumer<Exception> onFailure) {
        this.listenAddress = listenAddress;
        this.clients = clients;
        this.gate = gate;
        this.directory = directory;
        this.watchdog = watchdog;
        this.leadership = leadership;
        this.tuning = tuning;
        this.onFailure = onFailure;
    }

    Parameters toParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, PeerTransport.class);
        return parameters;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        PeerClient client = getClient(follower.getId().toString());
        followers.put(follower.getId(), follower);
        return new FollowerAppender(
                division, state, follower, followers.values(), client, leadership, tuning, onFailure);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        gate.checkVote(request);
        PeerClient client = watchdog.watchOperation(() -> {
            directory.syncLogDirectory();
            return getClient(request.getServerRequest());
        });
        return client.requestVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return getClient(request.getServerRequest()).appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return getClient(request.getServerRequest()).installSnapshot(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request) {
        throw new UnsupportedOperationException("LeadershipTransfer replaces this call");
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return listenAddress;
    }

    @Override
    public void start() {}

    @Override
    public void close() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    private PeerClient getClient(RaftRpcRequestProto header) {
        return getClient(header.getReplyId().toStringUtf8());
    }

    private PeerClient getClient(String peerId) {
        return Objects.requireNonNull(clients.get(peerId), () -> "no address for replica " + peerId);
    }
}
