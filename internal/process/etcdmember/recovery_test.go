//go:build e2e

package etcdmember

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/process/access"
)

// Members a and b are a lost site. Each subtest restarts another member, and commits a key that needs it.
func TestRecovery(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c", "d", "e", "f")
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
	older := t.TempDir()
	for _, step := range []struct {
		name        string
		index       int
		replaceDisk func(directory string) error
	}{
		{"intact disk", 3, func(directory string) error { return os.CopyFS(older, os.DirFS(directory)) }},
		{"disk with a former ID", 2, func(directory string) error { return replaceDirectory(directory, formerID) }},
		{"empty disk", 4, os.RemoveAll},
		{"old disk", 3, func(directory string) error { return replaceDirectory(directory, older) }},
		{"last original disk is lost", 5, os.RemoveAll},
	} {
		stops[step.index]()
		require.NoError(t, step.replaceDisk(configs[step.index].DataDirectory))
		startTime := time.Now()
		stops[step.index] = startMembers(t, configs[step.index])[0]
		commitKey(configs[step.index])
		t.Logf("%s: a key was committed %v after the start", step.name, time.Since(startTime))
	}

	stops[2]()
	renamed := configs[2]
	renamed.Name, renamed.DataDirectory, renamed.Peers = "g", t.TempDir(), maps.Clone(renamed.Peers)
	renamed.Peers["g"] = renamed.PeerListen
	delete(renamed.Peers, "c")
	require.ErrorContains(t, startMember(t, renamed), "the member is c at", "another name has the peer URL of c")
	require.NoDirExists(t, filepath.Join(renamed.DataDirectory, recoveryName))

	// Two running voters intersect no quorum of a, b, c and d.
	stops[3]()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := Start(ctx, configs[2], access.Policy{}, func(error) {})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	startMembers(t, configs[:4]...)
	commitKey(configs[0])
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
