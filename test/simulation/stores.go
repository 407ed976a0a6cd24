package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

const (
	checkStoreIsComplete = "a synchronized store has every object, and each store has those of its own head"
	countStoreExclusions = "object stores that left"
	countStoreJoins      = "object stores that returned"
)

// SiteStore is one of the object stores of a cluster with Sites.HasSecondStore.
type SiteStore struct {
	*remotestore.Bucket
	Name string
	// isDamaged exempts it from the checks. Its next exclusion or the script ends that.
	isDamaged bool
	// omittingHosts has the hosts whose next processes lack it in their flags.
	omittingHosts []*Host
}

// storeFaults are injected only with Sites.HasSecondStore.
var storeFaults = []fault{
	makeFault("outage of one object store", func(c *Cluster) {
		c.InterruptStore(choose(c.random, c.SiteStores...), c.drawStoreDowntime(), c.loop.DrawChance(0.5), c.Hosts...)
	}),
	makeFault("one object store unreachable from one host", func(c *Cluster) {
		c.InterruptStore(choose(c.random, c.SiteStores...), c.drawStoreDowntime(), c.loop.DrawChance(0.5), c.drawNode().Host)
	}),
	{"false suspicion of an object store", (*Cluster).excludeRandomStore},
	{"empty replacement of an absent object store", (*Cluster).emptyAbsentStore},
}

func (c *Cluster) addSiteStores() {
	if c.Settings.Sites.HasSecondStore {
		c.SiteStores = []*SiteStore{{Bucket: c.Bucket, Name: GetSiteName(0)}, {Bucket: remotestore.NewBucket(), Name: GetSiteName(1)}}
	}
}

// connectStores returns the stores of a process on host. With one store, that is bucket.
func (c *Cluster) connectStores(host *Host, endpoint *network.Endpoint, bucket *remotestore.Bucket) (stores []storeset.Config) {
	for _, store := range c.SiteStores {
		if slices.Contains(store.omittingHosts, host) {
			continue
		}
		stores = append(stores, storeset.Config{Name: store.Name, LocationDigest: store.Name, Objects: host.objectRoute.Connect(endpoint.Process, store.Bucket)})
	}
	if stores == nil {
		return []storeset.Config{{Objects: host.objectRoute.Connect(endpoint.Process, bucket)}}
	}
	return stores
}

// InterruptStore makes store refuse the requests of hosts for duration, or with isSilent, delay them until its end.
func (c *Cluster) InterruptStore(store *SiteStore, duration time.Duration, isSilent bool, hosts ...*Host) {
	c.Log("the object store %s is unreachable for %v from %d hosts", store.Name, duration, len(hosts))
	c.extendFaults(duration)
	for _, host := range hosts {
		host.objectRoute.Interrupt(store.Bucket, duration, isSilent)
	}
}

// drawStoreDowntime is as often shorter as it is longer than an exclusion takes.
func (c *Cluster) drawStoreDowntime() time.Duration {
	return c.loop.DrawDuration(0, choose[time.Duration](c.random, 2, 10)*time.Second)
}

func (c *Cluster) excludeRandomStore() bool {
	stores := c.GetState().Stores.Select(cluster.StoreSynchronized, cluster.StoreJoining)
	if len(stores) < 2 || c.isRestoring {
		return false
	}
	exclude := cluster.ExcludeStore(choose(c.random, stores...), "false suspicion")
	c.startOperation(func() { _ = c.UpdateState(exclude) }) // The last synchronized store refuses.
	return true
}

func (c *Cluster) emptyAbsentStore() bool {
	for _, store := range c.SiteStores {
		if record, _ := c.GetState().Stores.FindStore(store.Name); record.State == cluster.StoreAbsent && !c.isRestoring {
			store.Empty()
			return true
		}
	}
	return false
}

// getStoreState takes the store with the checkpoint of the generation as the only one of a cluster that lists none.
func (c *Cluster) getStoreState(store *SiteStore) cluster.StoreState {
	state := c.GetState()
	if record, isFound := state.Stores.FindStore(store.Name); isFound {
		return record.State
	} else if len(state.Stores.Stores) > 0 {
		return cluster.StoreAbsent
	}
	if _, head, err := readHead(store.Bucket); err == nil && head.Generation == state.Generation && head.GenerationID == state.GenerationID {
		return cluster.StoreSynchronized
	}
	return cluster.StoreAbsent
}

// WaitForStore suspends the script until store has the state expected.
func (c *Cluster) WaitForStore(store *SiteStore, expected cluster.StoreState) {
	c.WaitForState(fmt.Sprintf("the object store %s is %v", store.Name, expected), func(state *cluster.State) bool {
		record, isListed := state.Stores.FindStore(store.Name)
		return isListed && record.State == expected && !record.AwaitsCheckpoint
	})
}

// checkStores follows each transaction. It also points Cluster.Bucket, which the other checks read, at a synchronized store.
func (k *checker) checkStores(previous *cluster.State) {
	c := k.cluster
	for _, store := range slices.Backward(c.SiteStores) {
		before, _ := previous.Stores.FindStore(store.Name)
		after, isListed := k.state.Stores.FindStore(store.Name)
		if isListed && after != before {
			c.Log("object store %+v", after)
		}
		if before.Name != "" && before.State != after.State && isListed {
			c.count(map[cluster.StoreState]string{
				cluster.StoreAbsent: countStoreExclusions, cluster.StoreJoining: "object stores that began to join", cluster.StoreSynchronized: countStoreJoins,
			}[after.State])
			store.isDamaged = false
		}
		if c.getStoreState(store) != cluster.StoreSynchronized || store.isDamaged {
			continue
		}
		c.Bucket = store.Bucket
		if before.State == cluster.StoreSynchronized && k.state.Generation == previous.Generation {
			k.checkObjects(store, k.state, previous)
		} else {
			k.checkObjects(store, k.state, nil)
		}
	}
}

// checkObjects requires every object of state in store. It omits the roots and the snapshots that verified has too.
func (k *checker) checkObjects(store *SiteStore, state, verified *cluster.State) {
	c, ctx := k.cluster, context.Background()
	trees := tree.NewSerialStore(c.operator.Process.GetScheduler(), store.Objects)
	checkRoot := func(index int, root []byte) {
		var result tree.Verification
		if err := trees.VerifyRange(ctx, uint32(index), root, &result); err != nil || len(result.Damages) > 0 {
			c.Fail(checkStoreIsComplete, "range %d of revision %d in %s: %v %+v", index, state.Revision, store.Name, err, result.Damages)
		}
	}
	for index, r := range state.Ranges {
		if verified == nil || !slices.Equal(r.Root, verified.Ranges[index].Root) {
			checkRoot(index, r.Root)
		}
	}
	for _, record := range state.ListSnapshots() {
		if !record.IsComplete() || (verified != nil && verified.FindSnapshot(record.ID) != nil && verified.FindSnapshot(record.ID).IsComplete()) {
			continue
		}
		roots, err := snapshot.ReadManifest(ctx, store.Objects, record.ID)
		if err != nil {
			c.Fail(checkStoreIsComplete, "snapshot %v of revision %d in %s: %v", record.ID, state.Revision, store.Name, err)
		}
		for index, root := range roots {
			checkRoot(index, root)
		}
	}
}

// watchStoreDeletions checks the head of a store after each deletion of tree objects from it.
func (k *checker) watchStoreDeletions() {
	isTreeObject := func(name string) bool {
		return name[0] <= '9' || len(name) > 16 && name[16] == '/' || snapshot.ParseObjectName(name) != 0
	}
	for _, store := range k.cluster.SiteStores {
		store.OnDelete = func(names []string) {
			if !slices.ContainsFunc(names, isTreeObject) {
				return
			}
			k.checkDeletion(names)
			if _, head, err := readHead(store.Bucket); err == nil && !store.isDamaged {
				k.checkObjects(store, head, nil)
			}
		}
	}
}

func readHead(bucket *remotestore.Bucket) (checkpoint.Entry, *cluster.State, error) {
	ctx := context.Background()
	entries, _ := checkpoint.List(ctx, bucket.Objects) // Only ctx could make it fail.
	newest, _ := checkpoint.FindNewest(entries)
	saved, err := checkpoint.Read(ctx, bucket.Objects, newest)
	return newest, saved, err
}

// describeUnsynchronizedStore expects that all stores have returned, and have lost the garbage of their absence.
func (c *Cluster) describeUnsynchronizedStore() string {
	for _, store := range c.SiteStores {
		if record, isFound := c.GetState().Stores.FindStore(store.Name); !isFound || record.State != cluster.StoreSynchronized {
			return fmt.Sprintf("the object store %s is %+v", store.Name, record)
		}
		if remaining := slices.Concat(store.ListObjects(storeset.MissedPrefix), store.ListObjects(tree.HintPrefix)); len(remaining) > 0 && !c.isCollectionSuspended {
			return fmt.Sprintf("the object %q remains in %s", remaining[0].Name, store.Name)
		}
	}
	return ""
}

func (p presenceCheck) CheckCopy(ctx context.Context, root, base []byte) error {
	return tree.NewSerialPresenceCheck(p.scheduler, p.objects).CheckCopy(ctx, root, base)
}
