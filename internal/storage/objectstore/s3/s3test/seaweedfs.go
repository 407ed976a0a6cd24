// Package s3test runs real S3 servers, SeaweedFS and MinIO, for tests.
package s3test

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/seaweedfs"
)

// StartServer starts a server on loopback that stops when the test ends, and
// returns the object store URL of its empty bucket. It sets the credentials in
// the environment, where they remain after the test. It skips the test if the
// program weed is not on PATH.
func StartServer(t testing.TB) string {
	t.Helper()
	server, err := seaweedfs.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	setCredentials(t)
	return seaweedfs.FormatURL(server.Address)
}

// setCredentials does not use t.Setenv, which forbids parallel tests. All servers have the same credentials.
func setCredentials(t testing.TB) {
	for name, value := range seaweedfs.Environment {
		if err := os.Setenv(name, value); err != nil {
			t.Fatal(err)
		}
	}
}
