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

func TestRunningMemberStopsAtAnAlteredValue(t *testing.T) {
	t.Parallel()
	config, failures := makeConfigs(t, "a")[0], make(chan error, 1)
	stop, err := Start(t.Context(), config, access.Policy{}, func(err error) { failures <- err })
	require.NoError(t, err)
	defer stopMember(t, config, stop)
	client, path := connectClient(t, config), datadir.ToBackendFileName(config.DataDirectory)
	response, err := client.Put(t.Context(), "root", "original value")
	require.NoError(t, err)
	offset := -1
	require.Eventually(t, func() bool {
		checksum, _ := readChecksum(config.DataDirectory)
		content, _ := os.ReadFile(path) // The next poll repeats a failed read.
		offset = bytes.Index(content, []byte("original value"))
		return checksum.Revision == response.Header.Revision && offset >= 0
	}, time.Minute, retryDelay)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("O"), int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
	_, _ = client.Put(newRequestContext(t.Context()), "other", "") // It only hastens the next checksum.
	require.Eventually(t, func() bool { return len(failures) > 0 }, time.Minute, retryDelay)
	require.ErrorIs(t, <-failures, errMemberStopped)
	_, err = readDisk(config.DataDirectory)
	require.ErrorContains(t, err, "checksum")
}
