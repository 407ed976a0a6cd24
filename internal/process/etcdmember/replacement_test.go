//go:build e2e

package etcdmember

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/test/expectedfailure"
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
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	stops, errs := make([]func(), len(configs)), make([]error, len(configs))
	var starts sync.WaitGroup
	for index, config := range configs {
		starts.Go(func() {
			stop, err := Start(ctx, config, access.Policy{}, func(error) {})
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

// removeMember removes the member called name through the member of config.
func removeMember(t *testing.T, config Config, name string) {
	t.Helper()
	client, err := clientv3.NewFromURL(config.ClientListen)
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool {
		listing, err := client.MemberList(newRequestContext(t.Context()))
		if err != nil {
			return false
		}
		for _, member := range listing.Members {
			if member.Name == name {
				_, err = client.MemberRemove(newRequestContext(t.Context()), member.ID)
			}
		}
		return err == nil
	}, time.Minute, retryDelay)
}

func TestReplacedMemberDoesNotRemoveItsSuccessor(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stopFormer := startMembers(t, configs...)[2]
	former, successor := configs[2], makeConfigs(t, "c")[0]
	successor.Peers = maps.Clone(former.Peers)
	successor.Peers["c"] = successor.PeerListen
	require.ErrorContains(t, startMember(t, successor), former.PeerListen+" is running")

	stopFormer()
	stopSuccessor := startMembers(t, successor)[0]
	expected := successor.PeerListen + " has replaced this one"
	require.ErrorContains(t, startMember(t, former), expected)
	stopSuccessor()
	require.ErrorContains(t, startMember(t, former), expected, "the successor is down")
	removeMember(t, configs[0], "c")
	require.ErrorContains(t, startMember(t, former), expected, "the successor has removed its entry, as in a rejoin")

	require.NoError(t, os.RemoveAll(former.DataDirectory))
	reclaimPath := filepath.Join(former.DataDirectory, reclaimFileName)
	require.ErrorContains(t, startMember(t, former), "create the file "+reclaimPath)
	createEmptyFile(t, reclaimPath)
	startMembers(t, former)
	require.NoFileExists(t, reclaimPath)
	require.ErrorContains(t, startMember(t, successor), former.PeerListen+" has replaced this one")
}

// moveMember returns config with peerAddress as its own entry in Peers.
func moveMember(config Config, peerAddress string) Config {
	config.Peers = maps.Clone(config.Peers)
	config.Peers[config.Name] = peerAddress
	return config
}

func TestMemberMovesAlthoughItsFormerAddressAnswers(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	startMembers(t, configs...)[2]()
	aliased := moveMember(configs[2], strings.Replace(configs[2].PeerListen, "127.0.0.1", "localhost", 1))
	require.NotEqual(t, configs[2].Peers, aliased.Peers)
	startMembers(t, aliased)[0]() // The former address reaches the member itself.

	removeMember(t, configs[0], "c")
	other := aliased
	other.Name, other.DataDirectory = "d", t.TempDir()
	other = moveMember(other, aliased.Peers["c"])
	delete(other.Peers, "c")
	startMembers(t, other)
	moved := makeConfigs(t, "c")[0]
	maps.Copy(moved.Peers, other.Peers)
	startMembers(t, moved) // The former address reaches d.
}

func TestSuccessorRestartsAfterItsPredecessorStartedWithAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stops := startMembers(t, configs...)
	former, successor := configs[2], makeConfigs(t, "c")[0]
	successor.Peers = moveMember(former, successor.PeerListen).Peers
	stops[2]()
	stopSuccessor := startMembers(t, successor)[0]
	for index, config := range configs[:2] { // These restarts complete the replacement.
		stops[index]()
		config.Peers = successor.Peers
		startMembers(t, config)
	}

	stopSuccessor()
	require.NoError(t, os.RemoveAll(former.DataDirectory))
	require.ErrorIs(t, startMember(t, former), errNameInUse)
	startMembers(t, successor)[0]()

	former.DataDirectory = successor.DataDirectory // The successor itself may move to the former address.
	startMembers(t, former)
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

func TestReplacedMemberWithAnUnfinishedRejoinDoesNotRemoveItsSuccessor(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	startMembers(t, configs...)[2]()
	former, successor := configs[2], makeConfigs(t, "c")[0]
	successor.Peers = moveMember(former, successor.PeerListen).Peers
	interruptJoin(t, former)
	startMembers(t, successor)

	client, err := clientv3.NewFromURL(successor.ClientListen)
	require.NoError(t, err)
	defer client.Close()
	listing, err := client.MemberList(t.Context(), clientv3.WithSerializable())
	require.NoError(t, err)
	require.Len(t, listing.Members, len(configs), "the successor removes the learner of the unfinished rejoin")
	require.Eventually(t, func() bool { // A successor of an earlier release leaves it.
		_, err := client.MemberAddAsLearner(newRequestContext(t.Context()), []string{toPeerURL(former.PeerListen)})
		return err == nil || errors.Is(err, rpctypes.ErrPeerURLExist)
	}, time.Minute, retryDelay)
	require.ErrorContains(t, startMember(t, former), successor.PeerListen+" has replaced this one")
}

func TestMemberReturnsToItsAddressAfterAFailedMove(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	startMembers(t, configs...)[2]()
	moved := configs[2]
	moved.PeerListen = makeConfigs(t, "c")[0].PeerListen
	interruptJoin(t, moveMember(moved, moved.PeerListen))
	startMembers(t, configs[2])
}

func TestMemberReturnsToItsAddressAfterAnUnfinishedRejoinAndAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	startMembers(t, configs...)[2]()
	interruptJoin(t, configs[2])
	moved, path := configs[2], filepath.Join(configs[2].DataDirectory, joinVotersName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	moved.PeerListen = makeConfigs(t, "c")[0].PeerListen
	interruptJoin(t, moveMember(moved, moved.PeerListen))
	require.NoError(t, os.WriteFile(path, content, 0o600)) // The move ended before it wrote this file.
	expectedfailure.RequireFailure(t, startMember(t, configs[2]), "has replaced this one")
}
