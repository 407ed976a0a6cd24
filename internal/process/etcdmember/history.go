package etcdmember

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// progressHeader has the progress of a running member in its response to membersPath, as JSON. Release 0.5.0 sends none.
	progressHeader      = "X-Phasordb-Progress"
	historyReadInterval = 200 * time.Millisecond
	peerProbeInterval   = 2 * time.Second
)

// progress says how far a running member is, and in which history.
type progress struct {
	MemberID    uint64          `json:"member_id"`
	CommitIndex uint64          `json:"commit_index"`
	History     lineage.History `json:"history"`
}

// historyMonitor exchanges the progress of a running member with its peers, and stops the member if one of them has a later history.
type historyMonitor struct {
	server *etcdserver.EtcdServer

	mutex sync.Mutex
	// history is cached, because a read of the database waits for a slow disk.
	history lineage.History
	// commitIndexes has the last CommitIndex of each peer by its ID, and storedIndexes the one before. A member reports an index before it has stored it.
	commitIndexes, storedIndexes map[uint64]uint64
}

// startHistoryMonitor runs until server stops.
func (s *starter) startHistoryMonitor(server *etcdserver.EtcdServer) (*historyMonitor, error) {
	roundTripper, err := etcdtransport.NewTransport(s.settings.PeerTLSInfo, probeTimeout)
	if err != nil {
		return nil, err
	}
	m := &historyMonitor{server: server, commitIndexes: map[uint64]uint64{}, storedIndexes: map[uint64]uint64{}}
	ctx, cancel := context.WithCancel(context.Background())
	m.readHistory(ctx)
	go task.System.Repeat(ctx, historyReadInterval, func() { m.readHistory(ctx) })
	go func() {
		defer roundTripper.CloseIdleConnections()
		task.System.Repeat(ctx, peerProbeInterval, func() {
			m.recordPeers(probeURLs(ctx, &http.Client{Transport: roundTripper}, s.listOtherURLs(server)))
		})
	}()
	go func() {
		<-server.StopNotify()
		cancel()
	}()
	return m, nil
}

// listOtherURLs returns the peer URLs of the other members of server and of --peers, by themselves.
func (s *starter) listOtherURLs(server *etcdserver.EtcdServer) map[string]string {
	peerURLs := map[string]string{}
	for _, address := range s.Peers {
		peerURLs[toPeerURL(address)] = toPeerURL(address)
	}
	for peerURL := range listVoterIDs(server) {
		peerURLs[peerURL] = peerURL
	}
	delete(peerURLs, s.getPeerURL())
	return peerURLs
}

func (m *historyMonitor) readHistory(ctx context.Context) {
	if value, err := readLocalKey(ctx, m.server, configstore.HistoryKey); err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.history = configstore.DecodeHistory([]byte(value))
	}
}

func (m *historyMonitor) getHistory() lineage.History {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.history
}

func (m *historyMonitor) getStoredIndexes() map[uint64]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.storedIndexes)
}

func (m *historyMonitor) recordPeers(peers map[string]*peerState) {
	own := m.getHistory()
	for peerURL, peer := range peers {
		switch member := peer.describeMember(); {
		case member.EtcdClusterID == uint64(m.server.Cluster().ID()):
			m.recordProgress(peer.Progress)
		case member.History.IsRestoreOf(own):
			slog.Warn("stopping the etcd member, because a restore has replaced its config store",
				"peer", peerURL, "generation", own.Generation, "peer_generation", member.History.Generation)
			stopWithoutPeers(m.server)
			return
		}
	}
}

func (m *historyMonitor) recordProgress(peer progress) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if id := peer.MemberID; id != 0 {
		m.storedIndexes[id], m.commitIndexes[id] = max(m.storedIndexes[id], m.commitIndexes[id]), peer.CommitIndex
	}
}

func (m *historyMonitor) addProgressHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == membersPath {
			encoded, _ := json.Marshal(progress{uint64(m.server.MemberID()), m.server.CommittedIndex(), m.getHistory()}) // Numbers have an encoding.
			writer.Header().Set(progressHeader, string(encoded))
		}
		next.ServeHTTP(writer, request)
	})
}

// readStoredHistory returns the history in the database of a member whose etcd does not run.
func readStoredHistory(transaction *bbolt.Tx) lineage.History {
	cursor := transaction.Bucket(schema.Key.Name()).Cursor()
	for revision, value := cursor.Last(); revision != nil; revision, value = cursor.Prev() {
		var entry mvccpb.KeyValue
		if bytes.Contains(value, []byte(configstore.HistoryKey)) && proto.Unmarshal(value, &entry) == nil && string(entry.Key) == configstore.HistoryKey {
			return configstore.DecodeHistory(entry.Value)
		}
	}
	return lineage.History{}
}
