//go:build e2e

package etcdmember

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/internal/process/access"
)

// makeAlteredDisk returns the data directory of a stopped member, in whose database one value has changed.
func makeAlteredDisk(t *testing.T) string {
	config := makeConfigs(t, "a")[0]
	stop, err := Start(t.Context(), config, access.Policy{}, func(error) {})
	require.NoError(t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{config.ClientListen}, Logger: zap.NewNop()})
	require.NoError(t, err)
	var revision int64
	for index, operation := range []clientv3.Op{
		clientv3.OpPut("root", "superseded"), clientv3.OpPut("root", "original value"), clientv3.OpPut("deleted", ""), clientv3.OpDelete("deleted"),
	} {
		response, err := client.Txn(t.Context()).Then(operation).Commit()
		require.NoError(t, err)
		if revision = response.Header.Revision; index == 2 {
			_, err = client.Compact(t.Context(), revision, clientv3.WithCompactPhysical())
			require.NoError(t, err)
		}
	}
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool {
		checksum, isValid := readChecksum(config.DataDirectory)
		return isValid && checksum.Revision == revision
	}, time.Minute, retryDelay)
	stop()
	// The database is locked until the member has stopped.
	require.Eventually(t, func() bool { return !inspectDisk(config.DataDirectory).IsDamaged }, time.Minute, retryDelay)
	require.NoError(t, verifyWithoutChecksum(config.DataDirectory))

	path := datadir.ToBackendFileName(config.DataDirectory)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("original value"), []byte("original walue")), 0o600))
	return config.DataDirectory
}

func verifyWithoutChecksum(dataDirectory string) error {
	path := getChecksumPath(dataDirectory)
	if err := os.Rename(path, path+".hidden"); err != nil {
		return err
	}
	_, err := readDisk(dataDirectory)
	return errors.Join(err, os.Rename(path+".hidden", path))
}

func TestDiskWithAnAlteredValueIsDamaged(t *testing.T) {
	t.Parallel()
	_, err := readDisk(makeAlteredDisk(t))
	require.ErrorContains(t, err, "checksum")
}

func TestAlteredValueThatNoChecksumCoversYetIsDetected(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, verifyWithoutChecksum(makeAlteredDisk(t)), "in no entry of the log")
}
