//go:build e2e

package etcdmember

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

const alteredKey, originalValue = "original key", "original value"

// alterationFixture is a single member. No write follows its damage, so the next listing is idleVerificationInterval away.
type alterationFixture struct {
	config Config
	stop   func()
	client *clientv3.Client
}

func startAlterationFixture(t *testing.T) *alterationFixture {
	f := &alterationFixture{config: makeConfigs(t, "a")[0]}
	f.stop = startMembers(t, f.config)[0]
	f.client = connectClient(t, f.config)
	f.putValues(t, "padding", string(make([]byte, 64<<10))) // bbolt can hold a copy of a bucket that is smaller than a page.
	return f
}

// putValues returns the revision of the first value, once the member has listed the last one.
func (f *alterationFixture) putValues(t *testing.T, key string, values ...string) (firstRevision int64) {
	var lastRevision int64
	for index, value := range values {
		response, err := f.client.Put(t.Context(), key, value)
		require.NoError(t, err)
		if lastRevision = response.Header.Revision; index == 0 {
			firstRevision = lastRevision
		}
	}
	f.waitForListing(t, lastRevision)
	return firstRevision
}

func (f *alterationFixture) waitForListing(t *testing.T, revision int64) {
	require.Eventually(t, func() bool {
		checksum, _ := readChecksum(f.config.DataDirectory)
		return checksum.Revision >= revision
	}, time.Minute, retryDelay)
}

// restartMember empties the buffers from which etcd can answer instead of its database.
func (f *alterationFixture) restartMember(t *testing.T) {
	f.stop()
	require.NoError(t, os.Remove(getChecksumPath(f.config.DataDirectory)))
	startMembers(t, f.config)
	f.client = connectClient(t, f.config)
	response, err := f.client.Get(t.Context(), alteredKey)
	require.NoError(t, err)
	f.waitForListing(t, response.Header.Revision)
}

// alterText capitalizes each copy of text in the database, including those in free pages.
func (f *alterationFixture) alterText(t *testing.T, text string) {
	path := datadir.ToBackendFileName(f.config.DataDirectory)
	var content []byte
	require.Eventually(t, func() bool {
		content, _ = os.ReadFile(path) // The next poll repeats a failed read.
		return bytes.Contains(content, []byte(text))
	}, time.Minute, retryDelay)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	for offset := range content {
		if bytes.HasPrefix(content[offset:], []byte(text)) {
			_, err = file.WriteAt([]byte("O"), int64(offset))
			require.NoError(t, err)
		}
	}
	require.NoError(t, file.Close())
}

// alteredRead returns the key and the value of the put at revision, or nothing after a failure.
type alteredRead func(ctx context.Context, client *clientv3.Client, revision int64) (key, value []byte)

func readByRange(ctx context.Context, client *clientv3.Client, revision int64) (key, value []byte) {
	if response, err := client.Get(ctx, alteredKey, clientv3.WithRev(revision)); err == nil {
		return response.Kvs[0].Key, response.Kvs[0].Value
	}
	return nil, nil
}

func readByTransaction(ctx context.Context, client *clientv3.Client, _ int64) (key, value []byte) {
	if response, err := client.Txn(ctx).Then(clientv3.OpGet(alteredKey)).Commit(); err == nil {
		entry := response.Responses[0].GetResponseRange().Kvs[0]
		return entry.Key, entry.Value
	}
	return nil, nil
}

func readByWatch(ctx context.Context, client *clientv3.Client, revision int64) (key, value []byte) {
	if events := (<-client.Watch(ctx, alteredKey, clientv3.WithRev(revision))).Events; len(events) > 0 {
		return events[0].Kv.Key, events[0].Kv.Value
	}
	return nil, nil
}

// checkRead ends read after a timeout, because a client retries it while the member is stopped.
func (f *alterationFixture) checkRead(t *testing.T, read alteredRead, revision int64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if key, value := read(ctx, f.client, revision); key != nil && (string(key) != alteredKey || string(value) != originalValue) {
		return fmt.Errorf("the member has served %q=%q", key, value)
	}
	return nil
}

func TestMemberServesNoAlteredEntry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		text string
		read alteredRead
	}{"Range": {originalValue, readByRange}, "Watch": {originalValue, readByWatch}, "KeyInTransaction": {alteredKey, readByTransaction}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startAlterationFixture(t)
			revision := f.putValues(t, alteredKey, originalValue)
			f.restartMember(t)
			f.alterText(t, test.text)
			require.NoError(t, f.checkRead(t, test.read, revision, time.Second))
		})
	}
}

func TestMemberServesNoAlteredValueThatItHasWrittenButNeverListed(t *testing.T) {
	t.Parallel()
	f := startAlterationFixture(t)
	revision := f.putValues(t, alteredKey, originalValue, "next")
	f.alterText(t, originalValue)
	f.putValues(t, "other", "") // It replaces the buffer of the reads.
	require.NoError(t, f.checkRead(t, readByRange, revision, time.Second))
}

func TestReadsOfKeysAndOfEarlierRevisionsStopNoMember(t *testing.T) {
	t.Parallel()
	f := startAlterationFixture(t)
	revision := f.putValues(t, alteredKey, originalValue, "next")
	f.restartMember(t)
	_, err := f.client.Txn(t.Context()).Then(clientv3.OpGet(alteredKey, clientv3.WithKeysOnly()), clientv3.OpGet(alteredKey, clientv3.WithRev(revision))).Commit()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, read := range []alteredRead{readByRange, readByWatch} {
		_, value := read(ctx, f.client, revision)
		require.Equal(t, originalValue, string(value))
	}
}

func TestKnownIssueMemberServesAnAlteredValueThatItHasNeverSeen(t *testing.T) {
	t.Parallel()
	f := startAlterationFixture(t)
	revision := f.putValues(t, alteredKey, originalValue, "next")
	f.restartMember(t)
	f.alterText(t, originalValue)
	expectedfailure.RequireFailure(t, f.checkRead(t, readByRange, revision, time.Minute), `"Original value"`)
}
