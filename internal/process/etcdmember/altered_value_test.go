//go:build e2e

package etcdmember

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

// No write follows the damage, so the next check is idleVerificationInterval away.
func TestKnownIssueMemberServesAnAlteredValueUntilItsNextCheck(t *testing.T) {
	t.Parallel()
	const original = "original value"
	config := makeConfigs(t, "a")[0]
	stop := startMembers(t, config)[0]
	// bbolt can hold a copy of a bucket that is smaller than a page.
	_, err := connectClient(t, config).Txn(t.Context()).Then(clientv3.OpPut("root", original), clientv3.OpPut("padding", string(make([]byte, 64<<10)))).Commit()
	require.NoError(t, err)
	stop()
	startMembers(t, config) // Until a restart, etcd can answer from the buffer of the write.
	client, path := connectClient(t, config), datadir.ToBackendFileName(config.DataDirectory)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), original)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	for offset := range content { // Free pages can have further copies.
		if bytes.HasPrefix(content[offset:], []byte(original)) {
			_, err = file.WriteAt([]byte("O"), int64(offset))
			require.NoError(t, err)
		}
	}
	require.NoError(t, file.Close())

	var wrongAnswer error
	if stored, err := client.Get(t.Context(), "root"); err == nil && string(stored.Kvs[0].Value) != original {
		wrongAnswer = fmt.Errorf("the member has served %q", stored.Kvs[0].Value)
	}
	expectedfailure.RequireFailure(t, wrongAnswer, `has served "Original value"`)
}
