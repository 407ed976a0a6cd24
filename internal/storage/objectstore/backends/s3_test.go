//go:build e2e

package backends_test

import (
	"testing"

	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
)

func TestS3Conforms(t *testing.T) { runConformanceSuite(t, openStore(t, s3test.StartServer(t))) }
