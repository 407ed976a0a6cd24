package etcdmember

import (
	"context"
	"encoding/json"
	"log"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// membersPath is etcd's own. Until its etcd starts, a member answers it, and
	// every Raft message, with waitingStatus and its diskState.
	membersPath   = "/members"
	waitingStatus = http.StatusServiceUnavailable
	probeTimeout  = 500 * time.Millisecond
)

// serveDiskState occupies the peer address until stop is called.
func (s *starter) serveDiskState(inspect func() diskState) (stop func(), err error) {
	listener, err := s.listenForPeers()
	if err != nil {
		return nil, err
	}
	return servePeers(listener, s.supervisor.addPromotionsHeader(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		s.writeDiskState(writer, inspect())
	})), log.Writer()), nil
}

func (s *starter) writeDiskState(writer http.ResponseWriter, state diskState) {
	writer.WriteHeader(waitingStatus)
	state.Name, state.PeerURL = s.Name, s.getPeerURL()
	_ = json.NewEncoder(writer).Encode(state)
}

// reportDiscardedDisk answers membersPath for a joining learner as before its start, until it has applied the entry that added it.
// Before that it lists no member, which counts as no answer, or its former ID as a voter. If a voter restarted meanwhile, it would
// wait for this learner, which waits for a leader. A learner has never voted, so no election needs its log.
func (s *starter) reportDiscardedDisk(learner *etcdserver.EtcdServer, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == membersPath && !task.TryReceive(learner.ReadyNotify()) && learner.Cluster().Member(learner.MemberID()) == nil {
			s.writeDiskState(writer, diskState{IsDamaged: true})
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// probePeers returns the state of every member, with disk for this one and nil for no answer. That includes the voters
// that have joined since --peers was written, because all members must rank the same disks and count the same majority.
func (s *starter) probePeers(ctx context.Context, disk diskState) map[string]*peerState {
	configured, unlisted := map[string]string{}, map[string]string{}
	for name, address := range s.Peers {
		configured[name] = toPeerURL(address)
	}
	knownURLs := slices.Collect(maps.Values(configured))
	delete(configured, s.Name)
	peers := probeURLs(ctx, s.peerClient, configured)
	peers[s.Name] = &peerState{Disk: &disk}
	stored, current := listMemberships(discountForeignMembers(peers), s.joinVoters)
	for _, voters := range append(current, stored) {
		for name, peerURL := range voters {
			// A member and its replacement have one name, and neither answers for the other.
			if !slices.Contains(knownURLs, peerURL) {
				unlisted[name+" at "+peerURL], knownURLs = peerURL, append(knownURLs, peerURL)
			}
		}
	}
	maps.Copy(peers, probeURLs(ctx, s.peerClient, unlisted))
	return peers
}

// listMemberships returns the voters according to the newest disk as stored, and according to each running voter
// as current. If no voter runs, current has only stored, which is then joinVoters unless a disk lists several voters.
func listMemberships(peers map[string]*peerState, joinVoters map[string]string) (stored map[string]string, current []map[string]string) {
	newest := &diskState{}
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		switch peer := peers[name]; {
		case peer == nil:
		case peer.IsVoter:
			current = append(current, listVoterURLs(peer.Members))
		case peer.Disk != nil && compareDisks(peer.Disk, newest) > 0:
			newest = peer.Disk
		}
	}
	if len(newest.Voters) > 1 { // A sole voter may restart under another name and address.
		stored = newest.Voters
	}
	if current == nil {
		if stored == nil {
			stored = joinVoters
		}
		current = append(current, stored)
	}
	return stored, current
}

// probeURLs takes and returns maps by the names of the members.
func probeURLs(ctx context.Context, client *http.Client, peerURLs map[string]string) map[string]*peerState {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	peers := map[string]*peerState{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for name, peerURL := range peerURLs {
		probes.Go(func() {
			state := probePeer(ctx, client, peerURL)
			mutex.Lock()
			defer mutex.Unlock()
			peers[name] = state
		})
	}
	probes.Wait()
	return peers
}

func probePeer(ctx context.Context, client *http.Client, peerURL string) *peerState {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+membersPath, nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	state := peerState{PeerURL: peerURL, Promotions: parsePromotionsHeader(response.Header)}
	var document any = &state.Members
	if response.StatusCode == waitingStatus {
		document = &state.Disk
	}
	if json.NewDecoder(response.Body).Decode(document) != nil {
		return nil
	}
	state.ClusterID, _ = strconv.ParseUint(response.Header.Get("X-Etcd-Cluster-ID"), 16, 64) // A waiting member sends none.
	_ = json.Unmarshal([]byte(response.Header.Get(progressHeader)), &state.Progress)         // An absent header leaves it unknown.
	state.IsVoter = isVoter(state.Members, peerURL)
	// A member that crashed before it stored the membership learns it from its log.
	if state.Disk == nil && len(state.Members) == 0 {
		return nil
	}
	return &state
}

// isVoter judges a member by its own membership list. One that has just joined
// may also list its earlier IDs.
func isVoter(members []memberRecord, peerURL string) bool {
	own := slices.DeleteFunc(slices.Clone(members), func(member memberRecord) bool { return !slices.Contains(member.PeerURLs, peerURL) })
	return len(own) == 1 && own[0].isVoter()
}
