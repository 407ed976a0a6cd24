//go:build e2e

package etcdmember

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	bbolterrors "go.etcd.io/bbolt/errors"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// stopMember calls stop, and waits for the release of the peer port and the database, which can outlast stopTimeout.
func stopMember(t *testing.T, config Config, stop func()) {
	stop()
	assert.Eventually(t, func() bool {
		if connection, err := net.Dial("tcp", config.PeerListen); err == nil {
			_ = connection.Close()
			return false
		}
		_, err := readDisk(config.DataDirectory)
		return !errors.Is(err, bbolterrors.ErrTimeout)
	}, time.Minute, retryDelay)
}

// startMembers returns when all are voters, with a function for each that stops it before the end of the test.
func startMembers(t *testing.T, configs ...Config) (stops []func()) {
	t.Helper()
	return startMembersWith(t, Start, configs...)
}

func startSupervised(ctx context.Context, config Config, policy access.Policy, fail func(error)) (stop func(), _ error) {
	return StartSupervised(ctx, config, Identity{}, policy, fail)
}

func startMembersWith(t *testing.T, start func(context.Context, Config, access.Policy, func(error)) (func(), error), configs ...Config) (stops []func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	stops, errs := make([]func(), len(configs)), make([]error, len(configs))
	var starts sync.WaitGroup
	for index, config := range configs {
		starts.Go(func() {
			stop, err := start(ctx, config, access.Policy{}, func(error) {})
			if errs[index] = err; err == nil {
				stops[index] = sync.OnceFunc(func() { stopMember(t, config, stop) })
				t.Cleanup(stops[index])
			}
		})
	}
	starts.Wait()
	require.NoError(t, errors.Join(errs...))
	return stops
}

func connectClient(t *testing.T, config Config) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{config.ClientListen}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// moveMember returns config with a new peer address.
func moveMember(t *testing.T, config Config) Config {
	config.PeerListen, config.Peers = testport.ReserveAddress(t), maps.Clone(config.Peers)
	config.Peers[config.Name] = config.PeerListen
	return config
}

// interruptJoin occupies the client address, which fails a join after it has discarded the disk and added its learner.
func interruptJoin(t *testing.T, config Config) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config.ClientListen = listener.Addr().String()
	require.ErrorContains(t, startMember(t, config), config.ClientListen)
}

func TestPeerAddress(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stops := startMembers(t, configs...)
	former, successor := configs[2], moveMember(t, configs[2])
	successor.DataDirectory, successor.ClientListen = t.TempDir(), testport.ReserveAddress(t)
	expected := "the member is c at " + toPeerURL(former.PeerListen)

	require.ErrorContains(t, startMember(t, successor), expected, "the member runs")
	stops[2]()
	require.ErrorContains(t, startMember(t, successor), expected, "the member is down")
	require.ErrorContains(t, startMember(t, moveMember(t, former)), expected, "its directory has moved")
	swapped := former
	swapped.Peers = map[string]string{"a": former.Peers["a"], "b": former.Peers["c"], "c": former.Peers["b"]}
	require.ErrorContains(t, startMember(t, swapped), expected, "it has the address of b")
	renamed := former
	renamed.Name, renamed.DataDirectory = "d", t.TempDir()
	renamed.Peers = map[string]string{"a": former.Peers["a"], "b": former.Peers["b"], "d": former.PeerListen}
	require.ErrorContains(t, startMember(t, renamed), expected, "another name has its address")

	interruptJoin(t, former)
	require.ErrorContains(t, startMember(t, successor), expected, "its rejoin is unfinished")
	startMembers(t, former)[0]() // The refused move has changed nothing.

	interruptJoin(t, former)
	client := connectClient(t, configs[0])
	voters, err := Remove(t.Context(), client, "c")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, voters)
	startMembers(t, successor)
	members, err := listMembers(t.Context(), client)
	require.NoError(t, err)
	require.Len(t, members, len(configs), "the learner of the unfinished rejoin is removed")
	require.ErrorContains(t, startMember(t, former), "it has been removed")
	require.NoError(t, Readmit(t.Context(), client, "c"))
	require.ErrorContains(t, startMember(t, former), "the member is c at "+toPeerURL(successor.PeerListen))
}

func TestRemove(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stops := startMembers(t, configs...)
	client := connectClient(t, configs[0])
	remove := func(name string) error {
		_, err := Remove(t.Context(), client, name)
		return err
	}
	require.ErrorContains(t, remove("d"), "the voters are a, b, c")
	require.ErrorContains(t, Readmit(t.Context(), client, "c"), "no removed coordinator")
	stops[2]()
	require.ErrorContains(t, remove("b"), "1 of the 2 remaining voters")
	require.NoError(t, remove("c"))
	require.NoError(t, remove("c"), "a repetition")
	require.NoError(t, remove("b"), "a running member")
	require.ErrorContains(t, remove("a"), "0 of the 0 remaining voters")
	require.ErrorContains(t, startMember(t, configs[2]), "it has been removed")
	require.NoError(t, Readmit(t.Context(), client, "c"))
	stops[1]()
	startMembers(t, configs[2])
}

// The peer port of member d accepts connections and never answers, as that of a paused process does.
// TestJoinSucceedsIfALaggingMemberListsARemovedID shows that etcd makes no request for which it would wait.
func TestJoinSucceedsBesideASilentMember(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c", "d", "e")
	stops := startMembers(t, configs...)
	stops[3]()
	stops[4]()
	listener, err := net.Listen("tcp", configs[3].PeerListen)
	require.NoError(t, err)
	defer listener.Close()
	startMembers(t, configs[4])
}

func TestRunningMemberDeletesItsAttestFile(t *testing.T) {
	t.Parallel()
	config := makeConfigs(t, "a")[0]
	startMembers(t, config)
	path := filepath.Join(config.DataDirectory, AttestFileName)
	createEmptyFile(t, path)
	require.Eventually(t, func() bool {
		_, err := os.Stat(path)
		return errors.Is(err, os.ErrNotExist)
	}, time.Minute, retryDelay)
}
