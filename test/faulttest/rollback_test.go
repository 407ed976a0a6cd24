//go:build e2e

package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestHistoryHoldsThroughAnObjectStoreOutageAnEtcdRollbackAndARestore(t *testing.T) {
	config := makeConfig(frequentFlushes)
	config.Restart = true
	s := startCluster(t, config)
	s.usesHistory = true
	s.startLoad()
	coordinators := s.cluster.ListNames(localcluster.RoleCoordinator)
	for _, name := range coordinators {
		s.require(s.cluster.CopyDisk(name))
	}

	showObjects := s.hideObjects()
	s.killOwner(node0)
	pausedJournal := s.getJournal(node1)
	s.pause(node1)
	s.waitForTakeover(pausedJournal)
	s.resume(node1)
	showObjects()
	s.restart(node0)
	s.waitForService()
	s.waitUntil(recoveryTimeout, s.flushNodes)

	// The empty disk saves the rolled-back state, at a higher revision than any of the lost history.
	endOutage := s.clients.BeginOutage()
	s.kill(coordinators...)
	lostRevision := s.config.Snapshot().Revision
	s.require(s.cluster.Wipe(replica0))
	for _, name := range coordinators {
		s.require(s.cluster.RollBackDisk(name))
	}
	s.restart(coordinators...)
	s.raiseRevision(2 * lostRevision)
	s.restart(replica0)
	s.waitUntil(recoveryTimeout, s.checkRollbackIsNoticed)
	s.replaceConfigStore()
	endOutage()
	s.finish()
}

func TestRollbackOfEtcdUnderLoadWithTwoJournalGroups(t *testing.T) {
	t.Parallel()
	for name, savesCheckpoints := range map[string]bool{"with-checkpoints": true, "without-checkpoints": false} {
		t.Run(name, func(t *testing.T) {
			config := makeConfig(frequentFlushes)
			config.Restart, config.JournalGroupCount = true, 2
			s := startScenario(t, config)
			s.waitUntil(recoveryTimeout, s.flushNodes)
			s.waitForCheckpoint()
			checkpoints := filepath.Join(s.cluster.GetObjectDirectory(), checkpoint.Prefix)
			if !savesCheckpoints {
				s.require(os.Chmod(checkpoints, 0o550))
			}
			coordinators := s.cluster.ListNames(localcluster.RoleCoordinator)
			for _, name := range coordinators {
				s.require(s.cluster.CopyDisk(name))
			}
			s.killOwner(node1)
			s.restart(node1)
			s.waitForService()
			s.waitUntil(recoveryTimeout, s.flushNodes)

			endOutage := s.clients.BeginOutage()
			s.kill(coordinators...)
			lostRevision := s.config.Snapshot().Revision
			for _, name := range coordinators {
				s.require(s.cluster.RollBackDisk(name))
			}
			s.require(os.Chmod(checkpoints, 0o750))
			s.restart(coordinators...)
			s.raiseRevision(2 * lostRevision)
			time.Sleep(blockedDuration) // The garbage collector has several cycles, unless its node notices the rollback.
			s.replaceConfigStore()
			endOutage()
			s.finish()
		})
	}
}

func (s *scenario) raiseRevision(minRevision int64) {
	etcd := s.cluster.DialEtcd()
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		for {
			response, err := etcd.Put(ctx, "/advance-revision", "")
			if err != nil || response.Header.Revision >= minRevision {
				return err
			}
		}
	})
}

// checkRollbackIsNoticed requires that replica0 has accepted the config store, and that the others refuse it.
func (s *scenario) checkRollbackIsNoticed(context.Context) error {
	for _, name := range s.cluster.ListNames(localcluster.RoleJournal) {
		if name != replica0 && !s.hasLogged(name, "went backward") {
			return fmt.Errorf("%s has not refused the config store", name)
		}
	}
	if len(listFiles(s.cluster.GetProcess(replica0).DataDirectory, "checkpoint")) == 0 {
		return fmt.Errorf("%s has no checkpoint", replica0)
	}
	return nil
}

func (s *scenario) replaceConfigStore() {
	objectStoreURL := localcluster.FileURL(s.cluster.GetObjectDirectory())
	endpoints := strings.Join(s.cluster.EtcdEndpoints(), ",")
	output, err := s.runCommand("restore", "--replace", "--etcd", endpoints, "--object-store", objectStoreURL)
	s.require(err)
	require.Contains(s.t, output, "Every acknowledged write is accounted for")
	s.loadConfigStore()
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		return errors.Join(s.cluster.WaitUntilReady(ctx), s.cluster.CheckExits())
	})
}
