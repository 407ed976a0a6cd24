//go:build e2e

package etcdmember

import (
	"context"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/phasordb/phasordb/internal/process/access"
)

// Members a and b are a lost site. Each step restarts another member, and commits a key that needs it.
func TestRecovery(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c", "d", "e", "f")
	startMembers := func(t *testing.T, configs ...Config) []func() {
		return startMembersWith(t, startSupervised, configs...)
	}
	stops := startMembers(t, configs...)
	stops[2]()
	formerID := t.TempDir()
	require.NoError(t, os.CopyFS(formerID, os.DirFS(configs[2].DataDirectory)))
	stops[2] = startMembers(t, configs[2])[0]
	waitForConfirmation(t, configs)
	stops[0]()
	stops[1]()

	keyCount := 0
	commitKey := func(config Config) {
		client := connectClient(t, config)
		require.Eventually(t, func() bool {
			_, err := client.Put(newRequestContext(t.Context()), "key/"+string(rune('a'+keyCount)), "value")
			return err == nil
		}, time.Minute, retryDelay)
		keyCount++
		listing, err := client.Get(t.Context(), "key/", clientv3.WithPrefix(), clientv3.WithSerializable())
		require.NoError(t, err)
		require.Len(t, listing.Kvs, keyCount)
	}
	commitKey(configs[2])
	restart := func(index int, changeDisk func(directory string) error) {
		stops[index]()
		require.NoError(t, changeDisk(configs[index].DataDirectory))
		stops[index] = startMembers(t, configs[index])[0]
		commitKey(configs[index])
	}
	older := t.TempDir()
	restart(3, func(directory string) error { return os.CopyFS(older, os.DirFS(directory)) })
	requireStoredIndex(t, configs[2], configs[3])
	restart(4, func(directory string) error { return os.RemoveAll(datadir.ToMemberDir(directory)) })
	restart(5, discardDisk)

	// With a and b, the restarted member may have been promoted. It waits until a answers with its original disk.
	for _, step := range []struct {
		name        string
		index       int
		replaceDisk func(directory string) error
	}{
		{"old disk", 3, func(directory string) error { return replaceDirectory(directory, older) }},
		{"disk with a former ID", 2, func(directory string) error { return replaceDirectory(directory, formerID) }},
		{"empty disk", 4, os.RemoveAll},
	} {
		config := configs[step.index]
		stops[step.index]()
		require.NoError(t, step.replaceDisk(config.DataDirectory))
		requireWaiting(t, config, step.name)
		restarted := startMembers(t, config, configs[0])
		stops[step.index] = restarted[0]
		waitForConfirmation(t, slices.Concat(configs[:1], configs[2:]))
		restarted[1]()
		commitKey(config)
	}

	stops[2]()
	renamed := configs[2]
	renamed.Name, renamed.Peers = "g", maps.Clone(renamed.Peers)
	require.NoError(t, discardDisk(renamed.DataDirectory))
	renamed.Peers["g"] = renamed.PeerListen
	delete(renamed.Peers, "c")
	_, err := startSupervised(t.Context(), renamed, access.Policy{}, func(error) {})
	require.ErrorContains(t, err, "the member is c at", "another name has the peer URL of c")
	require.NoDirExists(t, filepath.Join(renamed.DataDirectory, recoveryName))

	// Two running voters intersect no quorum of a, b, c and d.
	stops[3]()
	requireWaiting(t, configs[2], "two donors")
	startMembers(t, configs[:4]...)
	commitKey(configs[0])
}

// requireStoredIndex waits until donor reports that member has stored the last entry that it has applied.
func requireStoredIndex(t *testing.T, donor, member Config) {
	status, err := connectClient(t, member).Status(t.Context(), member.ClientListen)
	require.NoError(t, err)
	roundTripper, err := etcdtransport.NewTransport(member.peerTLS, slowRequestTimeout)
	require.NoError(t, err)
	defer roundTripper.CloseIdleConnections()
	asking := &starter{Config: member, peerClient: &http.Client{Transport: roundTripper}}
	require.Eventually(t, func() bool {
		reports, _ := asking.fenceDonors(t.Context(), []string{toPeerURL(donor.PeerListen)}, 0) // One donor does not suffice.
		return len(reports) == 1 && reports[0].StoredIndexes[status.Header.MemberId] >= status.RaftAppliedIndex
	}, time.Minute, 10*retryDelay)
}

func requireWaiting(t *testing.T, config Config, description string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := startSupervised(ctx, config, access.Policy{}, func(error) {})
	require.ErrorIs(t, err, context.DeadlineExceeded, description)
}

func replaceDirectory(directory, source string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.CopyFS(directory, os.DirFS(source))
}

// waitForConfirmation returns when each member has applied the last value of confirmedVotersKey.
func waitForConfirmation(t *testing.T, configs []Config) {
	for _, config := range configs {
		client := connectClient(t, config)
		require.Eventually(t, func() bool {
			members, err := listMembers(newRequestContext(t.Context()), client)
			voters := map[string]uint64{}
			for _, member := range members {
				voters[member.PeerURLs[0]] = member.ID
			}
			confirmed, readError := client.Get(newRequestContext(t.Context()), confirmedVotersKey)
			return err == nil && readError == nil && confirmed.Count == 1 && string(confirmed.Kvs[0].Value) == formatVoters(voters)
		}, time.Minute, retryDelay)
	}
}
