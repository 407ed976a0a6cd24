package memetcd

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// fixture is a client of three members.
type fixture struct {
	*testing.T
	*Cluster
	process *virtual.Process
	clients []etcd.Member
}

func runWithFixture(t *testing.T, body func(*fixture)) {
	loop, addresses := virtual.NewLoop(1), []string{"a", "b", "c"}
	hosts := network.New(loop, func() time.Duration { return time.Millisecond })
	f := &fixture{T: t, Cluster: NewCluster(loop, addresses), process: loop.NewProcess("client")}
	for index, address := range addresses {
		host := hosts.AddHost()
		host.AddAddress(address)
		f.StartMember(index, host.NewEndpoint(loop.NewProcess(address)))
	}
	f.clients, _ = f.NewConnector(hosts.AddHost().NewEndpoint(f.process))()
	hasFinished := false
	f.process.Go(func() {
		body(f)
		hasFinished = true
	})
	loop.Schedule(time.Minute, loop.Stop)
	if err := loop.Run(); err != nil || !hasFinished {
		t.Errorf("Run returned %v with hasFinished=%t", err, hasFinished)
	}
}

func makePut(key, value string) []etcd.Operation {
	return []etcd.Operation{{Kind: etcd.Put, Key: key, Value: value}}
}

func (f *fixture) putValue(key, value string) error {
	ctx, cancel := f.process.WithTimeout(f.Context(), time.Second)
	defer cancel()
	_, err := f.clients[0].Commit(ctx, etcd.Transaction{Then: makePut(key, value)})
	return err
}

func (f *fixture) requireValues(memberIndex int, request etcd.GetRequest, expected ...string) {
	f.Helper()
	var actual []string
	response, _ := f.clients[memberIndex].Get(f.Context(), request)
	for _, entry := range response.Entries {
		actual = append(actual, string(entry.Value))
	}
	if !slices.Equal(actual, expected) {
		f.Errorf("Get(%+v) returned %q, expected %q", request, actual, expected)
	}
}

func TestNestedTransactionsCompareTheEarlierStateAndShareARevision(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		isAbsent := []etcd.Comparison{{Kind: etcd.ModRevisionEquals, Key: "key/1"}}
		response, _ := f.clients[0].Commit(f.Context(), etcd.Transaction{Nested: []etcd.Transaction{
			{If: isAbsent, Then: makePut("key/1", "one")},
			{If: isAbsent, Then: makePut("key/2", "two")},
			{If: []etcd.Comparison{{Kind: etcd.ValueEquals, Key: "key/3"}}, Then: makePut("key/3", "three")},
			{Then: makePut("other", "four")},
		}})
		expected := []bool{true, true, false, true}
		if response.Revision != 2 || !slices.Equal(response.NestedSucceeded, expected) {
			f.Errorf("Commit returned %+v, expected revision 2 and %v", response, expected)
		}
		f.requireValues(1, etcd.GetRequest{Key: "key/", IsPrefix: true}, "one", "two")
	})
}

func TestOnlySerializableReadOfLaggingMemberIsStale(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.DelayMember(1, time.Second)
		_ = f.putValue("key", "value")
		f.requireValues(1, etcd.GetRequest{Key: "key", IsSerializable: true})
		f.requireValues(1, etcd.GetRequest{Key: "key"}, "value")
	})
}

func TestAbandonedTransactionCommitsWhenTheQuorumReturns(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, paused := range f.members[1:] {
			paused.server.endpoint.Process.Pause(2 * time.Second)
		}
		if err := f.putValue("key", "value"); !errors.Is(err, context.DeadlineExceeded) {
			f.Errorf("Commit returned %v, expected a timeout", err)
		}
		f.requireValues(0, etcd.GetRequest{Key: "key", IsSerializable: true})
		f.process.Sleep(f.Context(), 2*time.Second)
		f.requireValues(2, etcd.GetRequest{Key: "key"}, "value")
	})
}

func TestWatchDeliversEachChangeOfItsPrefixUnlessThatIsCompacted(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, key := range []string{"key/1", "other", "key/2"} {
			_ = f.putValue(key, "")
		}
		f.process.AfterFunc(time.Second, func() { _ = f.putValue("key/1", "") })
		ctx, cancel := f.process.WithTimeout(f.Context(), 2*time.Second)
		defer cancel()
		var actual []int64
		recordRevisions := func(response etcd.WatchResponse) error {
			for _, event := range response.Events {
				actual = append(actual, event.Kv.ModRevision)
			}
			return nil
		}
		_ = f.clients[1].Watch(ctx, etcd.MakePrefixRange("key/"), 2, recordRevisions)
		f.Compact()
		err := f.clients[1].Watch(f.Context(), etcd.MakePrefixRange("key/"), 2, recordRevisions)
		if expected := []int64{2, 4, 5}; !slices.Equal(actual, expected) || !errors.Is(err, etcd.ErrCompacted) {
			f.Errorf("the watches had the revisions %v and the error %v, expected %v and ErrCompacted", actual, err, expected)
		}
	})
}

func TestSecondCandidateLeadsOnceTheFirstLeaseHasExpired(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var actual []time.Duration
		lead := func(ctx context.Context) {
			actual = append(actual, f.loop.Now().Truncate(time.Second))
			f.process.Sleep(ctx, 10500*time.Millisecond)
		}
		f.process.Go(func() { f.clients[0].Campaign(f.Context(), "election", "", 3, lead) })
		f.process.Sleep(f.Context(), time.Second)
		f.clients[1].Campaign(f.Context(), "election", "", 3, lead)
		if expected := []time.Duration{0, 13 * time.Second}; !slices.Equal(actual, expected) {
			f.Errorf("the terms began at %v, expected %v", actual, expected)
		}
	})
}
