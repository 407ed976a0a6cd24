//go:build e2e

package etcdmember

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// createPeerTLS issues a P-256 certificate. With the race detector on a busy host, handshakes with etcd's P-521 one outlast probeTimeout.
func createPeerTLS(t *testing.T) etcdtransport.TLSInfo {
	authority, err := security.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	directory, err := authority.Issue([]string{"127.0.0.1"}, time.Hour)
	require.NoError(t, err)
	return etcdtransport.TLSInfo{
		CertFile: filepath.Join(directory, security.CertificateFileName), KeyFile: filepath.Join(directory, security.KeyFileName),
		InsecureSkipVerify: true, // As with etcd's own certificates.
	}
}

// makeConfigs returns the configurations of a store with the members called names, on reserved ports.
func makeConfigs(t *testing.T, names ...string) (configs []Config) {
	peers, peerTLS := map[string]string{}, createPeerTLS(t)
	for _, name := range names {
		peers[name] = testport.ReserveAddress(t)
		configs = append(configs, Config{Name: name, DataDirectory: t.TempDir(), PeerListen: peers[name], ClientListen: testport.ReserveAddress(t),
			Peers: peers, ElectionTimeout: 300 * time.Millisecond, OnLeaderChange: func() {}, peerTLS: peerTLS})
	}
	return configs
}

// startMember returns when the member is a voter, and stops it at the end of the test.
func startMember(t *testing.T, config Config) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	stop, err := Start(ctx, config, access.Policy{}, func(error) {})
	if err == nil {
		t.Cleanup(func() { stopMember(t, config, stop) }) // etcd ends the process if its directory is removed before it has stopped.
	}
	return err
}

// The copy has what a crash would leave. The log is linked, because only the database lags.
func TestDiskListsAVoterAsSoonAsStartReturns(t *testing.T) {
	configs := makeConfigs(t, "a", "b", "c")
	results := make(chan error)
	copies := map[string]string{}
	for _, config := range configs {
		directory := t.TempDir()
		copies[config.Name] = directory
		go func() {
			err := startMember(t, config)
			if err == nil {
				err = os.CopyFS(datadir.ToSnapDir(directory), os.DirFS(datadir.ToSnapDir(config.DataDirectory)))
			}
			if err == nil {
				err = os.Symlink(datadir.ToWALDir(config.DataDirectory), datadir.ToWALDir(directory))
			}
			results <- err
		}()
	}
	for range configs {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
	for name, directory := range copies {
		if actual, err := readDisk(directory); err != nil || !actual.IsVoter {
			t.Errorf("member %s: readDisk returned %+v and %v, expected a voter", name, actual, err)
		}
	}
}

func TestLearnerIsAddedIfTheStepsTogetherExceedTheRequestTimeout(t *testing.T) {
	config := makeConfigs(t, "a")[0]
	require.NoError(t, startMember(t, config))
	joining := makeConfigs(t, "b")[0]
	joining.Peers["a"] = config.PeerListen
	voter := memberRecord{PeerURLs: []string{toPeerURL(config.PeerListen)}, ClientURLs: []string{"http://" + config.ClientListen}}
	peers := map[string]*peerState{"a": {PeerURL: voter.PeerURLs[0], IsVoter: true, Members: []memberRecord{voter}}}
	discardSlowly := func() error {
		time.Sleep(requestTimeout)
		return nil
	}
	_, err := (&starter{Config: joining}).addLearner(t.Context(), peers, discardSlowly)
	require.NoError(t, err)
}

func TestMemberJoinsThroughAQuorumThatItsPeersDoNotList(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b")
	results := make(chan error)
	for _, config := range configs {
		go func() { results <- startMember(t, config) }()
	}
	require.NoError(t, errors.Join(<-results, <-results))
	joining := makeConfigs(t, "c")[0]
	joining.Peers["a"] = configs[0].PeerListen
	require.NoError(t, startMember(t, joining))
}

// The test is not parallel, because the status is that of the last member of the process.
func TestRaftStatusDescribesTheRunningMember(t *testing.T) {
	config := makeConfigs(t, "a")[0]
	startMembers(t, config)
	status := readRaftStatus()
	require.Equal(t, raft.StateLeader, status.RaftState)
	require.Positive(t, status.Applied)
}
