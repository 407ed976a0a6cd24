package s3test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/portblock"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/seaweedfs"
)

// StartMinIO is StartServer for MinIO. It skips the test if the program minio is not on PATH.
func StartMinIO(t testing.TB) string {
	t.Helper()
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip(err)
	}
	block, reservation, err := portblock.ReserveFree()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	setCredentials(t)
	accessKey, secretKey := seaweedfs.Environment["AWS_ACCESS_KEY_ID"], seaweedfs.Environment["AWS_SECRET_ACCESS_KEY"]
	address := portblock.FormatAddress(block.GetPort(0))
	command := exec.CommandContext(t.Context(), "minio", "server", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	command.Env = append(command.Environ(), "MINIO_ROOT_USER="+accessKey, "MINIO_ROOT_PASSWORD="+secretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // Reports the signal.
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	createBucket := func() bool { return client.MakeBucket(t.Context(), seaweedfs.Bucket, minio.MakeBucketOptions{}) == nil }
	require.Eventually(t, createBucket, time.Minute, 100*time.Millisecond, "MinIO at %s is not ready", address)
	return seaweedfs.FormatURL(address)
}
