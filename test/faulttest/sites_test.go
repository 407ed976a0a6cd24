//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// loseSite pauses the processes of a site, so that their peers see no exit, and hides its object store.
func (s *scenario) loseSite(index int) (restore func()) {
	s.t.Helper()
	var names []string
	for _, process := range s.cluster.ListSiteProcesses(localcluster.SiteName(index)) {
		names = append(names, process.Name)
	}
	s.pause(names...)
	directory := s.cluster.GetObjectDirectory() + "-" + localcluster.SiteName(index)
	s.require(os.Rename(directory, directory+".hidden"))
	return func() {
		s.kill(names...)
		s.require(os.Rename(directory+".hidden", directory))
		s.restart(names...)
	}
}

func (s *scenario) waitForSynchronizedStores(expectedCount int) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, func(context.Context) error {
		if stores := s.config.Snapshot().Stores; len(stores.Select(cluster.StoreSynchronized)) != expectedCount {
			return fmt.Errorf("the stores are %+v, expected %d synchronized ones", stores, expectedCount)
		}
		return nil
	})
}

// After the return of the first site, the second is lost, so the history must be complete in the store that has caught up.
func TestSiteLoss(t *testing.T) {
	config := makeConfig("--flush-interval=3s")
	config.Sites = localcluster.Sites{Count: 3, HasWitness: true}
	s := startCluster(t, config)
	s.usesHistory = true
	s.startLoad()
	s.waitForSynchronizedStores(2)
	restoreDisk := s.copyDisk(replica1)

	restoreSite := s.loseSite(0)
	s.waitForService()
	s.kill(replica1)
	restoreDisk()
	s.restart(replica1)
	s.waitForService()
	s.kill(localcluster.CoordinatorName(1))
	s.restart(localcluster.CoordinatorName(1))
	s.killOwner(node1)
	s.waitForService()
	s.waitForSynchronizedStores(1)

	restoreSite()
	s.restart(node1)
	s.waitForSynchronizedStores(2)
	for _, name := range s.cluster.ListNames(localcluster.RoleJournal) {
		s.waitForCatchUp(name)
	}
	s.runWithTimeout(s.cluster.WaitUntilReady)
	restoreSite = s.loseSite(1)
	s.waitForService()
	restoreSite()
	s.finish()
}
